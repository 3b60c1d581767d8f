#include "services/mount/fuse/fuse_channel.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <sys/eventfd.h>

#include "core/base/errors.h"
#include "services/support/process.h"

namespace rackpool::mount {
namespace {

// A starting container sends its next request within this time, and a worker that has not gone to
// sleep answers it sooner (journal/decisions/fuse-latency.md).
constexpr auto kSpinDuration = std::chrono::microseconds(100);
// A worker wakes another after finding this many requests in a row already waiting. One miss sends
// up to three, which one worker answers sooner than it wakes a second.
constexpr std::size_t kMinBacklogCount = 3;
// This many workers keep up with a replay. More only wake each other, and wait for the lock that a
// preempted one holds. A remote pool gets half as many, whose batches are then larger.
constexpr std::size_t kMinWorkerCount = 4;
constexpr std::size_t kCoresPerWorker = 8;

// The request that this thread's handler is answering.
thread_local Bytes current_request;

}  // namespace

Result<std::unique_ptr<FuseChannel>> FuseChannel::create(MountDescriptors descriptors,
                                                         const fuse_lowlevel_ops& operations,
                                                         BatchHandler answer_batch, void* user_data,
                                                         bool has_network_latency) {
  std::unique_ptr<FuseChannel> channel(new FuseChannel);
  channel->answer_batch_ = answer_batch;
  channel->has_network_latency_ = has_network_latency;
  const std::size_t core_count = std::thread::hardware_concurrency();
  const std::size_t worker_count =
      std::max(std::min(core_count, kMinWorkerCount), core_count / kCoresPerWorker);
  channel->worker_limit_ = std::clamp<std::size_t>(
      has_network_latency ? worker_count / 2 : worker_count, 2, kMaxWorkerCount);
  RACKPOOL_ASSIGN(journal, RequestJournal::open(descriptors.journal));
  channel->journal_ = std::move(journal);

  std::string program_name = "rackpool";
  char* argument = program_name.data();
  fuse_args arguments = FUSE_ARGS_INIT(1, &argument);
  channel->session_.reset(
      ::fuse_session_new(&arguments, &operations, sizeof operations, user_data));
  ::fuse_opt_free_args(&arguments);
  channel->stop_event_ = FileDescriptor(::eventfd(0, EFD_CLOEXEC));
  // libfuse takes "/dev/fd/N" as an existing connection, and closes N with the session.
  const int device = ::fcntl(descriptors.device.get(), F_DUPFD_CLOEXEC, kFirstInheritedDescriptor);
  if (!channel->session_ || !channel->stop_event_ || device < 0 ||
      ::fcntl(device, F_SETFL, O_NONBLOCK) != 0 ||
      ::fuse_session_mount(channel->session_.get(), concatenate("/dev/fd/", device).c_str()) != 0) {
    return make_system_error("create the FUSE session");
  }
  channel->descriptors_ = std::move(descriptors);
  return channel;
}

FuseChannel::~FuseChannel() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  wakeup_.notify_all();
  ::eventfd_write(stop_event_.get(), 1);
  workers_.clear();
  std::unique_lock lock(mutex_);
  requests_released_.wait(lock, [&] { return held_request_count_ == 0; });
}

Status FuseChannel::start() {
  // The kernel queues INIT during mount(2). Replaying it gives libfuse the negotiated state.
  const RequestBuffer init_buffer = journal_->get_init_buffer();
  if (init_buffer.get_request().empty() && !init_buffer.receive_request(descriptors_.device)) {
    return make_system_error("receive the FUSE INIT request");
  }
  dispatch_request(init_buffer);

  for (const RequestBuffer buffer : journal_->adopt_deferred_requests()) {
    dispatch_request(buffer);
    journal_->release_deferred_request(buffer);
  }
  for (std::size_t index = 0; index < kMaxWorkerCount; ++index) {
    const RequestBuffer buffer = journal_->get_worker_buffer(index);
    dispatch_request(buffer);
    buffer.clear();
  }
  answer_batch_();
  is_started_ = true;
  request_worker();
  return {};
}

