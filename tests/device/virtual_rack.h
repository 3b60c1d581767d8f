// The controllers and failure detectors of a pool's devices in virtual time, on one thread. A
// replica's memory is the number of the last write that it has.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "core/base/errors.h"
#include "core/pool/creation/shard_plan.h"
#include "services/device/controller.h"
#include "services/device/disk_monitor.h"
#include "services/device/lineage_check.h"
#include "services/device/redundancy_check.h"
#include "services/device/store_key.h"
#include "support/manual_clock.h"

namespace rackpool::device {

class VirtualStore final : public MapStore {
 public:
  // In `shared_cluster`, it has a copy of the last value that was stored.
  static constexpr const char* kLatestValueKey = "latest";

  [[nodiscard]] bool is_restorable() const override { return shared_cluster != nullptr; }

  Result<StoredValue> load_value(const RackView& view) override {
    if (!is_up || cut_devices.contains(view.own_device))
      return make_error(ErrorCode::unavailable, "no quorum");
    if (shared_cluster) {
      if (!has_store_key(view)) return make_error(ErrorCode::unavailable, "no key");
      const std::string key = std::to_string(view.get_own_report().store_key_number);
      value = {key, (*shared_cluster)[key]};
    }
    return value;
  }

  Result<StoredValue> compare_and_swap(const RackView& view, const StoredValue& expected,
                                       const std::string& bytes) override {
    RACKPOOL_TRY(load_value(view));
    if (!writable_devices.empty() && !writable_devices.contains(view.own_device)) return value;
    const auto apply = [this, key = value.key, expected, bytes] {
      if (key == value.key && (expected.key.empty() || expected.key == key) &&
          expected.bytes == value.bytes) {
        value.bytes = bytes;
        if (shared_cluster) (*shared_cluster)[key] = (*shared_cluster)[kLatestValueKey] = bytes;
      }
    };
    if (holds_changes || (loses_responses && random() % 3 == 0)) {
      delayed_changes.emplace_back(apply);
      return make_error(ErrorCode::unavailable, "timeout");
    }
    apply();
    return value;
  }

  Result<StoredValue> load_previous_value(const RackView& /*view*/) override {
    return shared_cluster ? StoredValue{"", (*shared_cluster)[kLatestValueKey]} : StoredValue{};
  }

  // As a new generation of private members.
  void replace_with_empty_store() { value = {value.key + "+", ""}; }

  StoredValue value{"key", ""};
  // An operator's etcd, which other racks may use too. `value` is then that of the last call.
  std::shared_ptr<std::map<std::string, std::string>> shared_cluster;
  bool is_up = true;
  std::set<DeviceId> cut_devices;
  // Unless it is empty, the changes of other devices have no effect.
  std::set<DeviceId> writable_devices;
  // A third of the changes then fail, and take effect at some later time.
  bool loses_responses = false;
  // Every change fails, and takes effect only after this is reset.
  bool holds_changes = false;
  std::vector<std::function<void()>> delayed_changes;
  std::mt19937 random;
};

// What outlives a device's process.
struct VirtualMemory {
  struct Replica {
    ShardId shard{};
    // Shared between the ids of a restored replica.
    std::shared_ptr<std::uint64_t> write_count;
  };

  [[nodiscard]] VirtualMemory copy_memory() const {
    VirtualMemory copy = *this;
    for (auto& [id, replica] : copy.replicas)
      replica.write_count = std::make_shared<std::uint64_t>(*replica.write_count);
    return copy;
  }

  std::shared_ptr<const ShardMap> map;
  std::map<ReplicaId, Replica> replicas;
};

class VirtualProcess final : public ReplicaHost {
 public:
  VirtualProcess(DeviceId device, std::uint32_t device_count, VirtualMemory& memory,
                 MapStore& store, Clock& clock)
      : detector(device, device_count, clock),
        controller(store, *this, clock, std::to_string(to_integer(device))),
        device_(device),
        device_count_(device_count),
        memory_(memory),
        map_(memory.map),
        saved_version_(map_ ? map_->version : 0) {
    for (const auto& [id, replica] : memory.replicas) saved_ids_.insert(id);
  }

