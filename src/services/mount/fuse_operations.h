// The handlers of FUSE requests. The file system has one file for each served layer. They keep no
// state about open files or looked-up inodes, so any server can answer any request.
#pragma once

#include <atomic>

#include "core/base/duration_histogram.h"
#include "services/mount/fuse/fuse_channel.h"
#include "services/mount/prefetch/read_ahead_queue.h"
#include "services/mount/prefetch/read_ahead_recovery.h"
#include "services/mount/prefetch/start_tracer.h"

namespace rackpool::mount {

// The user data of the handlers.
struct FileSystem {
  Prefetcher prefetcher;
  StartTracer tracer{prefetcher};
  ServedLayers layers;
  ContainerRootCache container_roots;
  ReadAheadRecovery read_ahead_recovery{prefetcher, layers};
  ReadAheadQueue read_ahead_queue{image::Chain::read_cached_bulk};
  FuseChannel* channel = nullptr;

  std::atomic<std::uint64_t> read_bytes = 0;
  std::atomic<std::uint64_t> read_batch_count = 0;
  std::atomic<std::uint64_t> deferred_read_count = 0;
  std::atomic<std::uint64_t> failed_read_count = 0;
  DurationHistogram read_durations;
};

[[nodiscard]] const fuse_lowlevel_ops& get_fuse_operations();
// The FuseChannel::BatchHandler of those operations.
bool answer_read_batch();

}  // namespace rackpool::mount
