#include "core/pool/pool_watch.h"

#include <sys/stat.h>

#include "core/base/errors.h"

namespace rackpool {

namespace fs = std::filesystem;

std::optional<PoolWatch::FileId> PoolWatch::identify_file(const fs::path& path) {
  struct stat status = {};
  if (::stat(path.c_str(), &status) != 0) return std::nullopt;
  return FileId{status.st_dev, status.st_ino};
}

std::optional<PoolWatch::Entry> PoolWatch::read_entry() const {
  if (!location_.address.empty()) return std::nullopt;
  const fs::path address_path = location_.rack_directory / "pool.address";
  std::error_code error;
  if (const std::optional<FileId> file = identify_file(address_path))
    return Entry{true, *file, fs::last_write_time(address_path, error)};
  if (const std::optional<FileId> file = identify_file(location_.rack_directory / "pool"))
    return Entry{false, *file, {}};
  return std::nullopt;
}

Result<std::shared_ptr<Fabric>> PoolWatch::open_pool() {
  while (true) {
    root_directory_ = identify_file("/");
    entry_ = read_entry();
    const fs::path link = location_.rack_directory / "pool";
    std::error_code error;
    const bool is_mapped = entry_ && !entry_->is_address && fs::is_regular_file(link, error);
    mapped_path_ = is_mapped ? fs::canonical(link, error) : fs::path();
    mapped_file_ = identify_file(mapped_path_);
    RACKPOOL_ASSIGN(fabric, open_fabric(location_));
    pool_id_ = fabric->get_geometry().pool_id;
    // The conversion of an older format replaces the file, and so may a concurrent command.
    if (read_entry() == entry_) return std::move(fabric);
  }
}

bool PoolWatch::is_mapped_file_gone() const {
  if (!mapped_file_) return false;
  const std::optional<FileId> file = identify_file(mapped_path_);
  return file ? file != mapped_file_ : errno == ENOENT;
}

bool PoolWatch::is_pool_replaced() {
  // The root is compared last, since another thread may change it at any time.
  if (is_mapped_file_gone()) return has_same_root();
  const std::optional<Entry> entry = read_entry();
  if (!entry || entry == entry_ || !has_same_root()) return false;
  const Result<std::shared_ptr<Fabric>> fabric = open_fabric(location_);
  if (!fabric) return false;
  // A copy of a file has the same id.
  if ((*fabric)->get_geometry().pool_id != pool_id_ ||
      (mapped_file_ && !entry->is_address && entry->file != mapped_file_)) {
    return true;
  }
  entry_ = entry;
  return false;
}

}  // namespace rackpool
