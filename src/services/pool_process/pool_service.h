// The executor of a TCP pool. Every event loop calls it, so a revocation waits for the operations
// that are being executed.
#pragma once

#include <memory>
#include <mutex>
#include <shared_mutex>
#include <span>
#include <vector>

#include "core/base/running_time.h"
#include "core/base/worker.h"
#include "core/fabric/executor/direct_memory.h"
#include "core/fabric/pool_file/pool_mapping.h"
#include "core/fabric/pool_file/write_session.h"
#include "core/pool/executor_clock_setup.h"

namespace rackpool::tcp {

// False for a negative descriptor.
[[nodiscard]] bool has_peer_closed(int socket);

// Thread-safe.
class PoolService {
 public:
  // Becomes the file's only writer, and detaches the incarnations of earlier pool processes.
  [[nodiscard]] static Result<std::unique_ptr<PoolService>> open(
      const std::filesystem::path& path, FilePreparer prepare_file = nullptr);

  [[nodiscard]] const Device& get_device() const { return mapping_->get_device(); }
  [[nodiscard]] const PoolMapping& get_mapping() const { return *mapping_; }
  // Fails with `corrupt` if the memory was lost, or if `pool_id` is neither 0 nor this pool's.
  [[nodiscard]] Status check_pool(std::uint64_t pool_id) const;

  // The port is free again once the peer closes `socket`, even before its event loop notices, or
  // has been silent for `compute_max_silence`. The descriptor must stay open until `release`, which
  // detaches the incarnation.
  [[nodiscard]] Result<Incarnation> attach(NodeId node_id, std::uint64_t first_record_word,
                                           Incarnation predecessor, int socket = -1);
  void release(Incarnation incarnation);
  void execute(Incarnation issuer, std::span<WordOperation> operations);
  void write_lines(Incarnation issuer, const LineWrite& write);
  void read_lines(Incarnation issuer, const LineRead& read) { executor_.read_lines(issuer, read); }
  void revoke(Incarnation issuer, Incarnation victim);
  [[nodiscard]] FaultState load_faults(NodeId node_id) { return executor_.load_faults(node_id); }
  [[nodiscard]] Status inject_fault(NodeId node_id, LinkFault fault, Duration amount);

  // Writes the pool to its file system, so that it survives a restart of the machine. No other
  // call may overlap or follow.
  [[nodiscard]] Status persist();
  // Makes every earlier copy of the pool file stale. If the file itself is, the pool counts as
  // lost.
  void record_progress();

 private:
  struct alignas(kLineBytes) PortLock {
    // Held shared from an operation's checks to its last store. A thread that takes it exclusively
    // after changing a port or a permission has waited for every operation that saw the old state.
    // Reads into a buffer need no lock, because they repeat the attachment check afterwards.
    std::shared_mutex mutex;
    // The value of `running_duration_` at the port's latest attach or word operation.
    std::atomic<Duration> request_time{};
  };

  struct Holder {
    Incarnation incarnation = Incarnation::none;
    int socket = -1;
  };

  PoolService(PoolFile file, std::unique_ptr<PoolMapping> mapping);

  [[nodiscard]] std::shared_mutex& get_port_mutex(Incarnation incarnation) {
    return port_locks_[to_integer(get_node_id(incarnation))].mutex;
  }
  void record_request(NodeId node_id) {
    port_locks_[to_integer(node_id)].request_time.store(running_duration_.load(),
                                                        std::memory_order_relaxed);
  }
  void finish_revocation(Incarnation victim);

  PoolFile file_;
  std::unique_ptr<PoolMapping> mapping_;
  std::unique_ptr<WriteSession> session_;
  std::atomic<bool> has_session_{false};
  DirectExecutor executor_{mapping_->get_device(),
                           create_executor_clock(get_system_runtime(), file_.get_geometry())};
  std::vector<PortLock> port_locks_;
  // Also held while a fault word changes.
  std::mutex attach_mutex_;
  // Guarded by `attach_mutex_`.
  std::vector<Holder> holders_;
  // Only `storage_checker_` uses the first, and publishes its duration in the second.
  RunningTime running_time_{get_system_runtime()};
  std::atomic<Duration> running_duration_{};
  Worker storage_checker_{get_system_runtime()};
};

}  // namespace rackpool::tcp
