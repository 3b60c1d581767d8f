#include "services/gateway/connection.h"

#include <sys/epoll.h>

namespace rackpool::gateway {
namespace {

using namespace std::chrono_literals;

constexpr Duration kAuthenticationTimeout = 10s;
// A request must be complete after this time, plus that which its bytes take at the minimum rate.
constexpr Duration kStallTimeout = 5s;
constexpr std::size_t kMinBytesPerSecond = 128 << 10;
constexpr std::size_t kLargeReceiveBytes = 64 << 10;
// Larger buffers are freed once they are empty, so that the next command has the tenant's share.
constexpr std::size_t kMaxIdleBufferBytes = 8 << 20;

}  // namespace

// Input that could be executed is not read ahead, so that the sender's socket holds its backlog.
bool Connection::accepts_input() const {
  if (has_input_ended_) return false;
  if (client_.is_closing || !client_.has_request) return true;
  return client_.is_authenticated() && client_.is_paused() &&
         client_.input.get_size() < Client::kMaxBacklogBytes;
}

std::uint32_t Connection::get_awaited_events() const {
  // A client that is merely waiting for its turn keeps its events, which saves two system calls.
  // Those of thousands of unauthenticated clients would delay the listeners' events.
  const bool awaits_input =
      accepts_input() || (!has_input_ended_ && !client_.is_paused() && client_.is_authenticated());
  const bool awaits_output =
      client_.output.get_size() != 0 || stream_.is_receive_blocked_by_output();
  return (awaits_input ? std::uint32_t{EPOLLIN} : 0) |
         (awaits_output ? std::uint32_t{EPOLLOUT} : 0);
}

std::size_t Connection::receive_requests(std::uint32_t events) {
  if (!accepts_input() || (events == EPOLLOUT && !stream_.is_receive_blocked_by_output())) return 0;
  ByteQueue& input = client_.input;
  if (client_.is_closing) input.truncate(0);
  // The queue moves its bytes to make room, so a long one is extended in proportion.
  const MutableBytes space = input.reserve(std::max(
      has_filled_space_ ? kLargeReceiveBytes : Stream::kMinReceiveBytes, input.get_size() / 8));
  const std::optional<std::size_t> size = stream_.receive_bytes(space);
  client_.stream_bytes = stream_.estimate_buffer_bytes();
  has_input_ended_ = !size;
  has_filled_space_ = size == space.size();
  if (!size || *size == 0) return 0;
  input.commit(*size);
  client_.has_request = true;
  client_.receive_time =
      client_.is_authenticated() ? TimePoint::max() : std::chrono::steady_clock::now();
  return *size;
}

// Closing a socket with unread input would reset the connection, and could destroy the last reply.
std::size_t Connection::send_replies() {
  ByteQueue& output = client_.output;
  std::optional<std::size_t> size = 0;
  if (output.get_size() != 0) size = stream_.send_bytes(output.get_bytes());
  output.consume(size.value_or(0));
  sent_bytes_ += size.value_or(0);
  client_.is_closing |= has_input_ended_ && !client_.has_request;
  if (client_.is_closing && output.get_size() == 0) [[unlikely]] {
    if (!std::exchange(has_output_ended_, true)) stream_.end_output();
    is_finished_ |= has_input_ended_;
  }
  is_finished_ |= !size;
  if (client_.buffer_charge.get_amount() > kMaxIdleBufferBytes) shrink_buffers();
  client_.update_buffer_charge();
  return size.value_or(0);
}

// The client has sent part of a request, does not close its side, or neither side can send.
bool Connection::is_stalled() const {
  if (client_.is_closing) return true;
  if (client_.has_request) return client_.is_paused() && !accepts_input();
  return client_.input.get_size() != 0 || !client_.remainder.is_empty();
}

bool Connection::run_sweep() {
  shrink_buffers();
  const std::uint64_t progress = sent_bytes_ + client_.request_count;
  const bool has_progress = std::exchange(swept_progress_, progress) != progress;
  const bool is_request_incomplete = !client_.is_closing && !client_.has_request;
  if (has_progress || !is_stalled()) {
    stalled_sweep_count_ = 0;
  } else if (!is_request_incomplete || !stream_.has_unread_bytes()) {
    // Otherwise the client is waiting for the event loop.
    ++stalled_sweep_count_;
  }
  const Duration transfer_time =
      1s * (is_request_incomplete ? client_.input.get_size() / kMinBytesPerSecond : 0);
  if (!client_.is_authenticated() &&
      ++unauthenticated_sweep_count_ * kSweepInterval > kAuthenticationTimeout) {
    abort_with_error("NOAUTH timeout: the connection did not authenticate within 10 s");
  } else if (stalled_sweep_count_ * kSweepInterval > kStallTimeout + transfer_time) {
    abort_with_error("ERR Protocol error: timeout in an incomplete request");
  }
  return !is_finished_;
}

void Connection::shrink_buffers() {
  for (ByteQueue* queue : {&client_.input, &client_.output}) {
    if (queue->get_size() > std::min(queue->get_capacity() / 4, Stream::kMinReceiveBytes)) continue;
    const ByteQueue previous = std::exchange(*queue, {});
    queue->append(previous.get_bytes());
  }
  client_.update_buffer_charge();
}

void Connection::abort_with_error(std::string_view error) {
  if (!client_.is_closing && client_.output.get_size() == 0) {
    client_.close_with_error(error);
    send_replies();
  }
  client_.is_closing = true;
  is_finished_ = true;
}

}  // namespace rackpool::gateway
