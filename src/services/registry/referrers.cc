#include "services/registry/referrers.h"

#include "core/base/errors.h"
#include "services/registry/json_document.h"

namespace rackpool::registry {

Result<std::vector<Referrer>> parse_referrers(std::string_view text,
                                              std::string_view artifact_type) {
  RACKPOOL_ASSIGN(document, parse_json_object(text, "the list of referrers"));
  std::vector<Referrer> referrers;
  for (const Json& entry : get_member(document, "manifests")) {
    if (get_string_member(entry, "artifactType") != artifact_type) continue;
    const auto digest = ContentDigest::parse(get_string_member(entry, "digest"));
    if (!digest) continue;
    Referrer& referrer = referrers.emplace_back(*digest);
    for (const auto& item : get_member(entry, "annotations").items()) {
      if (item.value().is_string()) referrer.annotations.emplace(item.key(), item.value());
    }
  }
  return referrers;
}

}  // namespace rackpool::registry
