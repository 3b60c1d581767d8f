// What a history says about incarnations and faults. Its size is proportional to the number of
// faults, not to the number of calls.
#pragma once

#include <algorithm>
#include <unordered_map>
#include <vector>

#include "qualification/torture/history/record.h"

namespace rackpool::torture {

struct IncarnationFacts {
  std::uint16_t node = 0;
  // False for a node that is no part of the run.
  bool has_joined = false;
  // It had attached by this time.
  Timestamp attached_by = kMaxTimestamp;
  // Its revocation completed inside this interval.
  Timestamp revoked_after = kMinTimestamp;
  Timestamp revoked_by = kMaxTimestamp;
  // The answered call that started last.
  Record last_answer{.start = kMinTimestamp};
  // Of the calls that reported the fence, the one that ended first, and their number.
  Record first_fenced_call{.end = kMaxTimestamp};
  std::uint64_t fenced_call_count = 0;
  // Its wild stores, as indexes of Timeline::get_faults.
  std::vector<std::size_t> scribbles;

  // Returns a time by which it was revoked or had reported a fence, or kMaxTimestamp.
  [[nodiscard]] Timestamp get_fence_time() const {
    return std::min(first_fenced_call.end, revoked_by);
  }
};

// A fault took effect inside [injection_start, injection_end], and ended inside [heal_start,
// heal_end].
struct Fault {
  FaultKind kind = FaultKind::kill;
  std::uint16_t node = 0;
  // Set if the fault affects only this incarnation of the node.
  Incarnation incarnation = Incarnation::none;
  Timestamp injection_start = kMaxTimestamp;
  Timestamp injection_end = kMaxTimestamp;
  Timestamp heal_start = kMaxTimestamp;
  Timestamp heal_end = kMaxTimestamp;
  // Of a device fault: the steal time of all cores between `injection_start` and `injection_end`.
  std::int64_t steal_ns = 0;
};

class Timeline {
 public:
  void add_record(const Record& record);
  void add_fault(const Fault& fault);

  // Returns a time by which `incarnation` was revoked, or kMaxTimestamp.
  [[nodiscard]] Timestamp get_revocation_time(Incarnation incarnation) const;
  // Whether the writer had issued wild stores by `time`, before the value of `write` was saved, or
  // before it was sealed and after an executor failure. Nothing else may damage a value.
  [[nodiscard]] bool is_damage_possible(const Record& write, Timestamp time) const;
  // Whether `successor` may have taken `load` over from another node: a fault has just slowed that
  // node, or the two durations prove that only its thread was starved.
  [[nodiscard]] bool is_takeover_possible(const Record& load, const Record& successor) const;

  [[nodiscard]] const auto& get_incarnations() const { return incarnations_; }
  [[nodiscard]] const std::vector<Fault>& get_faults() const { return faults_; }
  [[nodiscard]] const std::vector<Record>& get_pool_samples() const { return pool_samples_; }
  // Whether the host of `node`'s machine stopped one of its cores within [start, end].
  [[nodiscard]] bool has_host_stall(std::uint16_t node, Timestamp start, Timestamp end) const;

 private:
  void add_call(const Record& record);
  void add_join(const Record& record);
  void add_fault_record(const Record& record);
  [[nodiscard]] Timestamp get_exposure_end(std::uint16_t node, Timestamp save_time) const;
  [[nodiscard]] bool has_executor_failure(Timestamp start, Timestamp end) const;
  IncarnationFacts& get_facts(const Record& record);

  std::unordered_map<Incarnation, IncarnationFacts> incarnations_;
  std::unordered_map<std::uint16_t, Record> last_joins_;
  std::vector<Fault> faults_;
  std::unordered_map<std::uint64_t, std::size_t> fault_index_by_id_;
  // Of the reference machine, in time order.
  std::vector<Record> pool_samples_;
  std::vector<Record> host_stalls_;
};

}  // namespace rackpool::torture
