// A denial ends the tenant's grace for an outage, whatever happens to its body or to later
// requests.
#include <gtest/gtest-spi.h>

#include "image/store_fixture.h"
#include "rackpool/page_cache.h"
#include "services/image/storage/pool_access.h"

namespace rackpool::image::testing {
namespace {

class OutageDenialTest : public StoreFixture {
 protected:
  // Returns a response that replaces the registry's, or nullopt.
  using Hook = std::function<std::optional<MockResponse>(const MockRequest&)>;

  OutageDenialTest() {
    registry_.push_image("app", {layer_});
    std::ignore = registry_.set_password("app", "word");
    keychain_.set_credentials(server_.get_host(), {"user", "word"});
    const std::string manifest = registry_.get_document("app", "manifests/latest");
    const Digest digest = registry::compute_digest(to_bytes(manifest));
    registry_.set_document("app", "manifests/" + digest.to_string(), manifest);
    reference_.digest = digest;
    start_rack(2);
  }

  void set_hook(Hook hook) {
    const std::lock_guard lock(mutex_);
    hook_ = std::move(hook);
  }

  Status pull_image(std::size_t node_index = 0) {
    return get_store(node_index).pull({"a", reference_, keychain_}).map([](const Image&) {});
  }

  Status pull_during_outage() {
    set_hook([](const MockRequest&) { return MockResponse{503}; });
    return pull_image(1);
  }

  void obtain_grant() {
    set_hook({});
    ASSERT_THAT(pull_image(), IsOk());
    ASSERT_THAT(pull_during_outage(), IsOk());
  }

  // Answers the first request that has credentials with `status`, and the later ones with 503.
  static Hook make_status_then_outage(int status) {
    return [status](const MockRequest& request) mutable -> std::optional<MockResponse> {
      if (request.get_header("authorization").empty()) return std::nullopt;
      return MockResponse{std::exchange(status, 503)};
    };
  }

  const TestLayer layer_ = make_layer("app", 1);
  registry::Keychain keychain_;
  std::mutex mutex_;
  Hook hook_;
  registry::testing::MockServer server_{[this](const MockRequest& request) {
    const std::lock_guard lock(mutex_);
    if (auto response = hook_ ? hook_(request) : std::nullopt) return *response;
    MockResponse response = registry_.handle_request(request);
    response.headers.push_back("Docker-Content-Digest: " +
                               registry::compute_digest(to_bytes(response.body)).to_string());
    return response;
  }};
  registry::Reference reference_ = registry::Reference::parse(server_.get_host() + "/app").value();
};

TEST_F(OutageDenialTest, DenialWithTruncatedBodyEndsTheGrace) {
  for (const int status : {401, 403, 404}) {
    SCOPED_TRACE(status);
    obtain_grant();
    set_hook([status](const MockRequest& request) {
      // Status 405 makes the client continue with GET.
      if (request.method == "HEAD") return MockResponse{405};
      return MockResponse{.status = status, .body = std::string(100, ' '), .sent_byte_count = 1};
    });
    EXPECT_THAT(pull_image(),
                FailsWith(status == 404 ? ErrorCode::not_found : ErrorCode::access_denied));
    EXPECT_THAT(pull_during_outage(), FailsWith(ErrorCode::io_error));
  }
}

TEST_F(OutageDenialTest, DenialBeforeAnOutageOfTheNextRequestEndsTheGrace) {
  for (const int status : {401, 403, 404}) {
    SCOPED_TRACE(status);
    obtain_grant();
    set_hook(make_status_then_outage(status));
    EXPECT_THAT(pull_image(),
                FailsWith(status == 404 ? ErrorCode::not_found : ErrorCode::access_denied));
    EXPECT_THAT(pull_during_outage(), FailsWith(ErrorCode::io_error));
  }
}

TEST_F(OutageDenialTest, RateLimitOfHeadIsNeitherAnOutageNorADenial) {
  obtain_grant();
  set_hook(make_status_then_outage(429));
  EXPECT_THAT(pull_image(), FailsWith(ErrorCode::io_error));
  EXPECT_THAT(pull_during_outage(), IsOk());
}

TEST_F(OutageDenialTest, DenialOfARefetchEndsTheGrace) {
  const Chain chain = mount_image(0, reference_, "a", keychain_).value();
  obtain_grant();
  // Only the layer's pages are lost, so the grant stays.
  Session session = nodes_[0].open_session().value();
  for (const Digest& digest : list_content_pages())
    std::ignore = page_cache::erase_page(session, make_content_key(digest));
  set_hook([](const MockRequest&) { return MockResponse{403}; });
  ASSERT_THAT(verify_files(chain, layer_), FailsWith(ErrorCode::access_denied));
  set_hook({});
  ASSERT_THAT(verify_files(mount_image(1, reference_, "b", keychain_).value(), layer_), IsOk());
  EXPECT_THAT(pull_during_outage(), FailsWith(ErrorCode::io_error));
}

// The registry accepts only the latest token.
class RefusedTokenTest : public OutageDenialTest {
 protected:
  // Loses the layer's pages, and reads them with a cached token that the registry refuses. The next
  // `failure_count` requests then get status 503: those for a token, or with `is_token_issued`
  // those with the new token.
  Status refetch_with_refused_token(int failure_count, bool is_token_issued) {
    set_hook(make_bearer_hook("old"));
    const Chain chain = mount_image(0, reference_, "a", keychain_).value();
    EXPECT_THAT(pull_during_outage(), IsOk());
    Session session = nodes_[0].open_session().value();
    for (const Digest& digest : list_content_pages())
      std::ignore = page_cache::erase_page(session, make_content_key(digest));
    set_hook([=, hook = make_bearer_hook("new")](const MockRequest& request) mutable {
      const bool may_fail = is_token_issued ? request.get_header("authorization") == "Bearer new"
                                            : request.target.starts_with("/token");
      if (may_fail && failure_count > 0) return --failure_count, std::optional(MockResponse{503});
      return hook(request);
    });
    Status status = verify_files(chain, layer_);
    set_hook(make_bearer_hook("new"));
    EXPECT_THAT(verify_files(chain, layer_), IsOk());
    return status;
  }

