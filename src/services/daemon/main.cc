// rackpool-node RACK_DIRECTORY NODE_ID: one node's daemon. `rackpool up` and `rackpool node` start
// it, with its settings file written and its lock file held.
//
// It serves from its start, and joins on another thread: containers and containerd do not wait for
// a pool that is out of reach.
//
// The daemon runs no destructor. It must survive SIGKILL at any instruction anyway, so SIGTERM only
// adds the leave, so that the other nodes need not wait for its lease to expire.

#include <spdlog/sinks/dist_sink.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/signalfd.h>

#include <csignal>
#include <iostream>
#include <mutex>
#include <thread>

#include "core/base/checked_optional.h"
#include "core/base/errors.h"
#include "core/base/file_descriptor.h"
#include "core/base/standard_descriptors.h"
#include "core/base/units.h"
#include "core/node/access.h"
#include "core/node/node_ids.h"
#include "core/page_cache/pool_properties.h"
#include "services/daemon/client.h"
#include "services/daemon/disk_reserve.h"
#include "services/daemon/gateway_metrics.h"
#include "services/daemon/host_record.h"
#include "services/daemon/http_server.h"
#include "services/daemon/image_handlers.h"
#include "services/daemon/metric_sources.h"
#include "services/daemon/pool_status.h"
#include "services/daemon/tenant_metrics.h"
#include "services/daemon/value_handlers.h"
#include "services/device/device_list.h"
#include "services/hosts/host_supervisor.h"
#include "services/mount/fuse/keeper.h"
#include "services/snapshotter/server.h"
#include "services/support/files.h"
#include "services/support/process.h"

namespace rackpool::daemon {
namespace {

constexpr Duration kJoinRetryDelay = std::chrono::milliseconds(100);
// Longer than the default lease, for which the port of a killed predecessor can be unavailable.
constexpr Duration kFirstJoinTimeout = std::chrono::seconds(3);

// The default logger's only sink.
const std::shared_ptr<spdlog::sinks::dist_sink_mt>& get_log_sink() {
  static const auto sink = std::make_shared<spdlog::sinks::dist_sink_mt>(
      std::vector<spdlog::sink_ptr>{std::make_shared<spdlog::sinks::stderr_sink_mt>()});
  return sink;
}

void configure_logging(LogLevel level) {
  constexpr std::array kLevels{spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                               spdlog::level::err};
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("node", get_log_sink()));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l: %v", spdlog::pattern_time_type::utc);
  spdlog::set_level(kLevels.at(static_cast<std::size_t>(level)));
}

// The launcher reports the log's last line as the cause of a failed start, so all later messages of
// other threads are discarded.
void log_final_error(const Error& error) {
  spdlog::logger logger("exit", get_log_sink()->sinks().front());
  get_log_sink()->set_sinks({});
  logger.error(error.describe());
}

// Every read of a damaged value is an event, so at most one is logged in each second.
void log_damage(const NodeEvent& event) {
  static std::atomic<std::int64_t> logged_second{-1};
  static std::atomic<std::uint64_t> event_count{0};
  const std::uint64_t event_number = ++event_count;
  const std::int64_t second =
      std::chrono::steady_clock::now().time_since_epoch() / std::chrono::seconds(1);
  if (logged_second.exchange(second) != second) {
    spdlog::error("checksum mismatch number {}: {}", event_number, event.reason);
  }
}

void log_node_event(const NodeEvent& event) {
  const auto node_id = fmt::underlying(event.node_id);
  const auto incarnation = fmt::underlying(event.incarnation);
  switch (event.kind) {
    case NodeEvent::Kind::joined:
      return spdlog::info("node {} joined as incarnation {}", node_id, incarnation);
    case NodeEvent::Kind::fenced:
      return spdlog::warn("this node (incarnation {}) was fenced: {}", incarnation, event.reason);
    case NodeEvent::Kind::fenced_peer:
      return spdlog::warn("fenced node {} (incarnation {}): {}", node_id, incarnation,
                          event.reason);
    case NodeEvent::Kind::recovered:
      return spdlog::info("recovery: {}", event.reason);
    case NodeEvent::Kind::pool_replaced:
      return spdlog::error("the pool was replaced, and its values are lost: {}", event.reason);
    case NodeEvent::Kind::damage_detected:
      return log_damage(event);
  }
}

// Returns a descriptor that is readable once the process is asked to stop. Threads inherit the
// signal mask, so this precedes the first of them.
FileDescriptor block_stop_signals() {
  ::signal(SIGPIPE, SIG_IGN);
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int number : {SIGTERM, SIGINT, SIGHUP}) ::sigaddset(&signals, number);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return FileDescriptor(::signalfd(-1, &signals, SFD_CLOEXEC));
}

