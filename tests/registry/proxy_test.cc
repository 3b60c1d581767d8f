// The proxy variables of the environment.
#include <cstdlib>

#include "core/base/errors.h"
#include "registry/client_fixture.h"
#include "services/registry/proxy_environment.h"

namespace rackpool::registry::testing {
namespace {

// NOLINTBEGIN(concurrency-mt-unsafe): no transfer runs while the environment changes.
class ProxyTest : public ClientFixture {
 protected:
  ProxyTest() {
    for (const char* name : {"http_proxy", "HTTP_PROXY", "https_proxy", "HTTPS_PROXY", "all_proxy",
                             "ALL_PROXY", "no_proxy", "NO_PROXY"}) {
      const char* value = std::getenv(name);
      saved_environment_[name] = value ? std::optional<std::string>(value) : std::nullopt;
      ::unsetenv(name);
    }
  }
  ~ProxyTest() override {
    for (const auto& [name, value] : saved_environment_) {
      value ? ::setenv(name, value->c_str(), 1) : ::unsetenv(name);
    }
  }

  static void set_variable(const char* name, const std::string& value) {
    ::setenv(name, value.c_str(), 1);
  }

  MockServer registry_{get_blob_handler()};
  MockServer proxy_{[this](const MockRequest& request) {
    return request.method == "CONNECT" ? MockResponse{.status = 403} : serve_blob(request, blob_);
  }};
  const std::string proxy_url_ = "http://" + proxy_.get_host();
  // The client takes this name for a remote host, and libcurl resolves it to loopback without DNS.
  const std::string remote_host_ =
      "registry.localhost" + registry_.get_host().substr(registry_.get_host().find(':'));

