#include "services/mount/dax/device_mapper.h"

#include <fcntl.h>
#include <linux/dm-ioctl.h>
#include <sys/ioctl.h>
#include <sys/sysmacros.h>

#include <cstring>

#include "core/base/errors.h"
#include "core/base/units.h"

namespace rackpool::mount {
namespace {

constexpr std::uint64_t kSectorBytes = 512;

template <typename Record>
Record read_record(std::string_view bytes, std::size_t offset) {
  Record record{};
  bytes.copy(reinterpret_cast<char*>(&record), sizeof record, offset);
  return record;
}

}  // namespace

struct DeviceMapper::Reply {
  dm_ioctl header;
  std::string data;
};

Result<DeviceMapper> DeviceMapper::open(std::uint64_t pool_id, NodeId node_id) {
  DeviceMapper mapper;
  mapper.control_ = FileDescriptor(::open("/dev/mapper/control", O_RDWR | O_CLOEXEC));
  if (!mapper.control_) return make_system_error("open /dev/mapper/control");
  mapper.prefix_ = concatenate("rackpool-", pool_id, '-', static_cast<std::uint32_t>(node_id), '-');
  return mapper;
}

Result<DeviceMapper::Reply> DeviceMapper::send_command(unsigned long command, std::string_view name,
                                                       std::uint32_t flags,
                                                       std::string_view targets,
                                                       std::uint32_t target_count) const {
  const std::string full_name = concatenate(prefix_, name);
  for (std::size_t reply_bytes = 16 << 10;; reply_bytes *= 4) {
    std::string buffer(sizeof(dm_ioctl) + targets.size() + reply_bytes, '\0');
    dm_ioctl header{.version = {DM_VERSION_MAJOR},
                    .data_size = static_cast<std::uint32_t>(buffer.size()),
                    .data_start = sizeof header,
                    .target_count = target_count,
                    .flags = flags};
    full_name.copy(header.name, sizeof header.name - 1);
    std::memcpy(buffer.data(), &header, sizeof header);
    targets.copy(&buffer[sizeof header], targets.size());
    if (::ioctl(control_.get(), command, buffer.data()) != 0)
      return make_system_error(
          concatenate("device mapper command ", _IOC_NR(command), " on ", full_name));
    header = read_record<dm_ioctl>(buffer, 0);
    if ((header.flags & DM_BUFFER_FULL_FLAG) == 0)
      return Reply{header, buffer.substr(header.data_start)};
  }
}

Result<OpenDevice> DeviceMapper::open_device(std::string_view name) const {
  RACKPOOL_ASSIGN(reply, send_command(DM_DEV_STATUS, name));
  if ((reply.header.flags & DM_ACTIVE_PRESENT_FLAG) == 0)
    return make_error(ErrorCode::not_found, concatenate("device ", name, " has no table"));
  OpenDevice device{concatenate("/dev/dm-", minor(reply.header.dev))};
  device.descriptor = FileDescriptor(::open(device.path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!device.descriptor) return make_system_error("open " + device.path);
  return device;
}

Result<OpenDevice> DeviceMapper::create_device(std::string_view name, dev_t underlying_device,
                                               std::span<const DeviceExtent> extents) const {
  const std::string device =
      concatenate(major(underlying_device), ':', minor(underlying_device), ' ');
  std::string targets;
  for (std::uint64_t first_sector = 0; const DeviceExtent& extent : extents) {
    std::string parameters = device + std::to_string(extent.position / kSectorBytes);
    parameters.append(alignof(dm_target_spec) - parameters.size() % alignof(dm_target_spec), '\0');
    dm_target_spec target{.sector_start = first_sector,
                          .length = extent.size / kSectorBytes,
                          .next = static_cast<std::uint32_t>(sizeof target + parameters.size())};
    std::string_view("linear").copy(target.target_type, sizeof target.target_type);
    targets.append(reinterpret_cast<const char*>(&target), sizeof target).append(parameters);
    first_sector += target.length;
  }
  std::ignore = send_command(DM_DEV_REMOVE, name);
  RACKPOOL_TRY(send_command(DM_DEV_CREATE, name));
  RACKPOOL_TRY(send_command(DM_TABLE_LOAD, name, DM_READONLY_FLAG, targets, extents.size()));
  // Without DM_SUSPEND_FLAG, this activates the table.
  RACKPOOL_TRY(send_command(DM_DEV_SUSPEND, name));
  return open_device(name);
}

Result<std::vector<std::string>> DeviceMapper::remove_unused_devices() const {
  RACKPOOL_ASSIGN(list, send_command(DM_LIST_DEVICES, ""));
  std::vector<std::string> remaining_names;
  for (std::size_t offset = 0, distance = 1; distance != 0; offset += distance) {
    distance = read_record<std::uint32_t>(list.data, offset + offsetof(dm_name_list, next));
    std::string_view name = &list.data[offset + offsetof(dm_name_list, name)];
    if (!name.starts_with(prefix_)) continue;
    name.remove_prefix(prefix_.size());
    if (!send_command(DM_DEV_REMOVE, name)) remaining_names.emplace_back(name);
  }
  return remaining_names;
}

Result<std::vector<std::uint64_t>> DeviceMapper::list_positions(std::string_view name) const {
  RACKPOOL_ASSIGN(table, send_command(DM_TABLE_STATUS, name, DM_STATUS_TABLE_FLAG));
  std::vector<std::uint64_t> positions;
  // In a reply, `next` counts from the first target.
  for (std::size_t offset = 0; positions.size() < table.header.target_count;
       offset = read_record<dm_target_spec>(table.data, offset).next) {
    const std::string_view parameters = &table.data[offset + sizeof(dm_target_spec)];
    RACKPOOL_ASSIGN(sector,
                    parse_integer<std::uint64_t>(parameters.substr(parameters.find(' ') + 1)));
    positions.push_back(sector * kSectorBytes);
  }
  return positions;
}

}  // namespace rackpool::mount
