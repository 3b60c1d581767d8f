#include "services/snapshotter/server.h"

#include <grpcpp/server.h>
#include <grpcpp/server_builder.h>
#include <grpcpp/server_posix.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

#include <future>
#include <thread>

#include "core/base/cgroup_limit.h"
#include "core/base/checked_optional.h"
#include "core/base/errors.h"
#include "core/base/parallel.h"
#include "services/snapshotter/image_proxy.h"
#include "services/snapshotter/lazy_services.h"
#include "services/snapshotter/snapshot_service.h"
#include "services/support/files.h"
#include "services/support/resource_wait.h"

namespace rackpool::snapshotter {
namespace {

// A connection is closed if gRPC's initialisation still lacks a resource after this time.
constexpr std::chrono::seconds kResourceTimeout{2};
// Exceeds the delay between two retries in a ResourceWaitScope.
constexpr std::chrono::milliseconds kInitialisationPollInterval{200};

// Whether gRPC's threads, about one for each core, could leave too few for a node that containerd
// may never use.
bool has_low_thread_limit() {
  constexpr std::uint64_t kReservedThreadCount = 256;
  rlimit limit{RLIM_INFINITY, RLIM_INFINITY};
  ::getrlimit(RLIMIT_NPROC, &limit);
  return std::min<std::uint64_t>(limit.rlim_cur, read_cgroup_thread_limit()) <
         ::sysconf(_SC_NPROCESSORS_CONF) + kReservedThreadCount;
}

struct Services {
  Services(std::unique_ptr<SnapshotStore> snapshot_store, const Options& options,
           const std::filesystem::path& state_directory, const Backend& backend, Counters& counters)
      : snapshots(std::move(snapshot_store)),
        mounter(*snapshots, *backend.mount_server),
        containerd(options.containerd_socket),
        tagger(containerd.get_channel()),
        puller(backend, containerd, options),
        authorizer(*backend.store, puller, containerd, options, counters),
        collector(backend, *snapshots, puller, containerd, tagger, options.collection_interval),
        image_proxy(puller, collector, containerd, tagger, state_directory, counters),
        snapshot_service(*snapshots, mounter, puller, authorizer, collector, counters) {}

  std::unique_ptr<SnapshotStore> snapshots;
  SnapshotMounter mounter;
  ContainerdClient containerd;
  ImageTagger tagger;
  ImagePuller puller;
  Authorizer authorizer;
  ImageCollector collector;
  ImageProxy image_proxy;
  SnapshotService snapshot_service;
};

// Constructing it initialises gRPC, and accesses no file.
struct GrpcServer {
  GrpcServer(const std::function<RpcResult<Services*>()>& open_services,
             std::atomic<bool>& has_failed_call)
      : snapshot_service(
            [open_services] {
              return open_services().map([](Services* services) -> LazySnapshotService::Interface* {
                return &services->snapshot_service;
              });
            },
            has_failed_call),
        image_service(
            [open_services] {
              return open_services().map([](Services* services) -> LazyImageService::Interface* {
                return &services->image_proxy;
              });
            },
            has_failed_call),
        server(grpc::ServerBuilder()
                   .RegisterService(&snapshot_service)
                   .RegisterService(&image_service)
                   .SetMaxReceiveMessageSize(kMaxMessageBytes)
                   .BuildAndStart()) {
    RACKPOOL_ASSERT(server != nullptr);
  }
  ~GrpcServer() { server->Shutdown(std::chrono::system_clock::now()); }

  LazySnapshotService snapshot_service;
  LazyImageService image_service;
  std::unique_ptr<grpc::Server> server;
};

}  // namespace

class Server::State {
 public:
  State(FileDescriptor listener, std::filesystem::path state_directory, Options options,
        std::function<Result<Backend>()> open_backend)
      : listener_(std::move(listener)),
        state_directory_(std::move(state_directory)),
        options_(std::move(options)),
        open_backend_(std::move(open_backend)) {
    const bool has_state = ::access(state_directory_.c_str(), F_OK) == 0;
    // The first connection repeats a failed start, and logs the cause.
    const bool has_grpc = (has_state || (!options_.starts_lazily && !has_low_thread_limit())) &&
                          catch_exceptions([this] { return start_grpc_with_timeout(); });
    thread_ = std::jthread(std::bind_front(&State::accept_connections, this));
    if (has_state && has_grpc) std::ignore = open_services();
  }

  [[nodiscard]] const Counters& get_counters() const { return counters_; }
  [[nodiscard]] bool is_failing() const { return is_accept_failing_ || is_open_failing_; }

