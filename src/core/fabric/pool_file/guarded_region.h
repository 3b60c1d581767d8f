// A range of this process's address space into which shared files are mapped.
//
// It consists of equal parts. SIGBUS replaces the part that faulted with anonymous zero pages,
// because its file was truncated or its disk has failed.
#pragma once

#include <atomic>
#include <memory>

#include "core/base/priority_boost.h"
#include "core/base/process_local.h"
#include "rackpool/result.h"
#include "rackpool/types.h"

namespace rackpool {

// A change of a mapping waits for the file's `i_mmap_rwsem`, which all nodes of a host share, while
// it holds its process's `mmap_lock`, which the lease thread needs for a page fault or an
// allocation. Neither lock inherits priority, so one preempted holder would delay the leases of all
// waiters.
using MappingChangeScope = ScopedPriorityBoost;

// Thread-safe. A child process does not inherit the files' mappings.
class GuardedRegion {
 public:
  static constexpr std::uint64_t kHugePageBytes = 2 << 20;

  // `part_bytes` is a multiple of the page size. The first part is aligned to a huge page, and no
  // part is accessible yet.
  [[nodiscard]] static Result<std::unique_ptr<GuardedRegion>> reserve(std::uint64_t part_bytes,
                                                                      std::size_t part_count = 1);
  // Reserves one part, far from other mappings, so that `try_grow` finds free addresses.
  [[nodiscard]] static Result<std::unique_ptr<GuardedRegion>> reserve_growable(std::uint64_t size);

  GuardedRegion(const GuardedRegion&) = delete;
  GuardedRegion& operator=(const GuardedRegion&) = delete;
  ~GuardedRegion();

  [[nodiscard]] MutableBytes get_part(std::size_t index) const {
    const std::uint64_t part_bytes = part_bytes_.load();
    return {address_ + index * part_bytes, part_bytes};
  }
  // Extends the mapping at the end of the only part, in place. `page_bytes` is that mapping's page
  // size, and divides `size`. Calls must not overlap.
  [[nodiscard]] bool try_grow(std::uint64_t size, std::uint64_t page_bytes);
  // False in a child process of the one that created the region.
  [[nodiscard]] bool is_in_this_process() const { return !origin_.is_inherited(); }

  // Unblocks SIGBUS, which would otherwise end the process.
  static void register_thread();

  // Both map the start of a file over `range`, which lies in one part, or return false and set
  // errno. The second maps it read-only, and other threads may load from `range` meanwhile.
  [[nodiscard]] static bool map_file(MutableBytes range, int descriptor, int protection);
  [[nodiscard]] static bool remap_file(MutableBytes range, int descriptor);
  // Async-signal-safe.
  void map_zero_pages(std::size_t part_index) const;

 private:
  friend struct MappingRegistry;
  GuardedRegion(std::byte* address, std::uint64_t part_bytes, std::size_t part_count)
      : address_(address), part_bytes_(part_bytes), part_count_(part_count) {}

  [[nodiscard]] static Result<std::unique_ptr<GuardedRegion>> reserve_near(void* hint,
                                                                           std::uint64_t part_bytes,
                                                                           std::size_t part_count);
  [[nodiscard]] std::uint64_t get_size() const { return part_count_ * part_bytes_.load(); }

  std::byte* address_;
  std::atomic<std::uint64_t> part_bytes_;
  std::size_t part_count_;
  ProcessOrigin origin_;
};

}  // namespace rackpool
