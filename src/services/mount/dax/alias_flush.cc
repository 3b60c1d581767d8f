#include "services/mount/dax/alias_flush.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <climits>
#include <cstring>

#include "core/base/errors.h"
#include "services/image/format/erofs_format.h"
#include "services/mount/fuse/keeper.h"
#include "services/support/process.h"

namespace rackpool::mount {
namespace {

namespace erofs = image::erofs;
using erofs::kBlockBytes;

constexpr const char* kFileName = "p";
constexpr std::string_view kSuccessReport = "flushed";

// The start of the flush process's input. The ranges follow.
struct Request {
  std::uint64_t pool_id = 0;
  std::uint64_t file_bytes = 0;
  std::uint64_t range_count = 0;
  std::int64_t nice_increment = 0;
};

// The start of the image's first block. The file has all other blocks.
struct ImageMetadata {
  std::array<char, erofs::kSuperblockOffset> unused{};
  erofs::Superblock superblock;
  erofs::Inode root;
  erofs::DirectoryEntry entry;
  std::array<char, erofs::kInodeSlotBytes - sizeof entry> name{kFileName[0]};
  erofs::Inode file;
};

ImageMetadata make_metadata(std::uint64_t file_bytes) {
  return {
      .superblock = {.root_inode_number = offsetof(ImageMetadata, root) / erofs::kInodeSlotBytes,
                     .inode_count = 2,
                     .block_count = static_cast<std::uint32_t>(file_bytes / kBlockBytes + 1)},
      .root = {.format = erofs::InodeFormat::inline_tail,
               .mode = S_IFDIR | 0500,
               .size = sizeof(erofs::DirectoryEntry) + 1,
               .link_count = 2},
      .entry = {offsetof(ImageMetadata, file) / erofs::kInodeSlotBytes,
                sizeof(erofs::DirectoryEntry)},
      .file = {.mode = S_IFREG | 0400, .size = file_bytes, .first_block = 1, .link_count = 1}};
}

// The mount has no mount point, so the end of the process leaves none behind.
Result<FileDescriptor> open_image_file(const std::string& device_path) {
  const FileDescriptor context(::fsopen("erofs", FSOPEN_CLOEXEC));
  if (!context ||
      ::fsconfig(context.get(), FSCONFIG_SET_STRING, "source", device_path.c_str(), 0) != 0 ||
      ::fsconfig(context.get(), FSCONFIG_SET_STRING, "dax", "always", 0) != 0 ||
      ::fsconfig(context.get(), FSCONFIG_SET_FLAG, "ro", nullptr, 0) != 0 ||
      ::fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0) {
    return make_system_error("mount the fsdax device, which must start with the pool");
  }
  const FileDescriptor root(::fsmount(context.get(), FSMOUNT_CLOEXEC, MOUNT_ATTR_RDONLY));
  FileDescriptor file(::openat(root.get(), kFileName, O_RDONLY | O_CLOEXEC));
  struct statx status{};
  if (!file || ::statx(file.get(), "", AT_EMPTY_PATH, 0, &status) != 0)
    return make_system_error("open the pool on the fsdax device");
  // On a device without DAX, EROFS ignores the option.
  if ((status.stx_attributes & STATX_ATTR_DAX) == 0)
    return make_error(ErrorCode::invalid_argument, "the fsdax device does not support DAX");
  return file;
}

// The file has the device's first block, and then all blocks from the third on.
Status flush_requested_ranges(const FileDescriptor& file, int input) {
  Request request;
  if (::pread(input, &request, sizeof request, 0) != sizeof request)
    return make_system_error("read the flush request");
  std::ignore = ::nice(request.nice_increment);
  std::vector<DeviceExtent> ranges(request.range_count);
  const MutableBytes range_bytes = std::as_writable_bytes(std::span(ranges));
  if (::pread(input, range_bytes.data(), range_bytes.size(), sizeof request) !=
      std::ssize(range_bytes))
    return make_system_error("read the ranges to flush");
  auto* const mapping = static_cast<std::byte*>(
      ::mmap(nullptr, request.file_bytes, PROT_READ, MAP_SHARED, file.get(), 0));
  if (mapping == MAP_FAILED) return make_system_error("map the fsdax device");
  // A core dump would hold every tenant's bytes.
  ::madvise(mapping, request.file_bytes, MADV_DONTDUMP);
  native::invalidate_alias({mapping, kBlockBytes});
  if (std::memcmp(mapping + native::kPoolIdPosition, &request.pool_id, sizeof request.pool_id) != 0)
    return make_error(ErrorCode::invalid_argument, "the fsdax device holds another pool");
  for (const auto& [position, size] : ranges) {
    std::byte* const address = mapping + position - kBlockBytes;
    // One call instead of a fault for each page, and an error instead of SIGBUS.
    if (::madvise(address, size, MADV_POPULATE_READ) != 0)
      return make_system_error(concatenate("map position ", position, " of the fsdax device"));
    native::invalidate_alias({address, size});
  }
  return {};
}

}  // namespace

Status flush_alias(const DaxDevices& devices, std::span<const DeviceExtent> ranges,
                   bool is_background) {
  const native::DeviceDescription& pool = devices.pool;
  // The pool may have grown since it was described.
  std::uint64_t end_position = pool.end_position;
  for (const auto& [position, size] : ranges)
    end_position = std::max(end_position, position + size);
  const Request request{pool.pool_id, end_position - kBlockBytes, ranges.size(),
                        is_background ? 19 : 0};
  const ImageMetadata metadata = make_metadata(request.file_bytes);
  RACKPOOL_TRY(
      native::write_spare_page(devices.pool_device, std::as_bytes(std::span(&metadata, 1))));
  const std::array<DeviceExtent, 3> extents{
      {{pool.spare_page_position, kBlockBytes},
       {0, kBlockBytes},
       {std::uint64_t{2} * kBlockBytes, request.file_bytes - kBlockBytes}}};
  RACKPOOL_ASSIGN(device,
                  devices.mapper.create_device(kAliasDeviceName, devices.alias_device, extents));

  const FileDescriptor input(::memfd_create("rackpool-flush-request", MFD_CLOEXEC));
  std::array<int, 2> pipe_ends{};
  if (!input || ::write(input.get(), &request, sizeof request) != sizeof request ||
      ::write(input.get(), ranges.data(), ranges.size_bytes()) !=
          std::ssize(std::as_bytes(ranges)) ||
      ::pipe2(pipe_ends.data(), O_CLOEXEC) != 0) {
    return make_system_error("write the flush request");
  }
  const FileDescriptor output(pipe_ends[0]);
  RACKPOOL_TRY(run_process({get_keeper_program(), kFlushAliasArgument, device.path},
                           {input.get(), FileDescriptor(pipe_ends[1]).get()}));
  std::array<char, PIPE_BUF> report{};
  if (TEMP_FAILURE_RETRY(::read(output.get(), report.data(), report.size() - 1)) <= 0)
    return make_error(ErrorCode::io_error, "the flush process ended without a result");
  if (report.data() == kSuccessReport) return {};
  return make_error(ErrorCode::io_error, report.data());
}

void run_alias_flush(const std::string& device_path) {
  // Nobody waits for the child's exit.
  if (const pid_t pid = ::fork(); pid != 0) ::_exit(pid < 0 ? EXIT_FAILURE : EXIT_SUCCESS);
  const Result<FileDescriptor> file = open_image_file(device_path);
  const Status status = file.and_then([](const FileDescriptor& value) {
    return flush_requested_ranges(value, kFirstInheritedDescriptor);
  });
  const std::string_view report = status ? kSuccessReport : status.error().message;
  std::ignore = ::write(kFirstInheritedDescriptor + 1, report.data(), report.size());
  ::_exit(EXIT_SUCCESS);
}

}  // namespace rackpool::mount
