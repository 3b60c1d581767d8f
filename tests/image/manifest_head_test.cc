// A repeated pull is authorised by a HEAD request for its manifest.
#include "image/store_fixture.h"

namespace rackpool::image::testing {
namespace {

class ManifestHeadTest : public StoreFixture {
 protected:
  ManifestHeadTest() {
    registry_.push_image("app", {make_layer("first", 1)});
    start_rack(2);
  }

  // Each that is not zero replaces the response to a manifest request with that method.
  std::atomic<int> head_status_{0};
  std::atomic<int> get_status_{0};
  registry::testing::MockServer server_{[this](const MockRequest& request) {
    MockResponse response = registry_.handle_request(request);
    if (request.target.find("/manifests/") == std::string::npos) return response;
    const int status = request.method == "HEAD" ? head_status_ : get_status_;
    response.headers.push_back("Docker-Content-Digest: " +
                               registry::compute_digest(to_bytes(response.body)).to_string());
    return status == 0 ? response : MockResponse{status};
  }};
  const registry::Reference reference_ =
      registry::Reference::parse(server_.get_host() + "/app").value();
};

TEST_F(ManifestHeadTest, AnotherNodePullsBeyondTheQuota) {
  ASSERT_THAT(get_store().pull({"a", reference_}), IsOk());
  get_status_ = 429;
  EXPECT_THAT(get_store(1).pull({"a", reference_}), IsOk());
}

TEST_F(ManifestHeadTest, MovedTagAndRevocationAreNoticed) {
  ASSERT_THAT(get_store().pull({"a", reference_}), IsOk());
  const TestLayer layer = make_layer("second", 2);
  registry_.push_image("app", {layer});
  EXPECT_EQ(get_store().pull({"a", reference_}).value().chain_id, layer.diff_id);
  std::ignore = registry_.set_password("app", "password");
  EXPECT_THAT(get_store().pull({"a", reference_}), FailsWith(ErrorCode::access_denied));
}

TEST_F(ManifestHeadTest, HeadAloneGivesAnotherTenantNoImage) {
  ASSERT_THAT(get_store().pull({"a", reference_}), IsOk());
  get_status_ = 403;
  EXPECT_THAT(get_store().pull({"b", reference_}), FailsWith(ErrorCode::access_denied));
}

TEST_F(ManifestHeadTest, FailedHeadIsFollowedByGet) {
  for (const int status : {400, 403, 404, 405, 500, 501}) {
    head_status_ = status;
    EXPECT_THAT(get_store().pull({"a", reference_}), IsOk()) << status;
  }
}

}  // namespace
}  // namespace rackpool::image::testing
