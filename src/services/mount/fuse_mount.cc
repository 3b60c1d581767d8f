#include "services/mount/fuse_mount.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include "core/base/errors.h"
#include "core/base/parallel.h"
#include "core/base/waiting.h"
#include "services/mount/layers/layer_mounts.h"
#include "services/support/process.h"

namespace rackpool::mount {
namespace {

namespace fs = std::filesystem;

Result<FileDescriptor> mount_device(const fs::path& mount_point) {
  FileDescriptor device(::open("/dev/fuse", O_RDWR | O_CLOEXEC));
  // `allow_other` is for the reads that EROFS makes in any user's thread. The root directory admits
  // root only.
  const std::string options = concatenate(
      "fd=", device.get(), ",rootmode=40000,user_id=0,group_id=0,default_permissions,allow_other");
  if (!device || ::mkdir(mount_point.c_str(), 0700) != 0 ||
      ::mount("rackpool", mount_point.c_str(), "fuse.rackpool", MS_RDONLY | MS_NOSUID | MS_NODEV,
              options.c_str()) != 0) {
    return make_system_error(
        concatenate("mount FUSE on ", mount_point, " (that needs root and /dev/fuse)"));
  }
  return device;
}

}  // namespace

// The channel waits for the queued read-ahead, which can take minutes on a slow link.
FuseMount::~FuseMount() {
  constexpr Duration kReadAheadTimeout = std::chrono::milliseconds(500);
  file_system_.read_ahead_queue.set_deadline(std::chrono::steady_clock::now() + kReadAheadTimeout);
}

Status FuseMount::ensure_serving() {
  if (is_serving()) return ensure_keeper();
  const bool is_first_mount = ::mkdir(options_.directory.c_str(), 0700) == 0;
  for (const char* name : {"", kTreesName, kLayersName, kRootsName}) {
    if (::mkdir((options_.directory / name).c_str(), 0700) != 0 && errno != EEXIST) {
      return make_system_error(concatenate("create ", options_.directory / name));
    }
  }
  if (is_first_mount) return create_mount();
  if (!channel_) {
    const Status status = resume_mount();
    // A lack of descriptors or processes must not cost the running containers their files.
    if (status || has_error(status, ErrorCode::timeout) || has_error(status, ErrorCode::io_error)) {
      return status;
    }
    if (!has_error(status, ErrorCode::not_found)) {
      spdlog::warn("replacing the FUSE mount: {}", status.error().describe());
    }
  }
  channel_.reset();
  keeper_ = {};
  options_.on_lost_mount();
  RACKPOOL_TRY(remove_mount(options_.directory, /*requires_rename=*/true));
  options_.on_removed_mount();
  RACKPOOL_TRY(empty_layer_namespace(namespaces_.layers));
  return create_mount();
}

Status FuseMount::ensure_keeper() {
  if (!is_serving()) return {};
  if (keeper_.process) {
    if (!wait_until_readable(keeper_.process, {})) return {};
    ::waitpid(keeper_.pid, nullptr, WNOHANG);
    keeper_ = {};
  }
  RACKPOOL_ASSIGN(keeper,
                  start_keeper(options_.keeper_program, options_.directory, options_.pool_path,
                               channel_->get_descriptors(), namespaces_));
  keeper_ = std::move(keeper);
  return {};
}

Status FuseMount::ensure_namespaces() {
  if (namespaces_.layers) return {};
  RACKPOOL_ASSIGN(namespaces, create_mount_namespaces(options_.directory));
  namespaces_ = std::move(namespaces);
  return {};
}

Status FuseMount::resume_mount() {
  RACKPOOL_ASSIGN(mount, connect_to_keeper(options_.directory));
  if (!mount || mount->descriptors.is_aborted()) return make_error(ErrorCode::not_found);
  namespaces_ = std::move(mount->namespaces);
  keeper_ = std::move(mount->keeper);
  return start_channel(std::move(mount->descriptors));
}

Status FuseMount::create_mount() {
  RACKPOOL_TRY(ensure_namespaces());
  RACKPOOL_ASSIGN(journal, RequestJournal::create_file());
  RACKPOOL_ASSIGN(device, mount_device(options_.directory / kImagesName));
  return start_channel({std::move(device), std::move(journal)});
}

Status FuseMount::start_channel(MountDescriptors descriptors) {
  RACKPOOL_ASSIGN(
      channel, FuseChannel::create(std::move(descriptors), get_fuse_operations(), answer_read_batch,
                                   &file_system_, options_.has_network_latency));
  file_system_.channel = channel.get();
  RACKPOOL_TRY(catch_exceptions([&] { return channel->start(); }));
  channel_ = std::move(channel);
  return ensure_keeper();
}

}  // namespace rackpool::mount
