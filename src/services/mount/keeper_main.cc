// rackpool-mount-keeper, which the node daemon and `down` start. Besides being the keeper, it makes
// each system call that would have the daemon wait for its own mount.

#include <fcntl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include "core/base/errors.h"
#include "core/base/standard_descriptors.h"
#include "core/base/units.h"
#include "services/mount/dax/alias_flush.h"
#include "services/mount/dax/pool_loss_monitor.h"
#include "services/mount/fuse/keeper.h"
#include "services/mount/layers/device_mapper.h"
#include "services/mount/layers/id_mapping.h"
#include "services/mount/layers/layer_mounts.h"
#include "services/mount/layers/metadata_device.h"
#include "services/mount/prefetch/path_lookup.h"
#include "services/mount/prefetch/prefetch_process.h"
#include "services/support/process.h"

namespace rackpool::mount {
namespace {

namespace fs = std::filesystem;

Status unmount_paths(const FileDescriptor& layer_namespace, const fs::path& directory,
                     std::span<const std::string> relative_paths) {
  const FileDescriptor images(::open((directory / kImagesName).c_str(), O_PATH));
  Status host_status =
      remove_host_mount_points(directory, {relative_paths.begin(), relative_paths.end()},
                               layer_namespace, remove_mount_points);
  RACKPOOL_TRY(enter_namespace(layer_namespace));
  Status status = remove_mount_points("/", relative_paths);
  // Before Linux 7.3, the kernel caches a layer's metadata with its image.
  for (const fs::path path : relative_paths) {
    const std::string layer_name = path.filename();
    for (const std::string& name :
         {layer_name, get_relocated_name(layer_name), get_two_device_name(layer_name)}) {
      const FileDescriptor image(::openat(images.get(), name.c_str(), O_RDONLY));
      ::posix_fadvise(image.get(), 0, 0, POSIX_FADV_DONTNEED);
    }
  }
  return status ? host_status : status;
}

Status run_helper_mode(std::string_view mode, const fs::path& directory,
                       std::span<const std::string> operands) {
  const FileDescriptor layer_namespace(kFirstInheritedDescriptor);
  if (mode == kUnmountArgument) return unmount_paths(layer_namespace, directory, operands);
  if (mode == kMountArgument && operands.size() >= 2) {
    return mount_tree(layer_namespace, {directory, operands[0]}, operands.subspan(1));
  }
  if (mode == kMapIdsArgument && operands.size() >= 3) {
    return mount_mapped_layers(operands[0], operands[1], operands[2], operands.subspan(3),
                               layer_namespace);
  }
  return make_error(ErrorCode::invalid_argument, concatenate("invalid mode ", mode));
}

Status monitor_layers(const fs::path& pool_device, std::uint64_t pool_id, NodeId node_id) {
  RACKPOOL_ASSIGN(mapper, DeviceMapper::open(pool_id, node_id));
  const PoolLossMonitor monitor({.pool_device = pool_device});
  while (
      !mapper.list_devices().map([](const auto& names) { return names.empty(); }).value_or(false))
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  return {};
}

// `arguments` are the mode, MountOptions::directory and the mode's operands.
Status run_mode(const std::vector<std::string>& arguments) {
  if (arguments.size() == 2 && arguments[0] == kFlushAliasArgument) run_alias_flush(arguments[1]);
  if (arguments.size() > 1 &&
      (arguments[0] == kPrefetchArgument || arguments[0] == kPrefetchWholeRangesArgument)) {
    raise_descriptor_limit();
    RACKPOOL_ASSIGN(namespaces, receive_namespaces(arguments[1]));
    RACKPOOL_TRY(enter_namespace(namespaces.layers));
    run_prefetcher("/", arguments[0] == kPrefetchWholeRangesArgument);
  }
  if (arguments.size() == 4 && arguments[0] == kLookUpArgument) {
    look_up_in_next_overlay({arguments[1], arguments[2]}, arguments[3]);
    return {};
  }
  if (arguments.size() == 4 && arguments[0] == kMonitorLayersArgument) {
    RACKPOOL_ASSIGN(pool_id, parse_integer<std::uint64_t>(arguments[2]));
    RACKPOOL_ASSIGN(node_id, parse_integer<std::uint32_t>(arguments[3]));
    return monitor_layers(arguments[1], pool_id, NodeId{node_id});
  }
  std::optional<PoolLossMonitor> monitor;
  if (arguments.size() == 3 && arguments[0] == kMonitorArgument) {
    monitor.emplace(PoolLossMonitor::Options{.pool_device = arguments[2]});
  } else if (arguments.size() > 1) {
    return run_helper_mode(arguments[0], arguments[1], std::span(arguments).subspan(2));
  }
  run_keeper();
  return {};
}

}  // namespace
}  // namespace rackpool::mount

int main(int argument_count, char** arguments) {
  if (!rackpool::reserve_standard_descriptors()) return 1;
  ::prctl(PR_SET_NAME, rackpool::mount::kKeeperProgramName);  // See pin_program.
  // The process must not keep the daemon's working directory busy.
  if (::chdir("/") != 0) return 1;
  const auto status = rackpool::mount::run_mode({arguments + 1, arguments + argument_count});
  if (!status) {
    ::dprintf(rackpool::kFirstInheritedDescriptor + 1, "%s", status.error().message.c_str());
  }
  return status ? 0 : 1;
}
