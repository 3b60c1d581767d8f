#include "core/fabric/pool_file/superblock.h"

#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include "core/base/errors.h"
#include "core/fabric/pool_file/pool_file.h"

namespace rackpool {
namespace {

static_assert(sizeof(PoolHeader) <= kSuperblockOffset);
static_assert(kSuperblockOffset + sizeof(Superblock) <= kRoundCountOffset);
static_assert(kRoundCountOffset < kMigrationClaimPosition);
static_assert(std::has_unique_object_representations_v<Superblock>);

Result<std::uint64_t> find_position(const PoolFile& file, SuperblockCopy copy) {
  if (copy == SuperblockCopy::header) return kSuperblockOffset;
  RACKPOOL_ASSIGN(geometry, file.load_geometry());
  return PoolFileLayout(geometry).trailer + kSuperblockOffset;
}

}  // namespace

Result<BootId> read_boot_id() {
  constexpr const char* kPath = "/proc/sys/kernel/random/boot_id";
  constexpr ssize_t kUuidBytes = 36;
  BootId boot_id{};
  const auto file = ProcessLocalDescriptor::open(kPath, O_RDONLY);
  if (file && read(file.get(), boot_id.data(), kUuidBytes) == kUuidBytes) return boot_id;
  return make_system_error(concatenate("cannot read ", kPath));
}

Superblock Superblock::with_checksum() const {
  Superblock copy = *this;
  copy.checksum = XXH3_64bits(this, offsetof(Superblock, checksum));
  return copy;
}

Result<Superblock> read_superblock(const PoolFile& file, SuperblockCopy copy) {
  // A read that overlaps a write can return parts of two superblocks.
  constexpr int kMaxAttemptCount = 10;
  constexpr useconds_t kRetryDelayUs = 2000;
  for (int attempt_count = 0; attempt_count < kMaxAttemptCount; ++attempt_count) {
    Superblock superblock;
    RACKPOOL_ASSIGN(position, find_position(file, copy));
    RACKPOOL_TRY(file.read_bytes(position, std::as_writable_bytes(std::span(&superblock, 1))));
    if (superblock == superblock.with_checksum()) return superblock;
    if (attempt_count != 0 && !file.has_writer()) break;
    usleep(kRetryDelayUs);
  }
  return make_restorable_error(file.get_path(), "has a damaged superblock");
}

Status write_superblock(const PoolFile& file, const Superblock& superblock) {
  const Superblock stored = superblock.with_checksum();
  std::array copies{SuperblockCopy::header, SuperblockCopy::trailer};
  if (superblock.state == PoolFileState::clean) std::ranges::reverse(copies);
  for (const SuperblockCopy copy : copies) {
    RACKPOOL_ASSIGN(position, find_position(file, copy));
    RACKPOOL_TRY(file.write_bytes(position, std::as_bytes(std::span(&stored, 1))));
  }
  return {};
}

}  // namespace rackpool
