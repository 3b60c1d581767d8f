#include "services/pool_process/device_connections.h"

#include <sys/epoll.h>

#include "core/base/errors.h"

namespace rackpool::tcp {

Status ConnectionTable::create_loops(std::size_t loop_count) {
  while (loops_.size() < loop_count) {
    if (!loops_.emplace_back(::epoll_create1(EPOLL_CLOEXEC)))
      return make_system_error("cannot create an event loop");
  }
  return {};
}

bool ConnectionTable::control_loop(int operation, const Entry& entry) const {
  epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLET, .data = {.u64 = entry.connection->id}};
  return ::epoll_ctl(loops_[entry.loop_index].get(), operation,
                     entry.connection->stream.get_descriptor(), &event) == 0;
}

std::uint64_t ConnectionTable::add_connection(const Pointer& connection, std::size_t loop_index) {
  const std::scoped_lock lock(mutex_);
  connection->id = ++last_id_;
  if (const Entry entry{connection, loop_index};
      !connection->stream.has_failed() && control_loop(EPOLL_CTL_ADD, entry)) {
    entries_.emplace(last_id_, entry);
  }
  return last_id_;
}

void ConnectionTable::move_connection(const ServedConnection& connection, std::size_t loop_index) {
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(connection.id);
  if (found == entries_.end()) return;
  std::ignore = control_loop(EPOLL_CTL_DEL, found->second);
  found->second.loop_index = loop_index;
  if (!control_loop(EPOLL_CTL_ADD, found->second)) entries_.erase(found);
}

void ConnectionTable::remove_connection(const Pointer& connection) {
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(connection->id);
  if (found == entries_.end()) return;
  std::ignore = control_loop(EPOLL_CTL_DEL, found->second);
  entries_.erase(found);
}

ConnectionTable::Pointer ConnectionTable::find_connection(std::uint64_t id) const {
  const std::shared_lock lock(mutex_);
  const auto found = entries_.find(id);
  return found == entries_.end() ? nullptr : found->second.connection;
}

std::vector<ConnectionTable::Pointer> ConnectionTable::list_connections() const {
  const std::shared_lock lock(mutex_);
  std::vector<Pointer> connections;
  connections.reserve(entries_.size());
  for (const auto& [id, entry] : entries_) connections.push_back(entry.connection);
  return connections;
}

bool ConnectionTable::wait_for_events(std::size_t loop_index, std::vector<Pointer>& connections,
                                      int timeout_ms) const {
  connections.clear();
  std::array<epoll_event, 64> events;
  const int count =
      ::epoll_wait(loops_[loop_index].get(), events.data(), events.size(), timeout_ms);
  if (count <= 0) return false;
  const std::shared_lock lock(mutex_);
  for (const epoll_event& event : std::span(events).first(count)) {
    const std::uint64_t id = event.data.u64;
    if (const auto found = entries_.find(id); found != entries_.end())
      connections.push_back(found->second.connection);
  }
  return !connections.empty();
}

}  // namespace rackpool::tcp
