#include "qualification/torture/history/record.h"

#include <fmt/format.h>

#include <array>
#include <ctime>

namespace rackpool::torture {
namespace {

constexpr std::array kKindNames{"read",
                                "view_load",
                                "put",
                                "insert",
                                "replace",
                                "erase",
                                "lock_acquire",
                                "lock_check",
                                "lock_release",
                                "page_read",
                                "page_load",
                                "single_page",
                                "attachment_check",
                                "progress",
                                "client_finished",
                                "joined",
                                "revoked",
                                "fault_began",
                                "fault_ended",
                                "process_exited",
                                "pool_sample",
                                "header",
                                "audit",
                                "wild_store",
                                "checksum_mismatch",
                                "unrecorded_write",
                                "unrecorded_corrupt_read",
                                "host_stall"};
static_assert(kKindNames.size() == static_cast<std::size_t>(RecordKind::host_stall) + 1);

constexpr std::array kOutcomeNames{
    "ok",          "not_found",    "conflict",          "corrupt",       "fenced",
    "unknown",     "full",         "timeout",           "loader_failed", "undocumented_error",
    "wrong_bytes", "wrong_tenant", "output_not_zeroed", "aborted"};
static_assert(kOutcomeNames.size() == static_cast<std::size_t>(Outcome::aborted) + 1);

constexpr std::array kFaultNames{"kill",         "pause",      "stall",          "cut",
                                 "delay",        "scribble",   "stuck-reader",   "leave",
                                 "quarter-rack", "whole-rack", "pool-restart",   "executor",
                                 "device",       "external",   "external-outage"};
static_assert(kFaultNames.size() == static_cast<std::size_t>(FaultKind::external_outage) + 1);

}  // namespace

Timestamp get_timestamp() {
  timespec time{};
  ::clock_gettime(CLOCK_MONOTONIC_RAW, &time);
  return (time.tv_sec * 1'000'000'000) + time.tv_nsec;
}

Outcome to_outcome(ErrorCode code) {
  switch (code) {
    case ErrorCode::not_found:
      return Outcome::not_found;
    case ErrorCode::conflict:
      return Outcome::conflict;
    case ErrorCode::corrupt:
      return Outcome::corrupt;
    case ErrorCode::fenced:
      return Outcome::fenced;
    case ErrorCode::outcome_unknown:
      return Outcome::unknown;
    case ErrorCode::full:
      return Outcome::full;
    case ErrorCode::timeout:
      return Outcome::timeout;
    default:
      return Outcome::undocumented_error;
  }
}

std::string_view to_string(FaultKind kind) {
  return kFaultNames.at(static_cast<std::size_t>(kind));
}

std::string format_timestamp(Timestamp time) {
  if (time == kMinTimestamp) return "-inf";
  if (time == kMaxTimestamp) return "inf";
  return fmt::format("{:.6f}", static_cast<double>(time) / 1e9);
}

std::string describe_record(const Record& record) {
  return fmt::format(
      "[{}, {}] node {} client {} incarnation {} {} subject={} value={} expected={} variant={}: {}",
      format_timestamp(record.start), format_timestamp(record.end), record.node, record.client,
      static_cast<std::uint64_t>(record.incarnation),
      kKindNames.at(static_cast<std::size_t>(record.kind)), record.subject, record.value,
      record.expected, record.variant,
      record.is_invocation != 0 ? "invoked"
                                : kOutcomeNames.at(static_cast<std::size_t>(record.outcome)));
}

}  // namespace rackpool::torture