void FuseChannel::request_worker() {
  const std::scoped_lock lock(mutex_);
  if (has_poller_ || is_wakeup_pending_ || !is_started_ || is_stopping_) return;
  if (parked_count_ > 0) {
    is_wakeup_pending_ = true;
    wakeup_.notify_one();
  } else if (workers_.size() < worker_limit_) {
    try {
      workers_.emplace_back(&FuseChannel::run_worker, this, workers_.size());
    } catch (const std::system_error&) {
      // At the thread limit, the existing workers take the request later.
      if (workers_.empty()) throw;
    }
  }
}

FuseChannel::HeldRequest FuseChannel::hold_request() {
  const std::optional<RequestBuffer> buffer = journal_->store_deferred_request(current_request);
  if (!buffer) return nullptr;
  {
    const std::scoped_lock lock(mutex_);
    ++held_request_count_;
  }
  return {new RequestBuffer(*buffer), [this](const RequestBuffer* held) {
            journal_->release_deferred_request(*held);
            delete held;
            const std::scoped_lock release_lock(mutex_);
            if (--held_request_count_ == 0) requests_released_.notify_all();
          }};
}

void FuseChannel::defer_request(HeldRequest request, const ReadExecutor::QueueKey& key,
                                std::function<void(bool is_dropped)> reply) {
  if (!request) {
    request_worker();
    return reply(/*is_dropped=*/false);
  }
  const auto header = *reinterpret_cast<const fuse_in_header*>(request->get_request().data());
  auto reply_and_release = [request = std::move(request),
                            reply = std::move(reply)](bool is_dropped) { reply(is_dropped); };
  executor_.submit_read(
      key, {static_cast<pid_t>(header.pid), header.unique, std::move(reply_and_release)});
}

void FuseChannel::dispatch_request(RequestBuffer buffer) {
  const MutableBytes request = buffer.get_request();
  if (request.empty()) return;
  current_request = request;
  const fuse_buf message{.size = request.size(), .mem = request.data()};
  ::fuse_session_process_buf(session_.get(), &message);
}

void FuseChannel::run_worker(std::size_t worker_index) {
  ::pthread_setname_np(::pthread_self(), "fuse");
  const RequestBuffer buffer = journal_->get_worker_buffer(worker_index);
  buffer.prefault();
  for (std::size_t backlog_count = 0; !is_stopping_;) {
    if (buffer.receive_request(descriptors_.device)) {
      // Another worker would only take requests from this one's batch.
      if (++backlog_count >= kMinBacklogCount && !has_network_latency_) request_worker();
    } else if (answer_batch_()) {
      continue;
    } else {
      backlog_count = 0;
      if (!wait_for_request(buffer)) return;
    }
    dispatch_request(buffer);
    buffer.clear();
  }
  answer_batch_();
}

bool FuseChannel::wait_for_request(RequestBuffer buffer) {
  std::unique_lock lock(mutex_);
  while (has_poller_) {
    ++parked_count_;
    wakeup_.wait(lock, [&] { return is_wakeup_pending_ || is_stopping_; });
    --parked_count_;
    is_wakeup_pending_ = false;
    if (is_stopping_) return false;
  }
  has_poller_ = true;
  lock.unlock();
  const bool has_request = poll_for_request(buffer);
  lock.lock();
  has_poller_ = false;
  return has_request;
}

bool FuseChannel::poll_for_request(RequestBuffer buffer) {
  const auto spin_deadline = std::chrono::steady_clock::now() + kSpinDuration;
  while (!buffer.receive_request(descriptors_.device)) {
    if (errno == ENODEV || errno == ECONNABORTED || is_stopping_) return false;
    if (std::chrono::steady_clock::now() < spin_deadline) {
      std::this_thread::yield();
    } else {
      std::array<pollfd, 2> entries{
          {{descriptors_.device.get(), POLLIN, 0}, {stop_event_.get(), POLLIN, 0}}};
      ::poll(entries.data(), entries.size(), -1);
    }
  }
  return true;
}

}  // namespace rackpool::mount