  // A tenant's image can fail a call too, so only a write of the node's own decides. That is made
  // only after a failure, because a busy disk would delay it beyond the timeout of a health check.
  Status check_state_directory() {
    if (!has_failed_call_.exchange(false)) return {};
    const std::filesystem::path path = state_directory_ / "write-probe";
    Status status = daemon::write_private_file(path, "1");
    ::unlink(path.c_str());
    if (!status) has_failed_call_ = true;
    return status;
  }

 private:
  void accept_connections(const std::stop_token& stop_token) {
    const std::stop_callback wake(stop_token, [this] { ::shutdown(listener_.get(), SHUT_RDWR); });
    while (true) {
      FileDescriptor connection(
          ::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
      if (stop_token.stop_requested()) return;
      const Status status = connection ? catch_exceptions([this] { return prepare_connection(); })
                                       : make_system_error("accept");
      is_accept_failing_ = !status;
      if (!status)
        spdlog::error("the snapshotter cannot accept a connection: {}", status.error().describe());
      if (status && (!is_open_failing_ || open_services())) {
        grpc::AddInsecureChannelFromFd(get_checked(grpc_).server.get(), connection.release());
      } else {
        std::this_thread::sleep_for(std::chrono::milliseconds(100));
      }
    }
  }

  Status start_grpc() {
    // gRPC aborts if its initialisation lacks a thread or a descriptor.
    const ResourceWaitScope scope;
    if (!grpc_) grpc_.emplace(std::bind_front(&State::open_services, this), has_failed_call_);
    return {};
  }

  // gRPC's initialisation cannot fail or be cancelled, so it continues after a timeout.
  Status start_grpc_with_timeout() {
    if (!grpc_start_.valid()) {
      if (grpc_) return {};
      grpc_start_ = std::async(std::launch::async, &State::start_grpc, this);
      grpc_deadline_ = std::chrono::steady_clock::now() + kResourceTimeout;
    }
    while (true) {
      const std::uint64_t retry_count = ResourceWaitScope::retry_count;
      if (grpc_start_.wait_for(kInitialisationPollInterval) == std::future_status::ready)
        return grpc_start_.get();
      if (ResourceWaitScope::retry_count != retry_count &&
          std::chrono::steady_clock::now() > grpc_deadline_) {
        return make_error(ErrorCode::timeout,
                          "gRPC's initialisation lacks a thread or a file descriptor");
      }
    }
  }

  Status prepare_connection() {
    RACKPOOL_TRY(start_grpc_with_timeout());
    // At the thread limit, the first call opens the services.
    if (!opening_thread_.joinable())
      std::ignore = start_thread(opening_thread_, [this] { std::ignore = open_services(); });
    return {};
  }

  RpcResult<Services*> open_services() {
    const std::lock_guard lock(mutex_);
    if (services_) return &*services_;
    const Status status = catch_exceptions([this] { return create_services(); });
    is_open_failing_ = !status;
    if (status) return &get_checked(services_);
    spdlog::error("the snapshotter cannot serve containerd: {}", status.error().describe());
    return make_rpc_error(grpc::UNAVAILABLE, status.error().describe());
  }

  Status create_services() {
    RACKPOOL_ASSIGN(backend, open_backend_());
    RACKPOOL_ASSIGN(snapshots, SnapshotStore::open_store(state_directory_, *backend.mount_server));
    // The client of containerd creates a gRPC channel.
    const ResourceWaitScope scope;
    services_.emplace(std::move(snapshots), options_, state_directory_, backend, counters_);
    return {};
  }

  const FileDescriptor listener_;
  const std::filesystem::path state_directory_;
  const Options options_;
  const std::function<Result<Backend>()> open_backend_;
  Counters counters_;
  std::atomic<bool> is_accept_failing_{false};
  std::atomic<bool> is_open_failing_{false};
  std::atomic<bool> has_failed_call_{false};
  // Guards the construction of `services_`.
  std::mutex mutex_;
  std::optional<Services> services_;
  // Once `thread_` has started, only that uses it, or `grpc_start_` while it is valid. It stops
  // before the services that it calls.
  std::optional<GrpcServer> grpc_;
  std::future<Status> grpc_start_;
  TimePoint grpc_deadline_;
  std::jthread opening_thread_;
  std::jthread thread_;
};

Server::Server(FileDescriptor listener, std::filesystem::path state_directory, Options options,
               std::function<Result<Backend>()> open_backend)
    : state_(std::make_unique<State>(std::move(listener), std::move(state_directory),
                                     std::move(options), std::move(open_backend))) {}

Server::~Server() = default;

const Counters& Server::get_counters() const { return state_->get_counters(); }

Status Server::check_health() const {
  if (!state_->is_failing()) return state_->check_state_directory();
  return make_error(ErrorCode::unavailable,
                    "the snapshotter cannot serve containerd; the node's log has the cause");
}

}  // namespace rackpool::snapshotter
