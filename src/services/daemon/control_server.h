// The daemon's side of the control socket. services/daemon/client.h describes the protocol.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <stop_token>

#include "services/daemon/channel.h"

namespace rackpool::daemon {

// One client, as its request's handler sees it. Thread-safe.
class Connection {
 public:
  explicit Connection(FileDescriptor socket) : socket_(std::move(socket)) {}

  // Is requested at most kHeartbeatInterval after the client has disconnected.
  [[nodiscard]] std::stop_token get_stop_token() const { return stop_source_.get_token(); }
  [[nodiscard]] bool is_disconnected() const;
  // Never blocks on a client that does not read: it drops the message instead.
  void send_progress(Message progress);
  // Sends a result or an error. A handler calls it only for an exchange before its last one.
  [[nodiscard]] Status send_reply(Result<Message> reply);
  // Makes the client repeat its request later, on a new connection.
  void send_busy();
  // Returns whether receive_request would not block, after waiting for at most `timeout`.
  [[nodiscard]] bool wait_for_request(Duration timeout) const;
  [[nodiscard]] Result<Message> receive_request();
  // Sends a heartbeat, and requests the stop token if the client has disconnected.
  void check_client();
  // Makes a daemon that is stopping notify the client, and wait briefly for the handler.
  void delay_shutdown() { delays_shutdown_.store(true); }
  // After `delay_shutdown`, sends an error, requests the stop token and returns true.
  bool announce_shutdown();

 private:
  FileDescriptor socket_;
  std::mutex send_mutex_;
  std::stop_source stop_source_;
  std::atomic<bool> delays_shutdown_{false};
};

// Runs on a thread of its own. A missing or mistyped request field may throw.
using Handler = std::function<Result<Message>(const Message& request, Connection& connection)>;
// By operation name.
using HandlerTable = std::map<std::string, Handler>;

// Serves on `listener`, one thread per connection, until `stop_descriptor` is readable. Handlers
// may still be running on return, so `handlers` must live until the process ends. No request
// is refused for lack of threads or descriptors: its client waits instead, without a connection.
void serve_control_socket(int listener, int stop_descriptor, const HandlerTable& handlers);

}  // namespace rackpool::daemon
