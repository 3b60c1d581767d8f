#include "core/fabric/transport/local/replica_mapper.h"

#include <fcntl.h>

#include "core/fabric/pool_file/guarded_region.h"

namespace rackpool::local {
namespace {

// Each shard and role has a part of one region: the file of a device's words, and then at the next
// huge page that of a replica. A file that was truncated therefore reads as a term word of 0.
constexpr std::uint64_t kReplicaPosition = GuardedRegion::kHugePageBytes;
constexpr std::size_t kRoleCount = 2;

std::uint64_t get_replica_bytes(const ShardMap& map) {
  return round_up(kReplicaHeaderBytes + to_integer(map.geometry.get_end_offset()),
                  GuardedRegion::kHugePageBytes);
}

bool map_path(const std::filesystem::path& path, MutableBytes range) {
  const ProcessLocalDescriptor file = ProcessLocalDescriptor::open(path, O_RDONLY);
  const MappingChangeScope change_scope;
  return file && GuardedRegion::remap_file(range, file.get());
}

class ReplicaMapper final : public shard::MemberMapper {
 public:
  ReplicaMapper(DeviceFiles files, std::unique_ptr<GuardedRegion> region, std::size_t part_count)
      : files_(std::move(files)), region_(std::move(region)), replicas_(part_count) {}

  std::optional<shard::MemberMapping> map_member(ShardId shard, Role role,
                                                 const ChainMember& member) override {
    const std::size_t index = kRoleCount * to_integer(shard) + to_integer(role);
    const MutableBytes part = region_->get_part(index);
    if (replicas_[index] != member.replica) {
      replicas_[index] = ReplicaId::none;
      if (!map_path(files_.get_replica_path(shard, member), part.subspan(kReplicaPosition)) ||
          !map_path(files_.get_words_path(member.device), part.first(kDeviceWordsBytes))) {
        return std::nullopt;
      }
      replicas_[index] = member.replica;
    }
    std::byte* const memory = &part[kReplicaPosition + kReplicaHeaderBytes];
    return shard::MemberMapping{memory, &get_replica_words(memory),
                                reinterpret_cast<const shard::DeviceWords*>(part.data())};
  }

 private:
  const DeviceFiles files_;
  const std::unique_ptr<GuardedRegion> region_;
  // By part.
  std::vector<ReplicaId> replicas_;
};

}  // namespace

Result<std::unique_ptr<shard::MemberMapper>> create_replica_mapper(const DeviceFiles& files,
                                                                   const ShardMap& map) {
  GuardedRegion::register_thread();
  const std::size_t part_count = kRoleCount * map.get_shard_count();
  RACKPOOL_ASSIGN(region,
                  GuardedRegion::reserve(kReplicaPosition + get_replica_bytes(map), part_count));
  return std::make_unique<ReplicaMapper>(files, std::move(region), part_count);
}

}  // namespace rackpool::local
