#include "simulator/rack/configuration.h"

#include "core/layout/cleaning_reserve.h"

namespace rackpool::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kOperationsPerRun = 1100;
constexpr std::uint32_t kMaxSmallNodeCount = 8;

void draw_pool(Random& random, Configuration& configuration) {
  PoolOptions& pool = configuration.pool;
  if (pool.node_count == 0) {
    pool.node_count = random.draw_below(100) == 0 ? random.draw_between(12, 40)
                                                  : random.draw_from({1, 2, 2, 3, 3, 4, 5});
  }
  const bool is_large = pool.node_count > kMaxSmallNodeCount;
  pool.application_count = 0;
  pool.segment_bytes = random.draw_from({4096, 4096, 8192, 16384});
  const std::uint64_t segments_per_node = random.draw_from({1, 2, 2, 4});
  pool.pool_bytes =
      pool.segment_bytes *
      std::max(pool.node_count * segments_per_node + random.draw_between(1, 4), kMinSegmentCount);
  pool.index_capacity = random.draw_from({8, 8, 16, 64});
  pool.lock_capacity = random.draw_from({8, 16});
  pool.tenant_quota_percent = random.draw_from({100, 100, 93, 50});
  pool.renew_deadline = random.draw_from<Duration>({1s, 1s, 250ms, 100ms});
  pool.lease_duration = 2 * pool.renew_deadline;
  pool.tick_interval = pool.renew_deadline / (is_large ? 24 : random.draw_from({24, 24, 32, 64}));
  // The default, whose many ticks make a run slow.
  if (!is_large && random.draw_percent(1)) pool.tick_interval = pool.renew_deadline / 250;
  pool.incoherence_bound = random.draw_from({0, 1, 1, 2, 4});
  pool.cache_mode = random.draw_percent(80) ? CacheMode::adversarial : CacheMode::fast;
  configuration.rare_path_mask = random.draw_below(1 << kRarePathNames.size());
  configuration.format.fingerprint_bits = random.draw_from({1, 2, 4, 16});
  if (configuration.seed % 8 == 7) configuration.format.empty_slot_word = 0;  // A sparse pool.
  configuration.yields_to_tentative_inserts = is_large || random.draw_percent(40);
  configuration.tuning.uses_stamps = random.draw_percent(90);
  configuration.tuning.supersedes_writes = random.draw_percent(85);
  configuration.tuning.page_bytes = pool.segment_bytes / random.draw_from({2, 4, 16});
  configuration.tuning.extent_page_count = random.draw_from({1, 2, 8});
  configuration.tuning.read_ahead_extent_count = random.draw_from({1, 3, 11});
  configuration.tuning.read_ahead_divisor = random.draw_from({1, 16});
  configuration.cache_bytes = random.draw_from({1024, 4096, 16384, 65536});
  // Stamps and other compact fields hold truncated epochs.
  const std::uint64_t boundary = std::uint64_t{1} << random.draw_between(8, 43);
  configuration.initial_epoch = random.draw_percent(25) ? 0 : boundary - random.draw_below(200);
  configuration.initial_attach_count = random.draw_from({0, 0, 254, 65534, (1 << 25) - 5000});
  configuration.links.is_remote = random.draw_percent(40);
  if (configuration.links.is_remote && configuration.seed % 3 == 0)
    configuration.links.queueing_delay = 15ms;
  configuration.links.is_native = !configuration.links.is_remote && configuration.seed % 3 == 1;
  configuration.format.has_pins = configuration.links.is_native && configuration.seed % 9 == 1;
  configuration.links.max_host_delay = 2 * pool.lease_duration;
  configuration.links.max_revocation_time = pool.tick_interval * random.draw_below(3);
}

// The workload suits the size that was drawn, so the pool starts at most at that size.
void draw_resize(Random& random, Configuration& configuration) {
  PoolOptions& pool = configuration.pool;
  configuration.format.growth_factor = 4;
  configuration.initial_segment_count = pool.pool_bytes / pool.segment_bytes;
  pool.pool_bytes +=
      random.draw_between(1, configuration.initial_segment_count) * pool.segment_bytes;
  configuration.initial_node_count =
      random.draw_between((pool.node_count + 3) / 4, pool.node_count);
}

