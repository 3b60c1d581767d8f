// A call that sizes its transfers by the node's SectionByteBudget.
#pragma once

#include "core/membership/section_table.h"
#include "core/node/section_byte_budget.h"
#include "rackpool/session.h"

namespace rackpool {

struct Member;

// Whether each load of `port` is a message. Mapped devices load directly.
[[nodiscard]] inline bool has_message_loads(const Port& port) {
  constexpr std::uint64_t kMinRoundTripBytes = 64 << 10;
  return port.get_round_trip_bytes() >= kMinRoundTripBytes;
}

// Whether a batch should trade processor time and memory for round trips. An open section forbids
// the allocations.
[[nodiscard]] inline bool is_message_batch(const Port& port, const SectionStack& sections) {
  return !sections.is_open() && has_message_loads(port);
}

// Returns how many bytes the next bulk transfer of `session` may have. It makes no round trip.
[[nodiscard]] std::size_t get_section_byte_budget(Session& session);

// While it exists, the thread's sections do not wait for admission: the queue that its transfers
// build would pause them. The constructor waits once, and only if slow sections have taken the
// budget below its initial size. For local variables only.
class BulkCall {
 public:
  explicit BulkCall(Session& session);
  BulkCall(Member& member, SectionStack& sections);

  // As `get_section_byte_budget`.
  [[nodiscard]] std::size_t get_budget_bytes() const {
    return budget_.get_bytes(runtime_.get_time());
  }
  // Excludes the time so far, such as a wait for space, from the next `record_transfer`.
  void restart_timer() { start_time_ = runtime_.get_time(); }
  // Adapts the budget to a transfer of `byte_count` bytes that began at the construction, the last
  // `restart_timer` or the last call of this function.
  void record_transfer(std::size_t byte_count);

 private:
  Runtime& runtime_;
  SectionByteBudget& budget_;
  const SectionStack::PacedCall call_;
  TimePoint start_time_;
};

}  // namespace rackpool
