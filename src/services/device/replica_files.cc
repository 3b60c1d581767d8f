#include "services/device/replica_files.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <set>

#include "core/base/errors.h"
#include "core/base/file_descriptor.h"
#include "core/base/memory_budget.h"
#include "core/base/units.h"
#include "core/fabric/pool_file/session_record.h"
#include "core/fabric/shard/segment_memory.h"
#include "core/fabric/transport/local/device_files.h"
#include "core/layout/layout.h"
#include "services/device/device_status.h"
#include "services/device/replica_header.h"
#include "services/device/saved_map.h"
#include "services/support/file_replacement.h"
#include "services/support/files.h"

namespace rackpool::device {

// The size of a range that is unmapped or punched in one call. The kernel holds locks meanwhile
// that page faults and other mappings need, and visits the page tables of each node that maps it.
constexpr std::uint64_t kReleaseStepBytes = 2 << 20;

class ReplicaMapping {
 public:
  explicit ReplicaMapping(MutableBytes bytes) : bytes_(bytes) {}
  ReplicaMapping(const ReplicaMapping&) = delete;
  ~ReplicaMapping() {
    for (std::size_t position = 0; position < bytes_.size(); position += kReleaseStepBytes)
      ::munmap(&bytes_[position], std::min(kReleaseStepBytes, bytes_.size() - position));
  }

  [[nodiscard]] std::byte* get_address() const { return bytes_.data(); }

 private:
  const MutableBytes bytes_;
};

namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kPageBytes = 4096;
static_assert(kPageBytes == local::kReplicaHeaderBytes);

FileDescriptor open_for_reading(const fs::path& path) {
  return FileDescriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
}

bool is_current(const FileDescriptor& file) {
  return read_replica_age(file) == ReplicaAge::current;
}

std::uint64_t get_file_bytes(const ShardMap& map) {
  return kPageBytes + round_up(to_integer(map.geometry.get_end_offset()), kPageBytes);
}

Status allocate_file_range(int descriptor, std::uint64_t begin, std::uint64_t end) {
  if (TEMP_FAILURE_RETRY(::fallocate(descriptor, 0, static_cast<off_t>(begin),
                                     static_cast<off_t>(end - begin))) == 0) {
    return {};
  }
  if (errno == ENOSPC || errno == ENOMEM)
    return make_error(ErrorCode::full, "the device has too little free memory");
  return make_system_error("cannot allocate a replica");
}

// Allocates `ranges` of the pool's address space, and the header. Other processes may allocate
// meanwhile, so it repeats the check for what is still missing.
Status allocate_pool_ranges(const FileDescriptor& file, std::span<const PoolRange> ranges,
                            const MemoryBudget& budget, MemoryHeadroom headroom,
                            const std::stop_token& stop) {
  constexpr std::uint64_t kPartBytes = 8 << 20;
  struct FileRange {
    std::uint64_t begin;
    std::uint64_t end;
  };
  // The ranges of the segment tables are smaller than a page.
  std::vector<FileRange> file_ranges{{0, kPageBytes}};
  for (const PoolRange& range : ranges) {
    const std::uint64_t position = kPageBytes + to_integer(range.offset);
    const std::uint64_t begin = position / kPageBytes * kPageBytes;
    if (begin > file_ranges.back().end) file_ranges.push_back({begin, begin});
    file_ranges.back().end = round_up(position + range.size, kPageBytes);
  }
  std::uint64_t total_bytes = 0;
  for (const auto& [begin, end] : file_ranges) total_bytes += end - begin;

  const auto check_memory = [&]() -> Status {
    struct stat status = {};
    if (::fstat(file.get(), &status) != 0) return make_system_error("cannot allocate a replica");
    const std::uint64_t allocated_bytes = status.st_blocks * S_BLKSIZE;
    const std::uint64_t available_bytes = allocated_bytes + budget.read_available_bytes(headroom);
    if (total_bytes <= available_bytes) return {};
    return make_error(ErrorCode::full, concatenate("it needs ", format_size(total_bytes),
                                                   ", but the device has only ",
                                                   format_size(available_bytes), " available"));
  };
  std::uint64_t unchecked_bytes = kPartBytes;
  for (const auto& [begin, end] : file_ranges) {
    for (std::uint64_t position = begin; position < end; position += kPartBytes) {
      if (stop.stop_requested())
        return make_error(ErrorCode::unavailable, "the allocation was cancelled");
      if (unchecked_bytes >= kPartBytes) {
        RACKPOOL_TRY(check_memory());
        unchecked_bytes = 0;
      }
      const std::uint64_t size = std::min(kPartBytes, end - position);
      RACKPOOL_TRY(allocate_file_range(file.get(), position, position + size));
      unchecked_bytes += size;
    }
  }
  return {};
}

class MappedReplica final : public shard::ReplicaMemory {
 public:
  MappedReplica(std::shared_ptr<ReplicaMapping> mapping, FileDescriptor file,
                std::unique_ptr<SessionRecord> record, std::shared_ptr<MemoryBudget> budget)
      : mapping_(std::move(mapping)),
        header_(*reinterpret_cast<ReplicaHeader*>(mapping_->get_address())),
        budget_(std::move(budget)),
        file_(std::move(file)),
        record_(std::move(record)),
        recorded_count_(record_->get_state().round_count),
        change_count_(recorded_count_.load()) {}

