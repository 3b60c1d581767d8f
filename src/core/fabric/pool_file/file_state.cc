// The members of PoolFile that decide whether a file is complete and current.

#include <fcntl.h>
#include <unistd.h>

#include "core/base/errors.h"
#include "core/fabric/pool_file/file_contents.h"
#include "core/fabric/pool_file/generation_attribute.h"
#include "core/fabric/pool_file/generation_record.h"
#include "core/fabric/pool_file/pool_file.h"
#include "core/fabric/pool_file/session_record.h"

namespace rackpool {
namespace {

// Calls `verify(file, superblock)`, and repeats it if a session began or ended during a failure.
Status verify_with_superblock(const PoolFile& file,
                              Status (*verify)(const PoolFile&, const Superblock&)) {
  RACKPOOL_ASSIGN(superblock, read_superblock(file));
  while (true) {
    Status status = verify(file, superblock);
    if (status) return {};
    RACKPOOL_ASSIGN(latest, read_superblock(file));
    if (std::exchange(superblock, latest) == latest) return status;
  }
}

Result<SessionState> load_session_state(const Superblock& superblock) {
  if (!superblock.is_in_use()) return SessionState{};
  RACKPOOL_ASSIGN(state,
                  SessionRecord::load_state(get_session_user(superblock), superblock.instance_id));
  return state.generation == superblock.generation ? state : SessionState{};
}

Status verify_generation(const PoolFile& file, const Superblock& superblock) {
  if (superblock.instance_id == 0) return {};
  RACKPOOL_ASSIGN(record, load_generation_record(get_record_user(file.get_descriptor()),
                                                 superblock.instance_id));
  const std::filesystem::path path = file.get_real_path();
  if (const std::uint64_t generation = load_generation_attribute(path, superblock.instance_id);
      generation > record.generation) {
    record = {.generation = generation, .pool_path = path};
  }
  if (superblock.generation >= record.generation) return {};
  if (record.generation == GenerationRecord::kRetiredGeneration)
    return make_restorable_error(file.get_path(), "is stale: it is a copy from before a restore");
  return make_restorable_error(
      file.get_path(),
      concatenate("is stale: it has generation ", superblock.generation, ", but generation ",
                  record.generation, " has been used at ", record.pool_path));
}

// A live writer compares the round counts itself.
Status verify_session(const PoolFile& file, const Superblock& superblock) {
  RACKPOOL_ASSIGN(boot_id, read_boot_id());
  if (superblock.boot_id != boot_id) {
    return make_restorable_error(file.get_path(),
                                 "was in use when the machine restarted or when it was copied, so "
                                 "it may have lost writes");
  }
  if (file.has_writer()) return {};
  RACKPOOL_ASSIGN(state, load_session_state(superblock));
  std::uint64_t round_count = 0;
  RACKPOOL_TRY(
      file.read_bytes(kRoundCountOffset, std::as_writable_bytes(std::span(&round_count, 1))));
  if ((state.generation != 0 && round_count >= state.round_count) || file.has_writer()) return {};
  if (state.generation != 0) {
    return make_restorable_error(
        file.get_path(),
        concatenate("is stale: its round count is ", round_count, ", but had reached ",
                    state.round_count, ", so it is an older copy or has lost writes"));
  }
  RACKPOOL_TRY(verify_generation(file, superblock));
  return make_restorable_error(file.get_path(),
                               "was not stopped cleanly, and its session record in /dev/shm is "
                               "missing, so it may have lost writes");
}

Status verify_superblock(const PoolFile& file, const Superblock& superblock) {
  if (superblock.state == PoolFileState::restoring)
    return make_pool_file_error(file.get_path(),
                                "is partly restored, or was converted to several devices; run "
                                "'rackpool restore' again to use it");
  if (superblock.pool_id != file.get_geometry().pool_id)
    return make_restorable_error(file.get_path(), "is torn: its superblock is another pool's");
  if (superblock.is_in_use()) return verify_session(file, superblock);
  RACKPOOL_ASSIGN(replica, read_superblock(file, SuperblockCopy::trailer));
  if (replica != superblock)
    return make_restorable_error(file.get_path(), "is torn: the copies of its superblock differ");
  return verify_generation(file, superblock);
}

Status verify_cached_contents(const PoolFile& file, const Superblock& superblock) {
  RACKPOOL_ASSIGN(state, load_session_state(superblock));
  if (state.cached_checksum == 0) return {};
  RACKPOOL_ASSIGN(checksum, compute_pool_checksum(file));
  // A writer may have started meanwhile, after a verification of its own.
  RACKPOOL_ASSIGN(latest_state, load_session_state(superblock));
  if (checksum == state.cached_checksum || latest_state.cached_checksum != state.cached_checksum)
    return {};
  return make_restorable_error(file.get_path(), "has lost the writes that its disk failed");
}

Status verify_contents(const PoolFile& file, const Superblock& superblock) {
  if (superblock.is_in_use()) return verify_cached_contents(file, superblock);
  if (superblock.state != PoolFileState::clean) return {};
  RACKPOOL_ASSIGN(checksum, compute_control_checksum(file));
  if (checksum == superblock.control_checksum) return {};
  return make_restorable_error(
      file.get_path(),
      "is torn: its index and control words do not match the checksum of its last stop");
}

// Returns `error`.
tl::unexpected<Error> record_write_error(const PoolFile& file, tl::unexpected<Error> error) {
  if (const Result<Superblock> superblock = read_superblock(file)) {
    std::ignore =
        SessionRecord::record_write_error(get_session_user(*superblock), superblock->instance_id);
  }
  return error;
}

}  // namespace

Status PoolFile::verify_state() const {
  RACKPOOL_TRY(verify_trailer());
  if (device_) return {};
  RACKPOOL_TRY(verify_with_superblock(*this, verify_superblock));
  RACKPOOL_ASSIGN(is_lost, is_port_canary_lost());
  return is_lost ? make_restorable_error(path_, "has lost the memory of its port words") : Status{};
}

Result<bool> PoolFile::is_port_canary_lost() const {
  std::uint64_t word = 0;
  RACKPOOL_TRY(read_words(get_port_canary_offset(geometry_), {&word, 1}));
  return word == 0;
}

Status PoolFile::verify_checksum() const {
  return device_ ? Status{} : verify_with_superblock(*this, verify_contents);
}

bool PoolFile::is_stopped_cleanly() const {
  const auto is_clean = [this] {
    const Result<Superblock> superblock = read_superblock(*this);
    return superblock && superblock->state == PoolFileState::clean;
  };
  // `verify_checksum` also succeeds if a session begins meanwhile.
  return is_clean() && verify_checksum() && is_clean();
}

Status PoolFile::synchronise() const {
  if (device_ || fdatasync(get_descriptor()) == 0) return {};
  return record_write_error(*this,
                            make_system_error(concatenate("cannot synchronise pool file ", path_)));
}

Status PoolFile::check_write_errors() const {
  if (device_) return {};
  const auto make_write_error = [this] {
    return make_error(
        ErrorCode::io_error,
        concatenate("pool file ", path_, " cannot be stopped cleanly, because its disk has failed ",
                    "writes. Before the machine restarts, export its values, repair the disk and ",
                    "run 'rackpool restore'"));
  };
  // The call starts no write, and reports the errors of the whole file.
  if (sync_file_range(get_descriptor(), 0, 1, SYNC_FILE_RANGE_WAIT_BEFORE) != 0 &&
      (errno == EIO || errno == ENOSPC || errno == EDQUOT)) {
    return record_write_error(*this, make_write_error());
  }
  RACKPOOL_ASSIGN(superblock, read_superblock(*this));
  RACKPOOL_ASSIGN(state, load_session_state(superblock));
  return state.has_write_error != 0 ? make_write_error() : Status{};
}

}  // namespace rackpool
