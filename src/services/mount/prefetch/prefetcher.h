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
  // Prefetching is optional, so a failure or a full queue only drops them.
  void prefetch_ranges(std::uint64_t tree_number, std::span<const PrefetchRange> ranges);
  // Returns once the tree's ranges have been requested from the kernel or dropped, or after a
  // request on `stop_token`.
  void wait_for_ranges(std::uint64_t tree_number, const std::stop_token& stop_token);
  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_; }
  // Whether no program waits for a request of `thread_id`: the thread prefetches, or has ended.
  [[nodiscard]] bool is_read_ahead(pid_t thread_id) const;

 private:
  void send_batch(std::string_view batch);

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
};

}  // namespace rackpool::mount