  ~MappedReplica() override {
    struct stat status = {};
    if (::fstat(file_.get(), &status) == 0 && status.st_nlink == 0) {
      record_->remove();
    } else {
      std::ignore = record_->recreate_if_deleted();
    }
  }

  std::byte* get_address() override { return reinterpret_cast<std::byte*>(&header_) + kPageBytes; }

  bool record_progress(std::uint64_t term, std::uint64_t record_number) override {
    if (!is_intact()) return false;
    std::atomic_ref(header_.record_number).store(record_number, std::memory_order_release);
    std::atomic_ref(header_.term).store(term, std::memory_order_release);
    std::uint64_t count = change_count_.load(std::memory_order_relaxed);
    if (!std::atomic_ref(header_.change_count).compare_exchange_strong(count, count + 1))
      return false;
    change_count_.store(count + 1, std::memory_order_release);
    recorded_count_.store(count + 1, std::memory_order_release);
    return true;
  }

  [[nodiscard]] bool is_intact() const override {
    const std::uint64_t expected_count = change_count_.load();
    return std::atomic_ref(header_.change_count).load() >= expected_count;
  }

  [[nodiscard]] std::vector<SegmentId> list_absent_segments() const override {
    return absent_segments_;
  }

  [[nodiscard]] std::uint64_t get_shortage_count() const override {
    return budget_->get_shortage_count();
  }

  bool allocate_range(PoolRange range, std::uint64_t reserved_bytes) override {
    const std::uint64_t begin = kPageBytes + to_integer(range.offset);
    // Devices that share a file system each budget all of its free space. Of two that allocate
    // concurrently, at least one sees both allocations in its second check.
    const auto leaves_reserve = [&](std::uint64_t bytes) {
      return reserved_bytes == 0 || budget_->read_file_system_bytes() >= bytes + reserved_bytes;
    };
    bool is_allocated =
        leaves_reserve(range.size) && budget_->try_charge(range.size, reserved_bytes);
    if (is_allocated && range.size != 0) {
      is_allocated =
          allocate_file_range(file_.get(), begin, begin + range.size) && leaves_reserve(0);
      if (!is_allocated) release_range(range);
    }
    if (!is_allocated) budget_->report_shortage();
    return is_allocated;
  }

