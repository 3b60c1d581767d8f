// Guessing where a block starts in the middle of a deflate stream (RFC 1951).
#pragma once

#include <optional>

#include "rackpool/types.h"

namespace rackpool::image {

// Returns the first bit offset in `input` that looks like the header of a non-final dynamic or
// stored block. For a stored block, that is 3 bits before its length field. The candidate may be
// false: only a decoder that arrives there can confirm it.
[[nodiscard]] std::optional<std::size_t> find_block_candidate(Bytes input);

// Returns at least 56 bits from `bit_offset`. `input` must hold the 8 bytes from that offset.
[[nodiscard]] std::uint64_t load_bits(Bytes input, std::size_t bit_offset);

}  // namespace rackpool::image
