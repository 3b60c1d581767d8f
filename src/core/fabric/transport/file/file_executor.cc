#include "core/fabric/transport/file/file_executor.h"

#include <sys/stat.h>

#include "core/fabric/executor/kill_timer.h"
#include "core/fabric/pool_file/address_space_holder.h"
#include "core/fabric/pool_file/write_session.h"
#include "core/fabric/transport/file/executor_presence.h"
#include "core/fabric/transport/ring/ring_server.h"

namespace rackpool {
namespace {

using namespace std::chrono_literals;

// Nothing announces that the last node was killed, or that the file was truncated.
constexpr Duration kUseCheckInterval = 50ms;

bool is_deleted(const PoolFile& file) {
  struct stat status = {};
  return fstat(file.get_descriptor(), &status) == 0 && status.st_nlink == 0;
}

class FileExecutor {
 public:
  FileExecutor(const PoolFile& file, WriteSession& session, const PoolMapping& mapping)
      : file_(file), session_(session), mapping_(mapping) {}

  // A node may attach between the last check and the return.
  Status serve_until_unused(const std::function<void()>& on_serving) {
    std::byte* const memory = mapping_.get_file_memory();
    ring::RingServer server({
        .file_memory = memory,
        .written_ranges = session_.allocate_executor_memory(),
        .geometry = file_.get_geometry(),
        .runtime = runtime_,
        .has_ended =
            [&](Incarnation incarnation) { return !file_.is_incarnation_locked(incarnation); },
        .record_progress = [&] { return session_.record_progress(memory); },
        .on_port_ended = [&] { port_endings_.notify_all(); },
    });
    server.start_serving();
    if (!file_.try_lock_incarnation(kServingLock))
      return make_system_error(concatenate("cannot lock pool file ", file_.get_path()));
    on_serving();
    mapping_.populate_huge_pages();
    // The slow part of ending the session comes first, so that a node can still join meanwhile.
    do {
      RACKPOOL_TRY(wait_until_unused(server));
      if (!is_deleted(file_)) std::ignore = file_.synchronise();
    } while (is_pool_in_use(file_));
    file_.unlock_incarnation(kServingLock);
    return {};
  }

 private:
  Status wait_until_unused(const ring::RingServer& server) {
    while (true) {
      const std::uint32_t ticket = port_endings_.get_ticket();
      RACKPOOL_TRY(mapping_.check_intact());
      if (server.is_pool_stale())
        return make_pool_file_error(file_.get_path(), "was overwritten with an older copy");
      if (!is_pool_in_use(file_)) return {};
      address_space_holder_.start_for_large_pool(mapping_);
      port_endings_.wait(ticket, std::min(session_.maintain_storage(mapping_), kUseCheckInterval));
    }
  }

  const PoolFile& file_;
  WriteSession& session_;
  const PoolMapping& mapping_;
  Runtime& runtime_ = get_system_runtime();
  EventCount port_endings_{runtime_};
  AddressSpaceHolder address_space_holder_;
};

}  // namespace

Status run_file_executor(const std::filesystem::path& path, FilePreparer prepare_file,
                         const std::function<void()>& on_serving) {
  const Result<std::unique_ptr<KillTimer>> kill_timer = KillTimer::start();
  if (!kill_timer) return tl::unexpected(kill_timer.error());
  RACKPOOL_ASSIGN(file, PoolFile::open_unverified(path));
  if (!file.try_lock_incarnation(kServerLock)) return {};
  // Another description, so that the locks of a killed executor do not outlast its threads.
  RACKPOOL_ASSIGN(unlocked_file, PoolFile::open_unverified(path));
  if (!unlocked_file.is_same_file(file)) return make_pool_file_error(path, "was replaced");
  RACKPOOL_ASSIGN(mapping, PoolMapping::create(unlocked_file, PoolMapping::Access::read_write));
  RACKPOOL_ASSIGN(session, WriteSession::begin(file, prepare_file));
  FileExecutor executor(file, *session, *mapping);
  do {
    RACKPOOL_TRY(executor.serve_until_unused(on_serving));
  } while (is_pool_in_use(file));
  // A pool in memory that logind has deleted can still be saved as a snapshot.
  return is_deleted(file) && !file.is_in_memory() ? Status{} : session->end();
}

}  // namespace rackpool
