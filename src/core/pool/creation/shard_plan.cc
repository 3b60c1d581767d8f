#include "core/pool/creation/shard_plan.h"

#include <bit>

#include "core/base/errors.h"
#include "core/base/runtime.h"
#include "core/fabric/pool_file/generation_record.h"
#include "core/heap/segment_state.h"
#include "core/pool/creation/extension_record.h"
#include "core/pool/creation/initial_words.h"

namespace rackpool {
namespace {

// So that a line of permission words belongs to one shard.
constexpr std::uint64_t kSegmentsPerStripe = kWordsPerLine;
// A lookup sends two messages for each shard, but more shards spread a failed device's load wider.
constexpr std::uint32_t kShardsPerDevice = 2;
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
  const std::uint32_t shard_count = kShardsPerDevice * device_count;
  const std::uint64_t index_bytes = layout.index.bucket_count * kLineBytes;
  return {.version = 1,
          .geometry = geometry,
          .device_count = device_count,
          .ranges = {make_table_range(geometry.get_permission_offset(SegmentId{0}), 1),
                     make_table_range(layout.segment_words, kSegmentWordCount),
                     make_table_range(layout.segment_usage, kUsageWordCount),
                     make_range(layout.index.offset, index_bytes,
                                std::clamp(index_bytes / shard_count / kMinIndexStripesPerShard,
                                           kLineBytes, kMaxIndexStripeBytes)),
                     make_range(layout.data_begin, layout.get_data_bytes(),
                                kSegmentsPerStripe * geometry.get_segment_bytes())},
          .chains = std::vector<ReplicaChain>(1 + shard_count),
          .marks = {layout.segment_words + offsetof(SegmentWords, auxiliary), sizeof(SegmentWords),
                    kPageLabel}};
}

Result<ShardMap> create_shard_map(const PoolOptions& options, std::uint32_t device_count) {
  if (device_count == 0 || device_count > kMaxDeviceCount) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate("the device count is ", device_count, ", but must be from 1 to ",
                                  kMaxDeviceCount));
  }
  Runtime& runtime = get_system_runtime();
  const std::uint64_t pool_id = runtime.get_random() | 1;
  RACKPOOL_ASSIGN(geometry, plan_pool(options, pool_id, runtime.get_random()));
  RACKPOOL_ASSIGN(layout, Layout::parse(geometry));
  return plan_shards(layout, device_count);
}

namespace {

// Makes the tokens of this machine's later pools exceed those of `map`, whatever its clock says.
void record_token_bound(const ShardMap& map) {
  // One second of the clock's tokens. A counter that issues more has run for over a day.
  constexpr std::uint64_t kTokenMargin = 1'000'000'000;
  const uid_t user_id = ::geteuid();
  remove_obsolete_records(user_id);
  // A pool in memory must not depend on a disk. All such records share a path that exists, so the
  // one with the highest bound stays.
  std::ignore = store_generation_record(user_id,
                                        {.instance_id = map.geometry.pool_id,
                                         .token_bound = read_token_floor(user_id) + kTokenMargin,
                                         .pool_path = "/"},
                                        /*is_durable=*/true);
}

}  // namespace

Status fill_initial_memory(const ShardMap& map, ShardId shard, std::byte* memory) {
  RACKPOOL_ASSIGN(layout, Layout::parse(map.geometry));
  for (const WordFill& fill : make_initial_fills(layout)) {
    const PoolOffset end = fill.offset + fill.bytes;
    for (PoolOffset offset = fill.offset; offset < end;) {
      const ShardExtent extent = map.find_extent(offset);
      const PoolOffset extent_end = std::min(extent.end, end);
      for (; extent.shard == shard && offset < extent_end; offset = offset + kWordBytes) {
        const std::uint64_t word = fill.get_word(offset);
        std::memcpy(memory + to_integer(offset), &word, kWordBytes);
      }
      offset = extent_end;
    }
  }
  if (shard != kRootShard) return {};
  record_token_bound(map);
  wait_for_extensions_of_missing_pools();
  return {};
}

}  // namespace rackpool