  Hook make_bearer_hook(const std::string& token) {
    return [this, token](MockRequest request) -> std::optional<MockResponse> {
      if (request.target.starts_with("/token"))
        return MockResponse{200, R"({"token":")" + token + "\"}"};
      if (request.get_header("authorization") != "Bearer " + token) {
        return MockResponse{
            401,
            "",
            {"WWW-Authenticate: Bearer realm=\"http://" + server_.get_host() + "/token\""}};
      }
      request.headers["authorization"] = "Basic dXNlcjp3b3Jk";  // user:word
      return registry_.handle_request(request);
    };
  }
};

// A request has two attempts, each of which asks for a token with two methods. The refetch repeats
// a request that has failed.
TEST_F(RefusedTokenTest, OutageOfTheTokenServerEndsTheGrace) {
  EXPECT_THAT(refetch_with_refused_token(4, /*is_token_issued=*/false), IsOk());
  EXPECT_THAT(pull_during_outage(), FailsWith(ErrorCode::io_error));
}

TEST_F(RefusedTokenTest, OutageOfTheRequestWithTheNewTokenEndsTheGrace) {
  EXPECT_THAT(refetch_with_refused_token(2, /*is_token_issued=*/true), IsOk());
  EXPECT_THAT(pull_during_outage(), FailsWith(ErrorCode::io_error));
}

// A known issue: the assertion inside EXPECT_NONFATAL_FAILURE is expected to fail. The registry
// accepts the next token, so the first one had only expired early.
TEST_F(RefusedTokenTest, TokenThatExpiresEarlyKeepsTheGrace) {
  EXPECT_THAT(refetch_with_refused_token(4, /*is_token_issued=*/false), IsOk());
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(pull_during_outage(), IsOk()), "pull_during_outage");
}

TEST_F(RefusedTokenTest, SuccessOfTheNextAttemptKeepsTheGrace) {
  EXPECT_THAT(refetch_with_refused_token(2, /*is_token_issued=*/false), IsOk());
  EXPECT_THAT(pull_during_outage(), IsOk());
}

}  // namespace
}  // namespace rackpool::image::testing
