#include "services/pool_process/device_process.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "core/base/cgroup_limit.h"
#include "core/base/errors.h"
#include "core/base/hash.h"
#include "core/base/text_list.h"
#include "core/fabric/transport/local/device_files.h"
#include "core/fabric/transport/tcp/control_client.h"
#include "core/fabric/transport/tcp/credentials.h"
#include "core/fabric/transport/tcp/endpoint.h"
#include "services/device/address_table.h"
#include "services/device/disk_monitor.h"
#include "services/device/etcd_map_store.h"
#include "services/device/lineage_check.h"
#include "services/device/reset_counter.h"
#include "services/device/shard_host.h"
#include "services/device/store_key.h"
#include "services/pool_process/device_server.h"
#include "services/support/file_replacement.h"
#include "services/support/files.h"

namespace rackpool::device {
namespace {

// A new connection then replaces one whose packets were lost.
constexpr Duration kHeartbeatTimeout = std::chrono::seconds(1);
// For a drained device that does not respond.
constexpr Duration kDrainedHeartbeatInterval = std::chrono::milliseconds(250);
// Within this time, a heartbeat of a running pool reaches each device that it names.
constexpr Duration kDiscoveryTimeout = kHeartbeatTimeout + 2 * kDrainedHeartbeatInterval;
constexpr Duration kControllerInterval = kHeartbeatInterval / 2;

Result<DeviceAddress> parse_device_address(const std::string& text) {
  RACKPOOL_ASSIGN(address, daemon::parse_address(text));
  return DeviceAddress{address.host, address.port};
}

// etcd listens only on IP addresses.
Result<DeviceAddress> resolve_listen_address(const std::string& text) {
  RACKPOOL_ASSIGN(endpoints, tcp::resolve_address(text));
  return parse_device_address(concatenate(endpoints.front()));
}

EtcdCredentials find_etcd_credentials(const std::filesystem::path& directory) {
  const auto find_file = [&](const char* name) {
    return directory.empty() || ::access((directory / name).c_str(), F_OK) != 0
               ? std::filesystem::path()
               : directory / name;
  };
  return {find_file(kAuthorityFileName), find_file(kEtcdIdentityFileName)};
}

bool has_all_entries(const DeviceReport& report) {
  return report.silence_ms.size() == kMaxDeviceCount &&
         report.answered_heartbeats.size() == kMaxDeviceCount &&
         (report.is_from_previous_release() || report.peer_process_ids.size() == kMaxDeviceCount) &&
         report.device_states.size() <= kMaxDeviceCount;
}

class RunningDevice final : public DeviceProcess {
 public:
  RunningDevice(const daemon::Settings& settings, std::function<void(Error)> on_failure)
      : settings_(settings),
        on_failure_(std::move(on_failure)),
        addresses_(split_list(settings.pool_address)),
        identity_{.device = DeviceId{settings.device_id},
                  .address_digest = compute_address_digest(addresses_),
                  .process_id = get_system_runtime().get_random()},
        detector_(identity_.device, addresses_.size(), clock_) {}

  // The server's event loops use the other members, and the threads use the server.
  ~RunningDevice() override {
    for (std::jthread& thread : threads_) thread.request_stop();
    threads_.clear();
    for (std::jthread& thread : peer_threads_) thread.request_stop();
    peer_threads_.clear();
    server_.reset();
  }

