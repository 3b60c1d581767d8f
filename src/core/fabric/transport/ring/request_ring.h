// A node's end of one ring: requests that only it writes, and responses that only the executor
// writes.
//
// Response n shows that request n was consumed, so that both lines and the request's payload can be
// reused. Any thread collects the responses of all others, so a waiting thread that is preempted
// never blocks the ring.
//
// Other processes may be able to store into the ring: those whose rings share its 2 MiB page, and a
// revoked predecessor. The executor ignores a damaged request, so a late one is stored again.
#pragma once

#include <functional>

#include "core/fabric/transport/ring/doorbells.h"

namespace rackpool::ring {

// The executor stores the lines first. If it denies one of them, it executes no operation.
struct Request {
  // Each lies in the pool. They need RingKind::data.
  std::span<const LineWrite> writes;
  // Each offset lies in the pool.
  std::span<WordOperation> operations;
  // If false, only operations on the same word, or of one chain, keep their order.
  bool is_ordered = true;
};

struct RingOptions {
  // The first byte of a mapping of the pool file, in which the port's request area is writable.
  std::byte* file_memory;
  const RingLayout& layout;
  MemoryModel model;
  Runtime& runtime;
  Incarnation incarnation;
  // Bounds the time for which a thread runs or sleeps in one wait. Zero means no bound.
  Duration timeout;
  // Reads the port's line from the device.
  std::function<bool()> is_attached;
  // Called every few milliseconds by each thread whose response is late.
  std::function<void()> on_late_response = [] {};
};

// Thread-safe. Once a call has failed, every later one does, and each request that is not complete
// may or may not take effect.
class RequestRing {
 public:
  // Requests complete in the order of their tickets.
  enum class Ticket : std::uint64_t {};

  RequestRing(const RingOptions& options, RingKind kind);

  // Blocks only if the ring lacks space for `request`. Its lines and operations must stay valid
  // until the request is complete or a call has failed.
  [[nodiscard]] std::optional<Ticket> submit_request(Request request);
  // Stores the results of all requests up to `ticket`, if they have arrived, and returns whether
  // so.
  [[nodiscard]] bool poll_completion(Ticket ticket);
  [[nodiscard]] bool wait_for_completion(Ticket ticket);

 private:
  // A part of the ring, so that one thread's request leaves room for others.
  static constexpr std::size_t kMaxBatchLineCount = kDataRingLineCount / 2;

  struct PendingLine {
    RequestLine line;
    // The caller's bytes of each kWriteKind command.
    std::array<const std::byte*, kCommandsPerLine> payloads;
    // Null for a command without a result.
    std::array<std::uint64_t*, kCommandsPerLine> results;
    // `submitted_bytes_` after the line's commands.
    std::uint64_t payload_end;
  };

  // The next five need `mutex_`.
  // Sends as much of `request` as fits, and removes that from it. `first_write_position` counts the
  // bytes of its first write that have been sent.
  void write_batch(Request& request, std::size_t& first_write_position);
  // Copies a prefix of `write` to the payload ring, and returns its command, or nullopt if the ring
  // is full.
  [[nodiscard]] std::optional<WordOperation> write_payload(const LineWrite& write);
  void store_payload(std::uint64_t position, Bytes lines);
  void add_command(std::size_t index, const WordOperation& operation, bool is_ordered,
                   std::uint64_t* result, const std::byte* payload = nullptr);
  [[nodiscard]] PendingLine& get_pending_line(std::uint64_t sequence) {
    return pending_[sequence & (line_count_ - 1)];
  }

  [[nodiscard]] bool sleep_until_completion(Ticket ticket);
  // Stores the unanswered requests again. Returns false if one is damaged in private memory.
  [[nodiscard]] bool repeat_requests();
  [[nodiscard]] std::byte* get_request_line(std::uint64_t sequence) const {
    return options_.file_memory + options_.layout.get_request(id_, sequence);
  }
  [[nodiscard]] const std::byte* get_response_line(std::uint64_t sequence) const {
    return options_.file_memory + options_.layout.get_response(id_, sequence);
  }
  // Loads one word of the last response line of `ticket` from the cache, and does not verify it.
  [[nodiscard]] bool may_have_response(Ticket ticket) const {
    const std::uint64_t sequence = to_integer(ticket) - 1;
    return native::load_cached_word(get_response_line(sequence) + offsetof(Response, sequence)) ==
           sequence;
  }
  [[nodiscard]] std::optional<Response> load_response(std::uint64_t sequence) const;

  const RingOptions& options_;
  RingId id_;
  std::uint64_t line_count_ = get_line_count(id_.kind);
  std::byte* payload_ring_ = options_.file_memory + options_.layout.get_payload_ring(id_.node_id);
  Doorbells doorbells_{options_.file_memory, options_.layout};
  // As of the latest request.
  std::atomic<bool> was_executor_sleeping_{false};

  // Guards all changes of the fields below, and of the results that `pending_` points to.
  alignas(kLineBytes) Mutex mutex_;
  bool is_closed_ = false;
  std::uint64_t submitted_count_ = 0;
  std::atomic<std::uint64_t> collected_count_{0};
  // Positions in the payload ring, before they wrap.
  std::uint64_t submitted_bytes_ = 0;
  std::uint64_t collected_bytes_ = 0;
  // By line. Not valid once the ring is closed.
  std::vector<PendingLine> pending_ = std::vector<PendingLine>(line_count_);
  // Of the batch that is being encoded.
  std::array<RequestLine::CommandChecksums, kMaxBatchLineCount> batch_checksums_;
};

}  // namespace rackpool::ring
