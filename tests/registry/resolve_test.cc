// Manifests, indexes and configurations.
#include <nlohmann/json.hpp>

#include "registry/client_fixture.h"

namespace rackpool::registry::testing {
namespace {

using Json = nlohmann::json;

class ResolveTest : public ClientFixture {
 protected:
  // Serves `document` under its digest and as the tag "latest", and returns its descriptor.
  Json add_document(const Json& document) {
    const std::string text = document.dump();
    const std::string digest = compute_digest(to_bytes(text)).to_string();
    responses_[digest] = responses_["latest"] = {.body = text};
    return {{"digest", digest}, {"size", text.size()}};
  }

  Json build_manifest(const std::string& user = "", std::size_t layer_count = 1) {
    const std::string digest = descriptor_.digest.to_string();
    const Json config = {{"config", {{"User", user}, {"Cmd", {"sh", "-c"}}, {"Env", nullptr}}},
                         {"rootfs", {{"diff_ids", std::vector(layer_count, digest)}}}};
    const Json layer = {{"digest", digest}, {"size", descriptor_.size}};
    return {{"schemaVersion", 2},
            {"config", add_document(config)},
            {"layers", std::vector(layer_count, layer)}};
  }

  Json add_platform_manifest(const std::string& os, const std::string& architecture,
                             const std::string& variant = "") {
    Json entry = add_document(build_manifest(os + architecture + variant));
    entry["platform"] = {{"os", os}, {"architecture", architecture}, {"variant", variant}};
    return entry;
  }

  Json add_index(const std::vector<Json>& entries) {
    return add_document({{"schemaVersion", 2}, {"manifests", entries}});
  }

  Result<ResolvedImage> resolve_image(const std::string& suffix = "") {
    return get_client().resolve_image(*Reference::parse(server_.get_host() + "/app" + suffix), {});
  }

