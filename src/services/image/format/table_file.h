// Writing and mapping tables. table_format.h defines their layout.
#pragma once

#include <atomic>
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

// The sections of a table whose bytes are aligned to 8.
class TableSections {
 public:
  // Fails with `corrupt` unless the sections of the footer exactly fill `table`.
  [[nodiscard]] static Result<TableSections> parse(Bytes table);

  // Sets `records` to the whole records of `section`.
  template <typename Section, typename Record>
  void get_records(Section section, std::span<const Record>& records) const {
    const Bytes bytes = sections_[static_cast<std::size_t>(section)];
    records = {reinterpret_cast<const Record*>(bytes.data()), bytes.size() / sizeof(Record)};
  }

 private:
  std::array<Bytes, 8> sections_;
};

// A read-only mapping of a table file. The kernel may drop a page of a file and read it again, even
// after its write-back has failed. So the mapping of a file on a disk holds private copies of its
// pages, which are freed only after the same bytes have been read back from the disk.
class TableMapping {
 public:
  // Returns null if the file cannot be mapped. It waits for the disk only if the private copies of
  // this process would exceed their limit.
  [[nodiscard]] static std::shared_ptr<TableMapping> create(int descriptor, std::size_t size);
  // Of the whole process.
  [[nodiscard]] static std::size_t get_private_copy_bytes();
  TableMapping() = default;
  TableMapping(const TableMapping&) = delete;
  TableMapping& operator=(const TableMapping&) = delete;
  ~TableMapping();

  [[nodiscard]] Bytes get_bytes() const { return bytes_; }
  [[nodiscard]] bool has_private_copy() const { return has_private_copy_; }
  // Waits for the disk, and frees the private copy if `path` is the mapped file and the disk holds
  // its bytes. Fails with `corrupt` if a retry cannot succeed. Other threads may read meanwhile.
  [[nodiscard]] Status release_private_copy(const std::filesystem::path& path);

 private:
  [[nodiscard]] Status compare_with_disk(const std::filesystem::path& path) const;

  MutableBytes bytes_;
  // The device and the inode number.
  std::pair<std::uint64_t, std::uint64_t> file_id_;
  std::atomic<bool> has_private_copy_{false};
};

// The bytes of a table file whose checksum is correct: a read-only mapping, or a copy on the heap.
class MappedTable {
 public:
  [[nodiscard]] static Result<MappedTable> map(int descriptor);

  [[nodiscard]] Bytes get_bytes() const { return {data_.get(), size_}; }
  [[nodiscard]] std::uint64_t get_checksum() const;
  // Returns null for a copy on the heap.
  [[nodiscard]] const std::shared_ptr<TableMapping>& get_mapping() const { return mapping_; }

 private:
  std::shared_ptr<TableMapping> mapping_;
  std::shared_ptr<const std::byte[]> data_;
  std::size_t size_ = 0;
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
