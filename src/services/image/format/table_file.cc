#include "services/image/format/table_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <xxhash.h>

#include <algorithm>
#include <cstring>
#include <semaphore>

#include "core/base/errors.h"
#include "services/image/format/limits.h"

namespace rackpool::image {
namespace {

constexpr std::size_t kSectionAlignment = 8;

std::uint64_t count_padding_bytes(std::uint64_t size) { return -size % kSectionAlignment; }

// A process has 65,530 mappings by default (vm.max_map_count). Tables are mapped, so that the
// kernel can reclaim their memory, only if they are large and only up to a fixed count.
constexpr std::size_t kMinMappedTableBytes = 128 << 10;
constexpr std::ptrdiff_t kMaxMappedTableCount = 8192;
constexpr std::size_t kMaxPrivateCopyBytes = 256 << 20;

std::counting_semaphore<> mapping_permits(kMaxMappedTableCount);
std::atomic<std::size_t> private_copy_bytes{0};

struct alignas(4096) DirectReadBuffer {
  std::array<std::byte, 256 << 10> bytes;
};

using TableBytes = std::shared_ptr<const std::byte[]>;

Result<TableBytes> copy_file(int descriptor, std::size_t size) {
  auto bytes = std::make_unique_for_overwrite<std::byte[]>(size);
  for (std::size_t offset = 0; offset < size;) {
    const ssize_t count = ::pread(descriptor, &bytes[offset], size - offset, offset);
    if (count < 0) return make_system_error("cannot read a table file");
    if (count == 0) return make_error(ErrorCode::corrupt, "a table is truncated");
    offset += count;
  }
  return TableBytes(std::move(bytes));
}

}  // namespace

Result<FileDescriptor> create_unnamed_file(const std::filesystem::path& directory) {
  std::string path = directory / "unnamed.XXXXXX";
  FileDescriptor file(::mkostemp(path.data(), O_CLOEXEC));
  if (!file) return make_system_error(concatenate("cannot create a file in ", directory));
  ::unlink(path.c_str());
  return file;
}

Status write_at_offset(int descriptor, std::uint64_t offset, Bytes bytes) {
  while (!bytes.empty()) {
    const ssize_t size = ::pwrite(descriptor, bytes.data(), bytes.size(), offset);
    if (size < 0 && errno == EINTR) continue;
    if (size < 0) return make_system_error("cannot write to the node's image directory");
    bytes = bytes.subspan(size);
    offset += size;
  }
  return {};
}

TableWriter::TableWriter(int descriptor)
    : descriptor_(descriptor),
      checksum_(XXH3_createState(), [](XXH3_state_t* state) { XXH3_freeState(state); }) {
  if (!checksum_) throw std::bad_alloc();
  XXH3_64bits_reset(checksum_.get());
}

Status TableWriter::append_to_section(std::size_t section, Bytes bytes) {
  RACKPOOL_ASSERT(section >= section_);
  if (std::exchange(section_, section) != section) RACKPOOL_TRY(append_padding());
  footer_.section_bytes.at(section) += bytes.size();
  return append_bytes(bytes);
}

Status TableWriter::append_bytes(Bytes bytes) {
  XXH3_64bits_update(checksum_.get(), bytes.data(), bytes.size());
  return write_at_offset(descriptor_, std::exchange(size_, size_ + bytes.size()), bytes);
}

Status TableWriter::append_padding() {
  static constexpr std::array<std::byte, kSectionAlignment> kZeros{};
  return append_bytes(std::span(kZeros).first(count_padding_bytes(size_)));
}

Status TableWriter::finish() {
  RACKPOOL_TRY(append_padding());
  RACKPOOL_TRY(append_bytes(std::as_bytes(std::span(footer_.section_bytes))));
  footer_.checksum = XXH3_64bits_digest(checksum_.get());
  return append_bytes(std::as_bytes(std::span(&footer_.checksum, 1)));
}

Result<TableSections> TableSections::parse(Bytes table) {
  const auto report_error = [&] {
    return make_error(ErrorCode::corrupt, concatenate("the footer of a table of ", table.size(),
                                                      " bytes does not match its size"));
  };
  TableFooter footer;
  if (table.size() < sizeof footer || table.size() % kSectionAlignment != 0) return report_error();
  std::memcpy(&footer, table.last(sizeof footer).data(), sizeof footer);
  Bytes remaining = table.first(table.size() - sizeof footer);
  TableSections result;
  for (std::size_t index = 0; index < result.sections_.size(); ++index) {
    const std::uint64_t size = footer.section_bytes[index];
    if (size > remaining.size()) return report_error();
    result.sections_[index] = remaining.first(size);
    remaining = remaining.subspan(size + count_padding_bytes(size));
  }
  if (!remaining.empty()) return report_error();
  return result;
}

std::shared_ptr<TableMapping> TableMapping::create(int descriptor, std::size_t size) {
  struct stat status{};
  struct statfs file_system{};
  if (::fstat(descriptor, &status) != 0 || ::fstatfs(descriptor, &file_system) != 0) return nullptr;
  auto mapping = std::make_shared<TableMapping>();
  if (!mapping_permits.try_acquire()) return nullptr;
  void* address = ::mmap(nullptr, size, PROT_READ, MAP_PRIVATE | MAP_POPULATE, descriptor, 0);
  if (address == MAP_FAILED) {
    mapping_permits.release();
    return nullptr;
  }
  mapping->bytes_ = {static_cast<std::byte*>(address), size};
  mapping->file_id_ = {status.st_dev, status.st_ino};
  if (file_system.f_type == TMPFS_MAGIC) return mapping;
  if (private_copy_bytes + size > kMaxPrivateCopyBytes &&
      mapping->compare_with_disk(concatenate("/proc/self/fd/", descriptor))) {
    return mapping;
  }
  private_copy_bytes += size;
  mapping->has_private_copy_ = true;
  // A write fault copies each page.
  const bool is_copied = ::mprotect(address, size, PROT_READ | PROT_WRITE) == 0 &&
                         ::madvise(address, size, MADV_POPULATE_WRITE) == 0 &&
                         ::mprotect(address, size, PROT_READ) == 0;
  return is_copied ? mapping : nullptr;
}

std::size_t TableMapping::get_private_copy_bytes() { return private_copy_bytes; }

TableMapping::~TableMapping() {
  if (bytes_.empty()) return;
  ::munmap(bytes_.data(), bytes_.size());
  mapping_permits.release();
  if (has_private_copy_) private_copy_bytes -= bytes_.size();
}

Status TableMapping::release_private_copy(const std::filesystem::path& path) {
  RACKPOOL_TRY(compare_with_disk(path));
  if (::madvise(bytes_.data(), bytes_.size(), MADV_DONTNEED) != 0) {
    return make_error(ErrorCode::corrupt, "the private copy of a table cannot be freed");
  }
  if (has_private_copy_.exchange(false)) private_copy_bytes -= bytes_.size();
  return {};
}

// fdatasync does not report an error that another descriptor has reported, so only a read that
// bypasses the page cache shows what the disk holds.
Status TableMapping::compare_with_disk(const std::filesystem::path& path) const {
  const auto report_error = [&](std::string_view reason) {
    return make_error(ErrorCode::corrupt, concatenate(path, " ", reason));
  };
  const auto buffer = std::make_unique_for_overwrite<DirectReadBuffer>();
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC));
  if (!file && errno == ENOENT) return report_error("was deleted");
  if (!file && errno == EINVAL) return report_error("does not support O_DIRECT");
  struct stat status{};
  if (!file || ::fstat(file.get(), &status) != 0) {
    return make_system_error("cannot open a table file");
  }
  if (file_id_ != decltype(file_id_)(status.st_dev, status.st_ino)) {
    return report_error("was replaced");
  }
  if (::fdatasync(file.get()) != 0) return report_error("could not be written to the disk");
  for (std::size_t offset = 0; offset < bytes_.size(); offset += buffer->bytes.size()) {
    const ssize_t size = std::min(buffer->bytes.size(), bytes_.size() - offset);
    if (::pread(file.get(), buffer->bytes.data(), buffer->bytes.size(), offset) != size ||
        std::memcmp(buffer->bytes.data(), &bytes_[offset], size) != 0) {
      return report_error("could not be read back from the disk");
    }
  }
  return {};
}

