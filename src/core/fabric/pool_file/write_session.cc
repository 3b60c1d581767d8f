#include "core/fabric/pool_file/write_session.h"

#include <sys/mman.h>
#include <unistd.h>

#include "core/base/errors.h"
#include "core/base/runtime.h"
#include "core/fabric/pool_file/file_contents.h"
#include "core/fabric/pool_file/generation_attribute.h"
#include "core/fabric/pool_file/generation_record.h"
#include "core/fabric/pool_file/pool_snapshot.h"
#include "core/fabric/pool_file/session_record.h"

namespace rackpool {
namespace {

// While the clock is behind, the bound on tokens rises by one per this interval. The time between
// renewals at most equals the session's age, so a recorded bound holds for up to 125 million tokens
// per second. The bound never passes a clock that is right, because the tokens of other machines
// exceed this one's only by their clocks.
constexpr Duration kTokenInterval = std::chrono::nanoseconds(4);
constexpr Duration kMaxRenewalInterval = std::chrono::seconds(60);
constexpr Duration kStorageCheckInterval = std::chrono::seconds(1);

}  // namespace

WriteSession::WriteSession(const PoolFile& file, const Superblock& superblock)
    : file_(file),
      user_id_(get_record_user(file.get_descriptor())),
      real_path_(file.get_real_path()),
      is_on_disk_(!file.is_device() && !file.is_in_memory()),
      begin_time_(get_system_runtime().get_time()),
      superblock_(superblock),
      renewal_time_(begin_time_) {}

// A standby may resume the session.
WriteSession::~WriteSession() {
  if (record_ && !has_ended_) std::ignore = record_->recreate_if_deleted();
}

Result<std::unique_ptr<WriteSession>> WriteSession::begin(const PoolFile& file,
                                                          FilePreparer prepare_file) {
  RACKPOOL_TRY(file.lock_as_writer());
  // The file may have been deleted between `open` and the lock.
  if (file.is_replaced()) return make_pool_file_error(file.get_path(), "was replaced");
  RACKPOOL_TRY(file.verify_state());
  RACKPOOL_TRY(file.verify_checksum());
  RACKPOOL_ASSIGN(superblock, read_superblock(file));
  std::unique_ptr<WriteSession> session(new WriteSession(file, superblock));
  if (file.is_device()) return session;
  // Such a writer could not stop the pool cleanly. It may still replace a killed one, since nodes
  // are waiting.
  if (superblock.state != PoolFileState::in_use) {
    RACKPOOL_TRY(check_file_size_limit(file));
    RACKPOOL_TRY(check_snapshot_directory(file));
  }
  RACKPOOL_TRY(superblock.is_in_use() ? session->resume_generation() : session->begin_generation());
  if (session->superblock_.state == PoolFileState::starting)
    RACKPOOL_TRY(session->complete_start(prepare_file));
  return session;
}

// Each step that needs free space precedes the first change of the file.
Status WriteSession::begin_generation() {
  RACKPOOL_ASSIGN(boot_id, read_boot_id());
  if (superblock_.is_sparse == 0) {
    RACKPOOL_ASSIGN(geometry, file_.load_geometry());
    RACKPOOL_TRY(allocate_file(file_.get_path(), file_.get_descriptor(),
                               PoolFileLayout(geometry).file_bytes));
  }
  if (superblock_.instance_id == 0) {
    superblock_.instance_id = get_system_runtime().get_random() | 1;
    remove_obsolete_records(user_id_);
  }
  RACKPOOL_TRY(store_record(/*is_durable=*/false));
  RACKPOOL_ASSIGN(record, SessionRecord::open(user_id_, superblock_.instance_id));
  record_ = std::move(record);
  ++superblock_.generation;
  superblock_.state = PoolFileState::starting;
  superblock_.user_id = user_id_;
  superblock_.boot_id = boot_id;
  record_->get_state() = {.generation = superblock_.generation};
  const std::uint64_t round_count = 0;
  RACKPOOL_TRY(file_.write_bytes(kRoundCountOffset, std::as_bytes(std::span(&round_count, 1))));
  return write_superblock(file_, superblock_);
}

Status WriteSession::resume_generation() {
  RACKPOOL_ASSIGN(record,
                  SessionRecord::open(get_session_user(superblock_), superblock_.instance_id));
  record_ = std::move(record);
  // The record's previous writer may have served another copy of the file until now.
  RACKPOOL_TRY(file_.verify_state());
  // The previous writer may have been killed between its two increments.
  RACKPOOL_TRY(file_.read_bytes(
      kRoundCountOffset, std::as_writable_bytes(std::span(&record_->get_state().round_count, 1))));
  record_->get_state().was_interrupted = 1;
  record_->get_state().cached_checksum = 0;
  return {};
}

// The snapshot stays usable until every step that can fail for lack of a resource is done.
Status WriteSession::complete_start(FilePreparer prepare_file) {
  RACKPOOL_TRY(file_.synchronise());
  if (prepare_file != nullptr) RACKPOOL_TRY(prepare_file(file_));
  superblock_.token_bound = std::max(superblock_.token_bound, read_token_floor(user_id_));
  RACKPOOL_TRY(retire_pool_snapshot(file_, [this] {
    return store_generation_record(user_id_, make_record(), /*is_durable=*/true);
  }));
  RACKPOOL_TRY(store_record(/*is_durable=*/is_on_disk_));
  superblock_.state = PoolFileState::in_use;
  return write_superblock(file_, superblock_);
}

GenerationRecord WriteSession::make_record() const {
  return {superblock_.instance_id, superblock_.generation, superblock_.token_bound, real_path_,
          superblock_.pool_id};
}

// A pool in memory or on a device must not depend on a disk.
Status WriteSession::store_record(bool is_durable) const {
  Status status = store_generation_record(user_id_, make_record(), is_durable);
  if (!is_on_disk_) return {};
  if (superblock_.generation > load_generation_attribute(real_path_, superblock_.instance_id))
    store_generation_attribute(real_path_, superblock_.instance_id, superblock_.generation);
  return status;
}

// The record has the renewals of any writer that was killed.
void WriteSession::raise_token_bound() {
  const Result<GenerationRecord> record = load_generation_record(user_id_, superblock_.instance_id);
  const TimePoint time = get_system_runtime().get_time();
  const std::uint64_t bound = std::max(superblock_.token_bound, record ? record->token_bound : 0) +
                              (time - std::exchange(renewal_time_, time)) / kTokenInterval;
  superblock_.token_bound = std::max(bound, read_clock_token());
}

bool WriteSession::record_progress(std::byte* file_memory) {
  if (!record_) return true;
  if (file_memory_.load(std::memory_order_relaxed) == nullptr) file_memory_.store(file_memory);
  const std::atomic_ref file_count(
      *reinterpret_cast<std::uint64_t*>(file_memory + kRoundCountOffset));
  const std::atomic_ref recorded_count(record_->get_state().round_count);
  // Each thread raises the file's count before the record's, so they are read in the other order.
  const std::uint64_t min_count = recorded_count.load();
  if (file_count.load() < min_count) return false;
  file_count.fetch_add(1);
  recorded_count.fetch_add(1);
  return true;
}

MutableBytes WriteSession::allocate_executor_memory() {
  const std::scoped_lock lock(mutex_);
  return record_->allocate_executor_memory();
}

Status WriteSession::check_storage() {
  const std::scoped_lock lock(mutex_);
  if (has_ended_) return {};
  Status recreation = record_ ? record_->recreate_if_deleted() : Status{};
  // The first call may be immediate.
  if (get_system_runtime().get_time() - renewal_time_ >=
      std::clamp<Duration>(renewal_time_ - begin_time_, std::chrono::milliseconds(500),
                           kMaxRenewalInterval)) {
    raise_token_bound();
    RACKPOOL_TRY(store_record(/*is_durable=*/true));
  }
  Status status = is_on_disk_ ? file_.check_write_errors() : Status{};
  if (status) return recreation;
  // A page whose write-back has failed is clean, so the kernel could evict its only copy. This
  // locks the pages that are already mapped, if RLIMIT_MEMLOCK allows it.
  if (std::byte* const memory = file_memory_.load(std::memory_order_relaxed);
      memory != nullptr && record_->get_state().has_write_error != 0) {
    RACKPOOL_ASSIGN(geometry, file_.load_geometry());
    mlock2(memory, PoolFileLayout(geometry).file_bytes, MLOCK_ONFAULT);
  }
  return status;
}

Duration WriteSession::maintain_storage(const PoolMapping& mapping) {
  if (const TimePoint now = get_system_runtime().get_time(); now >= next_check_time_) {
    next_check_time_ = now + kStorageCheckInterval;
    // It records an error for the commands that report it.
    std::ignore = check_storage();
  }
  return grower_.run_step(mapping) ? Duration::zero() : FileGrower::kPollInterval;
}

Status WriteSession::complete_writes() const {
  Status status = file_.check_write_errors();
  if (status && is_on_disk_ && record_->get_state().was_interrupted != 0)
    RACKPOOL_TRY(rewrite_file(file_));
  const Status synchronisation = file_.synchronise();
  if (status) status = file_.check_write_errors();
  if (status && synchronisation) return {};
  record_->get_state().has_write_error = 1;
  record_->get_state().cached_checksum = compute_pool_checksum(file_).value_or(1);
  return status ? synchronisation : status;
}

Status WriteSession::end() {
  const std::scoped_lock lock(mutex_);
  if (file_.is_device() || has_ended_) return {};
  std::uint64_t round_count = 0;
  RACKPOOL_TRY(
      file_.read_bytes(kRoundCountOffset, std::as_writable_bytes(std::span(&round_count, 1))));
  RACKPOOL_ASSIGN(stored, read_superblock(file_));
  if (round_count < record_->get_state().round_count ||
      stored.instance_id != superblock_.instance_id || stored.generation != superblock_.generation)
    return make_restorable_error(file_.get_path(), "is stale: it was overwritten while in use");
  // `check_write_errors` reads the record by its name.
  if (is_on_disk_) RACKPOOL_TRY(record_->recreate_if_deleted());
  RACKPOOL_TRY(complete_writes());
  RACKPOOL_ASSIGN(checksum, compute_control_checksum(file_));
  has_ended_ = true;
  raise_token_bound();
  ++superblock_.generation;
  superblock_.state = PoolFileState::clean;
  superblock_.control_checksum = checksum;
  superblock_.boot_id = {};
  RACKPOOL_TRY(write_superblock(file_, superblock_));
  RACKPOOL_TRY(file_.synchronise());
  record_->remove();
  // The record already makes the copies of all earlier generations stale, and a copy of the file in
  // use has no session record. So a failure loses nothing.
  std::ignore = store_record(/*is_durable=*/false);
  return {};
}

}  // namespace rackpool
