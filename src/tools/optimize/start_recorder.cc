#include "tools/optimize/start_recorder.h"

#include <fcntl.h>
#include <fuse_lowlevel.h>
#include <poll.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <iostream>

#include "services/container/container.h"
#include "services/image/format/erofs_format.h"
#include "services/mount/layers/layer_mounts.h"
#include "services/mount/layers/metadata_device.h"
#include "services/support/process.h"

namespace rackpool::optimize {
namespace {

namespace fs = std::filesystem;
using image::erofs::kBlockBytes;

// The inode number of the bottom layer's image.
constexpr fuse_ino_t kFirstLayerInode = FUSE_ROOT_ID + 1;
constexpr int kPollIntervalMs = 20;
// That of `docker run` for a container that could not be started.
constexpr int kSetupExitCode = 125;

// Serves one file for each layer. Not thread-safe.
struct RecordingFileSystem {
  static RecordingFileSystem& get_instance(fuse_req_t request) {
    return *static_cast<RecordingFileSystem*>(::fuse_req_userdata(request));
  }

  [[nodiscard]] struct stat build_attributes(fuse_ino_t inode_number) const {
    struct stat status{};
    status.st_ino = inode_number;
    status.st_nlink = 1;
    status.st_mode = inode_number == FUSE_ROOT_ID ? S_IFDIR | S_IRUSR | S_IXUSR : S_IFREG | S_IRUSR;
    if (inode_number != FUSE_ROOT_ID)
      status.st_size = image.get_tree().layers[inode_number - kFirstLayerInode].get_image_bytes();
    return status;
  }

  static void handle_lookup(fuse_req_t request, fuse_ino_t /*parent_number*/, const char* name) {
    const RecordingFileSystem& file_system = get_instance(request);
    for (std::size_t index = 0; index < file_system.image.get_tree().layers.size(); ++index) {
      if (mount::get_relocated_name(std::to_string(index)) != name) continue;
      const fuse_entry_param entry{.ino = kFirstLayerInode + index,
                                   .attr = file_system.build_attributes(kFirstLayerInode + index)};
      ::fuse_reply_entry(request, &entry);
      return;
    }
    ::fuse_reply_err(request, ENOENT);
  }

  static void handle_getattr(fuse_req_t request, fuse_ino_t inode_number,
                             fuse_file_info* /*file*/) {
    const struct stat status = get_instance(request).build_attributes(inode_number);
    ::fuse_reply_attr(request, &status, /*attr_timeout=*/1e9);
  }

  static void handle_read(fuse_req_t request, fuse_ino_t inode_number, std::size_t size,
                          off_t offset, fuse_file_info* /*file*/) {
    RecordingFileSystem& file_system = get_instance(request);
    const auto layer_index = static_cast<std::uint32_t>(inode_number - kFirstLayerInode);
    std::vector<std::byte> bytes(size);
    if (!file_system.image.read_range({layer_index, static_cast<std::uint64_t>(offset), bytes},
                                      file_system.start.pages)) {
      ::fuse_reply_err(request, EIO);
      return;
    }
    ::fuse_reply_buf(request, reinterpret_cast<const char*>(bytes.data()), size);
    file_system.record_blocks(layer_index, offset / kBlockBytes,
                              image::erofs::count_blocks(offset + size));
  }

  // A loop device can merge the reads of several files.
  void record_blocks(std::uint32_t layer_index, std::uint32_t block, std::uint32_t end_block) {
    const image::LayerTree& layer = image.get_tree().layers[layer_index];
    while (block < end_block) {
      const std::optional<image::FileRecord> file = layer.find_file(block);
      if (!file) {
        ++block;
        continue;
      }
      const std::uint32_t end = std::min<std::uint64_t>(
          end_block, file->first_block + image::erofs::count_blocks(file->size));
      start.ranges.push_back({layer_index, block, end - block});
      block = end;
      last_read_time = std::chrono::steady_clock::now();
      if (start.ranges.size() == 1) first_read_time = last_read_time;
    }
  }

