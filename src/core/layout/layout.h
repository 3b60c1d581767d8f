// The pool's settings, and the position of every structure in the control region.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "core/base/monotonic_count.h"
#include "core/fabric/size_words.h"
#include "core/layout/index_levels.h"
#include "rackpool/pool.h"
#include "rackpool/result.h"

namespace rackpool {

class Port;

inline constexpr std::uint64_t kTokenStripeCount = 64;
inline constexpr std::uint64_t kSegmentWordCount = 4;
inline constexpr std::uint64_t kUsageWordCount = 2;
inline constexpr std::uint64_t kNodesPerPinPlane = 64;
// The smallest aligned range that a device loses. It then reads as zeros.
inline constexpr std::uint64_t kDevicePageBytes = 4096;
// A node that lags by this many epochs detaches itself, which lets stamps store truncated epochs.
inline constexpr std::uint64_t kMaxLagEpochs = std::uint64_t{1} << 16;

inline constexpr std::uint64_t kTransactionsPerPort = 4;
inline constexpr std::uint64_t kTransactionBytes = 25 * kLineBytes;

// Neither lost memory nor a stray store may look like an empty index slot, so that holds this word
// combined with the slot's position. See journal/decisions/lost-index-memory.md.
inline constexpr std::uint64_t kEmptySlotWord = 0x3fed'2c6b'a597;

// The line of size words, one for each of three further index levels, and 1,024 words, of which
// core/index/overwrite_stripes.h uses the first.
inline constexpr std::uint64_t kRootExtensionBytes = 4 * kLineBytes + 1024 * kWordBytes;

// The host word of a node without pins; see core/heap/pin_table.h.
inline constexpr std::uint64_t kNoPinHostWord = 0x7473'6f68'206f'6e00;
// Every change count of core/index/transaction_format.h starts here. A lower one has lost its
// memory.
inline constexpr std::uint64_t kMinChangeCount = std::uint64_t{1} << 48;

// Stored as Geometry::parameters.
struct PoolParameters {
  // What the pool was created with. It selects the timing of leases, which all nodes must share.
  std::uint64_t node_count;
  // Of the first level; see IndexLevels::get_capacity.
  std::uint64_t index_capacity;
  std::uint64_t lock_capacity;
  std::uint64_t hash_seed;
  std::uint64_t fingerprint_bits;
  std::uint64_t tenant_quota_percent;
  std::uint64_t incoherence_bound;
  std::uint64_t is_adversarial;
  Duration renew_deadline;
  Duration lease_duration;
  Duration tick_interval;
  // BucketArray::empty_word of the index.
  std::uint64_t empty_slot_word;
  // For `node_capacity`. Zero unless hosts can map the pool's pages; see core/heap/pin_table.h.
  std::uint64_t pin_plane_count;
  // What the pool was created with. A migration may have changed its segment count since.
  std::uint64_t initial_segment_count;
  // The ids below this are reserved for nodes, and the other ports are for applications.
  std::uint64_t node_capacity;
};

// Counters that any node increments to notify all others. They share one line.
enum class Signal : std::uint64_t {
  // Allocations are waiting for a segment. It rises by their number on each tick.
  pressure,
  // Values are waiting for a segment to be cleaned. It rises by their number on each tick.
  value_priority,
  // Under pressure, some node has unlinked a block.
  reclamation,
  // The counts of each RareEvent of core/membership/signal_board.h, such as a logged fence.
  fence,
  // Lock words may be lost; see core/locks/lock_recovery.h.
  lock_loss,
  // No counter: the word of core/index/key_reservation.h.
  key_reservation,
  // No counter: the RecountWord of core/layout/tenant_format.h.
  tenant_recount,
  // Values with an expiry time are being written. Zero until the pool has a time.
  expiry,
  count,
};

// Format settings that only tests and the migration change.
struct FormatTuning {
  std::uint64_t fingerprint_bits = 16;
  // Zero lets a test leave a huge index unwritten, which then cannot detect lost memory.
  std::uint64_t empty_slot_word = kEmptySlotWord;
  // By how much the tables let the pool size and the node count grow, within the format's limits.
  std::uint64_t growth_factor = 16;
  bool reserves_node_ids = true;
  // A native pool always has pins.
  bool has_pins = false;
  // Allocates no block of the pool file in advance, so that the pool may exceed its file system.
  bool is_sparse = false;
  // Zero selects the pool's segment count.
  std::uint64_t initial_segment_count = 0;
};

// Resolves the defaults of `options` and validates them.
[[nodiscard]] Result<Geometry> plan_pool(const PoolOptions& options, std::uint64_t pool_id,
                                         std::uint64_t hash_seed, const FormatTuning& tuning = {});

// Immutable once constructed, except for the known size of the pool, which only rises.
struct Layout {
  // Fails with `corrupt` if the parameters in `geometry` are inconsistent.
  [[nodiscard]] static Result<Layout> parse(const Geometry& geometry);

