#include "services/container/container.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <fstream>
#include <random>
#include <thread>

#include "core/base/errors.h"
#include "core/base/file_descriptor.h"
#include "core/base/parallel.h"
#include "core/base/waiting.h"
#include "services/container/container_monitor.h"
#include "services/container/container_namespace.h"
#include "services/container/container_streams.h"
#include "services/mount/layers/layer_mounts.h"
#include "services/mount/prefetch/path_lookup.h"
#include "services/support/process.h"

namespace rackpool::mount {
namespace {

namespace fs = std::filesystem;

constexpr auto kOwnerTimeout = std::chrono::seconds(3);
constexpr auto kRetryInterval = std::chrono::milliseconds(10);
// A symbolic link in a bundle, whose target is the name of the container's tree.
constexpr const char* kTreeLinkName = "tree";

// A bundle is `containers_directory`/<container id>. It holds runc's state directory too.
class Bundle {
 public:
  explicit Bundle(fs::path path)
      : path_(std::move(path)),
        directory_(::open(path_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)) {}

  [[nodiscard]] const fs::path& get_path() const { return path_; }
  [[nodiscard]] std::string get_id() const { return path_.filename(); }
  [[nodiscard]] fs::path get_state_directory() const { return path_ / "runc" / get_id(); }
  [[nodiscard]] bool exists() const { return ::access(path_.c_str(), F_OK) == 0; }
  [[nodiscard]] int get_descriptor() const { return directory_.get(); }
  [[nodiscard]] bool try_lock() const { return ::flock(directory_.get(), LOCK_EX | LOCK_NB) == 0; }

  [[nodiscard]] std::vector<std::string> get_runc_command(
      std::vector<std::string> arguments) const {
    arguments.insert(arguments.begin(), {"runc", "--root", path_ / "runc"});
    arguments.push_back(get_id());
    return arguments;
  }

  // Kills the container, if runc has state for it, and removes its cgroups.
  [[nodiscard]] Status delete_container() const {
    if (::access(get_state_directory().c_str(), F_OK) != 0) return {};
    return run_process(get_runc_command({"delete", "--force"}));
  }

  // The caller holds the lock, or has waited `kOwnerTimeout` for it.
  [[nodiscard]] Status remove() const {
    RACKPOOL_TRY(delete_container());
    ::umount2((path_ / kBundleRootName).c_str(), MNT_DETACH);
    return remove_container_files(path_);
  }

