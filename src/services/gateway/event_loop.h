// One thread that serves connections of one tenant. The loop of the unauthenticated connections
// also accepts them.
//
// An iteration reads from every ready socket, executes their requests together, and then writes. No
// socket call blocks, and none is made inside a read section.
#pragma once

#include <list>

#include "services/gateway/request_processor.h"
#include "services/gateway/tenant_threads.h"
#include "services/gateway/watches.h"

namespace rackpool::gateway {

struct Acceptor {
  std::vector<Listener> listeners;
  // For the TCP listeners.
  std::optional<TlsIdentity> tls_identity;
  // A further connection closes the oldest that has not authenticated.
  std::size_t max_pending_count = 0;
};

class EventLoop {
 public:
  // Sets the wake event and the thread of `handle`, which owns the loop. `acceptor` may be null.
  [[nodiscard]] static Status start_loop(TenantThreads& threads, LoopHandle& handle,
                                         Acceptor* acceptor = nullptr);

  EventLoop(TenantThreads& threads, LoopHandle& handle, Acceptor* acceptor, FileDescriptor epoll);

 private:
  struct Entry {
    std::unique_ptr<Connection> connection;
    std::list<Entry>::iterator position;
    std::uint32_t awaited_events = 0;
    bool is_active = false;
  };

  void run_until_stopped(const std::stop_token& stop_token);
  void run_iteration();
  void handle_event(void* source, std::uint32_t events);
  void accept_connections(const Listener& listener);
  void set_listener_events(int operation, std::uint32_t events);
  void add_entry(std::unique_ptr<Connection> connection);
  void activate_entry(Entry& entry);
  void execute_requests(TimePoint now);
  // Returns whether the entry stays active. It may have been removed otherwise.
  bool finish_turn(Entry& entry);
  std::unique_ptr<Connection> remove_entry(Entry& entry);
  // These three activate the entries whose connections they end.
  void drop_connection(Entry& entry, std::string_view error);
  void enforce_buffer_share();
  void run_sweep();
  // After kStopTimeout, it leaves the remaining clients' placeholders to their expiry.
  void release_all_watches();
  // Passes half of the connections to a new loop, if the tenant may have one.
  void split_connections();

  TenantThreads& threads_;
  LoopHandle& handle_;
  Acceptor* acceptor_;
  Counters& counters_;
  FileDescriptor epoll_;
  TenantStore store_;
  std::unique_ptr<RequestProcessor> processor_ = std::make_unique<RequestProcessor>(store_);
  // Oldest first.
  std::list<Entry> entries_;
  // Those that the next or current iteration serves.
  std::vector<Entry*> active_entries_;
  std::vector<Client*> active_clients_;
  std::uint64_t next_client_id_ = 1;
  bool is_accepting_ = true;
  TimePoint sweep_time_{};
  // Since the last sweep.
  Duration busy_duration_{};
  std::uint64_t received_bytes_ = 0;
  std::uint64_t sent_bytes_ = 0;
  int empty_sweep_count_ = 0;
};

}  // namespace rackpool::gateway
