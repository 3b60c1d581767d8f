// Reading ranges of mounted trees into the kernel's cache before a container needs them.
//
// The server only chooses the ranges. A run of the keeper's program reads them, because the server
// must never wait for its own mount. It opens each file by its path, which also caches the
// directory entries that a container's overlay will look up in each layer.
#pragma once

#include <atomic>
#include <filesystem>
#include <mutex>
#include <span>

#include "core/base/file_descriptor.h"

namespace rackpool::mount {

// Blocks of one file, counted from its start.
struct PrefetchRange {
  // From the directory of the trees' roots.
  std::string path;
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
  void send_batch(std::string_view batch);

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