 private:
  std::map<const char*, std::optional<std::string>> saved_environment_;
};
// NOLINTEND(concurrency-mt-unsafe)

TEST_F(ProxyTest, HttpProxyReceivesPlainRequests) {
  options_.hosts[remote_host_].allow_plain_http = true;
  set_variable("http_proxy", proxy_url_);
  EXPECT_THAT(read_blob(remote_host_), IsOk());
  ASSERT_EQ(proxy_.list_requests().size(), 1);
  EXPECT_THAT(proxy_.list_requests()[0].target,
              ::testing::StartsWith(concatenate("http://", remote_host_, "/v2/team/app/blobs/")));
  EXPECT_TRUE(registry_.list_requests().empty());
}

TEST_F(ProxyTest, HttpsProxyReceivesTunnelRequests) {
  set_variable("https_proxy", proxy_url_);
  EXPECT_THAT(read_blob(remote_host_), ::testing::Not(IsOk()));
  ASSERT_FALSE(proxy_.list_requests().empty());
  for (const MockRequest& request : proxy_.list_requests()) {
    EXPECT_EQ(request.method, "CONNECT");
    EXPECT_EQ(request.target, remote_host_);
  }
}

TEST_F(ProxyTest, HostInNoProxyBypassesTheProxy) {
  options_.hosts[remote_host_].allow_plain_http = true;
  set_variable("http_proxy", proxy_url_);
  set_variable("no_proxy", "registry.localhost");
  EXPECT_THAT(read_blob(remote_host_), IsOk());
  EXPECT_TRUE(proxy_.list_requests().empty());
}

TEST_F(ProxyTest, UpperCaseVariableWithoutASchemeTakesPrecedence) {
  options_.hosts[remote_host_].allow_plain_http = true;
  set_variable("HTTP_PROXY", "user:password@" + proxy_.get_host());
  set_variable("http_proxy", "http://" + registry_.get_host());
  EXPECT_THAT(read_blob(remote_host_), IsOk());
  EXPECT_EQ(proxy_.list_requests().at(0).get_header("proxy-authorization"),
            "Basic dXNlcjpwYXNzd29yZA==");
}

TEST_F(ProxyTest, AllProxyIsIgnored) {
  options_.hosts[remote_host_].allow_plain_http = true;
  set_variable("all_proxy", proxy_url_);
  set_variable("ALL_PROXY", proxy_url_);
  EXPECT_THAT(read_blob(remote_host_), IsOk());
  EXPECT_TRUE(proxy_.list_requests().empty());
}

// These two evaluate the variables only, and open no connection.
TEST_F(ProxyTest, SocksProxyResolvesNames) {
  set_variable("HTTPS_PROXY", "socks5://" + proxy_.get_host());
  EXPECT_EQ(find_proxy(Url::parse("https://registry.example").value()),
            "socks5h://" + proxy_.get_host());
}

TEST_F(ProxyTest, NoProxyPatternsMatchAsInGo) {
  set_variable("HTTPS_PROXY", proxy_url_);
  const std::vector<std::tuple<const char*, const char*, bool>> cases{
      {"a.example", "a.example", true},
      {"A.example", "b.a.example:5000", true},
      {"a.example", "ba.example", false},
      {".a.example", "b.a.example", true},
      {".a.example", "a.example", false},
      {"*.a.example", "b.a.example", true},
      {"*.a.example", "a.example", false},
      {"a.example:5000", "a.example:5000", true},
      {"a.example:5000", "a.example:15000", false},
      {"a.example:443", "a.example", true},
      {"b.example, *", "a.example", true},
      {", :443,/8,[", "a.example", false},
      {"192.0.2.1", "192.0.2.1:5000", true},
      {"192.0.2.1:5000", "192.0.2.1", false},
      {"2.1", "192.0.2.1", false},
      {"192.0.2.0/25", "192.0.2.127", true},
      {"192.0.2.0/25", "192.0.2.128", false},
      {"192.0.2.0/33", "192.0.2.0", false},
      {"2001:db8::1", "[2001:db8:0::1]", true},
      {"[2001:db8::1]:5000", "[2001:db8::1]:5000", true},
      {"2001:db8::/32", "[2001:db8::1]", true}};
  for (const auto& [patterns, host, is_direct] : cases) {
    set_variable("NO_PROXY", patterns);
    EXPECT_EQ(find_proxy(Url::parse(concatenate("https://", host)).value()).empty(), is_direct)
        << patterns << " and " << host;
  }
}

TEST_F(ProxyTest, LoopbackHostBypassesTheProxy) {
  set_variable("http_proxy", proxy_url_);
  set_variable("https_proxy", proxy_url_);
  EXPECT_THAT(read_blob(registry_.get_host()), IsOk());
  EXPECT_TRUE(proxy_.list_requests().empty());
}

TEST_F(ProxyTest, TlsIsTriedIfTheProxyCannotReachPort80) {
  options_.hosts["registry.localhost"].allow_plain_http = true;
  for (const int status : {500, 502, 503, 504}) {
    MockServer proxy([&](const MockRequest&) { return MockResponse{status}; });
    set_variable("http_proxy", "http://" + proxy.get_host());
    set_variable("https_proxy", "http://" + proxy.get_host());
    EXPECT_THAT(read_blob("registry.localhost"), FailsWith(ErrorCode::io_error, "HTTP 50"));
    EXPECT_EQ(proxy.list_requests().at(1).target, "registry.localhost:443");
  }
}

TEST_F(ProxyTest, ErrorOmitsThePasswordOfAMalformedProxyUrl) {
  for (const std::string& url :
       {"http://user:top#secret@" + proxy_.get_host(), "unknown://user:secret@" + proxy_.get_host(),
        // libcurl takes the middle of this password for the host.
        "http://user:top@secret.localhost:0/end@" + proxy_.get_host()}) {
    set_variable("https_proxy", url);
    const Status status = read_blob(remote_host_);
    ASSERT_THAT(status, FailsWith(ErrorCode::io_error, remote_host_));
    EXPECT_THAT(status.error().message, ::testing::Not(::testing::HasSubstr("secret")));
  }
}

}  // namespace
}  // namespace rackpool::registry::testing