  // Allocates the ranges of `shard`, but releases the segments for which `is_needed` is false.
  Status allocate_shard(const ShardMap& map, ShardId shard, MemoryHeadroom headroom,
                        const std::stop_token& stop,
                        const std::function<bool(SegmentId)>& is_needed) {
    const Geometry& geometry = map.geometry;
    const PoolOffset segments_begin = geometry.get_segment_offset(SegmentId{0});
    std::vector<PoolRange> ranges;
    std::vector<SegmentId> segments;
    for (const PoolRange& range : map.list_ranges(shard)) {
      const PoolOffset end = range.offset + range.size;
      PoolOffset offset = std::clamp(segments_begin, range.offset, end);
      if (offset != range.offset) ranges.push_back({range.offset, offset - range.offset});
      for (; offset < end; offset = offset + geometry.get_segment_bytes())
        segments.push_back(SegmentId((offset - segments_begin) >> geometry.segment_shift));
    }
    // `is_needed` may load from these ranges.
    RACKPOOL_TRY(allocate_ranges(ranges, headroom, stop));
    for (const SegmentId segment : segments) {
      const PoolRange range{geometry.get_segment_offset(segment), geometry.get_segment_bytes()};
      if (is_needed(segment)) {
        ranges.push_back(range);
      } else {
        release_range(range);
        absent_segments_.push_back(segment);
      }
    }
    return allocate_ranges(ranges, headroom, stop);
  }

  Status allocate_ranges(std::span<const PoolRange> ranges, MemoryHeadroom headroom,
                         const std::stop_token& stop) {
    Status status = allocate_pool_ranges(file_, ranges, *budget_, headroom, stop);
    if (has_error(status, ErrorCode::full)) budget_->report_shortage();
    return status;
  }

  // A head omits the lines of a page segment either completely or not at all. A snapshot also has a
  // hole for any allocated memory that was never written.
  [[nodiscard]] bool is_segment_in_use(const ShardMap& map, SegmentId segment) {
    const Device device(get_address(), map.geometry);
    if (shard::is_free_segment(map, device, segment)) return false;
    const Permission permission =
        Permission::decode(device.get_word(map.geometry.get_permission_offset(segment)).load());
    if ((permission.label & map.marks.page_label) == 0) return true;
    const std::uint64_t begin = kPageBytes + to_integer(map.geometry.get_segment_offset(segment));
    const off_t data_position = ::lseek(file_.get(), static_cast<off_t>(begin), SEEK_DATA);
    if (data_position < 0) return errno != ENXIO;
    return std::cmp_less(data_position, begin + map.geometry.get_segment_bytes());
  }

  void release_range(PoolRange range) override {
    if (::madvise(get_address() + to_integer(range.offset), range.size, MADV_REMOVE) != 0)
      ReplicaMemory::release_range(range);
  }

  // Without the record, a kill of this process would lose the replica.
  void handle_tick() override {
    std::ignore = record_->recreate_if_deleted();
    // A new record lacks the changes that were counted during its creation.
    const std::uint64_t count = change_count_.load();
    if (std::uint64_t recorded_count = recorded_count_.load(); recorded_count < count)
      recorded_count_.compare_exchange_strong(recorded_count, count);
  }

 private:
  const std::shared_ptr<ReplicaMapping> mapping_;
  ReplicaHeader& header_;
  const std::shared_ptr<MemoryBudget> budget_;
  std::vector<SegmentId> absent_segments_;
  const FileDescriptor file_;
  const std::unique_ptr<SessionRecord> record_;
  // The count in `record_`, and that of this process. Neither is ever ahead of the header's.
  const std::atomic_ref<std::uint64_t> recorded_count_;
  std::atomic<std::uint64_t> change_count_;
};

Result<std::unique_ptr<MappedReplica>> open_replica(std::shared_ptr<ReplicaMapping> mapping,
                                                    FileDescriptor file,
                                                    std::shared_ptr<MemoryBudget> budget) {
  RACKPOOL_ASSIGN(record, open_session_record(file));
  return std::make_unique<MappedReplica>(std::move(mapping), std::move(file), std::move(record),
                                         std::move(budget));
}

std::vector<fs::path> list_replica_paths(const fs::path& directory) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
    if (entry.path().filename().native().starts_with(kReplicaPrefix)) paths.push_back(entry.path());
  }
  return paths;
}

}  // namespace

