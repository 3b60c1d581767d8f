// Running a container from a LocalImage, and recording what it reads.
//
// The layers are EROFS images on FUSE, as on a node, so the kernel reads ahead as it does there.
// The mounts are new and private, so no cache hides a read, and no rack is needed.
#pragma once

#include "services/container/runtime_spec.h"
#include "services/mount/prefetch/read_trace.h"
#include "tools/optimize/local_image.h"

namespace rackpool::optimize {

struct RecordingOptions {
  // The start has ended once the container has read nothing new for this long.
  Duration idle_timeout = std::chrono::seconds(5);
  // The start has ended this long after its first read, at the latest.
  Duration max_duration = std::chrono::seconds(60);
};

// Both are in the order of the reads.
struct RecordedStart {
  std::vector<mount::BlockRange> ranges;
  std::vector<image::PackPage> pages;
};

// Runs `container`, whose tree and layers it sets, until that exits or the start has ended, and
// then removes it. The container's output goes to standard error. Fails if it exits with another
// code than 0, and after SIGINT, SIGTERM or SIGHUP. Needs root and a single-threaded process, which
// it moves to a new mount namespace.
[[nodiscard]] Result<RecordedStart> record_start(const LocalImage& image,
                                                 mount::ContainerOptions container,
                                                 const RecordingOptions& options);

}  // namespace rackpool::optimize
