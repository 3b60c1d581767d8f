// The state that the coordinator and the node processes share. All of them run on one machine, so
// they share a monotonic clock.
#pragma once

#include <array>
#include <chrono>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "core/base/runtime.h"
#include "qualification/replay/key_checker.h"
#include "qualification/replay/latency_histogram.h"
#include "qualification/replay/shared_array.h"
#include "qualification/replay/workload.h"

namespace rackpool::replay {

using Clock = std::chrono::steady_clock;

[[nodiscard]] inline double to_seconds(Duration duration) { return duration.count() / 1e9; }
[[nodiscard]] inline double to_milliseconds(Duration duration) { return duration.count() / 1e6; }

// The coordinator advances the phase. Each node confirms every phase but `run`.
enum class Phase : std::uint32_t { none, join, insert_keys, run, stop, erase_all };

struct NodeRecord {
  // Written by the node.
  alignas(64) std::atomic<Phase> completed_phase;
  std::atomic<std::uint64_t> freed_block_count;
  // Written by the coordinator: an incarnation of this node that it has seen revoked.
  alignas(64) std::atomic<Incarnation> revoked_incarnation;
  // Written by both: when the node last resumed or joined. Index load from before is dropped.
  std::atomic<TimePoint> available_since;
};

// Written by one index thread and its successors after a restart. Read once they have ended.
struct alignas(64) WriterRecord {
  struct Latencies {
    LatencyHistogram lookup_batch;
    LatencyHistogram update;
  };
  std::uint64_t lookup_count;
  std::uint64_t update_count;
  std::uint64_t erase_count;
  std::uint64_t refused_count;
  std::uint64_t initial_refused_count;
  std::uint32_t sequence;
  // Indexed by whether a fault was in effect on another node.
  std::array<Latencies, 2> latencies;
};

enum class StartOutcome : std::uint32_t { pending, completed, dropped, failed };

// `outcome` is stored last.
struct alignas(64) StartRecord {
  std::atomic<StartOutcome> outcome;
  std::atomic<std::uint64_t> read_bytes;
  bool waited_for_load;
  TimePoint end_time;
};

class SharedState {
 public:
  SharedState(const Workload& workload, std::uint32_t writer_count, bool has_memcpy_peer);

  void set_phase(Phase phase);
  [[nodiscard]] Phase get_phase() const { return header_[0].phase; }
  // Returns true as soon as `phase` is reached, or false at `deadline`.
  bool wait_for_phase(Phase phase, TimePoint deadline = TimePoint::max()) const;

  // The workload's time 0. Set before the phase `run`.
  void set_origin(TimePoint origin) { header_[0].origin = origin; }
  [[nodiscard]] TimePoint get_origin() const { return header_[0].origin; }

  void set_fault_in_effect(bool is_in_effect) { header_[0].is_fault_in_effect = is_in_effect; }
  [[nodiscard]] bool is_fault_in_effect() const { return header_[0].is_fault_in_effect; }

  // Reserves the modelled registry's bandwidth, and returns when the last byte arrives. Bytes that
  // continue a request follow its `previous_end_time` without a new latency.
  [[nodiscard]] TimePoint request_registry_bytes(std::uint64_t byte_count,
                                                 std::optional<TimePoint> previous_end_time = {});
  [[nodiscard]] std::uint64_t get_registry_bytes() const { return header_[0].registry_bytes; }

  // A wrong result.
  void report_violation(std::string_view message);
  // An operation that failed for a reason other than a fence or a full pool.
  void report_error(std::string_view message);
  [[nodiscard]] std::uint64_t get_violation_count() const { return header_[0].violation_count; }
  [[nodiscard]] std::uint64_t get_error_count() const { return header_[0].error_count; }
  // Returns the first messages of both kinds.
  [[nodiscard]] std::vector<std::string> get_messages() const;

  SharedArray<NodeRecord> nodes;
  SharedArray<WriterRecord> writers;
  SharedArray<StartRecord> starts;
  // Empty without the memcpy peer.
  SharedArray<StartRecord> peer_starts;
  // Indexed by tenant.
  std::deque<KeyChecker> key_checkers;

 private:
  struct Message {
    std::atomic<std::size_t> size;
    std::array<char, 248> text;
  };
  struct Header {
    std::atomic<Phase> phase;
    std::atomic<TimePoint> origin;
    std::atomic<bool> is_fault_in_effect;
    alignas(64) std::atomic<TimePoint> registry_idle_time;
    std::atomic<std::uint64_t> registry_bytes;
    std::atomic<std::uint64_t> violation_count;
    std::atomic<std::uint64_t> error_count;
    std::atomic<std::uint64_t> message_count;
    std::array<Message, 20> messages;
  };

  void append_message(std::string_view message);

  SharedArray<Header> header_{1};
};

}  // namespace rackpool::replay