// Whether the incarnation that holds the port of `options` acknowledges a new epoch. That of a
// process that has died or hangs does not, and is fenced instead.
bool is_port_holder_alive(const JoinOptions& options) {
  Result<Inspector> inspector = Inspector::open(options.location);
  const Result<PoolStatus> first = inspector.and_then(&Inspector::get_status);
  if (!first) return false;
  const std::size_t index = fmt::underlying(get_checked(options.node_id));
  const auto deadline = std::chrono::steady_clock::now() + first->options.renew_deadline;
  while (std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(first->options.tick_interval);
    const Result<PoolStatus> status = inspector->get_status();
    if (!status || status->nodes[index].state != NodeState::live) return false;
    if (status->epoch - status->nodes[index].lag_epochs > first->epoch) return true;
  }
  return false;
}

// Waits for an unreachable pool, and for the fence of an incarnation that still holds the port.
Status join_rack(Node& node, const JoinOptions& options, std::atomic<JoinState>& state,
                 std::mutex& attempt_mutex) {
  const auto start_time = std::chrono::steady_clock::now();
  std::string logged_reason;
  while (true) {
    std::unique_lock attempt_lock(attempt_mutex);
    Status status = detail::Access::start_node(node);
    if (status) state = JoinState::joined;
    attempt_lock.unlock();
    const bool is_unavailable = has_error(status, ErrorCode::unavailable);
    if (!is_unavailable && !has_error(status, ErrorCode::conflict)) return status;
    if (!is_unavailable && is_port_holder_alive(options)) {
      return make_error(ErrorCode::conflict,
                        concatenate("node id ", fmt::underlying(get_checked(options.node_id)),
                                    " is in use by a live node; each node needs its own --node"));
    }
    if (const std::string reason = status.error().describe(); reason != logged_reason) {
      spdlog::warn("cannot join yet: {}", reason);
      logged_reason = reason;
    }
    if (is_unavailable && std::chrono::steady_clock::now() - start_time >= kFirstJoinTimeout) {
      state = JoinState::pool_unreachable;
    }
    std::this_thread::sleep_for(kJoinRetryDelay);
  }
}

Result<std::uint64_t> get_page_capacity(Node& node, const PoolLocation& location) {
  RACKPOOL_TRY(node.open_session(Duration()));
  RACKPOOL_ASSIGN(status, load_pool_status(location));
  return status.capacity_bytes - std::min(PoolTotals(status).value_bytes, status.capacity_bytes);
}

[[noreturn]] void exit_with_status(const ProcessLayout& layout, const Status& status) {
  // The main thread and the joining thread can both fail. The first of them ends the process.
  static std::mutex exit_mutex;
  exit_mutex.lock();
  if (!status) log_final_error(status.error());
  mount::mask_fuse_mount(layout.get_mount_directory());
  ::_exit(status ? EXIT_SUCCESS : EXIT_FAILURE);
}

class Daemon {
 public:
  Daemon(Node node, PoolLocation location, ProcessLayout layout, Settings settings)
      : node_(std::move(node)),
        location_(std::move(location)),
        layout_(std::move(layout)),
        settings_(std::move(settings)),
        image_services_(node_, location_, layout_, settings_) {
    if (!settings_.pool_address.empty()) return;
    host_supervisor_.emplace(location_.rack_directory / "pool", settings_.fence_agent,
                             [](const std::string& message) { spdlog::warn("{}", message); });
  }