 private:
  fs::path path_;
  FileDescriptor directory_;
};

std::vector<fs::path> list_bundles(const fs::path& containers_directory) {
  std::error_code error;
  std::vector<fs::path> paths;
  for (fs::directory_iterator entry(containers_directory, error), end; !error && entry != end;
       entry.increment(error)) {
    paths.push_back(entry->path());
  }
  return paths;
}

// Returns a new, locked bundle.
Result<Bundle> create_bundle(const fs::path& containers_directory) {
  if (::mkdir(containers_directory.c_str(), 0700) != 0 && errno != EEXIST) {
    return make_system_error(concatenate("create ", containers_directory));
  }
  for (std::random_device random;;) {
    const auto path = containers_directory / concatenate("rackpool-", std::hex, random(), random());
    if (::mkdir(path.c_str(), 0700) != 0) return make_system_error(concatenate("create ", path));
    // Until it is locked, another process may take the bundle for abandoned and remove it.
    Bundle bundle(path);
    if (bundle.get_descriptor() < 0 && errno != ENOENT)
      return make_system_error(concatenate("open ", path));
    if (bundle.try_lock() && bundle.exists()) return bundle;
  }
}

Status mount_root_file_system(const Bundle& bundle, const ContainerOptions& options) {
  if (::chdir(bundle.get_path().c_str()) != 0 ||
      ::symlink(options.tree.get_layers_directory().c_str(), kLayersName) != 0 ||
      ::symlink(options.tree.name.c_str(), kTreeLinkName) != 0 || ::mkdir("upper", 0755) != 0 ||
      ::chmod("upper", 0755) != 0 || ::chown("upper", 0, 0) != 0 || ::mkdir("work", 0700) != 0 ||
      ::mkdir(kBundleRootName, 0700) != 0) {
    return make_system_error(concatenate("prepare ", bundle.get_path()));
  }
  // These hide an image's symbolic links. runc 1.1 follows one at /dev outside the root, and then
  // replaces files of the host.
  for (const char* path : {"upper/dev", "upper/proc", "upper/sys"}) {
    if (::mkdir(path, 0755) != 0 || ::chmod(path, 0755) != 0)
      return make_system_error(concatenate("create ", bundle.get_path() / path));
  }
  // The options name only relative paths, so that no character of a path needs escaping. The id in
  // them distinguishes this container's line of a mount table. Without `volatile`, the unmount
  // would sync the whole file system under a layer that is deleted.
  const fs::path root = bundle.get_path() / kBundleRootName;
  const std::string mount_options =
      concatenate("upperdir=../", bundle.get_id(), "/upper,workdir=work,index=off");
  Status status = mount_overlay(options.lower_names, root, 0, mount_options + ",volatile");
  // The kernel refuses `volatile` while the file system has a write-back error that no syncfs has
  // reported. A syncfs here would hide that error from the program whose data was lost.
  if (status || mount_overlay(options.lower_names, root, 0, mount_options)) return {};
  return status;
}

Status write_runtime_spec(const Bundle& bundle, const ContainerOptions& options) {
  RACKPOOL_ASSIGN(spec, build_runtime_spec(options, bundle.get_path()));
  const fs::path path = bundle.get_path() / "config.json";
  if (!(std::ofstream(path) << spec << std::flush)) {
    return make_system_error(concatenate("write ", path));
  }
  return {};
}

// Forks a process that removes the bundle once this process has ended, for whatever reason. It
// shares the bundle's lock. Without it, the next container or `remove_containers` does that.
// Returns a descriptor for runc to inherit: the process deletes the container until that is closed.
Result<FileDescriptor> start_background_process(const Bundle& bundle, const TreeLayout& tree) {
  const FileDescriptor owner = open_process(::getpid());
  if (!owner) return make_system_error("open a descriptor of this process");
  RACKPOOL_ASSIGN(runc_lifetime, create_pipe());
  const pid_t pid = ::fork();
  if (pid < 0) return make_system_error("cannot start a process");
  if (pid > 0) {
    // Before runc starts, so that SIGKILL to this process's group cannot leave a container.
    ::setpgid(pid, pid);
    return std::move(runc_lifetime.writer);
  }
  const FileDescriptor& runc = runc_lifetime.reader;
  // The caller of `rackpool run` may wait for the end of any pipe that it passed in.
  close_descriptors_except({owner.get(), runc.get(), bundle.get_descriptor()});
  std::jthread lookup_thread;
  std::ignore = start_thread(lookup_thread, [&] {
    std::ignore = catch_exceptions([&] { look_up_listed_paths(tree, kBundleRootName); });
  });
  // Here, it cannot delay the forwarding of a signal.
  remove_abandoned_bundles(bundle.get_path().parent_path());
  while (!wait_until_readable(owner, std::chrono::hours(1))) {
  }
  // If the owner was killed, runc may not have created the container yet.
  while (!wait_until_readable(runc, kRetryInterval)) std::ignore = bundle.delete_container();
  ::_exit(bundle.remove() ? 0 : 1);
}

Result<int> run_bundle(const Bundle& bundle, const ContainerOptions& options) {
  RACKPOOL_TRY(mount_root_file_system(bundle, options));
  RACKPOOL_TRY(write_runtime_spec(bundle, options));
  const sigset_t signals = block_forwarded_signals();
  RACKPOOL_ASSIGN(runc_lifetime, start_background_process(bundle, options.tree));
  // runc synchronises this file, so it is on this mount namespace's tmpfs.
  const fs::path pid_file = options.tree.get_layers_directory() / "container.pid";
  std::vector<std::string> arguments{"run", "--detach", "--pid-file", pid_file};
  if (options.has_terminal) {
    arguments = {"create", "--pid-file", pid_file,
                 concatenate("--console-socket=", kConsoleSocketName)};
  }
  return monitor_container({.arguments = bundle.get_runc_command(std::move(arguments)),
                            .start_arguments = bundle.get_runc_command({"start"}),
                            .has_terminal = options.has_terminal,
                            .pid_file = pid_file,
                            .state_file = bundle.get_state_directory() / "state.json",
                            .inherited_descriptor = std::move(runc_lifetime)},
                           signals);
}

}  // namespace

Result<int> run_container(const fs::path& containers_directory, const ContainerOptions& options) {
  // The container's user must be able to search the mount points and their parents, which this
  // process and runc create. The bundle itself has mode 0700.
  ::umask(022);
  RACKPOOL_TRY(enter_container_namespace(containers_directory, options));
  RACKPOOL_ASSIGN(bundle, create_bundle(containers_directory));
  auto exit_code = run_bundle(bundle, options);
  // After a failure of either, the background process tries again.
  std::ignore = exit_code ? bundle.delete_container() : bundle.remove();
  return exit_code;
}

void remove_abandoned_bundles(const fs::path& containers_directory) {
  for (const fs::path& path : list_bundles(containers_directory)) {
    if (const Bundle bundle(path); bundle.try_lock()) std::ignore = bundle.remove();
  }
}

void kill_containers(const fs::path& containers_directory,
                     const std::function<bool(const std::string&)>& is_selected) {
  for (const fs::path& path : list_bundles(containers_directory)) {
    std::error_code error;
    const std::string tree_name = fs::read_symlink(path / kTreeLinkName, error);
    if (is_selected && (error || !is_selected(tree_name))) continue;
    auto command = Bundle(path).get_runc_command({"kill"});
    command.emplace_back("KILL");
    std::ignore = run_process(command);  // It fails for a container that is not running.
  }
}

Status remove_containers(const fs::path& containers_directory) {
  for (const fs::path& path : list_bundles(containers_directory)) {
    const Bundle bundle(path);
    // A running owner removes the bundle itself. It may not have started the container yet. One
    // that is stopped, or blocked on its output, cannot start it once the bundle is gone.
    std::ignore = bundle.delete_container();
    const auto deadline = std::chrono::steady_clock::now() + kOwnerTimeout;
    while (bundle.exists() && !bundle.try_lock() && std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(kRetryInterval);
      std::ignore = bundle.delete_container();
    }
    RACKPOOL_TRY(bundle.remove());
  }
  return {};
}

}  // namespace rackpool::mount
