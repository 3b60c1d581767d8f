// Prepares the directory and the pool of a run.

#include <fmt/format.h>

#include "core/base/errors.h"
#include "core/base/file_descriptor.h"
#include "qualification/torture/control/machine_run.h"
#include "qualification/torture/torture.h"
#include "tools/rack/launcher.h"
#include "tools/rack/memory_pool.h"
#include "tools/rack/teardown.h"

namespace rackpool::torture {
namespace {

constexpr std::uint32_t kMinNodeCount = 4;
// Without --history, a run keeps this much in memory for the case that it fails: about 10 minutes
// of the default load.
constexpr off_t kMaxRetainedHistoryBytes = off_t{2} << 30;

Status validate_options(const RunOptions& options, bool is_whole_rack) {
  if (is_whole_rack && options.node_count < kMinNodeCount) {
    return make_error(
        ErrorCode::invalid_argument,
        fmt::format("torture needs at least {} nodes, not {}", kMinNodeCount, options.node_count));
  }
  if (options.faults.has_kind(FaultKind::pool_restart) && !options.has_own_pool_process()) {
    return make_error(ErrorCode::invalid_argument,
                      "the fault pool-restart needs --transport tcp or native");
  }
  if (options.faults.has_kind(FaultKind::executor) && !options.has_own_executor()) {
    return make_error(ErrorCode::invalid_argument,
                      "the fault executor needs --transport file or native, and one device");
  }
  if (options.faults.has_kind(FaultKind::device) && !options.has_own_replicas())
    return make_error(ErrorCode::invalid_argument, "the fault device needs --devices 3 or more");
  if (options.device_count > 1 && options.transport == daemon::Transport::native)
    return make_error(ErrorCode::invalid_argument, "--devices needs --transport tcp or file");
  if (!options.faults.has_kind(FaultKind::quarter_rack) &&
      !options.faults.has_kind(FaultKind::whole_rack)) {
    return {};
  }
  if (!is_whole_rack) {
    return make_error(ErrorCode::invalid_argument,
                      "the faults quarter-rack and whole-rack need all nodes on one machine");
  }
  if (!options.faults.has_kind(FaultKind::kill) && !options.faults.has_kind(FaultKind::pause) &&
      !options.faults.has_kind(FaultKind::stall) && !options.faults.has_kind(FaultKind::cut)) {
    return make_error(
        ErrorCode::invalid_argument,
        "the faults quarter-rack and whole-rack need one of kill, pause, stall and cut");
  }
  return {};
}

Status prepare_history_directory(const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (!error && std::filesystem::is_empty(directory, error)) return {};
  return make_error(ErrorCode::invalid_argument,
                    concatenate("the history directory ", directory,
                                error ? ": " + error.message() : " is not empty"));
}

PoolOptions make_pool_options(const RunOptions& options) {
  PoolOptions pool = options.pool;
  pool.node_count = options.is_resized ? options.node_count / 2 : options.node_count;
  const std::uint64_t bulk_key_count =
      options.load.has_bulk_load() ? options.load.bulk_key_count : 0;
  if (pool.pool_bytes == 0) {
    // The bulk load needs space for its values, and for what it frees while a node is paused.
    const auto paused_update_count =
        static_cast<std::uint64_t>(2 * options.load.bulk_updates_per_s);
    pool.pool_bytes = (std::uint64_t{96} << 20) + (std::uint64_t{options.node_count} << 21) +
                      (options.load.key_count * std::uint64_t{8192}) +
                      ((bulk_key_count + paused_update_count) * 512);
  }
  pool.index_capacity = options.load.key_count + bulk_key_count + (pool.pool_bytes / (16 << 10));
  return pool;
}

Result<Report> run_on_pool(const RunOptions& options, std::optional<off_t> retained_file_bytes) {
  RACKPOOL_ASSIGN(run, MachineRun::create(options, /*is_reference=*/true));
  HistoryMerger merger(HistoryMerger::Source::live);
  RACKPOOL_TRY(merger.add_directory(options.history_directory, {}, retained_file_bytes));
  LiveChecker checker(std::move(merger));
  RACKPOOL_TRY(run->run_whole_rack(checker));
  run.reset();
  RACKPOOL_ASSIGN(report, checker.finish());
  report.require_faults(options.faults.kinds, /*has_external_faults=*/false);
  return report;
}

Result<Report> run_in_directory(RunOptions options, std::optional<off_t> retained_file_bytes) {
  if (options.location) return run_on_pool(options, retained_file_bytes);
  const daemon::RackLayout rack{options.history_directory / "rack"};
  const daemon::Settings settings{.pool = make_pool_options(options),
                                  .transport = options.transport,
                                  .listen_address = "127.0.0.1:0",
                                  .device_count = options.device_count,
                                  .explicit_keys = {"pool.transport"}};
  const bool has_pool_process = options.has_own_pool_process();
  options.location = {.rack_directory = rack.directory};
  const Status started = has_pool_process
                             ? rack::start_pool_process(rack, settings, rack::StartMode::detached)
                             : rack::create_memory_pool(rack.directory, settings.pool);
  Result<Report> report =
      started ? run_on_pool(options, retained_file_bytes) : tl::unexpected(started.error());
  RACKPOOL_TRY(has_pool_process ? rack::stop_rack(rack).map([](bool) {})
                                : rack::remove_memory_pool(rack.directory));
  return report;
}

}  // namespace

Result<Report> run_torture(const RunOptions& options) {
  RACKPOOL_TRY(validate_options(options, /*is_whole_rack=*/true));
  raise_descriptor_limit();
  handle_interruptions();
  if (!options.history_directory.empty()) {
    RACKPOOL_TRY(prepare_history_directory(options.history_directory));
    return run_in_directory(options, std::nullopt);
  }

  std::string directory = "/dev/shm/rackpool-torture-XXXXXX";
  if (::mkdtemp(directory.data()) == nullptr) return make_system_error("create " + directory);
  RunOptions temporary_options = options;
  temporary_options.history_directory = directory;
  Result<Report> report =
      run_in_directory(temporary_options, kMaxRetainedHistoryBytes / options.node_count);
  if (report && report->count_violations() != 0) {
    fmt::print(stderr, "The history and the logs of the nodes are in {}\n", directory);
  } else {
    std::error_code error;
    std::filesystem::remove_all(directory, error);
  }
  return report;
}

Status record_history(const RunOptions& options, bool is_reference) {
  RACKPOOL_TRY(validate_options(options, /*is_whole_rack=*/false));
  raise_descriptor_limit();
  handle_interruptions();
  RACKPOOL_TRY(prepare_history_directory(options.history_directory));
  RACKPOOL_ASSIGN(run, MachineRun::create(options, is_reference));
  return run->run_part_of_rack();
}

}  // namespace rackpool::torture