  // Ends the process if the node can never join.
  void start_joining(const JoinOptions& options) {
    std::thread([this, options] {
      if (const Status status = join_rack(node_, options, join_state_, join_attempt_mutex_);
          !status) {
        // The id is another machine's. Without the lock file, commands here do not address it, but
        // `down` needs that file to find a mount.
        if (has_error(status, ErrorCode::conflict) &&
            ::access(layout_.get_mount_directory().c_str(), F_OK) != 0) {
          ::unlink(layout_.get_lock_file().c_str());
        }
        exit_with_status(layout_, status);
      }
    }).detach();
  }

  // Returns when `stop_signal` is readable, or if a service cannot start.
  Status serve_requests(const FileDescriptor& stop_signal) {
    std::optional<DiskReserve> disk_reserve(
        RackLayout{location_.rack_directory}.get_reserve_file());
    // Containers may be waiting for the replies to their reads, and an earlier boot may have left
    // pins. Pinned images must be reloaded.
    if (std::filesystem::exists(layout_.get_mount_directory()) ||
        std::filesystem::exists(layout_.get_images_directory() / image::kResumeMarkerName) ||
        !settings_.fsdax_device.empty()) {
      const Result<ImageServices*> services = image_services_.open_services();
      // A damaged database fails only the requests for images, each of which opens it again.
      if (has_error(services, ErrorCode::corrupt)) {
        spdlog::error("this node cannot serve images: {}", services.error().describe());
      } else {
        RACKPOOL_TRY(services);
      }
    }
    RACKPOOL_TRY(start_snapshotter());
    RACKPOOL_TRY(start_gateway());
    RACKPOOL_TRY(start_metrics());
    add_value_handlers(handlers_, node_);
    add_image_handlers(handlers_, image_services_);
    handlers_["get_join_state"] = [this](const Message&, Connection&) {
      return Message{{"state", join_state_.load()}};
    };
    RACKPOOL_ASSIGN(listener, listen_on_socket(layout_.get_control_socket()));
    disk_reserve.reset();
    serve_control_socket(listener.get(), stop_signal.get(), handlers_);
    spdlog::info("leaving the rack");
    if (gateway_) gateway_->stop_serving();
    mount::mask_fuse_mount(layout_.get_mount_directory());
    return {};
  }

  // The process exits afterwards, so the mutex stays locked.
  void leave_rack(bool has_claim) {
    // An attempt to join a pool file marks it as in use, which only a leave undoes. One over TCP
    // marks nothing, and may take seconds.
    if (settings_.pool_address.empty() &&
        ::access((location_.rack_directory / "pool.address").c_str(), F_OK) != 0) {
      join_attempt_mutex_.lock();
    }
    if (join_state_ == JoinState::joined) {
      if (has_claim &&
          ::access(RackLayout{location_.rack_directory}.get_host_file().c_str(), F_OK) != 0 &&
          errno == ENOENT) {
        std::ignore = node_.open_session(Duration()).and_then([this](Session session) {
          return release_node_id(session, node_.get_id());
        });
      }
      if (const Status status = node_.leave(); !status) spdlog::error(status.error().message);
    }
    if (host_supervisor_) host_supervisor_->record_departure(node_.get_id());
  }

 private:
  Status start_snapshotter() {
    snapshotter::Options options = settings_.snapshotter;
    options.containerd_socket = options.get_containerd_socket(node_.get_id());
    options.collection_interval = std::clamp<Duration>(
        settings_.mount_idle_timeout, std::chrono::seconds(1), options.collection_interval);
    // gRPC's threads matter only if several nodes share a machine, as after `rackpool up --nodes`.
    const std::filesystem::directory_iterator nodes(layout_.directory.parent_path());
    const auto is_node_directory = [](const std::filesystem::directory_entry& entry) {
      return parse_integer<std::uint32_t>(entry.path().filename().native()).has_value();
    };
    options.starts_lazily = std::ranges::count_if(nodes, is_node_directory) > 1;
    RACKPOOL_ASSIGN(listener, listen_on_socket(layout_.get_snapshotter_socket()));
    snapshotter_.emplace(std::move(listener), layout_.get_snapshots_directory(), options, [this] {
      return image_services_.open_services().map([this](ImageServices* services) {
        return snapshotter::Backend{&services->client, &settings_.registry, services->store.get(),
                                    services->mounts.get(),
                                    std::bind_front(get_page_capacity, std::ref(node_), location_)};
      });
    });
    return {};
  }

