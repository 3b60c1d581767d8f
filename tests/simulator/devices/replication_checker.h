// Checks that the devices together behave as one. The SimulatedPool is the specification: it
// executes each request of a head again, at the moment from which no failover can undo it. So the
// other checkers see the history of a single device.
#pragma once

#include <set>

#include "core/fabric/shard/shard_state.h"
#include "simulator/devices/device_network.h"
#include "simulator/engine/hooks.h"
#include "simulator/engine/simulated_pool.h"

namespace rackpool::simulation {

class ReplicationChecker final : public PoolObserver, public RequestObserver {
 public:
  // Returns the memory of a device's replica of the root, or null.
  using RootFinder = std::function<const std::byte*(DeviceId)>;

  ReplicationChecker(Scheduler& scheduler, SimulatedPool& pool, Recorder& recorder,
                     RootFinder find_root);

  void handle_event(std::string_view name, const EventArguments& arguments);
  void begin_request(DeviceId device, Bytes request, Task& sender) override;
  void end_request() override { current_.reset(); }
  void handle_word_change(Incarnation issuer, const WordOperation& operation,
                          std::uint64_t previous, std::uint64_t current) override;
  // The records of `term` up to `record_number` can no longer be undone.
  void commit_records(ShardId shard, std::uint64_t term, std::uint64_t record_number);

  // Each reports the change to the pool's observers, unless the port is past it.
  void report_attachment(Incarnation incarnation);
  void report_detachment(Incarnation incarnation);

  // The number of changes of words so far.
  [[nodiscard]] std::size_t get_position() const { return history_.size(); }
  // Requires that `offset` held `word` at some position from `first_position` on. Returns the
  // first such position, and reports the load to the pool's observers.
  std::size_t check_load(Incarnation issuer, PoolOffset offset, std::uint64_t word,
                         std::size_t first_position);
  // Requires that `memory` equals the pool in all of `shard`, apart from the port lines.
  void check_replica(const ShardMap& map, ShardId shard, const std::byte* memory);

 private:
  // What a head has done for one request.
  struct Effect {
    std::vector<std::byte> request;
    Task* sender = nullptr;
    DeviceId device{};
    bool is_executed = false;
    // The root's port words, before the request. Afterwards, only those that it has changed.
    std::vector<PortWord> ports;
    bool is_committed = false;
  };
  struct WordChange {
    PoolOffset offset;
    std::uint64_t previous;
  };

  [[nodiscard]] std::vector<PortWord> load_root_ports(DeviceId device) const;
  // Each member has its own. ExpiryTest checks the time that they yield.
  [[nodiscard]] bool is_in_time_line(PoolOffset offset) const {
    return time_line_ && offset >= *time_line_ && offset - *time_line_ < kLineBytes;
  }
  void apply_effect(const Effect& effect);
  void apply_port_change(const shard::Request& request, const PortWord& port);

  Scheduler& scheduler_;
  SimulatedPool& pool_;
  Recorder& recorder_;
  RootFinder find_root_;
  std::optional<PoolOffset> time_line_;
  std::optional<Effect> current_;
  // Of the replica that is about to begin a term as its head.
  shard::RecordPosition inherited_position_;
  // By shard and term, and then by record number, which is 0 for those of earlier terms.
  std::map<std::pair<ShardId, std::uint64_t>, std::multimap<std::uint64_t, std::shared_ptr<Effect>>>
      uncommitted_;
  // The issuer and the sequence number of each change that has taken effect.
  std::set<std::pair<Incarnation, std::uint64_t>> applied_changes_;
  // By victim.
  std::map<Incarnation, Incarnation> revokers_;
  std::set<Incarnation> detached_incarnations_;
  // Those that have sent a wild store.
  std::set<Incarnation> wild_incarnations_;
  std::vector<WordChange> history_;
};

}  // namespace rackpool::simulation
