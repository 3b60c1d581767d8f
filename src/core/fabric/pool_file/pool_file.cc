#include "core/fabric/pool_file/pool_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <xxhash.h>

#include <cstring>
#include <vector>

#include "core/base/checked_optional.h"
#include "core/base/errors.h"
#include "core/base/runtime.h"
#include "core/fabric/pool_file/file_contents.h"
#include "core/fabric/pool_file/formatting_claim.h"
#include "core/fabric/pool_file/generation_record.h"

namespace rackpool {
namespace {

// A file or a DAX device.
struct Storage {
  int descriptor;
  std::uint64_t size = 0;
  std::optional<DaxDevice> device;

  [[nodiscard]] static Result<Storage> open(const std::filesystem::path& path, int descriptor) {
    struct stat status = {};
    if (descriptor < 0 || fstat(descriptor, &status) != 0) {
      return make_system_error(concatenate("cannot open pool file ", path));
    }
    if (!S_ISCHR(status.st_mode))
      return Storage{descriptor, static_cast<std::uint64_t>(status.st_size)};
    RACKPOOL_ASSIGN(device, DaxDevice::open(path, descriptor));
    return Storage{descriptor, device.get_size(), device};
  }
  // A file that ends inside the header fills a part of it.
  [[nodiscard]] bool read_header(std::uint64_t position, PoolHeader& header) const {
    return device ? device->read_bytes(position, std::as_writable_bytes(std::span(&header, 1)))
                  : pread(descriptor, &header, sizeof header, static_cast<off_t>(position)) ==
                        sizeof header;
  }
  [[nodiscard]] bool write_bytes(std::uint64_t position, Bytes bytes) const {
    return device ? device->write_bytes(position, bytes)
                  : pwrite(descriptor, bytes.data(), bytes.size(), static_cast<off_t>(position)) ==
                        std::ssize(bytes);
  }
};

tl::unexpected<Error> make_read_only_error(const std::filesystem::path& path) {
  return make_error(ErrorCode::io_error,
                    concatenate("cannot open pool file ", path,
                                ": Read-only file system. No write reaches its disk, so run "
                                "'rackpool export' before the machine restarts"));
}

// The magic number is 0 if `path` cannot be read.
PoolHeader read_unchecked_header(const std::filesystem::path& path) {
  PoolHeader header{.magic = 0};
  const auto file = ProcessLocalDescriptor::open(path, O_RDONLY);
  if (const Result<Storage> storage = Storage::open(path, file.get()))
    std::ignore = storage->read_header(0, header);
  return header;
}

std::uint64_t compute_checksum(const PoolHeader& header) {
  return XXH3_64bits(&header, offsetof(PoolHeader, checksum));
}

// Writes `get_word(position)` to each word of a range of the file.
template <typename WordSource>
Status write_words(const Storage& storage, std::uint64_t begin, std::uint64_t size,
                   WordSource get_word) {
  std::vector<std::uint64_t> words;
  for (std::uint64_t position = 0; position < size; position += kHugePageBytes) {
    words.resize(std::min(kHugePageBytes, size - position) / kWordBytes);
    for (std::size_t index = 0; index < words.size(); ++index) {
      words[index] = get_word(position + index * kWordBytes);
    }
    if (!storage.write_bytes(begin + position, std::as_bytes(std::span(words)))) {
      return make_system_error(concatenate("cannot initialise ", size, " bytes of the pool"));
    }
  }
  return {};
}

Status size_file(const std::filesystem::path& path, int descriptor, std::uint64_t file_bytes,
                 bool is_sparse) {
  if (ftruncate(descriptor, static_cast<off_t>(file_bytes)) != 0)
    return make_system_error(concatenate("cannot size the pool file to ", file_bytes, " bytes"));
  return is_sparse ? Status{} : allocate_file(path, descriptor, file_bytes);
}

// Zeroes all before the segments, if the device is large enough and does not start with data.
Status clear_device(const std::filesystem::path& path, const Storage& storage,
                    const Geometry& geometry, const FormattingClaim& claim) {
  const PoolFileLayout layout(geometry);
  // Wide enough for the superblock of any file system.
  std::vector<std::byte> start(kHugePageBytes);
  if (!get_checked(storage.device).read_bytes(0, start))
    return make_system_error(concatenate("cannot map ", path));
  const bool is_resumed =
      claim.is_held() && std::memcmp(start.data(), &PoolHeader::kMagic, kWordBytes) != 0;
  if (!is_resumed && start != std::vector<std::byte>(start.size())) {
    return make_error(ErrorCode::conflict,
                      concatenate(path, " holds data; zero its first 2 MiB to give it up"));
  }
  if (storage.size < layout.file_bytes) {
    return make_error(ErrorCode::full, concatenate("the pool needs ", layout.file_bytes,
                                                   " bytes, but ", path, " has ", storage.size));
  }
  if (geometry.get_segment_bytes() < get_checked(storage.device).get_page_bytes()) {
    return make_error(
        ErrorCode::invalid_argument,
        concatenate("segment_bytes is ", geometry.get_segment_bytes(), ", but ", path,
                    " has an alignment of ", get_checked(storage.device).get_page_bytes()));
  }
  if (!is_resumed && !claim.try_acquire())
    return make_error(ErrorCode::conflict, concatenate("another process is formatting ", path));
  return write_words(
      storage, kHeaderPageBytes,
      layout.get_position(geometry.get_segment_offset(SegmentId{0})) - kHeaderPageBytes,
      [](std::uint64_t) { return std::uint64_t{0}; });
}

Status write_headers(const Storage& storage, PoolHeader header) {
  header.checksum = compute_checksum(header);
  for (const std::uint64_t position : {PoolFileLayout(header.geometry).trailer, std::uint64_t{0}}) {
    if (!storage.write_bytes(position, std::as_bytes(std::span(&header, 1)))) {
      return make_system_error("cannot write the pool header");
    }
  }
  return {};
}

Status write_superblocks(const Storage& storage, const Geometry& geometry, Superblock superblock) {
  superblock.pool_id = geometry.pool_id;
  superblock = superblock.with_checksum();
  for (const std::uint64_t position : {PoolFileLayout(geometry).trailer, std::uint64_t{0}}) {
    if (!storage.write_bytes(position + kSuperblockOffset,
                             std::as_bytes(std::span(&superblock, 1))))
      return make_system_error("cannot write the pool's superblock");
  }
  return {};
}

// For a pool that may be copied before any session, or that no session changes the superblock of.
Superblock make_instance_superblock() {
  return {.instance_id = get_system_runtime().get_random() | 1,
          .token_bound = read_token_floor(geteuid())};
}

Status write_fills(const Storage& storage, const Geometry& geometry,
                   std::span<const WordFill> fills) {
  for (const WordFill& fill : fills) {
    RACKPOOL_TRY(
        write_words(storage, PoolFileLayout(geometry).get_position(fill.offset), fill.bytes,
                    [&](std::uint64_t position) { return fill.get_word(fill.offset + position); }));
  }
  return write_words(storage,
                     PoolFileLayout(geometry).get_position(get_port_canary_offset(geometry)),
                     kWordBytes, [](std::uint64_t) { return kPortCanary; });
}

// The header is last, so that no other process opens a pool that is half formatted.
Status format_storage(const Storage& storage, const Geometry& geometry,
                      std::span<const WordFill> fills, const Superblock& superblock) {
  RACKPOOL_TRY(write_fills(storage, geometry, fills));
  RACKPOOL_TRY(write_superblocks(storage, geometry, superblock));
  return write_headers(storage, {.geometry = geometry});
}

// Returns a new name beside `path`, and deletes the files that interrupted creations of `path` have
// left under such names. A concurrent creation then fails, as one of the two must.
std::filesystem::path prepare_temporary_path(const std::filesystem::path& path) {
  const std::string prefix = path.filename().native() + ".rackpool-new-";
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path.parent_path() / ".", error), end;
       entry != end; entry.increment(error)) {
    if (entry->path().filename().native().starts_with(prefix)) unlink(entry->path().c_str());
  }
  return path.parent_path() / concatenate(prefix, std::hex, get_system_runtime().get_random());
}

