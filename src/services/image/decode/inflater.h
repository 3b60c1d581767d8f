// A raw deflate decoder on ISA-L that can start at, and recognise, a block boundary.
#pragma once

#include <memory>
#include <optional>

#include "rackpool/types.h"

struct inflate_state;  // NOLINT(readability-identifier-naming): ISA-L's name.

namespace rackpool::image {

class Inflater {
 public:
  Inflater();
  Inflater(Inflater&&) noexcept;
  Inflater& operator=(Inflater&&) noexcept;
  ~Inflater();

  // Prepares for a new stream.
  void reset();
  // Prepares for a block that starts at bit `bit_index` (0 to 7) of `first_byte`, after the output
  // `window`. The input continues with the byte after `first_byte`.
  void resume(std::byte first_byte, unsigned bit_index, Bytes window);

  // Advances `input`, and returns the size of the output, or nullopt for invalid data. Unless it
  // fills `output`, it consumes all input or finishes the stream.
  [[nodiscard]] std::optional<std::size_t> inflate(Bytes& input, MutableBytes output);

  [[nodiscard]] bool is_finished() const;
  // The number of input bits that were consumed but not decoded.
  [[nodiscard]] std::size_t get_buffered_bit_count() const;

  // The remaining methods require that the last call to `inflate` did not fill its output.

  // Whether the buffered bits are the incomplete header of a block.
  [[nodiscard]] bool is_inside_header() const;
  // Returns the last kWindowBytes of output, or nothing if the stream has produced fewer.
  [[nodiscard]] MutableBytes get_window();

 private:
  std::unique_ptr<inflate_state> state_;
};

}  // namespace rackpool::image
