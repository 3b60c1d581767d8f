#include "registry/client_fixture.h"
#include "services/registry/authorization.h"

namespace rackpool::registry::testing {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

constexpr const char* kBasicHeader = "Basic YWxpY2U6c2VjcmV0";  // alice:secret

// A registry that accepts only the newest token of its token server.
class BearerTest : public ClientFixture {
 protected:
  BearerTest() { keychain_.set_credentials(registry_.get_host(), {"alice", "secret"}); }

  MockResponse issue_token(const MockRequest& request) {
    if (has_moved_realm_ && !request.target.starts_with("/moved")) return {503};
    if (has_token_outage_) return {503};
    if (request.method == "POST") {
      if (!request.body.ends_with("grant_type=refresh_token&refresh_token=a%26b")) return {400};
    } else if (request.get_header("authorization") != (is_token_anonymous_ ? "" : kBasicHeader)) {
      return {401};
    }
    return {200,
            R"({"access_token":"token)" + std::to_string(++token_number_) + token_suffix_ + "}"};
  }

  MockResponse serve_registry(const MockRequest& request) {
    const std::string header = request.get_header("authorization");
    if (!header.empty() && header != "Bearer token" + std::to_string(token_number_))
      return expiry_response_;
    if (!header.empty()) return serve_authorized_(request);
    return {401,
            "",
            {"WWW-Authenticate: Bearer realm=\"http://" + token_server_.get_host() +
             (has_moved_realm_ ? "/moved" : "") +
             R"(/token",service="my registry",scope="repository:other:pull,push")"}};
  }

  std::atomic<int> token_number_{0};
  MockResponse expiry_response_{403};
  std::atomic<bool> is_token_anonymous_{false};
  std::atomic<bool> has_token_outage_{false};
  std::atomic<bool> has_moved_realm_{false};
  std::string token_suffix_ = "\"";
  MockServer::Handler serve_authorized_ = get_blob_handler();
  MockServer token_server_{[this](const MockRequest& request) { return issue_token(request); }};
  MockServer registry_{[this](const MockRequest& request) { return serve_registry(request); }};
};

TEST_F(BearerTest, RequestsChallengeScopeAndPullScopeOnceAndReusesToken) {
  EXPECT_THAT(read_blob(registry_.get_host()), IsOk());
  EXPECT_THAT(read_blob(registry_.get_host()), IsOk());
  ASSERT_EQ(token_server_.list_requests().size(), 1);
  EXPECT_EQ(token_server_.list_requests()[0].target,
            "/token?scope=repository%3Aother%3Apull%2Cpush&scope=repository%3Ateam%2Fapp%3Apull&"
            "service=my%20registry");
  EXPECT_EQ(registry_.list_requests().size(), 3);
}

TEST_F(BearerTest, NeverReusesTokenForOtherCredentials) {
  ASSERT_THAT(read_blob(registry_.get_host()), IsOk());
  for (const Credentials& credentials : {Credentials{}, {"alice", "wrong"}, {"alices", "ecret"}}) {
    keychain_.set_credentials(registry_.get_host(), credentials);
    EXPECT_THAT(read_blob(registry_.get_host()), FailsWith(ErrorCode::access_denied, "token"));
  }
}

TEST_F(BearerTest, AuthenticatesAgainAfter403ForExpiredToken) {
  ASSERT_THAT(read_blob(registry_.get_host()), IsOk());
  ++token_number_;
  EXPECT_THAT(read_blob(registry_.get_host()), IsOk());
  EXPECT_EQ(token_server_.list_requests().size(), 2);
}

TEST_F(BearerTest, AuthenticatesAgainAfterBasicChallengeForExpiredToken) {
  expiry_response_ = {401, "", {R"(WWW-Authenticate: Basic realm="registry")"}};
  for (const Credentials& credentials : {Credentials{}, {"alice", "secret"}}) {
    keychain_.set_credentials(registry_.get_host(), credentials);
    is_token_anonymous_ = credentials.is_anonymous();
    ASSERT_THAT(read_blob(registry_.get_host()), IsOk());
    ++token_number_;
    EXPECT_THAT(read_blob(registry_.get_host()), IsOk());
  }
}

TEST_F(BearerTest, ReplacesTokenAfterItsLifetime) {
  token_suffix_ = R"(","expires_in":1e-9)";
  ASSERT_THAT(read_blob(registry_.get_host()), IsOk());
  ASSERT_THAT(read_blob(registry_.get_host()), IsOk());
  EXPECT_EQ(registry_.list_requests().at(2).get_header("authorization"), "Bearer token2");
}

