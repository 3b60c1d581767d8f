#include "services/snapshotter/server.h"

#include <grpcpp/server.h>
#include <grpcpp/server_builder.h>
#include <grpcpp/server_posix.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <thread>

#include "core/base/checked_optional.h"
#include "core/base/errors.h"
#include "core/base/parallel.h"
#include "services/snapshotter/image_proxy.h"
#include "services/snapshotter/snapshot_service.h"
#include "services/support/resource_wait.h"

namespace rackpool::snapshotter {
namespace {

// The destructor stops `server` before the services that it calls.
struct Services {
  Services(std::unique_ptr<SnapshotStore> snapshot_store, const Options& options,
           const std::filesystem::path& state_directory, const Backend& backend, Counters& counters)
      : snapshots(std::move(snapshot_store)),
        puller(backend, *snapshots, options),
        snapshot_service(*snapshots, puller, counters),
        image_proxy(*snapshots, puller, *backend.registry_client, options, state_directory,
                    counters),
        server(grpc::ServerBuilder()
                   .RegisterService(&snapshot_service)
                   .RegisterService(&image_proxy)
                   .SetMaxReceiveMessageSize(kMaxMessageBytes)
                   .BuildAndStart()) {
    RACKPOOL_ASSERT(server != nullptr);
  }
  ~Services() { server->Shutdown(std::chrono::system_clock::now()); }

  std::unique_ptr<SnapshotStore> snapshots;
  ImagePuller puller;
  SnapshotService snapshot_service;
  ImageProxy image_proxy;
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
    // The first connection repeats a failed start, and logs the cause.
    if (!options_.starts_lazily)
      std::ignore = catch_exceptions([this] { return start_services(); });
    thread_ = std::jthread(std::bind_front(&State::accept_connections, this));
  }

  [[nodiscard]] const Counters& get_counters() const { return counters_; }
  [[nodiscard]] bool is_failing() const { return is_failing_; }

 private:
  void accept_connections(const std::stop_token& stop_token) {
    const std::stop_callback wake(stop_token, [this] { ::shutdown(listener_.get(), SHUT_RDWR); });
    while (true) {
      FileDescriptor connection(
          ::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
      if (stop_token.stop_requested()) return;
      const Status status = connection ? catch_exceptions([this] { return start_services(); })
                                       : make_system_error("accept");
      is_failing_ = !status;
      if (status) {
        grpc::AddInsecureChannelFromFd(get_checked(services_).server.get(), connection.release());
      } else {
        spdlog::error("the snapshotter cannot serve a connection: {}", status.error().describe());
        std::this_thread::sleep_for(std::chrono::milliseconds(100));
      }
    }
  }

  Status start_services() {
    if (services_) return {};
    RACKPOOL_ASSIGN(backend, open_backend_());
    RACKPOOL_ASSIGN(snapshots, SnapshotStore::open_store(state_directory_, *backend.mount_server));
    // gRPC aborts if its initialisation lacks a thread or a descriptor.
    const ResourceWaitScope scope;
    services_.emplace(std::move(snapshots), options_, state_directory_, backend, counters_);
    return {};
  }

  const FileDescriptor listener_;
  const std::filesystem::path state_directory_;
  const Options options_;
  const std::function<Result<Backend>()> open_backend_;
  Counters counters_;
  // Both are written by `thread_` only.
  std::atomic<bool> is_failing_{false};
  std::optional<Services> services_;
  std::jthread thread_;
};

Server::Server(FileDescriptor listener, std::filesystem::path state_directory, Options options,
               std::function<Result<Backend>()> open_backend)
    : state_(std::make_unique<State>(std::move(listener), std::move(state_directory),
                                     std::move(options), std::move(open_backend))) {}

Server::~Server() = default;

const Counters& Server::get_counters() const { return state_->get_counters(); }

Status Server::check_health() const {
  if (!state_->is_failing()) return {};
  return make_error(ErrorCode::unavailable,
                    "the snapshotter cannot serve containerd; the node's log has the cause");
}

}  // namespace rackpool::snapshotter