Result<MappedTable> MappedTable::map(int descriptor) {
  struct stat status{};
  if (::fstat(descriptor, &status) != 0) return make_system_error("cannot inspect a table file");
  const std::size_t size = status.st_size;
  if (size < sizeof(TableFooter)) return make_error(ErrorCode::corrupt, "a table is truncated");
  MappedTable table;
  if (size >= kMinMappedTableBytes) table.mapping_ = TableMapping::create(descriptor, size);
  if (table.mapping_) {
    table.data_ = TableBytes(table.mapping_, table.mapping_->get_bytes().data());
  } else {
    RACKPOOL_ASSIGN(data, copy_file(descriptor, size));
    table.data_ = data;
  }
  table.size_ = size;
  if (XXH3_64bits(table.data_.get(), size - sizeof(TableFooter::checksum)) !=
      table.get_checksum()) {
    return make_error(ErrorCode::corrupt, "a table does not match its checksum");
  }
  return table;
}

std::uint64_t MappedTable::get_checksum() const {
  std::uint64_t checksum = 0;
  std::memcpy(&checksum, get_bytes().last(sizeof checksum).data(), sizeof checksum);
  return checksum;
}

bool SharedSections::are_records_valid() const {
  const auto is_xattr_valid = [&](const XattrRecord& xattr) {
    return is_string_valid(xattr.name) && is_string_valid(xattr.value);
  };
  const auto is_page_valid = [](const PageRecord& page) {
    return page.size > 0 && page.size <= kPageBytes;
  };
  return std::ranges::all_of(xattrs, is_xattr_valid) && std::ranges::all_of(pages, is_page_valid);
}

bool SharedSections::is_inode_valid(const InodeRecord& inode) const {
  if (!is_range_inside(inode.first_xattr, inode.xattr_count, xattrs.size()) ||
      inode.modification_time_ns < 0) {
    return false;
  }
  if (S_ISLNK(inode.mode) || (inode.mode & S_IFMT) == 0) {
    return inode.second <= kMaxPathBytes && is_string_valid({inode.first, inode.second});
  }
  if (!S_ISREG(inode.mode) || inode.size == 0) return true;
  const std::uint64_t page_count = (inode.size - 1) / kPageBytes + 1;
  return is_range_inside(inode.first, page_count, pages.size()) &&
         (inode.second == 0 || is_range_inside(inode.second, inode.size, kPageBytes));
}

}  // namespace rackpool::image
