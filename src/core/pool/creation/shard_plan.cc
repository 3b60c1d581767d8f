#include "core/pool/creation/shard_plan.h"

#include <bit>

#include "core/base/errors.h"

namespace rackpool {
namespace {

// So that a line of permission words belongs to one shard.
constexpr std::uint64_t kSegmentsPerStripe = kWordsPerLine;
constexpr std::uint64_t kMinIndexStripesPerShard = 16;
constexpr std::uint64_t kMaxIndexStripeBytes = std::uint64_t{2} << 20;

}  // namespace

ShardMap plan_shards(const Layout& layout, std::uint32_t device_count) {
  RACKPOOL_ASSERT(device_count != 0 && device_count <= kMaxDeviceCount);
  const Geometry& geometry = layout.geometry;
  const auto make_range = [](PoolOffset begin, std::uint64_t bytes, std::uint64_t stripe_bytes) {
    return StripedRange{begin, begin + round_up(bytes, kLineBytes),
                        static_cast<std::uint64_t>(std::bit_width(stripe_bytes) - 1)};
  };
  const auto make_table_range = [&](PoolOffset begin, std::uint64_t entry_word_count) {
    const std::uint64_t entry_bytes = entry_word_count * kWordBytes;
    return make_range(begin, geometry.get_segment_capacity() * entry_bytes,
                      kSegmentsPerStripe * entry_bytes);
  };
  const std::uint64_t index_bytes = layout.index.bucket_count * kLineBytes;
  return {.version = 1,
          .geometry = geometry,
          .device_count = device_count,
          .ranges = {make_table_range(geometry.get_permission_offset(SegmentId{0}), 1),
                     make_table_range(layout.segment_words, kSegmentWordCount),
                     make_table_range(layout.segment_usage, kUsageWordCount),
                     make_range(layout.index.offset, index_bytes,
                                std::clamp(index_bytes / device_count / kMinIndexStripesPerShard,
                                           kLineBytes, kMaxIndexStripeBytes)),
                     make_range(layout.data_begin, layout.data_end - layout.data_begin,
                                kSegmentsPerStripe * geometry.get_segment_bytes())},
          .chains = std::vector<ReplicaChain>(1 + device_count)};
}

}  // namespace rackpool
