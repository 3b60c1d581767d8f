#include "services/image/start_index/table_check.h"

#include "services/image/unpack/archive_reader.h"
#include "services/registry/text.h"

namespace rackpool::image {
namespace {

// A pack stays open during large files, whose pages are cut one at a time.
constexpr std::size_t kMaxOpenPageCount = 2;

bool has_zero_byte(std::string_view text) { return text.find('\0') != std::string_view::npos; }

bool are_pages_valid(const InodeRecord& inode, std::span<const PageRecord> pages) {
  if (inode.size == 0) return true;
  if (inode.size <= kMaxPackedFileBytes)
    return is_range_inside(inode.second, inode.size, pages[inode.first].size);
  for (std::uint64_t offset = 0; offset < inode.size; offset += kPageBytes) {
    if (pages[inode.first + offset / kPageBytes].size !=
        std::min<std::uint64_t>(inode.size - offset, kPageBytes)) {
      return false;
    }
  }
  return inode.second == 0;
}

bool is_entry_valid(const EntryRecord& entry, const SharedSections& shared) {
  const InodeRecord& inode = entry.inode;
  const std::string_view path = shared.get_string(entry.path);
  if (has_zero_byte(path) || inode.mode > 0xffff || inode.link_count != 0) return false;
  switch (inode.mode & S_IFMT) {
    case S_IFREG:
      return are_pages_valid(inode, shared.pages);
    case 0:
    case S_IFLNK:
      return inode.size == inode.second && (inode.size > 0 || is_type_ignored(path)) &&
             !has_zero_byte(shared.get_string({inode.first, inode.second}));
    case S_IFCHR:
    case S_IFBLK:
      return inode.size == 0 && inode.first <= 0xfff && inode.second <= 0xfffff;
    case S_IFDIR:
    case S_IFIFO:
    case kNoFileType:
      return inode.size == 0 && inode.first == 0 && inode.second == 0;
    default:
      return false;
  }
}

// Readers of the stream hold each page in memory from its first extent to its last.
bool are_extents_local(const LayerTable& table) {
  std::vector<std::uint32_t> remaining_counts(table.shared.pages.size());
  for (const ExtentRecord& extent : table.extents) ++remaining_counts[extent.page_index];
  std::vector<std::uint32_t> open_pages;
  for (const ExtentRecord& extent : table.extents) {
    std::erase(open_pages, extent.page_index);
    if (--remaining_counts[extent.page_index] > 0) open_pages.push_back(extent.page_index);
    if (open_pages.size() > kMaxOpenPageCount) return false;
  }
  return true;
}

}  // namespace

Status check_foreign_table(const LayerTable& table, const ImageLimits& limits) {
  const SharedSections& shared = table.shared;
  RACKPOOL_TRY(
      check_limit("the layer's entry count", table.entries.size(), limits.max_entry_count));
  RACKPOOL_TRY(check_limit("the layer's page count", shared.pages.size(), limits.max_page_count));
  RACKPOOL_TRY(
      check_limit("the layer's extent count", table.extents.size(), limits.max_page_count));
  RACKPOOL_TRY(
      check_limit("the uncompressed size", table.summary.stream_bytes, limits.max_layer_bytes));
  // Records can share strings, so the limit applies to the sum of their lengths.
  std::uint64_t metadata_bytes = 0;
  const auto add_metadata = [&](std::uint64_t size) {
    return check_limit("the size of the layer's names and attributes", metadata_bytes += size,
                       limits.max_metadata_bytes);
  };
  for (const XattrRecord& xattr : shared.xattrs) {
    RACKPOOL_TRY(check_limit("an xattr name length", xattr.name.length, kMaxNameBytes));
    RACKPOOL_TRY(check_limit("an xattr value size", xattr.value.length, kMaxXattrValueBytes));
    RACKPOOL_TRY(add_metadata(xattr.name.length + xattr.value.length));
    const std::string_view name = shared.get_string(xattr.name);
    if (!is_xattr_permitted(name) || has_zero_byte(name)) {
      return make_error(ErrorCode::corrupt,
                        concatenate("the xattr ", registry::quote_text(name), " is not permitted"));
    }
  }
  std::uint64_t xattr_count = 0;
  std::uint64_t file_bytes = 0;
  for (const EntryRecord& entry : table.entries) {
    const InodeRecord& inode = entry.inode;
    const bool is_regular = S_ISREG(inode.mode);
    RACKPOOL_TRY(check_limit("the size of an entry", inode.size, limits.max_layer_bytes));
    RACKPOOL_TRY(add_metadata(entry.path.length + (is_regular ? 0 : inode.size)));
    RACKPOOL_TRY(check_limit("the size of the layer's files",
                             file_bytes += is_regular ? inode.size : 0, limits.max_layer_bytes));
    // Each entry has its own xattr records, which follow those of the previous entry.
    if (inode.first_xattr != std::exchange(xattr_count, xattr_count + inode.xattr_count) ||
        !is_entry_valid(entry, shared)) {
      return make_error(
          ErrorCode::corrupt,
          concatenate("the entry ", registry::quote_text(shared.get_string(entry.path)),
                      " is invalid"));
    }
  }
  if (are_extents_local(table)) return {};
  return make_error(ErrorCode::corrupt, "the extents of too many pages are interleaved");
}

}  // namespace rackpool::image