fs::path ReplicaFiles::get_path(ShardId shard, ReplicaId replica) const {
  return directory_ / concatenate(kReplicaPrefix, to_integer(shard), "-", to_integer(replica));
}

std::shared_ptr<MemoryBudget> ReplicaFiles::provide_budget(const ShardMap& map) const {
  // A claim needs its segment, and the reserve for cleaners.
  if (!budget_) {
    budget_ = std::make_shared<MemoryBudget>(directory_, map.device_count,
                                             2 * map.geometry.get_segment_bytes());
  }
  return budget_;
}

Result<std::shared_ptr<ReplicaMapping>> ReplicaFiles::map_file(const FileDescriptor& file,
                                                               const ShardMap& map) const {
  const std::size_t size = get_file_bytes(map);
  void* const address = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (address == MAP_FAILED) return make_system_error("cannot map a replica");
  return mappings_.emplace_back(
      std::make_shared<ReplicaMapping>(MutableBytes(static_cast<std::byte*>(address), size)));
}

std::optional<ShardMap> ReplicaFiles::load_map() const {
  return read_map(directory_).value_or(std::nullopt);
}

Status ReplicaFiles::save_map(const ShardMap& map) const {
  return write_map(directory_, map, [](const fs::path& path, Bytes bytes) {
    return update_file(path, {reinterpret_cast<const char*>(bytes.data()), bytes.size()});
  });
}

std::vector<ReplicaReport> ReplicaFiles::list_replicas(const ShardMap& map) const {
  std::vector<ReplicaReport> replicas;
  for (const fs::path& path : list_replica_paths(directory_)) {
    const FileDescriptor file = open_for_reading(path);
    const Result<std::uint64_t> id =
        parse_integer<std::uint64_t>(path.native().substr(path.native().rfind('-') + 1));
    const ReplicaHeader header = read_header(file).value_or(ReplicaHeader{});
    if (id && is_current(file) && header.pool_id == map.geometry.pool_id &&
        header.shard < map.get_shard_count() &&
        ::lseek(file.get(), 0, SEEK_END) == static_cast<off_t>(get_file_bytes(map))) {
      replicas.push_back({.shard = ShardId{static_cast<std::uint32_t>(header.shard)},
                          .replica = ReplicaId{*id},
                          .term = header.term,
                          .record_number = header.record_number});
    }
  }
  return replicas;
}

std::vector<fs::path> ReplicaFiles::list_stale_paths() const {
  std::vector<fs::path> paths = list_replica_paths(directory_);
  std::erase_if(paths, [](const fs::path& path) { return is_current(open_for_reading(path)); });
  return paths;
}

Result<std::unique_ptr<shard::ReplicaMemory>> ReplicaFiles::create_replica(
    const ShardMap& map, ShardId shard, ReplicaId replica, bool omits_segments,
    const std::stop_token& stop) const {
  const fs::path path = get_path(shard, replica);
  FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  // A logout has deleted the directory. The new replica then has no name either, and
  // `open_process_replicas` finds it by the last component of this one.
  if (!file && errno == ENOENT && !has_local_nodes_)
    file = FileDescriptor(::memfd_create(("/" / path.filename()).c_str(), MFD_CLOEXEC));
  const ReplicaHeader header{.pool_id = map.geometry.pool_id,
                             .shard = to_integer(shard),
                             .instance_id = to_integer(replica)};
  if (!file || ::write(file.get(), &header, sizeof header) != sizeof header ||
      ::ftruncate(file.get(), static_cast<off_t>(get_file_bytes(map))) != 0) {
    return make_system_error(concatenate("cannot create ", path));
  }
  RACKPOOL_ASSIGN(mapping, map_file(file, map));
  RACKPOOL_ASSIGN(memory, open_replica(std::move(mapping), std::move(file), provide_budget(map)));
  RACKPOOL_TRY(memory->allocate_shard(map, shard, MemoryHeadroom::half, stop,
                                      [&](SegmentId) { return !omits_segments; }));
  return std::move(memory);
}

