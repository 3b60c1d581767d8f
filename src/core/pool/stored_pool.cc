#include "core/pool/stored_pool.h"

#include "core/base/errors.h"
#include "core/fabric/pool_file/formatting_claim.h"
#include "core/fabric/pool_file/pool_file.h"
#include "core/fabric/pool_file/progress_witness.h"
#include "core/pool/exited_nodes.h"

namespace rackpool {

bool has_pool_header(const std::filesystem::path& path) { return PoolFile::has_magic_number(path); }

Result<std::uint64_t> read_pool_id(const std::filesystem::path& path) {
  RACKPOOL_ASSIGN(file, PoolFile::open_unverified(path));
  return file.get_geometry().pool_id;
}

Status block_formatting(const std::filesystem::path& path) {
  return FormattingClaim::block_device(path);
}

void write_back_pool(const std::filesystem::path& path) {
  const std::uint64_t version = PoolFile::read_format_version(path);
  if (version == 0) return;
  if (const Result<PoolFile> file = PoolFile::open_unverified(path, version))
    std::ignore = file->synchronise();
}

Status synchronise_unused_pool(const std::filesystem::path& path) {
  const Result<PoolFile> file = PoolFile::open(path);
  if (has_error(file, ErrorCode::io_error)) return tl::unexpected(file.error());
  if (!file) return {};
  RACKPOOL_TRY(wait_for_exited_nodes(*file));
  return file->mark_synchronised_if_unused();
}

Status remove_unused_pool(const std::filesystem::path& path) {
  RACKPOOL_ASSIGN(file, PoolFile::open_unverified(path));
  RACKPOOL_TRY(wait_for_exited_nodes(file));
  RACKPOOL_TRY(file.lock_exclusively());
  ProgressWitness::remove_durable_witness(file);
  if (::unlink(path.c_str()) == 0) return {};
  return make_system_error(concatenate("cannot remove pool file ", path));
}

}  // namespace rackpool
