// The encoding of lines in which most words are equal, as in a table with many empty slots.
//
// It is that common word, a byte that says whether it is XORed with get_position_bits, a byte for
// each line with a set bit for each other word, and those other words in order. At worst it is 2%
// larger than the lines.
#pragma once

#include "core/fabric/geometry.h"

namespace rackpool::tcp {

[[nodiscard]] constexpr std::size_t get_max_sparse_bytes(std::size_t line_bytes) {
  return kWordBytes + 1 + line_bytes / kLineBytes + line_bytes;
}

// Writes the encoding of the whole `lines` from `offset` to `output`, which has
// get_max_sparse_bytes, and returns its size.
[[nodiscard]] std::size_t encode_sparse_lines(PoolOffset offset, Bytes lines, MutableBytes output);
// Returns false unless the untrusted `encoding` describes exactly as many bytes as `lines` has.
[[nodiscard]] bool decode_sparse_lines(PoolOffset offset, Bytes encoding, MutableBytes lines);

}  // namespace rackpool::tcp