  [[nodiscard]] std::shared_ptr<const ShardMap> get_map() const override { return map_; }
  [[nodiscard]] const ShardMap* get_adopted_map() const {
    return has_adopted_map_ ? map_.get() : nullptr;
  }

  void adopt_map(const ShardMap& map) override {
    if (!may_succeed(map, make_report())) return;
    // ShardHost saves a map in which one of its heads loses a complete copy.
    for (const auto& [shard, replica] : running) {
      const ReplicaChain& chain = map.get_chain(shard);
      if (is_disk_hung && chain.head.replica == replica.replica &&
          std::ranges::any_of(map_->get_chain(shard).list_members(),
                              [&](const ChainMember& member) {
                                return member.exists() && !chain.has_member(member.replica);
                              })) {
        return;
      }
    }
    if (map_ && map_->geometry.pool_id != map.geometry.pool_id) running.clear();
    // As ShardHost::may_be_named.
    std::erase_if(saved_ids_, [&](ReplicaId id) {
      return !map_ || map_->geometry.pool_id != map.geometry.pool_id ||
             (map.version != saved_version_ &&
              !map.get_chain(memory_.replicas.at(id).shard).is_complete_member(id));
    });
    memory_.map = map_ = std::make_shared<const ShardMap>(map);
    has_adopted_map_ = true;
    for (auto entry = running.begin(); entry != running.end();) {
      ReplicaReport& replica = entry->second;
      const ReplicaChain& chain = map.get_chain(replica.shard);
      const bool is_named = chain.has_member(replica.replica);
      if (is_named && std::exchange(replica.term, chain.term) != chain.term)
        replica.is_copy_complete = chain.is_tail_complete && chain.tail.replica == replica.replica;
      entry = is_named || replica.term == 0 ? std::next(entry) : running.erase(entry);
    }
  }

  void forget_map() override {
    map_.reset();
    has_adopted_map_ = false;
  }

  Result<ShardMap> create_map() override {
    return create_shard_map({.pool_bytes = 64 << 20, .is_remote = true}, device_count_);
  }

  bool prepare_replica(const std::optional<ReplicaPlan>& plan) override {
    prepared_plan = plan;
    return plan && !is_allocation_blocked;
  }

  Result<ReplicaId> add_replica(const ReplicaPlan& plan) override {
    if (!has_space && plan.role != ReplicaPlan::Role::restored_head)
      return make_error(ErrorCode::full, "no memory");
    const ReplicaId id{create_id()};
    memory_.replicas[id] = {plan.shard, plan.role == ReplicaPlan::Role::restored_head
                                            ? memory_.replicas.at(plan.previous).write_count
                                            : std::make_shared<std::uint64_t>()};
    running[plan.shard] = {plan.shard, id};
    return id;
  }

  void remove_replica(ShardId shard) override {
    if (running.contains(shard) && running[shard].term == 0) running.erase(shard);
  }

  [[nodiscard]] DeviceReport make_report() const {
    DeviceReport report{
        .device = device_, .process_id = process_id_, .store_key_number = store_key_number};
    disk_monitor.add_to_report(report);
    detector.add_to_report(report);
    controller.add_to_report(report);
    if (!map_) return report;
    report.set_map(*map_);
    report.has_adopted_map = has_adopted_map_;
    for (const auto& [shard, replica] : running) report.replicas.push_back(replica);
    for (const ReplicaId id : saved_ids_) {
      const VirtualMemory::Replica& replica = memory_.replicas.at(id);
      report.saved_replicas.push_back(
          {.shard = replica.shard, .replica = id, .record_number = *replica.write_count});
    }
    return report;
  }

  // Probes the disk as DeviceProcess does. A write completes once the disk has ceased to hang.
  void run_disk_step(Duration step) {
    disk_monitor.count_elapsed_time(step);
    probe_delay_ -= step;
    if (!is_writing_ && probe_delay_ <= Duration::zero()) {
      probe_delay_ = kDiskProbeInterval;
      is_writing_ = true;
      disk_monitor.begin_write();
    }
    if (!is_disk_hung && std::exchange(is_writing_, false)) disk_monitor.end_write({});
  }

