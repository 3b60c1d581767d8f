// The state of a pool file: whether it is complete, and how recent it is.
//
// Invariants:
// 1. The header's page and the trailer's page each hold a copy. Only a WriteSession and a restore
//    change them, under the file's writer lock.
// 2. The first copy is the first to become in-use and the last to become clean. So both are equal
//    in a clean file, and differ in a copy of the file during which a session began.
// 3. `generation` rises when a session begins and when it ends.
//
// A DAX device keeps the superblock of its creation, since its memory depends on no host. See
// journal/decisions/superblock.md.
#pragma once

#include <array>
#include <cstdint>

#include "rackpool/result.h"

namespace rackpool {

class PoolFile;

// Within the header's page and the trailer's. A superblock lies in one disk sector.
inline constexpr std::uint64_t kSuperblockOffset = 2048;
// Within the header's page: the number of rounds in which the current session has changed the pool.
inline constexpr std::uint64_t kRoundCountOffset = 2560;

enum class PoolFileState : std::uint64_t {
  // No session has begun since the creation or the migration.
  created = 1,
  // A session has begun, but its FilePreparer has not finished.
  starting,
  // The contents depend on the page cache of the kernel with `boot_id`.
  in_use,
  // Every write is durable, and the control words have `control_checksum`.
  clean,
  // Only `restore_pool` accepts the file.
  restoring,
};

// The kernel's UUID as text.
using BootId = std::array<char, 40>;
[[nodiscard]] Result<BootId> read_boot_id();

struct Superblock {
  std::uint64_t pool_id = 0;
  // Random, and shared only by the copies of one file or device. It names the file's
  // GenerationRecord and SessionRecord. It is 0 until the first session of a new file, so that the
  // copies of an empty pool are independent.
  std::uint64_t instance_id = 0;
  std::uint64_t generation = 0;
  PoolFileState state = PoolFileState::created;
  // Exceeds every fencing token of the generations before this one.
  std::uint64_t token_bound = 0;
  std::uint64_t control_checksum = 0;
  // The user whose directory has the SessionRecord of a file in use.
  std::uint64_t user_id = 0;
  BootId boot_id{};
  // 1 in a test's file whose holes no session allocates.
  std::uint64_t is_sparse = 0;
  // XXH3 of the fields above.
  std::uint64_t checksum = 0;

  [[nodiscard]] bool is_in_use() const {
    return state == PoolFileState::starting || state == PoolFileState::in_use;
  }
  // Returns a copy with the right `checksum`.
  [[nodiscard]] Superblock with_checksum() const;

  friend bool operator==(const Superblock&, const Superblock&) = default;
};

enum class SuperblockCopy { header, trailer };

// Fails with `corrupt` if the copy has a wrong checksum.
[[nodiscard]] Result<Superblock> read_superblock(const PoolFile& file,
                                                 SuperblockCopy copy = SuperblockCopy::header);
// Writes both copies to the page cache of a regular file.
[[nodiscard]] Status write_superblock(const PoolFile& file, const Superblock& superblock);

}  // namespace rackpool