  Status start_gateway() {
    const std::filesystem::path address_file = layout_.get_gateway_address_file();
    ::unlink(address_file.c_str());
    if (settings_.gateway.addresses.empty()) return {};
    RACKPOOL_ASSIGN(server, gateway::Server::start_server(node_, settings_.gateway));
    gateway_ = std::move(server);
    const std::vector<std::string> addresses = gateway_->get_addresses();
    spdlog::info("serving the gateway at {}", fmt::join(addresses, " and "));
    record_address(address_file, addresses.front());
    return {};
  }

  // Only `status` reads the file, so a full disk must not stop the node.
  static void record_address(const std::filesystem::path& path, const std::string& address) {
    if (const Status status = write_private_file(path, address); !status)
      spdlog::warn("{}", status.error().describe());
  }

  Status probe_lookup() {
    return run_with_timeout(kProbeTimeout, [this] { return look_up_key(); });
  }

  // Fails at once while the node is fenced.
  Status look_up_key() {
    RACKPOOL_ASSIGN(session, node_.open_session(Duration()));
    RACKPOOL_TRY(page_cache::check_no_shard_lost(session));
    const Result<std::string> value = session.get_string({"rackpool", "health"});
    // A damaged bucket is the same for every node, and must not take them all out of service.
    if (value || has_error(value, ErrorCode::not_found) || has_error(value, ErrorCode::corrupt))
      return {};
    return tl::unexpected(value.error());
  }

  Status check_registries() {
    if (!image_services_.has_images()) return {};
    RACKPOOL_ASSIGN(services, image_services_.open_services());
    return services->store->check_registries();
  }

  // Succeeds if the node can start containers, for which it needs the pool or a registry.
  Result<std::string> check_health() {
    RACKPOOL_TRY(get_checked(snapshotter_).check_health());
    const Status status = probe_lookup();
    std::string silent_hosts;
    for (const native::SilentHost& host : list_silent_hosts())
      silent_hosts += '\n' + hosts::describe_silent_host(host);
    if (const Status fallback = status ? status : check_registries(); !fallback) {
      return make_error(ErrorCode::unavailable, status.error().describe() + "; " +
                                                    fallback.error().describe() + silent_hosts);
    }
    return (status ? "ok" : "degraded: " + status.error().describe()) + silent_hosts + '\n';
  }

  [[nodiscard]] std::vector<native::SilentHost> list_silent_hosts() const {
    if (!host_supervisor_) return {};
    return host_supervisor_->list_silent_hosts();
  }

  void write_host_metrics(MetricWriter& writer) const {
    constexpr std::string_view kHelp = "1 for each silent host that must be powered off.";
    writer.add_gauge("pool_silent_hosts", kHelp, 0);
    for (const native::SilentHost& host : list_silent_hosts()) {
      writer.add_gauge("pool_silent_hosts", kHelp, 1,
                       {{"host", host.name},
                        {"blocks", host.has_claim ? "pool_process" : "quarantine"},
                        {"state", hosts::get_state_name(host.state)},
                        {"fencing_host", host.other_name}});
    }
  }

  Status start_metrics() {
    metrics_.emplace(std::vector<Metrics::Source>{
        std::bind_front(write_core_metrics, std::ref(node_), location_),
        std::bind_front(&Daemon::write_host_metrics, this),
        std::bind_front(&TenantMetrics::write_metrics, &tenant_metrics_),
        std::bind_front(write_gateway_metrics, gateway_.get()),
        std::bind_front(write_image_metrics, std::cref(image_services_)),
        std::bind_front(write_snapshotter_metrics,
                        std::cref(get_checked(snapshotter_).get_counters()))});
    handlers_["metrics"] = [this](const Message&, Connection&) {
      return Message{{"text", metrics_->format_text()}};
    };
    if (settings_.metrics_address == kMetricsDisabled) return {};
    const auto scrape_metrics = [this] {
      // Gives the lookup histogram a sample for each scrape, on an idle node too.
      std::ignore = probe_lookup();
      return metrics_->format_text();
    };
    RACKPOOL_ASSIGN(server,
                    HttpServer::start_server(settings_.metrics_address,
                                             {{"/metrics", scrape_metrics},
                                              {"/healthz", [this] { return check_health(); }}}));
    http_server_ = std::move(server);
    const std::string& address = http_server_->get_address();
    spdlog::info("serving metrics at http://{}/metrics", address);
    record_address(layout_.get_metrics_address_file(), address);
    return {};
  }