// As `link_file`, for a file that has `temporary_path`. That name may remain.
Status link_named_file(int descriptor, const std::filesystem::path& temporary_path,
                       const std::filesystem::path& path) {
  if (fdatasync(descriptor) == 0) {
    if (link(temporary_path.c_str(), path.c_str()) == 0) return {};
    // Without hard links, an empty file keeps the rename from replacing another pool.
    if (errno != EEXIST && errno != ENOENT &&
        ProcessLocalDescriptor::open(path, O_RDWR | O_CREAT | O_EXCL) &&
        rename(temporary_path.c_str(), path.c_str()) == 0) {
      return {};
    }
  }
  return make_system_error(concatenate("cannot create pool file ", path));
}

// Returns the cause for refusing the file, or an empty string.
std::string find_header_problem(const Storage& storage, PoolHeader& header) {
  const std::uint64_t file_bytes = storage.size;
  header.magic = 0;
  const bool is_header_whole = storage.read_header(0, header);
  if (file_bytes == 0) return "is empty: it was truncated or its memory was lost";
  if (header.magic == 0 && is_header_whole && header.checksum == 0) {
    return concatenate("has a zeroed header: its memory was lost, or it was never formatted",
                       storage.device ? " completely. Run 'rackpool down' on every host, and then "
                                        "'rackpool format' on one"
                                      : "");
  }
  if (header.magic != PoolHeader::kMagic) return "is not a RackPool pool (wrong magic number)";
  if (!is_header_whole) return "is truncated inside its header";
  if (header.format_version != kPoolFormatVersion) {
    return concatenate("has format version ", header.format_version,
                       ", but this build reads version ", kPoolFormatVersion);
  }
  if (header.checksum != compute_checksum(header) || !validate_geometry(header.geometry)) {
    return "has a damaged header (wrong checksum or geometry)";
  }
  header.geometry = apply_growth(header.geometry, header.grown_segment_count_word);
  const PoolFileLayout layout(header.geometry);
  // The file may have grown between the reads of its size and of its header.
  if (file_bytes < layout.file_bytes &&
      (storage.device ||
       std::cmp_less(lseek(storage.descriptor, 0, SEEK_END), layout.file_bytes))) {
    return concatenate("is truncated: it has ", file_bytes, " of ", layout.file_bytes, " bytes");
  }
  return {};
}

