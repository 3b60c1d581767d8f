// Image indexes, manifests and configurations, in the OCI and Docker schema 2 formats.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "rackpool/result.h"
#include "services/registry/digest.h"
#include "services/registry/reference.h"

namespace rackpool::registry {

inline constexpr std::size_t kMaxManifestBytes = std::size_t{4} << 20;
inline constexpr std::size_t kMaxConfigBytes = std::size_t{8} << 20;
// Of ResolvedImage::documents together.
inline constexpr std::size_t kMaxKeptDocumentBytes = std::size_t{512} << 10;
inline constexpr std::size_t kMaxIndexDepth = 4;
// Further `urls` of a descriptor are ignored.
inline constexpr std::size_t kMaxUrlCount = 16;
inline constexpr std::size_t kMaxLayerCount = 1024;

struct Platform {
  std::string os = "linux";
  std::string architecture = "amd64";
  std::string variant;
};

// The size of a descriptor that states a negative one.
inline constexpr std::uint64_t kUnknownSize = UINT64_MAX;

inline constexpr const char* kModelPathAnnotation = "org.cncf.model.filepath";

// See raw_file.h.
struct RawFile {
  std::string path;
  ContentDigest digest;
  std::uint64_t size = 0;
};

// Names a blob or a manifest of a repository.
struct Descriptor {
  ContentDigest digest;
  std::uint64_t size = 0;
  // The image's claim. It may misstate a layer's compression.
  std::string media_type;
  // Where to fetch the bytes if the registry does not serve them.
  std::vector<std::string> urls;
  // The bytes themselves, not verified, or null.
  std::shared_ptr<const std::string> data;
  // Set if this describes an archive around the file that the registry serves.
  std::shared_ptr<const RawFile> raw_file;

  // Whether the bytes may come from elsewhere, and so prove no access to the repository's copy.
  [[nodiscard]] bool has_other_location() const { return !urls.empty() || data; }
};

struct Layer {
  Descriptor blob;
  // The configuration's claim about the uncompressed bytes. Not verified by this layer.
  Digest diff_id;
};

// What a container runtime needs from the configuration.
struct RuntimeConfig {
  std::vector<std::string> entrypoint;
  std::vector<std::string> command;
  std::vector<std::string> environment;
  std::string working_directory;
  std::string user;
};

// A manifest or a configuration, and the digest that it was verified against.
struct Document {
  std::string text;
  ContentDigest digest;
};

// A manifest and its configuration, both verified against their digests.
struct ResolvedImage {
  Reference reference;
  // The digest of the index or manifest that `reference` names.
  ContentDigest resolved_digest;
  // The SHA-256 digest of the platform's manifest, not of an index.
  Digest manifest_digest;
  ContentDigest config_digest;
  // Bottom layer first.
  std::vector<Layer> layers;
  RuntimeConfig runtime_config;
  // That of the document `resolved_digest`.
  bool is_checkpoint = false;
  // Whether it is a ModelPack artifact instead of a container image.
  bool is_model = false;
  // Any indexes, the manifest and the configuration, in that order. Empty if they are too large.
  std::vector<Document> documents;
};

struct Manifest {
  // An index's manifests that suit the platform, best first. An index has no other descriptors.
  std::vector<Descriptor> candidates;
  Descriptor config;
  // Every descriptor in the `layers` member, and those among them that containerd takes for layers.
  std::vector<Descriptor> listed_blobs;
  std::vector<Descriptor> layers;
  // Whether the document has the annotation that marks a CRIU checkpoint of a container.
  bool is_checkpoint = false;
  bool is_model = false;
  // The annotated paths of a model's raw layers, by their index.
  std::map<std::size_t, std::string> raw_paths;
};

struct ImageConfig {
  std::vector<Digest> diff_ids;
  RuntimeConfig runtime_config;
};

// Whether `media_type` claims a tar archive that is uncompressed, or compressed with gzip or zstd.
[[nodiscard]] bool is_tar_layer_type(std::string_view media_type);

// Parses an index or a manifest. Fails with `not_found` if an index has no entry for `platform`.
[[nodiscard]] Result<Manifest> parse_manifest(std::string_view text, const Platform& platform);
[[nodiscard]] Result<ImageConfig> parse_image_config(std::string_view text, bool is_model = false);

}  // namespace rackpool::registry
