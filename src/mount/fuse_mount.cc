#include "mount/fuse_mount.h"

#include <fcntl.h>
#include <fuse.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <fstream>

#include "base/errors.h"
#include "base/waiting.h"
#include "mount/mount_layout.h"
#include "mount/process.h"

namespace rackpool::mount {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kReadAheadKibibytes = 2048;

// INIT can only lower the kernel's default of 128 KiB. Without root this has no effect.
void set_read_ahead(const fs::path& mount_point) {
  // With an empty mask, the kernel sends no request.
  struct statx status{};
  if (::statx(AT_FDCWD, mount_point.c_str(), AT_STATX_DONT_SYNC, 0, &status) != 0) return;
  std::ofstream(concatenate("/sys/class/bdi/", status.stx_dev_major, ":", status.stx_dev_minor,
                            "/read_ahead_kb"))
      << kReadAheadKibibytes;
}

Result<FileDescriptor> mount_device(const fs::path& mount_point) {
  // overlayfs reads with its mounter's credentials and applies its own mount flags, so containers
  // keep setuid programs and devices. `allow_other` is for a process that changes its user inside a
  // tree; the root directory admits the owner only.
  const auto flags = concatenate("ro,nosuid,nodev,default_permissions,fsname=rackpool,",
                                 "subtype=rackpool", ::geteuid() == 0 ? ",allow_other" : "");
  if (::mkdir(mount_point.c_str(), 0700) != 0) {
    return make_system_error(concatenate("create ", mount_point));
  }
  FileDescriptor device(::fuse_open_channel(mount_point.c_str(), flags.c_str()));
  if (device && ::fcntl(device.get(), F_SETFD, FD_CLOEXEC) == 0) return device;
  return make_error(ErrorCode::io_error,
                    concatenate("cannot mount FUSE on ", mount_point,
                                ": that needs /dev/fuse, and root or fusermount3"));
}

}  // namespace

Status FuseMount::ensure_serving() {
  if (channel_ && !channel_->get_descriptors().is_aborted()) return ensure_keeper();
  if (!channel_) {
    const Status status = resume_mount();
    if (status || has_error(status, ErrorCode::timeout)) return status;
    if (!has_error(status, ErrorCode::not_found)) {
      spdlog::warn("replacing the FUSE mount: {}", status.error().describe());
    }
  }
  return create_mount();
}

Status FuseMount::ensure_keeper() {
  if (!channel_ || channel_->get_descriptors().is_aborted()) return {};
  if (keeper_.process) {
    if (!wait_until_readable(keeper_.process, {})) return {};
    ::waitpid(keeper_.pid, nullptr, WNOHANG);
    keeper_ = {};
  }
  RACKPOOL_ASSIGN(keeper, start_keeper(options_.keeper_program, options_.directory,
                                       channel_->get_descriptors()));
  keeper_ = std::move(keeper);
  return {};
}

Status FuseMount::resume_mount() {
  RACKPOOL_ASSIGN(mount, connect_to_keeper(options_.directory));
  if (!mount || mount->descriptors.is_aborted()) return make_error(ErrorCode::not_found);
  keeper_ = std::move(mount->keeper);
  return start_channel(std::move(mount->descriptors));
}

Status FuseMount::create_mount() {
  channel_.reset();
  keeper_ = {};
  RACKPOOL_TRY(remove_mount(options_.directory));
  RACKPOOL_ASSIGN(journal, RequestJournal::create_file());
  RACKPOOL_ASSIGN(device, mount_device(options_.directory / kMountPointName));
  RACKPOOL_TRY(start_channel({std::move(device), std::move(journal)}));
  set_read_ahead(options_.directory / kMountPointName);
  return ensure_keeper();
}

Status FuseMount::start_channel(MountDescriptors descriptors) {
  RACKPOOL_ASSIGN(
      channel, FuseChannel::create(std::move(descriptors), get_fuse_operations(), &file_system_));
  file_system_.channel = channel.get();
  RACKPOOL_TRY(channel->start());
  channel_ = std::move(channel);
  return {};
}

}  // namespace rackpool::mount
