#include "services/mount/layers/layer_mounts.h"

#include <fcntl.h>
#include <linux/loop.h>
#include <sys/file.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <fstream>

#include "core/base/errors.h"
#include "core/base/file_descriptor.h"
#include "core/base/parallel.h"

namespace rackpool::mount {
namespace {

namespace fs = std::filesystem;

// Has a line "<number> <identity> <has_32_bit_program>" for each layer.
constexpr const char* kLayerListName = "layers";
constexpr std::size_t kMountThreadCount = 4;
// An unmount sleeps for an RCU grace period.
constexpr std::size_t kUnmountThreadCount = 32;
// overlayfs applies its own flags, so containers keep setuid programs and devices.
constexpr unsigned long kReadOnlyFlags = MS_RDONLY | MS_NOSUID | MS_NODEV;

// The device is released when it is unmounted.
Status mount_through_loop_device(const fs::path& image, const fs::path& target) {
  const FileDescriptor file(::open(image.c_str(), O_RDONLY | O_CLOEXEC));
  const FileDescriptor control(::open("/dev/loop-control", O_RDWR | O_CLOEXEC));
  const loop_config config{
      .fd = static_cast<std::uint32_t>(file.get()),
      .info = {.lo_flags = LO_FLAGS_READ_ONLY | LO_FLAGS_AUTOCLEAR | LO_FLAGS_DIRECT_IO}};
  while (file && control) {
    const std::string path = concatenate("/dev/loop", ::ioctl(control.get(), LOOP_CTL_GET_FREE));
    const FileDescriptor device(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!device) break;
    if (::ioctl(device.get(), LOOP_CONFIGURE, &config) == 0) {
      if (::mount(path.c_str(), target.c_str(), "erofs", kReadOnlyFlags, "") == 0) return {};
      break;
    }
    if (errno != EBUSY) break;  // EBUSY: another process has taken the device first.
  }
  return make_system_error(concatenate("mount ", image, " through a loop device"));
}

Status mount_layer(const fs::path& directory, const std::string& name) {
  const fs::path image = directory / kImagesName / name;
  const fs::path target = directory / kLayersName / name;
  RACKPOOL_ASSIGN(is_mounted, prepare_mount_point(target));
  // Without `directio`, the kernel would cache each byte for the image as well as for its file.
  if (is_mounted ||
      ::mount(image.c_str(), target.c_str(), "erofs", kReadOnlyFlags, "directio") == 0) {
    return {};
  }
  // Before Linux 6.12, EROFS knows no such option and needs a block device.
  if (errno == EINVAL || errno == ENOTBLK) {
    const std::ofstream marker(directory / kLoopMarkerName);
    return mount_through_loop_device(image, target);
  }
  return make_system_error(concatenate("mount ", image, " (the kernel needs EROFS)"));
}

Status remove_mount_point(const fs::path& path) {
  // MNT_FORCE aborts a FUSE connection.
  while (::umount2(path.c_str(), MNT_FORCE | MNT_DETACH | UMOUNT_NOFOLLOW) == 0) {
  }
  // Removing the mount point also detaches the copies in containers' mount namespaces.
  if (::rmdir(path.c_str()) == 0 || errno == ENOENT) return {};
  return make_system_error(concatenate("unmount ", path));
}

}  // namespace

Result<bool> prepare_mount_point(const fs::path& path) {
  if (::mkdir(path.c_str(), 0755) == 0) return false;
  struct statx status{};
  if (errno != EEXIST || ::statx(AT_FDCWD, path.c_str(), 0, 0, &status) != 0) {
    return make_system_error(concatenate("create ", path));
  }
  return (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

Result<std::vector<LayerEntry>> read_layer_list(const TreeLayout& tree) {
  const fs::path path = tree.get_record() / kLayerListName;
  std::ifstream file(path);
  std::vector<LayerEntry> layers;
  for (LayerEntry layer; file >> layer.number >> layer.identity >> layer.has_32_bit_program;)
    layers.push_back(layer);
  if (!file.eof()) return make_system_error(concatenate("read ", path));
  return layers;
}

Status write_layer_list(const TreeLayout& tree, std::span<const LayerEntry> layers) {
  const fs::path path = tree.get_record() / kLayerListName;
  const std::string temporary_path = path.native() + ".new";
  std::ofstream file(temporary_path);
  for (const LayerEntry& layer : layers)
    file << layer.number << ' ' << layer.identity << ' ' << layer.has_32_bit_program << '\n';
  if (file.flush() && ::rename(temporary_path.c_str(), path.c_str()) == 0) return {};
  return make_system_error(concatenate("write ", path));
}

Result<OverlayPlan> plan_overlay(const TreeLayout& tree) {
  RACKPOOL_ASSIGN(layers, read_layer_list(tree));
  // `xino` gives every file the overlay's st_dev, and directories a constant st_ino, as if all
  // layers were on one file system. It puts the layer in the high bits of st_ino, with which a
  // 32-bit program's stat and getdents fail.
  OverlayPlan plan{.inode_option = "xino=on"};
  for (const LayerEntry& layer : layers) {
    plan.lower_names.push_back(std::to_string(layer.number));
    if (layer.has_32_bit_program) plan.inode_option = "xino=off";
  }
  plan.lower_names.push_back(tree.get_marker_name());
  return plan;
}

Status mount_overlay(const TreeLayout& tree, const fs::path& layers_path, const fs::path& target,
                     unsigned long flags, std::string_view options) {
  RACKPOOL_ASSIGN(plan, plan_overlay(tree));
  std::string text = concatenate(options, ',', plan.inode_option, ",lowerdir=");
  for (const std::string& name : plan.lower_names) text += (layers_path / name).native() + ':';
  text.pop_back();
  if (::mount("overlay", target.c_str(), "overlay", flags, text.c_str()) == 0) return {};
  return make_system_error(concatenate("mount overlayfs on ", target));
}

Status mount_tree(const TreeLayout& tree) {
  // The lock excludes a mounting process that an earlier server has left behind.
  const FileDescriptor directory(::open(tree.directory.c_str(), O_RDONLY | O_CLOEXEC));
  if (::flock(directory.get(), LOCK_EX) != 0 || ::fchdir(directory.get()) != 0) {
    return make_system_error(concatenate("enter ", tree.directory));
  }
  RACKPOOL_ASSIGN(layers, read_layer_list(tree));
  RACKPOOL_TRY(run_in_parallel(layers.size(), kMountThreadCount, [&](std::size_t index) {
    return mount_layer(tree.directory, std::to_string(layers[index].number));
  }));
  RACKPOOL_TRY(prepare_mount_point(tree.get_layers_directory() / tree.get_marker_name()));
  RACKPOOL_ASSIGN(is_mounted, prepare_mount_point(tree.get_root()));
  if (layers.empty() || is_mounted) return {};
  return mount_overlay(tree, kLayersName, tree.get_root(), kReadOnlyFlags, "index=off");
}

Status remove_mount_points(std::span<const fs::path> mount_points) {
  return run_in_parallel(mount_points.size(), kUnmountThreadCount, [&](std::size_t index) {
    return remove_mount_point(mount_points[index]);
  });
}

}  // namespace rackpool::mount