Result<std::unique_ptr<shard::ReplicaMemory>> ReplicaFiles::restore_replica(
    const ShardMap& map, ShardId shard, ReplicaId previous, ReplicaId replica,
    const std::stop_token& stop) const {
  const fs::path path = get_path(shard, replica);
  if (::link(get_path(shard, previous).c_str(), path.c_str()) != 0)
    return make_system_error(concatenate("cannot create ", path));
  FileDescriptor file(::open(path.c_str(), O_RDWR | O_CLOEXEC));
  if (!file) return make_system_error(concatenate("cannot open ", path));
  RACKPOOL_ASSIGN(mapping, map_file(file, map));
  RACKPOOL_ASSIGN(memory, open_replica(std::move(mapping), std::move(file), provide_budget(map)));
  const bool keeps_all_segments =
      map.device_count < kMinReplicatedDeviceCount || !map.marks.exist();
  MappedReplica& mapped_replica = *memory;
  RACKPOOL_TRY(
      memory->allocate_shard(map, shard, MemoryHeadroom::none, stop, [&](SegmentId segment) {
        return keeps_all_segments || mapped_replica.is_segment_in_use(map, segment);
      }));
  return std::move(memory);
}

void ReplicaFiles::remove_replicas_except(const std::vector<ReplicaReport>& kept_replicas) const {
  std::set<fs::path> kept_paths;
  for (const ReplicaReport& kept : kept_replicas)
    kept_paths.insert(get_path(kept.shard, kept.replica));
  for (const fs::path& path : list_replica_paths(directory_)) {
    if (kept_paths.contains(path)) continue;
    const FileDescriptor file(::open(path.c_str(), O_RDWR | O_CLOEXEC));
    ::unlink(path.c_str());
    // A restored replica has a second link.
    struct stat status = {};
    if (const Result<ReplicaHeader> header = read_header(file);
        header && ::fstat(file.get(), &status) == 0 && status.st_nlink == 0) {
      SessionRecord::remove_if_unused(get_record_user(file.get()), header->instance_id);
      // A node may still map the file. Its term word is clear, or its reset count has changed.
      for (std::uint64_t begin = kPageBytes; std::cmp_less(begin, status.st_size);) {
        const std::uint64_t end = round_up(begin + 1, kReleaseStepBytes);
        ::fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                    static_cast<off_t>(begin), static_cast<off_t>(end - begin));
        begin = end;
      }
    }
  }
  std::erase_if(mappings_, [](const auto& mapping) { return mapping.use_count() == 1; });
}

Status remove_replica_directory(const fs::path& directory) {
  if (::unlink((directory / kMapName).c_str()) == 0) RACKPOOL_TRY(sync_file(directory));
  std::error_code error;
  fs::remove_all(directory, error);
  if (!error) return {};
  return make_error(ErrorCode::io_error,
                    concatenate("cannot remove ", directory, ": ", error.message()));
}

void remove_local_access_files(const fs::path& rack_directory) {
  const local::DeviceFiles files(rack_directory);
  ::unlink(files.get_marker_path().c_str());
  for (std::uint32_t id = 0; id < kMaxDeviceCount; ++id) {
    ::unlink(files.get_words_path(DeviceId{id}).c_str());
    ::unlink(files.get_socket_path(DeviceId{id}).c_str());
  }
}

std::optional<SavedPool> load_saved_pool(const fs::path& directory) {
  const std::optional<ShardMap> map = ReplicaFiles(directory).load_map();
  if (!map) return std::nullopt;
  const Result<Layout> layout = Layout::parse(map->geometry);
  if (!layout) return std::nullopt;
  return SavedPool{layout->get_options(), map->device_count, layout->get_initial_options()};
}

}  // namespace rackpool::device
