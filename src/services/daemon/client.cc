#include "services/daemon/client.h"

#include "core/base/backoff.h"
#include "core/base/checked_optional.h"
#include "core/base/errors.h"
#include "core/base/units.h"

namespace rackpool::daemon {

std::string describe_node(NodeId node_id) {
  return concatenate("node ", static_cast<std::uint32_t>(node_id));
}

tl::unexpected<Error> make_unknown_node_error(NodeId node_id, std::uint32_t node_count) {
  return make_error(ErrorCode::invalid_argument,
                    concatenate("unknown ", describe_node(node_id), ": the rack has nodes 0 to ",
                                node_count - 1));
}

Status check_node_exists(const RackLayout& rack, NodeId node_id) {
  if (::access(rack.get_node(node_id).get_lock_file().c_str(), F_OK) == 0) return {};
  if (errno == EACCES) return make_system_error(rack.get_nodes_directory().native());
  if (::access(rack.get_marker_file().c_str(), F_OK) != 0) {
    return make_error(ErrorCode::unavailable,
                      concatenate("no rack is up in ", rack.directory.native(),
                                  "; start one with 'rackpool up'"));
  }
  return make_error(ErrorCode::invalid_argument,
                    concatenate("unknown ", describe_node(node_id), ": the rack in ",
                                rack.directory.native(), " has no such node on this machine"));
}

Result<Client> Client::connect_to_node(const RackLayout& rack, NodeId node_id) {
  RACKPOOL_TRY(check_node_exists(rack, node_id));
  Client client(rack.get_node(node_id).get_control_socket(), node_id);
  RACKPOOL_TRY(client.open_connection());
  return client;
}

Status Client::open_connection() {
  auto socket = connect_to_socket(socket_path_, kSilenceTimeout);
  if (!socket) {
    return make_error(
        ErrorCode::unavailable,
        concatenate(describe_node(node_id_), " is unavailable: ", socket.error().message));
  }
  socket_ = std::move(*socket);
  RACKPOOL_TRY(receive_result_if_ready());
  return {};
}

tl::unexpected<Error> Client::describe_failure(const Error& error) const {
  if (error.code == ErrorCode::invalid_argument) return tl::unexpected(error);
  const std::string cause =
      error.code == ErrorCode::timeout
          ? concatenate("it has not responded for ", format_duration(kSilenceTimeout))
          : error.describe();
  return make_error(ErrorCode::unavailable,
                    concatenate(describe_node(node_id_), " is unavailable: ", cause));
}

Result<std::optional<Message>> Client::receive_result_if_ready(
    const ProgressCallback& on_progress) {
  Result<std::optional<Message>> frame = receive_frame(socket_.get());
  if (!frame) return describe_failure(frame.error());
  if (!frame->has_value()) return std::nullopt;
  Message& message = get_checked(*frame);
  if (message.contains("error")) return make_error(message["error"], message["message"]);
  if (message.contains("result")) return std::make_optional(std::move(message["result"]));
  if (message.contains("busy")) {
    socket_ = {};
  } else if (on_progress) {
    on_progress(message["progress"]);
  }
  return std::nullopt;
}

Status Client::start_request(const Message& request) {
  const Status sent = send_message(socket_.get(), request);
  // A daemon that has closed the connection may have replied before that.
  if (sent || has_error(sent, ErrorCode::unavailable)) return {};
  return describe_failure(sent.error());
}

Result<Message> Client::send_request(Message request, const ProgressCallback& on_progress) {
  Runtime& runtime = get_system_runtime();
  const TimePoint deadline = add_saturating(
      runtime.get_time(), Duration(request.value("timeout_ns", Duration::max().count())));
  Backoff backoff(runtime, std::chrono::milliseconds(10), std::chrono::seconds(1));
  while (true) {
    RACKPOOL_TRY(start_request(request));
    while (socket_) {
      RACKPOOL_ASSIGN(reply, receive_result_if_ready(on_progress));
      if (reply.has_value()) return std::move(*reply);
    }
    if (runtime.get_time() >= deadline) {
      return make_error(ErrorCode::timeout,
                        concatenate(describe_node(node_id_),
                                    " was busy with similar requests until the timeout"));
    }
    runtime.sleep_for(std::min(backoff.get_next_delay(), deadline - runtime.get_time()));
    request["timeout_ns"] = std::max(deadline - runtime.get_time(), Duration{}).count();
    RACKPOOL_TRY(open_connection());
  }
}

Result<Message> call_node(const RackLayout& rack, NodeId node_id, const Message& request,
                          const ProgressCallback& on_progress) {
  RACKPOOL_ASSIGN(client, Client::connect_to_node(rack, node_id));
  return client.send_request(request, on_progress);
}

}  // namespace rackpool::daemon