template <typename Transfer, typename Byte>
Status transfer_bytes(Transfer transfer, const PoolFile& file, std::uint64_t position,
                      std::span<Byte> bytes) {
  for (ssize_t size = 0; !bytes.empty(); position += size, bytes = bytes.subspan(size)) {
    size = TEMP_FAILURE_RETRY(
        transfer(file.get_descriptor(), bytes.data(), bytes.size(), static_cast<off_t>(position)));
    if (size == 0) return make_pool_file_error(file.get_path(), "is truncated");
    if (size < 0) {
      return make_system_error(
          concatenate("cannot access offset ", position, " of pool file ", file.get_path()));
    }
  }
  return {};
}

}  // namespace

tl::unexpected<Error> make_pool_file_error(const std::filesystem::path& path,
                                           std::string_view problem) {
  return make_error(ErrorCode::corrupt, concatenate("pool file ", path, " ", problem));
}

tl::unexpected<Error> make_restorable_error(const std::filesystem::path& path,
                                            std::string_view problem) {
  return make_pool_file_error(
      path, concatenate(problem, "; 'rackpool restore' accepts its contents as a new pool"));
}

Status link_file(int descriptor, const std::filesystem::path& path) {
  if (fdatasync(descriptor) == 0 &&
      linkat(AT_FDCWD, ("/proc/thread-self/fd/" + std::to_string(descriptor)).c_str(), AT_FDCWD,
             path.c_str(), AT_SYMLINK_FOLLOW) == 0) {
    return {};
  }
  return make_system_error(concatenate("cannot create pool file ", path));
}

Status create_pool_file(const std::filesystem::path& path, const Geometry& geometry,
                        std::span<const WordFill> fills, bool is_sparse) {
  RACKPOOL_TRY(validate_geometry(geometry));
  if (std::error_code error; geometry.is_native != 0 && is_character_file(path, error)) {
    const auto device = ProcessLocalDescriptor::open(path, O_RDWR);
    RACKPOOL_ASSIGN(storage, Storage::open(path, device.get()));
    RACKPOOL_ASSIGN(claim, FormattingClaim::open(path, get_checked(storage.device), device.get()));
    RACKPOOL_TRY(clear_device(path, storage, geometry, claim));
    return format_storage(storage, geometry, fills, make_instance_superblock()).map([&] {
      claim.release();
    });
  }
  // A killed process leaves nothing of an unnamed file. Some file systems, such as NFS, have none.
  auto file = ProcessLocalDescriptor::open(path.parent_path() / ".", O_RDWR | O_TMPFILE);
  const bool is_named = !file && errno == EOPNOTSUPP;
  const std::filesystem::path temporary_path = is_named ? prepare_temporary_path(path) : "";
  if (is_named) file = ProcessLocalDescriptor::open(temporary_path, O_RDWR | O_CREAT | O_EXCL);
  if (!file) return make_system_error(concatenate("cannot create pool file ", path));
  Status status =
      size_file(path, file.get(), PoolFileLayout(geometry).file_bytes, is_sparse).and_then([&] {
        return format_storage({file.get()}, geometry, fills, {.is_sparse = is_sparse ? 1U : 0U});
      });
  if (status) {
    status =
        is_named ? link_named_file(file.get(), temporary_path, path) : link_file(file.get(), path);
  }
  // NFS would rename a file that is unlinked while it is open.
  file = {};
  if (is_named) unlink(temporary_path.c_str());
  return status;
}

