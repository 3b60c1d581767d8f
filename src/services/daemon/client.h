// The client side of a node's control socket.
//
// The daemon first sends a heartbeat on each connection. The client then sends one request,
// {"operation": NAME, ...}, and receives any number of {"progress": ...} messages followed by
// {"result": ...} or {"error": CODE, "message": TEXT}. Heartbeats continue while the request runs,
// so a slow request has no timeout but a silent daemon does. A daemon that has no slot for the
// request answers {"busy": true} and closes the connection, and the client tries again later.
#pragma once

#include <functional>

#include "services/daemon/channel.h"
#include "services/daemon/layout.h"

namespace rackpool::daemon {

// The reply to `get_join_state`. It describes the daemon's first join, and so stays `joined`.
enum class JoinState { joining, pool_unreachable, joined };

inline constexpr Duration kHeartbeatInterval = std::chrono::milliseconds(250);
inline constexpr Duration kSilenceTimeout = std::chrono::seconds(5);

using ProgressCallback = std::function<void(const Message&)>;

// Every call fails with `unavailable` if the daemon is dead, or silent for kSilenceTimeout.
class Client {
 public:
  // Returns after the first heartbeat, so that a paused daemon never finds a stale request when
  // it resumes. Fails with `invalid_argument` if the rack has no such node.
  [[nodiscard]] static Result<Client> connect_to_node(const RackLayout& rack, NodeId node_id);

  // Sends `request` and returns its result. While the daemon is busy it waits, until the request's
  // field "timeout_ns" expires if it has one.
  [[nodiscard]] Result<Message> send_request(Message request,
                                             const ProgressCallback& on_progress = {});

  // Sends `request` without waiting for its result.
  [[nodiscard]] Status start_request(const Message& request);
  // For poll(2). When it is readable, call receive_result_if_ready.
  [[nodiscard]] int get_descriptor() const { return socket_.get(); }
  // Receives one frame. Returns nullopt unless that is the request's result or error.
  [[nodiscard]] Result<std::optional<Message>> receive_result_if_ready(
      const ProgressCallback& on_progress = {});

 private:
  Client(std::filesystem::path socket_path, NodeId node_id)
      : socket_path_(std::move(socket_path)), node_id_(node_id) {}
  [[nodiscard]] Status open_connection();
  [[nodiscard]] tl::unexpected<Error> describe_failure(const Error& error) const;

  std::filesystem::path socket_path_;
  // Closed after a reply of "busy".
  FileDescriptor socket_;
  NodeId node_id_;
};

// Returns "node N".
[[nodiscard]] std::string describe_node(NodeId node_id);
[[nodiscard]] tl::unexpected<Error> make_unknown_node_error(NodeId node_id,
                                                            std::uint32_t node_count);

// Fails with `unavailable` if there is no rack, and `invalid_argument` if it has no such node.
[[nodiscard]] Status check_node_exists(const RackLayout& rack, NodeId node_id);

// Connects, sends one request and returns its result.
[[nodiscard]] Result<Message> call_node(const RackLayout& rack, NodeId node_id,
                                        const Message& request,
                                        const ProgressCallback& on_progress = {});

}  // namespace rackpool::daemon