  Status start(const daemon::RackLayout& rack, std::function<void()> on_pool_replaced) {
    RACKPOOL_TRY(prepare_store(rack.get_device(settings_.device_id).get_etcd_directory()));
    RACKPOOL_TRY(prepare_local_access(local::DeviceFiles(rack.directory)));
    // A rack directory with the first two devices has started all of them.
    if (!exists(rack.get_device(0).directory) || !exists(rack.get_device(1).directory))
      discovery_end_time_ = clock_.get_time() + kDiscoveryTimeout;
    conflict_file_ = rack.get_device_conflict_file(settings_.device_id);
    PoolOptions pool = settings_.pool;
    pool.is_remote = true;
    host_ = std::make_unique<ShardHost>(ShardHostOptions{
        .memory_directory = rack.get_device_memory(settings_.device_id),
        .map_file = rack.get_device_map_file(settings_.device_id),
        .pool = pool,
        .device_count = static_cast<std::uint32_t>(addresses_.size()),
        .device_words = reset_counter_ ? &reset_counter_->get_words() : nullptr,
        .start_server = [this](const ShardMap& map) -> auto& { return server_->start_shards(map); },
        .on_pool_replaced = std::move(on_pool_replaced)});
    controller_ =
        std::make_unique<Controller>(*store_, *host_, clock_, addresses_.at(settings_.device_id));
    RACKPOOL_ASSIGN(server,
                    tcp::DeviceServer::start(
                        {.device = identity_.device,
                         .listen_address = settings_.listen_address,
                         .credentials_directory = settings_.credentials_directory,
                         .thread_count = settings_.pool_thread_count,
                         .handle_control = [this](Bytes request) { return respond(request); },
                         .pipes = pipes_.get()}));
    server_ = std::move(server);
    spdlog::info("device {} is listening on {}", settings_.device_id, settings_.listen_address);
    start_threads();
    return {};
  }

  void set_cut(bool drops_incoming, bool drops_outgoing) override {
    is_cut_.store(drops_incoming || drops_outgoing);
    server_->set_cut(drops_incoming, drops_outgoing);
    store_->set_cut(is_cut_.load());
    if (supervisor_) supervisor_->set_paused(is_cut_.load());
  }

 private:
  Status prepare_local_access(const local::DeviceFiles& files) {
    if (settings_.transport != daemon::Transport::file) {
      ::unlink(files.get_marker_path().c_str());
      return {};
    }
    RACKPOOL_ASSIGN(counter, ResetCounter::start(files.get_words_path(identity_.device)));
    reset_counter_ = std::move(counter);
    RACKPOOL_ASSIGN(pipes, local::PipeServer::start(files, identity_.device));
    pipes_ = std::move(pipes);
    if (FileDescriptor(::open(files.get_marker_path().c_str(), O_CREAT | O_CLOEXEC, 0600)))
      return {};
    return make_system_error(concatenate("cannot create ", files.get_marker_path()));
  }

  Status prepare_store(const std::filesystem::path& etcd_directory) {
    EtcdMapStoreOptions options{.endpoints = split_list(settings_.etcd_endpoints)};
    if (!options.endpoints.empty()) {
      RACKPOOL_ASSIGN(authority,
                      daemon::read_file(settings_.credentials_directory / kAuthorityFileName));
      options.rack_digest = hash_text(authority, identity_.address_digest);
      options.credentials = find_etcd_credentials(settings_.etcd_credentials_directory);
      store_ = std::make_unique<EtcdMapStore>(std::move(options));
      return {};
    }
    for (const std::string& text : addresses_) {
      RACKPOOL_ASSIGN(address, parse_device_address(text));
      options.addresses.push_back(std::move(address));
    }
    RACKPOOL_ASSIGN(program, find_etcd_program());
    RACKPOOL_ASSIGN(listen_address, resolve_listen_address(settings_.listen_address));
    RACKPOOL_TRY(daemon::create_private_directory(etcd_directory));
    RACKPOOL_TRY(derive_etcd_credentials(settings_.credentials_directory,
                                         options.addresses.at(settings_.device_id).host,
                                         etcd_directory));
    options.credentials = find_etcd_credentials(etcd_directory);
    supervisor_ = std::make_unique<EtcdSupervisor>(
        EtcdSupervisorOptions{program, options.addresses, identity_.device, listen_address,
                              etcd_directory, options.credentials},
        clock_);
    store_ = std::make_unique<EtcdMapStore>(std::move(options));
    return {};
  }

  // `run_step` returns the delay until its next call.
  template <typename Step>
  void start_thread(const char* name, Step run_step) {
    start_thread(threads_, name, std::move(run_step));
  }
  template <typename Step>
  void start_thread(std::vector<std::jthread>& threads, const char* name, Step run_step) {
    threads.emplace_back(
        [this, run_step = std::move(run_step)](const std::stop_token& stop) mutable {
          while (!stop.stop_requested()) clock_.sleep_for(run_step(), stop);
        });
    pthread_setname_np(threads.back().native_handle(), name);
  }