  // Returns a copy that knows only the first level of the index, and does not share `levels`.
  [[nodiscard]] Layout clone() const;
  // Returns a copy with the size that the pool announces, which `refresh_size` loads through
  // `port` from then on. The port must outlive the copy.
  [[nodiscard]] Layout bind_port(Port& port) const;
  // Adopts any growth, in one round trip. It does nothing without a port.
  void refresh_size() const;
  // Ignores a `word` that is invalid.
  void adopt_size_word(SizeWord kind, std::uint64_t word) const;
  [[nodiscard]] std::optional<std::uint32_t> decode_node_count(std::uint64_t word) const;
  [[nodiscard]] bool can_grow() const { return geometry.size_words != PoolOffset{}; }
  [[nodiscard]] bool has_spare_node_ids() const {
    return parameters.node_capacity != parameters.node_count;
  }

  // The known size. A member adopts any growth with each renewal of its lease.
  [[nodiscard]] PoolOffset get_data_end() const { return PoolOffset{known_data_end.get_value()}; }
  [[nodiscard]] std::uint64_t get_data_bytes() const { return get_data_end() - data_begin; }
  [[nodiscard]] std::uint64_t get_segment_count() const {
    return get_data_bytes() >> geometry.segment_shift;
  }
  [[nodiscard]] std::uint64_t get_node_count() const { return known_node_count.get_value(); }
  [[nodiscard]] std::uint64_t get_application_count() const {
    return geometry.port_count - parameters.node_capacity;
  }
  // Without the ids that are only reserved.
  [[nodiscard]] std::uint64_t get_usable_port_count() const {
    return get_node_count() + get_application_count();
  }
  // Any node claims any descriptor, so they need not grow with the node count.
  [[nodiscard]] std::uint64_t get_transaction_count() const {
    return (parameters.node_count + get_application_count()) * kTransactionsPerPort;
  }
  // Returns port number `index` of those, while the pool has `node_count` nodes.
  [[nodiscard]] NodeId get_usable_port(std::uint64_t index, std::uint64_t node_count) const {
    return NodeId(index < node_count ? index : index - node_count + parameters.node_capacity);
  }
  [[nodiscard]] std::uint64_t get_pin_plane_count() const {
    return std::min(parameters.pin_plane_count, (get_node_count() - 1) / kNodesPerPinPlane + 1);
  }
  // Whether the segments reach up to `end`. If the known size does not, it is refreshed.
  [[nodiscard]] bool has_data_until(PoolOffset end) const {
    return end <= get_data_end() || has_grown_until(end);
  }
  [[nodiscard, gnu::cold]] bool has_grown_until(PoolOffset end) const;

