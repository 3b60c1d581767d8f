#include "core/fabric/pool_file/restore_state.h"

#include "core/base/errors.h"
#include "core/base/runtime.h"
#include "core/fabric/pool_file/file_contents.h"
#include "core/fabric/pool_file/generation_attribute.h"
#include "core/fabric/pool_file/generation_record.h"
#include "core/fabric/pool_file/pool_snapshot.h"
#include "core/fabric/pool_file/record_directory.h"

namespace rackpool {
namespace {

// Returns a default superblock if both copies are damaged.
Superblock read_intact_superblock(const PoolFile& file) {
  const Result<Superblock> superblock = read_superblock(file);
  return superblock ? *superblock
                    : read_superblock(file, SuperblockCopy::trailer).value_or(Superblock{});
}

}  // namespace

Status begin_restore(const PoolFile& file) {
  RACKPOOL_TRY(file.lock_exclusively());
  Superblock superblock = read_intact_superblock(file);
  // A write-back may have failed, even unseen. This precedes the change of the superblock, so that
  // the values can still be exported if the disk fails again.
  if (superblock.is_in_use() && superblock.boot_id == read_boot_id() && !file.is_in_memory()) {
    std::ignore = file.check_write_errors();
    RACKPOOL_TRY(rewrite_file(file));
    RACKPOOL_TRY(file.synchronise());
  }
  superblock.state = PoolFileState::restoring;
  RACKPOOL_TRY(write_superblock(file, superblock));
  return file.synchronise();
}

Status end_restore(const PoolFile& file) {
  RACKPOOL_TRY(file.write_words(get_port_canary_offset(file.get_geometry()), {&kPortCanary, 1}));
  RACKPOOL_TRY(file.synchronise());
  RACKPOOL_ASSIGN(checksum, compute_control_checksum(file));
  RACKPOOL_TRY(
      retire_generation_records(get_record_user(file.get_descriptor()), file.get_real_path()));
  if (const std::uint64_t instance_id = read_intact_superblock(file).instance_id;
      load_generation_attribute(file.get_real_path(), instance_id) != 0) {
    store_generation_attribute(file.get_real_path(), instance_id,
                               GenerationRecord::kRetiredGeneration);
  }
  RACKPOOL_TRY(write_superblock(file, {.pool_id = file.get_geometry().pool_id,
                                       .instance_id = get_system_runtime().get_random() | 1,
                                       .generation = 1,
                                       .state = PoolFileState::clean,
                                       .token_bound = read_token_floor(file),
                                       .control_checksum = checksum,
                                       .is_sparse = read_intact_superblock(file).is_sparse}));
  RACKPOOL_TRY(file.synchronise());
  return save_snapshot_of_file(file.get_path());
}

std::uint64_t read_token_floor(const PoolFile& file) {
  return std::max(read_intact_superblock(file).token_bound,
                  read_token_floor(get_record_user(file.get_descriptor())));
}

}  // namespace rackpool
