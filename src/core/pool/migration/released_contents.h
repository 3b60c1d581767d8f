// Reads the index and the objects of a released pool.
#pragma once

#include "core/pool/migration/released_pool.h"

namespace rackpool::migration {

// An index slot that is not empty.
struct IndexEntry {
  enum Type : std::uint64_t {
    value,
    page,
    // A value whose object is damaged. Keys with its fingerprint read as corrupt.
    destroyed,
    // A slot that is damaged itself. Keys that its bucket lacks read as corrupt.
    lost,
  };

  [[nodiscard]] bool has_object() const { return type == value || type == page; }
  [[nodiscard]] std::uint64_t get_offset() const { return std::uint64_t{line_number} * 64; }

  // Of the object in the released address space, or zero.
  std::uint64_t line_number : 38;
  std::uint64_t object_bytes : 24;
  std::uint64_t type : 2;
  std::uint64_t slot_index : 48;
  std::uint64_t fingerprint : 16;
};

struct ReleasedContents {
  // Ordered by offset, so those without an object come first. No two objects overlap, and no
  // segment has both values and pages. Unfinished inserts and publishes are rolled back.
  std::vector<IndexEntry> entries;
  // By node id, an attach count that no incarnation has exceeded. Zero if the id was never used.
  std::vector<std::uint64_t> attach_counts;
};

enum class ScanMode {
  // The pool is whole, so a slot that references no object of its own is damaged.
  whole,
  // Fails with `corrupt` unless the contents prove that the pool is whole.
  verify,
  // Each page of the file may be of another age, so a slot may reference a reused block. A key may
  // have several entries in the result.
  torn,
};

[[nodiscard]] Result<ReleasedContents> read_released_contents(const ReleasedPool& pool,
                                                              ScanMode mode);

}  // namespace rackpool::migration