  Node node_;
  std::atomic<JoinState> join_state_{JoinState::joining};
  std::mutex join_attempt_mutex_;
  PoolLocation location_;
  ProcessLayout layout_;
  Settings settings_;
  std::optional<hosts::HostSupervisor> host_supervisor_;
  LazyImageServices image_services_;
  std::optional<snapshotter::Server> snapshotter_;
  std::unique_ptr<gateway::Server> gateway_;
  TenantMetrics tenant_metrics_{node_, image_services_, settings_.max_metric_tenant_count};
  std::optional<Metrics> metrics_;
  std::unique_ptr<HttpServer> http_server_;
  HandlerTable handlers_;
  std::jthread device_list_writer_ =
      device::start_device_list_writer(node_, location_, [](const Error& error) {
        spdlog::error("cannot record the pool's devices: {}", error.message);
      });
};

NodeClaim load_claim(const RackLayout& rack, NodeId node_id) {
  const HostRecord record = load_host_record(rack);
  if (record.automatic_id != node_id) return {.token = record.token, .is_forced = true};
  return {.token = record.token, .on_refused = [rack, node_id] {
            if (const HostRecord latest = load_host_record(rack); latest.automatic_id == node_id)
              std::ignore = save_host_record(rack, {latest.token}, /*is_durable=*/false);
          }};
}

Status run_daemon(const RackLayout& rack, NodeId node_id) {
  RACKPOOL_TRY(reserve_standard_descriptors());
  const FileDescriptor stop_signal = block_stop_signals();
  raise_descriptor_limit();
  pin_program(mount::get_keeper_program());
  const ProcessLayout layout = rack.get_node(node_id);
  RACKPOOL_ASSIGN(settings, load_settings(layout.get_settings_file()));
  configure_logging(settings.log_level);
  // The image services open later, when a wrong key would fail every pull.
  RACKPOOL_TRY(parse_signer_keys(settings));
  RACKPOOL_TRY(mount::unmask_fuse_mount(layout.get_mount_directory()));
  const PoolLocation location{rack.directory, settings.pool_address,
                              settings.credentials_directory};
  const auto loss_monitor = start_pool_loss_monitor(rack, node_id, settings);
  const auto handle_event = [loss_monitor](const NodeEvent& event) {
    log_node_event(event);
    if (loss_monitor && event.kind == NodeEvent::Kind::joined) loss_monitor->check_device();
  };
  const JoinOptions join_options{.location = location,
                                 .node_id = node_id,
                                 .cache_bytes = settings.cache_bytes,
                                 .accept_new_pool = true,
                                 .logs_fences = true,
                                 .on_event = handle_event};
  const NodeClaim claim = load_claim(rack, node_id);
  RACKPOOL_ASSIGN(node, detail::Access::create_node(join_options, claim));
  Daemon daemon(std::move(node), location, layout, settings);
  daemon.start_joining(join_options);
  const Status status = daemon.serve_requests(stop_signal);
  daemon.leave_rack(claim.token != 0);
  exit_with_status(layout, status);
}

}  // namespace
}  // namespace rackpool::daemon

int main(int argc, char** argv) {
  if (argc != 3) {
    std::cerr << "rackpool-node is started by 'rackpool up' and 'rackpool node'\n";
    return 2;
  }
  const rackpool::NodeId node_id{static_cast<std::uint32_t>(std::strtoul(argv[2], nullptr, 10))};
  const rackpool::daemon::RackLayout rack{argv[1]};
  rackpool::daemon::exit_with_status(rack.get_node(node_id),
                                     rackpool::daemon::run_daemon(rack, node_id));
}
