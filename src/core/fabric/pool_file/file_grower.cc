#include "core/fabric/pool_file/file_grower.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <bit>

#include "core/base/cgroup_limit.h"
#include "core/base/page_population.h"
#include "core/fabric/memory_model.h"

namespace rackpool {
namespace {

// Some file systems block the page faults of all nodes during an allocation.
constexpr std::uint64_t kPartBytes = 8 << 20;

GrowthRefusal make_refusal(int error_number, std::uint64_t available_bytes = 0) {
  return {static_cast<std::uint8_t>(error_number),
          static_cast<std::uint32_t>(std::min<std::uint64_t>(
              available_bytes >> GrowthRefusal::kUnitShift, GrowthRefusal::kMaxUnitCount))};
}

}  // namespace

std::uint64_t FileGrower::load_word(SizeWord kind) const {
  const Geometry& geometry = file_.get_geometry();
  const PoolOffset offset = get_size_word_offset(geometry, kind);
  MemoryModel(geometry).invalidate_range(mapping_->get_device().get_address(offset), kWordBytes);
  return mapping_->get_device().get_word(offset).load();
}

void FileGrower::store_word(SizeWord kind, std::uint64_t word) const {
  if (load_word(kind) == word) return;
  const Geometry& geometry = file_.get_geometry();
  const MemoryModel model(geometry);
  model.store_word(mapping_->get_device().get_address(get_size_word_offset(geometry, kind)), word);
  model.fence_stores();
}

bool FileGrower::run_step(const PoolMapping& mapping) {
  mapping_ = &mapping;
  if (file_.get_geometry().size_words == PoolOffset{} || !mapping_->is_intact()) return false;
  const Geometry geometry = mapping_->load_geometry();
  store_word(SizeWord::segment_count,
             encode_size_word(SizeWord::segment_count, geometry.segment_count));

  const std::uint64_t request_word = load_word(SizeWord::request);
  const std::uint64_t segment_count =
      std::bit_cast<GrowthRequest>(decode_size_word(SizeWord::request, request_word).value_or(0))
          .segment_count;
  if (segment_count <= geometry.segment_count || segment_count > geometry.get_segment_capacity() ||
      decode_size_word(SizeWord::refusal, load_word(SizeWord::refusal), request_word)) {
    return false;
  }
  const PoolFileLayout layout(geometry.with_segment_count(segment_count));
  if (std::exchange(request_word_, request_word) != request_word) {
    if (const std::optional<GrowthRefusal> refusal = begin_growth(layout.file_bytes)) {
      refuse_request(geometry, *refusal);
      return false;
    }
  }
  if (allocated_bytes_ < layout.file_bytes) {
    if (const std::optional<GrowthRefusal> refusal = allocate_next_part(layout.file_bytes)) {
      refuse_request(geometry, *refusal);
      return false;
    }
    const std::uint64_t missing_count =
        (layout.file_bytes - allocated_bytes_) >> geometry.segment_shift;
    store_word(SizeWord::progress,
               encode_size_word(SizeWord::progress, segment_count - missing_count, request_word));
    return true;
  }
  // If only the write-back of the header has failed, the file has grown, and its session reports
  // the error.
  if (!file_.commit_segment_count(segment_count) &&
      mapping_->load_geometry().segment_count != segment_count) {
    refuse_request(geometry, make_refusal(EIO));
  }
  request_word_ = 0;
  return true;
}

std::optional<GrowthRefusal> FileGrower::begin_growth(std::uint64_t file_bytes) {
  const std::uint64_t old_bytes = PoolFileLayout(mapping_->load_geometry()).file_bytes;
  if (file_bytes > mapping_->get_mapped_bytes()) return make_refusal(EFAULT);
  allocated_bytes_ = file_bytes;
  if (file_.is_device()) {
    const Result<DaxDevice> device = DaxDevice::open(file_.get_path(), file_.get_descriptor());
    if (!device) return make_refusal(EIO);
    if (device->get_size() >= file_bytes) return std::nullopt;
    return make_refusal(ENOSPC, device->get_size() - old_bytes);
  }
  if (read_superblock(file_).value_or(Superblock{}).is_sparse != 0) {
    if (ftruncate(file_.get_descriptor(), static_cast<off_t>(file_bytes)) == 0) return std::nullopt;
    return make_refusal(errno);
  }
  // A predecessor may have allocated a part, which is then no longer available.
  allocated_bytes_ = old_bytes;
  struct stat status = {};
  struct statvfs file_system = {};
  if (fstat(file_.get_descriptor(), &status) != 0 ||
      fstatvfs(file_.get_descriptor(), &file_system) != 0) {
    return make_refusal(errno);
  }
  const std::uint64_t excess_bytes = std::max<std::uint64_t>(status.st_size, old_bytes) - old_bytes;
  if (const std::optional<GrowthRefusal> refusal = check_memory(file_bytes)) return refusal;
  // A tmpfs without a limit reports no blocks.
  const std::uint64_t free_bytes = file_system.f_bavail * file_system.f_frsize + excess_bytes;
  if (file_system.f_blocks != 0 && file_bytes - old_bytes > free_bytes)
    return make_refusal(ENOSPC, free_bytes);
  return std::nullopt;
}

// A tmpfs may be as large as all memory, so its allocation would invoke the OOM killer.
std::optional<GrowthRefusal> FileGrower::check_memory(std::uint64_t file_bytes) const {
  if (!file_.is_in_memory()) return std::nullopt;
  struct stat status = {};
  if (fstat(file_.get_descriptor(), &status) != 0) return make_refusal(errno);
  const std::uint64_t old_bytes = PoolFileLayout(mapping_->load_geometry()).file_bytes;
  const std::uint64_t max_file_bytes = std::max<std::uint64_t>(status.st_size, old_bytes) +
                                       read_available_memory_bytes(MemoryHeadroom::full);
  if (file_bytes <= max_file_bytes) return std::nullopt;
  return make_refusal(ENOMEM, max_file_bytes - old_bytes);
}

std::optional<GrowthRefusal> FileGrower::allocate_next_part(std::uint64_t file_bytes) {
  // Other processes may have taken memory since the previous part.
  if (const std::optional<GrowthRefusal> refusal = check_memory(file_bytes)) return refusal;
  const std::uint64_t size =
      std::min(round_up(allocated_bytes_ + 1, kPartBytes), file_bytes) - allocated_bytes_;
  const int error_number = posix_fallocate(
      file_.get_descriptor(), static_cast<off_t>(allocated_bytes_), static_cast<off_t>(size));
  if (error_number == EINTR) return std::nullopt;
  if (error_number != 0) return make_refusal(error_number);
  // The first touch of a huge page takes milliseconds, which no request should wait for.
  if (file_.is_in_memory() &&
      !populate_pages({mapping_->get_file_memory() + allocated_bytes_, size},
                      MADV_POPULATE_WRITE)) {
    return make_refusal(ENOMEM);
  }
  allocated_bytes_ += size;
  return std::nullopt;
}

void FileGrower::refuse_request(const Geometry& geometry, GrowthRefusal refusal) {
  if (!file_.is_device()) {
    std::ignore =
        ftruncate(file_.get_descriptor(), static_cast<off_t>(PoolFileLayout(geometry).file_bytes));
  }
  store_word(SizeWord::refusal,
             encode_size_word(SizeWord::refusal, std::bit_cast<std::uint32_t>(refusal),
                              std::exchange(request_word_, 0)));
}

}  // namespace rackpool
