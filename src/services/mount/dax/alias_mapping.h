// A read-only mapping of the whole pool at the physical addresses that containers use, through
// which the node flushes those addresses.
//
// mmap of a block device maps the page cache, so this mounts an EROFS image whose only file covers
// the device. The image's metadata is in the pool's spare page, which never changes.
#pragma once

#include <memory>

#include "core/fabric/native/device_alias.h"
#include "services/mount/dax/device_mapper.h"

namespace rackpool::mount {

// Thread-safe.
class AliasMapping {
 public:
  // `pool` describes `pool_device`. Fails unless `alias_device` shows the same memory with DAX.
  [[nodiscard]] static Result<AliasMapping> create(const DeviceMapper& mapper,
                                                   const std::filesystem::path& pool_device,
                                                   const native::DeviceDescription& pool,
                                                   dev_t alias_device);

  // Invalidates the range at `position` of the device, and fails unless it then holds `expected`.
  [[nodiscard]] Status invalidate_and_verify(std::uint64_t position, Bytes expected) const;

 private:
  // The mapping is the only reference to its file system.
  std::shared_ptr<void> address_;
};

}  // namespace rackpool::mount