  // Taken after a view, they have an entry for each of its devices.
  [[nodiscard]] std::vector<std::string> list_addresses() const {
    return address_table_.list_addresses(host_->get_map().get());
  }

  // The devices of the settings may all have been drained and erased. They must then find the
  // devices that were added later, instead of a store for a second pool.
  [[nodiscard]] bool is_discovering_pool(const RackView& view) const {
    return clock_.get_time() < discovery_end_time_ &&
           std::ranges::none_of(
               view.reports,
               [](const std::optional<DeviceReport>& report) {
                 return report && report->has_map();
               });
  }

  // Peers and nodes that are still connected to a duplicate reconnect only once it has ended.
  void stop_if_duplicate(const RackView& view) {
    if (!on_failure_ || !view.is_duplicate()) return;
    std::exchange(on_failure_, nullptr)(
        {ErrorCode::conflict,
         concatenate("this process is a duplicate of device ", settings_.device_id, ": device ",
                     to_integer(view.duplicate_observers.front()), " reaches another process at ",
                     addresses_.at(settings_.device_id),
                     "; stop one of the two, or give a new device the next pool.device_id")});
  }

  // The file prevents the next start, at which the other pool may be silent again.
  void stop_if_second_pool(const RackView& view) {
    const Status status = check_not_second_pool(view);
    if (!on_failure_ || status) return;
    const std::string message = concatenate(
        status.error().message,
        ". Both keep their memory. To keep this pool, stop the other pool's devices and delete ",
        conflict_file_.native(),
        ". To give up this pool's values, run 'rackpool down' here and start this device again");
    std::exchange(on_failure_, nullptr)({ErrorCode::conflict, message});
    if (const Status write = replace_file(conflict_file_, message, Durability::power_loss); !write)
      spdlog::error("cannot record the conflict: {}", write.error().message);
  }

  [[nodiscard]] std::vector<DeviceAddress> list_etcd_addresses() const {
    std::vector<DeviceAddress> addresses;
    for (const std::string& text : list_addresses())
      addresses.push_back(parse_device_address(text).value_or(DeviceAddress{}));
    return addresses;
  }

  void update_peers() {
    const RackView view = get_view();
    stop_if_duplicate(view);
    stop_if_second_pool(view);
    if (!supervisor_ && !is_discovering_pool(view))
      store_key_number_.store(select_store_key_number(view, host_->get_map().get()));
    std::vector<std::string> addresses = list_addresses();
    for (std::uint32_t id = 0; id < addresses.size(); ++id) {
      if (view.is_drained(DeviceId{id})) addresses[id].clear();
    }
    server_->set_peer_addresses(addresses);
    for (; peer_count_ < addresses.size(); ++peer_count_) {
      if (peer_count_ != settings_.device_id) start_heartbeats(DeviceId{peer_count_});
    }
  }

  void start_heartbeats(DeviceId peer) {
    start_thread(
        peer_threads_, "device-peer",
        [this, peer, last_problem = std::string(), address = std::string(),
         client = std::unique_ptr<tcp::ControlClient>()]() mutable {
          const std::vector<std::string> addresses = list_addresses();
          if (to_integer(peer) >= addresses.size() || addresses[to_integer(peer)].empty())
            return kHeartbeatInterval;
          if (std::exchange(address, addresses[to_integer(peer)]) != address || !client)
            client = std::make_unique<tcp::ControlClient>(address, settings_.credentials_directory);
          Status status = exchange_heartbeat(peer, *client);
          if (!status && !is_cut_.load()) {
            if (Status refusal = follow_moved_peer(peer, address); !refusal)
              status = std::move(refusal);
          }
          std::string problem = status ? "responds" : status.error().message;
          if (problem != last_problem) {
            spdlog::log(
                has_error(status, ErrorCode::conflict) ? spdlog::level::err : spdlog::level::info,
                "device {}: {}", to_integer(peer), problem);
          }
          last_problem = std::move(problem);
          return !status && get_view().is_drained(peer) ? kDrainedHeartbeatInterval
                                                        : kHeartbeatInterval;
        });
  }

