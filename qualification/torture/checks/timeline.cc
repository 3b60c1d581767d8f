#include "qualification/torture/checks/timeline.h"

#include <algorithm>
#include <utility>

namespace rackpool::torture {
namespace {

// A round trip that began before the end of a delay is delayed in full.
constexpr Timestamp kMaxDelayNs = 400'000'000;
constexpr Timestamp kMaxExposureNs = 100'000'000;

bool slows_node(FaultKind kind) {
  return kind == FaultKind::pause || kind == FaultKind::stall || kind == FaultKind::delay ||
         kind >= FaultKind::external;
}

}  // namespace

void Timeline::add_record(const Record& record) {
  switch (record.kind) {
    case RecordKind::joined:
      add_join(record);
      break;
    case RecordKind::revoked: {
      IncarnationFacts& facts = get_facts(record);
      facts.revoked_after = std::max(facts.revoked_after, record.start);
      facts.revoked_by = std::min(facts.revoked_by, record.end);
      break;
    }
    case RecordKind::fault_began:
    case RecordKind::fault_ended:
      add_fault_record(record);
      break;
    case RecordKind::pool_sample:
      if (record.variant != 0) pool_samples_.push_back(record);
      break;
    case RecordKind::host_stall:
      host_stalls_.push_back(record);
      break;
    default:
      if (record.kind <= RecordKind::attachment_check) add_call(record);
  }
}

void Timeline::add_fault(const Fault& fault) { faults_.push_back(fault); }

Timestamp Timeline::get_revocation_time(Incarnation incarnation) const {
  const auto found = incarnations_.find(incarnation);
  return found == incarnations_.end() ? kMaxTimestamp : found->second.revoked_by;
}

bool Timeline::has_host_stall(std::uint16_t node, Timestamp start, Timestamp end) const {
  return std::ranges::any_of(host_stalls_, [&](const Record& stall) {
    return node >= stall.node && node < stall.node + stall.subject && stall.start <= end &&
           stall.end >= start;
  });
}

bool Timeline::is_takeover_possible(const Record& load, const Record& successor) const {
  // A waiter's window of 600 ms can end after a fault, and so can a round trip that it delays.
  constexpr Timestamp kMaxVerdictDelayNs = 600'000'000 + kMaxDelayNs;
  // A recorded load only generates its bytes, which takes under 5 ms with a processor.
  constexpr Timestamp kStarvedLoadNs = 500'000'000;
  constexpr int kSlowdownFactor = 3;
  if (load.incarnation == successor.incarnation) return false;
  if (load.end - load.start >
      std::max(kStarvedLoadNs, kSlowdownFactor * (successor.end - successor.start)))
    return true;
  return std::ranges::any_of(faults_, [&](const Fault& fault) {
    return slows_node(fault.kind) && fault.node == load.node &&
           fault.injection_start <= successor.end &&
           fault.heal_end >= std::min(load.start, successor.start) - kMaxVerdictDelayNs;
  });
}

bool Timeline::is_damage_possible(const Record& write, Timestamp time) const {
  const auto found = incarnations_.find(write.incarnation);
  if (found == incarnations_.end()) return false;
  return std::ranges::any_of(found->second.scribbles, [&](std::size_t index) {
    const Fault& scribble = faults_[index];
    if (scribble.injection_start > time || scribble.heal_end < write.start) return false;
    if (write.outcome == Outcome::unknown || scribble.injection_start <= write.end) return true;
    return scribble.injection_start <= get_exposure_end(scribble.node, write.end) &&
           has_executor_failure(write.start, scribble.heal_end);
  });
}

// Whether a successor of the executor may have lacked its record of saved lines in [start, end].
bool Timeline::has_executor_failure(Timestamp start, Timestamp end) const {
  return std::ranges::any_of(faults_, [&](const Fault& fault) {
    return (fault.kind == FaultKind::executor || fault.kind == FaultKind::pool_restart ||
            fault.kind == FaultKind::device || fault.kind >= FaultKind::external) &&
           fault.injection_start <= end && fault.heal_end >= start - kMaxExposureNs;
  });
}

// A value leaves the fault box once its writer has run for 100 ms with a healthy link.
Timestamp Timeline::get_exposure_end(std::uint16_t node, Timestamp save_time) const {
  Timestamp start = save_time;
  for (Timestamp previous = kMinTimestamp; std::exchange(previous, start) != start;) {
    for (const Fault& fault : faults_) {
      if (fault.node != node || fault.injection_start > start + kMaxExposureNs ||
          !slows_node(fault.kind))
        continue;
      if (fault.heal_end == kMaxTimestamp) return kMaxTimestamp;
      start = std::max(start, fault.heal_end + (fault.kind == FaultKind::delay ? kMaxDelayNs : 0));
    }
  }
  return start + kMaxExposureNs;
}

void Timeline::add_call(const Record& record) {
  IncarnationFacts& facts = get_facts(record);
  if (is_answer(record.outcome)) {
    if (record.start > facts.last_answer.start) facts.last_answer = record;
  } else if (record.is_invocation == 0 && record.kind != RecordKind::page_load &&
             (record.outcome == Outcome::fenced || record.outcome == Outcome::unknown)) {
    if (record.end < facts.first_fenced_call.end) facts.first_fenced_call = record;
    ++facts.fenced_call_count;
  }
}

// A node id has one unrevoked incarnation at a time, so a join proves the earlier one revoked.
void Timeline::add_join(const Record& record) {
  get_facts(record).has_joined = true;
  Record& last_join = last_joins_.try_emplace(record.node, record).first->second;
  if (last_join.end >= record.start) return;
  IncarnationFacts& predecessor = get_facts(last_join);
  predecessor.revoked_by = std::min(predecessor.revoked_by, record.end);
  last_join = record;
}

void Timeline::add_fault_record(const Record& record) {
  const auto [entry, is_new] = fault_index_by_id_.try_emplace(record.subject, faults_.size());
  if (is_new) faults_.push_back({static_cast<FaultKind>(record.variant), record.node});
  Fault& fault = faults_[entry->second];
  if (record.kind == RecordKind::fault_ended) {
    fault.heal_start = record.start;
    fault.heal_end = record.end;
    return;
  }
  fault.incarnation = record.incarnation;
  fault.injection_start = record.start;
  fault.injection_end = record.end;
  if (fault.kind == FaultKind::device) fault.steal_ns = static_cast<Timestamp>(record.value);
  // A fenced node may rejoin while it issues wild stores, so each incarnation has its own record.
  if (fault.kind == FaultKind::scribble) get_facts(record).scribbles.push_back(entry->second);
}

IncarnationFacts& Timeline::get_facts(const Record& record) {
  IncarnationFacts& facts = incarnations_[record.incarnation];
  facts.node = record.node;
  facts.attached_by = std::min(facts.attached_by, record.end);
  return facts;
}

}  // namespace rackpool::torture
