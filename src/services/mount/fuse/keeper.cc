#include "services/mount/fuse/keeper.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/mount.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/un.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <numeric>

#include "core/base/errors.h"
#include "core/base/waiting.h"
#include "services/mount/layers/layer_mounts.h"
#include "services/support/files.h"
#include "services/support/process.h"

namespace rackpool::mount {
namespace {

namespace fs = std::filesystem;

constexpr auto kKeeperTimeout = std::chrono::seconds(10);
// The keeper cannot sleep on the device, because each request would wake it.
constexpr auto kAbortCheckInterval = std::chrono::seconds(1);

// The keeper's only message: its pid, with the device, the journal and the namespaces as
// SCM_RIGHTS.
struct KeeperMessage {
  using Descriptors = std::array<int, 4>;

  KeeperMessage() = default;
  KeeperMessage(const KeeperMessage&) = delete;

  pid_t pid = 0;
  iovec payload{&pid, sizeof pid};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(Descriptors))> control{};
  msghdr header{.msg_iov = &payload,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
};

// Returns a new socket after `operation`, which is bind or connect, on `path`. On a failure it
// returns none, and errno says why.
FileDescriptor open_socket(const fs::path& path, decltype(&::connect) operation) {
  const FileDescriptor parent(::open(path.parent_path().c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (!parent) return {};
  // The directory's own path may exceed the 107 bytes of sun_path.
  sockaddr_un address{.sun_family = AF_UNIX};
  concatenate("/proc/self/fd/", parent.get(), "/", path.filename().native())
      .copy(address.sun_path, sizeof address.sun_path - 1);
  FileDescriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!socket || TEMP_FAILURE_RETRY(operation(socket.get(), reinterpret_cast<sockaddr*>(&address),
                                              sizeof address)) != 0) {
    return {};
  }
  return socket;
}

void send_descriptors(const FileDescriptor& connection) {
  KeeperMessage message;
  message.pid = ::getpid();
  KeeperMessage::Descriptors numbers{};
  std::iota(numbers.begin(), numbers.end(), kFirstInheritedDescriptor + 1);
  cmsghdr* rights = CMSG_FIRSTHDR(&message.header);
  *rights = {CMSG_LEN(sizeof numbers), SOL_SOCKET, SCM_RIGHTS};
  std::memcpy(CMSG_DATA(rights), numbers.data(), sizeof numbers);
  ::sendmsg(connection.get(), &message.header, MSG_NOSIGNAL);
}

// The peer is the last process that called `listen`. Until the keeper has done so, that is the node
// that started it, whose pid may have been reused.
void resume_keeper(const FileDescriptor& connection) {
  ucred peer{};
  socklen_t size = sizeof peer;
  if (::getsockopt(connection.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0) return;
  const Result<std::string> name = daemon::read_file(concatenate("/proc/", peer.pid, "/comm"));
  if (name && name->starts_with("rackpool-mount")) ::kill(peer.pid, SIGCONT);
}

// The sticky bit distinguishes the root of the tmpfs from that of the FUSE mount.
bool is_masked(const fs::path& path) {
  struct statx status{};
  return ::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_MODE, &status) == 0 &&
         (status.stx_mode & S_ISVTX) != 0;
}

}  // namespace

bool MountDescriptors::is_aborted() const {
  pollfd entry{.fd = device.get()};
  return ::poll(&entry, 1, 0) > 0;
}

fs::path get_keeper_program() {
  std::error_code error;
  return fs::read_symlink("/proc/self/exe", error).replace_filename(kKeeperProgramName);
}

Result<Keeper> start_keeper(const fs::path& program, const fs::path& directory,
                            const fs::path& pool_path, const MountDescriptors& descriptors,
                            const MountNamespaces& namespaces) {
  // A keeper that is being replaced stays reachable until its successor runs.
  const fs::path new_path = directory / "new-keeper.sock";
  ::unlink(new_path.c_str());
  const FileDescriptor listener = open_socket(new_path, ::bind);
  if (!listener || ::listen(listener.get(), SOMAXCONN) != 0) {
    return make_system_error(concatenate("listen on ", new_path));
  }
  // The directory only identifies the process in a listing.
  std::vector<std::string> arguments{program, directory};
  if (std::error_code error; is_character_file(pool_path, error))
    arguments = {program, kMonitorArgument, directory, pool_path};
  RACKPOOL_ASSIGN(
      pid, spawn_process(
               arguments,
               {.is_detached = true,
                .descriptors = {listener.get(), descriptors.device.get(), descriptors.journal.get(),
                                namespaces.layers.get(), namespaces.empty.get()}}));
  Keeper keeper{pid, open_process(pid)};
  if (::rename(new_path.c_str(), (directory / kKeeperSocketName).c_str()) == 0) return keeper;
  auto error = make_system_error(concatenate("rename ", new_path));
  stop_keeper(keeper);
  return error;
}

Result<std::optional<KeptMount>> connect_to_keeper(const fs::path& directory) {
  const FileDescriptor connection = open_socket(directory / kKeeperSocketName, ::connect);
  if (!connection && (errno == ENOENT || errno == ECONNREFUSED)) return std::nullopt;
  if (!connection) return make_system_error(concatenate("connect to the keeper of ", directory));
  if (!wait_until_readable(connection, kKeeperTimeout)) {
    return make_error(ErrorCode::timeout,
                      concatenate("the keeper of ", directory, " did not answer within ",
                                  kKeeperTimeout.count(), " s"));
  }
  KeeperMessage message;
  // A keeper that exits resets the connections that it has not accepted.
  if (::recvmsg(connection.get(), &message.header, MSG_CMSG_CLOEXEC) <= 0) return std::nullopt;
  KeeperMessage::Descriptors numbers{-1, -1, -1, -1};
  const cmsghdr* rights = CMSG_FIRSTHDR(&message.header);
  if (rights != nullptr)
    std::memcpy(numbers.data(), CMSG_DATA(rights), rights->cmsg_len - CMSG_LEN(0));
  KeptMount mount{{message.pid, open_process(message.pid)},
                  {FileDescriptor(numbers[2]), FileDescriptor(numbers[3])},
                  {FileDescriptor(numbers[0]), FileDescriptor(numbers[1])}};
  if (mount.descriptors.journal && (message.header.msg_flags & MSG_CTRUNC) == 0) return mount;
  return make_error(ErrorCode::io_error,
                    concatenate("cannot receive the descriptors of ", directory));
}

Result<MountNamespaces> receive_namespaces(const fs::path& directory) {
  RACKPOOL_ASSIGN(mount, connect_to_keeper(directory));
  if (mount && mount->namespaces.layers) return std::move(mount->namespaces);
  return make_error(ErrorCode::unavailable,
                    concatenate("no keeper holds the mount namespaces of ", directory));
}

void stop_keeper(const Keeper& keeper) {
  if (!keeper.process) return;
  ::kill(keeper.pid, SIGKILL);
  std::ignore = wait_until_readable(keeper.process, kKeeperTimeout);
  ::waitpid(keeper.pid, nullptr, WNOHANG);
}

void run_keeper() {
  const FileDescriptor listener(kFirstInheritedDescriptor);
  const MountDescriptors descriptors{FileDescriptor(kFirstInheritedDescriptor + 1),
                                     FileDescriptor(kFirstInheritedDescriptor + 2)};
  ::listen(listener.get(), SOMAXCONN);  // For resume_keeper.
  while (!descriptors.is_aborted()) {
    if (!wait_until_readable(listener, kAbortCheckInterval)) continue;
    send_descriptors(FileDescriptor(::accept(listener.get(), nullptr, nullptr)));
  }
}

void mask_fuse_mount(const fs::path& directory) {
  if (is_masked(directory / kImagesName)) return;
  ::mount("rackpool", (directory / kImagesName).c_str(), "tmpfs", MS_RDONLY, "size=4k,mode=1700");
}

Status unmask_fuse_mount(const fs::path& directory) {
  const fs::path path = directory / kImagesName;
  while (is_masked(path)) {
    if (::umount2(path.c_str(), MNT_DETACH | UMOUNT_NOFOLLOW) != 0)
      return make_system_error(concatenate("unmount the tmpfs on ", path));
  }
  return {};
}

Status remove_mount(const fs::path& directory, bool requires_rename) {
  if (::access(directory.c_str(), F_OK) != 0) return {};
  resume_keeper(open_socket(directory / kKeeperSocketName, ::connect));
  RACKPOOL_ASSIGN(mount, connect_to_keeper(directory));
  if (mount) {
    stop_keeper(mount->keeper);
    mount->descriptors = {};  // The last descriptor closes here, which aborts the mount.
  }
  RACKPOOL_TRY(remove_mount_points(directory, std::array{std::string(kImagesName)}));
  ::unlink((directory / kLoopMarkerName).c_str());
  if (std::vector<std::string> paths = list_mount_points(directory); !paths.empty()) {
    // Only a mounted path needs the namespace.
    const auto namespaces = create_mount_namespaces(directory).value_or(MountNamespaces{});
    Status status = remove_host_mount_points(directory, std::move(paths), namespaces.empty,
                                             detach_mount_points);
    if (!status && !requires_rename && namespaces.empty)
      status = unlink_host_mount_points(directory, namespaces.empty);
    if (!status) return status;
  }
  return mount ? empty_layer_namespace(mount->namespaces.layers) : Status{};
}

}  // namespace rackpool::mount