// The timeouts of a failover are those of the product, so the leases are too.
void adapt_pool_to_devices(Random& random, Configuration& configuration) {
  PoolOptions& pool = configuration.pool;
  configuration.device_count = random.draw_from({3, 3, 4});
  // A stripe has 8 segments.
  if (random.draw_percent(60)) pool.pool_bytes += random.draw_between(4, 20) * pool.segment_bytes;
  pool.renew_deadline = 1s;
  pool.lease_duration = 2s;
  pool.tick_interval = pool.renew_deadline / 24;
  configuration.links = {.is_remote = true};
  configuration.format.has_pins = false;
}

void draw_schedule(Random& random, Configuration& configuration) {
  const PoolOptions& pool = configuration.pool;
  ScheduleOptions& schedule = configuration.schedule;
  schedule.round_trip = pool.tick_interval / random.draw_logarithmic(60 + 4 * pool.node_count,
                                                                     4000 + 4 * pool.node_count);
  if (schedule.round_trip * 200 <= pool.tick_interval)
    schedule.slow_step_percent = random.draw_from({0, 3, 10, 20});
  schedule.preemption_period = random.draw_percent(5) ? 0 : random.draw_logarithmic(40, 4000);
  schedule.max_step_count += std::uint64_t{1'000'000} * pool.node_count;
  schedule.site_selectivity = random.draw_from({1, 1, 4, 16, 48});
  const Duration grace_period = (pool.incoherence_bound + 6) * pool.tick_interval;
  if (random.draw_percent(50)) {
    schedule.preemption_budget = pool.renew_deadline / 6;
    schedule.max_preemption = random.draw_from(
        {50 * schedule.round_trip, pool.tick_interval, schedule.preemption_budget});
  } else {
    schedule.max_preemption = random.draw_from(
        {3 * pool.tick_interval, grace_period, 2 * grace_period, 2 * pool.renew_deadline});
  }
}

template <typename Kind>
void draw_weights(Random& random, std::uint64_t enabled_percent, Weights<Kind>& weights) {
  for (std::uint32_t& weight : weights.values) {
    weight = random.draw_percent(enabled_percent) ? random.draw_logarithmic(1, 8) : 0;
  }
}

void draw_faults(Random& random, Configuration& configuration) {
  draw_weights(random, 35, configuration.faults);
  // These change the specification's memory, which the devices would not see.
  for (const auto kind : {FaultKind::epoch_jumps, FaultKind::plausible_damage}) {
    if (configuration.device_count > 1) configuration.faults[kind] = 0;
  }
  const bool has_faults = random.draw_percent(75) && configuration.faults.get_total() != 0;
  if (!has_faults || random.draw_percent(50)) {
    configuration.faults[FaultKind::wild_stores] = 0;
    configuration.faults[FaultKind::plausible_damage] = 0;
  }
  if (has_faults && configuration.faults.get_total() != 0) {
    configuration.fault_count = random.draw_logarithmic(1, 12);
  }
  const std::uint64_t deadline_count =
      configuration.fault_count == 0 ? random.draw_between(1, 3) : random.draw_between(3, 6);
  configuration.duration = configuration.pool.renew_deadline * deadline_count;
  if (configuration.has_damage()) configuration.format.fingerprint_bits = 16;
  // Only checksums detect damage. Without damage they could only hide a defect.
  configuration.has_checksums = configuration.has_damage() || random.draw_percent(25);
}

void draw_device_faults(Random& random, Configuration& configuration) {
  ShardedPoolOptions& devices = configuration.devices;
  devices.is_mapped = configuration.seed >= kFirstMappedSeed;
  devices.network.latency = configuration.schedule.round_trip / 8;
  // A lost record waits for two ticks of its device, which would add up in a read section.
  if (!configuration.has_deadlines()) devices.network.loss_permille = random.draw_from({0, 2, 10});
  devices.network.repetition_permille = random.draw_from({0, 5, 50});
  devices.detection_time = random.draw_from<Duration>({50ms, 300ms, 300ms, 1550ms});
  devices.max_map_delay = random.draw_from<Duration>({1ms, 30ms, 200ms});
  draw_weights(random, 45, configuration.device_faults);
  configuration.device_faults[DeviceFaultKind::restart_of_all] /= 3;
  if (configuration.device_faults.get_total() == 0) return;
  configuration.device_fault_count = random.draw_logarithmic(1, 10);
  configuration.duration = std::max(configuration.duration, 3 * configuration.pool.renew_deadline);
}

