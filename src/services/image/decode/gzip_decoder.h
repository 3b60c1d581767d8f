// A decoder of gzip members (RFC 1952). It does not check their CRC-32, because callers verify the
// SHA-256 of all output that they use.
#pragma once

#include <string>

#include "services/image/decode/decoder.h"
#include "services/image/decode/inflater.h"
#include "services/image/decode/speculation.h"

namespace rackpool::image {

// The first three bytes of a member, as a little-endian number.
inline constexpr std::uint32_t kGzipMagic = 0x088b1f;

class GzipDecoder final : public Decoder {
 public:
  explicit GzipDecoder(const DecoderOptions& options);

  Status decode(Bytes input) override;
  // As `decode`. If `speculation`, made from `input`, began at a true block start, uses its output
  // instead of inflating that part again.
  [[nodiscard]] Status decode_with_speculation(Bytes input, Speculation speculation);

 private:
  enum class State { resuming, header, body, trailer };

  [[nodiscard]] bool is_complete() const override;
  [[nodiscard]] Status consume_input(Bytes input);
  [[nodiscard]] Status consume_header(Bytes& input);
  [[nodiscard]] Status consume_body(Bytes& input);
  void begin_trailer();
  // Consumes the first count_probe_bytes(bit_offset) of `input`, and returns whether a block starts
  // at `bit_offset`. If so, also reports a checkpoint that is due.
  [[nodiscard]] Result<bool> probe_block_start(Bytes input, std::size_t bit_offset);

  State state_;
  const unsigned start_bit_index_;
  const Bytes start_window_;
  Inflater inflater_;
  // The bytes so far of an incomplete member header.
  std::string header_;
  std::size_t remaining_trailer_bytes_ = 0;
};

}  // namespace rackpool::image
