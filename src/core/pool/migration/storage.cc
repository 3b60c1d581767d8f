#include "core/pool/migration/storage.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include "core/base/units.h"

namespace rackpool::migration {
namespace {

template <typename Transfer, typename Byte>
bool transfer_bytes(Transfer transfer, int descriptor, std::uint64_t position,
                    std::span<Byte> bytes) {
  for (ssize_t size = 0; !bytes.empty(); position += size, bytes = bytes.subspan(size)) {
    size = TEMP_FAILURE_RETRY(
        transfer(descriptor, bytes.data(), bytes.size(), static_cast<off_t>(position)));
    if (size == 0) errno = ENODATA;
    if (size <= 0) return false;
  }
  return true;
}

}  // namespace

Result<Storage> Storage::open(const std::filesystem::path& path, int flags, bool has_fixed_size) {
  Storage storage;
  storage.path_ = path;
  storage.descriptor_ = ProcessLocalDescriptor::open(path, flags);
  struct stat status = {};
  if (!storage.descriptor_ || ::fstat(storage.get_descriptor(), &status) != 0)
    return make_system_error(concatenate("cannot open ", path));
  if (S_ISCHR(status.st_mode)) {
    RACKPOOL_ASSIGN(device, DaxDevice::open(path, storage.get_descriptor()));
    storage.device_ = device;
  }
  storage.has_fixed_size_ = has_fixed_size || storage.is_device();
  return storage;
}

Result<std::uint64_t> Storage::get_size() const {
  if (device_) return device_->get_size();
  struct stat status = {};
  if (::fstat(get_descriptor(), &status) == 0) return static_cast<std::uint64_t>(status.st_size);
  return make_system_error(concatenate("cannot examine ", path_));
}

Status Storage::allocate_bytes(std::uint64_t size) const {
  constexpr std::uint64_t kStatBlockBytes = 512;
  struct stat status = {};
  struct statvfs file_system = {};
  if (::fstat(get_descriptor(), &status) != 0 || ::fstatvfs(get_descriptor(), &file_system) != 0)
    return make_system_error(concatenate("cannot examine ", path_));
  const std::uint64_t missing_bytes =
      size - std::min<std::uint64_t>(size, status.st_blocks * kStatBlockBytes);
  const std::uint64_t available_bytes = file_system.f_bavail * file_system.f_frsize;
  // A failed `posix_fallocate` would leave the file system full. One without a limit has no blocks.
  const bool is_too_large = file_system.f_blocks != 0 && missing_bytes > available_bytes;
  int error =
      is_too_large ? ENOSPC : ::posix_fallocate(get_descriptor(), 0, static_cast<off_t>(size));
  const off_t final_size = error == 0 ? static_cast<off_t>(size) : status.st_size;
  if (::ftruncate(get_descriptor(), final_size) != 0 && error == 0) error = errno;
  if (error == 0) return {};
  if (error == ENOSPC || error == EDQUOT) {
    return make_error(ErrorCode::full, concatenate(path_, " needs ", format_size(missing_bytes),
                                                   " more, but its file system or quota has only ",
                                                   format_size(available_bytes), " available"));
  }
  errno = error;
  return make_system_error(concatenate("cannot allocate ", size, " bytes for ", path_));
}

Status Storage::synchronise() const {
  if (device_ || ::fdatasync(get_descriptor()) == 0) return {};
  return make_system_error(concatenate("cannot synchronise ", path_));
}

Status Storage::read_bytes(std::uint64_t position, MutableBytes output) const {
  if (output.empty() || (device_ ? device_->read_bytes(position, output)
                                 : transfer_bytes(::pread, get_descriptor(), position, output))) {
    return {};
  }
  return make_system_error(concatenate("cannot read offset ", position, " of ", path_));
}

Status Storage::write_bytes(std::uint64_t position, Bytes bytes) const {
  if (bytes.empty() || (device_ ? device_->write_bytes(position, bytes)
                                : transfer_bytes(::pwrite, get_descriptor(), position, bytes))) {
    return {};
  }
  return make_system_error(concatenate("cannot write offset ", position, " of ", path_));
}

}  // namespace rackpool::migration
