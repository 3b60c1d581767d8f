// Reading tables from a disk that may fail or return wrong bytes
// (journal/decisions/checked-table-reads.md).
//
// No table is mapped. Opening a table verifies its checksum, and keeps a checksum of each block in
// memory. Every later `pread` is compared with those, and a mismatch or a read error marks the
// table as damaged. The process caches verified blocks, up to kMaxCachedTableBytes.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "services/image/format/table_file.h"

namespace rackpool::image {

inline constexpr std::size_t kMaxCachedTableBytes = 64 << 20;

// Verified bytes on the heap, aligned to 8. Copies are cheap.
struct TableBytes {
  [[nodiscard]] Bytes get_bytes() const { return {data.get(), size}; }

  std::shared_ptr<const std::byte[]> data;
  std::size_t size = 0;
};

class TableReader;
using TablePointer = std::shared_ptr<TableReader>;

// Thread-safe. Reads fail with `corrupt` if the table is damaged.
class TableReader {
 public:
  // Reads the whole file, and fails with `corrupt` unless it is a table. It keeps a duplicate of
  // `descriptor`, or a copy of the bytes if the table is small or too many descriptors are open.
  [[nodiscard]] static Result<TablePointer> open(int descriptor);
  // Checks only the sizes of the sections.
  [[nodiscard]] static Result<TablePointer> wrap_bytes(TableBytes bytes);
  // Of the whole process.
  [[nodiscard]] static std::size_t get_cached_bytes();

  ~TableReader();

  [[nodiscard]] std::uint64_t get_size() const { return size_; }
  [[nodiscard]] std::uint64_t get_checksum() const { return checksum_; }
  [[nodiscard]] const TableSections& get_sections() const { return sections_; }
  [[nodiscard]] bool is_damaged() const { return is_damaged_; }

  // These read through the cache. The range must lie inside the table or the section.
  [[nodiscard]] Status read_bytes(std::uint64_t offset, MutableBytes output);
  template <typename Record, typename Section>
  [[nodiscard]] Result<Record> read_record(Section section, std::uint64_t index) {
    Record record;
    return read_bytes(sections_.get_range(section).offset + index * sizeof record,
                      std::as_writable_bytes(std::span(&record, 1)))
        .map([&] { return record; });
  }

  // These bypass the cache. Concurrent users of the whole table share one copy.
  [[nodiscard]] Result<TableBytes> read_range(TableRange range);
  [[nodiscard]] Result<TableBytes> read_table();
  template <typename Record, typename Section>
  [[nodiscard]] Result<std::vector<Record>> read_section(Section section) {
    std::vector<Record> records(sections_.count_records<Record>(section));
    return copy_range(sections_.get_range(section).offset,
                      std::as_writable_bytes(std::span(records)), /*uses_cache=*/false)
        .map([&] { return std::move(records); });
  }

  // If `intact_table` has the same checksum, this table reads that one's file from now on, and is
  // no longer damaged. Returns whether that is so.
  [[nodiscard]] bool repair_from(TableReader& intact_table);

 private:
  // Where the table's bytes are: in a file or on the heap.
  struct Source;
  using BlockPointer = std::shared_ptr<const std::byte[]>;

  TableReader() = default;

  [[nodiscard]] std::shared_ptr<const Source> get_source();
  [[nodiscard]] Status copy_range(std::uint64_t offset, MutableBytes output, bool uses_cache);
  [[nodiscard]] Result<BlockPointer> get_block(std::size_t block_index);
  // `output` has the size of the block.
  [[nodiscard]] Status read_block(std::size_t block_index, MutableBytes output);
  [[nodiscard]] std::size_t get_block_bytes(std::size_t block_index) const;

  std::uint64_t size_ = 0;
  std::uint64_t checksum_ = 0;
  TableSections sections_;
  std::vector<std::uint64_t> block_checksums_;
  std::atomic<bool> is_damaged_{false};

  // Guards the members below.
  std::mutex mutex_;
  std::shared_ptr<const Source> source_;
  // The cache owns the blocks.
  std::vector<std::weak_ptr<const std::byte[]>> cached_blocks_;
  std::weak_ptr<const std::byte[]> whole_copy_;
};

}  // namespace rackpool::image
