// A repository that redirects to another host, for which only some tenants have credentials.
#include "image/store_fixture.h"

namespace rackpool::image::testing {
namespace {

class RedirectTest : public StoreFixture, public ::testing::WithParamInterface<bool> {};

// The parameter selects the blob that is redirected: the layer, or else the configuration.
TEST_P(RedirectTest, BlobFetchedWithTheCredentialsOfAnotherHostIsNotSharedWithOtherTenants) {
  start_rack(2);
  const TestLayer layer = make_layer("secret", 1);
  const auto private_image = registry_.push_image("app", {layer});
  const auto keychain = registry_.set_password("app", "password");
  TestRegistry public_copy;
  public_copy.push_image("app", {layer});
  const registry::testing::MockServer alias([&](const MockRequest& request) {
    if (!request.target.starts_with("/v2/app/blobs/") ||
        request.target.ends_with(layer.digest.to_string()) != GetParam()) {
      return public_copy.handle_request(request);
    }
    return MockResponse{
        307, "", {"Location: http://" + private_image.repository.registry + request.target}};
  });
  const auto reference = registry::Reference::parse(alias.get_host() + "/app").value();
  ASSERT_THAT(get_store().pull({"b", reference}), FailsWith(ErrorCode::access_denied));
  const Chain chain = mount_image(0, reference, "a", keychain).value();
  EXPECT_THAT(get_store().pull({"b", reference}), FailsWith(ErrorCode::access_denied));

  registry_.take_layer_bytes();
  EXPECT_THAT(get_store(1).pull({"a", reference, keychain}), IsOk());
  EXPECT_EQ(registry_.take_layer_bytes(), 0);
  evict_all_pages();
  EXPECT_THAT(verify_refetched_files(chain, layer), IsOk());
}

INSTANTIATE_TEST_SUITE_P(Blobs, RedirectTest, ::testing::Bool());

}  // namespace
}  // namespace rackpool::image::testing
