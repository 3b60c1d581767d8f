// rackpool-device: one device of a pool of several devices.

#include <linux/magic.h>
#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/statfs.h>

#include <csignal>
#include <future>
#include <iostream>

#include "core/base/errors.h"
#include "core/base/parallel.h"
#include "core/base/standard_descriptors.h"
#include "services/device/device_snapshot.h"
#include "services/device/map_file.h"
#include "services/device/replica_files.h"
#include "services/pool_process/device_process.h"
#include "services/pool_process/process_setup.h"
#include "services/support/files.h"

namespace rackpool::device {
namespace {

enum class ExitReason { stop_signal, pool_replaced };

constexpr int kPoolReplacedSignal = SIGUSR2;
constexpr std::size_t kLogQueueLength = 4096;

// At a stop signal, it keeps the replicas open in `final_replicas`.
Result<ExitReason> serve_until_signal(const daemon::RackLayout& rack, std::uint32_t device_id,
                                      const sigset_t& signals,
                                      std::vector<OpenReplica>& final_replicas) {
  const daemon::ProcessLayout layout = rack.get_device(device_id);
  RACKPOOL_ASSIGN(settings, daemon::load_settings(layout.get_settings_file()));
  ::unlink(layout.get_cut_file().c_str());
  std::promise<Error> failure_promise;
  std::future<Error> failure = failure_promise.get_future();
  const auto handle_failure = [&](Error error) {
    failure_promise.set_value(std::move(error));
    ::kill(::getpid(), SIGTERM);
  };
  RACKPOOL_ASSIGN(process, DeviceProcess::start(
                               rack, settings, [] { ::kill(::getpid(), kPoolReplacedSignal); },
                               handle_failure));
  while (true) {
    int signal_number = 0;
    sigwait(&signals, &signal_number);
    if (signal_number == kPoolReplacedSignal) return ExitReason::pool_replaced;
    if (signal_number != daemon::kCutSignal) {
      RACKPOOL_ASSIGN(replicas, open_process_replicas("/proc/self"));
      final_replicas = std::move(replicas);
      if (failure.wait_for(Duration::zero()) == std::future_status::ready)
        return tl::unexpected(failure.get());
      return ExitReason::stop_signal;
    }
    const std::string directions = daemon::read_file(layout.get_cut_file()).value_or("");
    spdlog::warn("injected cut of directions '{}'", directions);
    process->set_cut(directions == "in" || directions == "both",
                     directions == "out" || directions == "both");
  }
}

Status save_memory(const daemon::RackLayout& rack, std::uint32_t device_id,
                   const std::vector<OpenReplica>& final_replicas) {
  const std::filesystem::path memory_directory = rack.get_device_memory(device_id);
  const std::filesystem::path snapshot_directory = rack.get_device_snapshot(device_id);
  // A snapshot in memory would not survive a reboot either.
  struct statfs file_system = {};
  ::statfs(rack.get_nodes_directory().c_str(), &file_system);
  Status status = file_system.f_type == TMPFS_MAGIC
                      ? Status{}
                      : save_snapshot(memory_directory, snapshot_directory);
  if (final_replicas.empty() || ReplicaFiles(memory_directory).load_map() ||
      has_unused_snapshot(snapshot_directory).value_or(false)) {
    return status;
  }
  // A logout has deleted the directory, so only this process has the replicas.
  const std::filesystem::path map_path = rack.get_device_map_file(device_id);
  const std::optional<ShardMap> map = MapFile(map_path).get_map();
  if (!map) return make_error(ErrorCode::io_error, concatenate("cannot read ", map_path));
  return save_open_replicas(final_replicas, *map, snapshot_directory);
}

Status run_device(const daemon::RackLayout& rack, std::uint32_t device_id) {
  RACKPOOL_TRY(reserve_standard_descriptors());
  if (Result<std::string> conflict = daemon::read_file(rack.get_device_conflict_file(device_id)))
    return make_error(ErrorCode::conflict, std::move(*conflict));
  sigset_t signals = tcp::prepare_server_process();
  sigaddset(&signals, daemon::kCutSignal);
  sigaddset(&signals, kPoolReplacedSignal);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
  // The log's disk may hang. A full queue drops its oldest message.
  spdlog::init_thread_pool(kLogQueueLength, 1);
  spdlog::set_default_logger(spdlog::create_async_nb<spdlog::sinks::stderr_sink_mt>("device"));
  std::vector<OpenReplica> final_replicas;
  Result<ExitReason> reason = catch_exceptions([&]() -> Result<ExitReason> {
    RACKPOOL_TRY(
        consume_snapshot(rack.get_device_memory(device_id), rack.get_device_snapshot(device_id)));
    while (true) {
      RACKPOOL_ASSIGN(exit_reason, serve_until_signal(rack, device_id, signals, final_replicas));
      if (exit_reason != ExitReason::pool_replaced) return exit_reason;
    }
  });
  // Also after a failed start, which may have retired the previous snapshot.
  Status status = save_memory(rack, device_id, final_replicas);
  if (!reason && !status) spdlog::error("cannot save a snapshot: {}", status.error().message);
  RACKPOOL_TRY(reason);
  return status;
}

}  // namespace
}  // namespace rackpool::device

int main(int argc, char** argv) {
  if (argc != 3) {
    std::cerr << "rackpool-device is started by 'rackpool up' and 'rackpool pool'\n";
    return 2;
  }
  const rackpool::Status status = rackpool::catch_exceptions(
      [&] { return rackpool::device::run_device({argv[1]}, std::strtoul(argv[2], nullptr, 10)); });
  // It writes the queued messages, so that the error is the log's last line.
  spdlog::shutdown();
  if (status) return 0;
  std::cerr << "rackpool-device: " << status.error().describe() << '\n';
  return status.error().code == rackpool::ErrorCode::invalid_argument ? 2 : 1;
}
