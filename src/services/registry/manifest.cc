#include "services/registry/manifest.h"

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <utility>

#include "core/base/errors.h"
#include "services/registry/base64.h"
#include "services/registry/json_document.h"
#include "services/registry/text.h"

namespace rackpool::registry {
namespace {

// Only a layer needs a size, because a document has a limit instead.
Result<Descriptor> parse_descriptor(const Json& object) {
  const auto digest = ContentDigest::parse(get_string_member(object, "digest"));
  if (!digest)
    return make_error(ErrorCode::corrupt, "the manifest has an " + digest.error().message);
  const Json& size = get_member(object, "size");
  Descriptor descriptor{*digest,
                        size.is_number_unsigned() ? size.get<std::uint64_t>() : kUnknownSize,
                        get_string_member(object, "mediaType")};
  for (const Json& url : get_member(object, "urls")) {
    if (url.is_string() && descriptor.urls.size() < kMaxUrlCount) descriptor.urls.push_back(url);
  }
  // As in containerd, data of another size is ignored.
  auto data = decode_base64(get_string_member(object, "data"));
  if (data && !data->empty() && data->size() == descriptor.size) {
    descriptor.data = std::make_shared<const std::string>(std::move(*data));
  }
  return descriptor;
}

Result<Descriptor> parse_layer_descriptor(const Json& object) {
  RACKPOOL_ASSIGN(layer, parse_descriptor(object));
  const Json& size = get_member(object, "size");
  if (size.is_number_unsigned() ? std::in_range<std::int64_t>(layer.size)
                                : size.is_number_integer()) {
    return std::move(layer);
  }
  return make_error(ErrorCode::corrupt,
                    "the manifest has no valid size for " + layer.digest.to_string());
}

// Returns "os/architecture[/variant]", with aliases and default variants removed.
std::string format_platform(const Platform& platform) {
  std::string architecture = to_lower(platform.architecture);
  if (architecture == "x86_64" || architecture == "x86-64") architecture = "amd64";
  if (architecture == "aarch64") architecture = "arm64";
  const std::string variant = to_lower(platform.variant);
  const bool is_default_variant = variant.empty() || (architecture == "amd64" && variant == "v1") ||
                                  (architecture == "arm64" && variant == "v8") ||
                                  architecture == "i386";
  if (architecture == "i386") architecture = "386";
  return (platform.os.empty() ? "linux" : to_lower(platform.os)) + "/" + architecture +
         (is_default_variant ? "" : "/" + variant);
}

std::string format_entry_platform(const Json& descriptor) {
  const Json& platform = get_member(descriptor, "platform");
  return format_platform({get_string_member(platform, "os"),
                          get_string_member(platform, "architecture"),
                          get_string_member(platform, "variant")});
}

// How well a descriptor suits a platform, best first. Older versions of containerd ignore
// os.features, and newer ones skip an entry that has any.
enum class PlatformMatch { exact, compatible, unstated, needs_features, none };

PlatformMatch match_platform(const Json& descriptor, const Platform& platform) {
  const Json& stated_platform = get_member(descriptor, "platform");
  if (!stated_platform.is_object()) return PlatformMatch::unstated;
  const std::string expected = format_platform(platform);
  const std::string actual = format_entry_platform(descriptor);
  if (actual != expected && (actual != "linux/386" || expected != "linux/amd64")) {
    return PlatformMatch::none;
  }
  if (!get_member(stated_platform, "os.features").empty()) return PlatformMatch::needs_features;
  return actual == expected ? PlatformMatch::exact : PlatformMatch::compatible;
}

// Attestations have the platform unknown/unknown, or an artifactType and no platform.
Result<Manifest> parse_index(const Json& entries, const Platform& platform) {
  std::multimap<PlatformMatch, const Json*> matches;
  std::set<std::string> available;
  for (const Json& entry : entries) {
    const PlatformMatch match = match_platform(entry, platform);
    if (match == PlatformMatch::none) {
      available.insert(format_entry_platform(entry));
    } else if (match != PlatformMatch::unstated ||
               get_string_member(entry, "artifactType").empty() || entries.size() == 1) {
      matches.emplace(match, &entry);
    }
  }
  Manifest index;
  for (const auto& match : matches) {
    const Result<Descriptor> candidate = parse_descriptor(*match.second);
    if (candidate) index.candidates.push_back(*candidate);
    if (index.candidates.empty()) return tl::unexpected(candidate.error());
  }
  if (!matches.empty()) return index;
  available.erase("unknown/unknown");
  std::string names;
  for (const std::string& name : available) names += (names.empty() ? "" : ", ") + name;
  return make_error(ErrorCode::not_found,
                    concatenate("the image index has no manifest for ", format_platform(platform),
                                "; it has ", quote_text(names)));
}

bool is_layer_type(const std::string& media_type) {
  return media_type.starts_with("application/vnd.oci.image.layer.") ||
         media_type.starts_with("application/vnd.docker.image.rootfs.");
}

Result<Manifest> parse_image_manifest(const Json& document, const Platform& platform) {
  const Json& layers = get_member(document, "layers");
  if (!layers.is_array() && !layers.is_null()) {
    return make_error(ErrorCode::corrupt, "the manifest's layers member is not an array");
  }
  if (layers.size() > kMaxLayerCount) {
    return make_error(
        ErrorCode::invalid_argument,
        concatenate("the manifest has ", layers.size(), " layers; the limit is ", kMaxLayerCount));
  }
  const Json& config = get_member(document, "config");
  RACKPOOL_ASSIGN(config_descriptor, parse_descriptor(config));
  const std::string config_type = get_string_member(config, "mediaType");
  static const std::set<std::string> image_config_types = {
      "application/vnd.oci.image.config.v1+json", "application/vnd.docker.container.image.v1+json",
      "application/octet-stream", ""};
  const bool is_model = config_type == "application/vnd.cncf.model.config.v1+json";
  if (!is_model && !image_config_types.contains(config_type)) {
    return make_error(ErrorCode::invalid_argument,
                      "the manifest describes no container image: its configuration has the type " +
                          quote_text(config_type));
  }
  Manifest manifest{.config = std::move(config_descriptor), .is_model = is_model};
  for (const Json& entry : layers) {
    RACKPOOL_ASSIGN(layer, parse_layer_descriptor(entry));
    if (is_model && layer.media_type.ends_with(".raw")) {
      manifest.raw_paths[manifest.layers.size()] =
          get_string_member(get_member(entry, "annotations"), kModelPathAnnotation);
    }
    if (is_model || (is_layer_type(layer.media_type) &&
                     match_platform(entry, platform) != PlatformMatch::none)) {
      manifest.layers.push_back(layer);
    }
    manifest.listed_blobs.push_back(std::move(layer));
  }
  return manifest;
}

// An absent or null member is an empty list, and a null item an empty string.
Result<std::vector<std::string>> get_string_list(const Json& object, std::string_view name) {
  const Json& member = get_member(object, name);
  if (member.is_null()) return {};
  if (!member.is_array() || !std::all_of(member.begin(), member.end(), [](const Json& item) {
        return item.is_string() || item.is_null();
      })) {
    return make_error(ErrorCode::corrupt, concatenate("the image configuration's ", name,
                                                      " member is not an array of strings"));
  }
  std::vector<std::string> strings;
  for (const Json& item : member) strings.push_back(item.is_null() ? "" : item.get<std::string>());
  return strings;
}

}  // namespace

bool is_tar_layer_type(std::string_view media_type) {
  return std::ranges::any_of(std::array{".tar", ".tar+gzip", ".tar.gzip", ".tar+zstd", ".tar.zstd"},
                             [&](const char* suffix) { return media_type.ends_with(suffix); });
}

Result<Manifest> parse_manifest(std::string_view text, const Platform& platform) {
  RACKPOOL_ASSIGN(document, parse_json_object(text, "the manifest"));
  const Json& entries = get_member(document, "manifests");
  if (!get_member(document, "fsLayers").is_null() ||
      (get_member(document, "schemaVersion") != 2 && entries.is_null() &&
       get_member(document, "config").is_null())) {
    return make_error(ErrorCode::invalid_argument,
                      "the manifest's schemaVersion is not 2; only OCI and Docker schema 2 images "
                      "are supported, as in containerd since 2.1");
  }
  // One digest would otherwise mean different images to different clients.
  if (!entries.is_null() && (!entries.is_array() || !get_member(document, "layers").is_null() ||
                             !get_member(document, "config").is_null())) {
    return make_error(ErrorCode::corrupt,
                      "the manifest is neither only an index nor only an image");
  }
  RACKPOOL_ASSIGN(manifest, entries.is_null() ? parse_image_manifest(document, platform)
                                              : parse_index(entries, platform));
  manifest.is_checkpoint =
      get_member(document, "annotations").contains("org.criu.checkpoint.container.name");
  return std::move(manifest);
}

Result<ImageConfig> parse_image_config(std::string_view text, bool is_model) {
  RACKPOOL_ASSIGN(document, parse_json_object(text, "the image configuration"));
  ImageConfig config;
  // containerd reuses any local snapshot whose diffIDs it reads here, so RackPool must read and
  // verify the same ones, even if members are repeated.
  RACKPOOL_ASSIGN(diff_ids, is_model ? get_string_list(get_member(document, "modelfs"), "diffIds")
                                     : get_string_list(get_member(document, "rootfs"), "diff_ids"));
  for (const std::string& diff_id : diff_ids) {
    const auto digest = Digest::parse(diff_id);
    if (!digest) {
      return make_error(ErrorCode::corrupt,
                        "the image configuration's diff_ids has an " + digest.error().message);
    }
    config.diff_ids.push_back(*digest);
  }
  if (is_model) return config;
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
