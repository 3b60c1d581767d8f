// The simulator's back end: the device rules of core/fabric/device.h over private memory, with
// steps, link faults and timeouts around them.
#pragma once

#include <map>
#include <vector>

#include "core/fabric/executor/direct_memory.h"
#include "core/fabric/link.h"
#include "simulator/engine/random.h"
#include "simulator/engine/recorder.h"
#include "simulator/engine/simulated_runtime.h"

namespace rackpool::simulation {

// Set in the site of the step that stands for the latency of a round trip.
inline constexpr std::uint32_t kRoundTripSite = 1U << 31;

// Sees what happens to the pool's memory. No call may take a step.
class PoolObserver {
 public:
  virtual ~PoolObserver() = default;

  // `actor` is the incarnation that caused the change, if any. A detachment is reported when the
  // link latches it, which may be before the port word changes.
  virtual void handle_port_change(Incarnation /*incarnation*/, PortState /*state*/,
                                  Incarnation /*actor*/) {}
  virtual void handle_denial(Incarnation /*issuer*/, PoolOffset /*offset*/) {}
  virtual void handle_word_load(Incarnation /*issuer*/, PoolOffset /*offset*/,
                                std::uint64_t /*word*/) {}
  // Before the operation is applied.
  virtual void handle_compare_exchange(Incarnation /*issuer*/, const WordOperation& /*operation*/) {
  }
  virtual void handle_word_change(Incarnation /*issuer*/, const WordOperation& /*operation*/,
                                  std::uint64_t /*previous*/, std::uint64_t /*current*/) {}
  virtual void handle_line_change(Incarnation /*issuer*/, PoolOffset /*offset*/, Bytes /*line*/) {}
};

struct LinkOptions {
  // As over TCP: the pool acknowledges each round trip, and does not learn that a link was cut or
  // has detached itself, so that its port reads as attached until it is revoked.
  bool is_remote = false;
  // What each link reports, so that the nodes pace themselves. It delays no round trip.
  Duration queueing_delay{};
  // For how long a port may stay in the state `revoking` while its revoker runs.
  Duration max_revocation_time{};
  // As on a native pool: only a node's own page tables limit its line stores, a revoked node loads
  // and stores until it detaches itself, and dirty lines outlive their process.
  bool is_native = false;
  // How late such a line lands, and a host confirms that a node is gone.
  Duration max_host_delay{};
};

// Serves the links of a SimulatedPool in its stead. See that class for each function.
class PoolBackEnd {
 public:
  virtual ~PoolBackEnd() = default;

  [[nodiscard]] virtual std::shared_ptr<Fabric> open_fabric() = 0;
  virtual void inject_fault(NodeId node_id, LinkFault fault, Duration amount) = 0;
  virtual void release_links(const Process& process) = 0;
};

class SimulatedLink;

class SimulatedPool {
 public:
  SimulatedPool(Scheduler& scheduler, Recorder& recorder, const Geometry& geometry,
                std::uint64_t seed, const LinkOptions& options);

  // Returns the view of the pool that the current task's process uses. Its links are subject to
  // the faults of the node id that they attach as.
  [[nodiscard]] std::shared_ptr<Fabric> open_fabric();
  void set_back_end(PoolBackEnd& back_end) { back_end_ = &back_end; }
  [[nodiscard]] bool has_back_end() const { return back_end_ != nullptr; }
  void add_observer(PoolObserver& observer) { observers_.push_back(&observer); }
  void remove_observer(PoolObserver& observer) { std::erase(observers_, &observer); }

  [[nodiscard]] const Geometry& get_geometry() const { return device_.get_geometry(); }
  [[nodiscard]] bool is_native() const { return options_.is_native; }
  // Unchecked access that takes no step.
  [[nodiscard]] const Device& get_device() const { return device_; }
  // Whether `offset` precedes the segments, or lies in a segment of the index.
  [[nodiscard]] bool holds_words(PoolOffset offset) const;
  // A hash of every change of the memory so far, with its time.
  [[nodiscard]] std::uint64_t get_history_hash() const { return history_hash_; }

  // The executor's clocks. The second call leaves only what a restart of its process would.
  [[nodiscard]] SimulatedRuntime& get_executor_runtime() { return executor_runtime_; }
  void restart_executor_clock() { executor_.get_clock() = ExecutorClock(executor_runtime_); }