TEST_F(BearerTest, KeepsTokenWhenPullFailsInOutageOfTokenServer) {
  ASSERT_THAT(read_blob(registry_.get_host()), IsOk());
  has_token_outage_ = true;
  const auto reference = Reference::parse(registry_.get_host() + "/team/app");
  ASSERT_THAT(reference, IsOk());
  EXPECT_THAT(get_client().resolve_image(*reference, keychain_),
              FailsWith(ErrorCode::io_error, "cannot obtain a token"));
  EXPECT_THAT(read_blob(registry_.get_host()), IsOk());
}

TEST_F(BearerTest, ReplacesCachedChallengeWhoseRealmFails) {
  token_suffix_ = R"(","expires_in":1e-9)";
  ASSERT_THAT(read_blob(registry_.get_host()), IsOk());
  has_moved_realm_ = true;
  EXPECT_THAT(read_blob(registry_.get_host()), IsOk());
}

TEST_F(BearerTest, BoundsAuthenticationsWhenEveryTokenIsRefused) {
  serve_authorized_ = [](const MockRequest&) { return MockResponse{403}; };
  EXPECT_THAT(read_blob(registry_.get_host()), FailsWith(ErrorCode::access_denied, "403"));
  EXPECT_EQ(token_number_, 2);
  // The second authentication tries POST first.
  EXPECT_EQ(token_server_.list_requests().size(), 3);
}

TEST_F(BearerTest, ResumesWithNewTokenWhenOldOneExpiresDuringTransfer) {
  serve_authorized_ = [&](const MockRequest& request) {
    ++token_number_;
    MockResponse response = serve_blob(request, blob_);
    response.sent_byte_count = 50'000;
    return response;
  };
  EXPECT_THAT(read_blob(registry_.get_host()), IsOk());
}

TEST_F(BearerTest, ExchangesIdentityToken) {
  keychain_.set_credentials(registry_.get_host(), {.identity_token = "a&b"});
  EXPECT_THAT(read_blob(registry_.get_host()), IsOk());
  keychain_.set_credentials(registry_.get_host(), {.identity_token = "revoked"});
  EXPECT_THAT(read_blob(registry_.get_host()), FailsWith(ErrorCode::access_denied, "token"));
}

TEST_F(BearerTest, SendsRegistryTokenDirectly) {
  keychain_.set_credentials(registry_.get_host(), {.registry_token = "token0"});
  EXPECT_THAT(read_blob(registry_.get_host()), IsOk());
  EXPECT_TRUE(token_server_.list_requests().empty());
}

TEST_F(BearerTest, RefusesTokenWithLineBreak) {
  token_suffix_ = R"(\r\nX-Extra: 1")";
  EXPECT_THAT(read_blob(registry_.get_host()), FailsWith(ErrorCode::access_denied, "printable"));
  EXPECT_EQ(registry_.list_requests().size(), 1);
}

TEST_F(BearerTest, SendsNoAuthorizationToRedirectTarget) {
  MockServer storage(get_blob_handler());
  serve_authorized_ = [&](const MockRequest& request) {
    const std::string location =
        request.target == "/moved" ? "http://" + storage.get_host() + "/x?key=a%2Fb" : "/moved";
    return MockResponse{307, "", {"Location: " + location}};
  };
  EXPECT_TRUE(read_range(registry_.get_host(), {7, 9}) == blob_.substr(7, 9));
  ASSERT_EQ(storage.list_requests().size(), 1);
  EXPECT_EQ(storage.list_requests()[0].target, "/x?key=a%2Fb");
  EXPECT_FALSE(storage.list_requests()[0].headers.contains("authorization"));
}

