#include "services/pool_process/native_service.h"

#include <fstream>
#include <iostream>

#include "core/base/errors.h"
#include "core/fabric/executor/kill_timer.h"
#include "core/fabric/pool_file/superblock.h"
#include "core/fabric/transport/native/mailbox_server.h"
#include "core/pool/executor_clock_setup.h"
#include "services/hosts/host_supervisor.h"
#include "services/pool_process/executor_supervisor.h"

namespace rackpool::native {
namespace {

// A standby stores its heartbeat and looks for claims at least 20 times in this interval.
constexpr Duration kStandbyTimeout = std::chrono::milliseconds(500);

void log_message(const std::string& message) { std::cerr << message + '\n'; }

bool is_process_stopped(pid_t process_id) {
  std::string fields;
  std::getline(std::ifstream(concatenate("/proc/", process_id, "/stat")), fields);
  // The state follows the name, which ends at the last parenthesis. A tracer's stop is 't'.
  const std::size_t name_end = fields.rfind(") ");
  return name_end != std::string::npos && std::toupper(fields[name_end + 2]) == 'T';
}

bool is_earlier_boot(const HostId& id, const HostId& own_id) {
  return id.machine == own_id.machine && id.boot != own_id.boot;
}

// Whether an earlier boot of this machine holds the claim. `register_host` overwrites that record.
bool has_claim_of_earlier_boot(NativeFabric& fabric) {
  return std::ranges::any_of(fabric.get_host_table().load_hosts(), [&](const HostEntry& host) {
    return host.has_claim() && is_earlier_boot(host.id, fabric.get_host()->get_id());
  });
}

// All boots have the same HostId in a regular file, but only one uses that at a time.
bool is_file_from_other_boot(const NativeFabric& fabric, std::uint64_t boot_hash) {
  const std::uint64_t stored_hash = fabric.load_word(fabric.get_layout().server_boot);
  return stored_hash != 0 && stored_hash != boot_hash;
}

class NativeService {
 public:
  NativeService(hosts::HostPins pins, std::uint64_t boot_hash, bool has_server_rebooted)
      : pins_(std::move(pins)), boot_hash_(boot_hash), has_server_rebooted_(has_server_rebooted) {
    sigemptyset(&signals_);
    sigaddset(&signals_, kStopSignal);
    sigaddset(&signals_, kOrphanSignal);
  }

  Status run_service(bool is_standby, bool is_file) {
    RACKPOOL_ASSIGN(server, wait_for_claim(is_standby));
    if (!server) return {};
    RACKPOOL_TRY(serve_until_signal(*server));
    // `shut_down` holds kServerLock while it synchronises a file, so that is left to the last pool
    // process. If the standby has ended too, this one is the last.
    if (is_file && fabric_.get_runtime().get_time() < standby_expiry_time_ &&
        server->prepare_handover()) {
      server->release_claim();
      server.reset();
      if (wait_for_successor()) return {};
      Result<std::unique_ptr<MailboxServer>> restarted = start_server(create_clock());
      if (has_error(restarted, ErrorCode::conflict)) return {};
      if (!restarted) return tl::unexpected(restarted.error());
      server = std::move(*restarted);
    }
    return server->shut_down();
  }

 private:
  [[nodiscard]] ExecutorClock create_clock() const {
    return create_executor_clock(fabric_.get_runtime(), fabric_.get_geometry());
  }
  // Whether a port is attached, and no earlier boot of this machine has one or the claim. A silent
  // host may only be paused.
  [[nodiscard]] bool may_rack_be_running() const {
    if (has_server_rebooted_) return false;
    const HostId own_id = fabric_.get_host()->get_id();
    bool has_attached_port = false;
    for (const PortLine& line : fabric_.load_port_lines()) {
      if (line.get_port().state != PortState::attached) continue;
      if (is_earlier_boot(line.host, own_id)) return false;
      has_attached_port = true;
    }
    return has_attached_port;
  }
  [[nodiscard]] Result<std::unique_ptr<MailboxServer>> start_server(ExecutorClock clock) const {
    if (!clock.is_running() && may_rack_be_running()) clock.ignore_wall_offset();
    return MailboxServer::start_with_clock(fabric_.get_host(), clock);
  }

  // Returns null after a stop signal.
  Result<std::unique_ptr<MailboxServer>> wait_for_claim(bool is_standby) {
    ExecutorClock clock = create_clock();
    Result<std::unique_ptr<MailboxServer>> server = start_server(clock);
    if (!is_standby || !has_error(server, ErrorCode::conflict)) return server;
    std::cout << "listening on the host table, as a standby\n" << std::flush;
    // It has its own thread, because a flush or an unanswered request must not delay a takeover.
    host_monitor_.start("pool-host", ThreadPriority::recovery, [this] {
      fabric_.maintain_host(/*is_server=*/false);
      return kMaxHeartbeatInterval;
    });
    HostTable& table = fabric_.get_host_table();
    while (has_error(server, ErrorCode::conflict)) {
      RACKPOOL_TRY(fabric_.check_pool());
      table.store_standby_heartbeat();
      clock.observe_line([this](PoolOffset offset) {
        return fabric_.load_word(fabric_.get_layout().address_space + to_integer(offset));
      });
      if (wait_for_stop_signal()) return nullptr;
      const std::vector<HostEntry> hosts = table.load_hosts();
      end_dead_claims(*fabric_.get_host(), table, hosts);
      if (std::ranges::none_of(hosts, &HostEntry::has_claim)) server = start_server(clock);
    }
    return server;
  }