void draw_workload(Random& random, Configuration& configuration) {
  const PoolOptions& pool = configuration.pool;
  WorkloadOptions& workload = configuration.workload;
  draw_weights(random, 55, workload.operations);
  workload.operations[OperationKind::get] += random.draw_from({1, 4, 16});
  workload.operations[OperationKind::put] += random.draw_from({1, 4, 16});
  workload.operations[OperationKind::erase] *= random.draw_from({1, 3});
  workload.operations[OperationKind::reopen_session] /= 4;
  workload.operations[OperationKind::stream_pages] /= 3;
  workload.operations[OperationKind::check_pool] /= 4;
  for (const auto kind :
       {OperationKind::put_batch, OperationKind::put_atomic, OperationKind::atomic_group})
    workload.operations[kind] /= 3;
  // Races among three threads need a workload that does little else.
  if (random.draw_percent(40)) {
    const auto dominant =
        random.draw_from({OperationKind::lock, OperationKind::erase, OperationKind::conditional_put,
                          OperationKind::read_pages, OperationKind::read_views});
    workload.operations[dominant] += workload.operations.get_total();
  }
  if (configuration.seed % 8 == 3) {
    const auto dominant =
        configuration.seed % 16 == 3 ? OperationKind::put_atomic : OperationKind::atomic_group;
    workload.operations[dominant] += 3 * workload.operations.get_total();
  }
  workload.has_token_group = configuration.seed / 16 % 2 == 1;
  workload.max_lock_hold =
      random.draw_from({4 * configuration.schedule.round_trip, 4 * pool.tick_interval});
  workload.clients_per_node =
      pool.node_count > kMaxSmallNodeCount ? 1 : random.draw_from({1, 2, 2, 3, 4});
  const std::uint64_t client_count = pool.node_count * workload.clients_per_node;
  workload.key_count = random.draw_logarithmic(1 + client_count / 8, 24 + client_count / 4);
  workload.lock_count = random.draw_from({1, 1, 2, 4, 20});
  workload.page_source_count = random.draw_logarithmic(1, 24);
  workload.max_name_bytes = random.draw_from({4, 4, 40, 300});
  workload.max_value_bytes = random.draw_logarithmic(16, pool.segment_bytes - 1024);
  workload.has_uniform_sizes = random.draw_percent(50);
  workload.are_bursts_aligned = random.draw_percent(50);
  workload.burst_size = random.draw_from({1, 2, 4, 8});
  workload.burst_period = configuration.duration * client_count * workload.burst_size /
                          std::max(kOperationsPerRun, 16 * client_count);
}

template <typename Kind>
std::string format_weights(const Weights<Kind>& weights, std::span<const std::string_view> names) {
  std::string text;
  for (std::size_t index = 0; index < names.size(); ++index) {
    if (weights.values[index] != 0)
      text += concatenate(" ", names[index], "=", weights.values[index]);
  }
  return text;
}

template <typename Kind>
void append_frequent_kinds(const Weights<Kind>& weights, std::span<const std::string_view> names,
                           std::vector<std::string_view>& features) {
  for (std::size_t index = 0; index < names.size(); ++index) {
    if (4 * weights.values[index] >= weights.get_total()) features.push_back(names[index]);
  }
}

}  // namespace

Configuration draw_configuration(std::uint64_t seed, std::uint32_t node_count) {
  Random random(seed);
  Configuration configuration{.seed = seed, .pool = {.node_count = node_count}};
  draw_pool(random, configuration);
  if (seed >= kFirstShardedSeed) adapt_pool_to_devices(random, configuration);
  configuration.has_growth = seed % kFirstShardedSeed >= kFirstGrowthSeed;
  if (configuration.has_growth)
    configuration.pool.pool_bytes += random.draw_between(2, 10) * configuration.pool.segment_bytes;
  draw_schedule(random, configuration);
  draw_faults(random, configuration);
  if (seed >= kFirstShardedSeed) draw_device_faults(random, configuration);
  draw_workload(random, configuration);
  if (configuration.device_count > 2) configuration.move_count = random.draw_from({0, 0, 10, 60});
  configuration.has_single_copies = configuration.device_count > 1 && random.draw_percent(50);
  // Only its checksums reveal that a page has lost its single copy since the load of its header.
  configuration.has_checksums |=
      configuration.has_single_copies && configuration.device_fault_count != 0;
  if (seed % kFirstGrowthSeed >= kFirstResizeSeed && seed < kFirstShardedSeed)
    draw_resize(random, configuration);
  return configuration;
}