Status overwrite_pool_file(const std::filesystem::path& path, int descriptor,
                           const Geometry& geometry, std::span<const WordFill> fills,
                           bool needs_restore) {
  RACKPOOL_TRY(validate_geometry(geometry));
  RACKPOOL_ASSIGN(storage, Storage::open(path, descriptor));
  const PoolFileLayout layout(geometry);
  const auto zero_range = [&](std::uint64_t begin, std::uint64_t end) {
    return write_words(storage, begin, end - begin, [](std::uint64_t) { return std::uint64_t{0}; });
  };
  RACKPOOL_TRY(zero_range(offsetof(PoolHeader, geometry), kMigrationClaimPosition));
  RACKPOOL_TRY(
      zero_range(kHeaderPageBytes, layout.get_position(geometry.get_segment_offset(SegmentId{0}))));
  RACKPOOL_TRY(zero_range(layout.trailer, layout.trailer + kHeaderPageBytes));
  RACKPOOL_TRY(write_fills(storage, geometry, fills));
  Superblock superblock = make_instance_superblock();
  if (needs_restore) superblock.state = PoolFileState::restoring;
  RACKPOOL_TRY(write_superblocks(storage, geometry, superblock));
  PoolHeader header{.geometry = geometry};
  header.checksum = compute_checksum(header);
  const Bytes bytes = std::as_bytes(std::span(&header, 1));
  constexpr std::size_t kPrefixBytes = offsetof(PoolHeader, geometry);
  const auto synchronise = [&] { return storage.device || fdatasync(descriptor) == 0; };
  if (storage.write_bytes(layout.trailer, bytes) &&
      storage.write_bytes(kPrefixBytes, bytes.subspan(kPrefixBytes)) && synchronise() &&
      storage.write_bytes(0, bytes.first(kPrefixBytes)) && synchronise()) {
    return {};
  }
  return make_system_error(concatenate("cannot write the header of pool file ", path));
}

PoolFile::PoolFile(std::filesystem::path path, ProcessLocalDescriptor descriptor,
                   const std::optional<DaxDevice>& device, const Geometry& geometry)
    : LockableFile(std::move(path), std::move(descriptor)), device_(device), geometry_(geometry) {}

bool PoolFile::has_magic_number(const std::filesystem::path& path) {
  return read_unchecked_header(path).magic == PoolHeader::kMagic;
}

Status PoolFile::check_file_system(const std::filesystem::path& path) {
  const auto descriptor = ProcessLocalDescriptor::open(path, O_RDWR);
  return descriptor || errno != EROFS ? Status() : make_read_only_error(path);
}

Result<PoolFile> PoolFile::open_unverified(const std::filesystem::path& path) {
  auto descriptor = ProcessLocalDescriptor::open(path, O_RDWR);
  if (!descriptor && errno == EROFS) return make_read_only_error(path);
  return read_header(path, std::move(descriptor));
}

Result<PoolFile> PoolFile::open_read_only(const std::filesystem::path& path) {
  RACKPOOL_ASSIGN(file, read_header(path, ProcessLocalDescriptor::open(path, O_RDONLY)));
  RACKPOOL_TRY(file.verify_state());
  return std::move(file);
}

Result<PoolFile> PoolFile::read_header(const std::filesystem::path& path,
                                       ProcessLocalDescriptor descriptor) {
  RACKPOOL_ASSIGN(storage, Storage::open(path, descriptor.get()));
  PoolHeader header;
  const std::string problem = find_header_problem(storage, header);
  if (!problem.empty()) return make_pool_file_error(path, problem);
  return PoolFile(path, std::move(descriptor), storage.device, header.geometry);
}

Result<PoolFile> PoolFile::open(const std::filesystem::path& path) {
  RACKPOOL_ASSIGN(file, open_unverified(path));
  RACKPOOL_TRY(file.verify_state());
  return std::move(file);
}

