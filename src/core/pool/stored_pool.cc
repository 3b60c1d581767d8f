#include "core/pool/stored_pool.h"

#include "core/fabric/pool_file/pool_file.h"

namespace rackpool {

bool has_pool_header(const std::filesystem::path& path) { return PoolFile::has_magic_number(path); }

void write_back_pool(const std::filesystem::path& path) {
  const std::uint64_t version = PoolFile::read_format_version(path);
  if (version == 0) return;
  if (const Result<PoolFile> file = PoolFile::open_unverified(path, version))
    std::ignore = file->synchronise();
}

Status synchronise_unused_pool(const std::filesystem::path& path) {
  const Result<PoolFile> file = PoolFile::open(path);
  if (has_error(file, ErrorCode::io_error)) return tl::unexpected(file.error());
  return file ? file->mark_synchronised_if_unused() : Status{};
}

}  // namespace rackpool
