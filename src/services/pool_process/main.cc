// rackpool-pool: holds a pool's memory and serves the fabric contract over TCP, or serves the
// mailboxes of a native pool.

#include <fcntl.h>
#include <sys/file.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <iostream>

#include "core/base/code_pages.h"
#include "core/base/errors.h"
#include "core/base/file_descriptor.h"
#include "core/base/parallel.h"
#include "core/base/standard_descriptors.h"
#include "core/fabric/pool_file/pool_file.h"
#include "core/fabric/pool_file/pool_snapshot.h"
#include "core/pool/pool_counters.h"
#include "core/pool/pool_holder.h"
#include "core/pool/stored_pool.h"
#include "rackpool/pool.h"
#include "services/daemon/layout.h"
#include "services/daemon/settings.h"
#include "services/pool_process/executor_supervisor.h"
#include "services/pool_process/native_service.h"
#include "services/pool_process/pool_server.h"
#include "services/pool_process/process_setup.h"

namespace rackpool::tcp {
namespace {

// Returns the exit code.
int report_result(const Result<int>& exit_code) {
  if (exit_code) return *exit_code;
  std::cerr << "rackpool-pool: " << exit_code.error().describe() << '\n';
  return exit_code.error().code == ErrorCode::invalid_argument ? 2 : 1;
}

// `rackpool pool` passes the rack's link to its pool, and has saved the settings in that rack.
Result<int> serve_mailboxes(const std::filesystem::path& pool_file, const sigset_t& stop_signals) {
  const daemon::ProcessLayout layout =
      daemon::RackLayout{pool_file.parent_path()}.get_pool_process();
  const std::filesystem::path settings_file = layout.get_settings_file();
  RACKPOOL_ASSIGN(settings, ::access(settings_file.c_str(), F_OK) == 0
                                ? daemon::load_settings(settings_file)
                                : daemon::Settings());
  // The executor inherits this lock, so a restart waits for the executor of a killed pool process.
  const FileDescriptor directory(::open(layout.directory.c_str(), O_RDONLY | O_CLOEXEC));
  if (directory) ::flock(directory.get(), LOCK_EX);
  return native::supervise_executor(pool_file, stop_signals, [&](bool is_replacement) {
    populate_code_pages();
    return report_result(catch_exceptions([&] {
                           // A standby may have taken over from the predecessor.
                           return native::serve_pool(pool_file,
                                                     settings.is_standby || is_replacement,
                                                     settings.fence_agent);
                         }).map([] { return 0; }));
  });
}

// Returns the exit code.
Result<int> serve_connections(const PoolServerOptions& options, const sigset_t& stop_signals) {
  auto result = catch_exceptions([&] { return PoolServer::start(options); });
  // A failed start may have begun a session. It has released its descriptors by now.
  if (!result) std::ignore = end_interrupted_session(options.pool_file);
  RACKPOOL_ASSIGN(server, std::move(result));
  std::cout << "listening on " << server->get_address() << '\n' << std::flush;
  int signal_number = 0;
  sigwait(&stop_signals, &signal_number);
  return server->shut_down().map([] { return 0; });
}

// Returns the exit code.
Result<int> serve_until_signal(const PoolServerOptions& options, std::span<char*> arguments) {
  RACKPOOL_TRY(reserve_standard_descriptors());
  const sigset_t signals = prepare_server_process();
  RACKPOOL_TRY(migrate_pool(options.pool_file));
  RACKPOOL_ASSIGN(file, PoolFile::open(options.pool_file));
  const PoolHolder holder = file.is_in_memory()
                                ? PoolHolder::start_for_memory_pool(options.pool_file, arguments)
                                : PoolHolder::start_for_disk_pool(options.pool_file, arguments);
  RACKPOOL_ASSIGN(snapshot_writer, SnapshotWriter::open(options.pool_file));
  Result<int> exit_code = file.get_geometry().is_native != 0
                              ? serve_mailboxes(options.pool_file, signals)
                              : serve_connections(options, signals);
  // Also after a failed start, which may have retired the previous snapshot.
  const Status status = snapshot_writer ? snapshot_writer->save_snapshot() : Status{};
  if (status) return exit_code;
  if (exit_code != 0) report_result(exit_code);
  return tl::unexpected(status.error());
}

}  // namespace
}  // namespace rackpool::tcp

int main(int argc, char** argv) {
  rackpool::tcp::PoolServerOptions options;
  options.prepare_file = rackpool::raise_tokens_of_stopped_file;
  CLI::App parser(
      "Serves a RackPool pool file to nodes over TCP, or through its mailboxes if it is native.",
      "rackpool-pool");
  parser.add_option("--pool-file", options.pool_file, "An existing pool file")->required();
  parser.add_option("--listen", options.listen_address, "HOST:PORT; port 0 selects a free port")
      ->capture_default_str();
  parser.add_option(
      "--credentials", options.credentials_directory,
      "The directory from 'rackpool credentials'; required unless the pool is native");
  parser.add_option("--threads", options.thread_count, "Default: one for each core")
      ->check(CLI::Range(0, 1024));
  try {
    parser.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return parser.exit(error) == 0 ? 0 : 2;
  }
  return rackpool::tcp::report_result(rackpool::catch_exceptions(
      [&] { return rackpool::tcp::serve_until_signal(options, std::span(argv, argc)); }));
}
