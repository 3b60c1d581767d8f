#include "services/device/shard_host.h"

#include <spdlog/spdlog.h>

#include "core/base/errors.h"
#include "core/fabric/transport/local/device_files.h"
#include "core/pool/creation/shard_plan.h"
#include "services/device/device_status.h"
#include "services/device/lineage_check.h"

namespace rackpool::device {
namespace {

std::string describe_chain(const ReplicaChain& chain) {
  if (chain.is_lost) return "lost";
  std::string text = fmt::format("head on device {}", to_integer(chain.head.device));
  if (chain.joiner.exists())
    text += fmt::format(", joiner on device {}", to_integer(chain.joiner.device));
  if (!chain.tail.exists()) return text + ", no tail";
  return text + fmt::format(", {} tail on device {}",
                            chain.is_tail_complete ? "complete" : "incomplete",
                            to_integer(chain.tail.device));
}

void log_changes(const ShardMap* previous, const ShardMap& map) {
  for (std::uint32_t index = 0; index < map.get_shard_count(); ++index) {
    const ReplicaChain& chain = map.chains[index];
    if (chain.term == 0 || (previous != nullptr && previous->chains[index] == chain)) continue;
    spdlog::log(chain.is_lost ? spdlog::level::err : spdlog::level::info,
                "map {}: shard {}, term {}: {}", map.version, index, chain.term,
                describe_chain(chain));
  }
}

// Whether `map` gives a head on this device a new term that may lack an earlier complete member.
// After a power failure, only `map` would show that the memory of that member is old.
bool may_exclude_copy(const ShardMap& previous, const ShardMap& map,
                      const shard::ShardServer& server) {
  return std::ranges::any_of(server.list_replicas(), [&](const shard::ReplicaStatus& status) {
    const ReplicaChain& chain = map.get_chain(status.shard);
    return chain.head.replica == status.replica &&
           may_exclude_member(previous.get_chain(status.shard), chain);
  });
}

}  // namespace

ShardHost::ShardHost(ShardHostOptions options)
    : options_(std::move(options)),
      files_(options_.memory_directory, /*has_local_nodes=*/options_.device_words != nullptr),
      map_file_(options_.map_file) {
  for (const std::filesystem::path& path : files_.list_stale_paths())
    spdlog::warn("{} counts as lost: its session record is newer or missing", path.native());
  std::optional<ShardMap> map = files_.load_map();
  if (std::optional<ShardMap> persisted = map_file_.get_map();
      persisted && (!map || persisted->get_position().descends_from(map->get_position()))) {
    map = std::move(*persisted);
  }
  if (map) {
    saved_map_ = std::make_shared<const ShardMap>(std::move(*map));
    state_ = {.map = saved_map_, .saved_replicas = files_.list_replicas(*saved_map_)};
  }
}

ShardHost::State ShardHost::get_state() const {
  const std::lock_guard lock(state_mutex_);
  return state_;
}

std::shared_ptr<const ShardMap> ShardHost::get_map() const { return get_state().map; }

// A proposal of the earlier process can take effect until the saved map has been replaced.
bool ShardHost::may_be_named(const ShardMap& map, const ReplicaReport& saved) const {
  return map.geometry.pool_id == saved_map_->geometry.pool_id &&
         (map.version == saved_map_->version ||
          map.get_chain(saved.shard).is_complete_member(saved.replica));
}

void ShardHost::adopt_map(const ShardMap& map) {
  const std::lock_guard adoption_lock(adoption_mutex_);
  State state = get_state();
  const bool is_adopted = state.server != nullptr;
  const bool is_same_pool = state.map && state.map->geometry.pool_id == map.geometry.pool_id;
  DeviceReport report;
  add_to_report(report);
  if (is_replaced_ || !may_succeed(map, report) ||
      (is_adopted && map.version == report.map_version))
    return;
  if (const Status status = files_.save_map(map); !status)
    spdlog::error("cannot save the shard map: {}", status.error().message);
  if (state.map && !is_same_pool)
    spdlog::warn("every shard of the pool is lost with its values; starting an empty pool");
  if (is_adopted && !is_same_pool) {
    is_replaced_ = true;
    return options_.on_pool_replaced();
  }
  if (is_adopted && may_exclude_copy(*state.map, map, *state.server) &&
      !log_disk_error(map_file_.save_map(map)))
    return;
  if (!is_adopted) state.server = &options_.start_server(map);
  state.server->adopt_map(map);
  log_changes(is_adopted ? state.map.get() : nullptr, map);
  state.map = std::make_shared<const ShardMap>(map);
  std::erase_if(state.saved_replicas,
                [&](const ReplicaReport& saved) { return !may_be_named(map, saved); });
  const std::lock_guard lock(state_mutex_);
  state_ = std::move(state);
}

void ShardHost::forget_map() {
  const std::lock_guard adoption_lock(adoption_mutex_);
  DeviceReport report;
  add_to_report(report);
  if (is_replaced_ || !report.has_map() || report.has_replicas()) return;
  spdlog::warn("ignoring {}: this device has no replica, and the others have another map",
               describe_map(report));
  is_replaced_ = report.has_adopted_map;
  if (is_replaced_) return options_.on_pool_replaced();
  const std::lock_guard lock(state_mutex_);
  state_ = {};
}

Result<ShardMap> ShardHost::create_map() {
  const std::shared_ptr<const ShardMap> previous_map = get_map();
  RACKPOOL_ASSIGN(map, create_shard_map(options_.pool, previous_map ? previous_map->device_count
                                                                    : options_.device_count));
  for (std::uint32_t id = 0; previous_map && id < map.device_count; ++id)
    map.devices[id] = previous_map->devices[id];
  return map;
}

ReplicaAllocator::MemoryResult ShardHost::allocate_replica(const ReplicaPlan& plan,
                                                           ReplicaId replica,
                                                           const std::stop_token& stop) const {
  using Role = ReplicaPlan::Role;
  // The memory of a cancelled allocation may be needed.
  remove_unused_files();
  const std::shared_ptr<const ShardMap> map = get_map();
  const bool omits_segments =
      plan.role == Role::first_head && map->device_count >= kMinReplicatedDeviceCount;
  RACKPOOL_ASSIGN(memory,
                  plan.role == Role::restored_head
                      ? files_.restore_replica(*map, plan.shard, plan.previous, replica, stop)
                      : files_.create_replica(*map, plan.shard, replica, omits_segments, stop));
  if (options_.device_words != nullptr)
    memory->publisher = {local::get_replica_words(memory->get_address()), *options_.device_words,
                         plan.shard};
  if (plan.role == Role::first_head)
    RACKPOOL_TRY(fill_initial_memory(*map, plan.shard, memory->get_address()));
  return std::move(memory);
}

bool ShardHost::prepare_replica(const std::optional<ReplicaPlan>& plan) {
  // A small replica then needs no further step of the controller.
  return allocator_.request_memory(plan, std::chrono::milliseconds(10));
}

Result<ReplicaId> ShardHost::add_replica(const ReplicaPlan& plan) {
  auto origin = shard::ReplicaOrigin::empty;
  if (plan.role == ReplicaPlan::Role::first_head) origin = shard::ReplicaOrigin::initial;
  if (plan.role == ReplicaPlan::Role::restored_head) origin = shard::ReplicaOrigin::restored;
  return allocator_.take_memory(
      [&](ReplicaId replica, std::unique_ptr<shard::ReplicaMemory> memory) {
        return get_state().server->add_replica(plan.shard, replica, origin, std::move(memory));
      });
}

// It fails if a concurrent adoption has made the replica a member, which then stays.
void ShardHost::remove_replica(ShardId shard) {
  std::ignore = get_state().server->remove_replica(shard);
}

void ShardHost::update_files(Duration timeout, const std::stop_token& stop) {
  allocator_.run_request(std::bind_front(&ShardHost::allocate_replica, this), timeout, stop);
  remove_unused_files();
}

void ShardHost::remove_unused_files() const {
  // First, because a replica passes from the allocator to the server.
  const std::optional<ReplicaReport> allocated_replica = allocator_.find_allocated_replica();
  DeviceReport report;
  if (!add_to_report(report)) return;
  if (allocated_replica) report.replicas.push_back(*allocated_replica);
  report.replicas.insert(report.replicas.end(), report.saved_replicas.begin(),
                         report.saved_replicas.end());
  files_.remove_replicas_except(report.replicas);
}

Status ShardHost::log_disk_error(Status status) {
  if (!has_persist_error_.exchange(!status) && !status)
    spdlog::error("cannot write the shard map to the disk: {}", status.error().message);
  return status;
}

Status ShardHost::persist_map(bool probes_disk) {
  const State state = get_state();
  if (state.server == nullptr) return {};
  Status status = map_file_.save_map(*state.map);
  return log_disk_error(status && probes_disk ? map_file_.probe_disk() : std::move(status));
}

shard::NodeTraffic ShardHost::take_node_traffic() {
  shard::ShardServer* const server = get_state().server;
  return server != nullptr ? server->take_node_traffic()
                           : shard::NodeTraffic{.has_request = true, .has_attached_request = true};
}

std::shared_ptr<const ShardMap> ShardHost::add_to_report(DeviceReport& report) const {
  State state = get_state();
  if (!state.map) return nullptr;
  report.set_map(*state.map);
  report.saved_replicas = std::move(state.saved_replicas);
  report.has_adopted_map = state.server != nullptr;
  if (state.server == nullptr) return nullptr;
  for (const shard::ReplicaStatus& status : state.server->list_replicas())
    report.replicas.push_back({status.shard, status.replica, status.term, status.is_copy_complete});
  return state.map;
}

}  // namespace rackpool::device
