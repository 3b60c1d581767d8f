// containerd's hosts.toml. README.md lists each setting with its test.
#include <arpa/inet.h>

#include <fstream>

#include "core/base/errors.h"
#include "registry/client_fixture.h"
#include "services/registry/host_policy.h"
#include "support/temporary_directory.h"

namespace rackpool::registry::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::StartsWith;

class HostsFileTest : public ClientFixture {
 protected:
  HostsFileTest() {
    options_.certificates_directory =
        concatenate(root_.native(), "/first:", root_.native(), "/second");
  }

  void write_file(const std::string& text, const std::string& directory = "") const {
    const std::filesystem::path path = root_ / (directory.empty() ? "first/" + host_ : directory);
    std::filesystem::create_directories(path);
    std::ofstream(path / "hosts.toml") << text;
  }

  static std::string format_table(const MockServer& server, const std::string& path = "") {
    return concatenate("[host.\"http://", server.get_host(), path, "\"]\n");
  }

  // Opens no connection.
  [[nodiscard]] std::vector<std::string> list_urls(const std::string& registry) const {
    const std::vector<Endpoint> endpoints = list_endpoints(options_, registry).value();
    std::vector<std::string> urls(endpoints.size());
    std::ranges::transform(endpoints, urls.begin(), [](const Endpoint& endpoint) {
      return endpoint.url.get_origin() + endpoint.url.target;
    });
    return urls;
  }

  const TemporaryDirectory temporary_directory_;
  const std::filesystem::path root_ = temporary_directory_.get_path();
  MockServer registry_{get_blob_handler()};
  MockServer mirror_{get_blob_handler()};
  const std::string host_ = registry_.get_host();
};

TEST_F(HostsFileTest, MirrorsKeepTheirOrderAndPrecedeTheServer) {
  write_file(
      "\xEF\xBB\xBFserver = 'https://server.example'\r\nunknown = 1\r\n\r\n"
      "[host.'z.example']\r\n[host.'http://a.example:5000']\r\n[host.'https://m.example']\r\n",
      "first/docker.io");
  EXPECT_THAT(list_urls("docker.io"),
              ElementsAre("https://z.example/v2/", "http://a.example:5000/v2/",
                          "https://m.example/v2/", "https://server.example/v2/"));
}

TEST_F(HostsFileTest, DirectoriesAreSearchedInContainerdsOrder) {
  for (const char* directory :
       {"second/_default", "second/r.example:5000", "second/r.example_5000_", "first/_default",
        "first/r.example:5000"}) {
    write_file(concatenate("server = 'https://s.example/", directory, "'"), directory);
    EXPECT_THAT(list_urls("r.example:5000"),
                ElementsAre(concatenate("https://s.example/", directory, "/v2/")));
  }
  EXPECT_TRUE(has_host_table(options_, "r.example:5000"));
  EXPECT_FALSE(has_host_table(options_, "other.example"));
}

TEST_F(HostsFileTest, PathsEndWithV2UnlessTheyAreOverridden) {
  for (const auto& [path, overrides_path, expected] : {std::tuple("", false, "/v2"),
                                                       {"/", false, "/v2"},
                                                       {"/v2/", false, "/v2"},
                                                       {"/api//hub/", false, "/api/hub/v2"},
                                                       {"/v2/hub", false, "/v2/hub/v2"},
                                                       {"/v2/hub", true, "/v2/hub"},
                                                       {"/hub", true, "/hub"},
                                                       {"", true, ""}}) {
    write_file(format_table(mirror_, path) + (overrides_path ? "override_path = true" : ""));
    ASSERT_THAT(read_blob(host_), IsOk());
    EXPECT_THAT(mirror_.list_requests().back().target,
                StartsWith(concatenate(expected, "/team/app/blobs/")));
    EXPECT_THAT(mirror_.list_requests().back().target, HasSubstr("?ns=127.0.0.1"));
  }
  EXPECT_TRUE(registry_.list_requests().empty());
}

TEST_F(HostsFileTest, MirrorOfTheSettingsKeepsAPathWithV2AndReplacesTheFile) {
  write_file("[host.'ignored.example']", "first/r.example");
  options_.hosts["r.example"].mirrors = {"m.example/api/docker/hub/v2", "m.example/hub"};
  EXPECT_THAT(list_urls("r.example"),
              ElementsAre("https://m.example/api/docker/hub/v2/", "https://m.example/v2/hub/",
                          "https://r.example/v2/"));
}

TEST_F(HostsFileTest, HttpSchemePermitsPlainHttpToThatServerOnly) {
  write_file("server = 'http://r.example'\n[host.'http://r.example']\nskip_verify = true",
             "first/r.example");
  const std::vector<Endpoint> endpoints = list_endpoints(options_, "r.example").value();
  ASSERT_EQ(endpoints.size(), 1);
  EXPECT_FALSE(endpoints[0].is_mirror);
  EXPECT_THAT(check_url_permitted(options_, endpoints[0], endpoints[0].url), IsOk());
  EXPECT_THAT(
      check_url_permitted(options_, endpoints[0], Url::parse("http://other.example").value()),
      FailsWith(ErrorCode::io_error, "allow_plain_http"));
}

