#include "services/daemon/value_handlers.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "core/base/errors.h"
#include "core/base/priority_boost.h"
#include "core/base/runtime.h"
#include "core/base/units.h"
#include "core/node/access.h"
#include "services/daemon/client.h"

namespace rackpool::daemon {
namespace {

using Clock = std::chrono::steady_clock;

// How long a request waits for a fenced node to rejoin.
constexpr Duration kRejoinTimeout = std::chrono::seconds(3);

Key get_key(const Message& request) {
  return {request.at("tenant").get_ref<const std::string&>(),
          request.at("key").get_ref<const std::string&>()};
}

// Calls `operation` with a session. `fenced` means that it had no effect, so it is repeated on the
// next incarnation, unless the client has disconnected meanwhile.
template <typename Operation>
auto run_in_session(Node& node, const Connection& connection, const Operation& operation)
    -> std::invoke_result_t<Operation, Session&> {
  const TimePoint deadline = Clock::now() + kRejoinTimeout;
  while (true) {
    RACKPOOL_ASSIGN(session, node.open_session(std::max(deadline - Clock::now(), Duration())));
    if (connection.is_disconnected()) return make_error(ErrorCode::unavailable);
    auto result = operation(session);
    if (!has_error(result, ErrorCode::fenced) || Clock::now() >= deadline) return result;
  }
}

Result<Message> put_value(Node& node, const Message& request, Connection& connection) {
  const Bytes value = to_bytes(request.at("value").get_ref<const std::string&>());
  RACKPOOL_TRY(run_in_session(node, connection, [&](Session& session) -> Result<Version> {
    if (!request.contains("time_to_live_ns")) return session.put(get_key(request), value);
    RACKPOOL_ASSIGN(expiry, session.compute_expiry(
                                Duration(request.at("time_to_live_ns").get<std::int64_t>())));
    return session.put(get_key(request), value, {}, expiry);
  }));
  return Message::object();
}

Result<Message> get_time_to_live(Node& node, const Message& request, Connection& connection) {
  return run_in_session(node, connection, [&](Session& session) -> Result<Message> {
    RACKPOOL_ASSIGN(info, session.get(get_key(request), {}));
    if (info.expiry == ExpiryTime::never) return Message::object();
    return Message{{"time_to_live_ns", session.get_time_to_live(info.expiry).count()}};
  });
}

Result<Message> get_value(Node& node, const Message& request, Connection& connection) {
  RACKPOOL_ASSIGN(value, run_in_session(node, connection, [&](Session& session) {
                    return session.get_string(get_key(request));
                  }));
  return Message{{"value", std::move(value)}};
}

Result<Message> erase_value(Node& node, const Message& request, Connection& connection) {
  RACKPOOL_TRY(run_in_session(node, connection,
                              [&](Session& session) { return session.erase(get_key(request)); }));
  return Message::object();
}

Result<Lock> wait_for_lock(Node& node, const Message& request, Connection& connection) {
  const Duration timeout(request.at("timeout_ns").get<std::int64_t>());
  const TimePoint deadline = add_saturating(Clock::now(), timeout);
  while (true) {
    Result<Lock> lock = run_in_session(node, connection, [&](Session& session) -> Result<Lock> {
      const std::stop_token stop_token = connection.get_stop_token();
      const Key name = get_key(request);
      RACKPOOL_ASSIGN(acquired, session.acquire_lock(name, deadline - Clock::now(), stop_token));
      RACKPOOL_TRY(detail::Access::wait_for_orphaned_extensions(session, name, stop_token));
      return std::move(acquired);
    });
    // A lock whose acquisition was interrupted by a fence is free again.
    if (has_error(lock, ErrorCode::outcome_unknown)) continue;
    if (!has_error(lock, ErrorCode::timeout)) return lock;
    return make_error(ErrorCode::timeout,
                      concatenate("the lock is still held after ", format_duration(timeout)));
  }
}

// Succeeds when the client asks to unlock. Sets `expiry_time` to the end of each extension.
Status extend_until_unlock(Lock& lock, Connection& connection, TimePoint& expiry_time) {
  for (Duration timeout = kSilenceTimeout; connection.wait_for_request(timeout);) {
    RACKPOOL_ASSIGN(request, connection.receive_request());
    if (request["operation"] != "extend") return {};
    RACKPOOL_ASSIGN(extension, lock.extend());
    timeout = extension;
    expiry_time = Clock::now() + extension;
    RACKPOOL_TRY(connection.send_reply(Message{{"extension_ns", extension.count()}}));
  }
  return make_error(ErrorCode::fenced, "its client did not extend it in time");
}

// Replies when the lock is acquired, to each request for an extension, and when the lock is
// released or lost. The command of a client that dies or falls silent may run until its last
// extension ends.
Result<Message> hold_lock(Node& node, const Message& request, Connection& connection) {
  connection.delay_shutdown();
  RACKPOOL_ASSIGN(lock, wait_for_lock(node, request, connection));
  RACKPOOL_TRY(connection.send_reply(Message{{"fencing_token", lock.get_fencing_token()}}));
  const ScopedPriorityBoost boost;
  TimePoint expiry_time;
  const Status status = extend_until_unlock(lock, connection, expiry_time);
  if (!status) {
    std::ignore = connection.send_reply(tl::unexpected(status.error()));
    std::this_thread::sleep_until(expiry_time);
  }
  RACKPOOL_TRY(lock.unlock());
  return status.map([] { return Message::object(); });
}

Result<Message> inject_wild_stores(Node& node, const Message& request, Connection&) {
  const std::uint64_t seed = request.at("seed");
  const std::uint32_t store_count = request.at("count");
  spdlog::warn("injecting {} wild stores with seed {}", store_count, seed);
  detail::Access::inject_wild_stores(node, seed, store_count);
  return Message::object();
}

}  // namespace

void add_value_handlers(HandlerTable& handlers, Node& node) {
  handlers["put"] = std::bind_front(put_value, std::ref(node));
  handlers["get"] = std::bind_front(get_value, std::ref(node));
  handlers["ttl"] = std::bind_front(get_time_to_live, std::ref(node));
  handlers["erase"] = std::bind_front(erase_value, std::ref(node));
  handlers["lock"] = std::bind_front(hold_lock, std::ref(node));
  handlers["scribble"] = std::bind_front(inject_wild_stores, std::ref(node));
}

}  // namespace rackpool::daemon
