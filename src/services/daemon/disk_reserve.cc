#include "services/daemon/disk_reserve.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>

namespace rackpool::daemon {
namespace {

// The reserve is this large, or 1/64 of a small file system.
constexpr std::uint64_t kMaxReserveBytes = 8 << 20;

}  // namespace

DiskReserve::DiskReserve(const std::filesystem::path& path)
    : file_(::open(path.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600)) {
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(path, error);
  if (!file_ || error) return;
  size_bytes_ = std::min(kMaxReserveBytes, space.capacity / 64);
  // A node that is paused with the exclusive lock must not delay this one.
  ::flock(file_.get(), LOCK_SH | LOCK_NB);
  if (space.available < size_bytes_) std::ignore = ::ftruncate(file_.get(), 0);
}

DiskReserve::~DiskReserve() {
  if (::flock(file_.get(), LOCK_EX | LOCK_NB) != 0) return;
  // On a disk that is still full, a smaller reserve may fit.
  for (auto size = static_cast<off_t>(size_bytes_);
       size != 0 && ::fallocate(file_.get(), 0, 0, size) != 0 && errno == ENOSPC;) {
    size /= 2;
  }
}

}  // namespace rackpool::daemon
