// rackpool-device: one device of a pool of several devices.

#include <linux/magic.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/statfs.h>

#include <csignal>
#include <iostream>

#include "core/base/errors.h"
#include "core/base/parallel.h"
#include "core/base/standard_descriptors.h"
#include "services/device/replica_files.h"
#include "services/pool_process/device_process.h"
#include "services/pool_process/process_setup.h"
#include "services/support/files.h"

namespace rackpool::device {
namespace {

enum class ExitReason { stop_signal, pool_replaced };

constexpr int kPoolReplacedSignal = SIGUSR2;

Result<ExitReason> serve_until_signal(const daemon::RackLayout& rack, std::uint32_t device_id,
                                      const sigset_t& signals) {
  const daemon::ProcessLayout layout = rack.get_device(device_id);
  RACKPOOL_ASSIGN(settings, daemon::load_settings(layout.get_settings_file()));
  ::unlink(layout.get_cut_file().c_str());
  RACKPOOL_ASSIGN(process, DeviceProcess::start(rack, settings,
                                                [] { ::kill(::getpid(), kPoolReplacedSignal); }));
  while (true) {
    int signal_number = 0;
    sigwait(&signals, &signal_number);
    if (signal_number == kPoolReplacedSignal) return ExitReason::pool_replaced;
    if (signal_number != daemon::kCutSignal) return ExitReason::stop_signal;
    const std::string directions = daemon::read_file(layout.get_cut_file()).value_or("");
    spdlog::warn("injected cut of directions '{}'", directions);
    process->set_cut(directions == "in" || directions == "both",
                     directions == "out" || directions == "both");
  }
}

Status run_device(const daemon::RackLayout& rack, std::uint32_t device_id) {
  RACKPOOL_TRY(reserve_standard_descriptors());
  spdlog::set_default_logger(spdlog::stderr_logger_mt("device"));
  sigset_t signals = tcp::prepare_server_process();
  sigaddset(&signals, daemon::kCutSignal);
  sigaddset(&signals, kPoolReplacedSignal);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
  const ReplicaFiles files(rack.get_device_memory(device_id));
  RACKPOOL_TRY(files.consume_snapshot(rack.get_device_snapshot(device_id)));
  Result<ExitReason> reason;
  do {
    reason = catch_exceptions([&] { return serve_until_signal(rack, device_id, signals); });
  } while (reason == ExitReason::pool_replaced);
  // A snapshot in memory would not survive a reboot either.
  struct statfs file_system = {};
  ::statfs(rack.get_nodes_directory().c_str(), &file_system);
  Status status = file_system.f_type == TMPFS_MAGIC
                      ? Status{}
                      : files.save_snapshot(rack.get_device_snapshot(device_id));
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
  if (status) return 0;
  std::cerr << "rackpool-device: " << status.error().describe() << '\n';
  return status.error().code == rackpool::ErrorCode::invalid_argument ? 2 : 1;
}
