#include "core/pool/stored_pool.h"

#include "core/fabric/pool_file/pool_file.h"

namespace rackpool {

bool has_pool_header(const std::filesystem::path& path) { return PoolFile::has_magic_number(path); }

Status synchronise_unused_pool(const std::filesystem::path& path) {
  const Result<PoolFile> file = PoolFile::open(path);
  return file ? file->mark_synchronised_if_unused() : Status{};
}

}  // namespace rackpool
