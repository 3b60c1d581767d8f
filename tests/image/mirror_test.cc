// A registry and its mirror, which have different contents and permissions.
#include <fstream>

#include "image/store_fixture.h"
#include "services/image/storage/pool_access.h"

namespace rackpool::image::testing {
namespace {

class MirrorTest : public StoreFixture {
 protected:
  MirrorTest() {
    options_.protection_interval = std::chrono::milliseconds(200);
    set_host_options({.mirrors = {mirror_server_.get_host()}});
    start_rack(2);
  }

  // Restarts the stores.
  void set_host_options(const registry::HostOptions& host_options, unsigned max_attempt_count = 2) {
    for (auto& store : stores_) store.reset();
    client_ = registry::Client({.hosts = {{host_, host_options}},
                                .certificates_directory = {},
                                .stall_timeout = std::chrono::minutes(5),
                                .max_attempt_count = max_attempt_count,
                                .retry_delay = std::chrono::milliseconds(1)});
    for (std::size_t index = 0; index < stores_.size(); ++index) restart_store(index);
  }

  bool has_page(const std::string& name) {
    Session session = nodes_[0].open_session().value();
    return page_cache::read_page(session, make_shared_key(name), 0, {}).has_value();
  }

  bool has_origin_page() {
    return has_page(make_name("origin3", {reference_.repository.to_string() +
                                              client_.describe_endpoints(host_).name_suffix,
                                          layer_.digest.to_hex()}));
  }

  // Returns a keychain for the mirror.
  registry::Keychain set_mirror_password() {
    const auto entries = mirror_.set_password("app", "password").get_entries();
    registry::Keychain keychain;
    keychain.set_credentials(mirror_server_.get_host(), entries.begin()->second);
    return keychain;
  }

