// rackpool-mount-keeper, which only the node daemon starts. Besides being the keeper, it makes each
// system call that would have the daemon wait for its own mount.

#include <fcntl.h>
#include <unistd.h>

#include "services/mount/fuse/keeper.h"
#include "services/mount/layers/id_mapping.h"
#include "services/mount/layers/layer_mounts.h"
#include "services/mount/prefetch/prefetcher.h"
#include "services/support/process.h"

namespace rackpool::mount {
namespace {

Status unmount_paths(const std::filesystem::path& directory, std::span<char*> relative_paths) {
  std::vector<std::filesystem::path> paths;
  for (const char* path : relative_paths) paths.push_back(directory / path);
  Status status = remove_mount_points(paths);
  // Before Linux 7.3, the kernel caches a layer's metadata with its image.
  for (const auto& path : paths) {
    const FileDescriptor image(::open((directory / kImagesName / path.filename()).c_str(), 0));
    ::posix_fadvise(image.get(), 0, 0, POSIX_FADV_DONTNEED);
  }
  return status;
}

// `arguments` are the mode, MountOptions::directory and the mode's operands.
Status run_mode(std::span<char*> arguments) {
  const std::string_view mode = arguments.size() > 1 ? arguments[0] : "";
  if (mode == kUnmountArgument) return unmount_paths(arguments[1], arguments.subspan(2));
  if (mode == kMountArgument) return mount_tree({arguments[1], arguments.back()});
  if (mode == kMapIdsArgument && arguments.size() >= 5) {
    return mount_mapped_layers(arguments[2], arguments[3], arguments[4], arguments.subspan(5));
  }
  if (mode == kPrefetchArgument) run_prefetcher(arguments[1]);
  run_keeper();
  return {};
}

}  // namespace
}  // namespace rackpool::mount

int main(int argument_count, char** arguments) {
  // The process must not keep the daemon's working directory busy.
  if (::chdir("/") != 0) return 1;
  const auto status = rackpool::mount::run_mode({arguments + 1, arguments + argument_count});
  if (!status) {
    ::dprintf(rackpool::mount::kFirstInheritedDescriptor, "%s", status.error().message.c_str());
  }
  return status ? 0 : 1;
}