  [[nodiscard]] bool has_start_ended(const RecordingOptions& options) const {
    const TimePoint now = std::chrono::steady_clock::now();
    return !start.ranges.empty() && (now - last_read_time >= options.idle_timeout ||
                                     now - first_read_time >= options.max_duration);
  }

  const LocalImage& image;
  RecordedStart start;
  TimePoint first_read_time;
  TimePoint last_read_time;
};

// A directory with a tmpfs on it, which only this process's mount namespace has.
class PrivateDirectory {
 public:
  PrivateDirectory() = default;
  PrivateDirectory(const PrivateDirectory&) = delete;
  ~PrivateDirectory() {
    ::umount2(path_.c_str(), MNT_DETACH);
    ::rmdir(path_.c_str());
  }

  Status create_directory() {
    if (::unshare(CLONE_NEWNS) != 0) return make_system_error("create a mount namespace");
    RACKPOOL_TRY(mount::make_mounts_private("/"));
    std::string path = fs::canonical(fs::temp_directory_path()) / "rackpool-optimize.XXXXXX";
    if (::mkdtemp(path.data()) == nullptr) return make_system_error("create " + path);
    path_ = path;
    if (::mount("rackpool", path.c_str(), "tmpfs", 0, "mode=700") != 0)
      return make_system_error("mount a tmpfs on " + path);
    for (const char* name : {mount::kImagesName, mount::kLayersName})
      fs::create_directory(path_ / name);
    return {};
  }
  [[nodiscard]] const fs::path& get_path() const { return path_; }

 private:
  fs::path path_;
};

// Blocks the signals that would end this process before it has removed the container.
class SignalGuard {
 public:
  SignalGuard() {
    sigset_t signals;
    ::sigemptyset(&signals);
    for (const int number : {SIGINT, SIGTERM, SIGHUP}) {
      if (!is_signal_ignored(number)) ::sigaddset(&signals, number);
    }
    ::sigprocmask(SIG_BLOCK, &signals, &previous_signals_);
    file_ = FileDescriptor(::signalfd(-1, &signals, SFD_CLOEXEC));
  }
  SignalGuard(const SignalGuard&) = delete;
  // A pending signal takes effect here.
  ~SignalGuard() { ::sigprocmask(SIG_SETMASK, &previous_signals_, nullptr); }

  // It is readable while a signal is pending.
  [[nodiscard]] int get_descriptor() const { return file_.get(); }