  const TestLayer layer_ = make_layer("secret", 1);
  const std::string host_ = registry_.push_image("other", {}).repository.registry;
  const registry::Reference reference_ = registry::Reference::parse(host_ + "/app").value();
  TestRegistry mirror_;
  // So many further requests to the mirror fail.
  std::atomic<int> failure_count_{0};
  registry::testing::MockServer mirror_server_{[this](MockRequest request) {
    if (failure_count_-- > 0) return MockResponse{503};
    request.target.resize(request.target.find('?'));
    return mirror_.handle_request(request);
  }};
};

TEST_F(MirrorTest, ManifestFromTheRegistryGivesNoLayerFromTheMirror) {
  mirror_.push_image("app", {layer_});
  const auto keychain = set_mirror_password();
  registry_.push_image("app", {layer_}, /*has_blobs=*/false);
  ASSERT_THAT(get_store().pull({"a", reference_, keychain}), IsOk());
  EXPECT_THAT(get_store(1).pull({"b", reference_}), FailsWith(ErrorCode::access_denied));
}

TEST_F(MirrorTest, ManifestFromTheMirrorGivesNoLayerFromTheRegistry) {
  mirror_.push_image("app", {layer_}, /*has_blobs=*/false);
  registry_.push_image("app", {layer_});
  ASSERT_THAT(get_store().pull({"a", reference_, registry_.set_password("app", "a")}), IsOk());
  EXPECT_THAT(get_store(1).pull({"b", reference_}), FailsWith(ErrorCode::access_denied));
}

TEST_F(MirrorTest, AuthorisedTenantDownloadsOneByteOfAPooledLayerOnce) {
  mirror_.push_image("app", {layer_});
  const auto keychain = set_mirror_password();
  ASSERT_THAT(get_store().pull({"a", reference_, keychain}), IsOk());
  mirror_.take_layer_bytes();
  for (const char* tenant : {"a", "b"}) {
    for (const std::size_t index : {1, 0})
      EXPECT_THAT(get_store(index).pull({tenant, reference_, keychain}), IsOk());
  }
  EXPECT_EQ(mirror_.take_layer_bytes(), 1);
}

TEST_F(MirrorTest, RefetchWaitsForTheMirrorIfTheRegistryLacksTheLayer) {
  mirror_.push_image("app", {layer_});
  const Chain chain = mount_image(0, reference_).value();
  evict_all_pages();
  failure_count_ = 5;
  EXPECT_THAT(verify_refetched_files(chain, layer_), IsOk());
}

TEST_F(MirrorTest, OutageOfTheMirrorDoesNotEndTheSearchForCredentials) {
  registry_.push_image("app", {layer_});
  failure_count_ = 1'000'000;
  const auto auth_file = directory_ / "config.json";
  std::ofstream(auth_file) << "{}";
  const auto image = get_store()
                         .pull({.tenant = "a",
                                .reference = reference_,
                                .keychain = registry_.set_password("app", "password"),
                                .auth_file = auth_file})
                         .value();
  const Chain chain = get_store().open_chain("a", image.chain_id).value();
  evict_all_pages();
  EXPECT_THAT(verify_refetched_files(chain, layer_), IsOk());
}

TEST_F(MirrorTest, PullRetriesTheMirrorAndReportsItsOutage) {
  mirror_.push_image("app", {layer_});
  failure_count_ = 2;
  EXPECT_THAT(get_store().pull({"a", reference_}), FailsWith(ErrorCode::io_error, "HTTP 503"));
  failure_count_ = 1;
  EXPECT_THAT(get_store().pull({"a", reference_}), IsOk());
}

TEST_F(MirrorTest, RunningImageRestoresAnOriginThatAnotherNodeDownloaded) {
  mirror_.push_image("app", {layer_});
  ASSERT_THAT(get_store().pull({"a", reference_}), IsOk());
  const Chain chain = mount_image(1, reference_).value();
  ASSERT_TRUE(wait_until([&] { return count_files(1, "tables") >= count_files(0, "tables"); }));
  evict_all_pages();
  EXPECT_TRUE(wait_until([&] { return has_origin_page(); }));
}

TEST_F(MirrorTest, LayerOfARemovedMirrorDoesNotCountAsTheRegistrys) {
  set_host_options({.mirrors = {mirror_server_.get_host()}, .fall_back_to_registry = false});
  mirror_.push_image("app", {layer_});
  registry_.push_image("app", {layer_}, /*has_blobs=*/false);
  ASSERT_THAT(get_store().pull({"a", reference_, set_mirror_password()}), IsOk());
  set_host_options({});
  const Chain chain = get_store().open_chain("a", layer_.diff_id).value();
  const std::string grant_name =
      make_name("grant2", {"a", reference_.repository.to_string(), layer_.digest.to_hex()});
  ASSERT_TRUE(wait_until([&] { return has_origin_page() || has_page(grant_name); }));
  EXPECT_THAT(get_store(1).pull({"b", reference_}), FailsWith(ErrorCode::access_denied));
}

TEST_F(MirrorTest, RefusalByTheMirrorsStorageIsRetried) {
  mirror_.push_image("app", {layer_});
  std::atomic<int> refusal_count{1};
  registry::testing::MockServer storage([&](const MockRequest& request) {
    return refusal_count-- > 0 ? MockResponse{403} : mirror_.handle_request(request);
  });
  registry::testing::MockServer redirector([&](const MockRequest& request) {
    const std::string path = request.target.substr(0, request.target.find('?'));
    return MockResponse{307, "", {"Location: http://" + storage.get_host() + path}};
  });
  set_host_options({.mirrors = {redirector.get_host()}});
  const auto chain = mount_image(0, reference_);
  ASSERT_THAT(chain, IsOk());
  evict_all_pages();
  refusal_count = 3;
  EXPECT_THAT(verify_refetched_files(*chain, layer_), IsOk());
}

TEST_F(MirrorTest, RefetchTriesOtherCredentialsBeforeItRetriesAMirror) {
  // So many attempts outlast the timeout of a read.
  set_host_options({.mirrors = {mirror_server_.get_host()}}, /*max_attempt_count=*/100);
  registry_.push_image("app", {layer_});
  const auto auth_file = directory_ / "config.json";
  std::ofstream(auth_file) << "{}";
  const auto image = get_store()
                         .pull({.tenant = "a",
                                .reference = reference_,
                                .keychain = registry_.set_password("app", "password"),
                                .auth_file = auth_file})
                         .value();
  const Chain chain = get_store().open_chain("a", image.chain_id).value();
  evict_all_pages();
  failure_count_ = 1'000'000;
  EXPECT_THAT(verify_refetched_files(chain, layer_), IsOk());
}

TEST_F(MirrorTest, WrongSpanOfTheMirrorIsRefetchedFromTheRegistry) {
  mirror_.push_image("app", {layer_});
  registry_.push_image("app", {layer_});
  const Chain chain = mount_image(0, reference_).value();
  mirror_.set_layer_hook([](const MockRequest&, MockResponse& response) {
    response.body[response.body.size() / 2] ^= 1;
  });
  evict_all_pages();
  EXPECT_THAT(verify_refetched_files(chain, layer_), IsOk());
}

TEST_F(MirrorTest, RefetchOutlastsAnErrorPageOfTheMirrorOfARefusingRegistry) {
  mirror_.push_image("app", {layer_});
  registry_.set_password("app", "password");
  const Chain chain = mount_image(0, reference_).value();
  mirror_.set_layer_hook(
      [count = std::make_shared<std::atomic<int>>()](const MockRequest&, MockResponse& response) {
        if (++*count <= 3) response = {.body = "<html>Maintenance</html>"};
      });
  evict_all_pages();
  EXPECT_THAT(verify_refetched_files(chain, layer_), IsOk());
}

TEST_F(MirrorTest, ErrorPageOfTheMirrorIsAnOutageForAPull) {
  mirror_.push_image("app", {layer_});
  mirror_.set_layer_hook([](const MockRequest&, MockResponse& response) {
    response = {.body = "<html>Maintenance</html>"};
  });
  EXPECT_THAT(get_store().pull({"a", reference_}), FailsWith(ErrorCode::io_error, "size mismatch"));
}

TEST_F(MirrorTest, WrongBlobIsReportedIfTheRegistryLacksTheLayer) {
  mirror_.push_image("app", {layer_});
  mirror_.set_layer_hook(
      [](const MockRequest&, MockResponse& response) { response.body.back() ^= 1; });
  EXPECT_THAT(get_store().pull({"a", reference_}), FailsWith(ErrorCode::corrupt));
}

TEST_F(MirrorTest, ErrorPageOfTheMirrorProvesNoAccess) {
  mirror_.push_image("app", {layer_});
  registry_.push_image("app", {layer_}, /*has_blobs=*/false);
  ASSERT_THAT(get_store().pull({"a", reference_}), IsOk());
  mirror_.set_layer_hook([](const MockRequest&, MockResponse& response) {
    response = {.body = "<html>Maintenance</html>", .has_content_length = false};
  });
  EXPECT_THAT(get_store(1).pull({"b", reference_}), FailsWith(ErrorCode::access_denied));
}

}  // namespace
}  // namespace rackpool::image::testing
