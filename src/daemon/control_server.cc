#include "daemon/control_server.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <array>
#include <thread>

#include "base/errors.h"
#include "daemon/client.h"

namespace rackpool::daemon {
namespace {

// Each request may use a session, and the mount and the image store need the remaining ones.
constexpr std::size_t kMaxConnectionCount = 768;

Result<Message> dispatch_request(Connection& connection, const HandlerTable& handlers) try {
  RACKPOOL_ASSIGN(request, connection.receive_request());
  // The client has disconnected, so the request must not take effect.
  if (connection.is_disconnected()) return make_error(ErrorCode::unavailable);
  const std::string operation = request.at("operation");
  const auto handler = handlers.find(operation);
  if (handler == handlers.end()) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate("the node does not support the operation '", operation, "'"));
  }
  Result<Message> reply = handler->second(request, connection);
  spdlog::debug("{}: {}", operation, reply ? "ok" : to_string(reply.error().code));
  return reply;
} catch (const Message::exception& error) {
  return make_error(ErrorCode::invalid_argument, concatenate("malformed request: ", error.what()));
} catch (const std::exception& error) {
  return make_error(ErrorCode::io_error, error.what());
}

Status start_connection_thread(const std::shared_ptr<Connection>& connection,
                               const HandlerTable& handlers) try {
  std::thread([connection, &handlers] {
    ::pthread_setname_np(::pthread_self(), "control");
    connection->check_client();
    std::ignore = connection->send_reply(dispatch_request(*connection, handlers));
  }).detach();
  return {};
} catch (const std::system_error& error) {
  return make_error(ErrorCode::unavailable,
                    concatenate("the node cannot start a thread: ", error.what()));
}

void accept_connection(int listener, std::vector<std::weak_ptr<Connection>>& connections,
                       const HandlerTable& handlers) {
  FileDescriptor socket(::accept4(listener, nullptr, nullptr, SOCK_CLOEXEC));
  if (!socket) {
    spdlog::warn(make_system_error("cannot accept a control connection").value().message);
    std::this_thread::sleep_for(kHeartbeatInterval);
    return;
  }
  const auto connection = std::make_shared<Connection>(std::move(socket));
  const Status status =
      connections.size() < kMaxConnectionCount
          ? start_connection_thread(connection, handlers)
          : make_error(ErrorCode::unavailable,
                       concatenate("the node already serves ", kMaxConnectionCount, " commands"));
  if (status) {
    connections.push_back(connection);
  } else {
    std::ignore = connection->send_reply(tl::unexpected(status.error()));
  }
}

}  // namespace

bool Connection::is_disconnected() const { return wait_for_events(socket_.get(), POLLRDHUP, {}); }

bool Connection::wait_for_request(Duration timeout) const {
  return wait_for_events(socket_.get(), POLLIN, timeout);
}

void Connection::send_progress(Message progress) {
  const std::lock_guard lock(send_mutex_);
  if (!wait_for_events(socket_.get(), POLLOUT, {})) return;
  std::ignore = send_message(socket_.get(), {{"progress", std::move(progress)}});
}

Status Connection::send_reply(Result<Message> reply) {
  const std::lock_guard lock(send_mutex_);
  if (reply) return send_message(socket_.get(), {{"result", std::move(*reply)}});
  return send_message(socket_.get(),
                      {{"error", reply.error().code}, {"message", reply.error().message}});
}

Result<Message> Connection::receive_request() {
  RACKPOOL_ASSIGN(frame, receive_frame(socket_.get()));
  if (frame.has_value()) return std::move(*frame);
  return make_error(ErrorCode::invalid_argument, "the request is empty");
}

void Connection::check_client() {
  if (is_disconnected()) stop_source_.request_stop();
  const std::unique_lock lock(send_mutex_, std::try_to_lock);
  if (lock) send_heartbeat(socket_.get());
}

void serve_control_socket(int listener, int stop_descriptor, const HandlerTable& handlers) {
  using Clock = std::chrono::steady_clock;
  constexpr int kPollTimeoutMs = kHeartbeatInterval / std::chrono::milliseconds(1);
  std::vector<std::weak_ptr<Connection>> connections;
  Clock::time_point next_heartbeat_time;
  while (true) {
    std::array<pollfd, 2> sources{{{stop_descriptor, POLLIN}, {listener, POLLIN}}};
    ::poll(sources.data(), sources.size(), connections.empty() ? -1 : kPollTimeoutMs);
    if (sources[0].revents != 0) return;
    std::erase_if(connections, [](const auto& connection) { return connection.expired(); });
    if (Clock::now() >= next_heartbeat_time) {
      next_heartbeat_time = Clock::now() + kHeartbeatInterval;
      for (const auto& entry : connections) {
        if (const auto connection = entry.lock()) connection->check_client();
      }
    }
    if (sources[1].revents != 0) accept_connection(listener, connections, handlers);
  }
}

}  // namespace rackpool::daemon
