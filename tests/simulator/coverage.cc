#include "simulator/coverage.h"

#include "simulator/rack/configuration.h"

namespace rackpool::simulation {
namespace {

// The cases of the checkers and of the fault injector. The prefix names which.
constexpr std::array kCheckerCases{"atomicity.checked_read",
                                   "atomicity.commit",
                                   "consistency.check",
                                   "deadlines.detachment_after_pause",
                                   "deadlines.fence",
                                   "deadlines.justified_fence",
                                   "deadlines.rollback",
                                   "fabric.line_landed_after_revocation",
                                   "fabric.line_loaded_after_detachment",
                                   "fabric.operation_landed_after_detachment",
                                   "fabric.write_back_at_crash",
                                   "false_fence.machine_stall",
                                   "fault.correlated",
                                   "fault.crash_during_leave",
                                   "fault.during_recovery",
                                   "fault_box.damaged_line",
                                   "fault_box.denied_store",
                                   "fault_box.forged_header",
                                   "fault_box.forged_control_word",
                                   "fault_box.forged_lease",
                                   "fault_box.moved_foreign_value",
                                   "fault_box.sealed_foreign_object",
                                   "fencing.call_after_fence",
                                   "fencing.fence_during_call",
                                   "leak.empty_pool",
                                   "leak.full_lock_table",
                                   "leak.full_pool",
                                   "linearizability.checked_key",
                                   "linearizability.conflict",
                                   "linearizability.outcome_unknown",
                                   "linearizability.refused_write",
                                   "liveness.put_into_garbage",
                                   "locks.acquisition",
                                   "locks.timeout",
                                   "overlap.checked_allocation",
                                   "pages.checked_read",
                                   "pins.page_mapped",
                                   "pins.published_range_mapped",
                                   "quota.exact_counts",
                                   "reuse.block_of_revoked_section",
                                   "reuse.section_held_unlinked_block",
                                   "schedule.preemption",
                                   "sealing.checked_object",
                                   "single_flight.load",
                                   "single_flight.takeover",
                                   "tenant_isolation.checked_line",
                                   "values.checked_read",
                                   "values.corrupt_read"};

// Rare branches of the core, which RACKPOOL_EVENT marks.
constexpr std::array kCoreCases{"allocation_refused",
                                "audit_requested",
                                "batch_repeated",
                                "chunk_reserved",
                                "deferred_lines_sent_by_sealing",
                                "cleaner_overtaken",
                                "cleaning_abandoned",
                                "damage_detected",
                                "damaged_page_erased",
                                "damaged_record_found",
                                "damaged_segment_found",
                                "departure_recorded",
                                "destroyed_header_found",
                                "eviction_started",
                                "expired_record_found",
                                "fingerprint_collided",
                                "insert_withdrawn",
                                "load_taken_over",
                                "key_amended",
                                "marker_resolved",
                                "marker_settled",
                                "object_moved",
                                "orphaned_tentative_slot_cleared",
                                "page_displaced",
                                "read_ahead_started",
                                "recount_started",
                                "retired_segment_taken_over",
                                "revoked_lock_erased",
                                "rollback_started",
                                "segment_reopened",
                                "segment_sealed",
                                "self_detached",
                                "stalled_insert_cleared",
                                "stamp_trusted",
                                "tenant_count_corrected",
                                "tentative_insert_cleared",
                                "ticker_taken_over",
                                "transaction_aborted",
                                "transaction_recovered",
                                "write_superseded",
                                "write_superseded_in_batch",
                                "writer_cleaned"};

constexpr std::array kDeviceCases{
    "deadlines.justified_fence", "devices.copy_abandoned",      "devices.copy_completed",
    "devices.head_removed",      "devices.lost_message",        "devices.second_fault",
    "devices.shard_restored",    "devices.tail_removed",        "replication.compared_replica",
    "shard_change_repeated",     "shard_records_retransmitted", "shard_lines_omitted",
    "lost_page_found",           "devices.head_moved",          "devices.tail_moved",
    "devices.move_abandoned"};

std::vector<std::string_view> remove_reached_cases(std::vector<std::string_view> names,
                                                   const CaseCounts& counts) {
  std::erase_if(
      names, [&](std::string_view name) { return counts.contains(name) && counts.at(name) != 0; });
  return names;
}

}  // namespace

std::vector<std::string_view> list_missed_cases(const CaseCounts& counts) {
  std::vector<std::string_view> names(kFaultNames.begin(), kFaultNames.end());
  names.insert(names.end(), kCheckerCases.begin(), kCheckerCases.end());
  names.insert(names.end(), kCoreCases.begin(), kCoreCases.end());
  return remove_reached_cases(std::move(names), counts);
}

std::vector<std::string_view> list_missed_device_cases(const CaseCounts& counts) {
  std::vector<std::string_view> names(kDeviceFaultNames.begin(), kDeviceFaultNames.end());
  names.insert(names.end(), kDeviceCases.begin(), kDeviceCases.end());
  return remove_reached_cases(std::move(names), counts);
}

}  // namespace rackpool::simulation
