#include "replay/private_rack.h"

#include <fcntl.h>

#include <cstdlib>

#include "base/errors.h"
#include "rack/memory_pool.h"

namespace rackpool::replay {

PrivateRack::~PrivateRack() {
  std::error_code error;
  if (!directory_.empty()) std::filesystem::remove_all(directory_, error);
}

Status PrivateRack::create_rack(const std::filesystem::path& parent_directory,
                                const PoolOptions& options) {
  std::string directory = parent_directory / "rackpool-replay-XXXXXX";
  if (::mkdtemp(directory.data()) == nullptr) {
    return make_system_error(concatenate("cannot create a directory in ", parent_directory));
  }
  directory_ = directory;
  RACKPOOL_ASSIGN(pool_file, create_unnamed_pool(options));
  pool_file_ = std::move(pool_file);
  const std::string target = concatenate("/proc/self/fd/", pool_file_.get());
  if (::symlink(target.c_str(), (directory_ / "pool").c_str()) != 0) {
    return make_system_error(concatenate("cannot create ", directory_ / "pool"));
  }
  return {};
}

Result<FileDescriptor> PrivateRack::create_memory_file(std::uint64_t size) const {
  return create_unnamed_pool({.pool_bytes = size + (std::uint64_t{64} << 20)});
}

Result<FileDescriptor> PrivateRack::create_unnamed_pool(const PoolOptions& options) const {
  const std::filesystem::path staging_directory = directory_ / "staging";
  RACKPOOL_TRY(rack::create_memory_pool(staging_directory, options));
  Result<FileDescriptor> file =
      FileDescriptor(::open((staging_directory / "pool").c_str(), O_RDWR | O_CLOEXEC));
  if (!*file) file = make_system_error("cannot open the pool");
  RACKPOOL_TRY(rack::remove_memory_pool(staging_directory));
  return file;
}

}  // namespace rackpool::replay
