// Descriptors with inline data, URLs, SHA-512 digests or a negative size.
#include <nlohmann/json.hpp>

#include "image/store_fixture.h"
#include "services/image/catalog/catalog.h"
#include "services/registry/base64.h"
#include "services/registry/host_policy.h"

namespace rackpool::image::testing {
namespace {

using nlohmann::json;
using registry::ContentDigest;
using registry::testing::MockServer;

// Of the text "abc", from FIPS 180-4.
constexpr std::string_view kSha512Example =
    "sha512:ddaf35a193617abacc417349ae20413112e6fa4e89a97ea20a9eeee64b55d39a"
    "2192992a274fc1a836ba3c23a3feebbd454d4423643ce80e2a9ac94fa54ca49f";

// Serves the files that were added, by request target.
class FileServer {
 public:
  explicit FileServer(std::string authorization = "") : authorization_(std::move(authorization)) {}

  // Returns the file's URL.
  std::string add_file(const std::string& target, const std::string& bytes) {
    const std::lock_guard lock(mutex_);
    files_[target] = bytes;
    return "http://" + server_.get_host() + target;
  }
  MockServer& get_server() { return server_; }

 private:
  MockResponse handle_request(const MockRequest& request) {
    if (request.get_header("authorization") != authorization_) {
      return {401, "", {"WWW-Authenticate: Basic"}};
    }
    const std::lock_guard lock(mutex_);
    return files_.contains(request.target) ? serve_blob(request, files_[request.target])
                                           : MockResponse{404};
  }

  const std::string authorization_;
  std::mutex mutex_;
  std::map<std::string, std::string> files_;
  MockServer server_{std::bind_front(&FileServer::handle_request, this)};
};

class DescriptorTest : public StoreFixture {
 protected:
  // Stores `bytes` somewhere, completes their descriptor, and returns whether the registry has them
  // too.
  using Publisher = std::function<bool(json& descriptor, const std::string& bytes)>;

  DescriptorTest() {
    client_ = registry::Client({.hosts = {{storage_.get_server().get_host(), {}},
                                          {private_storage_.get_server().get_host(), {}}},
                                .certificates_directory = {},
                                .stall_timeout = std::chrono::minutes(5),
                                .max_attempt_count = 2,
                                .retry_delay = std::chrono::milliseconds(1)});
    start_rack(1);
  }

  // Pushes an index, a manifest, a configuration and `layer_` as app:`tag`.
  registry::Reference push_image(const std::string& tag, const Publisher& publish) {
    const auto describe_bytes = [&](const std::string& directory, const std::string& bytes) {
      const std::string digest = compute_content_digest(to_bytes(bytes), algorithm_).to_string();
      json descriptor = {{"digest", digest}, {"size", bytes.size()}};
      if (publish(descriptor, bytes)) origin_.add_file("/v2/app/" + directory + digest, bytes);
      return descriptor;
    };
    const json config = {{"rootfs", {{"diff_ids", {layer_.diff_id.to_string()}}}}};
    const json manifest = {{"config", describe_bytes("blobs/", config.dump())},
                           {"layers", json::array({describe_bytes("blobs/", layer_.blob)})}};
    const json index = {
        {"manifests", json::array({describe_bytes("manifests/", manifest.dump())})}};
    origin_.add_file("/v2/app/manifests/" + tag, index.dump());
    index_digest_ = describe_bytes("manifests/", index.dump())["digest"];
    return registry::Reference::parse(origin_.get_server().get_host() + "/app:" + tag).value();
  }

  void expect_pull_and_refetch(const registry::Reference& reference) {
    ASSERT_THAT(get_store().pull({"a", reference}), IsOk());
    restart_store(0);
    const Chain chain = get_store().open_chain("a", layer_.diff_id).value();
    evict_all_pages();
    EXPECT_THAT(verify_files(chain, layer_), IsOk());
    EXPECT_GT(get_store().get_counters().refetch_count, 0);
  }

  // The image of tenant "b" names the layer in the same repository, which does not have it.
  void expect_no_access_for_other_tenant() {
    const auto reference =
        push_image("other", [&](json&, auto& bytes) { return bytes != layer_.blob; });
    EXPECT_THAT(get_store().pull({"b", reference}), FailsWith(ErrorCode::access_denied));
  }

