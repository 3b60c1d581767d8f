// The read sections of one node, in private memory.
//
// Invariants:
// 1. The value that `advance` returns never exceeds the epoch of an open section.
// 2. A section that opens later has an epoch of at least that value.
#pragma once

#include <atomic>
#include <deque>
#include <source_location>
#include <utility>
#include <vector>

#include "core/base/priority_boost.h"
#include "core/base/runtime.h"
#include "core/fabric/port.h"
#include "core/layout/node_record.h"

namespace rackpool {

class SectionTable {
 public:
  static constexpr Epoch kIdle{kAllOnes};

  struct alignas(kLineBytes) Slot {
    // Written by the slot's thread, read by the agent.
    std::atomic<Epoch> epoch{kIdle};
    std::atomic<pid_t> thread_id{0};
    std::atomic<std::source_location> call_site;
    // Set by the agent, cleared by whichever of the two ends the boost.
    std::atomic<bool> is_boosted{false};
    // The scheduling policy that the end of the boost restores. Stored before `is_boosted` is set.
    std::atomic<int> original_policy{0};
    // The thread that the agent has boosted or zero, and its section. Agent thread only.
    pid_t boosted_thread_id = 0;
    Epoch boosted_epoch{};
    // The slot that was created before this one. Immutable once the slot is published.
    Slot* previous = nullptr;
  };

  struct OpenSection {
    Epoch epoch = kIdle;
    // For display only, since it may be that of the slot's next section.
    std::source_location call_site;
  };

  SectionTable(Epoch epoch, Port& port)
      : node_epoch_(epoch), port_(port), quiescent_epoch_(epoch) {}

  // Both are thread-safe. The table grows to the largest number of slots claimed at a time.
  [[nodiscard]] Slot& claim_slot();
  void release_slot(Slot& slot);

  [[nodiscard]] Port& get_port() const { return port_; }

  // Opens a section in `slot` and returns its epoch.
  [[nodiscard]] Epoch enter(Slot& slot) {
    slot.thread_id.store(get_current_thread_id(), std::memory_order_relaxed);
    const Epoch announced = node_epoch_.load(std::memory_order_relaxed);
    if (RACKPOOL_MUTANT(skip_section_announcement)) return announced;
    RACKPOOL_SCHEDULE_POINT(section_announcement);
    // Orders the announcement before the reload and before the section's loads from the pool.
    // Either `advance` sees the slot, or the reload sees the epoch that `advance` stored.
    slot.epoch.store(announced);
    RACKPOOL_SCHEDULE_POINT(node_epoch_reload);
    if (RACKPOOL_MUTANT(skip_epoch_reload)) return announced;
    return node_epoch_.load();
  }

  // Orders the section's loads from the pool before the agent's next record store.
  static void leave(Slot& slot) {
    slot.epoch.store(kIdle, std::memory_order_release);
    if (slot.is_boosted.load(std::memory_order_relaxed) && slot.is_boosted.exchange(false))
        [[unlikely]] {
      end_priority_boost(slot.thread_id.load(), slot.original_policy.load());
    }
  }

  // Makes `epoch` the node's epoch and returns its quiescent epoch. Agent thread only.
  [[nodiscard]] Epoch advance(Epoch epoch);

  // Gives the thread of each section that opened before `epoch` real-time priority until it leaves,
  // and ends every other boost. On an overloaded machine, a preempted reader would otherwise wait
  // for a processor until its node is fenced. Agent thread only.
  void boost_sections_before(Epoch epoch);

  // Thread-safe.
  [[nodiscard]] Epoch get_node_epoch() const { return node_epoch_.load(std::memory_order_relaxed); }
  // Thread-safe. Its epoch is the lowest of all slots, or kIdle.
  [[nodiscard]] OpenSection find_oldest_section() const;