TEST_F(BearerTest, SendsNoRegistryCredentialsToChallengingRedirectTargetAndHidesItsQuery) {
  MockServer storage(
      [](const MockRequest&) { return MockResponse{401, "", {"WWW-Authenticate: Basic"}}; });
  serve_authorized_ = [&](const MockRequest&) {
    return MockResponse{
        302, "", {"Location: http://" + storage.get_host() + "/x?signature=secret"}};
  };
  const Status status = read_blob(registry_.get_host());
  ASSERT_THAT(status, FailsWith(ErrorCode::access_denied, storage.get_host()));
  EXPECT_THAT(status.error().message, Not(HasSubstr("secret")));
  EXPECT_EQ(storage.list_requests().size(), options_.max_attempt_count);
  for (const MockRequest& request : storage.list_requests()) {
    EXPECT_FALSE(request.headers.contains("authorization"));
  }
}

TEST_F(BearerTest, AnswersRedirectTargetWithItsOwnCredentialsAndSelectsThem) {
  MockServer alias([&](const MockRequest& request) {
    EXPECT_FALSE(request.headers.contains("authorization"));
    return MockResponse{307, "", {"Location: http://" + registry_.get_host() + request.target}};
  });
  keychain_.set_credentials("unused.example", {"bob", "secret"});
  EXPECT_EQ(get_client().select_credentials(alias.get_host(), keychain_), Keychain());
  ASSERT_THAT(read_blob(alias.get_host()), IsOk());
  const auto stored =
      Keychain::parse(get_client().select_credentials(alias.get_host(), keychain_).serialize());
  ASSERT_THAT(stored, IsOk());
  keychain_ = Client().select_credentials(alias.get_host(), *stored);
  EXPECT_EQ(keychain_.get_entries().size(), 1);
  EXPECT_THAT(read_blob(alias.get_host()), IsOk());
}

TEST_F(BearerTest, SendsNoRegistryCredentialsToMirror) {
  MockServer mirror(
      [](const MockRequest&) { return MockResponse{401, "", {"WWW-Authenticate: Basic"}}; });
  options_.hosts[registry_.get_host()].mirrors = {mirror.get_host()};
  EXPECT_THAT(read_blob(registry_.get_host()), IsOk());
  ASSERT_EQ(mirror.list_requests().size(), 1);
  EXPECT_FALSE(mirror.list_requests()[0].headers.contains("authorization"));
}

using BasicTest = ClientFixture;

TEST_F(BasicTest, SendsPasswordOnceAndKeepsEchoOutOfError) {
  MockServer server([&](const MockRequest& request) {
    const std::string header = request.get_header("authorization");
    if (header == kBasicHeader) return serve_blob(request, blob_);
    return MockResponse{401,
                        R"({"errors":[{"code":"UNAUTHORIZED","message":")" + header + "\"}]}",
                        {"WWW-Authenticate: basic realm=\"x\""}};
  });
  EXPECT_THAT(read_blob(server.get_host()), FailsWith(ErrorCode::access_denied, "none were given"));
  keychain_.set_credentials(server.get_host(), {"alice", "wrong"});
  const Status status = read_blob(server.get_host());
  ASSERT_THAT(status, FailsWith(ErrorCode::access_denied, "UNAUTHORIZED"));
  EXPECT_THAT(status.error().message, Not(HasSubstr("Basic")));
  EXPECT_EQ(server.list_requests().size(), 3);
  keychain_.set_credentials(server.get_host(), {"alice", "secret"});
  EXPECT_THAT(read_blob(server.get_host()), IsOk());
}

TEST(ChallengeTest, ParsesSeveralChallengesAndQuotedValues) {
  const std::vector<std::string> headers = {
      "Negotiate", R"(Basic realm="a, Bearer b", BEARER Realm = "x\"y,z" ,service=plain)"};
  const auto challenge = select_challenge(headers);
  ASSERT_TRUE(challenge);
  EXPECT_EQ(challenge->scheme, "bearer");
  EXPECT_THAT(challenge->parameters, ::testing::ElementsAre(::testing::Pair("realm", "x\"y,z"),
                                                            ::testing::Pair("service", "plain")));
  for (const char* header : {"", ",,=", "=\"", "Digest a=\"\\", "realm=x"}) {
    EXPECT_FALSE(select_challenge(std::vector<std::string>{header})) << header;
  }
}

}  // namespace
}  // namespace rackpool::registry::testing
