// Lists of the manifests that refer to an image (OCI distribution specification 1.1).
#pragma once

#include <map>
#include <string>
#include <vector>

#include "services/registry/digest.h"

namespace rackpool::registry {

inline constexpr std::string_view kImageIndexType = "application/vnd.oci.image.index.v1+json";
inline constexpr std::string_view kImageManifestType = "application/vnd.oci.image.manifest.v1+json";

struct Referrer {
  // Returns an empty text if there is no such annotation.
  [[nodiscard]] std::string_view get_annotation(std::string_view lowercase_name) const {
    const auto entry = annotations.find(lowercase_name);
    return entry == annotations.end() ? std::string_view() : entry->second;
  }

  ContentDigest digest;
  // By lowercase name.
  std::map<std::string, std::string, std::less<>> annotations;
};

// Returns the tag under which a registry without the referrers API has the list of `subject`.
[[nodiscard]] inline std::string make_referrers_tag(const Digest& subject) {
  return "sha256-" + subject.to_hex();
}

// Returns the well-formed entries of the list `text` that have `artifact_type`.
[[nodiscard]] Result<std::vector<Referrer>> parse_referrers(std::string_view text,
                                                            std::string_view artifact_type);

}  // namespace rackpool::registry