 private:
  sigset_t previous_signals_{};
  FileDescriptor file_;
};

Result<int> mount_and_run_container(const fs::path& containers_directory,
                                    mount::ContainerOptions container) {
  const FileDescriptor null_device(::open("/dev/null", O_RDONLY | O_CLOEXEC));
  const FileDescriptor own_namespace(::open("/proc/self/ns/mnt", O_RDONLY | O_CLOEXEC));
  if (!own_namespace || ::dup2(null_device.get(), STDIN_FILENO) < 0 ||
      ::dup2(STDERR_FILENO, STDOUT_FILENO) < 0)
    return make_system_error("prepare the container's streams");
  RACKPOOL_ASSIGN(namespaces, mount::create_mount_namespaces(container.tree.directory));
  RACKPOOL_TRY(mount::mount_tree(namespaces.layers, container.tree, container.lower_names));
  RACKPOOL_TRY(mount::enter_namespace(own_namespace));
  container.namespaces = &namespaces;
  return mount::run_container(containers_directory, container);
}

// Answers the requests of `device` until the start has ended. It closes `device`, which aborts the
// mount, so that no process waits for a reply afterwards.
Status serve_start(FileDescriptor device, RecordingFileSystem& file_system, ChildProcess& child,
                   const SignalGuard& signals, const RecordingOptions& options) {
  static constexpr fuse_lowlevel_ops kOperations{.lookup = RecordingFileSystem::handle_lookup,
                                                 .getattr = RecordingFileSystem::handle_getattr,
                                                 .read = RecordingFileSystem::handle_read};
  std::string program_name = "rackpool";
  char* argument = program_name.data();
  fuse_args arguments = FUSE_ARGS_INIT(1, &argument);
  const std::unique_ptr<fuse_session, decltype(&::fuse_session_destroy)> session(
      ::fuse_session_new(&arguments, &kOperations, sizeof kOperations, &file_system),
      ::fuse_session_destroy);
  ::fuse_opt_free_args(&arguments);
  // The session owns this duplicate.
  if (!session || ::fuse_session_mount(session.get(),
                                       concatenate("/dev/fd/", ::dup(device.get())).c_str()) != 0)
    return make_error(ErrorCode::io_error, "cannot create a FUSE session");
  fuse_buf buffer{};
  const std::unique_ptr<fuse_buf, void (*)(fuse_buf*)> buffer_owner(
      &buffer, [](fuse_buf* owned) { ::free(owned->mem); });
  while (!file_system.has_start_ended(options)) {
    std::array<pollfd, 2> entries{{{device.get(), POLLIN}, {signals.get_descriptor(), POLLIN}}};
    ::poll(entries.data(), entries.size(), kPollIntervalMs);
    if (entries[1].revents != 0)
      return make_error(ErrorCode::io_error, "a signal has ended the recording");
    if (entries[0].revents != 0 && ::fuse_session_receive_buf(session.get(), &buffer) > 0) {
      ::fuse_session_process_buf(session.get(), &buffer);
    } else if (const std::optional<int> status = child.try_reap()) {
      if (*status == 0) return {};
      return make_error(
          ErrorCode::io_error,
          concatenate("the container has failed with exit code ",
                      WIFEXITED(*status) ? WEXITSTATUS(*status) : 128 + WTERMSIG(*status),
                      ", so no index was pushed"));
    }
  }
  // The container must not report the errors of the aborted mount.
  child.send_signal(SIGKILL);
  return {};
}

}  // namespace

Result<RecordedStart> record_start(const LocalImage& image, mount::ContainerOptions container,
                                   const RecordingOptions& options) {
  const SignalGuard signals;
  PrivateDirectory directory;
  RACKPOOL_TRY(directory.create_directory());
  container.tree = {directory.get_path(), "0"};
  for (const std::uint32_t index : image.get_tree().list_mounted_layers())
    container.lower_names.push_back(std::to_string(index));
  container.lower_names.push_back(container.tree.get_marker_name());

  FileDescriptor device(::open("/dev/fuse", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  if (!device ||
      ::mount("rackpool", (directory.get_path() / mount::kImagesName).c_str(), "fuse.rackpool",
              MS_RDONLY | MS_NOSUID | MS_NODEV,
              concatenate("fd=", device.get(), ",rootmode=40000,user_id=0,group_id=0,allow_other")
                  .c_str()) != 0) {
    return make_system_error("mount a FUSE file system");
  }
  const fs::path containers_directory = directory.get_path() / "containers";
  fs::create_directory(containers_directory);
  RACKPOOL_ASSIGN(child, ChildProcess::fork([&] {
                    device = {};
                    const Result<int> exit_code =
                        mount_and_run_container(containers_directory, container);
                    if (!exit_code)
                      std::cerr << "rackpool: " << exit_code.error().describe() << '\n';
                    ::_exit(exit_code.value_or(kSetupExitCode));
                  }));
  RecordingFileSystem file_system{image};
  const Status status = serve_start(std::move(device), file_system, child, signals, options);
  child = {};
  const Status removal_status = mount::remove_containers(containers_directory);
  RACKPOOL_TRY(status);
  RACKPOOL_TRY(removal_status);
  return std::move(file_system.start);
}

}  // namespace rackpool::optimize