  [[nodiscard]] PoolOptions get_options() const;
  // With the sizes that the pool was created with.
  [[nodiscard]] PoolOptions get_initial_options() const;
  // Returns the words of a new pool that are not zero.
  [[nodiscard]] std::vector<WordFill> list_initial_fills() const;
  [[nodiscard]] std::uint64_t get_empty_word(PoolOffset slot) const {
    return index.get_empty_word(slot);
  }

  [[nodiscard]] PoolOffset get_signal_offset(Signal signal) const {
    return signals + to_integer(signal) * kWordBytes;
  }
  [[nodiscard]] PoolOffset get_usage_offset(SegmentId segment) const {
    return segment_usage + to_integer(segment) * kUsageWordCount * kWordBytes;
  }
  [[nodiscard]] SegmentId get_segment_id(PoolOffset offset) const {
    return SegmentId{static_cast<std::uint32_t>((offset - data_begin) >> geometry.segment_shift)};
  }
  [[nodiscard]] PoolOffset get_segment_offset(SegmentId segment) const {
    return data_begin + (std::uint64_t{to_integer(segment)} << geometry.segment_shift);
  }
  // Whether the range is non-empty and lies inside one segment.
  [[nodiscard]] bool is_in_one_segment(PoolOffset offset, std::uint64_t size) const {
    const std::uint64_t first = to_integer(offset);
    return size != 0 && offset >= data_begin &&
           (first ^ (first + size - 1)) >> geometry.segment_shift == 0 &&
           has_data_until(offset + size);
  }

  Geometry geometry;
  PoolParameters parameters;
  PoolOffset epoch;
  PoolOffset safe_epoch;
  // The number of lease scans by nodes that were not ticking. It shares the line of `safe_epoch`.
  PoolOffset backup_scan_count;
  PoolOffset signals;
  // kTokenStripeCount lines. All but the first word of each belong to the fence log.
  PoolOffset lock_tokens;
  // `epoch`, `safe_epoch` and `lock_tokens` have two more replicas each, this many bytes apart.
  std::uint64_t replica_stride_bytes;
  // A SegmentWords and a UsageWords for each segment; see core/heap/segment_state.h.
  PoolOffset segment_words;
  PoolOffset segment_usage;
  // A word for each node id; see core/membership/node_claims.h.
  PoolOffset node_claims;
  // The eviction policy's record of recent loads: a line for its clock, and then its entries.
  PoolOffset load_history;
  std::uint64_t load_history_entries_per_segment;
  // The buckets of core/layout/tenant_format.h.
  PoolOffset tenants;
  std::uint64_t tenant_bucket_count;
  BucketArray locks;
  // Two words for each word of `locks`.
  PoolOffset lock_grants;
  // One word for each word of `locks`.
  PoolOffset lock_names;
  BucketArray load_locks;
  // One progress counter for each word of `load_locks`.
  PoolOffset load_progress;
  // The TimeLine of core/fabric/executor/executor_clock.h.
  PoolOffset pool_time;
  // The two counters of core/node/expiry_job.h, which share a line.
  PoolOffset expiry_cursor;
  PoolOffset expiry_backlog_count;
  // It has kRootExtensionBytes, which start as zero, apart from the size words. See
  // docs/formats.md.
  PoolOffset root_extension;
  // One word for each port; see core/recovery/rollback.h.
  PoolOffset recovery_words;
  // The descriptors of core/index/transaction_table.h.
  PoolOffset transactions;
  // The words of core/heap/pin_table.h. The two parts share no page.
  PoolOffset pin_hosts;
  PoolOffset pin_planes;
  // The first level of the index. Its other levels are in segments.
  BucketArray index;
  // The replicas of core/layout/level_directory.h, which share no page.
  std::array<PoolOffset, 2> level_directories;
  // What this process knows of all levels. Copies of a layout share it.
  std::shared_ptr<IndexLevels> levels;
  PoolOffset data_begin;
  MonotonicCount known_data_end;
  MonotonicCount known_node_count;
  Port* size_port = nullptr;
};

}  // namespace rackpool
