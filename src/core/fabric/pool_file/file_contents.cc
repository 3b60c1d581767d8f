#include "core/fabric/pool_file/file_contents.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <vector>

#include "core/base/errors.h"
#include "core/base/page_population.h"

namespace rackpool {
namespace {

// Covers the address space up to `end_offset`. Parts that are zero do not count, so holes need not
// be read.
Result<std::uint64_t> compute_checksum(const PoolFile& file, PoolOffset end_offset) {
  constexpr std::uint64_t kPartBytes = 256 << 10;
  const PoolFileLayout layout(file.get_geometry());
  const std::uint64_t end = layout.get_position(end_offset);
  std::vector<std::uint64_t> words;
  std::uint64_t checksum = 0;
  for (std::uint64_t position = layout.address_space; position < end; position += kPartBytes) {
    const off_t data = lseek(file.get_descriptor(), static_cast<off_t>(position), SEEK_DATA);
    if (data > 0) position = data / kPartBytes * kPartBytes;
    if (position >= end) break;
    words.resize(std::min(kPartBytes, end - position) / kWordBytes);
    RACKPOOL_TRY(file.read_bytes(position, std::as_writable_bytes(std::span(words))));
    if (std::ranges::any_of(words, std::identity{}))
      checksum += XXH3_64bits_withSeed(words.data(), words.size() * kWordBytes, position);
  }
  return checksum | 1;
}

// Nodes may still store into the first `size` bytes, so those are not read and written back.
Status dirty_first_pages(const PoolFile& file, std::uint64_t size) {
  const ForkExclusionScope scope;
  void* const address =
      mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get_descriptor(), 0);
  const bool is_dirty =
      address != MAP_FAILED &&
      populate_pages({static_cast<std::byte*>(address), size}, MADV_POPULATE_WRITE);
  Status status =
      is_dirty ? Status{}
               : make_system_error(concatenate("cannot rewrite pool file ", file.get_path()));
  if (address != MAP_FAILED) munmap(address, size);
  return status;
}

}  // namespace

Result<std::uint64_t> compute_control_checksum(const PoolFile& file) {
  RACKPOOL_ASSIGN(geometry, file.load_geometry());
  RACKPOOL_ASSIGN(checksum, compute_checksum(file, geometry.get_segment_offset(SegmentId{0})));
  std::vector<std::uint64_t> permissions(geometry.segment_count);
  RACKPOOL_TRY(file.read_words(geometry.get_permission_offset(SegmentId{0}), permissions));
  std::vector<std::uint64_t> words;
  for (std::uint32_t id = 0; id < geometry.segment_count; ++id) {
    if (!Permission::decode(permissions[id]).holds_index()) continue;
    words.resize(geometry.get_segment_bytes() / kWordBytes);
    RACKPOOL_TRY(file.read_words(geometry.get_segment_offset(SegmentId{id}), words));
    checksum += XXH3_64bits_withSeed(words.data(), words.size() * kWordBytes, id) << 1;
  }
  return checksum;
}

Result<std::uint64_t> compute_pool_checksum(const PoolFile& file) {
  RACKPOOL_ASSIGN(geometry, file.load_geometry());
  return compute_checksum(file, geometry.get_end_offset());
}

Status rewrite_file(const PoolFile& file) {
  const std::uint64_t position = PoolFileLayout(file.get_geometry()).address_space;
  RACKPOOL_TRY(dirty_first_pages(file, position));
  constexpr off_t kPartBytes = 1 << 20;
  const auto seek = [&](off_t from, int whence) {
    return lseek(file.get_descriptor(), from, whence);
  };
  std::vector<std::byte> bytes;
  for (auto begin = static_cast<off_t>(position); (begin = seek(begin, SEEK_DATA)) >= 0;) {
    const off_t end = seek(begin, SEEK_HOLE);
    if (end < 0) break;
    for (; begin < end; begin += std::ssize(bytes)) {
      bytes.resize(std::min(kPartBytes, end - begin));
      RACKPOOL_TRY(file.read_bytes(begin, bytes));
      RACKPOOL_TRY(file.write_bytes(begin, bytes));
    }
  }
  if (errno == ENXIO) return {};
  return make_system_error(concatenate("cannot find the data of pool file ", file.get_path()));
}

// XFS refuses the call on a full file system even if it has nothing to allocate.
Status allocate_file(const std::filesystem::path& path, int descriptor, std::uint64_t size) {
  constexpr std::uint64_t kBlockBytes = 512;
  if (struct stat status = {};
      fstat(descriptor, &status) == 0 && status.st_blocks * kBlockBytes >= size) {
    return {};
  }
  while ((errno = posix_fallocate(descriptor, 0, static_cast<off_t>(size))) == EINTR) {
  }
  if (errno == 0) return {};
  const ErrorCode code = errno == ENOSPC || errno == EDQUOT ? ErrorCode::full : ErrorCode::io_error;
  return make_error(code, make_system_error(concatenate("cannot allocate the ", size,
                                                        " bytes of pool file ", path))
                              .value()
                              .message);
}

}  // namespace rackpool
