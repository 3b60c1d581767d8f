#include "core/fabric/transport/file/file_pool.h"

#include "core/base/backoff.h"
#include "core/base/errors.h"
#include "core/fabric/transport/file/executor_presence.h"
#include "core/fabric/transport/ring/mailbox.h"

namespace rackpool {
namespace {

using namespace std::chrono_literals;

// It does not count the time in which an executor verifies or synchronises the file.
constexpr Duration kRequestTimeout = 10s;
// In each such interval, only one process of the host starts an executor. One that is paused while
// it does so thus delays the others by at most this long.
constexpr Duration kLaunchInterval = 100ms;
// Each query of a file lock scans the locks of all nodes under one spin lock. So in each such
// interval, only one of the processes that wait for the executor asks whether it exists.
constexpr Duration kPresenceCheckInterval = 2ms;
constexpr Duration kExitTimeout = 100ms;

}  // namespace

FilePool::FilePool(PoolFile file, std::unique_ptr<PoolMapping> mapping)
    : file_(std::move(file)), layout_(file_.get_geometry()), mapping_(std::move(mapping)) {}

Result<std::shared_ptr<FilePool>> FilePool::open(PoolFile file) {
  RACKPOOL_ASSIGN(mapping, PoolMapping::create(file, PoolMapping::Access::read_only));
  const ring::RingLayout layout(file.get_geometry());
  if (!mapping->set_writable(layout.shared_requests, ring::RingLayout::kPageBytes, true))
    return make_system_error("cannot map the pool's request lines");
  return std::shared_ptr<FilePool>(new FilePool(std::move(file), std::move(mapping)));
}

Result<PoolFile> FilePool::reopen_file() const {
  RACKPOOL_ASSIGN(reopened, PoolFile::open(file_.get_path()));
  if (reopened.is_same_file(file_) && mapping_->is_intact()) return std::move(reopened);
  return make_pool_file_error(file_.get_path(), "was replaced or lost its memory");
}

Result<PoolFile> FilePool::begin_requests() {
  RACKPOOL_ASSIGN(file, reopen_file());
  RACKPOOL_TRY(file.lock_as_requester());
  RACKPOOL_TRY(repeat_with_executor([this] { return file_.is_incarnation_locked(kServingLock); }));
  return std::move(file);
}

Result<PortLine> FilePool::send_request(const ring::HostRequest& request,
                                        const PortLinePredicate& is_done) {
  PortLine line{};
  RACKPOOL_TRY(repeat_with_executor([&] {
    line = mapping_->load_port_line(request.node_id);
    if (is_done(line)) return true;
    post_request(request);
    return false;
  }));
  RACKPOOL_TRY(mapping_->check_intact());
  return line;
}

void FilePool::post_request(const ring::HostRequest& request) const {
  // A new pool in the same file uses the same incarnations.
  if (!mapping_->is_intact()) return;
  post_host_request(mapping_->get_file_memory(), layout_, MemoryModel(file_.get_geometry()),
                    get_system_runtime(), request);
}

Status FilePool::repeat_with_executor(const std::function<bool()>& attempt) {
  Runtime& runtime = get_system_runtime();
  Backoff backoff(runtime, 100us, 20ms);
  for (Duration elapsed{}, uncounted{}; !attempt();) {
    RACKPOOL_TRY(mapping_->check_intact());
    if (elapsed >= kRequestTimeout) {
      return make_error(ErrorCode::unavailable, concatenate("the executor of pool file ",
                                                            file_.get_path(), " does not answer"));
    }
    RACKPOOL_TRY(start_missing_executor(Duration::max()));
    const Duration delay = backoff.get_next_delay();
    runtime.sleep_for(delay);
    uncounted += delay;
    if (uncounted < kLaunchInterval) continue;
    if (file_.is_incarnation_locked(kServingLock) || !file_.is_incarnation_locked(kServerLock))
      elapsed += uncounted;
    uncounted = {};
  }
  return {};
}

Status FilePool::start_missing_executor(Duration timeout) {
  const Duration now = get_system_runtime().get_time().time_since_epoch();
  if (!ring::Doorbells(mapping_->get_file_memory(), layout_)
           .try_claim_interval(static_cast<std::uint32_t>(now / kPresenceCheckInterval))) {
    return {};
  }
  const std::unique_lock lock(launcher_mutex_, std::try_to_lock);
  if (!lock || file_.is_incarnation_locked(kServerLock)) return {};
  // Before the launch lock, which a process that cannot reach the file must leave to others.
  RACKPOOL_ASSIGN(file, reopen_file());
  std::error_code error;
  std::filesystem::path path = canonical(file.get_path(), error);
  // The file has just been opened, so it has no name, as that of `rackpool replay`.
  if (error) path = concatenate("/proc/", getpid(), "/fd/", file_.get_descriptor());
  const auto interval_index = get_system_runtime().get_time().time_since_epoch() / kLaunchInterval;
  if (!file.try_lock_launch_interval(interval_index) || file_.is_incarnation_locked(kServerLock))
    return {};
  Status status = launcher_.launch_executor(path, timeout);
  // Unlike the new executor's, this description still learns of a failed write-back that another
  // program has seen first. The call records it for the pool's stop.
  [[maybe_unused]] const Status write_status = file_.check_write_errors();
  if (!has_error(status, ErrorCode::conflict)) return status;
  return make_error(ErrorCode::access_denied,
                    concatenate("pool file ", file_.get_path(), " is served by a pool process"));
}

void FilePool::wait_for_executor_exit() {
  wait_for_unused_executor(file_);
  if (const std::unique_lock lock(launcher_mutex_, std::try_to_lock);
      lock && !file_.is_incarnation_locked(kServerLock)) {
    launcher_.reap_process(kExitTimeout);
  }
}

}  // namespace rackpool
