// A node's connection to one device, on which any number of threads have pending calls. One of them
// at a time polls the socket, and delivers the responses of all.
#pragma once

#include "core/fabric/shard/channel.h"
#include "core/fabric/transport/tcp/message_stream.h"

namespace rackpool::tcp {

struct TaggedStream {
  // Null while there is no socket.
  std::unique_ptr<MessageStream> stream;
  // A response with an earlier tag is that of a cancelled call.
  std::uint64_t first_tag = 0;
};

// Thread-safe. A failure ends the pending calls, and the next call connects again.
class DeviceConnection {
 public:
  using Connector = std::function<std::unique_ptr<MessageStream>()>;

  // Sets `was_access_denied`, which must outlive it, if either side rejects a certificate.
  DeviceConnection(MessageKind kind, TaggedStream stream, std::atomic<bool>& was_access_denied);

  [[nodiscard]] MessageKind get_kind() const { return kind_; }
  [[nodiscard]] bool is_established() const { return is_established_.load(); }
  // Reservations and pending calls.
  [[nodiscard]] std::size_t get_use_count() const { return use_count_.load(); }
  // The reservation lasts until the caller's `start_calls`.
  DeviceConnection& reserve() {
    use_count_.fetch_add(1);
    return *this;
  }

  // Stores this object's address in each `transport_word`.
  void start_calls(std::span<shard::Call* const> calls, const Connector& connect);
  void cancel_call(shard::Call& call);
  // Connects if necessary, and waits for neither the device nor another thread.
  void advance_handshake(const Connector& connect);

  // Returns nullopt if `call` has ended, or another thread polls. Otherwise `end_poll` must follow.
  [[nodiscard]] std::optional<pollfd> try_begin_poll(const shard::Call& call);
  // Returns the duration of a round trip without a handshake, if it has ended the last pending
  // call.
  [[nodiscard]] std::optional<Duration> end_poll(bool has_events, TimePoint now);
  // Notified whenever the calls of a thread that does not poll may have ended.
  [[nodiscard]] EventCount& get_poll_end_event() { return poll_end_event_; }
  // Delivers the responses that have arrived, even if another thread polls.
  void receive_responses();

  // Fails all pending and later calls. An unused socket moves to `spare` if that has none.
  void close(TaggedStream* spare);

 private:
  // The caller of the following holds `mutex_`.

  // Returns whether the connection has a socket, which it lacks only after `close`.
  bool provide_stream(std::unique_lock<Mutex>& lock, const Connector& connect);
  void exchange_messages();
  // `entry` is an element of `calls_`.
  void remove_call(shard::Call*& entry);
  // Follows each use of `stream_`, and discards it if it has failed.
  void update_state();

  const MessageKind kind_;
  std::atomic<bool>& was_access_denied_;
  std::atomic<bool> is_established_;
  std::atomic<std::size_t> use_count_{0};
  EventCount poll_end_event_{get_system_runtime()};

  Mutex mutex_;
  std::unique_ptr<MessageStream> stream_;
  std::uint64_t first_tag_;
  // The call with the tag `first_tag_ + i`, or null once it has ended. The first is pending.
  std::vector<shard::Call*> calls_;
  std::size_t pending_count_ = 0;
  // Of the pending calls, if one thread has started all of them on an established connection.
  std::optional<TimePoint> start_time_;
  bool is_polled_ = false;
  bool is_closed_ = false;
};

}  // namespace rackpool::tcp
