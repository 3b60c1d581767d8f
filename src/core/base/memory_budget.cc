#include "core/base/memory_budget.h"

#include <sys/statvfs.h>

#include <algorithm>

namespace rackpool {
namespace {

constexpr Duration kMeasurementInterval = std::chrono::milliseconds(50);
// For the small files of the directory, which are replaced by renaming a copy.
constexpr std::uint64_t kFileSystemHeadroomBytes = 256 << 10;

}  // namespace

MemoryBudget::MemoryBudget(std::filesystem::path directory, std::uint32_t process_count,
                           std::uint64_t min_share_bytes)
    : directory_(std::move(directory)),
      process_count_(process_count),
      min_share_bytes_(min_share_bytes) {
  update_limit();
  worker_.start("memory-budget", ThreadPriority::normal, [this] {
    update_limit();
    return kMeasurementInterval;
  });
}

bool MemoryBudget::try_charge(std::uint64_t bytes, std::uint64_t reserved_bytes) {
  const std::atomic<std::uint64_t>& limit =
      reserved_bytes != 0 ? max_charged_bytes_ : max_reserve_charged_bytes_;
  std::uint64_t charged_bytes = charged_bytes_.load();
  while (charged_bytes + bytes + reserved_bytes <= limit.load()) {
    if (charged_bytes_.compare_exchange_weak(charged_bytes, charged_bytes + bytes)) return true;
  }
  return false;
}

// A tmpfs without a limit reports no blocks, and a logout may have deleted the directory. An
// allocation that exceeds the file system only fails.
std::uint64_t MemoryBudget::read_file_system_bytes() const {
  struct statvfs status = {};
  if (::statvfs(directory_.c_str(), &status) != 0 || status.f_blocks == 0) return UINT64_MAX;
  const std::uint64_t free_bytes = status.f_bavail * status.f_frsize;
  return free_bytes - std::min(free_bytes, kFileSystemHeadroomBytes);
}

std::uint64_t MemoryBudget::read_available_bytes(MemoryHeadroom headroom) const {
  return std::min(read_available_memory_bytes(headroom), read_file_system_bytes());
}

void MemoryBudget::update_limit() {
  // The measurement may miss later charges.
  const std::uint64_t charged_bytes = charged_bytes_.load();
  const std::uint64_t file_system_bytes = read_file_system_bytes();
  const auto compute_limit = [&](std::uint64_t memory_bytes) {
    const std::uint64_t share_bytes = std::max(memory_bytes / process_count_, min_share_bytes_);
    return charged_bytes + std::min({memory_bytes, share_bytes, file_system_bytes});
  };
  const std::uint64_t memory_bytes = read_available_memory_bytes(MemoryHeadroom::full);
  max_charged_bytes_.store(compute_limit(memory_bytes));
  max_reserve_charged_bytes_.store(compute_limit(
      memory_bytes >= min_share_bytes_ ? memory_bytes
                                       : read_available_memory_bytes(MemoryHeadroom::half)));
}

}  // namespace rackpool
