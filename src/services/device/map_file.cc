#include "services/device/map_file.h"

#include "core/base/errors.h"
#include "core/fabric/shard/wire.h"
#include "services/support/file_replacement.h"
#include "services/support/files.h"

namespace rackpool::device {
namespace {

constexpr std::size_t kSlotBytes = 128 << 10;

// The encoded map follows, and has its own checksum.
struct SlotHeader {
  std::uint64_t sequence;
  std::uint64_t map_bytes;
};

}  // namespace

MapFile::MapFile(std::filesystem::path path) : path_(std::move(path)) {
  const std::string contents = daemon::read_file(path_).value_or("");
  for (std::size_t index = 0; contents.size() == 2 * kSlotBytes && index < 2; ++index) {
    shard::WireReader reader(to_bytes(contents).subspan(index * kSlotBytes, kSlotBytes));
    const auto header = reader.read_value<SlotHeader>();
    Result<ShardMap> map = ShardMap::decode(reader.read_bytes(header.map_bytes));
    if (!map || header.sequence % 2 != index || header.sequence < sequence_) continue;
    map_ = std::move(*map);
    sequence_ = header.sequence;
  }
}

std::optional<ShardMap> MapFile::get_map() const {
  const std::lock_guard lock(mutex_);
  return map_;
}

Status MapFile::save_map(const ShardMap& new_map) {
  const std::lock_guard lock(mutex_);
  const bool is_outdated = map_ && map_->get_position().descends_from(new_map.get_position());
  if (is_synced_ && is_outdated) return {};
  const ShardMap map = is_outdated ? *map_ : new_map;
  if (std::error_code error; !map_ || file_size(path_, error) != 2 * kSlotBytes)
    RACKPOOL_TRY(replace_file(path_, std::string(2 * kSlotBytes, '\0'), Durability::power_loss));
  else if (!is_synced_)
    RACKPOOL_TRY(sync_file(path_));
  const std::vector<std::byte> encoded_map = map.encode_with_lineage();
  std::vector<std::byte> slot;
  shard::append_value(slot, SlotHeader{sequence_ + 1, encoded_map.size()});
  slot.insert(slot.end(), encoded_map.begin(), encoded_map.end());
  RACKPOOL_ASSERT(slot.size() < kSlotBytes);
  RACKPOOL_TRY(write_bytes(slot, (sequence_ + 1) % 2 * kSlotBytes));
  map_ = map;
  ++sequence_;
  is_synced_ = true;
  return {};
}

Status MapFile::probe_disk() {
  Status status = write_bytes(std::array<std::byte, 1>{}, 2 * kSlotBytes - 1);
  if (status) return status;
  const std::lock_guard lock(mutex_);
  is_synced_ = false;
  return status;
}

Status MapFile::write_bytes(Bytes bytes, std::size_t offset) const {
  const FileDescriptor file(::open(path_.c_str(), O_WRONLY | O_DSYNC | O_CLOEXEC));
  if (file && ::pwrite(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)) ==
                  std::ssize(bytes))
    return {};
  return make_system_error(concatenate("cannot write ", path_));
}

}  // namespace rackpool::device
