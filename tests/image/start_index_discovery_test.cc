// Which of an image's referrers a rack takes for its start index.
#include <openssl/pem.h>

#include <nlohmann/json.hpp>

#include "image/store_fixture.h"
#include "services/image/start_index/discovery.h"
#include "services/registry/base64.h"
#include "support/result_matchers.h"

namespace rackpool::image::testing {
namespace {

using nlohmann::json;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

struct TestSigner {
  explicit TestSigner(bool is_ecdsa = false) {
    const std::unique_ptr<EVP_PKEY, decltype(&::EVP_PKEY_free)> pair(
        is_ecdsa ? ::EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256")
                 : ::EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"),
        ::EVP_PKEY_free);
    const std::unique_ptr<BIO, decltype(&::BIO_free)> output(::BIO_new(::BIO_s_mem()), ::BIO_free);
    const auto take_text = [&] {
      std::string text(4096, '\0');
      text.resize(::BIO_read(output.get(), text.data(), static_cast<int>(text.size())));
      return text;
    };
    ::PEM_write_bio_PrivateKey(output.get(), pair.get(), nullptr, nullptr, 0, nullptr, nullptr);
    key = SigningKey::parse(take_text()).value();
    ::PEM_write_bio_PUBKEY(output.get(), pair.get());
    public_pem = take_text();
  }

  SigningKey key;
  std::string public_pem;
};

class DiscoveryTest : public ::testing::Test {
 protected:
  DiscoveryTest() {
    RACKPOOL_ASSERT(keys_.add_keys(registry_.get_host() + "/team", signer_.public_pem));
  }

  // `change` alters the statement before it is signed.
  [[nodiscard]] json make_referrer(
      const TestSigner& signer,
      const std::function<void(StartIndexStatement&)>& change = {}) const {
    StartIndexStatement statement{.key_id = signer.key.get_key_id(),
                                  .repository = repository_,
                                  .manifest_digest = manifest_digest_,
                                  .creation_time_s = 100};
    if (change) change(statement);
    const std::string text = encode_statement(statement);
    return {
        {"digest", registry::compute_digest(to_bytes(text)).to_string()},
        {"artifactType", kStartIndexArtifactType},
        {"annotations",
         {{kStatementAnnotation, text},
          {kSignatureAnnotation, registry::encode_base64(signer.key.sign_message(text).value())}}}};
  }

  StartIndexSearch search_text(const std::string& list,
                               const std::function<bool(const Digest&)>& is_rejected = {}) {
    registry_.set_document(repository_.path,
                           "manifests/" + registry::make_referrers_tag(manifest_digest_), list);
    return find_start_index(client_, keys_, repository_, {}, manifest_digest_, {}, is_rejected);
  }
  StartIndexSearch search_referrers(const std::vector<json>& referrers,
                                    const std::function<bool(const Digest&)>& is_rejected = {}) {
    return search_text(json{{"manifests", referrers}}.dump(), is_rejected);
  }

  // The referrer also hides no valid one.
  void expect_ignored(const json& referrer, const std::string& cause) {
    const StartIndexSearch search = search_referrers({referrer});
    EXPECT_FALSE(search.statement) << cause;
    EXPECT_THAT(search.causes, ElementsAre(HasSubstr(cause)));
    const json valid =
        make_referrer(signer_, [](auto& statement) { statement.creation_time_s = 1; });
    EXPECT_EQ(search_referrers({referrer, valid}).statement.value().creation_time_s, 1) << cause;
  }