  [[nodiscard]] Status inject_fault(NodeId node_id, LinkFault fault, Duration amount);
  // Writes back a random subset of the dirty lines of the crashed `process`.
  void release_links(const Process& process);
  // Every store of the current task is a wild store.
  void mark_task_wild() { wild_tasks_.push_back(&scheduler_.get_current_task()); }
  // Whether the store that is being applied is one.
  [[nodiscard]] bool is_store_wild() const {
    return is_landing_line_wild_.value_or(
        std::ranges::count(wild_tasks_, &scheduler_.get_current_task()) != 0);
  }

 private:
  friend class ReplicationChecker;
  friend class SimulatedFabric;
  friend class SimulatedLink;

  struct PortConditions {
    bool is_stalled = false;
    bool is_cut = false;
    Duration delay{};
    // The link of the port's latest incarnation, until it is destroyed or its process crashes.
    SimulatedLink* link = nullptr;
  };

  struct LateLine {
    std::vector<std::byte> bytes;
    bool is_wild = false;
  };
  // What a host of a native pool keeps for a port's latest incarnation, until its quarantine ends.
  struct HostState {
    Incarnation incarnation = Incarnation::none;
    // By offset divided by the segment size: the first offset that its page tables let it write.
    std::map<std::uint64_t, PoolOffset> writable_tails;
    std::map<PoolOffset, LateLine> late_lines;
  };

  Result<std::unique_ptr<Link>> attach(const AttachOptions& options);
  void begin_revocation(Incarnation incarnation, Incarnation actor);
  void finish_revocation(Incarnation incarnation, Incarnation actor);
  void notify_port_change(Incarnation incarnation, PortState state, Incarnation actor);
  void notify_denial(Incarnation issuer, PoolOffset offset);
  // Both apply an operation whose link was attached when it was issued. It lands unless the
  // revocation of `issuer` has finished since.
  void apply_word_operation(Incarnation issuer, WordOperation& operation);
  void apply_line_write(Incarnation issuer, PoolOffset offset, Bytes line);
  template <typename Operation>
  void apply_in_flight(Incarnation issuer, PoolOffset offset, const Operation& operation);
  [[nodiscard]] std::string describe_offset(PoolOffset offset) const;
  void notify_line_change(Incarnation issuer, PoolOffset offset, Bytes line);

  // For a native pool; see late_lines.cc.
  [[nodiscard]] bool is_mapped_writable(Incarnation issuer, PoolOffset offset) const;
  // `operation` is a change of a permission that is about to succeed.
  void change_page_tables(Incarnation issuer, const WordOperation& operation);
  void store_native_line(Incarnation issuer, PoolOffset offset, Bytes line);
  void land_line(Incarnation issuer, PoolOffset offset, Bytes line);
  void add_late_line(Incarnation issuer, const LineWrite& write);
  void flush_late_lines(HostState& host, PoolRange range);
  void run_on_host_later(std::function<void()> action);
  void begin_quarantine(Incarnation incarnation);
  void confirm_when_unmapped(Incarnation incarnation);
  void end_quarantine(Incarnation incarnation);

  Scheduler& scheduler_;
  Recorder& recorder_;
  Random random_;
  std::vector<std::uint64_t> memory_;
  Device device_;
  LinkOptions options_;
  PoolBackEnd* back_end_ = nullptr;
  std::vector<PortConditions> ports_;
  std::vector<HostState> hosts_{ports_.size()};
  Process& host_process_ = scheduler_.create_process("hosts");
  SimulatedRuntime executor_runtime_{scheduler_, host_process_, get_geometry().pool_id};
  DirectExecutor executor_{device_, ExecutorClock(executor_runtime_)};
  std::vector<const Task*> wild_tasks_;
  std::optional<bool> is_landing_line_wild_;
  // Set while it repeats a shard's request. A denial then detaches the port in that shard only.
  std::optional<bool> is_request_denied_;
  std::vector<PoolObserver*> observers_;
  std::uint64_t history_hash_ = 0;
};

// For example "node 3.2" for the second incarnation of node 3.
[[nodiscard]] std::string format_incarnation(Incarnation incarnation);

}  // namespace rackpool::simulation
