#include "services/snapshotter/snapshot_keys.h"

#include <filesystem>

#include "core/base/errors.h"

namespace rackpool::snapshotter {
namespace {

std::string get_client_key(const std::string& key) {
  const std::size_t slash = key.find('/', key.find('/') + 1);
  return slash == std::string::npos ? "" : key.substr(slash + 1);
}

}  // namespace

// The client key is "extract-UNIQUE CHAIN_ID". A container's id has no space.
bool is_unpack_key(const std::string& key) {
  return key.find(' ', key.find("/extract-")) != std::string::npos;
}

std::optional<std::string> parse_cri_key(const std::string& key) {
  if (!key.starts_with(concatenate(kCriNamespace, '/'))) return std::nullopt;
  return get_client_key(key);
}

// CRI's ids are 64 hexadecimal digits.
bool is_cri_container_key(const std::string& key) {
  return registry::Digest::parse("sha256:" + parse_cri_key(key).value_or("")).has_value();
}

// The client key is "TEMPORARY_DIRECTORY/checkpointNUMBER".
bool is_checkpoint_key(const std::string& key) {
  const std::filesystem::path path = parse_cri_key(key).value_or("");
  return path.has_parent_path() && path.filename().native().starts_with("checkpoint");
}

// The client key is "STATE_DIRECTORY/image-volumes/POD_ID/HEXADECIMAL_DIGEST".
std::optional<ImageVolume> parse_volume_key(const std::string& key) {
  const std::filesystem::path path = parse_cri_key(key).value_or("");
  if (path.parent_path().parent_path().filename() != "image-volumes") return std::nullopt;
  const std::string digits = path.filename();
  const auto digest =
      registry::ContentDigest::parse((digits.size() == 64 ? "sha256:" : "sha512:") + digits);
  return ImageVolume{path.parent_path().filename(), digest.value_or(registry::ContentDigest())};
}

std::optional<registry::Digest> parse_layer_name(const std::string& name) {
  const auto chain_id = registry::Digest::parse(get_client_key(name));
  return chain_id ? std::optional(*chain_id) : std::nullopt;
}

std::string get_label(const Labels& labels, const char* name) {
  const auto label = labels.find(name);
  return label == labels.end() ? "" : label->second;
}

std::optional<registry::Reference> parse_image_labels(const Labels& labels) {
  const auto reference = registry::Reference::parse(get_label(labels, kImageLabel));
  const auto manifest_digest = registry::ContentDigest::parse(get_label(labels, kManifestLabel));
  if (!reference || !manifest_digest) return std::nullopt;
  return registry::Reference{reference->repository, reference->tag, *manifest_digest};
}

}  // namespace rackpool::snapshotter
