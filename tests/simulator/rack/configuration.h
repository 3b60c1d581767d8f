// Everything that a seed decides before its run starts. Each seed enables a random subset of the
// operations and faults (swarm testing), so that no common feature always masks a rare one.
#pragma once

#include <array>
#include <numeric>
#include <string>

#include "core/layout/layout.h"
#include "core/node/tuning.h"
#include "simulator/devices/sharded_pool.h"
#include "simulator/engine/step_policy.h"

namespace rackpool::simulation {

enum class OperationKind {
  get,
  get_batch,
  read_views,
  put,
  conditional_put,
  publish_draft,
  erase,
  lock,
  read_pages,
  stream_pages,
  change_pages,
  check_pool,
  put_batch,
  put_atomic,
  atomic_group,
  reopen_session,
  count,
};

enum class FaultKind {
  crash,
  pause,
  stall,
  cut,
  delay,
  stopped_clock,
  skewed_clock,
  leave,
  stuck_reader,
  epoch_jumps,
  wild_stores,
  plausible_damage,
  count,
};

enum class DeviceFaultKind {
  kill,
  erase,
  old_memory,
  pause,
  cut,
  false_suspicion,
  restart_of_all,
  count,
};

// From this seed on, modulo kFirstGrowthSeed, a pool of one device gains segments and nodes.
inline constexpr std::uint64_t kFirstResizeSeed = 250'000'000;
// The pools of the seeds from this one on have several devices.
inline constexpr std::uint64_t kFirstShardedSeed = 1'000'000'000;
// From this one on, nodes also map the devices.
inline constexpr std::uint64_t kFirstMappedSeed = 2 * kFirstShardedSeed;
// The index grows in the seeds from this one on, with one device or with several.
inline constexpr std::uint64_t kFirstGrowthSeed = 500'000'000;

inline constexpr std::array<std::string_view, to_integer(DeviceFaultKind::count)> kDeviceFaultNames{
    "device_kill", "device_erase",    "device_old_memory", "device_pause",
    "device_cut",  "false_suspicion", "restart_of_all"};
inline constexpr std::array<std::string_view, to_integer(OperationKind::count)> kOperationNames{
    "get",       "get_batch",  "read_views",   "put",           "conditional_put", "publish_draft",
    "erase",     "lock",       "read_pages",   "stream_pages",  "change_pages",    "check_pool",
    "put_batch", "put_atomic", "atomic_group", "reopen_session"};
inline constexpr std::array<std::string_view, to_integer(FaultKind::count)> kFaultNames{
    "crash",        "pause", "stall",        "cut",         "delay",       "stopped_clock",
    "skewed_clock", "leave", "stuck_reader", "epoch_jumps", "wild_stores", "plausible_damage"};

// The arguments of RACKPOOL_RARE_PATH.
inline constexpr std::array kRarePathNames{"always_reserve_chunks", "always_walk_open_segments",
                                           "overtake_often"};

// The relative frequency of each enumerator.
template <typename Kind>
struct Weights {
  std::array<std::uint32_t, to_integer(Kind::count)> values{};

  std::uint32_t& operator[](Kind kind) { return values[to_integer(kind)]; }
  std::uint32_t operator[](Kind kind) const { return values[to_integer(kind)]; }
  [[nodiscard]] std::uint32_t get_total() const {
    return std::reduce(values.begin(), values.end());
  }
  // The total must be positive.
  [[nodiscard]] Kind draw_kind(Random& random) const {
    std::uint64_t position = random.draw_below(get_total());
    std::size_t index = 0;
    while (position >= values[index]) position -= values[index++];
    return static_cast<Kind>(index);
  }
};

struct WorkloadOptions {
  Weights<OperationKind> operations;
  std::uint32_t clients_per_node = 1;
  std::uint32_t key_count = 1;
  std::uint32_t lock_count = 1;
  Duration max_lock_hold{};
  std::uint32_t page_source_count = 1;
  std::size_t max_name_bytes = 8;
  // Values are larger than half of `max_value_bytes` if `has_uniform_sizes`.
  std::size_t max_value_bytes = 64;
  bool has_uniform_sizes = false;
  // Each client issues about `burst_size` operations in each `burst_period`. With
  // `are_bursts_aligned`, all clients start theirs at the same moment and favour the same key.
  Duration burst_period{};
  std::uint32_t burst_size = 1;
  bool are_bursts_aligned = false;
  // Whether the group's keys pass a token, and so also get plain puts and erases.
  bool has_token_group = false;
};

struct Configuration {
  std::uint64_t seed = 0;
  PoolOptions pool;
  // Every run allocates its pool, so the tables have no spare entries.
  FormatTuning format{.growth_factor = 1};
  // Unless these are 0, the pool starts with them and grows to the sizes in `pool`.
  std::uint64_t initial_segment_count = 0;
  std::uint32_t initial_node_count = 0;
  Tuning tuning;
  std::size_t cache_bytes = 0;
  std::uint64_t initial_epoch = 0;
  std::uint64_t initial_attach_count = 0;
  LinkOptions links;
  // Both mechanisms can hide a defect and are not needed for safety, so many seeds turn them off.
  bool has_checksums = true;
  bool yields_to_tentative_inserts = true;
  // Bit i enables the path kRarePathNames[i].
  std::uint64_t rare_path_mask = 0;
  ScheduleOptions schedule;
  WorkloadOptions workload;
  Weights<FaultKind> faults;
  std::uint32_t fault_count = 0;
  bool has_growth = false;
  std::uint32_t device_count = 1;
  ShardedPoolOptions devices;
  Weights<DeviceFaultKind> device_faults;
  std::uint32_t device_fault_count = 0;
  // Attempts to move a replica to another device.
  std::uint32_t move_count = 0;
  // Whether pages with a placement hint have one copy.
  bool has_single_copies = false;
  // How long the clients run and faults begin.
  Duration duration{};

  // Whether preemptions are bounded, so that the deadlines must hold.
  [[nodiscard]] bool has_deadlines() const {
    return schedule.preemption_budget != Duration::zero();
  }
  [[nodiscard]] bool has_resize() const { return initial_segment_count != 0; }
  [[nodiscard]] bool has_damage() const {
    return faults[FaultKind::wild_stores] + faults[FaultKind::plausible_damage] != 0;
  }
};

// A `node_count` of 0 lets the seed choose.
[[nodiscard]] Configuration draw_configuration(std::uint64_t seed, std::uint32_t node_count = 0);
// Returns the operations and faults that make up at least a quarter of their kind, "deadlines" or
// "no_deadlines", "damage" or "no_damage", and "remote", "devices", "growth", "slow_failover",
// "moves", "single_copies" and "one_node" if they apply.
[[nodiscard]] std::vector<std::string_view> list_features(const Configuration& configuration);
[[nodiscard]] std::string describe_configuration(const Configuration& configuration);

}  // namespace rackpool::simulation
