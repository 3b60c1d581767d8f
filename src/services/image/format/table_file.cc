#include "services/image/format/table_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <algorithm>
#include <cstring>

#include "core/base/errors.h"
#include "services/image/format/limits.h"

namespace rackpool::image {
namespace {

constexpr std::size_t kSectionAlignment = 8;

std::uint64_t count_padding_bytes(std::uint64_t size) { return -size % kSectionAlignment; }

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

Result<TableSections> TableSections::parse(const TableFooter& footer, std::uint64_t table_bytes) {
  const auto report_error = [&] {
    return make_error(ErrorCode::corrupt, concatenate("the footer of a table of ", table_bytes,
                                                      " bytes does not match its size"));
  };
  if (table_bytes < sizeof footer || table_bytes % kSectionAlignment != 0) return report_error();
  const std::uint64_t end_offset = table_bytes - sizeof footer;
  std::uint64_t offset = 0;
  TableSections result;
  for (std::size_t index = 0; index < result.ranges_.size(); ++index) {
    const std::uint64_t size = footer.section_bytes[index];
    if (size > end_offset - offset) return report_error();
    result.ranges_[index] = {offset, size};
    offset += size + count_padding_bytes(size);
  }
  if (offset != end_offset) return report_error();
  return result;
}

Result<TableSections> TableSections::parse(Bytes table) {
  TableFooter footer;
  if (table.size() >= sizeof footer)
    std::memcpy(&footer, table.last(sizeof footer).data(), sizeof footer);
  return parse(footer, table.size());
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
