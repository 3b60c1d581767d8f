// Access to an untrusted image's files from outside its container.
#pragma once

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/syscall.h>

#include <cerrno>
#include <filesystem>

#include "base/file_descriptor.h"

namespace rackpool::mount {

// Opens `path` for reading as if `root_directory` were the root, so that no symbolic link leads
// outside it. On a failure it returns no descriptor, and errno says why.
[[nodiscard]] inline FileDescriptor open_in_root(const std::filesystem::path& root_directory,
                                                 const std::filesystem::path& path) {
  const FileDescriptor root(::open(root_directory.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (!root) return {};
  // O_NONBLOCK: the file may be a FIFO.
  const open_how how{.flags = O_RDONLY | O_CLOEXEC | O_NONBLOCK | O_NOCTTY,
                     .resolve = RESOLVE_IN_ROOT | RESOLVE_NO_MAGICLINKS};
  FileDescriptor file;
  do {  // EAGAIN: a mount or a rename anywhere on the host raced with the resolution of "..".
    file = FileDescriptor(::syscall(SYS_openat2, root.get(), path.c_str(), &how, sizeof how));
  } while (!file && errno == EAGAIN);
  return file;
}

}  // namespace rackpool::mount
