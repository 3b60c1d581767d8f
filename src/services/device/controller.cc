#include "services/device/controller.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/base/hash.h"
#include "core/base/runtime.h"
#include "services/device/lineage_check.h"

namespace rackpool::device {
namespace {

constexpr Duration kAllocationRetryDelay = std::chrono::seconds(5);

std::string encode_map(const ShardMap& map) {
  const std::vector<std::byte> bytes = map.encode_with_lineage();
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

template <typename Predicate>
bool has_report(const RackView& view, Predicate predicate) {
  return std::ranges::any_of(view.reports, [&](const std::optional<DeviceReport>& report) {
    return report && std::invoke(predicate, *report);
  });
}

// Whether `map` may succeed the map of every device.
bool is_newest_map(const RackView& view, const ShardMap& map) {
  return !has_report(view, [&](const DeviceReport& report) { return !may_succeed(map, report); });
}

bool is_current(const RackView& view, const ShardMap* map, const ShardMap& stored_map) {
  return to_integer(view.own_device) < stored_map.device_count && is_newest_map(view, stored_map) &&
         (map == nullptr || stored_map.version > map->version ||
          stored_map.encode() == map->encode());
}

bool is_named(const ShardMap& map, ShardId shard, ReplicaId replica) {
  return map.get_chain(shard).has_member(replica);
}

Status apply_plan(ShardMap& map, const ReplicaPlan& plan, const ChainMember& member) {
  if (plan.role == ReplicaPlan::Role::first_head) return map.place_head(plan.shard, member);
  if (plan.role == ReplicaPlan::Role::tail) return map.add_tail(plan.shard, member);
  if (plan.role == ReplicaPlan::Role::joiner)
    return map.begin_move(plan.shard, plan.previous, member);
  return map.restore_head(plan.shard, plan.previous, member);
}

}  // namespace

void Controller::add_to_report(DeviceReport& report) const {
  report.has_space = clock_.get_time() >= next_allocation_time_.load();
  report.proposal_base_version = proposal_base_version_.load();
  report.proposed_version = proposed_version_.load();
  report.store_digest = store_digest_.load();
}

bool Controller::needs_witness(DeviceId own_device, const ShardMap* map,
                               const ShardMap& next) const {
  return store_.is_restorable() && map != nullptr && has_excluding_head(*map, next, own_device) &&
         !RACKPOOL_MUTANT(adopt_without_second_reader);
}

// A peer reports a digest after its adoption, or while it waits for a later exclusion of its own.
bool Controller::has_witnesses(const RackView& view, const ShardMap& map, const ShardMap& next,
                               std::uint64_t store_digest) const {
  const DeviceSet readers = select_devices(view, [&](const DeviceReport& report) {
    return report.device == view.own_device ||
           (store_digest != 0 && report.store_digest == store_digest) ||
           (report.has_adopted_map && report.get_map_position().descends_from(next.get_position()));
  });
  if (RACKPOOL_MUTANT(accept_any_witness)) return readers.count() >= 2;
  return (readers & (witnesses_.any() ? witnesses_ : select_witnesses(map))).count() >= 2;
}

bool Controller::update_witnesses(const RackView& view, const ShardMap& map) {
  if (!store_.is_restorable()) return true;
  if (is_witness_quorum(map, select_devices(view, [&](const DeviceReport& report) {
                          return report.get_map_position().descends_from(map.get_position());
                        }))) {
    witnesses_ = select_witnesses(map);
  }
  // Repeated proposals to a store that is down would raise each other's versions without limit. A
  // witness that does not reach the store may still adopt its `unconfirmed_map_`.
  return store_digest_.load() != 0 &&
         is_witness_quorum(map, select_devices(view, &DeviceReport::store_digest));
}

// A peer may have been silent during a restore, and the store may have another successor by now.
void Controller::handle_peer_map(DeviceId own_device, const ShardMap& map) {
  const std::lock_guard lock(peer_map_mutex_);
  if (accepts_peer_maps_ && !needs_witness(own_device, host_.get_map().get(), map))
    host_.adopt_map(map);
}

void Controller::handle_request(const ControlRequest& request) {
  const std::lock_guard lock(request_mutex_);
  if (request.change) request_ = request;
}

ShardMap Controller::plan_device_change(DeviceId own_device, ShardMap map) {
  const DeviceState state = map.get_device_state(own_device);
  was_started_drained_ &= state == DeviceState::drained;
  if (map.change_device(own_device,
                        {own_address_, was_started_drained_ ? DeviceState::serving : state}))
    return map;
  const std::lock_guard lock(request_mutex_);
  if (!request_.change || request_.pool_id != map.geometry.pool_id ||
      request_.map_version != map.version)
    return map;
  const auto& [device, entry] = *request_.change;
  std::ignore = to_integer(device) == map.device_count ? map.add_device(entry.address)
                                                       : map.change_device(device, entry);
  return map;
}

// Calls wait for a head, so only a head interrupts an allocation that is still planned.
std::optional<ReplicaPlan> Controller::select_allocation(
    const std::vector<ReplicaPlan>& plans) const {
  using Role = ReplicaPlan::Role;
  const auto get_rank = [this](const ReplicaPlan& plan) {
    return std::pair(plan.role == Role::first_head || plan.role == Role::restored_head,
                     plan == prepared_plan_);
  };
  const bool has_space = clock_.get_time() >= next_allocation_time_.load();
  std::optional<ReplicaPlan> best_plan;
  for (const ReplicaPlan& plan : plans) {
    if (!pending_replicas_.contains(plan.shard) &&
        (has_space || plan.role == Role::restored_head) &&
        (!best_plan || get_rank(plan) > get_rank(*best_plan))) {
      best_plan = plan;
    }
  }
  return best_plan;
}

void Controller::update_pending_replicas(const ShardMap& map,
                                         const std::vector<ReplicaPlan>& plans) {
  std::erase_if(pending_replicas_, [&](const auto& entry) {
    const auto& [shard, pending] = entry;
    if (is_named(map, shard, pending.replica)) return true;
    if (pending.base_version == map.version || std::ranges::count(plans, pending.plan) != 0)
      return false;
    host_.remove_replica(shard);
    return true;
  });
  prepared_plan_ = select_allocation(plans);
  if (!host_.prepare_replica(prepared_plan_) || !prepared_plan_) return;
  const ReplicaPlan plan = *prepared_plan_;
  if (const Result<ReplicaId> replica = host_.add_replica(plan)) {
    pending_replicas_[plan.shard] = {plan, *replica};
  } else {
    spdlog::error("cannot add a replica of shard {}: {}", to_integer(plan.shard),
                  replica.error().message);
    next_allocation_time_.store(clock_.get_time() + kAllocationRetryDelay);
  }
}

ShardMap Controller::plan_map(const RackView& view, const ShardMap& map) {
  const bool lacks_tail = std::ranges::any_of(
      map.chains, [](const ReplicaChain& chain) { return !chain.tail.exists() && !chain.is_lost; });
  if (!lacks_tail) degradation_time_.reset();
  if (lacks_tail && !degradation_time_) degradation_time_ = clock_.get_time();

  if (!view.is_identity_confirmed() || !is_newest_map(view, map)) return map;
  if (ShardMap next = plan_device_change(view.own_device, map); next.version != map.version)
    return next;
  // A drained device is never live, so it does not reach the call below.
  if (view.is_drained(view.own_device)) update_pending_replicas(map, {});
  const std::optional<std::vector<bool>> is_live = select_live_devices(view, map);
  live_time_ = is_live ? live_time_.value_or(clock_.get_time()) : std::optional<TimePoint>();
  if (!is_live || !live_time_) return map;
  const MapPlanner planner(view, map, *is_live);
  ShardMap next = planner.apply_observations();
  if (next.version != map.version) return next;

  std::vector<ReplicaPlan> plans = planner.plan_replicas(
      degradation_time_ && clock_.get_time() - *degradation_time_ >= kRepairDelay);
  if (const std::optional<ReplicaPlan> move = planner.plan_move();
      move && clock_.get_time() - *live_time_ >= kRepairDelay)
    plans.push_back(*move);
  // A replica that was named and dropped again, or whose memory was lost.
  std::erase_if(pending_replicas_, [&](const auto& entry) {
    return view.get_own_report().find_replica(entry.second.replica) == nullptr;
  });
  update_pending_replicas(map, plans);
  for (auto& [shard, pending] : pending_replicas_) {
    if (std::ranges::count(plans, pending.plan) != 0 &&
        apply_plan(next, pending.plan, {view.own_device, pending.replica})) {
      pending.base_version = map.version;
    }
  }
  // Release 0.3.0 cannot decode a map with a branch, so a device of that release replaces the pool.
  if (std::ranges::all_of(map.chains, &ReplicaChain::is_lost) &&
      !has_report(view, &DeviceReport::is_from_previous_release))
    return create_pool(&map).value_or(next);
  return next;
}

std::optional<ShardMap> Controller::create_pool(const ShardMap* previous) {
  Result<ShardMap> map = host_.create_map();
  if (!map) {
    spdlog::error("cannot create the pool: {}", map.error().message);
    return std::nullopt;
  }
  if (previous != nullptr) map->begin_branch(*previous, get_system_runtime().get_random());
  return std::move(*map);
}

bool Controller::handle_result(const RackView& view, const ShardMap* map,
                               const Result<StoredValue>& result) {
  outdated_value_.reset();
  if (!result) {
    store_digest_.store(0);
    if (std::exchange(store_error_code_, result.error().code) != result.error().code)
      spdlog::warn("cannot reach the shard map's store: {}", result.error().message);
    next_poll_time_ = {};
    if (map != nullptr && unconfirmed_map_ && has_witnesses(view, *map, *unconfirmed_map_, 0))
      host_.adopt_map(get_checked(std::exchange(unconfirmed_map_, std::nullopt)));
    return false;
  }
  unconfirmed_map_.reset();
  if (std::exchange(store_error_code_, std::nullopt)) spdlog::info("reached the shard map's store");
  const Result<ShardMap> stored_map = ShardMap::decode(to_bytes(result->bytes));
  bool is_new = false;
  const bool is_store_current = stored_map && is_current(view, map, *stored_map);
  {
    const std::lock_guard lock(peer_map_mutex_);
    accepts_peer_maps_ = is_store_current;
  }
  const std::uint64_t digest = hash_text(result->bytes, hash_text(result->key, 0)) | 1;
  if (!is_store_current) {
    outdated_value_ = *result;
  } else if (view.get_own_report().has_adopted_map &&
             needs_witness(view.own_device, map, *stored_map) &&
             !has_witnesses(view, *map, *stored_map, digest)) {
    unconfirmed_map_ = *stored_map;
    next_poll_time_ = {};
  } else {
    const DeviceReport& report = view.get_own_report();
    host_.adopt_map(*stored_map);
    is_new = (!report.has_adopted_map || report.map_version != stored_map->version) &&
             host_.get_map()->version >= stored_map->version;
    next_poll_time_ = clock_.get_time() + kStorePollInterval;
  }
  // After the adoption, for invariant 3.
  store_digest_.store(digest);
  return is_new;
}

// A peer that has read another value may be waiting for a witness.
bool Controller::is_poll_due(const RackView& view) const {
  const bool has_other_value =
      store_.is_restorable() && has_report(view, [this](const DeviceReport& report) {
        return report.store_digest != 0 && report.store_digest != store_digest_.load();
      });
  return clock_.get_time() +
             (has_other_value ? kStorePollInterval - kHeartbeatInterval : Duration()) >=
         next_poll_time_;
}

bool Controller::may_create_first_pool(const RackView& view) {
  const Result<StoredValue> value = store_.load_previous_value(view);
  std::string problem = value ? "" : value.error().message;
  if (value) {
    const Result<ShardMap> map = ShardMap::decode(to_bytes(value->bytes));
    if (!map || count_retired_devices(*map) < view.get_device_count() ||
        RACKPOOL_MUTANT(ignore_previous_pool)) {
      return true;
    }
    problem = fmt::format(
        "pool {:x} has moved from these {} devices to later ones, such as {}; start those, or give "
        "that pool up by deleting the etcd keys with the prefix {}",
        map->geometry.pool_id, view.get_device_count(),
        map->devices[count_retired_devices(*map)].address, value->key);
  }
  if (std::exchange(creation_problem_, problem) != problem)
    spdlog::error("cannot create a pool: {}", problem);
  return false;
}

std::optional<ShardMap> Controller::find_seed_map(const RackView& view) {
  const std::shared_ptr<const ShardMap> map = host_.get_map();
  // After a power failure of all devices, only the maps on their disks are left.
  const bool is_pool_gone = !has_report(view, [](const DeviceReport& report) {
    return report.has_adopted_map || report.has_replicas();
  });
  // Release 0.3.0 then waits for the first device, and this one has forgotten its map.
  const bool has_previous_release = has_report(view, &DeviceReport::is_from_previous_release);
  const std::optional<DeviceId> seeding_device =
      is_pool_gone && has_previous_release ? view.find_first_device() : select_newest_map(view);
  if (!has_reports_for_seed(view, map.get()) || view.is_drained(view.own_device) ||
      !view.is_identity_confirmed() ||
      has_report(view,
                 [&](const DeviceReport& report) {
                   return report.store_digest != store_digest_.load() ||
                          view.is_identity_disputed(report.device);
                 }) ||
      seeding_device != view.own_device) {
    return std::nullopt;
  }
  if (!map && !may_create_first_pool(view)) return std::nullopt;
  if (!map || is_pool_gone) return create_pool(map.get());
  ShardMap seed_map = *map;
  // Release 0.3.0 cannot decode a map with a branch.
  if (!has_previous_release && !RACKPOOL_MUTANT(seed_without_branch))
    seed_map.begin_branch(*map, get_system_runtime().get_random());
  return seed_map;
}

bool Controller::propose_map(const RackView& view, const ShardMap& map, ShardMap next) {
  next.version = std::max(next.version, map.version + 1);
  if (store_.is_restorable() && has_excluding_head(map, next, view.own_device))
    next.version = std::max(next.version, compute_exclusion_version(view, map));
  proposed_version_.store(std::max(proposed_version_.load(), next.version));
  return handle_result(view, &map,
                       store_.compare_and_swap(view, {.bytes = encode_map(map)}, encode_map(next)));
}

bool Controller::run_step(const RackView& whole_view) {
  if (should_forget_map(whole_view)) {
    host_.forget_map();
    return false;
  }
  const RackView view = whole_view.omit_drained_peers();
  const std::shared_ptr<const ShardMap> map = host_.get_map();
  const DeviceReport& report = view.get_own_report();
  if (outdated_value_) {
    if (const std::optional<ShardMap> seed_map = find_seed_map(view)) {
      spdlog::info("storing version {} of the shard map in an empty or outdated store",
                   seed_map->version);
      return handle_result(view, map.get(),
                           store_.compare_and_swap(view, *outdated_value_, encode_map(*seed_map)));
    }
  } else if (report.has_adopted_map) {
    if (map->version != report.map_version) return true;
    ShardMap next = plan_map(view, *map);
    if (update_witnesses(view, *map)) {
      if (proposal_base_version_.load() == map->version)
        return propose_map(view, *map, std::move(next));
      if (next.version != map->version) {
        proposal_base_version_.store(map->version);
        return true;
      }
    }
    if (!is_poll_due(view)) return false;
  }
  return handle_result(view, map.get(), store_.load_value(view));
}

}  // namespace rackpool::device
