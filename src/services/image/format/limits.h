// Limits on untrusted layers. A layer that exceeds one is refused with `invalid_argument` at the
// header or byte that exceeds it.
#pragma once

#include <algorithm>
#include <cstdint>

#include "core/base/errors.h"
#include "services/image/format/table_format.h"

namespace rackpool::image {

// Linux's own limits.
inline constexpr std::size_t kMaxNameBytes = 255;
inline constexpr std::size_t kMaxPathBytes = 4095;
inline constexpr std::size_t kMaxXattrValueBytes = 65536;
inline constexpr int kMaxSymbolicLinkCount = 40;

inline constexpr std::uint64_t kBaseTableBytes = 32 << 20;
inline constexpr std::uint64_t kTableBytesPerCompressedByte = 100;

struct ImageLimits {
  // For one layer, and for a whole chain with its implied parent directories.
  std::uint32_t max_entry_count = 4'000'000;
  // Bytes of paths, link targets and extended attributes, for one layer and for a whole chain.
  std::uint32_t max_metadata_bytes = 512 << 20;
  // For a layer's blob, its uncompressed stream, and the sum of its file sizes.
  std::uint64_t max_layer_bytes = std::uint64_t{256} << 30;
  // Stream bytes of one entry's headers, which are held in memory.
  std::uint64_t max_header_bytes = 16 << 20;
  // Path components visited while merging a chain. Symbolic links and implied directories can
  // otherwise make a small image take hours.
  std::uint64_t max_lookup_count = 400'000'000;
  // For a whole chain: 1 TiB in full pages. Also bounds the regions of one layer's sparse files.
  std::uint32_t max_page_count = 1 << 24;
  // Bytes of a layer's stream after the end of its archive.
  std::uint64_t max_trailing_bytes = 64 << 20;
  // Of the entries, names, attributes and page records of all layers of an image.
  std::uint64_t max_table_bytes = std::uint64_t{2} << 30;
  // For the tables and zstd windows of one tenant's loads on a node. It holds one layer at the
  // limits.
  std::uint64_t max_load_memory_bytes = std::uint64_t{1280} << 20;
  // For the zstd windows of one tenant's refetches on a node, and as much again for their layer
  // tables. It is separate, so that no pull can fail the read of a running container.
  std::uint64_t max_refetch_memory_bytes = std::uint64_t{1280} << 20;
  // For one tenant's merges on a node. A merge that needs more runs as the tenant's only large one.
  std::uint64_t max_merge_memory_bytes = std::uint64_t{1024} << 20;
  // All tenants together may exceed each of these three by this much.
  std::uint64_t memory_headroom_bytes = 256 << 20;

  // Returns the limits for an image whose blobs have `compressed_bytes`. A few kilobytes can encode
  // gigabytes of names or holes, which would cost the node far more than they cost the tenant.
  [[nodiscard]] ImageLimits scale_to_image(std::uint64_t compressed_bytes) const {
    ImageLimits scaled = *this;
    const std::uint64_t table_bytes =
        kBaseTableBytes +
        kTableBytesPerCompressedByte * std::min(compressed_bytes, max_table_bytes);
    const auto lower_limit = [](auto& limit, std::uint64_t value) {
      limit = std::min<std::uint64_t>(limit, value);
    };
    lower_limit(scaled.max_table_bytes, table_bytes);
    lower_limit(scaled.max_metadata_bytes, table_bytes);
    lower_limit(scaled.max_entry_count, table_bytes / sizeof(EntryRecord));
    lower_limit(scaled.max_layer_bytes, table_bytes / sizeof(PageRecord) * kPageBytes);
    return scaled;
  }
};

[[nodiscard]] inline Status check_limit(std::string_view quantity, std::uint64_t value,
                                        std::uint64_t limit) {
  if (value <= limit) return {};
  return make_error(ErrorCode::invalid_argument,
                    concatenate(quantity, " (", value, ") exceeds the limit of ", limit));
}

[[nodiscard]] inline Status check_table_bytes(std::uint64_t table_bytes,
                                              const ImageLimits& limits) {
  return check_limit("the size of the image's tables, for its compressed size", table_bytes,
                     limits.max_table_bytes);
}

}  // namespace rackpool::image