  DiskMonitor disk_monitor;
  bool is_disk_hung = false;
  FailureDetector detector;
  Controller controller;
  std::map<ShardId, ReplicaReport> running;
  std::uint64_t store_key_number = 0;
  bool has_space = true;
  bool is_allocation_blocked = false;
  std::optional<ReplicaPlan> prepared_plan;
  bool is_paused = false;

 private:
  static std::uint64_t create_id() {
    static std::uint64_t id_count = 0;
    return ++id_count;
  }

  const std::uint64_t process_id_ = create_id();
  DeviceId device_;
  std::uint32_t device_count_;
  VirtualMemory& memory_;
  std::shared_ptr<const ShardMap> map_;
  std::uint64_t saved_version_;
  bool has_adopted_map_ = false;
  // Each device has another phase.
  Duration probe_delay_ = kDiskProbeInterval * (to_integer(device_) % 4) / 4;
  bool is_writing_ = false;
  std::set<ReplicaId> saved_ids_;
};

class VirtualRack {
 public:
  static constexpr Duration kStep = kHeartbeatInterval / 2;

  explicit VirtualRack(std::uint32_t device_count, unsigned seed = 0)
      : memories(device_count), processes(device_count), random(seed) {
    store.random.seed(seed);
    for (std::uint32_t id = 0; id < device_count; ++id) restart_device(id);
  }

  void kill_device(std::uint32_t id) { processes[id].reset(); }
  void restart_device(std::uint32_t id) {
    processes[id] = std::make_unique<VirtualProcess>(DeviceId{id}, processes.size(), memories[id],
                                                     store, clock);
  }
  // The new device's id is `processes.size() - 1`.
  void start_new_device() {
    memories.emplace_back();
    processes.emplace_back();
    restart_device(processes.size() - 1);
  }
  // As the commands do it. Returns whether the stored map has the change.
  bool request_change(std::uint32_t id, DeviceState state) {
    const ShardMap map = get_stored_map();
    if (id < map.device_count &&
        (map.devices[id].state == DeviceState::serving) == (state == DeviceState::serving))
      return true;
    if (const auto& process = processes[random() % processes.size()]) {
      process->controller.handle_request({map.geometry.pool_id, map.version,
                                          DeviceChange{DeviceId{id}, {std::to_string(id), state}}});
    }
    return false;
  }
  void replace_memory(std::uint32_t id, VirtualMemory memory = {}) {
    kill_device(id);
    memories[id] = std::move(memory);
  }
  // Starts an empty second process with the id of a device. It reaches all other devices.
  void start_duplicate(std::uint32_t id) {
    duplicate_id_ = id;
    duplicate = std::make_unique<VirtualProcess>(DeviceId{id}, processes.size(),
                                                 duplicate_memory_ = {}, store, clock);
  }
  // Returns a rack in which only the devices `ids` have memory, which is a copy of theirs.
  [[nodiscard]] std::unique_ptr<VirtualRack> fork_rack(const std::set<std::uint32_t>& ids) const {
    auto fork = std::make_unique<VirtualRack>(processes.size());
    fork->store.shared_cluster = store.shared_cluster;
    fork->acknowledged_counts_ = acknowledged_counts_;
    for (const std::uint32_t id : ids) {
      fork->replace_memory(id, memories[id].copy_memory());
      fork->restart_device(id);
    }
    return fork;
  }
  void cut_device(std::uint32_t id) {
    for (std::uint32_t peer = 0; peer < processes.size(); ++peer) cut_links.emplace(id, peer);
    store.cut_devices.insert(DeviceId{id});
  }
  void heal_links() {
    cut_links.clear();
    store.cut_devices.clear();
  }

  [[nodiscard]] ShardMap get_stored_map() const {
    return ShardMap::decode(to_bytes(store.value.bytes)).value_or(ShardMap{});
  }
  // Whether every shard accepted a write in the last step.
  [[nodiscard]] bool is_available() const { return is_available_; }
  [[nodiscard]] bool is_redundant() const {
    const ShardMap map = get_stored_map();
    return is_available_ && map.version != 0 && map.is_redundant();
  }

