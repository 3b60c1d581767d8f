#include "core/fabric/pool_file/pool_snapshot.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>
#include <vector>

#include "core/base/errors.h"
#include "core/base/snapshot_names.h"
#include "core/fabric/pool_file/file_contents.h"

namespace rackpool {
namespace {

namespace fs = std::filesystem;

bool is_deleted(int descriptor) {
  struct stat status = {};
  return fstat(descriptor, &status) == 0 && status.st_nlink == 0;
}

// Every user can create a link in /dev/shm, and root must not write wherever a user's link points.
Result<std::optional<SnapshotDirectory>> open_snapshot_directory(const PoolFile& file) {
  if (!file.is_in_memory()) return std::nullopt;
  const fs::path link = file.get_real_path() += kSnapshotLinkSuffix;
  struct stat file_status = {};
  struct stat status = {};
  if (fstat(file.get_descriptor(), &file_status) != 0 || lstat(link.c_str(), &status) != 0 ||
      !S_ISLNK(status.st_mode) || (status.st_uid != file_status.st_uid && status.st_uid != 0)) {
    return std::nullopt;
  }
  std::error_code error;
  const bool is_in_rack_directory = link.parent_path().filename() == kPoolMountPointName;
  const fs::path path = is_in_rack_directory
                            ? link.parent_path().parent_path() / kSnapshotDirectoryPath
                            : fs::read_symlink(link, error);
  auto descriptor = ProcessLocalDescriptor::open(path, O_RDONLY | O_DIRECTORY);
  // `rackpool down` removes the link and then the directory to give the pool up. A container can
  // have the link and only a part of the rack directory.
  if (!descriptor && errno == ENOENT &&
      (is_in_rack_directory ? lstat(link.c_str(), &status) != 0
                            : access(path.parent_path().c_str(), F_OK) == 0)) {
    return std::nullopt;
  }
  if (descriptor && fstat(descriptor.get(), &status) == 0) {
    if (file_status.st_uid == 0 || status.st_uid == file_status.st_uid)
      return SnapshotDirectory{path, std::move(descriptor), file_status.st_uid};
    errno = EACCES;
  }
  return make_error(
      ErrorCode::io_error,
      make_system_error(concatenate("pool file ", file.get_path(), " needs its snapshot directory ",
                                    "at ", path,
                                    ", where the file's owner must be able to open it"))
          .value()
          .message);
}

bool is_retained(const SnapshotDirectory& directory) {
  return faccessat(directory.descriptor.get(), kRetentionMarkerName, F_OK, 0) == 0;
}

Status synchronise_directory(const SnapshotDirectory& directory) {
  if (fsync(directory.descriptor.get()) == 0) return {};
  return make_system_error(concatenate("cannot synchronise ", directory.path));
}

Status remove_snapshot(const SnapshotDirectory& directory) {
  if (unlinkat(directory.descriptor.get(), kSnapshotName, 0) == 0 || errno == ENOENT)
    return synchronise_directory(directory);
  return make_system_error(concatenate("cannot remove ", directory.path / kSnapshotName));
}

// Skips the parts that are zero. Returns false as soon as `should_continue` does.
Result<bool> copy_contents(const PoolFile& file, const fs::path& path, int descriptor,
                           const std::function<Result<bool>()>& should_continue) {
  constexpr std::uint64_t kPartBytes = 1 << 20;
  const auto make_write_error = [&] {
    return make_system_error(concatenate("cannot write ", path));
  };
  RACKPOOL_ASSIGN(geometry, file.load_geometry());
  const std::uint64_t file_bytes = PoolFileLayout(geometry).file_bytes;
  if (ftruncate(descriptor, static_cast<off_t>(file_bytes)) != 0) return make_write_error();
  const std::vector<std::byte> zeros(kPartBytes);
  std::vector<std::byte> bytes;
  for (std::uint64_t position = 0; position < file_bytes; position += kPartBytes) {
    if (Result<bool> is_needed = should_continue(); is_needed != true) return is_needed;
    bytes.resize(std::min(kPartBytes, file_bytes - position));
    RACKPOOL_TRY(file.read_bytes(position, bytes));
    if (std::memcmp(bytes.data(), zeros.data(), bytes.size()) == 0) continue;
    for (std::size_t offset = 0; offset < bytes.size();) {
      const ssize_t size =
          TEMP_FAILURE_RETRY(pwrite(descriptor, &bytes[offset], bytes.size() - offset,
                                    static_cast<off_t>(position + offset)));
      if (size <= 0) return make_write_error();
      offset += size;
    }
  }
  if (fsync(descriptor) != 0) return make_write_error();
  return should_continue();
}

Status write_snapshot(const PoolFile& file, const Superblock& superblock,
                      const SnapshotDirectory& directory) {
  const int parent = directory.descriptor.get();
  const fs::path path = directory.path / kSnapshotName;
  const auto is_current = [&] {
    return read_superblock(file).map(
        [&](const Superblock& latest) { return latest == superblock; });
  };
  RACKPOOL_TRY(check_file_size_limit(file));
  const auto copy = ProcessLocalDescriptor::create([&] {
    return openat(parent, kPartialSnapshotName, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
  });
  if (!copy || (geteuid() != directory.user_id && fchown(copy.get(), directory.user_id, -1) != 0))
    return make_system_error(concatenate("cannot create ", path));
  const auto should_continue = [&] { return is_deleted(copy.get()) ? false : is_current(); };
  RACKPOOL_ASSIGN(is_complete, copy_contents(file, path, copy.get(), should_continue));
  if (!is_complete) return {};
  if (renameat(parent, kPartialSnapshotName, parent, kSnapshotName) != 0)
    return make_system_error(concatenate("cannot create ", path));
  const Result<bool> is_still_current = is_current();
  if (is_still_current == true) return synchronise_directory(directory);
  RACKPOOL_TRY(is_retained(directory) ? synchronise_directory(directory)
                                      : remove_snapshot(directory));
  return is_still_current.map([](bool) {});
}

}  // namespace

Result<std::optional<SnapshotWriter>> SnapshotWriter::open(const fs::path& path) {
  Result<PoolFile> file = PoolFile::open_unverified(path);
  if (has_error(file, ErrorCode::not_found)) return std::nullopt;
  RACKPOOL_TRY(file);
  RACKPOOL_ASSIGN(directory, open_snapshot_directory(*file));
  if (!directory) return std::nullopt;
  return SnapshotWriter(std::move(*file), std::move(*directory));
}

bool SnapshotWriter::is_file_deleted() const { return is_deleted(file_.get_descriptor()); }

bool SnapshotWriter::is_directory_deleted() const {
  return is_deleted(directory_.descriptor.get());
}

bool SnapshotWriter::has_snapshot(const Superblock& superblock) const {
  const Result<PoolFile> existing = PoolFile::open_unverified(directory_.path / kSnapshotName);
  return existing && read_superblock(*existing) == superblock;
}

bool SnapshotWriter::needs_snapshot() const {
  const Result<Superblock> superblock = read_superblock(file_);
  return !is_directory_deleted() && superblock && !has_snapshot(*superblock);
}

Status SnapshotWriter::save_snapshot() const {
  // A description of its own, whose lock ends with this call.
  const auto lock = ProcessLocalDescriptor::create(
      [this] { return openat(directory_.descriptor.get(), ".", O_RDONLY | O_CLOEXEC); });
  if (lock && TEMP_FAILURE_RETRY(flock(lock.get(), LOCK_EX)) != 0)
    return make_system_error(concatenate("cannot lock ", directory_.path));
  // Only logind's deletion of a user's file does not give the pool up.
  if (is_deleted(directory_.descriptor.get()) ||
      (directory_.user_id == 0 && is_deleted(file_.get_descriptor()))) {
    return {};
  }
  if (!lock) return make_system_error(concatenate("cannot open ", directory_.path));
  RACKPOOL_ASSIGN(superblock, read_superblock(file_));
  if (superblock.state != PoolFileState::clean && superblock.state != PoolFileState::created)
    return {};
  // Its writer may have been killed before this step.
  if (has_snapshot(superblock)) return synchronise_directory(directory_);
  unlinkat(lock.get(), kPartialSnapshotName, 0);
  Status status = write_snapshot(file_, superblock, directory_);
  unlinkat(lock.get(), kPartialSnapshotName, 0);
  return status;
}

Status check_snapshot_directory(const PoolFile& file) {
  RACKPOOL_TRY(open_snapshot_directory(file));
  return {};
}

// A short session on a stopped rack must not destroy its only durable copy, since the disk may have
// no space for the next one.
Status retire_pool_snapshot(const PoolFile& file, const std::function<Status()>& mark_as_stale) {
  RACKPOOL_ASSIGN(directory, open_snapshot_directory(file));
  if (!directory) return {};
  // A pool without a snapshot must start on a failed disk too. The synchronisation is for a process
  // that was killed right after its removal.
  if (faccessat(directory->descriptor.get(), kSnapshotName, F_OK, 0) != 0 && errno == ENOENT) {
    fsync(directory->descriptor.get());
    return {};
  }
  if (is_retained(*directory) && mark_as_stale()) return {};
  const Status removal = remove_snapshot(*directory);
  return removal || mark_as_stale() ? Status{} : removal;
}

Status save_snapshot_of_file(const fs::path& path) {
  RACKPOOL_ASSIGN(writer, SnapshotWriter::open(path));
  return writer ? writer->save_snapshot() : Status{};
}

Status check_file_size_limit(const PoolFile& file) {
  RACKPOOL_ASSIGN(geometry, file.load_geometry());
  const std::uint64_t file_bytes = PoolFileLayout(geometry).file_bytes;
  rlimit limit{};
  if (getrlimit(RLIMIT_FSIZE, &limit) != 0 || limit.rlim_cur >= file_bytes) return {};
  return make_error(ErrorCode::io_error,
                    concatenate("RLIMIT_FSIZE is ", limit.rlim_cur, ", but pool file ",
                                file.get_path(), " has ", file_bytes, " bytes; raise the limit"));
}

Status copy_pool_file(const PoolFile& snapshot, const fs::path& path) {
  const auto copy = ProcessLocalDescriptor::open(path.parent_path(), O_RDWR | O_TMPFILE);
  if (!copy) return make_system_error(concatenate("cannot create pool file ", path));
  RACKPOOL_TRY(allocate_file(path, copy.get(), PoolFileLayout(snapshot.get_geometry()).file_bytes));
  RACKPOOL_TRY(copy_contents(snapshot, path, copy.get(), [] { return Result<bool>(true); }));
  return link_file(copy.get(), path);
}

}  // namespace rackpool
