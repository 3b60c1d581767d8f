#include "mount/keeper.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <sys/mount.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <sys/un.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>

#include "base/errors.h"
#include "base/waiting.h"
#include "mount/mount_layout.h"
#include "mount/process.h"

namespace rackpool::mount {
namespace {

namespace fs = std::filesystem;

constexpr auto kKeeperTimeout = std::chrono::seconds(10);
// The keeper cannot sleep on the device, because each request would wake it.
constexpr auto kAbortCheckInterval = std::chrono::seconds(1);
constexpr off_t kReadAheadBytesPerFile = 256 << 10;

// The keeper's only message: its pid, with the device and the journal as SCM_RIGHTS.
struct KeeperMessage {
  using Descriptors = std::array<int, 2>;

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

// Returns a new socket after `operation`, which is bind or connect, on the keeper's address. On a
// failure it returns none, and errno says why.
FileDescriptor open_socket(const fs::path& directory, decltype(&::connect) operation) {
  const FileDescriptor parent(::open(directory.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (!parent) return {};
  // The directory's own path may exceed the 107 bytes of sun_path.
  sockaddr_un address{.sun_family = AF_UNIX};
  concatenate("/proc/self/fd/", parent.get(), "/", kKeeperSocketName)
      .copy(address.sun_path, sizeof address.sun_path - 1);
  FileDescriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!socket || TEMP_FAILURE_RETRY(operation(socket.get(), reinterpret_cast<sockaddr*>(&address),
                                              sizeof address)) != 0) {
    return {};
  }
  return socket;
}

void send_descriptors(const FileDescriptor& connection, const MountDescriptors& descriptors) {
  KeeperMessage message;
  message.pid = ::getpid();
  const KeeperMessage::Descriptors numbers{descriptors.device.get(), descriptors.journal.get()};
  cmsghdr* rights = CMSG_FIRSTHDR(&message.header);
  *rights = {CMSG_LEN(sizeof numbers), SOL_SOCKET, SCM_RIGHTS};
  std::memcpy(CMSG_DATA(rights), numbers.data(), sizeof numbers);
  ::sendmsg(connection.get(), &message.header, MSG_NOSIGNAL);
}

Status unmount_directory(const fs::path& mount_point) {
  if (::geteuid() != 0) {
    // It also fails if nothing is mounted, which the caller's rmdir distinguishes.
    std::ignore = run_process({"fusermount3", "-u", "-z", mount_point});
  } else {
    while (::umount2(mount_point.c_str(), MNT_FORCE | MNT_DETACH | UMOUNT_NOFOLLOW) == 0) {
    }
  }
  // Removing the mount point also detaches the copies in containers' mount namespaces.
  if (::rmdir(mount_point.c_str()) == 0 || errno == ENOENT) return {};
  return make_system_error(concatenate("unmount ", mount_point));
}

}  // namespace

bool MountDescriptors::is_aborted() const {
  pollfd entry{.fd = device.get()};
  return ::poll(&entry, 1, 0) > 0;
}

Result<Keeper> start_keeper(const fs::path& program, const fs::path& directory,
                            const MountDescriptors& descriptors) {
  ::unlink((directory / kKeeperSocketName).c_str());
  const FileDescriptor listener = open_socket(directory, ::bind);
  if (!listener || ::listen(listener.get(), SOMAXCONN) != 0) {
    return make_system_error(concatenate("listen on ", directory / kKeeperSocketName));
  }
  // The argument only identifies the process in a listing.
  RACKPOOL_ASSIGN(pid, spawn_process({program, directory},
                                     {.is_detached = true,
                                      .descriptors = {listener.get(), descriptors.device.get(),
                                                      descriptors.journal.get()}}));
  return Keeper{pid, open_process(pid)};
}

Result<std::optional<KeptMount>> connect_to_keeper(const fs::path& directory) {
  const FileDescriptor connection = open_socket(directory, ::connect);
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
  KeeperMessage::Descriptors numbers{};
  const cmsghdr* rights = CMSG_FIRSTHDR(&message.header);
  if (rights == nullptr || rights->cmsg_len != CMSG_LEN(sizeof numbers)) {
    return make_error(ErrorCode::io_error,
                      concatenate("cannot receive the descriptors of ", directory));
  }
  std::memcpy(numbers.data(), CMSG_DATA(rights), sizeof numbers);
  return KeptMount{{message.pid, open_process(message.pid)},
                   {FileDescriptor(numbers[0]), FileDescriptor(numbers[1])}};
}

void run_keeper() {
  const FileDescriptor listener(kFirstInheritedDescriptor);
  const MountDescriptors descriptors{FileDescriptor(kFirstInheritedDescriptor + 1),
                                     FileDescriptor(kFirstInheritedDescriptor + 2)};
  while (!descriptors.is_aborted()) {
    if (!wait_until_readable(listener, kAbortCheckInterval)) continue;
    send_descriptors(FileDescriptor(::accept(listener.get(), nullptr, nullptr)), descriptors);
  }
}

Status invalidate_root_entry(const fs::path& program, const MountDescriptors& descriptors,
                             const std::string& name) {
  return run_process({program, kInvalidateArgument, name}, {descriptors.device.get()});
}

void send_invalidation(const std::string& name) {
  fuse_notify_inval_entry_out entry{FUSE_ROOT_ID, static_cast<std::uint32_t>(name.size())};
  fuse_out_header header{
      .len = static_cast<std::uint32_t>(sizeof header + sizeof entry) + entry.namelen + 1,
      .error = FUSE_NOTIFY_INVAL_ENTRY};
  const std::array<iovec, 3> parts{{{&header, sizeof header},
                                    {&entry, sizeof entry},
                                    {const_cast<char*>(name.c_str()), name.size() + 1}}};
  // It fails if the kernel has no such entry.
  std::ignore = ::writev(kFirstInheritedDescriptor, parts.data(), parts.size());
}

// Opening by handle would be shorter, but FUSE then expires the file's cached directory entry.
void run_read_ahead(const char* mount_point) {
  std::vector<char> paths(kMaxReadAheadMessageBytes + 1);
  while (true) {
    const ssize_t size = ::read(kFirstInheritedDescriptor, paths.data(), paths.size() - 1);
    if (size <= 0) return;
    // Opened each time, so that an idle process does not keep the mount busy.
    const FileDescriptor root(::open(mount_point, O_PATH | O_DIRECTORY));
    for (const char* path = paths.data(); path < &paths[size]; path += std::strlen(path) + 1) {
      const FileDescriptor file(::openat(root.get(), path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK));
      ::posix_fadvise(file.get(), 0, kReadAheadBytesPerFile, POSIX_FADV_WILLNEED);
    }
  }
}

Status remove_mount(const fs::path& directory) {
  if (::access(directory.c_str(), F_OK) != 0) return {};
  {
    RACKPOOL_ASSIGN(mount, connect_to_keeper(directory));
    if (mount && mount->keeper.process) {
      ::kill(mount->keeper.pid, SIGKILL);
      std::ignore = wait_until_readable(mount->keeper.process, kKeeperTimeout);
      ::waitpid(mount->keeper.pid, nullptr, WNOHANG);
    }
  }  // The last descriptor closes here, which aborts the mount.
  return unmount_directory(directory / kMountPointName);
}

}  // namespace rackpool::mount
