#include "core/fabric/transport/tcp/device_connection.h"

#include <sys/socket.h>

#include <algorithm>

namespace rackpool::tcp {

using shard::Call;

DeviceConnection::DeviceConnection(MessageKind kind, TaggedStream stream,
                                   std::atomic<bool>& was_access_denied)
    : kind_(kind),
      was_access_denied_(was_access_denied),
      is_established_(stream.stream && stream.stream->is_established()),
      stream_(std::move(stream.stream)),
      first_tag_(stream.first_tag) {}

bool DeviceConnection::provide_stream(std::unique_lock<Mutex>& lock, const Connector& connect) {
  if (stream_ && pending_count_ == 0) {
    // The responses to cancelled calls may be waiting.
    const auto is_stalled = [&] { return stream_->is_stalled(get_system_runtime().get_time()); };
    while (is_stalled() && stream_->receive_message()) {
    }
    if (is_stalled()) stream_->abort_connection();
    update_state();
  }
  if (!stream_ && !is_closed_) {
    // The resolution of a name may block.
    lock.unlock();
    std::unique_ptr<MessageStream> stream = connect();
    lock.lock();
    if (!stream_ && !is_closed_) stream_ = std::move(stream);
  }
  return !is_closed_;
}

void DeviceConnection::start_calls(std::span<Call* const> calls, const Connector& connect) {
  std::unique_lock lock(mutex_);
  const bool is_open = provide_stream(lock, connect);
  use_count_.fetch_sub(1);
  if (!is_open) return void(std::ranges::for_each(calls, &Call::set_failed));
  start_time_.reset();
  if (pending_count_ == 0 && stream_->is_established())
    start_time_ = get_system_runtime().get_time();
  for (Call* const call : calls) {
    calls_.push_back(call);
    call->transport_word = std::bit_cast<std::uint64_t>(this);
    ++pending_count_;
    use_count_.fetch_add(1);
    try {
      stream_->queue_message(kind_, first_tag_ + calls_.size() - 1, call->request, call->payload);
    } catch (...) {
      // The next message would follow a part of this one.
      stream_->abort_connection();
      update_state();
      throw;
    }
  }
  stream_->send_queued();
  update_state();
}

void DeviceConnection::cancel_call(Call& call) {
  const std::scoped_lock lock(mutex_);
  const auto position = std::ranges::find(calls_, &call);
  if (position == calls_.end()) return;
  remove_call(*position);
  call.transport_word = 0;
  update_state();
}

void DeviceConnection::advance_handshake(const Connector& connect) {
  std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || pending_count_ != 0 || !provide_stream(lock, connect) || pending_count_ != 0) return;
  stream_->send_queued();
  std::ignore = stream_->receive_message();
  update_state();
}

std::optional<pollfd> DeviceConnection::try_begin_poll(const Call& call) {
  const std::scoped_lock lock(mutex_);
  if (!call.is_pending() || std::exchange(is_polled_, true)) return std::nullopt;
  return stream_->get_poll_request();
}

std::optional<Duration> DeviceConnection::end_poll(bool has_events, TimePoint now) {
  std::unique_lock lock(mutex_);
  is_polled_ = false;
  std::optional<Duration> round_trip;
  if (pending_count_ != 0) {
    if (has_events) exchange_messages();
    if (pending_count_ == 0 && start_time_) round_trip = now - *start_time_;
    if (stream_->is_stalled(now)) stream_->abort_connection();
    update_state();
  }
  lock.unlock();
  poll_end_event_.notify_all();
  return round_trip;
}

void DeviceConnection::receive_responses() {
  const std::scoped_lock lock(mutex_);
  if (!is_polled_ || pending_count_ == 0) return;
  exchange_messages();
  update_state();
  poll_end_event_.notify_all();
}

void DeviceConnection::close(TaggedStream* spare) {
  const std::scoped_lock lock(mutex_);
  is_closed_ = true;
  if (!stream_) return;
  if (spare != nullptr && !spare->stream && pending_count_ == 0 && !is_polled_) {
    *spare = {std::move(stream_), first_tag_};
  } else {
    // Its thread, or the next one, then finds that it has failed.
    ::shutdown(stream_->get_descriptor(), SHUT_RDWR);
  }
}

void DeviceConnection::exchange_messages() {
  stream_->send_queued();
  while (pending_count_ != 0) {
    const std::optional<Message> response = stream_->receive_message();
    if (!response) return;
    const std::uint64_t index = response->header.tag - first_tag_;
    if (index >= calls_.size() || calls_[index] == nullptr) continue;
    calls_[index]->set_response(response->bytes);
    remove_call(calls_[index]);
  }
}

void DeviceConnection::remove_call(Call*& entry) {
  entry = nullptr;
  --pending_count_;
  use_count_.fetch_sub(1);
}

void DeviceConnection::update_state() {
  if (stream_->has_failed()) {
    if (stream_->describe_failure().code == ErrorCode::access_denied)
      was_access_denied_.store(true);
    for (Call*& call : calls_) {
      if (call == nullptr) continue;
      call->set_failed();
      remove_call(call);
    }
    stream_.reset();
    poll_end_event_.notify_all();
  }
  const auto first_pending = std::ranges::find_if(calls_, std::identity());
  first_tag_ += first_pending - calls_.begin();
  calls_.erase(calls_.begin(), first_pending);
  is_established_.store(stream_ && stream_->is_established(), std::memory_order_relaxed);
}

}  // namespace rackpool::tcp
