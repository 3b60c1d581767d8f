#include "core/pool/stored_pool.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <cstring>

#include "core/base/errors.h"
#include "core/base/runtime.h"
#include "core/fabric/pool_file/pool_file.h"
#include "core/fabric/pool_file/progress_witness.h"
#include "core/index/slot.h"
#include "core/pool/exited_nodes.h"
#include "core/pool/pool_migration.h"

namespace rackpool {
namespace {

// A tentative slot counts, because an atomic publish is saved before its slots are committed.
Status check_has_no_values(const PoolFile& file) {
  constexpr std::uint64_t kPartBytes = 256 << 10;
  RACKPOOL_ASSIGN(layout, Layout::parse(file.get_geometry()));
  const auto is_value_slot = [](std::uint64_t word) {
    return !Slot(word).is_empty() && Slot(word).get_kind() == ObjectKind::value;
  };
  const std::uint64_t index_bytes = layout.index.bucket_count * kLineBytes;
  for (std::uint64_t position = 0; position < index_bytes; position += kPartBytes) {
    std::vector<std::uint64_t> words(std::min(kPartBytes, index_bytes - position) / kWordBytes);
    RACKPOOL_TRY(file.read_words(layout.index.offset + position, words));
    if (std::ranges::any_of(words, is_value_slot)) {
      return make_error(ErrorCode::conflict,
                        concatenate("pool file ", file.get_path(), " holds saved values"));
    }
  }
  return {};
}

// `open_migrated_file` waits for the `flock`. The kernel may release the locks of a process tens of
// milliseconds after its exit.
Status lock_for_move(const PoolFile& file) {
  RACKPOOL_TRY(wait_for_exited_nodes(file));
  Runtime& runtime = get_system_runtime();
  const TimePoint deadline = runtime.get_time() + std::chrono::milliseconds(500);
  while (::flock(file.get_descriptor(), LOCK_EX | LOCK_NB) != 0 || !file.lock_exclusively()) {
    ::flock(file.get_descriptor(), LOCK_UN);
    if (runtime.get_time() >= deadline)
      return make_error(ErrorCode::conflict,
                        concatenate("pool file ", file.get_path(), " is in use"));
    runtime.sleep_for(std::chrono::milliseconds(5));
  }
  return {};
}

// Zeros in the segments become holes. It writes without a PoolFile, which would record a write
// error for the pool's id, and so for the original too.
Status copy_pool_file(const PoolFile& file, const std::filesystem::path& destination) {
  constexpr std::uint64_t kPartBytes = 256 << 10;
  const auto make_write_error = [&] {
    return make_system_error(concatenate("cannot write ", destination));
  };
  const PoolFileLayout layout(file.get_geometry());
  const std::uint64_t segments_position =
      layout.get_position(file.get_geometry().get_segment_offset(SegmentId{0}));
  const auto copy = ProcessLocalDescriptor::open(destination, O_WRONLY | O_CREAT | O_EXCL);
  if (!copy || ::ftruncate(copy.get(), static_cast<off_t>(layout.file_bytes)) != 0)
    return make_write_error();
  const std::vector<std::byte> zeros(kPartBytes);
  std::vector<std::byte> bytes;
  for (std::uint64_t position = 0; position < layout.file_bytes; position += kPartBytes) {
    bytes.resize(std::min(kPartBytes, layout.file_bytes - position));
    RACKPOOL_TRY(file.read_bytes(position, bytes));
    if (position >= segments_position && std::memcmp(bytes.data(), zeros.data(), bytes.size()) == 0)
      continue;
    for (std::size_t offset = 0; offset < bytes.size();) {
      const ssize_t size =
          TEMP_FAILURE_RETRY(::pwrite(copy.get(), &bytes[offset], bytes.size() - offset,
                                      static_cast<off_t>(position + offset)));
      if (size <= 0) return make_write_error();
      offset += size;
    }
  }
  if (::fsync(copy.get()) == 0) return {};
  return make_write_error();
}

}  // namespace

bool has_pool_header(const std::filesystem::path& path) { return PoolFile::has_magic_number(path); }

Result<std::uint64_t> read_pool_id(const std::filesystem::path& path) {
  RACKPOOL_ASSIGN(file, PoolFile::open_unverified(path));
  return file.get_geometry().pool_id;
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

Status remove_unused_pool(const std::filesystem::path& path,
                          const std::function<Status()>& remove_file) {
  RACKPOOL_ASSIGN(file, PoolFile::open_unverified(path));
  RACKPOOL_TRY(wait_for_exited_nodes(file));
  RACKPOOL_TRY(file.lock_exclusively());
  RACKPOOL_TRY(check_has_no_values(file));
  ProgressWitness::remove_durable_witness(file);
  RACKPOOL_TRY(remove_file());
  // A node that has already opened the file could attach to it once the lock is released.
  if (::ftruncate(file.get_descriptor(), 0) == 0) return {};
  return make_system_error(concatenate("cannot truncate pool file ", path));
}

Status move_unused_pool(const std::filesystem::path& path, const std::filesystem::path& destination,
                        const std::function<Status()>& publish_copy) {
  RACKPOOL_ASSIGN(file, PoolFile::open(path));
  RACKPOOL_TRY(lock_for_move(file));
  RACKPOOL_TRY(file.verify_checksum());
  // Unlike its copy, a file in memory is accepted with an outdated checksum.
  if (struct statfs file_system = {};
      ::fstatfs(file.get_descriptor(), &file_system) == 0 && file_system.f_type == TMPFS_MAGIC) {
    RACKPOOL_TRY(file.mark_synchronised());
  }
  RACKPOOL_TRY(copy_pool_file(file, destination));
  RACKPOOL_TRY(open_migrated_file(destination));
  RACKPOOL_TRY(publish_copy());
  // Another hard link may be a backup.
  if (struct stat status = {}; ::fstat(file.get_descriptor(), &status) == 0 && status.st_nlink > 1)
    return {};
  // An earlier release's node that has opened the file could attach once the lock is released.
  if (::ftruncate(file.get_descriptor(), 0) == 0) return {};
  return make_system_error(concatenate("cannot truncate pool file ", path));
}

}  // namespace rackpool