std::vector<std::string_view> list_features(const Configuration& configuration) {
  std::vector<std::string_view> features{configuration.has_deadlines() ? "deadlines"
                                                                       : "no_deadlines"};
  features.emplace_back(configuration.has_damage() ? "damage" : "no_damage");
  if (configuration.links.is_remote) features.emplace_back("remote");
  if (configuration.device_count > 1) features.emplace_back("devices");
  if (configuration.devices.is_mapped) features.emplace_back("mapped_devices");
  if (configuration.device_count > 1 &&
      configuration.devices.detection_time > configuration.pool.renew_deadline)
    features.emplace_back("slow_failover");
  if (configuration.has_single_copies) features.emplace_back("single_copies");
  if (configuration.move_count != 0) features.emplace_back("moves");
  if (configuration.device_fault_count != 0)
    append_frequent_kinds(configuration.device_faults, kDeviceFaultNames, features);
  if (configuration.has_growth) features.emplace_back("growth");
  if (configuration.has_resize()) features.emplace_back("resize");
  if (configuration.links.is_native) features.emplace_back("native");
  if (configuration.format.has_pins) features.emplace_back("pins");
  if (configuration.workload.has_token_group) features.emplace_back("token_group");
  if (configuration.pool.node_count == 1) features.emplace_back("one_node");
  append_frequent_kinds(configuration.workload.operations, kOperationNames, features);
  if (configuration.fault_count != 0)
    append_frequent_kinds(configuration.faults, kFaultNames, features);
  return features;
}

std::string describe_configuration(const Configuration& configuration) {
  const PoolOptions& pool = configuration.pool;
  const ScheduleOptions& schedule = configuration.schedule;
  const WorkloadOptions& workload = configuration.workload;
  return concatenate(
      "seed ", configuration.seed,                                                          //
      "\n  pool: ", pool.node_count, " nodes, ", pool.pool_bytes / pool.segment_bytes,      //
      " segments of ", pool.segment_bytes, " bytes, index_capacity ", pool.index_capacity,  //
      ", fingerprint_bits ", configuration.format.fingerprint_bits,                         //
      ", rare_path_mask ", configuration.rare_path_mask,                                    //
      ", tenant_quota_percent ", pool.tenant_quota_percent,                                 //
      configuration.links.is_remote ? ", remote" : ", mapped",
      configuration.links.is_native ? " natively" : "", ", checksums ",
      configuration.has_checksums ? "on" : "off",                                              //
      "\n  time: renew_deadline ", format_duration(pool.renew_deadline),                       //
      ", tick_interval ", format_duration(pool.tick_interval),                                 //
      ", incoherence_bound ", pool.incoherence_bound,                                          //
      ", initial_epoch ", configuration.initial_epoch,                                         //
      "\n  schedule: round_trip ", format_duration(schedule.round_trip),                       //
      ", preemption_period ", schedule.preemption_period,                                      //
      ", max_preemption ", format_duration(schedule.max_preemption),                           //
      ", deadlines ", configuration.has_deadlines() ? "checked" : "unchecked",                 //
      "\n  workload: ", workload.clients_per_node, " clients per node, ", workload.key_count,  //
      " keys, max_value_bytes ", workload.max_value_bytes,                                     //
      ", operation weights", format_weights(workload.operations, kOperationNames),             //
      "\n  faults: ", configuration.fault_count, " in ", format_duration(configuration.duration),
      ", fault weights", format_weights(configuration.faults, kFaultNames),
      "\n  devices: ", configuration.device_count, " with ", configuration.device_fault_count,
      " faults,", format_weights(configuration.device_faults, kDeviceFaultNames));
}

}  // namespace rackpool::simulation
