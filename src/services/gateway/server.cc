#include "services/gateway/server.h"

#include "core/base/cores.h"
#include "core/base/errors.h"
#include "services/gateway/event_loop.h"

namespace rackpool::gateway {
namespace {

constexpr std::uint64_t kMaxPendingCount = 4096;

std::uint64_t get_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

std::size_t get_tenant_thread_limit(const Options& options) {
  if (options.max_tenant_thread_count != 0) return options.max_tenant_thread_count;
  return std::clamp<std::size_t>(get_core_count() / 4, 1, 8);
}

}  // namespace

// Container starts need descriptors too, so connections get at most three eighths of them. A tenant
// may need two more for its event loop.
struct Server::State {
  State(Node& node, const Options& options)
      : directory(std::min<std::uint64_t>(options.max_connection_count, get_descriptor_limit() / 4),
                  options.max_buffer_bytes),
        threads(node, directory, get_tenant_thread_limit(options)) {
    acceptor.max_pending_count = std::min(kMaxPendingCount, get_descriptor_limit() / 8);
    acceptor_loop.tenant = directory.get_tenant("");
  }

  TenantDirectory directory;
  TenantThreads threads;
  Acceptor acceptor;
  LoopHandle acceptor_loop;
};

Result<std::unique_ptr<Server>> Server::start_server(Node& node, const Options& options) {
  std::unique_ptr<Server> server(new Server(std::make_unique<State>(node, options)));
  State& state = *server->state_;
  if (!options.certificate_file.empty()) {
    RACKPOOL_ASSIGN(identity, TlsIdentity::load_files(options));
    state.acceptor.tls_identity = std::move(identity);
  }
  for (const std::string& address : options.addresses) {
    RACKPOOL_ASSIGN(listener, Listener::bind_address(address, options));
    state.acceptor.listeners.push_back(std::move(listener));
  }
  RACKPOOL_TRY(EventLoop::start_loop(state.threads, state.acceptor_loop, &state.acceptor));
  return server;
}

Server::Server(std::unique_ptr<State> state) : state_(std::move(state)) {}

Server::~Server() { remove_socket_files(); }

std::vector<std::string> Server::get_addresses() const {
  std::vector<std::string> addresses;
  for (const Listener& listener : state_->acceptor.listeners) addresses.push_back(listener.address);
  return addresses;
}

const Counters& Server::get_counters() const { return state_->directory.get_counters(); }

Server::Usage Server::get_usage() const {
  return {state_->directory.get_connections().used, state_->directory.get_buffer_bytes().used,
          state_->threads.get_thread_count()};
}

void Server::stop_serving() {
  remove_socket_files();
  state_->threads.stop_loops();
}

void Server::remove_socket_files() const {
  for (const Listener& listener : state_->acceptor.listeners) {
    if (is_socket_path(listener.address)) ::unlink(listener.address.c_str());
  }
}

}  // namespace rackpool::gateway
