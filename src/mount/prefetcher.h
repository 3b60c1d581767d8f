// Reading ranges of mounted layers into the kernel's cache before a container needs them.
//
// The server only chooses the ranges. A run of the keeper's program reads them, because the server
// must never wait for its own mount.
#pragma once

#include <atomic>
#include <filesystem>
#include <mutex>
#include <span>

#include "base/file_descriptor.h"

namespace rackpool::mount {

// Blocks of one file, counted from its start.
struct PrefetchRange {
  std::uint64_t layer_number = 0;
  // 0 stands for the layer's image, in whose cache the kernel keeps the metadata.
  std::uint64_t inode_number = 0;
  std::uint32_t first_block = 0;
  std::uint32_t block_count = 0;
};

// Thread-safe.
class Prefetcher {
 public:
  // `directory` is MountOptions::directory.
  Prefetcher(std::filesystem::path program, std::filesystem::path directory)
      : program_(std::move(program)), directory_(std::move(directory)) {}

  // Has `ranges` read in parallel, roughly in their order. It never blocks on the mount.
  // Prefetching is optional, so a failure or a full queue only drops them.
  void prefetch_ranges(std::span<const PrefetchRange> ranges);
  [[nodiscard]] bool has_thread(pid_t thread_id) const;

 private:
  void send_batch(std::span<const PrefetchRange> ranges);

  const std::filesystem::path program_;
  const std::filesystem::path directory_;
  std::mutex mutex_;
  // Changed under `mutex_`.
  std::atomic<pid_t> pid_ = 0;
  // The process ends when this closes.
  FileDescriptor socket_;
};

// The main loop of the prefetching process, after the argument kPrefetchArgument.
[[noreturn]] void run_prefetcher(const std::filesystem::path& directory);
inline constexpr const char* kPrefetchArgument = "--prefetch";

}  // namespace rackpool::mount
