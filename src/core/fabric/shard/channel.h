// What a transport implements on a node of a pool of several devices. It moves opaque messages, and
// knows no shards, terms or retries.
#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "core/base/runtime.h"
#include "core/fabric/shard/messages.h"

namespace rackpool::shard {

// A call should never queue behind one of a later lane.
enum class Lane : std::uint8_t { lease, words, pages };

// One request and its response. The link owns it.
struct Call {
  enum class State : std::uint8_t { idle, pending, answered, failed };

  DeviceId device{};
  Lane lane = Lane::words;
  // The message is `request`, which starts with a RequestHeader, and then each part of `payload`.
  Bytes request;
  std::span<const Bytes> payload;
  // The transport's own, while the call is pending.
  std::uint64_t transport_word = 0;

  // The link sets `pending` before Channel::start. The transport then calls at most one of these
  // two, from any thread. The link may destroy the call as soon as either has changed `state`.
  void set_response(Bytes response);
  // The connection has failed, so the device may or may not execute the request.
  void set_failed() { state.store(State::failed, std::memory_order_release); }
  [[nodiscard]] bool is_pending() const {
    return state.load(std::memory_order_acquire) == State::pending;
  }

  std::atomic<State> state{State::idle};
  ResponseHeader header;
  // The body of a successful response is scattered over `outputs`, if there are any. Every other
  // body is stored in `body`.
  std::span<const MutableBytes> outputs;
  std::vector<std::byte> body;
};

// One link's connections to all devices. Thread-safe.
//
// It may delay, reorder or repeat requests, and may combine those of all threads for one device and
// lane. It fails each call whose request or response it loses. It connects on demand and again
// after a failure, and blocks no call for one device on another device.
class Channel {
 public:
  virtual ~Channel() = default;

  // Sends the requests, and waits for no device. The caller then calls `wait` or `cancel`.
  virtual void start(std::span<Call* const> calls) = 0;
  // Returns when none of `calls` is pending, or after `timeout`. The calling thread has started
  // them all, on one or several lanes. It may receive the responses of other threads meanwhile.
  // With a `timeout` of zero, it delivers the responses that have arrived.
  virtual void wait(std::span<Call* const> calls, Duration timeout) = 0;
  // On return, the transport no longer accesses `calls`, of which any may have ended already.
  virtual void cancel(std::span<Call* const> calls) = 0;
  // Closes all connections, and fails all pending and later calls. Only this may close a working
  // connection of the lease lane, because the device then detaches the port.
  virtual void close() = 0;

  // See Link for these four.
  virtual void register_thread() {}
  virtual void reserve_lease_channel() {}
  virtual void wait_for_admission(Duration /*timeout*/) {}
  [[nodiscard]] virtual Duration get_renewal_cost() const { return std::chrono::microseconds(100); }
};

// Returns a new channel. `node_count` is that of AttachOptions. Thread-safe.
using ChannelFactory = std::function<std::unique_ptr<Channel>(std::uint64_t node_count)>;

}  // namespace rackpool::shard