  void start_threads() {
    start_thread("device-timer", [this] {
      detector_.count_elapsed_time(host_->take_node_traffic());
      disk_monitor_.count_elapsed_time(kControllerInterval);
      return kControllerInterval;
    });
    start_thread("device-peers", [this] {
      update_peers();
      return kHeartbeatInterval;
    });
    start_thread("device-memory", [this] {
      available_bytes_.store(read_available_memory_bytes());
      return Controller::kStorePollInterval;
    });
    start_thread("device-control", [this] {
      const RackView view = get_view();
      store_->set_addresses(list_etcd_addresses());
      return controller_->run_step(view) ? Duration() : kControllerInterval;
    });
    threads_.emplace_back([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) host_->update_files(kControllerInterval, stop);
    });
    pthread_setname_np(threads_.back().native_handle(), "device-files");
    threads_.emplace_back([this](const std::stop_token& stop) { adopt_peer_maps(stop); });
    start_thread("device-map", [this, probe_time = TimePoint()]() mutable {
      const bool probes_disk = clock_.get_time() >= probe_time;
      if (probes_disk) {
        probe_time = clock_.get_time() + kDiskProbeInterval;
        disk_monitor_.begin_write();
      }
      if (const Status status = host_->persist_map(probes_disk); probes_disk || !status)
        disk_monitor_.end_write(status);
      return kControllerInterval;
    });
    if (!supervisor_) return;
    start_thread("device-etcd", [this] {
      const RackView view = get_view();
      if (!is_discovering_pool(view))
        supervisor_->run_step(view, host_->get_map().get(), list_etcd_addresses());
      return kHeartbeatInterval;
    });
  }

  // Invariants 3 and 4 of controller.h need this order.
  std::shared_ptr<const ShardMap> fill_report(DeviceReport& report) const {
    report = identity_;
    report.available_bytes = available_bytes_.load();
    disk_monitor_.add_to_report(report);
    detector_.add_to_report(report);
    controller_->add_to_report(report);
    report.store_key_number = store_key_number_.load();
    if (supervisor_) supervisor_->add_to_report(report);
    return host_->add_to_report(report);
  }

  [[nodiscard]] RackView get_view() const {
    DeviceReport report;
    fill_report(report);
    return detector_.get_view(std::move(report));
  }

  [[nodiscard]] std::vector<std::byte> respond(Bytes request_bytes) {
    const Result<ControlRequest> request = decode_request(request_bytes);
    if (!request) return {};
    controller_->handle_request(*request);
    ControlResponse response;
    const std::shared_ptr<const ShardMap> map = fill_report(response.report);
    if (map && (map->geometry.pool_id != request->pool_id || map->version > request->map_version))
      response.map = *map;
    if (request->pool_id == 0 && response.report.has_map()) response.addresses = list_addresses();
    if (const auto& sender = request->sender;
        sender && sender->address_digest == identity_.address_digest) {
      address_table_.record_sender(*sender);
    }
    return encode_response(response);
  }

  Result<ControlResponse> call_peer(DeviceId peer, tcp::ControlClient& client,
                                    const ControlRequest& request) const {
    RACKPOOL_ASSIGN(
        response,
        client.call(encode_request(request), kHeartbeatTimeout).and_then(decode_response));
    if (response.report.device == peer &&
        response.report.address_digest == identity_.address_digest &&
        has_all_entries(response.report)) {
      return std::move(response);
    }
    return make_error(ErrorCode::invalid_argument,
                      "ignored, because its --device or --pool-address contradicts this device's");
  }

  // `peer` does not respond at `address`. It stores a new one in the map only after a majority has
  // reached it there. Fails if a process at another address claims its id, and is refused.
  Status follow_moved_peer(DeviceId peer, const std::string& address) {
    const std::optional<std::string> new_address = address_table_.take_sender_address(peer);
    const std::shared_ptr<const ShardMap> map = host_->get_map();
    if (!new_address || *new_address == address || !map || to_integer(peer) >= map->device_count ||
        std::chrono::milliseconds(get_view().get_own_report().silence_ms.at(to_integer(peer))) <
            kFailureTimeout) {
      return {};
    }
    tcp::ControlClient client(*new_address, settings_.credentials_directory);
    const Result<ControlResponse> response = call_peer(peer, client, {});
    if (!response || !has_all_own_members(*map, response->report)) {
      return make_error(
          ErrorCode::unavailable,
          concatenate("silent at ", address, ", and not accepted at ", *new_address, ": ",
                      response ? "that process lacks its replicas" : response.error().message));
    }
    address_table_.move_device(*map, peer, *new_address);
    return {};
  }

