#include "core/fabric/transport/local/replica_mapper.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "core/base/parallel.h"
#include "core/base/worker.h"
#include "core/fabric/pool_file/guarded_region.h"

namespace rackpool::local {
namespace {

// Each shard has two parts of one region, each with the file of a device's words, and then at the
// next huge page that of a replica. A file that was truncated therefore reads as a term word of 0.
constexpr std::uint64_t kReplicaPosition = GuardedRegion::kHugePageBytes;
constexpr std::size_t kPartsPerShard = 2;

std::uint64_t get_replica_bytes(const ShardMap& map) {
  return round_up(kReplicaHeaderBytes + to_integer(map.geometry.get_end_offset()),
                  GuardedRegion::kHugePageBytes);
}

// A member keeps its part when its role changes, so a failover maps nothing. A thread maps new
// members, because the removal of their predecessors' page tables grows with the pool.
class ReplicaMapper final : public shard::MemberMapper {
 public:
  ReplicaMapper(DeviceFiles files, std::unique_ptr<GuardedRegion> region, const ShardMap& map)
      : files_(std::move(files)), region_(std::move(region)) {
    for (const ReplicaChain& chain : map.chains)
      parts_.insert(parts_.end(), {Part{chain.head}, Part{chain.tail}});
    map_requested_members(/*has_page_tables=*/false);
    worker_.start("pool-mapper", ThreadPriority::normal, [this] {
      map_requested_members(/*has_page_tables=*/true);
      return Worker::kUntilWoken;
    });
  }

  std::optional<shard::MemberMapping> map_member(ShardId shard, const ReplicaChain& chain,
                                                 const ChainMember& member) override {
    const std::scoped_lock lock(mutex_);
    const std::span parts =
        std::span(parts_).subspan(kPartsPerShard * to_integer(shard), kPartsPerShard);
    const auto part = std::ranges::find(parts, member, &Part::member);
    if (part == parts.end()) {
      const ChainMember& other = member == chain.head ? chain.tail : chain.head;
      parts[other.exists() && parts[0].member == other ? 1 : 0] = {member};
      worker_.wake();
      return std::nullopt;
    }
    if (!part->is_mapped) return std::nullopt;
    const MutableBytes bytes = region_->get_part(&*part - parts_.data());
    std::byte* const memory = &bytes[kReplicaPosition + kReplicaHeaderBytes];
    return shard::MemberMapping{memory, &get_replica_words(memory),
                                reinterpret_cast<const shard::DeviceWords*>(bytes.data())};
  }

 private:
  struct Part {
    ChainMember member;
    bool is_mapped = false;
  };

  void map_requested_members(bool has_page_tables) {
    std::unique_lock lock(mutex_);
    for (std::size_t index = 0; index < parts_.size(); ++index) {
      Part& part = parts_[index];
      const ChainMember member = part.member;
      if (!member.exists() || part.is_mapped) continue;
      lock.unlock();
      const Result<bool> is_mapped = catch_exceptions(
          [&]() -> Result<bool> { return map_files(index, member, has_page_tables); });
      lock.lock();
      // After a failure, the next `map_member` repeats the request.
      if (part.member == member) part = is_mapped.value_or(false) ? Part{member, true} : Part{};
    }
  }

  bool map_files(std::size_t index, const ChainMember& member, bool has_page_tables) {
    const ShardId shard{static_cast<std::uint32_t>(index / kPartsPerShard)};
    const auto replica_file =
        ProcessLocalDescriptor::open(files_.get_replica_path(shard, member), O_RDONLY);
    const auto words_file =
        ProcessLocalDescriptor::open(files_.get_words_path(member.device), O_RDONLY);
    if (!replica_file || !words_file) return false;
    const MutableBytes part = region_->get_part(index);
    if (has_page_tables && !clear_page_tables(part.subspan(kReplicaPosition))) return false;
    const MappingChangeScope change_scope;
    return GuardedRegion::remap_file(part.subspan(kReplicaPosition), replica_file.get()) &&
           GuardedRegion::remap_file(part.first(kDeviceWordsBytes), words_file.get());
  }

  // `remap_file` would do this in one call, during which no thread of the process can map memory.
  // Returns false if the mapper is being destroyed.
  bool clear_page_tables(MutableBytes range) {
    // About 0.4 ms with pages of 4 KiB.
    constexpr std::size_t kStepBytes = 8 << 20;
    constexpr Duration kMaxRunDuration = std::chrono::microseconds(200);
    Runtime& runtime = get_system_runtime();
    TimePoint start_time = runtime.get_time();
    for (std::size_t position = 0; position < range.size(); position += kStepBytes) {
      if (worker_.is_stopping()) return false;
      ::madvise(&range[position], std::min(kStepBytes, range.size() - position), MADV_DONTNEED);
      // All nodes of a host do this at once. A thread that sleeps half of the time is rarely
      // preempted inside the call, which holds the process's `mmap_lock`.
      if (const Duration duration = runtime.get_time() - start_time; duration >= kMaxRunDuration) {
        runtime.sleep_for(std::min<Duration>(duration, std::chrono::milliseconds(20)));
        start_time = runtime.get_time();
      }
    }
    return true;
  }

  const DeviceFiles files_;
  const std::unique_ptr<GuardedRegion> region_;
  // Guards `parts_`, and is not held while a file is mapped.
  Mutex mutex_;
  std::vector<Part> parts_;
  Worker worker_{get_system_runtime()};
};

}  // namespace

Result<std::unique_ptr<shard::MemberMapper>> create_replica_mapper(const DeviceFiles& files,
                                                                   const ShardMap& map) {
  GuardedRegion::register_thread();
  const std::size_t part_count = kPartsPerShard * map.get_shard_count();
  RACKPOOL_ASSIGN(region,
                  GuardedRegion::reserve(kReplicaPosition + get_replica_bytes(map), part_count));
  return std::make_unique<ReplicaMapper>(files, std::move(region), map);
}

}  // namespace rackpool::local