TEST_F(HostsFileTest, CapabilitiesSelectTheServersOfTagsAndOfDigests) {
  MockServer push_server(get_blob_handler());
  write_file(format_table(push_server) + "capabilities = ['push', 'referrers']\n" +
             format_table(mirror_) + "capabilities = ['Pull']");
  EXPECT_FALSE(get_client().resolve_image(Reference::parse(host_ + "/app:v1").value(), {}));
  EXPECT_THAT(registry_.list_requests().at(0).target, HasSubstr("/manifests/v1"));
  EXPECT_TRUE(mirror_.list_requests().empty());
  EXPECT_THAT(read_blob(host_), IsOk());
  EXPECT_EQ(mirror_.list_requests().size(), 1);
  EXPECT_TRUE(push_server.list_requests().empty());

  write_file("capabilities = ['pull']");
  EXPECT_THAT(get_client().resolve_image(Reference::parse(host_ + "/app:v1").value(), {}),
              FailsWith(ErrorCode::invalid_argument, "capability resolve"));
}

TEST_F(HostsFileTest, HeadersGoToTheirServerAndItsTokenServerOnly) {
  MockServer token_server(
      [](const MockRequest&) { return MockResponse{.body = R"({"token":"t"})"}; });
  MockServer gateway([&](const MockRequest& request) {
    if (request.get_header("authorization") == "Bearer t")
      return MockResponse{307, "", {"Location: http://" + mirror_.get_host() + "/blob"}};
    return MockResponse{
        401, "", {"WWW-Authenticate: Bearer realm=\"http://" + token_server.get_host() + "\""}};
  });
  write_file(format_table(gateway) +
             "header = {x-key = ['secret'], User-Agent = 'own', authorization = 'Basic own'}");
  ASSERT_THAT(read_blob(host_), IsOk());
  for (MockServer* server : {&gateway, &token_server}) {
    const MockRequest request = server->list_requests().at(0);
    EXPECT_EQ(request.get_header("x-key"), "secret");
    EXPECT_EQ(request.get_header("user-agent"), "own");
    EXPECT_EQ(request.get_header("authorization"), "Basic own");
  }
  const MockRequest request = mirror_.list_requests().at(0);
  EXPECT_EQ(request.get_header("x-key") + request.get_header("authorization"), "");
  EXPECT_EQ(request.get_header("user-agent"), "rackpool");
}

TEST_F(HostsFileTest, DialTimeoutReplacesTheConnectTimeout) {
  // The kernel accepts the connection, and nothing answers its TLS handshake.
  const FileDescriptor listener(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  ASSERT_TRUE(::bind(listener.get(), generic_address, size) == 0 &&
              ::listen(listener.get(), 8) == 0 &&
              ::getsockname(listener.get(), generic_address, &size) == 0);
  options_.connect_timeout = 1h;
  options_.max_attempt_count = 1;
  write_file(concatenate("server = 'https://127.0.0.1:", ntohs(address.sin_port),
                         "'\ndial_timeout = '0m0.05s'"));
  EXPECT_THAT(read_blob(host_), FailsWith(ErrorCode::io_error, "Timeout was reached"));
}

TEST_F(HostsFileTest, InvalidFileIsReportedWithItsLineAndWithoutItsValues) {
  for (const auto& [text, cause] : {std::pair("server = secret", "TOML"),
                                    {"server = 1", "server"},
                                    {"host = 'secret'", "host"},
                                    {"host.a = 1", "host"},
                                    {"[host.'https://user:secret@localhost']", "address"},
                                    {"[host.'ftp://localhost']", "address"},
                                    {"capabilities = ['secret']", "capabilities"},
                                    {"ca = [1]", "ca"},
                                    {"client = [['secret']]", "client"},
                                    {"skip_verify = 'secret'", "skip_verify"},
                                    {"dial_timeout = 'secret'", "dial_timeout"},
                                    {"dial_timeout = '5'", "dial_timeout"},
                                    {"header.x = \"secret\\r\\nOther: 1\"", "header \"x\""}}) {
    write_file(concatenate("\n", text));
    const Status status = read_blob(host_);
    ASSERT_THAT(status, FailsWith(ErrorCode::io_error, "hosts.toml:2: ")) << text;
    EXPECT_THAT(status.error().message,
                ::testing::AllOf(HasSubstr(cause), Not(HasSubstr("secret"))));
  }
  EXPECT_TRUE(registry_.list_requests().empty());
}

}  // namespace
}  // namespace rackpool::registry::testing