  TestRegistry registry_;
  registry::Client client_{{.certificates_directory = {}}};
  const registry::Repository repository_{registry_.get_host(), "team/app"};
  const Digest manifest_digest_ = registry::compute_digest(to_bytes("manifest"));
  const TestSigner signer_;
  SignerKeys keys_;
};

TEST_F(DiscoveryTest, PrefixMatchesWholePathComponents) {
  SignerKeys keys;
  for (const char* prefix : {"R.example/team", "other.example:5000/", "index.docker.io/library"})
    EXPECT_THAT(keys.add_keys(prefix, signer_.public_pem), IsOk()) << prefix;
  const auto has_key = [&](const char* name) {
    return keys.has_key_for(registry::Reference::parse(name)->repository);
  };
  for (const char* name :
       {"r.example/team", "r.example/team/a/b", "other.example:5000/a", "debian"})
    EXPECT_TRUE(has_key(name)) << name;
  for (const char* name :
       {"r.example/team2/a", "r.example/team-b", "r.example/a/team", "r.example.org/team",
        "other.example:50001/a", "other.example/a", "user/library"})
    EXPECT_FALSE(has_key(name)) << name;
  for (const char* prefix :
       {"", "/", "*", "r.example/app:tag", "https://r.example", "r.example//a"})
    EXPECT_THAT(keys.add_keys(prefix, signer_.public_pem),
                FailsWith(ErrorCode::invalid_argument, "prefix"))
        << prefix;
}

TEST_F(DiscoveryTest, RepositoryWithoutSignerCostsNoRequest) {
  const StartIndexSearch search = find_start_index(
      client_, keys_, {registry_.get_host(), "team2/app"}, {}, manifest_digest_, {});
  EXPECT_FALSE(search.statement);
  EXPECT_EQ(registry_.count_requests(), 0);
}

TEST_F(DiscoveryTest, FailingRegistryGetsOneAttemptForEachList) {
  registry_.set_available(false);
  EXPECT_THAT(search_referrers({make_referrer(signer_)}).causes,
              ElementsAre(HasSubstr("HTTP 503")));
  EXPECT_EQ(registry_.count_requests(), 2);
}

TEST_F(DiscoveryTest, LatestIndexOfAnyTrustedKeyWinsUnlessItWasRejected) {
  const TestSigner ecdsa_signer(/*is_ecdsa=*/true);
  ASSERT_THAT(
      keys_.add_keys(registry_.get_host(), TestSigner().public_pem + ecdsa_signer.public_pem),
      IsOk());
  const std::vector<json> referrers{
      make_referrer(signer_),
      make_referrer(ecdsa_signer, [](auto& statement) { statement.creation_time_s = 200; })};
  const StartIndexSearch search = search_referrers(referrers);
  EXPECT_THAT(search.causes, IsEmpty());
  EXPECT_EQ(search.statement.value().creation_time_s, 200);
  const auto is_rejected = [&](const Digest& digest) {
    return digest == search.statement.value().digest;
  };
  EXPECT_EQ(search_referrers(referrers, is_rejected).statement.value().creation_time_s, 100);
}

TEST_F(DiscoveryTest, IndexWithoutValidSignatureIsIgnored) {
  const TestSigner other_signer;
  expect_ignored(make_referrer(other_signer), "does not trust its key");
  ASSERT_THAT(keys_.add_keys(registry_.get_host() + "/other-team", other_signer.public_pem),
              IsOk());
  expect_ignored(make_referrer(other_signer), "does not trust its key");
  expect_ignored(
      make_referrer(other_signer,
                    [&](auto& statement) { statement.key_id = signer_.key.get_key_id(); }),
      "signature is invalid");
  json referrer = make_referrer(signer_);
  auto& text = referrer["annotations"][std::string(kStatementAnnotation)].get_ref<std::string&>();
  text.replace(text.find("created 100"), 11, "created 101");
  expect_ignored(referrer, "signature is invalid");
  referrer["annotations"].erase(std::string(kSignatureAnnotation));
  expect_ignored(referrer, "not signed");
}

TEST_F(DiscoveryTest, ReplayedIndexIsIgnored) {
  expect_ignored(
      make_referrer(signer_, [](auto& statement) { statement.repository.path = "team/other"; }),
      "another repository");
  expect_ignored(
      make_referrer(signer_, [](auto& statement) { statement.repository.registry = "r.example"; }),
      "another repository");
  expect_ignored(make_referrer(signer_, [](auto& statement) { statement.manifest_digest = {}; }),
                 "another image");
}

TEST_F(DiscoveryTest, TruncatedOrOversizedIndexIsIgnored) {
  expect_ignored(
      make_referrer(signer_,
                    [](auto& statement) { statement.tables.size = kMaxTablesBlobBytes + 1; }),
      "size of its tables");
  expect_ignored(make_referrer(signer_, [](auto& statement) { statement.pack.size = UINT64_MAX; }),
                 "size of one of its blobs");
  json referrer = make_referrer(signer_);
  auto& text = referrer["annotations"][std::string(kStatementAnnotation)].get_ref<std::string&>();
  for (std::size_t size = 0; size < text.size(); ++size)
    EXPECT_FALSE(parse_statement(text.substr(0, size))) << size;
  text.pop_back();
  expect_ignored(referrer, "malformed");
  text.resize(kMaxStatementBytes + 1, '\n');
  expect_ignored(referrer, "size of its statement");
  referrer["annotations"] = 1;
  expect_ignored(referrer, "no statement");
}

TEST_F(DiscoveryTest, FloodOfReferrersCostsBoundedWork) {
  const TestSigner other_signer;
  std::vector<json> referrers(
      300, make_referrer(other_signer, [](auto& statement) { statement.creation_time_s = 200; }));
  referrers.insert(referrers.end(), 300, {{"artifactType", "application/sbom"}});
  referrers.push_back(make_referrer(signer_));
  StartIndexSearch search = search_referrers(referrers);
  EXPECT_EQ(search.statement.value().creation_time_s, 100);
  EXPECT_EQ(search.causes.size(), 8);

  referrers.assign(300, make_referrer(other_signer, [&](auto& statement) {
                     statement.key_id = signer_.key.get_key_id();
                   }));
  EXPECT_THAT(search_referrers(referrers).causes.back(), HasSubstr("after 256 signatures"));
  EXPECT_THAT(search_text(std::string(registry::kMaxManifestBytes + 1, ' ')).causes,
              ElementsAre(HasSubstr("exceeds the limit")));
  EXPECT_THAT(search_text("<html>").causes, ElementsAre(HasSubstr("not a valid JSON object")));
}

}  // namespace
}  // namespace rackpool::image::testing
