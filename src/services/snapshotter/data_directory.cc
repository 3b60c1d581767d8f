#include "services/snapshotter/data_directory.h"

#include <fcntl.h>
#include <fts.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <optional>
#include <unordered_set>

#include "core/base/errors.h"
#include "core/base/file_descriptor.h"
#include "core/base/parallel.h"
#include "services/support/file_replacement.h"
#include "services/support/process.h"

namespace rackpool::snapshotter {
namespace {

namespace fs = std::filesystem;

using TreeWalk = std::unique_ptr<FTS, decltype(&fts_close)>;

// Sets `mode` whatever the umask is.
Status create_directory(const fs::path& path, mode_t mode) {
  if ((::mkdir(path.c_str(), mode) != 0 && errno != EEXIST) || ::chmod(path.c_str(), mode) != 0) {
    return make_system_error("create " + path.string());
  }
  return {};
}

// Also creates the parent directories of `path`. It does not access `target`.
Status ensure_symlink(const fs::path& target, const fs::path& path) {
  std::error_code error;
  if (fs::read_symlink(path, error) == target) return {};
  fs::create_directories(path.parent_path(), error);
  ::unlink(path.c_str());
  if (!error) fs::create_symlink(target, path, error);
  if (!error) return {};
  return make_error(ErrorCode::io_error, concatenate("create ", path, ": ", error.message()));
}

// Lists the directories and regular files at and below `root`. Returns nullopt if the walk fails.
std::optional<std::vector<std::string>> list_syncable_paths(std::string root) {
  const std::array<char*, 2> roots{root.data(), nullptr};
  const TreeWalk walk(::fts_open(roots.data(), FTS_PHYSICAL | FTS_NOCHDIR | FTS_XDEV, nullptr),
                      fts_close);
  if (!walk) return std::nullopt;
  std::vector<std::string> paths;
  while (const FTSENT* entry = ::fts_read(walk.get())) {
    if (entry->fts_errno != 0) return std::nullopt;
    if (entry->fts_info == FTS_F || entry->fts_info == FTS_DP) paths.emplace_back(entry->fts_path);
  }
  return errno == 0 ? std::optional(std::move(paths)) : std::nullopt;
}

// A running container can replace `path` with a device, which the node must not open.
FileDescriptor open_for_sync(const std::string& path) {
  const FileDescriptor location(::open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
  struct stat status{};
  if (::fstat(location.get(), &status) != 0 ||
      (!S_ISREG(status.st_mode) && !S_ISDIR(status.st_mode))) {
    return {};
  }
  return FileDescriptor(::open(concatenate("/proc/self/fd/", location.get()).c_str(),
                               O_RDONLY | O_NONBLOCK | O_CLOEXEC));
}

}  // namespace

Result<std::vector<std::uint64_t>> list_numbered_entries(const fs::path& directory) {
  std::vector<std::uint64_t> ids;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    std::uint64_t id = 0;
    std::from_chars(name.data(), name.data() + name.size(), id);
    if (std::to_string(id) == name) ids.push_back(id);
  }
  if (error)
    return make_error(ErrorCode::io_error, concatenate("list ", directory, ": ", error.message()));
  return ids;
}

Result<DataDirectory> DataDirectory::open_directory(const fs::path& state_directory) {
  DataDirectory directory(state_directory / "data");
  RACKPOOL_TRY(create_directory(state_directory, 0700));
  RACKPOOL_TRY(create_directory(directory.data_, 0700));
  RACKPOOL_TRY(sync_file(state_directory));
  RACKPOOL_TRY(sync_file(state_directory.parent_path()));
  return directory;
}

Status DataDirectory::create_data(std::uint64_t id, const fs::path& parent_files) const {
  RACKPOOL_TRY(create_directory(get_data_path(id), 0700));
  RACKPOOL_TRY(create_directory(get_files_path(id), 0755));
  RACKPOOL_TRY(create_directory(get_work_path(id), 0711));
  struct stat parent{};
  if (!parent_files.empty() &&
      (::lstat(parent_files.c_str(), &parent) != 0 ||
       ::lchown(get_files_path(id).c_str(), parent.st_uid, parent.st_gid) != 0)) {
    return make_system_error("copy the owner of " + parent_files.string());
  }
  return {};
}

// Each link ascends kLinkDepth levels and continues with the mapped path. From a shallower mount,
// the ascent ends at "/". From here it ends at `root`, where that path is a link to the plain one.
Result<std::vector<fs::path>> DataDirectory::link_layers(
    std::uint64_t id, std::span<const fs::path> plain_paths,
    std::span<const fs::path> mapped_paths) const {
  constexpr int kLinkDepth = 32;
  const fs::path root = get_data_path(id) / "links";
  fs::path link_directory = root;
  fs::path relative_root;
  for (int depth = 0; depth < kLinkDepth; ++depth) {
    link_directory /= "d";
    relative_root /= "..";
  }
  // The options of an overlay must fit one page.
  const fs::path short_directory = get_data_path(id) / "lower";
  RACKPOOL_TRY(ensure_symlink(link_directory, short_directory));
  std::vector<fs::path> link_paths;
  for (std::size_t index = 0; index < plain_paths.size(); ++index) {
    const fs::path mapped_path = mapped_paths[index].relative_path();
    link_paths.push_back(short_directory / mapped_path.filename());
    RACKPOOL_TRY(ensure_symlink(plain_paths[index], root / mapped_path));
    RACKPOOL_TRY(
        ensure_symlink(relative_root / mapped_path, link_directory / mapped_path.filename()));
  }
  return link_paths;
}

// containerd holds its database's lock during a commit, so a syncfs would make every pull wait for
// all containers' dirty data. It remains for a tree that changes or has a path beyond PATH_MAX.
Status DataDirectory::sync_data(std::uint64_t id) const {
  // Simultaneous calls share a journal commit and a flush of the disk's cache.
  constexpr std::size_t kSyncThreadCount = 32;
  if (auto paths = list_syncable_paths(get_files_path(id))) {
    // With all writes started, the first journal commit covers most files.
    for (const std::string& path : *paths)
      ::sync_file_range(open_for_sync(path).get(), 0, 0, SYNC_FILE_RANGE_WRITE);
    paths->insert(paths->end(), {get_data_path(id), data_});
    std::atomic<bool> is_complete = true;
    RACKPOOL_TRY(run_in_parallel(paths->size(), kSyncThreadCount, [&](std::size_t index) -> Status {
      const FileDescriptor file = open_for_sync((*paths)[index]);
      if (!file) is_complete = false;
      if (!file || ::fsync(file.get()) == 0) return {};
      return make_system_error("cannot synchronise " + (*paths)[index]);
    }));
    if (is_complete) return {};
  }
  const FileDescriptor directory(::open(data_.c_str(), O_RDONLY | O_CLOEXEC));
  if (directory && ::syncfs(directory.get()) == 0) return {};
  return make_system_error("synchronise the file system of " + data_.string());
}

Result<std::vector<std::uint64_t>> DataDirectory::list_data_ids() const {
  return list_numbered_entries(data_);
}

Status DataDirectory::remove_data(std::uint64_t id) const {
  return remove_container_files(get_data_path(id));
}

// A mounted overlay has a file in its work directory, so the files of its container stay too.
bool DataDirectory::remove_empty_data(std::uint64_t id) const {
  std::error_code error;
  const std::array paths{get_work_path(id), get_files_path(id)};
  if (!std::ranges::all_of(paths, [&](const fs::path& path) {
        return fs::is_empty(path, error) || error == std::errc::no_such_file_or_directory;
      })) {
    return false;
  }
  for (const fs::path& path : paths) ::rmdir(path.c_str());
  return ::rmdir(get_data_path(id).c_str()) == 0;
}

Status DataDirectory::sync_removals() const { return sync_file(data_); }

api::DiskUsage DataDirectory::measure_data(std::uint64_t id) const {
  std::string root = get_files_path(id);
  const std::array<char*, 2> roots{root.data(), nullptr};
  const TreeWalk walk(::fts_open(roots.data(), FTS_PHYSICAL | FTS_NOCHDIR | FTS_XDEV, nullptr),
                      fts_close);
  api::DiskUsage usage;
  std::unordered_set<ino_t> linked_inodes;
  while (const FTSENT* entry = walk ? ::fts_read(walk.get()) : nullptr) {
    if (entry->fts_info == FTS_DP || entry->fts_errno != 0) continue;
    const struct stat& status = *entry->fts_statp;
    if (status.st_nlink > 1 && !linked_inodes.insert(status.st_ino).second) continue;
    usage.set_size(usage.size() + status.st_blocks * S_BLKSIZE);
    usage.set_inodes(usage.inodes() + 1);
  }
  return usage;
}

}  // namespace rackpool::snapshotter
