// The threads that take requests from a FUSE connection and pass them to libfuse's handlers.
#pragma once

#include <fuse_lowlevel.h>

#include <condition_variable>
#include <memory>
#include <mutex>
#include <thread>

#include "services/mount/fuse/keeper.h"
#include "services/mount/fuse/read_executor.h"
#include "services/mount/fuse/request_journal.h"

namespace rackpool::mount {

// At most one worker, the poller, waits for requests, and it answers them itself. Others are woken
// only when requests queue up, because a wake-up costs more than most requests do. Over a network,
// a worker takes all waiting reads before it answers them, so that they share their round trips.
class FuseChannel {
 public:
  // Keeps a copy of a READ request in the journal, until its last reference is destroyed.
  using HeldRequest = std::shared_ptr<const RequestBuffer>;
  // Answers the requests that the calling thread's handlers have held for a batch. Returns whether
  // there were any.
  using BatchHandler = bool (*)();

  // `operations` get `user_data` as libfuse's user data. A worker calls `answer_batch` when no
  // further request is waiting. Nothing is answered before `start`. `has_network_latency` is that
  // of the pool.
  [[nodiscard]] static Result<std::unique_ptr<FuseChannel>> create(
      MountDescriptors descriptors, const fuse_lowlevel_ops& operations, BatchHandler answer_batch,
      void* user_data, bool has_network_latency);
  FuseChannel(const FuseChannel&) = delete;
  // Waits until no request is held.
  ~FuseChannel();

  // Answers INIT, or restores its state, and the requests in the journal. Then starts the workers.
  [[nodiscard]] Status start();

  // For a handler that is about to take long: lets another worker take requests meanwhile.
  void request_worker();
  // For the READ handler: holds its request. Returns null if the journal is full.
  [[nodiscard]] HeldRequest hold_request();
  // Runs `reply` as a DeferredRead in the queue `key`, or at once if `request` is null.
  void defer_request(HeldRequest request, const ReadExecutor::QueueKey& key,
                     std::function<void(bool is_dropped)> reply);
  // Whether a batch of reads costs much less than its reads one by one.
  [[nodiscard]] bool should_batch_reads() const { return has_network_latency_; }

  [[nodiscard]] const MountDescriptors& get_descriptors() const { return descriptors_; }
  [[nodiscard]] RequestJournal& get_journal() { return *journal_; }

 private:
  FuseChannel() = default;

  void dispatch_request(RequestBuffer buffer);
  void run_worker(std::size_t worker_index);
  // Each returns false when the worker must end.
  [[nodiscard]] bool wait_for_request(RequestBuffer buffer);
  [[nodiscard]] bool poll_for_request(RequestBuffer buffer);

  BatchHandler answer_batch_ = nullptr;
  bool has_network_latency_ = false;
  MountDescriptors descriptors_;
  std::unique_ptr<RequestJournal> journal_;
  std::unique_ptr<fuse_session, decltype(&fuse_session_destroy)> session_{nullptr,
                                                                          fuse_session_destroy};
  FileDescriptor stop_event_;
  ReadExecutor executor_;

  std::mutex mutex_;
  std::condition_variable wakeup_;
  std::condition_variable requests_released_;
  std::vector<std::jthread> workers_;
  std::size_t worker_limit_ = 0;
  std::size_t parked_count_ = 0;
  std::size_t held_request_count_ = 0;
  // Whether a worker was woken or started, and has not yet looked for a request.
  bool is_wakeup_pending_ = false;
  bool has_poller_ = false;
  bool is_started_ = false;
  std::atomic<bool> is_stopping_ = false;
};

}  // namespace rackpool::mount