  std::map<std::string, MockResponse> responses_;
  MockServer server_{[this](const MockRequest& request) {
    const std::string name = request.target.substr(request.target.rfind('/') + 1);
    if (request.method != "GET") return MockResponse{405};
    return responses_.contains(name) ? responses_.at(name) : MockResponse{404};
  }};
};

TEST_F(ResolveTest, ResolvesTagAndDigest) {
  const std::string digest = add_document(build_manifest("alice", 127))["digest"];
  for (const std::string& suffix : {std::string(), "@" + digest, ":ignored@" + digest}) {
    const auto image = resolve_image(suffix);
    ASSERT_THAT(image, IsOk());
    EXPECT_EQ(image->manifest_digest.to_string(), digest);
    ASSERT_EQ(image->layers.size(), 127);
    EXPECT_EQ(image->layers[126].blob.size, blob_.size());
    EXPECT_EQ(image->runtime_config.user, "alice");
    EXPECT_THAT(image->runtime_config.command, ::testing::ElementsAre("sh", "-c"));
  }
  EXPECT_THAT(resolve_image(":absent"), FailsWith(ErrorCode::not_found, "/app:absent"));
}

TEST_F(ResolveTest, SelectsPlatformAmongAttestationsAndVariants) {
  add_index({add_platform_manifest("unknown", "unknown"), add_platform_manifest("windows", "amd64"),
             add_platform_manifest("linux", "amd64", "v3"), add_platform_manifest("linux", "arm64"),
             add_document(build_manifest("none")), add_platform_manifest("linux", "amd64")});
  EXPECT_EQ(resolve_image().value().runtime_config.user, "linuxamd64");
}

TEST_F(ResolveTest, NamesAvailablePlatformsWhenNoneMatches) {
  add_index(
      {add_platform_manifest("linux", "arm", "v7"), add_platform_manifest("unknown", "unknown")});
  EXPECT_THAT(resolve_image(), FailsWith(ErrorCode::not_found, "\"linux/arm/v7\""));
}

TEST_F(ResolveTest, LimitsIndexDepth) {
  Json entry = add_document(build_manifest());
  for (std::size_t depth = 0; depth < kMaxIndexDepth; ++depth) entry = add_index({entry});
  EXPECT_THAT(resolve_image(), IsOk());
  add_index({entry});
  EXPECT_THAT(resolve_image(), FailsWith(ErrorCode::invalid_argument, "nest deeper"));
}

TEST_F(ResolveTest, RefusesDocumentsThatDoNotMatchTheirDigests) {
  const Json manifest = build_manifest();
  const Json entry = add_document(manifest);
  add_index({entry});
  for (const std::string digest : {entry["digest"], manifest["config"]["digest"]}) {
    responses_[digest].body += " ";
    EXPECT_THAT(resolve_image(), FailsWith(ErrorCode::corrupt, "expected " + digest));
    responses_[digest].body.pop_back();
  }
  responses_["latest"].headers = {"Docker-Content-Digest: " + descriptor_.digest.to_string()};
  EXPECT_THAT(resolve_image(), FailsWith(ErrorCode::corrupt, "digest mismatch"));
}

TEST_F(ResolveTest, LimitsSizeNestingAndLayerCount) {
  for (const bool has_content_length : {true, false}) {
    responses_["latest"] = {.body = std::string(kMaxManifestBytes + 1, ' '),
                            .has_content_length = has_content_length};
    EXPECT_THAT(resolve_image(), FailsWith(ErrorCode::invalid_argument, "exceeds the limit"));
  }
  responses_["latest"] = {.body = std::string(kMaxManifestBytes, '[')};
  EXPECT_THAT(resolve_image(), FailsWith(ErrorCode::invalid_argument, "nests deeper"));
  add_document(build_manifest("", kMaxLayerCount + 1));
  EXPECT_THAT(resolve_image(), FailsWith(ErrorCode::invalid_argument, "limit is 1024"));
  add_document(build_manifest("\\\"" + std::string(1000, '['), kMaxLayerCount));
  EXPECT_THAT(resolve_image(), IsOk());
}

TEST(ImageConfigTest, MergesRepeatedMembersAndRepairsTextAsGoDoes) {
  EXPECT_THAT(parse_image_config(R"({"rootfs": {"diff_ids": ["x"]}, "rootf\u0073": {}})"),
              FailsWith(ErrorCode::corrupt, "invalid digest \"x\""));
  const auto config = parse_image_config(
      R"({"config": {"user": "a", "User": "b", "Cmd": ["a"], "WorkingDir": "/a"}, "x": -1e999,
          "CONFIG": {"cmd": null, "WorkingDir": null,
                     "Env": [null, "\ud800\ud83d\ude00\udc00\\ud800)"
      "\xff\xe2\x82"
      R"("]}})");
  ASSERT_THAT(config, IsOk());
  EXPECT_EQ(config->runtime_config.user, "b");
  EXPECT_EQ(config->runtime_config.working_directory, "/a");
  EXPECT_TRUE(config->runtime_config.command.empty());
  EXPECT_THAT(config->runtime_config.environment,
              ::testing::ElementsAre("", "\uFFFD\U0001F600\uFFFD\\ud800\uFFFD\uFFFD\uFFFD"));
  EXPECT_THAT(parse_image_config(R"({"config": {"Labels": {"name": "a", "Name": "b"}},
                                     "history": [{"created": "a"}, {"created": "b"}]})"),
              IsOk());
}

TEST_F(ResolveTest, NamesTheDefectOfMalformedManifest) {
  const std::vector<std::tuple<std::string, Json, ErrorCode, std::string>> cases = {
      {"/fsLayers", Json::array(), ErrorCode::invalid_argument, "schemaVersion"},
      {"/layers", "text", ErrorCode::corrupt, "not an array"},
      {"/layers", Json::array(), ErrorCode::corrupt, "0 layers"},
      {"/layers/0", 5, ErrorCode::corrupt, "invalid digest"},
      {"/layers/0/digest", "sha256:../../x", ErrorCode::corrupt, "invalid digest"},
      {"/layers/0/size", 1.5, ErrorCode::corrupt, "no valid size"},
      {"/manifests", Json::array(), ErrorCode::corrupt, "neither"},
      {"/config/mediaType", "application/vnd.cncf.helm.config.v1+json", ErrorCode::invalid_argument,
       "helm"},
      {"/config", add_document({{"config", {{"Cmd", "sh"}}}}), ErrorCode::corrupt, "Cmd"},
      {"/config", add_document({{"rootfs", {{"diff_id\u017F", {"x"}}}}}), ErrorCode::corrupt,
       "invalid digest"}};
  for (const auto& [pointer, value, code, message] : cases) {
    Json manifest = build_manifest();
    manifest[Json::json_pointer(pointer)] = value;
    add_document(manifest);
    EXPECT_THAT(resolve_image(), FailsWith(code, message)) << pointer;
  }
  responses_["latest"] = {.body = "<html>"};
  EXPECT_THAT(resolve_image(), FailsWith(ErrorCode::corrupt, "JSON"));
}

}  // namespace
}  // namespace rackpool::registry::testing
