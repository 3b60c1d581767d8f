#include "services/device/etcd_process.h"

#include <fcntl.h>
#include <sys/mount.h>

#include <array>

#include "core/base/errors.h"

namespace rackpool::device {
namespace {

namespace fs = std::filesystem;

constexpr int kDataDescriptor = kFirstInheritedDescriptor;
constexpr std::size_t kMaxOutputBytes = 1000;
// The size of the next file of etcd's write-ahead log.
constexpr std::uintmax_t kMinAvailableBytes = 64'000'000;

FileDescriptor mount_memory() {
  const FileDescriptor context(::fsopen("ramfs", FSOPEN_CLOEXEC));
  if (!context || ::fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0)
    return {};
  return FileDescriptor(::fsmount(context.get(), FSMOUNT_CLOEXEC, 0));
}

}  // namespace

// The member gets no variable of this process, since etcd reads ETCD_* and the proxy settings.
Result<EtcdProcess> EtcdProcess::start(std::vector<std::string> arguments,
                                       const fs::path& disk_directory) {
  EtcdProcess process;
  const FileDescriptor memory = mount_memory();
  if (memory) {
    arguments.push_back(concatenate("--data-dir=/proc/self/fd/", kDataDescriptor, "/data"));
  } else {
    std::error_code error;
    fs::remove_all(disk_directory, error);
    if (error) {
      return make_error(ErrorCode::io_error,
                        concatenate("cannot remove ", disk_directory, ": ", error.message()));
    }
    arguments.push_back("--data-dir=" + disk_directory.native());
    process.disk_directory_ = disk_directory;
  }
  RACKPOOL_ASSIGN(pipe, create_pipe());
  ::fcntl(pipe.reader.get(), F_SETFL, O_NONBLOCK);
  std::vector<char*> argument_vector;
  argument_vector.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) argument_vector.push_back(argument.data());
  argument_vector.push_back(nullptr);
  std::string thread_limit = "GOMAXPROCS=2";
  const std::array<char*, 2> environment{thread_limit.data(), nullptr};
  RACKPOOL_ASSIGN(child, ChildProcess::fork([&] {
                    ::dup2(pipe.writer.get(), STDOUT_FILENO);
                    ::dup2(pipe.writer.get(), STDERR_FILENO);
                    if (memory) ::fcntl(::dup2(memory.get(), kDataDescriptor), F_SETFD, 0);
                    ::close_range(memory ? kDataDescriptor + 1 : kDataDescriptor, ~0U, 0);
                    ::execve(argument_vector[0], argument_vector.data(), environment.data());
                  }));
  process.child_ = std::move(child);
  process.output_ = std::move(pipe.reader);
  return process;
}

std::optional<std::string> EtcdProcess::try_reap() {
  const bool has_exited = child_.try_reap().has_value();
  // The capacity of a pipe.
  std::array<char, 64 << 10> buffer;
  if (const ssize_t size = ::read(output_.get(), buffer.data(), buffer.size()); size > 0)
    last_output_.append(buffer.data(), size);
  last_output_.erase(0, last_output_.size() - std::min(last_output_.size(), kMaxOutputBytes));
  return has_exited ? std::optional(last_output_) : std::nullopt;
}

bool EtcdProcess::is_disk_full() const {
  std::error_code error;
  return !disk_directory_.empty() &&
         fs::space(disk_directory_, error).available < kMinAvailableBytes;
}

}  // namespace rackpool::device