  Status serve_until_signal(MailboxServer& server) {
    std::cout << "listening on mailboxes\n" << std::flush;
    host_monitor_.request_stop();
    fabric_.get_host_table().store_protected_words(fabric_.get_layout().server_boot,
                                                   {{boot_hash_}});
    Worker pin_releaser(fabric_.get_runtime());
    pin_releaser.start("pool-pins", ThreadPriority::normal, [this] {
      const Status status = pins_.release_pins_of_fenced_hosts();
      if (!status) log_message("cannot release a fenced host's pins: " + status.error().describe());
      return status ? 2 * poll_interval_ : kMaxHeartbeatInterval;
    });
    Status status;
    std::uint64_t poll_count = 0;
    // It counts iterations, so that a freeze of the whole host adds little.
    Duration stall_duration{};
    const HostTable& table = fabric_.get_host_table();
    std::uint64_t heartbeat = table.load_standby_heartbeat();
    while (status && !wait_for_stop_signal(&server)) {
      const std::uint64_t previous_heartbeat =
          std::exchange(heartbeat, table.load_standby_heartbeat());
      if (heartbeat != previous_heartbeat)
        standby_expiry_time_ = fabric_.get_runtime().get_time() + kStandbyTimeout;
      const std::uint64_t previous_count = std::exchange(poll_count, server.get_poll_count());
      const bool is_stalled = poll_count == previous_count;
      const bool is_unsupervised = is_process_stopped(::getppid());
      stall_duration = is_stalled || is_unsupervised ? stall_duration + poll_interval_ : Duration{};
      // Without a standby, a successor on this host would wait for the same device or disk.
      if (stall_duration >= pins_.get_lease_duration() / 3 && heartbeat != previous_heartbeat) {
        ::kill(is_unsupervised ? ::getppid() : ::getpid(), SIGKILL);
        // Linux drops that SIGKILL if the pool process is the init process of a container.
        ::raise(kOrphanSignal);
      }
      status = server.check_pool();
    }
    if (!status) {
      server.stop_serving();
      return status;
    }
    pin_releaser.stop();
    return {};
  }

  // Returns whether another pool process has claimed the pool within kStandbyTimeout.
  [[nodiscard]] bool wait_for_successor() const {
    Runtime& runtime = fabric_.get_runtime();
    const TimePoint deadline = runtime.get_time() + kStandbyTimeout;
    for (; runtime.get_time() < deadline; runtime.sleep_for(poll_interval_)) {
      if (std::ranges::any_of(fabric_.get_host_table().load_hosts(), &HostEntry::has_claim))
        return true;
    }
    return false;
  }

  // Ends this process, as a crash would, if the pool process has died. No other process of this
  // host may be left to confirm that, so `server` gives up its claim first.
  [[nodiscard]] bool wait_for_stop_signal(MailboxServer* server = nullptr) const {
    const timespec timeout{.tv_sec = 0, .tv_nsec = poll_interval_.count()};
    const int signal_number = sigtimedwait(&signals_, nullptr, &timeout);
    if (signal_number != kOrphanSignal) return signal_number >= 0;
    if (server != nullptr) server->release_claim();
    ::_exit(EXIT_FAILURE);
  }

  hosts::HostPins pins_;
  const std::uint64_t boot_hash_;
  const bool has_server_rebooted_;
  NativeFabric& fabric_ = *pins_.get_fabric();
  const Duration poll_interval_ =
      std::min<Duration>(pins_.get_lease_duration() / 32, std::chrono::milliseconds(25));
  sigset_t signals_{};
  TimePoint standby_expiry_time_;
  // A standby's. MailboxServer has its own.
  Worker host_monitor_{fabric_.get_runtime()};
};

}  // namespace

Status serve_pool(const std::filesystem::path& pool_file, bool is_standby,
                  const hosts::FenceAgent& agent) {
  RACKPOOL_ASSIGN(pins, hosts::HostPins::open(pool_file));
  // A rack with a long lease expects long pauses of its hosts.
  const auto kill_timer = KillTimer::start(pins.get_lease_duration() / 8);
  if (!kill_timer) return tl::unexpected(kill_timer.error());
  std::error_code error;
  const bool is_file = is_regular_file(pool_file, error);
  RACKPOOL_ASSIGN(boot_id, read_boot_id());
  const std::uint64_t boot_hash = hash_bytes(std::as_bytes(std::span(boot_id)));
  const bool has_server_rebooted = is_file ? is_file_from_other_boot(*pins.get_fabric(), boot_hash)
                                           : has_claim_of_earlier_boot(*pins.get_fabric());
  RACKPOOL_TRY(pins.get_fabric()->get_host_table().register_host(/*is_service=*/true));
  hosts::HostSupervisor supervisor(pool_file, agent, log_message);
  Status status =
      NativeService(pins, boot_hash, has_server_rebooted).run_service(is_standby, is_file);
  // After kServerLock is free, because a node that stops before then leaves this to this process.
  supervisor.record_departure(std::nullopt);
  return status;
}

}  // namespace rackpool::native
