#include "services/daemon/control_server.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <array>
#include <queue>
#include <thread>

#include "core/base/errors.h"
#include "core/base/parallel.h"
#include "services/daemon/client.h"
#include "services/support/request_admission.h"

namespace rackpool::daemon {
namespace {

// A connection has a thread and a descriptor. Half of the descriptors are left for their work.
std::size_t get_max_connection_count() {
  constexpr std::size_t kMaxThreadCount = 3500;
  return std::min<std::size_t>(::sysconf(_SC_OPEN_MAX) / 2, kMaxThreadCount);
}

// Returns an empty string unless `request` has a string of that name.
std::string get_text_field(const Message& request, const char* name) {
  const auto field = request.find(name);
  return field != request.end() && field->is_string() ? field->get<std::string>() : "";
}

Result<Message> dispatch_request(const Message& request, Connection& connection,
                                 const HandlerTable& handlers) try {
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
}

void serve_connection(Connection& connection, const HandlerTable& handlers,
                      image::RequestAdmission& admission) {
  ::pthread_setname_np(::pthread_self(), "control");
  connection.check_client();
  Result<Message> message = connection.receive_request();
  if (has_error(message, ErrorCode::timeout)) return connection.send_busy();
  image::RequestAdmission::Ticket ticket;
  if (message) {
    ticket = admission.try_admit(
        get_text_field(*message, "operation"), get_text_field(*message, "tenant"),
        get_text_field(*message, "key") + get_text_field(*message, "image"));
    if (!ticket) return connection.send_busy();
    message = catch_exceptions([&] { return dispatch_request(*message, connection, handlers); });
  }
  std::ignore = connection.send_reply(std::move(message));
}

// Accepts the listener's whole backlog, because a client that waits there gets no heartbeat.
void accept_connections(int listener, std::vector<std::weak_ptr<Connection>>& connections,
                        std::queue<std::shared_ptr<Connection>>& pending_connections) {
  for (int count = 0; count < SOMAXCONN && wait_for_events(listener, POLLIN, {}); ++count) {
    FileDescriptor socket(::accept4(listener, nullptr, nullptr, SOCK_CLOEXEC));
    if (!socket || !set_socket_timeout(socket.get(), SO_RCVTIMEO, kSilenceTimeout) ||
        !set_socket_timeout(socket.get(), SO_SNDTIMEO, kSilenceTimeout)) {
      spdlog::warn(make_system_error("cannot accept a control connection").value().message);
      std::this_thread::sleep_for(kHeartbeatInterval);
      return;
    }
    auto connection = std::make_shared<Connection>(std::move(socket));
    if (connections.size() >= get_max_connection_count()) return connection->send_busy();
    connections.push_back(connection);
    pending_connections.push(std::move(connection));
  }
}

void start_connection_thread(const std::shared_ptr<Connection>& connection,
                             const HandlerTable& handlers,
                             const std::shared_ptr<image::RequestAdmission>& admission) {
  std::jthread thread;
  if (!start_thread(thread, [connection, &handlers, admission] {
        serve_connection(*connection, handlers, *admission);
      })) {
    return connection->send_busy();
  }
  thread.detach();
}

void drain_connections(std::vector<std::weak_ptr<Connection>>& connections) {
  std::erase_if(connections, [](const auto& entry) {
    const auto connection = entry.lock();
    return !connection || !connection->announce_shutdown();
  });
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::milliseconds(500);
  for (const auto& connection : connections) {
    while (!connection.expired() && std::chrono::steady_clock::now() < deadline)
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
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

void Connection::send_busy() {
  const std::lock_guard lock(send_mutex_);
  send_heartbeat(socket_.get());
  std::ignore = send_message(socket_.get(), {{"busy", true}});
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

bool Connection::announce_shutdown() {
  if (!delays_shutdown_.load()) return false;
  std::ignore = send_reply(make_error(ErrorCode::unavailable, "the node is leaving the rack"));
  stop_source_.request_stop();
  return true;
}

void serve_control_socket(int listener, int stop_descriptor, const HandlerTable& handlers) {
  using Clock = std::chrono::steady_clock;
  constexpr int kPollTimeoutMs = kHeartbeatInterval / std::chrono::milliseconds(1);
  std::vector<std::weak_ptr<Connection>> connections;
  // Those without a thread. One starts in each iteration, so that no heartbeat waits for all.
  std::queue<std::shared_ptr<Connection>> pending_connections;
  // A fifth of the connections is left for requests that have not been read yet.
  const auto admission =
      std::make_shared<image::RequestAdmission>(get_max_connection_count() * 4 / 5);
  Clock::time_point next_heartbeat_time;
  while (true) {
    std::array<pollfd, 2> sources{{{stop_descriptor, POLLIN}, {listener, POLLIN}}};
    if (pending_connections.empty()) {
      ::poll(sources.data(), sources.size(), connections.empty() ? -1 : kPollTimeoutMs);
    }
    if (wait_for_events(stop_descriptor, POLLIN, {})) return drain_connections(connections);
    std::erase_if(connections, [](const auto& connection) { return connection.expired(); });
    accept_connections(listener, connections, pending_connections);
    if (Clock::now() >= next_heartbeat_time) {
      for (const auto& entry : connections) {
        if (const auto connection = entry.lock()) connection->check_client();
      }
      // From the end of this round, which thousands of clients can extend beyond the interval.
      next_heartbeat_time = Clock::now() + kHeartbeatInterval;
    }
    if (!pending_connections.empty()) {
      start_connection_thread(pending_connections.front(), handlers, admission);
      pending_connections.pop();
    }
  }
}

}  // namespace rackpool::daemon
