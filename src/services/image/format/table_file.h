// Writing tables, and finding their sections. table_format.h defines their layout.
#pragma once

#include <filesystem>
#include <memory>
#include <span>

#include "core/base/file_descriptor.h"
#include "rackpool/result.h"
#include "services/image/format/table_format.h"

struct XXH3_state_s;

namespace rackpool::image {

// Creates a file without a name in `directory`. It disappears when it is closed, after a crash too.
[[nodiscard]] Result<FileDescriptor> create_unnamed_file(const std::filesystem::path& directory);
[[nodiscard]] Status write_at_offset(int descriptor, std::uint64_t offset, Bytes bytes);

// Appends records to an empty file, section by section. Not thread-safe.
class TableWriter {
 public:
  explicit TableWriter(int descriptor);

  // `section` is not before that of the previous call.
  template <typename Section, typename Records>
  [[nodiscard]] Status append_records(Section section, const Records& records) {
    return append_to_section(static_cast<std::size_t>(section), std::as_bytes(std::span(records)));
  }
  [[nodiscard]] Status finish();

 private:
  [[nodiscard]] Status append_to_section(std::size_t section, Bytes bytes);
  [[nodiscard]] Status append_bytes(Bytes bytes);
  [[nodiscard]] Status append_padding();

  const int descriptor_;
  std::unique_ptr<XXH3_state_s, void (*)(XXH3_state_s*)> checksum_;
  TableFooter footer_;
  std::size_t section_ = 0;
  std::uint64_t size_ = 0;
};

struct TableRange {
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
};

// Where the sections of a table are.
class TableSections {
 public:
  // Both fail with `corrupt` unless the sections of the footer exactly fill the table.
  [[nodiscard]] static Result<TableSections> parse(const TableFooter& footer,
                                                   std::uint64_t table_bytes);
  [[nodiscard]] static Result<TableSections> parse(Bytes table);

  template <typename Section>
  [[nodiscard]] TableRange get_range(Section section) const {
    return ranges_[static_cast<std::size_t>(section)];
  }
  template <typename Record, typename Section>
  [[nodiscard]] std::uint64_t count_records(Section section) const {
    return get_range(section).size / sizeof(Record);
  }
  // Sets `records` to the whole records of `section` in `table`, whose bytes are aligned to 8.
  template <typename Section, typename Record>
  void get_records(Bytes table, Section section, std::span<const Record>& records) const {
    records = {reinterpret_cast<const Record*>(table.subspan(get_range(section).offset).data()),
               count_records<Record>(section)};
  }

 private:
  std::array<TableRange, 8> ranges_;
};

// Whether `count` records from index `first` lie in an array of `size` records.
[[nodiscard]] inline bool is_range_inside(std::uint64_t first, std::uint64_t count,
                                          std::uint64_t size) {
  return first <= size && count <= size - first;
}

// The sections of a layer table that its entries refer to, and the checks of references into them.
struct SharedSections {
  std::span<const XattrRecord> xattrs;
  std::span<const char> strings;
  std::span<const PageRecord> pages;

  [[nodiscard]] std::string_view get_string(StringRecord record) const {
    return {strings.data() + record.offset, record.length};
  }
  [[nodiscard]] bool is_string_valid(StringRecord record) const {
    return is_range_inside(record.offset, std::uint64_t{record.length} + 1, strings.size()) &&
           strings[std::size_t{record.offset} + record.length] == '\0';
  }
  // Checks `xattrs` and `pages` themselves.
  [[nodiscard]] bool are_records_valid() const;
  // Checks the references of `inode` to extended attributes, pages and a link target.
  [[nodiscard]] bool is_inode_valid(const InodeRecord& inode) const;
};

}  // namespace rackpool::image
