// A node's end of its mailbox: a ring of requests that only it writes, and a ring of responses that
// only the pool process writes.
//
// Response n shows that request n was consumed, so that both lines can be reused. Any thread
// collects the responses of all others, so a preempted thread never blocks the ring.
#pragma once

#include <functional>

#include "core/fabric/native/host.h"

namespace rackpool::native {

// Thread-safe.
class Mailbox {
 public:
  // `is_attached` reads the port's line from the device. A `timeout` of zero means none.
  Mailbox(const Mapping& mapping, const MailboxLayout& layout, Runtime& runtime,
          Incarnation incarnation, Duration timeout, std::function<bool()> is_attached);

  // Has the pool process execute `operations`, in order if `is_ordered`. Returns false if a
  // response did not come, and so does every later call. Their operations may or may not take
  // effect.
  [[nodiscard]] bool execute(std::span<WordOperation> operations, bool is_ordered);

  static inline constinit thread_local std::uint64_t thread_round_trip_count = 0;

 private:
  // A quarter of the ring, so that one thread's batch leaves room for the lease.
  static constexpr std::size_t kMaxBatchLineCount = kRingLineCount / 4;
  static constexpr std::size_t kMaxBatchOperationCount = kMaxBatchLineCount * kOperationsPerLine;

  [[nodiscard]] bool execute_batch(std::span<WordOperation> operations, bool is_ordered);
  void write_requests(std::span<WordOperation> operations, bool is_ordered);
  // Waits until the responses before the sequence number `end` are collected.
  [[nodiscard]] bool wait_for_responses(std::uint64_t end);
  void collect_responses(std::uint64_t end);
  [[nodiscard]] const std::byte* get_response_line(std::uint64_t sequence) const;
  [[nodiscard]] std::optional<Response> load_response(std::uint64_t sequence) const;

  const Mapping& mapping_;
  const MailboxLayout& layout_;
  Runtime& runtime_;
  Incarnation incarnation_;
  Duration timeout_;
  std::function<bool()> is_attached_;

  // Guards all changes of the fields below, and of the results in `pending_`.
  alignas(kLineBytes) Mutex mutex_;
  bool is_closed_ = false;
  std::uint64_t submitted_count_ = 0;
  std::atomic<std::uint64_t> collected_count_{0};
  // The operations of each line in flight. Not valid once the mailbox is closed.
  std::array<std::span<WordOperation>, kRingLineCount> pending_;
  std::array<MessageLine, kMaxBatchLineCount> request_lines_;
};

}  // namespace rackpool::native
