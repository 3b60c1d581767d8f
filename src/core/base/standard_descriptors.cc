#include "core/base/standard_descriptors.h"

#include "core/base/errors.h"
#include "core/base/file_descriptor.h"

namespace rackpool {

Status reserve_standard_descriptors() {
  for (const int number : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(number, F_GETFD) >= 0) continue;
    // The symbolic link itself cannot be reopened as /dev/stdout, unlike /dev/null, and leads to no
    // other file, unlike a directory. `open` takes the lowest free number atomically.
    FileDescriptor placeholder(::open("/proc/self", O_PATH | O_NOFOLLOW | O_CLOEXEC));
    if (!placeholder) return make_system_error("cannot reserve a closed standard descriptor");
    if (placeholder.get() <= STDERR_FILENO) std::ignore = placeholder.release();
  }
  return {};
}

}  // namespace rackpool
