#include "registry/manifest.h"

#include <limits>
#include <set>

#include "base/errors.h"
#include "registry/json_document.h"
#include "registry/text.h"

namespace rackpool::registry {
namespace {

Result<Descriptor> parse_descriptor(const Json& object) {
  const auto digest = Digest::parse(get_string_member(object, "digest"));
  if (!digest)
    return make_error(ErrorCode::corrupt, "the manifest has an " + digest.error().message);
  const Json& size = get_member(object, "size");
  if (!size.is_number_unsigned() ||
      size.get<std::uint64_t>() > std::uint64_t{std::numeric_limits<std::int64_t>::max()}) {
    return make_error(ErrorCode::corrupt,
                      "the manifest has no valid size for " + digest->to_string());
  }
  return Descriptor{*digest, size.get<std::uint64_t>(), get_string_member(object, "mediaType")};
}

// Returns "os/architecture[/variant]", with aliases and default variants removed.
std::string format_platform(const Platform& platform) {
  std::string architecture = to_lower(platform.architecture);
  if (architecture == "x86_64" || architecture == "x86-64") architecture = "amd64";
  if (architecture == "aarch64") architecture = "arm64";
  const std::string variant = to_lower(platform.variant);
  const bool is_default_variant = variant.empty() || (architecture == "amd64" && variant == "v1") ||
                                  (architecture == "arm64" && variant == "v8");
  return to_lower(platform.os) + "/" + architecture + (is_default_variant ? "" : "/" + variant);
}

// Selects the first entry for `platform`, or else the first image entry that names no platform.
// Attestations have the platform unknown/unknown or an artifactType, so they match neither.
Result<Descriptor> select_manifest(const Json& entries, const Platform& platform) {
  const std::string expected = format_platform(platform);
  const Json* fallback = nullptr;
  std::set<std::string> available;
  for (const Json& entry : entries) {
    const Json& entry_platform = get_member(entry, "platform");
    if (!entry_platform.is_object()) {
      if (fallback == nullptr && get_member(entry, "artifactType").is_null()) fallback = &entry;
      continue;
    }
    const std::string actual = format_platform({get_string_member(entry_platform, "os"),
                                                get_string_member(entry_platform, "architecture"),
                                                get_string_member(entry_platform, "variant")});
    if (actual == expected) return parse_descriptor(entry);
    if (actual != "unknown/unknown") available.insert(actual);
  }
  if (fallback != nullptr) return parse_descriptor(*fallback);
  std::string names;
  for (const std::string& name : available) names += (names.empty() ? "" : ", ") + name;
  return make_error(ErrorCode::not_found, concatenate("the image index has no manifest for ",
                                                      expected, "; it has ", quote_text(names)));
}

Result<Manifest> parse_image_manifest(const Json& document) {
  const Json& layers = get_member(document, "layers");
  if (!layers.is_array() && !layers.is_null()) {
    return make_error(ErrorCode::corrupt, "the manifest's layers member is not an array");
  }
  if (layers.size() > kMaxLayerCount) {
    return make_error(
        ErrorCode::invalid_argument,
        concatenate("the manifest has ", layers.size(), " layers; the limit is ", kMaxLayerCount));
  }
  RACKPOOL_ASSIGN(config, parse_descriptor(get_member(document, "config")));
  static const std::set<std::string> image_config_types = {
      "application/vnd.oci.image.config.v1+json", "application/vnd.docker.container.image.v1+json",
      "application/octet-stream", ""};
  if (!image_config_types.contains(config.media_type)) {
    return make_error(ErrorCode::invalid_argument,
                      "the manifest describes no container image: its configuration has the type " +
                          quote_text(config.media_type));
  }
  Manifest manifest{.config = std::move(config)};
  for (const Json& entry : layers) {
    RACKPOOL_ASSIGN(layer, parse_descriptor(entry));
    manifest.layers.push_back(std::move(layer));
  }
  return manifest;
}

// An absent or null member is an empty list.
Result<std::vector<std::string>> get_string_list(const Json& object, std::string_view name) {
  const Json& member = get_member(object, name);
  if (member.is_null()) return {};
  if (!member.is_array() || !std::all_of(member.begin(), member.end(),
                                         [](const Json& item) { return item.is_string(); })) {
    return make_error(ErrorCode::corrupt, concatenate("the image configuration's ", name,
                                                      " member is not an array of strings"));
  }
  return member.get<std::vector<std::string>>();
}

}  // namespace

Result<Manifest> parse_manifest(std::string_view text, const Platform& platform) {
  RACKPOOL_ASSIGN(document, parse_json_object(text, "the manifest"));
  if (get_member(document, "schemaVersion") != 2) {
    return make_error(ErrorCode::invalid_argument,
                      "the manifest's schemaVersion is not 2; only OCI and Docker schema 2 images "
                      "are supported");
  }
  const Json& entries = get_member(document, "manifests");
  if (entries.is_null()) return parse_image_manifest(document);
  // One digest would otherwise mean different images to different clients.
  if (!entries.is_array() || !get_member(document, "layers").is_null() ||
      !get_member(document, "config").is_null()) {
    return make_error(ErrorCode::corrupt,
                      "the manifest is neither only an index nor only an image");
  }
  RACKPOOL_ASSIGN(selected, select_manifest(entries, platform));
  return Manifest{.is_index = true, .selected_manifest = std::move(selected)};
}

Result<ImageConfig> parse_image_config(std::string_view text) {
  RACKPOOL_ASSIGN(document, parse_json_object(text, "the image configuration"));
  // containerd reuses any local snapshot whose diffIDs it reads here, so they must be the ones that
  // RackPool verifies.
  RACKPOOL_TRY(check_unique_names(text, "the image configuration"));
  const Json& root_file_system = get_member(document, "rootfs");
  if (const std::string type = get_string_member(root_file_system, "type");
      !type.empty() && type != "layers") {
    return make_error(ErrorCode::invalid_argument,
                      "the image configuration has the unknown rootfs type " + quote_text(type));
  }
  ImageConfig config;
  RACKPOOL_ASSIGN(diff_ids, get_string_list(root_file_system, "diff_ids"));
  for (const std::string& diff_id : diff_ids) {
    const auto digest = Digest::parse(diff_id);
    if (!digest) {
      return make_error(ErrorCode::corrupt,
                        "the image configuration's diff_ids has an " + digest.error().message);
    }
    config.diff_ids.push_back(*digest);
  }
  const Json& runtime = get_member(document, "config");
  RACKPOOL_ASSIGN(entrypoint, get_string_list(runtime, "Entrypoint"));
  RACKPOOL_ASSIGN(command, get_string_list(runtime, "Cmd"));
  RACKPOOL_ASSIGN(environment, get_string_list(runtime, "Env"));
  config.runtime_config = {std::move(entrypoint), std::move(command), std::move(environment),
                           get_string_member(runtime, "WorkingDir"),
                           get_string_member(runtime, "User")};
  return config;
}

}  // namespace rackpool::registry
