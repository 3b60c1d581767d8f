#include "services/mount/layers/device_mapper.h"

#include <fcntl.h>
#include <linux/dm-ioctl.h>
#include <sys/ioctl.h>
#include <sys/sysmacros.h>
#include <sys/utsname.h>

#include <algorithm>
#include <cstring>
#include <random>

#include "core/base/errors.h"

namespace rackpool::mount {
namespace {

constexpr std::uint64_t kSectorBytes = 512;
constexpr std::uint64_t kBlockBytes = 4096;

template <typename Record>
Record read_record(std::string_view bytes, std::size_t offset) {
  Record record{};
  bytes.copy(reinterpret_cast<char*>(&record), sizeof record, offset);
  return record;
}

void append_target(std::string_view type, std::uint64_t offset, std::uint64_t size,
                   std::string parameters, std::string& targets) {
  parameters.append(alignof(dm_target_spec) - parameters.size() % alignof(dm_target_spec), '\0');
  dm_target_spec target{.sector_start = offset / kSectorBytes,
                        .length = size / kSectorBytes,
                        .next = static_cast<std::uint32_t>(sizeof target + parameters.size())};
  type.copy(target.target_type, sizeof target.target_type);
  targets.append(reinterpret_cast<const char*>(&target), sizeof target).append(parameters);
}

}  // namespace

// Since Linux 6.17, erofs_evict_inode calls dax_break_layout_final.
Status check_kernel_tracks_dax_pages() {
  utsname kernel{};
  ::uname(&kernel);
  if (::strverscmp(kernel.release, "6.17") >= 0) return {};
  return make_error(ErrorCode::invalid_argument,
                    concatenate("DAX mounts need Linux 6.17 or later, not ", kernel.release));
}

struct DeviceMapper::Reply {
  dm_ioctl header;
  std::string data;
};

Result<DeviceMapper> DeviceMapper::open_all() {
  DeviceMapper mapper;
  mapper.control_ = FileDescriptor(::open("/dev/mapper/control", O_RDWR | O_CLOEXEC));
  if (!mapper.control_) return make_system_error("open /dev/mapper/control");
  mapper.prefix_ = "rackpool-";
  return mapper;
}

Result<DeviceMapper> DeviceMapper::open(std::uint64_t pool_id, NodeId node_id) {
  RACKPOOL_ASSIGN(mapper, open_all());
  mapper.prefix_ += concatenate(pool_id, '-', static_cast<std::uint32_t>(node_id), '-');
  return std::move(mapper);
}

Result<DeviceMapper::Reply> DeviceMapper::send_command(unsigned long command, std::string_view name,
                                                       std::uint32_t flags,
                                                       std::string_view targets,
                                                       std::uint32_t target_count) const {
  const std::string full_name = concatenate(prefix_, name);
  for (std::size_t reply_bytes = 1 << 10;; reply_bytes *= 8) {
    std::string buffer(sizeof(dm_ioctl) + targets.size() + reply_bytes, '\0');
    dm_ioctl header{.version = {DM_VERSION_MAJOR},
                    .data_size = static_cast<std::uint32_t>(buffer.size()),
                    .data_start = sizeof header,
                    .target_count = target_count,
                    .flags = flags};
    full_name.copy(header.name, sizeof header.name - 1);
    std::memcpy(buffer.data(), &header, sizeof header);
    targets.copy(&buffer[sizeof header], targets.size());
    if (::ioctl(control_.get(), command, buffer.data()) != 0) {
      if (errno == ENXIO) errno = ENOENT;
      return make_system_error(
          concatenate("device mapper command ", _IOC_NR(command), " on ", full_name));
    }
    header = read_record<dm_ioctl>(buffer, 0);
    if ((header.flags & DM_BUFFER_FULL_FLAG) == 0)
      return Reply{header, buffer.substr(header.data_start)};
  }
}

Result<DeviceMapper::Reply> DeviceMapper::replace_table(std::string_view name,
                                                        std::string_view targets,
                                                        std::uint32_t target_count) const {
  RACKPOOL_TRY(send_command(DM_TABLE_LOAD, name, DM_READONLY_FLAG, targets, target_count));
  // Without DM_SUSPEND_FLAG, this activates the table. Freezing the file system would wait for an
  // unmount in progress.
  return send_command(DM_DEV_SUSPEND, name, DM_SKIP_LOCKFS_FLAG);
}

Result<OpenDevice> DeviceMapper::create_device(std::string_view name_prefix,
                                               dev_t underlying_device,
                                               std::span<const DeviceExtent> extents,
                                               DeviceCopy copy) const {
  const std::string source =
      concatenate(major(underlying_device), ':', minor(underlying_device), ' ');
  std::string targets;
  std::uint64_t offset = 0;
  std::uint32_t target_count = 0;
  const auto add_target = [&](std::string_view type, std::uint64_t size, std::string parameters) {
    append_target(type, offset, size, std::move(parameters), targets);
    offset += size;
    ++target_count;
  };
  const auto add_extents = [&] {
    for (const auto& [position, size] : extents)
      add_target("linear", size, source + std::to_string(position / kSectorBytes));
  };
  // `read_table` ends at a target of this type.
  const auto add_filler = [&](std::uint64_t size) {
    add_target("striped", size, "1 8 " + source + "0");
  };
  add_extents();
  if (copy.offset != 0) {
    // At least one filler separates the two copies.
    if (offset >= copy.offset) {
      return make_error(ErrorCode::full,
                        concatenate("the layer's device has ", offset,
                                    " bytes, but its copy starts at ", copy.offset));
    }
    const std::uint64_t max_size =
        std::max(kBlockBytes, copy.filler_bytes / kBlockBytes * kBlockBytes);
    while (offset < copy.offset) add_filler(std::min(max_size, copy.offset - offset));
    add_extents();
  }
  const std::string name = concatenate(name_prefix, '-', std::random_device()());
  RACKPOOL_TRY(send_command(DM_DEV_CREATE, name));
  RACKPOOL_ASSIGN(reply, replace_table(name, targets, target_count));
  OpenDevice device{concatenate("/dev/dm-", minor(reply.header.dev))};
  device.descriptor = FileDescriptor(::open(device.path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!device.descriptor) return make_system_error("open " + device.path);
  // Until it was open, the device could be removed as unused, and its number given to another.
  RACKPOOL_TRY(send_command(DM_DEV_REMOVE, name, DM_DEFERRED_REMOVE));
  return device;
}

Result<std::set<std::string>> DeviceMapper::list_devices() const {
  RACKPOOL_ASSIGN(list, send_command(DM_LIST_DEVICES, ""));
  std::set<std::string> names;
  for (std::size_t offset = 0, distance = 1; distance != 0; offset += distance) {
    distance = read_record<std::uint32_t>(list.data, offset + offsetof(dm_name_list, next));
    const std::string_view name = &list.data[offset + offsetof(dm_name_list, name)];
    if (name.starts_with(prefix_)) names.emplace(name.substr(prefix_.size()));
  }
  return names;
}

Result<DeviceTable> DeviceMapper::read_table(std::string_view name) const {
  Result<Reply> reply = send_command(DM_TABLE_STATUS, name, DM_STATUS_TABLE_FLAG);
  if (has_error(reply, ErrorCode::not_found)) return DeviceTable{};
  RACKPOOL_TRY(reply);
  DeviceTable table{.has_targets = reply->header.target_count != 0};
  std::istringstream parameters;
  for (std::size_t index = 0, offset = 0; index < reply->header.target_count; ++index) {
    const auto target = read_record<dm_target_spec>(reply->data, offset);
    if (std::string_view(target.target_type) != "linear") break;
    parameters.clear();
    parameters.str(&reply->data[offset + sizeof target]);
    unsigned major_number = 0;
    unsigned minor_number = 0;
    std::uint64_t sector = 0;
    (parameters >> major_number).ignore() >> minor_number >> sector;
    table.underlying_device = makedev(major_number, minor_number);
    table.extents.push_back({sector * kSectorBytes, target.length * kSectorBytes});
    // In a reply, `next` counts from the first target.
    offset = target.next;
  }
  return table;
}

void DeviceMapper::remove_when_unused(std::string_view name) const {
  if (check_kernel_tracks_dax_pages())
    std::ignore = send_command(DM_DEV_REMOVE, name, DM_DEFERRED_REMOVE);
}

Result<std::set<std::string>> DeviceMapper::remove_unused_devices() const {
  RACKPOOL_ASSIGN(names, list_devices());
  for (const std::string& name : names) remove_when_unused(name);
  return list_devices();
}

// Accesses past the end of the new table fail too.
Status DeviceMapper::revoke_device(std::string_view name) const {
  std::string target;
  append_target("error", 0, kBlockBytes, "", target);
  Result<Reply> reply = replace_table(name, target, 1);
  if (!has_error(reply, ErrorCode::not_found)) RACKPOOL_TRY(reply);
  return {};
}

}  // namespace rackpool::mount
