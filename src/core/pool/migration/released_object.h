// The frozen encoding of an object in formats 2 and 3.
//
//   up to 4 KiB: header | tenant | name | value
//   larger:      header | tenant | name | a checksum for each 4 KiB | value, from a line
#pragma once

#include <optional>

#include "core/pool/migration/released_pool.h"

namespace rackpool::migration {

struct ReleasedObject {
  // `bytes` extend from the object at `offset` to the end of its segment. Returns nullopt unless
  // they start with the intact header and key of a page, or of a value unless `is_page`.
  [[nodiscard]] static std::optional<ReleasedObject> parse(const ReleasedLayout& layout,
                                                           bool is_page, std::uint64_t offset,
                                                           Bytes bytes);

  // Whether the value matches its checksums.
  [[nodiscard]] bool is_intact() const;

  Bytes bytes;
  std::uint64_t key_hash;
  std::uint64_t fingerprint;
  std::array<std::uint64_t, 2> bucket_indexes;
  std::uint64_t writer_id;
  std::uint64_t writer_attach_count;
  // A hash of the key and the header, which each checksum includes.
  std::uint64_t identity;
  std::size_t checksums_position;
  std::size_t value_position;
};

}  // namespace rackpool::migration
