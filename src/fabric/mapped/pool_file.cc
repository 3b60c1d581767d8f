#include "fabric/mapped/pool_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <cstring>
#include <fstream>
#include <vector>

#include "base/errors.h"
#include "fabric/link.h"

namespace rackpool {
namespace {

constexpr std::uint64_t kHeaderBytes = 4096;
constexpr std::uint64_t kHugePageBytes = std::uint64_t{2} << 20;

// Lock ranges are names, not file contents. Byte `i` below kIncarnationMask stands for incarnation
// `i`, and byte kNamespaceLocks + `n` for the pid namespace with inode number `n`.
constexpr off_t kNamespaceLocks = off_t{1} << 40;
constexpr off_t kNamespaceLockCount = off_t{1} << 33;

bool try_lock_range(int descriptor, short type, off_t start, off_t length) {
  struct flock range = {.l_type = type, .l_whence = SEEK_SET, .l_start = start, .l_len = length};
  return fcntl(descriptor, F_OFD_SETLK, &range) == 0;
}

bool is_range_locked(int descriptor, off_t start, off_t length) {
  struct flock range = {.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = start, .l_len = length};
  return fcntl(descriptor, F_OFD_GETLK, &range) != 0 || range.l_type != F_UNLCK;
}

// The kernel's UUID as text. All zeros in a file that holds no unsynchronised write.
using BootId = std::array<char, 36>;

BootId get_current_boot_id() {
  BootId id{};
  std::ifstream("/proc/sys/kernel/random/boot_id").read(id.data(), id.size());
  return id;
}

BootId read_boot_id(int descriptor) {
  BootId id{};
  return pread(descriptor, &id, sizeof id, kBootIdOffset) == sizeof id ? id : BootId{};
}

bool write_boot_id(int descriptor, const BootId& id) {
  return pwrite(descriptor, &id, sizeof id, kBootIdOffset) == sizeof id &&
         fdatasync(descriptor) == 0;
}

std::uint64_t compute_checksum(const PoolHeader& header) {
  return XXH3_64bits(&header, offsetof(PoolHeader, checksum));
}

Status write_fill(int descriptor, const PoolFileLayout& layout, const WordFill& fill) {
  if (fill.bytes == 0) return {};
  const std::uint64_t begin = layout.address_space + to_integer(fill.offset);
  const std::string context = concatenate("cannot initialise ", fill.bytes, " bytes of the pool");
  // Some kernels choose a page's size by the call that allocates it, so whole ones come first.
  const std::uint64_t first_page = begin / kHugePageBytes * kHugePageBytes;
  const std::uint64_t end = std::min(round_up(begin + fill.bytes, kHugePageBytes), layout.trailer);
  errno = posix_fallocate(descriptor, static_cast<off_t>(first_page),
                          static_cast<off_t>(end - first_page));
  if (errno != 0) return make_system_error(context);
  std::vector<std::uint64_t> words(kHugePageBytes / kWordBytes);
  for (std::uint64_t position = 0; position < fill.bytes;) {
    for (std::size_t index = 0; index < words.size(); ++index) {
      words[index] = fill.get_word(fill.offset + position + index * kWordBytes);
    }
    const ssize_t size =
        pwrite(descriptor, words.data(), std::min(kHugePageBytes, fill.bytes - position),
               static_cast<off_t>(begin + position));
    if (size <= 0) return make_system_error(context);
    position += size;
  }
  return {};
}

// The header comes last, so that no other process opens a pool that is half formatted.
Status format_file(int descriptor, const Geometry& geometry, const WordFill& fill) {
  const PoolFileLayout layout(geometry);
  PoolHeader header{.geometry = geometry};
  header.checksum = compute_checksum(header);
  if (ftruncate(descriptor, static_cast<off_t>(layout.file_bytes)) != 0) {
    return make_system_error(
        concatenate("cannot size the pool file to ", layout.file_bytes, " bytes"));
  }
  RACKPOOL_TRY(write_fill(descriptor, layout, fill));
  for (const std::uint64_t offset : {layout.trailer, std::uint64_t{0}}) {
    if (pwrite(descriptor, &header, sizeof header, static_cast<off_t>(offset)) != sizeof header) {
      return make_system_error("cannot write the pool header");
    }
  }
  return {};
}

// Returns the cause for refusing the file, or an empty string.
std::string find_header_problem(int descriptor, std::uint64_t file_bytes, PoolHeader& header) {
  header.magic = 0;
  const ssize_t header_bytes = pread(descriptor, &header, sizeof header, 0);
  if (file_bytes == 0) return "is empty: it was truncated or its memory was lost";
  if (header.magic == 0 && header_bytes == sizeof header && header.checksum == 0) {
    return "has a zeroed header: its memory was lost, or it was never formatted";
  }
  if (header.magic != PoolHeader::kMagic) return "is not a RackPool pool (wrong magic number)";
  if (header_bytes != sizeof header) return "is truncated inside its header";
  if (header.format_version < kOldestPoolFormatVersion ||
      header.format_version > kPoolFormatVersion) {
    return concatenate("has format version ", header.format_version,
                       ", but this build reads versions ", kOldestPoolFormatVersion, " to ",
                       kPoolFormatVersion);
  }
  if (header.checksum != compute_checksum(header) || !validate_geometry(header.geometry)) {
    return "has a damaged header (wrong checksum or geometry)";
  }
  const PoolFileLayout layout(header.geometry);
  if (file_bytes < layout.file_bytes) {
    return concatenate("is truncated: it has ", file_bytes, " of ", layout.file_bytes, " bytes");
  }
  PoolHeader trailer;
  if (pread(descriptor, &trailer, sizeof trailer, static_cast<off_t>(layout.trailer)) !=
          sizeof trailer ||
      std::memcmp(&header, &trailer, sizeof header) != 0) {
    return "does not end with a copy of its header: part of its memory was lost";
  }
  if (const BootId id = read_boot_id(descriptor); id != BootId{} && id != get_current_boot_id()) {
    return "was in use when the machine restarted: part of its memory was lost";
  }
  return {};
}

}  // namespace

PoolFileLayout::PoolFileLayout(const Geometry& geometry)
    : fault_states(kHeaderBytes),
      line_queues(fault_states + geometry.port_count * sizeof(FaultState)),
      thread_tables(round_up(line_queues + sizeof(LineQueues), kHeaderBytes)),
      address_space(
          round_up(thread_tables + geometry.port_count * sizeof(ThreadTable), kHugePageBytes)),
      trailer(address_space + round_up(to_integer(geometry.get_end_offset()), kHeaderBytes)),
      file_bytes(trailer + kHeaderBytes) {}

Status validate_geometry(const Geometry& geometry) {
  // The last 4 KiB frame has no cache tag.
  constexpr std::uint64_t kMaxBytes = (std::uint64_t{1} << kOffsetBits) - 2 * kHeaderBytes;
  const bool is_valid =
      geometry.pool_id != 0 && geometry.port_count >= 1 && geometry.port_count <= kMaxNodeCount &&
      geometry.segment_shift >= 6 && geometry.segment_shift <= 31 && geometry.segment_count >= 1 &&
      geometry.segment_count < std::uint64_t{1} << 32 && geometry.control_bytes < kMaxBytes &&
      to_integer(geometry.get_end_offset()) <= kMaxBytes;
  if (is_valid) return {};
  return make_error(
      ErrorCode::invalid_argument,
      concatenate("invalid pool geometry: port_count ", geometry.port_count, " (1 to ",
                  kMaxNodeCount, "), segment_count ", geometry.segment_count, ", segment_shift ",
                  geometry.segment_shift, ", control_bytes ", geometry.control_bytes,
                  " (less than 16 TiB in total)"));
}

Status create_pool_file(const std::filesystem::path& path, const Geometry& geometry,
                        const WordFill& fill) {
  RACKPOOL_TRY(validate_geometry(geometry));
  const FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file) return make_system_error(concatenate("cannot create pool file ", path));
  Status status = format_file(file.get(), geometry, fill);
  if (!status) unlink(path.c_str());
  return status;
}

