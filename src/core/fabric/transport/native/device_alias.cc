#include "core/fabric/transport/native/device_alias.h"

#include <fcntl.h>

#include "core/base/errors.h"
#include "core/fabric/transport/native/host.h"
#include "core/fabric/transport/ring/mailbox.h"

namespace rackpool::native {
namespace {

static_assert(kPoolIdPosition == offsetof(PoolHeader, geometry.pool_id));

}  // namespace

Result<DeviceDescription> describe_device(const std::filesystem::path& path) {
  if (std::error_code error; !is_character_file(path, error))
    return make_error(ErrorCode::invalid_argument, concatenate(path, " is no DAX device"));
  RACKPOOL_ASSIGN(host, open_system_host(path));
  const NativeLayout layout(host->get_geometry());
  return DeviceDescription{.pool_id = host->get_geometry().pool_id,
                           .host_token = host->get_id().get_pin_token(),
                           .segment_count = host->get_geometry().segment_count,
                           .segment_bytes = host->get_geometry().get_segment_bytes(),
                           .address_space_position = layout.address_space,
                           .end_position = layout.trailer,
                           .spare_page_position = layout.spare_page};
}

Status write_spare_page(const std::filesystem::path& path, Bytes bytes) {
  RACKPOOL_ASSERT(bytes.size() <= NativeLayout::kPageBytes);
  RACKPOOL_ASSIGN(file, PoolFile::open(path));
  RACKPOOL_ASSIGN(device, DaxDevice::open(path, file.get_descriptor()));
  if (device.write_bytes(NativeLayout(file.get_geometry()).spare_page, bytes)) return {};
  return make_system_error(concatenate("cannot map ", path));
}

Result<std::uint64_t> read_pool_id(const std::filesystem::path& path) {
  std::error_code error;
  const bool is_block_device = is_block_file(path, error);
  const auto file = ProcessLocalDescriptor::open(path, O_RDONLY | (is_block_device ? O_DIRECT : 0));
  alignas(NativeLayout::kPageBytes) std::array<std::byte, NativeLayout::kPageBytes> page{};
  bool is_read = false;
  if (file && is_block_device) {
    is_read = ::read(file.get(), page.data(), page.size()) == std::ssize(page);
  } else if (file) {
    RACKPOOL_ASSIGN(device, DaxDevice::open(path, file.get()));
    is_read = device.read_bytes(0, page);
  }
  if (!is_read) return make_system_error(concatenate("cannot read ", path));
  PoolHeader header;
  std::memcpy(static_cast<void*>(&header), page.data(), sizeof header);
  return header.magic == PoolHeader::kMagic ? header.geometry.pool_id : 0;
}

std::uint64_t get_thread_round_trip_count() { return ring::Mailbox::thread_round_trip_count; }

}  // namespace rackpool::native
