// The unit of a history: one call that a client made, or one event that was observed.
#pragma once

#include <cstdint>
#include <limits>
#include <string>
#include <string_view>

#include "rackpool/result.h"
#include "rackpool/types.h"

namespace rackpool::torture {

// Nanoseconds on one machine's monotonic clock.
using Timestamp = std::int64_t;
inline constexpr Timestamp kMinTimestamp = std::numeric_limits<Timestamp>::min();
inline constexpr Timestamp kMaxTimestamp = std::numeric_limits<Timestamp>::max();

// Reads CLOCK_MONOTONIC_RAW, which clock adjustments do not affect.
[[nodiscard]] Timestamp get_timestamp();

// Each comment says what the kind stores in the generic fields of Record.
enum class RecordKind : std::uint8_t {
  // Calls on values. subject: key index. value: value id. version: digest of the Version.
  // variant: 1 if a scan that ended with `corrupt` lacked the key, which is absent or damaged.
  read,
  // Loads from an ObjectView that stayed open while other nodes wrote. expected: the
  // incarnation that published the value.
  view_load,
  put,
  // Publishes on the condition kAbsent.
  insert,
  // Publishes on the condition that the value with the id `expected` is current.
  replace,
  // It has the same condition, unless `expected` is 0.
  erase,

  // Calls on locks. variant: LockKind. subject: lock index or incarnation. value: fencing token.
  lock_acquire,
  lock_check,
  lock_release,

  // Page cache. subject: source index. value: offset. expected: byte count.
  page_read,
  // One call of the loader. outcome: `ok` if its incarnation was still attached afterwards.
  page_load,
  // A read, insert, protection or erase of a page that the client names itself.
  single_page,

  // variant: 1 once the client has ended its load.
  attachment_check,
  // A client is running. value, expected: lookups and updates that are not in the history.
  // subject: how many of those lookups returned a value, which the client verified.
  progress,
  client_finished,

  // Events, which belong to no client.
  joined,
  // `incarnation` was unrevoked at `start`, if that is set, and revoked at `end`.
  revoked,
  // variant: FaultKind. subject: fault id. The change took place between `start` and `end`.
  // outcome: `unknown` if the record only accounts for a fence, and is not counted as a fault.
  // value: for a device fault, the steal time of all cores in that interval, in nanoseconds.
  fault_began,
  fault_ended,
  // value: wait status. outcome: `ok` if the supervisor requested the exit.
  process_exited,
  // value: the pool's epoch. expected: its count of unrecovered segments.
  pool_sample,
  // The first record of a machine. subject: node count of the pool. value: lease duration in ns.
  // expected: wall clock in ns. version: pool id. variant: 1 on the reference machine.
  header,
  // A check that needs no history. variant: Check. value: its number of cases.
  audit,
  // A wild store into a segment is about to be issued. value: its pool offset.
  wild_store,
  // value: pool offset. expected: byte count. variant: 1 if those bytes are the block of a value.
  checksum_mismatch,
  // Calls on keys that have no history. subject: key index. A write is recorded only around its
  // node's wild stores, and its outcome says only whether it had ended.
  unrecorded_write,
  unrecorded_corrupt_read,
  // The host of a virtual machine stopped a core; see StealMonitor. The machine runs `subject`
  // nodes, from `node` on.
  host_stall,
};

enum class Outcome : std::uint8_t {
  ok,
  not_found,
  conflict,
  corrupt,
  fenced,
  // The call reported outcome_unknown, or its process died during it.
  unknown,
  full,
  timeout,
  // The caller's own loader failed.
  loader_failed,
  undocumented_error,
  // The call succeeded with bytes that no client wrote to this key, or that another tenant wrote.
  wrong_bytes,
  wrong_tenant,
  // The call failed and left bytes in its output.
  output_not_zeroed,
  // A write of an atomic publish that had no effect, possibly because of another of its writes.
  aborted,
};

enum class LockKind : std::uint8_t {
  contended,
  // Held by one incarnation for its whole life, and acquired by others once it is revoked.
  sentinel,
};

enum class FaultKind : std::uint8_t {
  kill,
  pause,
  stall,
  cut,
  delay,
  scribble,
  // One thread stays in a read section while the rest of its node runs.
  stuck_reader,
  leave,
  // Markers around the single faults that make up a correlated failure.
  quarter_rack,
  whole_rack,
  pool_restart,
  // The executor of a `file` or `native` pool is killed or paused, which must fence no node.
  executor,
  // One device fails, which must fence no node. The record ends once the pool answers again.
  device,
  // Injected by another program. It may cause a fence; an outage must cause one.
  external,
  external_outage,
};
inline constexpr std::size_t kInjectedFaultKindCount = 13;

struct Record {
  Timestamp start = 0;
  Timestamp end = 0;
  Incarnation incarnation = Incarnation::none;
  std::uint64_t subject = 0;
  std::uint64_t value = 0;
  std::uint64_t expected = 0;
  std::uint64_t version = 0;
  std::uint16_t node = 0;
  std::uint8_t client = 0;
  RecordKind kind = RecordKind::progress;
  Outcome outcome = Outcome::ok;
  std::uint8_t variant = 0;
  // Set in the record that is written before a call that changes the pool.
  std::uint8_t is_invocation = 0;
  std::uint8_t reserved = 0;
};
// A record never crosses a page of its file, so SIGKILL cannot tear it.
static_assert(sizeof(Record) == 64);

[[nodiscard]] constexpr bool is_client_record(RecordKind kind) {
  return kind <= RecordKind::client_finished;
}

// Whether the call names the value that it must succeed.
[[nodiscard]] constexpr bool has_expected_value(const Record& call) {
  return call.kind == RecordKind::replace || (call.kind == RecordKind::erase && call.expected != 0);
}

// Whether the call returned information about the pool, which a fenced incarnation must not.
[[nodiscard]] constexpr bool is_answer(Outcome outcome) { return outcome <= Outcome::corrupt; }

[[nodiscard]] Outcome to_outcome(ErrorCode code);
[[nodiscard]] std::string_view to_string(FaultKind kind);
[[nodiscard]] std::string format_timestamp(Timestamp time);
[[nodiscard]] std::string describe_record(const Record& record);

}  // namespace rackpool::torture
