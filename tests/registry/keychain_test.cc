#include <fstream>

#include "registry/client_fixture.h"
#include "services/registry/credential_helper.h"
#include "support/temporary_directory.h"

namespace rackpool::registry::testing {
namespace {

const Credentials kAlice{"alice", "secret"};

class KeychainTest : public ::testing::Test {
 protected:
  KeychainTest() { ::setenv("PATH", (directory_ + ":" + original_path_).c_str(), 1); }
  ~KeychainTest() override { ::setenv("PATH", original_path_.c_str(), 1); }

  Result<Credentials> load_credentials(const std::string& text,
                                       const std::string& registry = "h.example") {
    std::ofstream(directory_ + "/config.json") << text;
    return Keychain::load(directory_ + "/config.json", registry).map([&](const Keychain& keychain) {
      EXPECT_TRUE(Keychain::parse(keychain.serialize()) == keychain);
      return keychain.get_credentials(registry);
    });
  }

  void write_helper(const std::string& name, const std::string& script) {
    const std::string path = directory_ + "/docker-credential-" + name;
    std::ofstream(path) << "#!/bin/sh\n" << script << "\n";
    std::filesystem::permissions(path, std::filesystem::perms::owner_all);
  }

  const std::string original_path_ = std::getenv("PATH");
  const TemporaryDirectory temporary_directory_;
  const std::string directory_ = temporary_directory_.get_path();
};

TEST_F(KeychainTest, ReadsEveryFormOfEntry) {
  for (
      const char* text :
      {R"({"auths":{"h.example":{"auth":"YWxpY2U6c2VjcmV0"}}})",
       R"({"auths":{"h.example":{"auth":"YWxpY2U6c2VjcmV0Cg=="}}})",
       R"({"auths":{"h.example":{"auth":"YWxpY2U6\nc2VjcmV0Cg"}}})",
       R"({"Auths":{"https://H.Example/v1/":{"Username":"alice","Password":"secret"}}})",
       R"({"auths":{"h.example":{"auth":"YWxpY2U6c2VjcmV0"},"https://h.example":{"auth":"YTpi"}}})",
       "\xEF\xBB\xBF\r\n{\"auths\":\r\n\r\n{\"h.example\":{\"auth\":\"YWxpY2U6c2VjcmV0\"}}}\r\n"}) {
    EXPECT_TRUE(load_credentials(text) == kAlice) << text;
  }
  EXPECT_TRUE(
      load_credentials(R"({"auths":{"https://index.docker.io/v1/":{"auth":"YWxpY2U6c2VjcmV0"}}})",
                       "docker.io") == kAlice);
  EXPECT_EQ(load_credentials(R"({"auths":{"h.example":{"auth":"YTpiOmM="}}})")->password, "b:c");
  EXPECT_EQ(load_credentials(R"({"auths":{"h.example":{"identitytoken":"t"}}})")->identity_token,
            "t");
}

TEST_F(KeychainTest, IsAnonymousWithoutEntryForHostAndPort) {
  for (const char* text :
       {"", "\r\n", "{}", R"({"auths":{"h.example":{}}})",
        R"({"auths":{"h.example:5000":{"auth":"YTpi"},"example":{"auth":"YTpi"}}})"}) {
    EXPECT_TRUE(load_credentials(text) == Credentials{}) << text;
  }
}

TEST_F(KeychainTest, NamesFileButNoSecretInErrors) {
  for (const char* text :
       {R"({"auths":{"h.example":{"password":"secret)", R"({"auths":["secret"]})",
        R"({"auths":{"h.example":"secret"}})", R"({"auths":{"h.example":{"auth":"secret!"}}})",
        R"({"auths":{"h.example":{"auth":"c2VjcmV0"}}})"}) {
    const auto credentials = load_credentials(text);
    ASSERT_THAT(credentials, FailsWith(ErrorCode::invalid_argument, "config.json")) << text;
    EXPECT_THAT(credentials.error().message, ::testing::Not(::testing::HasSubstr("secret")));
  }
  EXPECT_THAT(Keychain::load(directory_ + "/absent", "h"),
              FailsWith(ErrorCode::invalid_argument, "absent"));
  EXPECT_THAT(load_credentials(std::string(5 << 20, ' ')),
              FailsWith(ErrorCode::invalid_argument, "4 MiB"));
}

TEST_F(KeychainTest, PrefersHostHelperThenStoreThenFile) {
  write_helper("host", R"sh(echo "{\"Username\":\"$1\",\"Secret\":\"$(cat)\"}")sh");
  write_helper("store",
               R"sh([ "$(cat)" = b.example ] && echo '{"Username":"<token>","Secret":"t"}' && exit
echo credentials not found in native keychain; exit 1)sh");
  const std::string text =
      R"({"credHelpers":{"a.example":"host","https://index.docker.io/v1/":"host"},
      "credsStore":"store","auths":{"a.example":{"auth":"YTpi"},"c.example":{"auth":"YWxpY2U6c2VjcmV0"}}})";
  EXPECT_TRUE(load_credentials(text, "a.example") == (Credentials{"get", "a.example"}));
  EXPECT_TRUE(load_credentials(text, "docker.io") ==
              (Credentials{"get", "https://index.docker.io/v1/"}));
  EXPECT_TRUE(load_credentials(text, "b.example") == Credentials{.identity_token = "t"});
  EXPECT_TRUE(load_credentials(text, "c.example") == kAlice);
}

TEST_F(KeychainTest, ReportsEachHelperFailure) {
  write_helper("failing", "exit 3");
  write_helper("malformed", "echo text");
  write_helper("endless", "exec yes");
  write_helper("stalled", "exec sleep 600");
  write_helper("closed", "exec sleep 600 >&-");
  EXPECT_THAT(run_credential_helper("absent", "h"),
              FailsWith(ErrorCode::io_error, "docker-credential-absent"));
  EXPECT_THAT(run_credential_helper("x/y", "h"),
              FailsWith(ErrorCode::invalid_argument, "helper name"));
  EXPECT_THAT(run_credential_helper("failing", "h"),
              FailsWith(ErrorCode::io_error, "failed for h"));
  EXPECT_THAT(run_credential_helper("malformed", "h"), FailsWith(ErrorCode::io_error, "JSON"));
  EXPECT_THAT(run_credential_helper("endless", "h"), FailsWith(ErrorCode::io_error, "limit"));
  for (const char* name : {"stalled", "closed"}) {
    EXPECT_THAT(run_credential_helper(name, "h", std::chrono::milliseconds(100)),
                FailsWith(ErrorCode::io_error, "timeout"));
  }
}

}  // namespace
}  // namespace rackpool::registry::testing