Status PoolFile::verify_trailer() const {
  const Storage storage{.descriptor = get_descriptor(), .device = device_};
  // The copy is the newer of the two if `set_pool_id` was interrupted.
  PoolHeader trailer;
  for (Geometry geometry = geometry_;
       !storage.read_header(PoolFileLayout(geometry).trailer, trailer) ||
       trailer.checksum != compute_checksum(trailer) ||
       trailer.geometry.pool_id != geometry_.pool_id;) {
    const Geometry latest = load_geometry().value_or(geometry);
    if (std::exchange(geometry, latest).segment_count >= latest.segment_count) {
      return make_pool_file_error(
          path_, "does not end with a copy of its header: part of its memory was lost");
    }
  }
  if (!device_ || geometry_.is_native != 0) return {};
  return make_pool_file_error(path_, "is a DAX device with a pool that is not native");
}

Status PoolFile::read_bytes(std::uint64_t position, MutableBytes output) const {
  if (!device_) return transfer_bytes(::pread, *this, position, output);
  if (device_->read_bytes(position, output)) return {};
  return make_system_error(concatenate("cannot map ", path_));
}

Status PoolFile::write_bytes(std::uint64_t position, Bytes bytes) const {
  return transfer_bytes(::pwrite, *this, position, bytes);
}

Status PoolFile::read_words(PoolOffset offset, std::span<std::uint64_t> words) const {
  return read_bytes(PoolFileLayout(geometry_).get_position(offset), std::as_writable_bytes(words));
}

Status PoolFile::write_words(PoolOffset offset, std::span<const std::uint64_t> words) const {
  return write_bytes(PoolFileLayout(geometry_).get_position(offset), std::as_bytes(words));
}

bool PoolFile::is_same_file(const PoolFile& other) const {
  struct stat own_status = {};
  struct stat other_status = {};
  return fstat(get_descriptor(), &own_status) == 0 &&
         fstat(other.get_descriptor(), &other_status) == 0 &&
         own_status.st_dev == other_status.st_dev && own_status.st_ino == other_status.st_ino &&
         geometry_.pool_id == other.geometry_.pool_id;
}

bool PoolFile::is_replaced() const {
  struct stat opened = {};
  struct stat current = {};
  return !device_ && fstat(get_descriptor(), &opened) == 0 && stat(path_.c_str(), &current) == 0 &&
         (opened.st_dev != current.st_dev || opened.st_ino != current.st_ino);
}

bool PoolFile::is_in_memory() const {
  struct statfs file_system = {};
  return !device_ && fstatfs(get_descriptor(), &file_system) == 0 &&
         file_system.f_type == TMPFS_MAGIC;
}

// /proc/self has no descriptors after the main thread's exit.
std::filesystem::path PoolFile::get_real_path() const {
  constexpr std::string_view kDeletedSuffix = " (deleted)";
  std::error_code error;
  std::string path = read_symlink(
      std::filesystem::path(concatenate("/proc/thread-self/fd/", get_descriptor())), error);
  if (path.ends_with(kDeletedSuffix) && !std::filesystem::exists(path, error))
    path.resize(path.size() - kDeletedSuffix.size());
  return path;
}

Result<Geometry> PoolFile::load_geometry() const {
  std::uint64_t word = 0;
  RACKPOOL_TRY(read_bytes(offsetof(PoolHeader, grown_segment_count_word),
                          std::as_writable_bytes(std::span(&word, 1))));
  return apply_growth(geometry_, word);
}

Status PoolFile::commit_segment_count(std::uint64_t segment_count) const {
  RACKPOOL_ASSIGN(geometry, load_geometry());
  std::array<std::byte, kHeaderPageBytes> trailer{};
  RACKPOOL_TRY(read_bytes(PoolFileLayout(geometry).trailer, trailer));
  // Unlike `synchronise`, these writes wait for no other page of the pool.
  const auto file = ProcessLocalDescriptor::open(
      concatenate("/proc/thread-self/fd/", get_descriptor()), O_RDWR | O_DSYNC);
  RACKPOOL_ASSIGN(storage, Storage::open(path_, file.get()));
  const std::uint64_t word = encode_size_word(SizeWord::segment_count, segment_count);
  if (storage.write_bytes(PoolFileLayout(geometry.with_segment_count(segment_count)).trailer,
                          trailer) &&
      storage.write_bytes(offsetof(PoolHeader, grown_segment_count_word),
                          std::as_bytes(std::span(&word, 1)))) {
    return {};
  }
  return make_system_error(concatenate("cannot write the header of pool file ", path_));
}

Status PoolFile::set_pool_id(std::uint64_t pool_id) {
  geometry_.pool_id = pool_id;
  RACKPOOL_TRY(synchronise());
  RACKPOOL_TRY(write_headers({get_descriptor()}, {.geometry = geometry_}));
  return synchronise();
}

}  // namespace rackpool
