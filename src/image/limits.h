// Limits on untrusted layers. A layer that exceeds one is refused with `invalid_argument` at the
// header or byte that exceeds it.
#pragma once

#include <cstdint>

#include "base/errors.h"

namespace rackpool::image {

// Linux's own limits.
inline constexpr std::size_t kMaxNameBytes = 255;
inline constexpr std::size_t kMaxPathBytes = 4095;
inline constexpr std::size_t kMaxXattrValueBytes = 65536;
inline constexpr int kMaxSymbolicLinkCount = 40;

struct ImageLimits {
  // For one layer, and for a whole chain with its implied parent directories.
  std::uint32_t max_entry_count = 4'000'000;
  // Bytes of paths, link targets and extended attributes, for one layer and for a whole chain.
  std::uint32_t max_metadata_bytes = 512 << 20;
  // For a layer's blob, its uncompressed stream, and the sum of its file sizes.
  std::uint64_t max_layer_bytes = std::uint64_t{256} << 30;
  // Stream bytes of one entry's headers, which libarchive holds in memory.
  std::uint64_t max_header_bytes = 16 << 20;
  // Path components visited while merging a chain. Symbolic links and implied directories can
  // otherwise make a small image take hours.
  std::uint64_t max_lookup_count = 400'000'000;
  // For a whole chain: 1 TiB in full pages. Also bounds the regions of one layer's sparse files.
  std::uint32_t max_page_count = 1 << 24;
  // Bytes of a layer's stream after the end of its archive.
  std::uint64_t max_trailing_bytes = 64 << 20;
};

[[nodiscard]] inline Status check_limit(std::string_view quantity, std::uint64_t value,
                                        std::uint64_t limit) {
  if (value <= limit) return {};
  return make_error(ErrorCode::invalid_argument,
                    concatenate(quantity, " (", value, ") exceeds the limit of ", limit));
}

}  // namespace rackpool::image
