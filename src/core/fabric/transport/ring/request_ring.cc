#include "core/fabric/transport/ring/request_ring.h"

#include <thread>

#include "core/base/running_time.h"

namespace rackpool::ring {
namespace {

using namespace std::chrono_literals;

// An executor that polls across hosts answers within this time, even if it yields or polls 1,000
// ports. In a virtual machine, a sleep and its wake-up cost about half as much processor time.
constexpr Duration kIncoherentSpinDuration = 150us;
// On one host, a thread spins this long if the executor is awake. A lease thread has real-time
// priority, so a longer spin could keep an executor without that priority from its core.
constexpr Duration kCoherentSpinDuration = 20us;
// Any other thread then yields this long. A sleeping one costs the executor a wake-up, which delays
// the other responses until their threads sleep too.
constexpr Duration kYieldDuration = 500us;
constexpr int kPausesPerClockRead = 32;
// A response counts as late after this time, and again after each further interval.
constexpr Duration kLateResponseInterval = 10ms;
// A busy executor does not wake every waiter.
constexpr Duration kMinSleepDuration = 1ms;
// Thousands of polling threads must leave the processors to an executor that is starting.
constexpr Duration kMaxSleepDuration = 50ms;
// A longer payload uses non-temporal stores. An ordinary store first takes its line from the
// executor's cache, which limits a node to 1.6 GB/s, and to 1 GB/s with several threads.
constexpr std::size_t kMaxCachedPayloadBytes = 4096;

}  // namespace

RequestRing::RequestRing(const RingOptions& options, RingKind kind)
    : options_(options), id_{get_node_id(options.incarnation), kind} {}

std::optional<RequestRing::Ticket> RequestRing::submit_request(Request request) {
  for (std::size_t first_write_position = 0;;) {
    const std::size_t operation_count = request.operations.size();
    std::unique_lock lock(mutex_);
    if (is_closed_) return std::nullopt;
    const std::uint64_t first = submitted_count_;
    write_batch(request, first_write_position);
    const Ticket ticket{submitted_count_};
    const Ticket oldest{collected_count_.load() + 1};
    lock.unlock();
    const bool has_sent = to_integer(ticket) != first;
    if (has_sent && options_.model.is_coherent())
      was_executor_sleeping_.store(doorbells_.announce_request(id_), std::memory_order_relaxed);
    if (request.writes.empty() && request.operations.empty()) return ticket;
    if (!has_sent && !wait_for_completion(oldest)) return std::nullopt;
    // Another thread's commands between two batches would break the chain of ordered commands.
    if (request.is_ordered && request.operations.size() != operation_count &&
        !wait_for_completion(ticket)) {
      return std::nullopt;
    }
  }
}

void RequestRing::write_batch(Request& request, std::size_t& first_write_position) {
  std::uint64_t free_line_count = line_count_ - (submitted_count_ - collected_count_.load());
  if (RACKPOOL_MUTANT(overrun_request_ring)) free_line_count = line_count_;
  const std::size_t max_count = std::min(free_line_count, kMaxBatchLineCount) * kCommandsPerLine;
  std::size_t count = 0;
  for (const std::uint64_t end = submitted_bytes_ + kMaxWriteBytes;
       !request.writes.empty() && count < max_count && submitted_bytes_ < end;) {
    const LineWrite& write = request.writes.front();
    if (first_write_position == write.bytes.size()) {
      first_write_position = 0;
      request.writes = request.writes.subspan(1);
      continue;
    }
    const std::optional<WordOperation> command = write_payload(
        {write.offset + first_write_position, write.bytes.subspan(first_write_position)});
    if (!command) break;
    add_command(count++, *command, /*is_ordered=*/false, nullptr,
                &write.bytes[first_write_position]);
    first_write_position += std::bit_cast<PayloadRange>(command->operand).size;
  }
  if (request.writes.size() == 1 && first_write_position == request.writes.front().bytes.size())
    request.writes = {};
  if (request.writes.empty()) {
    const std::span operations =
        request.operations.first(std::min(request.operations.size(), max_count - count));
    request.operations = request.operations.subspan(operations.size());
    for (WordOperation& operation : operations) {
      const bool is_ordered =
          request.is_ordered || operation.kind == WordOperation::Kind::chained_compare_exchange;
      add_command(count++, operation, is_ordered && &operation != operations.data(),
                  &operation.result);
    }
  }

  const std::size_t line_count = round_up(count, kCommandsPerLine) / kCommandsPerLine;
  for (std::size_t index = 0; index < line_count; ++index) {
    RequestLine& line = get_pending_line(submitted_count_ + index).line;
    line.commands[0].following_line_count = line_count - 1 - index;
    line.checksum = line.compute_checksum(batch_checksums_[index]);
  }
  for (std::size_t index = 0; index < line_count; ++index) {
    const std::uint64_t sequence = submitted_count_++;
    store_line(options_.model, get_request_line(sequence), get_pending_line(sequence).line);
  }
  // Requests that stayed in this thread's buffers would hold back those of the next thread.
  if (line_count != 0) options_.model.fence_stores();
}

std::optional<WordOperation> RequestRing::write_payload(const LineWrite& write) {
  std::uint64_t free_bytes = kPayloadRingBytes - (submitted_bytes_ - collected_bytes_);
  if (RACKPOOL_MUTANT(overrun_payload_ring)) free_bytes = kPayloadRingBytes;
  const std::uint64_t position = submitted_bytes_ % kPayloadRingBytes;
  const Bytes lines = write.bytes.first(
      std::min({write.bytes.size(), free_bytes, kPayloadRingBytes - position, kMaxWriteBytes}));
  if (lines.empty()) return std::nullopt;
  const std::uint64_t hash = hash_bytes(lines);
  store_payload(position, lines);
  submitted_bytes_ += lines.size();
  const PayloadRange range{static_cast<std::uint32_t>(position),
                           static_cast<std::uint32_t>(lines.size())};
  return WordOperation{kWriteKind, write.offset, std::bit_cast<std::uint64_t>(range), hash};
}

void RequestRing::store_payload(std::uint64_t position, Bytes lines) {
  if (options_.model.is_coherent() && lines.size() > kMaxCachedPayloadBytes) {
    native::stream_lines(payload_ring_ + position, lines);
    native::fence_stores();
  } else {
    options_.model.store_lines(payload_ring_ + position, lines);
  }
}

void RequestRing::add_command(std::size_t index, const WordOperation& operation, bool is_ordered,
                              std::uint64_t* result, const std::byte* payload) {
  const std::size_t line_index = index / kCommandsPerLine;
  const std::size_t position = index % kCommandsPerLine;
  const std::uint64_t sequence = submitted_count_ + line_index;
  PendingLine& pending = get_pending_line(sequence);
  if (position == 0) {
    pending = {};
    pending.line.tag = RequestLine::make_tag(options_.incarnation, sequence);
    batch_checksums_[line_index] = {};
  }
  pending.line.commands[position] = {.offset = to_integer(operation.offset),
                                     .kind = to_integer(operation.kind),
                                     .is_present = 1,
                                     .is_ordered = is_ordered ? 1U : 0U,
                                     .following_line_count = 0,
                                     .operand = operation.operand,
                                     .expected = operation.expected};
  batch_checksums_[line_index][position] = operation.checksum;
  pending.payloads[position] = payload;
  pending.results[position] = result;
  pending.payload_end = submitted_bytes_;
}

bool RequestRing::poll_completion(Ticket ticket) {
  const std::uint64_t end = to_integer(ticket);
  if (collected_count_.load() >= end) return true;
  if (!RACKPOOL_MUTANT(skip_response_flush))
    options_.model.invalidate_range(get_response_line(end - 1), kLineBytes);
  if (!may_have_response(ticket)) return false;
  if (const std::uint64_t first = collected_count_.load(); first + 1 < end) {
    const auto flush_earlier_lines = [&] {
      for (auto sequence = first; sequence + 1 < end; ++sequence) {
        if (!RACKPOOL_MUTANT(flush_only_last_response))
          native::flush_line(get_response_line(sequence));
      }
    };
    if (!options_.model.is_coherent()) native::invalidate_lines(flush_earlier_lines);
    for (auto sequence = first; sequence + 1 < end; ++sequence) {
      __builtin_prefetch(get_response_line(sequence));
    }
  }
  const std::scoped_lock lock(mutex_);
  for (std::uint64_t sequence = collected_count_.load(); sequence < end;) {
    const std::optional<Response> response = load_response(sequence);
    if (!response || is_closed_) return false;
    const PendingLine& pending = get_pending_line(sequence);
    for (std::size_t index = 0; index < kCommandsPerLine; ++index) {
      if (pending.results[index] != nullptr) *pending.results[index] = response->results[index];
    }
    collected_bytes_ = pending.payload_end;
    collected_count_.store(++sequence, std::memory_order_release);
  }
  return true;
}

bool RequestRing::wait_for_completion(Ticket ticket) {
  Duration spin_duration = kIncoherentSpinDuration;
  Duration yield_duration{};
  if (options_.model.is_coherent()) {
    spin_duration = was_executor_sleeping_.load() ? Duration::zero() : kCoherentSpinDuration;
    if (id_.kind == RingKind::data) yield_duration = kYieldDuration;
  }
  const TimePoint spin_end = options_.runtime.get_time() + spin_duration;
  bool is_complete = false;
  while (!(is_complete = poll_completion(ticket))) {
    const TimePoint now = options_.runtime.get_time();
    if (now >= spin_end + yield_duration) break;
    if (now >= spin_end) {
      std::this_thread::yield();
      continue;
    }
    // A thread that only pauses and loads leaves its core to the core's other thread.
    const int pause_count = options_.model.is_coherent() ? kPausesPerClockRead : 1;
    for (int count = 0; count < pause_count && !may_have_response(ticket); ++count)
      __builtin_ia32_pause();
  }
  if (!is_complete) is_complete = sleep_until_completion(ticket);
  if (is_complete) return true;
  const std::scoped_lock lock(mutex_);
  is_closed_ = true;
  return false;
}

bool RequestRing::sleep_until_completion(Ticket ticket) {
  Runtime& runtime = options_.runtime;
  const auto is_complete = [&] { return poll_completion(ticket); };
  RunningTime waited(runtime);
  for (Duration late_time = kLateResponseInterval; !is_complete(); waited.advance()) {
    const Duration elapsed = waited.get_duration();
    if (!options_.is_attached()) return false;
    if (options_.timeout > Duration::zero() && elapsed >= options_.timeout) return false;
    if (elapsed >= late_time) {
      late_time = elapsed + kLateResponseInterval;
      if (!repeat_requests()) return false;
      if (options_.model.is_coherent() && !doorbells_.announce_request(id_))
        doorbells_.wake_executor();
      options_.on_late_response();
    }
    if (options_.model.is_coherent()) {
      doorbells_.wait_for_response(id_, std::min(kMinSleepDuration + elapsed, kMaxSleepDuration),
                                   is_complete);
    } else {
      runtime.sleep_for(std::min(kIncoherentSpinDuration + elapsed, kMaxSleepDuration));
    }
  }
  return true;
}

// Another host's store may not show in this host's cache, so the ring is not compared first.
bool RequestRing::repeat_requests() {
  const std::scoped_lock lock(mutex_);
  if (is_closed_) return false;
  [[maybe_unused]] const IgnoredRaceScope ignored_races;
  for (std::uint64_t sequence = collected_count_.load(); sequence < submitted_count_; ++sequence) {
    const PendingLine& pending = get_pending_line(sequence);
    if (!pending.line.is_valid(RequestLine::make_tag(options_.incarnation, sequence))) return false;
    for (std::size_t index = 0; index < kCommandsPerLine; ++index) {
      const Command& command = pending.line.commands[index];
      if (command.kind != to_integer(kWriteKind)) continue;
      const auto [position, size] = std::bit_cast<PayloadRange>(command.operand);
      if (const Bytes lines{pending.payloads[index], size}; hash_bytes(lines) == command.expected) {
        store_payload(position, lines);
      } else if (hash_bytes({payload_ring_ + position, size}) != command.expected) {
        return false;
      }
    }
    store_line(options_.model, get_request_line(sequence), pending.line);
  }
  options_.model.fence_stores();
  return true;
}

std::optional<Response> RequestRing::load_response(std::uint64_t sequence) const {
  const auto response = load_cached_message<Response>(get_response_line(sequence));
  if (RACKPOOL_MUTANT(accept_predecessor_response) && response && response->sequence == sequence)
    return response;
  const bool is_own =
      response && response->sequence == sequence && response->incarnation == options_.incarnation;
  return is_own ? response : std::nullopt;
}

}  // namespace rackpool::ring
