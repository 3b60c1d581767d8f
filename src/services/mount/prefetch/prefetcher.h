// Reading ranges of mounted trees into the kernel's cache before a container needs them.
//
// The server only chooses the ranges. A run of the keeper's program reads them, because the server
// must never wait for its own mount.
#pragma once

#include <atomic>
#include <filesystem>
#include <mutex>
#include <span>
#include <stop_token>

#include "core/base/file_descriptor.h"
#include "core/base/runtime.h"
#include "rackpool/result.h"

namespace rackpool::mount {

// Blocks of one file, counted from its start.
struct PrefetchRange {
  // From the layers directory.
  std::string path;
  std::uint32_t first_block = 0;
  std::uint32_t block_count = 0;
};

// Thread-safe.
class Prefetcher {
 public:
  // `directory` and `has_network_latency` are those of MountOptions.
  Prefetcher(std::filesystem::path program, std::filesystem::path directory,
             bool has_network_latency)
      : program_(std::move(program)),
        directory_(std::move(directory)),
        has_network_latency_(has_network_latency) {}

  // False once a layer is on a loop device. That hides who reads, so the server would fetch
  // predicted pages from registries, and could record no start.
  [[nodiscard]] bool is_available() const;
  // Has `ranges` read in parallel, roughly in their order. It never blocks on the mount.
  // Prefetching is optional, so a failure or a full queue drops them, is reported, and returns
  // false.
  bool prefetch_ranges(std::uint64_t tree_number, std::span<const PrefetchRange> ranges);
  // Has `ranges` removed from the kernel's cache, before those of any later call are read.
  void discard_ranges(std::span<const PrefetchRange> ranges);
  // Reports the process if it has ended. The next ranges start another.
  void check_process();
  // Of the failed starts and the unexpected ends of the process, and the dropped messages.
  [[nodiscard]] std::uint64_t get_failure_count() const { return failure_count_; }
  // Returns once the tree's ranges have been requested from the kernel or dropped, or after a
  // request on `stop_token`.
  void wait_for_ranges(std::uint64_t tree_number, const std::stop_token& stop_token);
  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_; }
  // Whether no program waits for a request of `thread_id`: the thread prefetches, or has ended.
  [[nodiscard]] bool is_read_ahead(pid_t thread_id) const;

 private:
  [[nodiscard]] bool send_batch(std::string_view batch);
  // These three require `mutex_`.
  [[nodiscard]] Status start_process();
  void reap_process();
  void report_failure(std::string_view cause);

  const std::filesystem::path program_;
  const std::filesystem::path directory_;
  const bool has_network_latency_;
  // Admits one reader of the process's replies, and guards `reply_token_`. It precedes `mutex_`.
  std::mutex reply_mutex_;
  std::uint32_t reply_token_ = 0;
  std::mutex mutex_;
  // Changed under `mutex_`.
  std::atomic<pid_t> pid_ = 0;
  // The process ends when this closes.
  FileDescriptor socket_;
  // A memory file, to which the process writes the error that ends it.
  FileDescriptor error_file_;
  std::atomic<std::uint64_t> failure_count_ = 0;
  TimePoint next_log_time_;
};

}  // namespace rackpool::mount
