// The bytes that a load writes and expects. Each function uses the widest vectors of the CPU.
#pragma once

#include "qualification/load/random.h"

namespace rackpool {

// A pattern is an incompressible function of `seed` and the offset. Ranges may be unaligned.
void generate_pattern(std::uint64_t seed, std::uint64_t offset, MutableBytes output);
[[nodiscard]] bool matches_pattern(std::uint64_t seed, std::uint64_t offset, Bytes bytes);

// Identifies one write of a key.
struct WriteId {
  std::uint16_t writer = 0;
  std::uint32_t sequence = 0;
};

// A shorter value depends on its key and size only.
inline constexpr std::size_t kMinIdentifiedValueBytes = 8;
// The functions below access up to this many bytes past the end of `value`.
inline constexpr std::size_t kValuePaddingBytes = 64;

// Every 8-byte word of a value depends on `key_hash`, `write_id` and the value's size.
void generate_value(std::uint64_t key_hash, WriteId write_id, MutableBytes value);
// Whether generate_value made `value` for `key_hash`.
[[nodiscard]] bool matches_value(std::uint64_t key_hash, Bytes value);
// `value` has at least kMinIdentifiedValueBytes.
[[nodiscard]] WriteId get_write_id(Bytes value);

}  // namespace rackpool
