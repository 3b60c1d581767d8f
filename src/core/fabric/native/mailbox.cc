#include "core/fabric/native/mailbox.h"

namespace rackpool::native {
namespace {

using namespace std::chrono_literals;

// A pool process answers within this time, even if it yields or polls 1,000 ports. In a virtual
// machine, a sleep and its wake-up cost about half as much processor time.
constexpr Duration kSpinDuration = 150us;
// Thousands of waiting threads must leave the processors to a pool process that is starting.
constexpr Duration kMaxSleepDuration = 50ms;

std::uint64_t count_request_lines(std::size_t operation_count) {
  return round_up(operation_count, kOperationsPerLine) / kOperationsPerLine;
}

}  // namespace

Mailbox::Mailbox(const Mapping& mapping, const MailboxLayout& layout, Runtime& runtime,
                 Incarnation incarnation, Duration timeout, std::function<bool()> is_attached)
    : mapping_(mapping),
      layout_(layout),
      runtime_(runtime),
      incarnation_(incarnation),
      timeout_(timeout > Duration::zero() ? timeout : Duration::max()),
      is_attached_(std::move(is_attached)) {}

bool Mailbox::execute(std::span<WordOperation> operations, bool is_ordered) {
  for (std::size_t first = 0; first < operations.size(); first += kMaxBatchOperationCount) {
    const std::size_t count = std::min(kMaxBatchOperationCount, operations.size() - first);
    if (execute_batch(operations.subspan(first, count), is_ordered)) continue;
    const std::scoped_lock lock(mutex_);
    is_closed_ = true;
    return false;
  }
  return true;
}

bool Mailbox::execute_batch(std::span<WordOperation> operations, bool is_ordered) {
  ++thread_round_trip_count;
  // Each repetition follows a wait in which other threads have filled the ring again.
  while (true) {
    std::unique_lock lock(mutex_);
    if (is_closed_) return false;
    const std::uint64_t end = submitted_count_ + count_request_lines(operations.size());
    bool has_space = end - collected_count_.load() <= kRingLineCount;
    if (RACKPOOL_MUTANT(overrun_request_ring)) has_space = true;
    if (has_space) write_requests(operations, is_ordered);
    lock.unlock();
    if (has_space) return wait_for_responses(end);
    if (!wait_for_responses(end - kRingLineCount)) return false;
  }
}

void Mailbox::write_requests(std::span<WordOperation> operations, bool is_ordered) {
  const ProtectionKeyScope scope(mapping_.protection_key);
  const std::uint64_t line_count = count_request_lines(operations.size());
  for (std::uint64_t line = 0; line < line_count; ++line) {
    const std::uint64_t sequence = submitted_count_ + line;
    const std::span part = operations.first(std::min(operations.size(), kOperationsPerLine));
    operations = operations.subspan(part.size());
    pending_[sequence % kRingLineCount] = part;
    Request request{Request::make_tag(incarnation_, sequence), {}};
    for (std::size_t index = 0; index < part.size(); ++index) {
      request.operations[index] = {.offset = to_integer(part[index].offset),
                                   .kind = to_integer(part[index].kind),
                                   .is_present = 1,
                                   .is_ordered = is_ordered && line + index != 0 ? 1U : 0U,
                                   .following_line_count = line_count - 1 - line,
                                   .operand = part[index].operand,
                                   .expected = part[index].expected};
    }
    request_lines_[line] = encode_message(request);
  }
  for (std::uint64_t line = 0; line < line_count; ++line) {
    stream_message(
        mapping_.for_stores + layout_.get_request(get_node_id(incarnation_), submitted_count_++),
        request_lines_[line]);
  }
  // Requests that stayed in this thread's buffers would hold back those of the next thread.
  fence_stores();
}

bool Mailbox::wait_for_responses(std::uint64_t end) {
  const TimePoint start = runtime_.get_time();
  while (true) {
    collect_responses(end);
    if (collected_count_.load() >= end) return true;
    const Duration elapsed = runtime_.get_time() - start;
    if (elapsed < kSpinDuration) continue;
    if (elapsed >= timeout_ || !is_attached_()) return false;
    runtime_.sleep_for(std::min(elapsed, kMaxSleepDuration));
  }
}

void Mailbox::collect_responses(std::uint64_t end) {
  if (!RACKPOOL_MUTANT(skip_response_flush))
    invalidate_range(get_response_line(end - 1), kLineBytes);
  if (!load_response(end - 1)) return;
  if (const std::uint64_t first = collected_count_.load(); first + 1 < end) {
    invalidate_lines([&] {
      for (auto sequence = first; sequence + 1 < end; ++sequence) {
        if (!RACKPOOL_MUTANT(flush_only_last_response)) flush_line(get_response_line(sequence));
      }
    });
    for (auto sequence = first; sequence + 1 < end; ++sequence) {
      __builtin_prefetch(get_response_line(sequence));
    }
  }
  const std::scoped_lock lock(mutex_);
  for (std::uint64_t sequence = collected_count_.load(); sequence < end && !is_closed_;) {
    const std::optional<Response> response = load_response(sequence);
    if (!response) return;
    const std::span<WordOperation> operations = pending_[sequence % kRingLineCount];
    for (std::size_t index = 0; index < operations.size(); ++index) {
      operations[index].result = response->results[index];
    }
    collected_count_.store(++sequence, std::memory_order_release);
  }
}

const std::byte* Mailbox::get_response_line(std::uint64_t sequence) const {
  return mapping_.for_loads + layout_.get_response(get_node_id(incarnation_), sequence);
}

std::optional<Response> Mailbox::load_response(std::uint64_t sequence) const {
  const auto response = load_cached_message<Response>(get_response_line(sequence));
  if (RACKPOOL_MUTANT(accept_predecessor_response) && response && response->sequence == sequence)
    return response;
  const bool is_own =
      response && response->sequence == sequence && response->incarnation == incarnation_;
  return is_own ? response : std::nullopt;
}

}  // namespace rackpool::native
