#include "core/fabric/pool_file/dax_device.h"

#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <fstream>

#include "core/base/errors.h"
#include "core/fabric/instructions.h"

namespace rackpool {

Result<DaxDevice> DaxDevice::open(const std::filesystem::path& path, int descriptor) {
  struct stat status = {};
  if (fstat(descriptor, &status) != 0) return make_system_error(concatenate("cannot open ", path));
  const std::filesystem::path directory =
      concatenate("/sys/dev/char/", major(status.st_rdev), ":", minor(status.st_rdev));
  DaxDevice device;
  device.descriptor_ = descriptor;
  std::error_code error;
  if (read_symlink(directory / "subsystem", error).filename() != "dax" ||
      !(std::ifstream(directory / "size") >> device.size_) ||
      !(std::ifstream(directory / "align") >> device.page_bytes_)) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate(path, " is a character device, but no DAX device"));
  }
  // With larger pages, a node's writable mailbox would share a page with saved values.
  constexpr std::uint64_t kMaxPageBytes = 2 << 20;
  if (device.page_bytes_ > kMaxPageBytes) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate("DAX device ", path, " has an alignment of ", device.page_bytes_,
                                  " bytes, but RackPool needs at most ", kMaxPageBytes));
  }
  return device;
}

template <typename Accessor>
bool DaxDevice::access_range(std::uint64_t position, std::uint64_t size, int protection,
                             Accessor access) const {
  const std::uint64_t skipped_bytes = position % page_bytes_;
  const std::uint64_t mapped_bytes = round_up(skipped_bytes + size, page_bytes_);
  void* const address = mmap(nullptr, mapped_bytes, protection, MAP_SHARED, descriptor_,
                             static_cast<off_t>(position - skipped_bytes));
  if (address == MAP_FAILED) return false;
  std::byte* const range = static_cast<std::byte*>(address) + skipped_bytes;
  native::invalidate_range(range, size);
  access(range);
  native::invalidate_range(range, size);
  munmap(address, mapped_bytes);
  return true;
}

bool DaxDevice::read_bytes(std::uint64_t position, MutableBytes output) const {
  return access_range(position, output.size(), PROT_READ, [&](const std::byte* range) {
    std::memcpy(output.data(), range, output.size());
  });
}

bool DaxDevice::write_bytes(std::uint64_t position, Bytes bytes) const {
  return access_range(position, bytes.size(), PROT_READ | PROT_WRITE,
                      [&](std::byte* range) { std::memcpy(range, bytes.data(), bytes.size()); });
}

}  // namespace rackpool
