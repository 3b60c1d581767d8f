#include "core/fabric/pool_file/write_session.h"

#include <sys/mman.h>

#include "core/base/errors.h"
#include "core/fabric/pool_file/progress_witness.h"

namespace rackpool {
namespace {

PoolProgress& get_progress(const Geometry& geometry, std::byte* file_memory) {
  return *reinterpret_cast<PoolProgress*>(
      file_memory + PoolFileLayout(geometry).get_position(PoolProgress::get_offset(geometry)));
}

}  // namespace

WriteSession::WriteSession(const PoolFile& file) : file_(file) {}

WriteSession::~WriteSession() = default;

Result<std::unique_ptr<WriteSession>> WriteSession::begin(const PoolFile& file,
                                                          FilePreparer prepare_file) {
  RACKPOOL_TRY(file.verify_state());
  RACKPOOL_TRY(file.verify_checksum());
  RACKPOOL_TRY(file.lock_for_pool_process(prepare_file));
  std::unique_ptr<WriteSession> session(new WriteSession(file));
  if (std::error_code error; is_character_file(file.get_path(), error)) return session;
  const std::uint64_t size = PoolFileLayout(file.get_geometry()).trailer;
  void* const memory =
      mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get_descriptor(), 0);
  if (memory == MAP_FAILED)
    return make_system_error(concatenate("cannot map pool file ", file.get_path()));
  PoolProgress& progress = get_progress(file.get_geometry(), static_cast<std::byte*>(memory));
  Result<std::unique_ptr<ProgressWitness>> witness = ProgressWitness::open(file, progress);
  if (witness) std::ignore = (*witness)->record_change(progress);
  munmap(memory, size);
  if (!witness) return tl::unexpected(witness.error());
  session->witness_ = std::move(*witness);
  RACKPOOL_TRY(ProgressWitness::persist_progress(file));
  return session;
}

bool WriteSession::record_progress(std::byte* file_memory) {
  return !witness_ || witness_->record_change(get_progress(file_.get_geometry(), file_memory));
}

Status WriteSession::check_storage() const {
  file_.record_write_errors();
  if (!ProgressWitness::has_write_error(file_)) return {};
  return make_error(ErrorCode::io_error, concatenate("the disk of pool file ", file_.get_path(),
                                                     " has failed a write-back"));
}

Status WriteSession::end() { return file_.mark_synchronised(); }

}  // namespace rackpool
