// Inflating a part of a deflate stream before the preceding output is known.
//
// The part is inflated twice, after two different synthetic windows. A byte that is equal in both
// outputs is a literal. Any other pair of bytes encodes the index of the window byte that it is a
// copy of. Once the true window is known, one table lookup per byte gives the true output.
// See journal/decisions/parallel-inflate.md.
#pragma once

#include <optional>

#include "services/image/decode/inflater.h"
#include "services/support/buffer_pool.h"

namespace rackpool::image {

struct Speculation {
  // The candidate start of a block in the input.
  std::size_t bit_offset = 0;
  // How many bytes of the input `inflater` has consumed.
  std::size_t consumed_bytes = 0;
  Inflater inflater;
  // At least kWindowBytes.
  Block output;
  // The second output. It is shorter than `output` if the rest has only literals.
  Block second_output;

  // Turns `output` and the window of `inflater` into what a decoder produces after `window`.
  void resolve_output(Bytes window);
};

// Inflates `input` from a candidate block start, as far as a buffer of `buffers` is likely to hold.
// Returns nullopt if there is no usable candidate.
[[nodiscard]] std::optional<Speculation> inflate_speculatively(Bytes input, BufferPool& buffers);

}  // namespace rackpool::image
