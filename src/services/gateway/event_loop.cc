#include "services/gateway/event_loop.h"

#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include "core/base/parallel.h"

namespace rackpool::gateway {
namespace {

using namespace std::chrono_literals;
using std::chrono::steady_clock;

constexpr std::size_t kMaxEventCount = 256;
constexpr int kMaxAcceptCount = 64;
// After this time, an iteration begins no further round of commands.
constexpr Duration kExecutionDuration = 1ms;
// A loop without connections ends after this time.
constexpr Duration kIdleDuration = 5s;
// Fewer threads form larger batches, so a loop is split only once it is this busy.
constexpr Duration kSplitBusyDuration = kSweepInterval * 15 / 16;
// A connection that holds no more is closed to free memory only if its tenant holds more than this
// fraction of the limit. Another tenant's large request therefore closes none of a small tenant's.
constexpr std::uint64_t kMinEvictedBytes = 64 << 10;
constexpr std::uint64_t kSmallTenantDivisor = 64;

bool control_epoll(int epoll, int operation, int descriptor, std::uint32_t events, void* source) {
  epoll_event event{events, {source}};
  return ::epoll_ctl(epoll, operation, descriptor, &event) == 0;
}

}  // namespace

Status EventLoop::start_loop(TenantThreads& threads, LoopHandle& handle, Acceptor* acceptor) {
  FileDescriptor epoll(::epoll_create1(EPOLL_CLOEXEC));
  handle.wake_event = FileDescriptor(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
  if (!epoll || !handle.wake_event ||
      !control_epoll(epoll.get(), EPOLL_CTL_ADD, handle.wake_event.get(), EPOLLIN, &handle))
    return make_system_error("cannot create an event loop");
  auto loop = std::make_unique<EventLoop>(threads, handle, acceptor, std::move(epoll));
  return start_thread(handle.thread, [loop = std::move(loop)](const std::stop_token& stop_token) {
    ::pthread_setname_np(::pthread_self(), "gateway");
    loop->run_until_stopped(stop_token);
  });
}

EventLoop::EventLoop(TenantThreads& threads, LoopHandle& handle, Acceptor* acceptor,
                     FileDescriptor epoll)
    : threads_(threads),
      handle_(handle),
      acceptor_(acceptor),
      counters_(threads.get_directory().get_counters()),
      epoll_(std::move(epoll)),
      store_(threads.get_node(), threads.get_directory(), handle.tenant) {
  if (acceptor_ != nullptr) set_listener_events(EPOLL_CTL_ADD, EPOLLIN);
}

void EventLoop::run_until_stopped(const std::stop_token& stop_token) {
  const std::stop_callback wake(stop_token,
                                [this] { ::eventfd_write(handle_.wake_event.get(), 1); });
  while (!stop_token.stop_requested()) {
    // A reply may be missing or incomplete after an exception, so no connection continues.
    if (const Status status = catch_exceptions([this] { run_iteration(); }); !status) {
      spdlog::error("the gateway closes {} connections: {}", entries_.size(),
                    status.error().describe());
      counters_.dropped_connection_count += entries_.size();
      active_entries_.clear();
      while (!entries_.empty()) remove_entry(entries_.front());
      processor_ = std::make_unique<RequestProcessor>(store_);
    }
    if (acceptor_ == nullptr && entries_.empty() &&
        empty_sweep_count_ * kSweepInterval >= kIdleDuration && threads_.try_retire_loop(handle_))
      return;
  }
  std::ignore = catch_exceptions([this] { release_all_watches(); });
  handle_.stop_promise.set_value();
}

void EventLoop::run_iteration() {
  int timeout_ms = static_cast<int>(kSweepInterval / 1ms);
  if (acceptor_ != nullptr && entries_.empty() && is_accepting_) timeout_ms = -1;
  if (!active_entries_.empty()) timeout_ms = 0;
  std::array<epoll_event, kMaxEventCount> events;
  const int event_count = ::epoll_wait(epoll_.get(), events.data(), kMaxEventCount, timeout_ms);
  const TimePoint start_time = steady_clock::now();
  for (const epoll_event& event : std::span(events).first(std::max(event_count, 0)))
    handle_event(event.data.ptr, event.events);

  // The tokens must be valid at a time after the last request was received.
  const TimePoint now = steady_clock::now();
  if (!entries_.empty()) store_.refresh_tokens(now);
  const bool is_sweep_due = now >= sweep_time_;
  if (is_sweep_due) run_sweep();
  execute_requests(now);
  std::erase_if(active_entries_, [this](Entry* entry) { return !finish_turn(*entry); });
  if (handle_.tenant->buffer_bytes.is_exceeded()) enforce_buffer_share();
  counters_.received_bytes += std::exchange(received_bytes_, 0);
  counters_.sent_bytes += std::exchange(sent_bytes_, 0);

  const TimePoint end_time = steady_clock::now();
  busy_duration_ += end_time - start_time;
  if (!is_sweep_due) return;
  sweep_time_ = end_time + kSweepInterval;
  if (std::exchange(busy_duration_, {}) >= kSplitBusyDuration) split_connections();
}

void EventLoop::handle_event(void* source, std::uint32_t events) {
  if (source == &handle_) {
    eventfd_t count = 0;
    ::eventfd_read(handle_.wake_event.get(), &count);
    for (std::unique_ptr<Connection>& connection : threads_.take_inbox(handle_))
      add_entry(std::move(connection));
    return store_.expire_tokens();
  }
  if (acceptor_ != nullptr) {
    for (const Listener& listener : acceptor_->listeners) {
      if (source == &listener) return accept_connections(listener);
    }
  }
  Entry& entry = *static_cast<Entry*>(source);
  received_bytes_ += entry.connection->receive_requests(events);
  activate_entry(entry);
}

void EventLoop::accept_connections(const Listener& listener) {
  const bool uses_tls = acceptor_->tls_identity && !is_socket_path(listener.address);
  SSL_CTX* const tls_context = uses_tls ? acceptor_->tls_identity->get_context() : nullptr;
  for (int count = 0; count < kMaxAcceptCount; ++count) {
    FileDescriptor socket(
        ::accept4(listener.socket.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket) {
      // Without descriptors or memory, the listener would stay ready. The next sweep resumes.
      if (errno != EAGAIN && errno != ECONNABORTED) set_listener_events(EPOLL_CTL_MOD, 0);
      break;
    }
    ++counters_.accepted_connection_count;
    ++handle_.connection_count;
    add_entry(std::make_unique<Connection>(Stream(std::move(socket), tls_context),
                                           next_client_id_++, handle_.tenant));
  }
  auto oldest = entries_.begin();
  for (std::size_t count = entries_.size(); count > acceptor_->max_pending_count; --count)
    drop_connection(*oldest++, "ERR max number of unauthenticated clients reached");
}

void EventLoop::set_listener_events(int operation, std::uint32_t events) {
  is_accepting_ = events != 0;
  for (Listener& listener : acceptor_->listeners)
    control_epoll(epoll_.get(), operation, listener.socket.get(), events, &listener);
}

void EventLoop::add_entry(std::unique_ptr<Connection> connection) {
  Entry& entry = entries_.emplace_back(Entry{std::move(connection)});
  entry.position = std::prev(entries_.end());
  entry.connection->get_client().token_serial = 0;
  activate_entry(entry);
  entry.awaited_events = EPOLLIN;
  if (!control_epoll(epoll_.get(), EPOLL_CTL_ADD, entry.connection->get_descriptor(), EPOLLIN,
                     &entry))
    drop_connection(entry, "ERR max number of clients reached");
}

void EventLoop::activate_entry(Entry& entry) {
  if (!std::exchange(entry.is_active, true)) active_entries_.push_back(&entry);
}

void EventLoop::execute_requests(TimePoint now) {
  active_clients_.clear();
  for (Entry* entry : active_entries_) {
    Client& client = entry->connection->get_client();
    if (store_.is_revoked(client)) [[unlikely]] {
      drop_connection(*entry, "NOAUTH the token was revoked");
    }
    active_clients_.push_back(&client);
  }
  if (Client* next_client =
          processor_->process_requests(active_clients_, now + kExecutionDuration)) {
    const auto index = std::ranges::find(active_clients_, next_client) - active_clients_.begin();
    std::ranges::rotate(active_entries_, active_entries_.begin() + index);
  }
}

bool EventLoop::finish_turn(Entry& entry) {
  Connection& connection = *entry.connection;
  if (!connection.is_finished()) sent_bytes_ += connection.send_replies();
  if (connection.is_finished()) {
    release_watches(connection.get_client(), store_);
    remove_entry(entry);
    return false;
  }
  if (connection.get_client().tenant != handle_.tenant) {
    threads_.add_connection(remove_entry(entry));
    return false;
  }
  if (const std::uint32_t events = connection.get_awaited_events();
      std::exchange(entry.awaited_events, events) != events)
    control_epoll(epoll_.get(), EPOLL_CTL_MOD, connection.get_descriptor(), events, &entry);
  return entry.is_active = processor_->can_continue(connection.get_client());
}

// A child process may hold the socket until its exec, so closing it would not end its events.
std::unique_ptr<Connection> EventLoop::remove_entry(Entry& entry) {
  std::unique_ptr<Connection> connection = std::move(entry.connection);
  control_epoll(epoll_.get(), EPOLL_CTL_DEL, connection->get_descriptor(), 0, nullptr);
  entries_.erase(entry.position);
  --handle_.connection_count;
  return connection;
}

void EventLoop::drop_connection(Entry& entry, std::string_view error) {
  if (entry.connection->is_finished()) return;
  ++counters_.dropped_connection_count;
  entry.connection->abort_with_error(error);
  activate_entry(entry);
}

// The tenant's largest connection may belong to another loop, which then closes it.
void EventLoop::enforce_buffer_share() {
  const Tenant& tenant = *handle_.tenant;
  for (Entry& entry : entries_) entry.connection->shrink_buffers();
  const auto get_bytes = [](const Entry& entry) {
    return entry.connection->get_client().buffer_charge.get_amount();
  };
  const std::uint64_t connection_count = std::max(tenant.connections.used.load(), entries_.size());
  while (!entries_.empty() && tenant.buffer_bytes.is_exceeded()) {
    Entry& largest = *std::ranges::max_element(entries_, {}, get_bytes);
    const bool is_small_tenant =
        tenant.buffer_bytes.used <= tenant.buffer_bytes.total.limit / kSmallTenantDivisor;
    if (get_bytes(largest) <= (is_small_tenant ? kMinEvictedBytes : 0) ||
        get_bytes(largest) < tenant.buffer_bytes.used / connection_count)
      return;
    drop_connection(largest, "OOM the tenant is at its share of gateway.max_buffer_size");
    std::erase(active_entries_, &largest);
    release_watches(largest.connection->get_client(), store_);
    remove_entry(largest);
  }
}

void EventLoop::run_sweep() {
  empty_sweep_count_ = entries_.empty() ? empty_sweep_count_ + 1 : 0;
  if (!is_accepting_) set_listener_events(EPOLL_CTL_MOD, EPOLLIN);
  for (Entry& entry : entries_) {
    Connection& connection = *entry.connection;
    if (connection.is_finished()) continue;
    const bool was_closing = connection.get_client().is_closing;
    const bool has_timed_out = !connection.run_sweep();
    if (has_timed_out && !was_closing) ++counters_.dropped_connection_count;
    if (has_timed_out || store_.is_revoked(connection.get_client())) activate_entry(entry);
  }
}

void EventLoop::release_all_watches() {
  const TimePoint deadline = steady_clock::now() + kStopTimeout;
  for (const Entry& entry : entries_) {
    if (steady_clock::now() >= deadline) return;
    release_watches(entry.connection->get_client(), store_);
  }
}

void EventLoop::split_connections() {
  if (acceptor_ != nullptr || entries_.size() < 2 || !threads_.try_add_loop(handle_.tenant)) return;
  // Neighbours tend to come from one application, so they are spread.
  std::vector<Entry*> moved_entries;
  bool is_moved = false;
  for (Entry& entry : entries_) {
    if (std::exchange(is_moved, !is_moved)) moved_entries.push_back(&entry);
  }
  for (Entry* entry : moved_entries) {
    if (entry->is_active) std::erase(active_entries_, entry);
    threads_.add_connection(remove_entry(*entry));
  }
}

}  // namespace rackpool::gateway