 private:
  // Written by the agent, read by every section.
  alignas(kLineBytes) std::atomic<Epoch> node_epoch_;
  Port& port_;
  Epoch quiescent_epoch_;
  // Agent thread only.
  bool has_boosts_ = false;
  // Written under `slots_mutex_`. The agent follows `previous` from it without the mutex.
  std::atomic<Slot*> last_slot_{nullptr};
  alignas(kLineBytes) Mutex slots_mutex_;
  std::deque<Slot> slots_;
  std::vector<Slot*> free_slots_;
};

// One thread's nested read sections. They share one epoch. Until `retain_references`, no reference
// outlives an inner section, so each of those renews the epoch.
class SectionStack {
 public:
  SectionStack(SectionTable& table, SectionTable::Slot& slot) : table_(table), slot_(slot) {}
  SectionStack(const SectionStack&) = delete;
  ~SectionStack() { table_.release_slot(slot_); }

  void enter(std::source_location call_site = std::source_location::current()) {
    if (!is_open()) slot_.call_site.store(call_site, std::memory_order_relaxed);
    if (RACKPOOL_MUTANT(reenter_nested_section) && is_open()) open_section();
    // The admission can throw, and a depth without a published epoch would protect no later read.
    if (!is_open()) open_section();
    if (depth_++ != 0) try_renew();
  }
  void leave() {
    if (--depth_ == 0) {
      RACKPOOL_EVENT(section_closed);
      SectionTable::leave(slot_);
      ++serial_;
    }
  }

  // As if the only open section had been opened later, when the node's epoch was `epoch`.
  void advance_epoch(Epoch epoch) {
    RACKPOOL_EVENT(section_closed);
    slot_.epoch.store(epoch_ = epoch);
    RACKPOOL_EVENT(section_opened, to_integer(epoch_));
  }

  // Keeps all that the open section has found readable until the outermost section ends.
  void retain_references() {
    if (is_open()) retaining_serial_ = serial_;
  }
  [[nodiscard]] bool retains_references() const { return retaining_serial_ == serial_; }
  // Advances the open section, if any, to the node's epoch. Fails if it retains references.
  bool try_renew() {
    if (retains_references()) return false;
    if (const Epoch epoch = table_.get_node_epoch(); is_open() && epoch > epoch_)
      advance_epoch(epoch);
    return true;
  }

  // A call that takes round trips outside a section, or many sections. It pauses once, at its
  // start.
  class PacedCall {
   public:
    explicit PacedCall(SectionStack& stack, Duration max_pause = Duration::max())
        : stack_(stack), is_nested_(std::exchange(stack.is_in_paced_call_, true)) {
      if (!is_nested_ && !stack.is_open()) stack.table_.get_port().wait_for_admission(max_pause);
    }
    PacedCall(const PacedCall&) = delete;
    ~PacedCall() { stack_.is_in_paced_call_ = is_nested_; }

   private:
    SectionStack& stack_;
    bool is_nested_;
  };

  [[nodiscard]] bool is_open() const { return depth_ != 0; }
  [[nodiscard]] Epoch get_epoch() const { return epoch_; }
  // Changes whenever the outermost section ends.
  [[nodiscard]] std::uint64_t get_serial() const { return serial_; }

 private:
  void open_section() {
    if (!is_in_paced_call_) table_.get_port().wait_for_admission();
    epoch_ = table_.enter(slot_);
    RACKPOOL_EVENT(section_opened, to_integer(epoch_));
  }

  SectionTable& table_;
  SectionTable::Slot& slot_;
  std::uint64_t depth_ = 0;
  std::uint64_t serial_ = 0;
  std::uint64_t retaining_serial_ = kAllOnes;
  Epoch epoch_{};
  bool is_in_paced_call_ = false;
};

class SectionGuard {
 public:
  explicit SectionGuard(SectionStack& stack,
                        std::source_location call_site = std::source_location::current())
      : stack_(stack) {
    stack_.enter(call_site);
  }
  SectionGuard(const SectionGuard&) = delete;
  ~SectionGuard() { stack_.leave(); }

 private:
  SectionStack& stack_;
};

}  // namespace rackpool