PoolFile::PoolFile(std::filesystem::path path, FileDescriptor descriptor, const Geometry& geometry)
    : path_(std::move(path)), descriptor_(std::move(descriptor)), geometry_(geometry) {}

Result<PoolFile> PoolFile::open(const std::filesystem::path& path) {
  FileDescriptor descriptor(::open(path.c_str(), O_RDWR | O_CLOEXEC));
  struct stat file_status = {};
  if (!descriptor || fstat(descriptor.get(), &file_status) != 0) {
    return make_system_error(concatenate("cannot open pool file ", path));
  }
  PoolHeader header;
  const std::string problem = find_header_problem(descriptor.get(), file_status.st_size, header);
  if (!problem.empty()) {
    return make_error(ErrorCode::corrupt, concatenate("pool file ", path, " ", problem));
  }
  return PoolFile(path, std::move(descriptor), header.geometry);
}

bool PoolFile::is_same_file(const PoolFile& other) const {
  struct stat own_status = {};
  struct stat other_status = {};
  return fstat(get_descriptor(), &own_status) == 0 &&
         fstat(other.get_descriptor(), &other_status) == 0 &&
         own_status.st_dev == other_status.st_dev && own_status.st_ino == other_status.st_ino &&
         geometry_.pool_id == other.geometry_.pool_id;
}