  const TestLayer layer_{{make_file("file", make_random_bytes(100'000, 1))}};
  ContentDigest algorithm_;
  std::string index_digest_;
  FileServer origin_;
  // The settings name these two, which permits `urls` to their loopback addresses.
  FileServer storage_;
  FileServer private_storage_{"Basic " + registry::encode_base64("user:password")};
};

TEST_F(DescriptorTest, InlineDataReplacesTheRegistryAndProvesNothingForOtherTenants) {
  expect_pull_and_refetch(push_image("inline", [](json& descriptor, const std::string& bytes) {
    descriptor["data"] = registry::encode_base64(bytes);
    return false;
  }));
  expect_no_access_for_other_tenant();
}

TEST_F(DescriptorTest, InlineDataOfAnotherSizeIsIgnored) {
  expect_pull_and_refetch(push_image("short", [](json& descriptor, const std::string&) {
    descriptor["data"] = "e30=";
    return true;
  }));
}

TEST_F(DescriptorTest, UrlsReplaceTheRegistryAndProveNothingForOtherTenants) {
  FileServer& storage = storage_;
  expect_pull_and_refetch(push_image("urls", [&](json& descriptor, const std::string& bytes) {
    const std::string url =
        storage.add_file("/?key=" + descriptor["digest"].get<std::string>(), bytes);
    descriptor["urls"] = json::array({"unsupported:scheme", url + "absent", url});
    return false;
  }));
  expect_no_access_for_other_tenant();
}

TEST_F(DescriptorTest, OtherBytesAtAUrlOrInlineGiveNoAccessToALayerOfAnotherRepository) {
  ASSERT_THAT(get_store().pull({"a", push_image("owner", [](auto&...) { return true; })}), IsOk());
  // From here on, the registry does not serve the layer to anybody.
  origin_.add_file("/v2/app/blobs/" + layer_.digest.to_string(), "");
  const std::string other_bytes(layer_.blob.size(), '\0');
  const std::string config = json{{"rootfs", {{"diff_ids", {layer_.diff_id.to_string()}}}}}.dump();
  const std::string config_digest = registry::compute_digest(to_bytes(config)).to_string();
  origin_.add_file("/v2/copy/blobs/" + config_digest, config);
  for (json layer : {json{{"urls", {origin_.add_file("/zeros", other_bytes)}}},
                     json{{"data", registry::encode_base64(other_bytes)}}}) {
    layer.update({{"digest", layer_.digest.to_string()}, {"size", other_bytes.size()}});
    const json manifest = {{"config", {{"digest", config_digest}}},
                           {"layers", json::array({layer})}};
    origin_.add_file("/v2/copy/manifests/latest", manifest.dump());
    const auto copy = registry::Reference::parse(origin_.get_server().get_host() + "/copy").value();
    EXPECT_THAT(get_store().pull({"b", copy}), FailsWith(ErrorCode::corrupt, "digest mismatch"));
  }
}

TEST_F(DescriptorTest, UrlReceivesNoCredentials) {
  FileServer& storage = private_storage_;
  registry::Keychain keychain;
  for (FileServer* server : {&storage, &origin_}) {
    keychain.set_credentials(server->get_server().get_host(), {"user", "password"});
  }
  const auto reference = push_image("urls", [&](json& descriptor, const std::string& bytes) {
    descriptor["urls"] = json::array({storage.add_file("/layer", layer_.blob)});
    return bytes != layer_.blob;
  });
  EXPECT_THAT(get_store().pull({"a", reference, keychain}),
              FailsWith(ErrorCode::access_denied, "401"));
  ASSERT_EQ(storage.get_server().list_requests().size(), 1);
  EXPECT_EQ(storage.get_server().list_requests()[0].get_header("authorization"), "");
}

TEST_F(DescriptorTest, Sha512NamesIndexesManifestsConfigurationsAndLayers) {
  algorithm_ = ContentDigest::parse(kSha512Example).value();
  ASSERT_EQ(compute_content_digest(to_bytes("abc"), algorithm_).to_string(), kSha512Example);
  const auto tag = push_image("sha512", [](auto&...) { return true; });
  const auto reference = registry::Reference::parse(tag.to_string() + "@" + index_digest_).value();
  const std::string target =
      "/v2/app/blobs/" + compute_content_digest(to_bytes(layer_.blob), algorithm_).to_string();
  // The byte is part of gzip's modification time, so only the digest can reveal the change.
  origin_.add_file(target, std::string(layer_.blob).replace(4, 1, "x"));
  EXPECT_THAT(get_store().pull({"a", reference}),
              FailsWith(ErrorCode::corrupt, "have digest sha512:"));
  origin_.add_file(target, layer_.blob);
  expect_pull_and_refetch(reference);
}

TEST_F(DescriptorTest, NegativeSizeIsTakenFromTheRegistry) {
  expect_pull_and_refetch(push_image("negative", [](json& descriptor, const std::string&) {
    descriptor["size"] = -1;
    return true;
  }));
  EXPECT_EQ(get_store().list_images("a").value().at(0).compressed_bytes, layer_.blob.size());
}

TEST_F(DescriptorTest, StartRecordsTheUrlsOfItsOwnManifest) {
  FileServer& storage = storage_;
  for (const std::string target : {"/expired", "/current"}) {
    const auto reference = push_image("urls", [&](json& descriptor, const std::string& bytes) {
      if (bytes == layer_.blob) descriptor["urls"] = json::array({storage.add_file(target, bytes)});
      return bytes != layer_.blob;
    });
    ASSERT_THAT(get_store().pull({.tenant = "a", .reference = reference, .is_for_start = true}),
                IsOk());
    evict_all_pages();
  }
  storage.add_file("/expired", "");
  EXPECT_THAT(verify_refetched_files(get_store().open_chain("a", layer_.diff_id).value(), layer_),
              IsOk());
}

// A refetch is repeated only after an `io_error`.
TEST_F(DescriptorTest, MissingUrlDoesNotHideAnOutageOfTheRegistry) {
  MockServer failing_registry([](const MockRequest&) { return MockResponse{503}; });
  registry::Descriptor blob{layer_.digest, layer_.blob.size()};
  blob.urls = {"http://" + origin_.get_server().get_host() + "/absent"};
  registry::Client client(
      {.hosts = {{origin_.get_server().get_host(), {}}}, .max_attempt_count = 1});
  const Status status = client.stream_blob({failing_registry.get_host(), "app"}, {}, blob,
                                           [](Bytes) { return Status{}; });
  EXPECT_THAT(status, FailsWith(ErrorCode::io_error, "HTTP 503"));
  EXPECT_THAT(status, FailsWith(ErrorCode::io_error, "HTTP 404"));
}

// The catalog opens no connection.
TEST_F(DescriptorTest, Sha256DigestAndRegistryNameDoNotAliasASha512Digest) {
  const auto make_record = [](std::string_view digest, std::string_view host_prefix) {
    return ImageRecord{
        .tenant = "a",
        .reference = registry::Reference::parse(std::string(host_prefix) + "a.invalid/app").value(),
        .layers = {{.blob = {ContentDigest::parse(digest).value()}}}};
  };
  Catalog catalog(directory_, client_, get_system_clock());
  ASSERT_THAT(catalog.load_records(), IsOk());
  const ImageRecord pulled = make_record(kSha512Example, "");
  ASSERT_THAT(catalog.add_record(pulled), IsOk());
  const std::string& hex = pulled.layers[0].blob.digest.to_hex();
  const ImageRecord other = make_record("sha256:" + hex.substr(0, 64), hex.substr(64));
  EXPECT_TRUE(catalog.find_pulled_layer(pulled, pulled.layers[0]));
  EXPECT_FALSE(catalog.find_pulled_layer(other, other.layers[0]));
}

// These functions open no connection.
TEST(DescriptorUrlTest, HostPolicyOfTheRegistryApplies) {
  const std::vector<std::string> urls{"https://storage.invalid/", "http://storage.invalid/",
                                      "http://localhost/"};
  registry::ClientOptions options{.certificates_directory = {}};
  auto& host = options.hosts["registry.invalid"];
  host = {.client_certificate_file = "client.cert", .mirrors = {"http://localhost:5000"}};
  const auto endpoints = list_endpoints(options, "registry.invalid", urls).value();
  ASSERT_EQ(endpoints.size(), 2 + urls.size());
  for (std::size_t index = 0; index < urls.size(); ++index) {
    const registry::Url url = registry::Url::parse(urls[index]).value_or(registry::Url());
    EXPECT_EQ(check_url_permitted(options, endpoints[2 + index], url).has_value(), index == 0);
    EXPECT_EQ(load_tls_settings(options, endpoints[2 + index], url)->client_certificate_pem, "");
  }
  host.fall_back_to_registry = false;
  EXPECT_EQ(list_endpoints(options, "registry.invalid", urls)->size(), 1);
}

}  // namespace
}  // namespace rackpool::image::testing
