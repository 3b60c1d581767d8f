#include "core/fabric/native/device_alias.h"

#include "core/base/errors.h"
#include "core/fabric/native/host.h"

namespace rackpool::native {
namespace {

std::uint64_t get_spare_page_position(const MailboxLayout& layout) {
  static_assert(4 * MailboxLayout::kPageBytes + MailboxLayout::kLogBytes <= sizeof(LineQueues));
  return layout.log + MailboxLayout::kLogBytes;
}

}  // namespace

Result<DeviceDescription> describe_device(const std::filesystem::path& path) {
  if (std::error_code error; !is_character_file(path, error))
    return make_error(ErrorCode::invalid_argument, concatenate(path, " is no DAX device"));
  RACKPOOL_ASSIGN(host, open_system_host(path));
  const MailboxLayout layout(host->get_geometry());
  return DeviceDescription{.pool_id = host->get_geometry().pool_id,
                           .host_token = host->get_id().machine | 1,
                           .address_space_position = layout.address_space,
                           .end_position = layout.trailer,
                           .spare_page_position = get_spare_page_position(layout)};
}

Status write_spare_page(const std::filesystem::path& path, Bytes bytes) {
  RACKPOOL_ASSERT(bytes.size() <= MailboxLayout::kPageBytes);
  RACKPOOL_ASSIGN(file, PoolFile::open(path));
  RACKPOOL_ASSIGN(device, DaxDevice::open(path, file.get_descriptor()));
  if (device.write_bytes(get_spare_page_position(MailboxLayout(file.get_geometry())), bytes))
    return {};
  return make_system_error(concatenate("cannot map ", path));
}

void invalidate_alias(Bytes mapped_bytes) {
  invalidate_range(mapped_bytes.data(), mapped_bytes.size());
}

}  // namespace rackpool::native