  [[nodiscard]] ControlResponses query_devices() {
    ControlResponses responses(processes.size());
    for (std::uint32_t id = 0; id < processes.size(); ++id) {
      if (!is_running(id)) continue;
      const ShardMap* const map = processes[id]->get_adopted_map();
      responses[id] = {processes[id]->make_report(),
                       map != nullptr ? std::optional(*map) : std::nullopt};
    }
    return responses;
  }

  // As `rackpool status` does it, so it takes time.
  [[nodiscard]] bool confirm_redundancy() {
    RedundancyCheck check;
    for (Duration time{}; time < std::chrono::seconds(1); time += kStep) {
      if (const std::optional<bool> is_redundant = check.add_round(query_devices()))
        return *is_redundant;
      run_step();
    }
    return false;
  }

  [[nodiscard]] std::string describe_state() const {
    const ShardMap map = get_stored_map();
    std::string text = concatenate("stored map ", map.version, "\n");
    for (std::uint32_t shard = 0; shard < map.get_shard_count(); ++shard) {
      text += concatenate(map.describe_shard(ShardId{shard}),
                          map.chains[shard].is_tail_complete ? " complete" : "",
                          map.chains[shard].is_lost ? " lost\n" : "\n");
    }
    for (const VirtualMemory& memory : memories)
      text += concatenate("device's map ", memory.map ? memory.map->version : 0, "\n");
    return text;
  }

  // Returns the virtual time until `is_done`, or Duration::max() after `timeout`.
  Duration run_until(const std::function<bool()>& is_done,
                     Duration timeout = std::chrono::minutes(1)) {
    for (Duration time = kStep; time < timeout; time += kStep) {
      run_step();
      if (is_done()) return time;
    }
    return Duration::max();
  }
  void run_for(Duration duration) {
    for (Duration time{}; time < duration; time += kStep) run_step();
  }

  ManualClock clock;
  VirtualStore store;
  std::deque<VirtualMemory> memories;
  std::vector<std::unique_ptr<VirtualProcess>> processes;
  std::unique_ptr<VirtualProcess> duplicate;
  // They reach `duplicate` at the address of its device.
  std::set<std::uint32_t> duplicate_observers;
  // Either order cuts the link, because a heartbeat needs both directions.
  std::set<std::pair<std::uint32_t, std::uint32_t>> cut_links;
  // No node reaches them.
  std::set<std::uint32_t> isolated_devices;
  // It reaches all devices.
  bool has_polling_command = false;
  std::mt19937 random;

 private:
  // Nodes poll every device while they wait, and otherwise use members and probe the others.
  [[nodiscard]] shard::NodeTraffic get_node_traffic(std::uint32_t id) const {
    const bool has_command_request = has_polling_command && step_count_ % 12 == 0;
    if (isolated_devices.contains(id)) return {has_command_request};
    const bool has_request =
        !is_available_ || !processes[id]->running.empty() || step_count_ % 20 == 0;
    const std::uint64_t poll_count = is_available_ ? 0 : 1;
    return {has_request || has_command_request, poll_count, has_request, poll_count};
  }
  [[nodiscard]] bool is_running(std::uint32_t id) const {
    return processes[id] && !processes[id]->is_paused;
  }
  [[nodiscard]] bool are_connected(std::uint32_t first, std::uint32_t second) const {
    return is_running(first) && is_running(second) && !cut_links.contains({first, second}) &&
           !cut_links.contains({second, first});
  }

  void exchange_heartbeat(VirtualProcess& process, const VirtualProcess& peer, bool is_drained) {
    if (!process.detector.record_response(process.detector.begin_heartbeat(), peer.make_report(),
                                          process.make_report()))
      return;
    if (const ShardMap* const map = peer.get_adopted_map();
        map != nullptr && !is_drained &&
        map->device_count > to_integer(process.make_report().device))
      process.controller.handle_peer_map(process.make_report().device, *map);
  }

