// Finding an image's start index in its registry.
#pragma once

#include <optional>

#include "services/image/start_index/start_index.h"

namespace rackpool::image {

struct StartIndexSearch {
  // The latest valid index, if there is one.
  std::optional<StartIndexStatement> statement;
  // Why other indexes were ignored, or why the registry gave no list. At most 8, for the log.
  std::vector<std::string> causes;
};

// Takes one round trip, or none if `keys` has no key for `repository`. It makes one attempt, since
// a pull can do without an index. `is_rejected`, if set, receives StartIndexStatement::digest, and
// excludes an index that has been found to disagree with its image.
[[nodiscard]] StartIndexSearch find_start_index(
    registry::Client& client, const SignerKeys& keys, const registry::Repository& repository,
    const registry::Keychain& keychain, const Digest& manifest_digest,
    const std::stop_token& stop_token, const std::function<bool(const Digest&)>& is_rejected = {});

// Downloads and parses the tables blob of `statement`, in one round trip. The parameters are those
// of StartIndex::parse.
[[nodiscard]] Result<StartIndex> fetch_start_index(registry::Client& client,
                                                   const registry::Keychain& keychain,
                                                   const StartIndexStatement& statement,
                                                   std::size_t layer_count,
                                                   const ImageLimits& limits,
                                                   const std::stop_token& stop_token);

}  // namespace rackpool::image