bool PoolFile::try_lock_incarnation(Incarnation incarnation) const {
  return try_lock_range(get_descriptor(), F_WRLCK, static_cast<off_t>(incarnation), 1);
}

bool PoolFile::is_incarnation_locked(Incarnation incarnation) const {
  return is_range_locked(get_descriptor(), static_cast<off_t>(incarnation), 1);
}

Status PoolFile::mark_in_use() const {
  const BootId id = get_current_boot_id();
  if (read_boot_id(get_descriptor()) == id || write_boot_id(get_descriptor(), id)) return {};
  return make_system_error(concatenate("cannot write to pool file ", path_));
}

Status PoolFile::mark_synchronised() const {
  if (fdatasync(get_descriptor()) == 0 && write_boot_id(get_descriptor(), {})) return {};
  return make_system_error(concatenate("cannot synchronise pool file ", path_));
}

Status PoolFile::lock_for_mapped_node() const {
  struct stat file_status = {};
  struct stat namespace_status = {};
  if (fstat(get_descriptor(), &file_status) != 0 ||
      stat("/proc/self/ns/pid", &namespace_status) != 0) {
    return make_system_error("cannot identify the pid namespace (/proc/self/ns/pid)");
  }
  if (file_status.st_uid != geteuid()) {
    return make_error(ErrorCode::access_denied,
                      concatenate("pool file ", path_, " belongs to user ", file_status.st_uid,
                                  ", whose nodes could not revoke a node of user ", geteuid()));
  }
  const off_t own = kNamespaceLocks + 1 + static_cast<std::uint32_t>(namespace_status.st_ino);
  if (!try_lock_range(get_descriptor(), F_RDLCK, own, 1)) {
    return make_error(ErrorCode::access_denied,
                      concatenate("pool file ", path_, " is served by a pool process"));
  }
  if (is_range_locked(get_descriptor(), kNamespaceLocks, own - kNamespaceLocks) ||
      is_range_locked(get_descriptor(), own + 1, kNamespaceLockCount)) {
    return make_error(ErrorCode::access_denied,
                      concatenate("pool file ", path_, " has nodes in another pid namespace, ",
                                  "which could not revoke this one"));
  }
  return mark_in_use();
}

Status PoolFile::lock_for_pool_process() const {
  if (try_lock_range(get_descriptor(), F_WRLCK, kNamespaceLocks, kNamespaceLockCount)) {
    return mark_in_use();
  }
  return make_error(
      ErrorCode::conflict,
      concatenate("pool file ", path_, " is in use by nodes or another pool process"));
}

}  // namespace rackpool