  void run_controller(std::uint32_t id, VirtualProcess& process) {
    process.detector.count_elapsed_time(get_node_traffic(id));
    process.run_disk_step(kStep);
    const RackView view = process.detector.get_view(process.make_report());
    for (std::uint32_t peer = 0; peer < view.get_device_count(); ++peer) {
      if (peer == id || (step_count_ + id + peer) % 2 != 0) continue;
      const bool is_drained = view.is_drained(DeviceId{peer});
      if (duplicate && peer == duplicate_id_ && duplicate_observers.contains(id)) {
        exchange_heartbeat(process, *duplicate, is_drained);
      } else if (&process == duplicate.get() ? is_running(peer) : are_connected(id, peer)) {
        exchange_heartbeat(process, *processes[peer], is_drained);
      }
    }
    if (store.shared_cluster)
      process.store_key_number = select_store_key_number(view, process.get_map().get());
    while (process.controller.run_step(process.detector.get_view(process.make_report()))) {
    }
  }

  // Any head that serves its term may acknowledge a write, even if the store has a later term.
  bool try_write(std::uint32_t id, const ShardMap& map, ShardId shard) {
    const ReplicaChain& chain = map.get_chain(shard);
    if (isolated_devices.contains(id) ||
        (chain.is_tail_complete && isolated_devices.contains(to_integer(chain.tail.device)))) {
      return false;
    }
    const auto find_replica = [&](const ChainMember& member) -> ReplicaReport* {
      const std::uint32_t device = to_integer(member.device);
      if (!are_connected(id, device) || !processes[device]->running.contains(shard)) return nullptr;
      ReplicaReport& replica = processes[device]->running[shard];
      return replica.replica == member.replica && replica.term == chain.term ? &replica : nullptr;
    };
    const auto get_count = [&](const ChainMember& member) -> std::uint64_t& {
      return *memories[to_integer(member.device)].replicas.at(member.replica).write_count;
    };
    if (to_integer(chain.head.device) != id || find_replica(chain.head) == nullptr ||
        (chain.tail.exists() && find_replica(chain.tail) == nullptr) ||
        (chain.joiner.exists() && find_replica(chain.joiner) == nullptr)) {
      return false;
    }
    std::uint64_t& acknowledged_count = acknowledged_counts_[{map.geometry.pool_id, shard}];
    EXPECT_EQ(get_count(chain.head), acknowledged_count) << "shard " << to_integer(shard);
    get_count(chain.head) = ++acknowledged_count;
    // A copy takes several steps.
    for (const ChainMember& member : {chain.tail, chain.joiner}) {
      if (ReplicaReport* const replica = member.exists() ? find_replica(member) : nullptr;
          replica != nullptr && (replica->is_copy_complete || random() % 4 == 0)) {
        replica->is_copy_complete = true;
        get_count(member) = acknowledged_count;
      }
    }
    return true;
  }

  void run_step() {
    clock.advance_time(kStep);
    ++step_count_;
    std::set<ShardId> written_shards;
    std::size_t shard_count = 1;
    std::vector<std::uint32_t> order(processes.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::shuffle(order, random);
    if (duplicate) run_controller(duplicate_id_, *duplicate);
    for (const std::uint32_t id : order) {
      if (!is_running(id)) continue;
      VirtualProcess& process = *processes[id];
      run_controller(id, process);
      const ShardMap* const map = process.get_adopted_map();
      for (std::uint32_t shard = 0; map != nullptr && shard < map->get_shard_count(); ++shard) {
        shard_count = map->get_shard_count();
        if (try_write(id, *map, ShardId{shard})) written_shards.insert(ShardId{shard});
      }
    }
    is_available_ = written_shards.size() == shard_count;
    std::erase_if(store.delayed_changes, [&](const std::function<void()>& apply) {
      return !store.holds_changes && random() % 8 == 0 && (apply(), true);
    });
  }

  std::map<std::pair<std::uint64_t, ShardId>, std::uint64_t> acknowledged_counts_;
  std::uint32_t duplicate_id_ = 0;
  VirtualMemory duplicate_memory_;
  std::uint64_t step_count_ = 0;
  bool is_available_ = false;
};

}  // namespace rackpool::device