  Status exchange_heartbeat(DeviceId peer, tcp::ControlClient& client) {
    if (is_cut_.load()) return make_error(ErrorCode::unavailable, "this device is cut off");
    DeviceReport own_report = identity_;
    ControlRequest request;
    if (host_->add_to_report(own_report)) request = {own_report.pool_id, own_report.map_version};
    if (own_report.device_states.size() > settings_.device_id)
      request.sender = {identity_.device, identity_.address_digest,
                        addresses_[settings_.device_id]};
    const std::uint64_t heartbeat_number = detector_.begin_heartbeat();
    RACKPOOL_ASSIGN(response, call_peer(peer, client, request));
    own_report = identity_;
    host_->add_to_report(own_report);
    // First, because the report can add devices to the view.
    if (check_compatible(own_report, response.report)) {
      response.addresses.resize(response.report.device_states.size());
      address_table_.learn_addresses(response.addresses);
    }
    RACKPOOL_TRY(
        detector_.record_response(heartbeat_number, std::move(response.report), own_report));
    if (!response.map || response.map->device_count <= settings_.device_id ||
        get_view().is_drained(peer))
      return {};
    const std::lock_guard lock(peer_map_mutex_);
    if (!peer_map_ || peer_map_->version < response.map->version)
      peer_map_ = std::move(response.map);
    peer_map_condition_.notify_one();
    return {};
  }

  // An adoption can wait for the disk, so it must not delay a heartbeat.
  void adopt_peer_maps(const std::stop_token& stop) {
    std::unique_lock lock(peer_map_mutex_);
    while (peer_map_condition_.wait(lock, stop, [this] { return peer_map_.has_value(); })) {
      const ShardMap map = get_checked(std::exchange(peer_map_, std::nullopt));
      lock.unlock();
      controller_->handle_peer_map(identity_.device, map);
      lock.lock();
    }
  }

  Clock& clock_ = get_system_clock();
  const daemon::Settings settings_;
  // For the thread of `update_peers`.
  std::function<void(Error)> on_failure_;
  std::filesystem::path conflict_file_;
  const std::vector<std::string> addresses_;
  AddressTable address_table_{addresses_};
  std::atomic<std::uint64_t> store_key_number_{0};
  TimePoint discovery_end_time_;
  // The fields of a report that never change.
  const DeviceReport identity_;
  FailureDetector detector_;
  DiskMonitor disk_monitor_;
  std::unique_ptr<EtcdMapStore> store_;
  std::unique_ptr<EtcdSupervisor> supervisor_;
  std::unique_ptr<ResetCounter> reset_counter_;
  std::unique_ptr<local::PipeServer> pipes_;
  std::unique_ptr<ShardHost> host_;
  std::unique_ptr<Controller> controller_;
  std::unique_ptr<tcp::DeviceServer> server_;
  std::atomic<bool> is_cut_{false};
  std::mutex peer_map_mutex_;
  std::condition_variable_any peer_map_condition_;
  // The newest that a heartbeat has received since the last adoption.
  std::optional<ShardMap> peer_map_;
  std::atomic<std::uint64_t> available_bytes_{read_available_memory_bytes()};
  std::vector<std::jthread> threads_;
  // For the thread of `update_peers`.
  std::vector<std::jthread> peer_threads_;
  std::uint32_t peer_count_ = 0;
};

}  // namespace

Result<std::unique_ptr<DeviceProcess>> DeviceProcess::start(const daemon::RackLayout& rack,
                                                            const daemon::Settings& settings,
                                                            std::function<void()> on_pool_replaced,
                                                            std::function<void(Error)> on_failure) {
  auto device = std::make_unique<RunningDevice>(settings, std::move(on_failure));
  RACKPOOL_TRY(device->start(rack, std::move(on_pool_replaced)));
  return device;
}

}  // namespace rackpool::device
