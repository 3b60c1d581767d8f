#include "services/image/decode/gzip_decoder.h"

#include <algorithm>

#include "core/base/errors.h"
#include "services/image/decode/deflate_scan.h"

namespace rackpool::image {
namespace {

constexpr std::size_t kFixedHeaderBytes = 10;
constexpr std::size_t kMaxHeaderBytes = 256 << 10;
constexpr std::size_t kTrailerBytes = 8;
// A member's first block refers to no earlier output, but a table has a window for each checkpoint.
constexpr Window kZeroWindow{};

// Returns the size of the member header that `bytes` starts with, or nullopt if it is incomplete.
std::optional<std::size_t> measure_header(std::string_view bytes) {
  enum Flag { header_crc = 2, extra = 4, name = 8, comment = 16 };
  if (bytes.size() < kFixedHeaderBytes) return std::nullopt;
  const auto get_byte = [&](std::size_t index) { return static_cast<std::uint8_t>(bytes[index]); };
  const unsigned flags = get_byte(3);
  std::size_t size = kFixedHeaderBytes;
  if ((flags & extra) != 0) {
    if (bytes.size() < size + 2) return std::nullopt;
    size += 2 + (get_byte(size) | get_byte(size + 1) << 8);
  }
  for (const Flag text_flag : {name, comment}) {
    if ((flags & text_flag) == 0) continue;
    size = bytes.find('\0', size);
    if (size++ == std::string_view::npos) return std::nullopt;
  }
  if ((flags & header_crc) != 0) size += 2;
  return size <= bytes.size() ? std::optional(size) : std::nullopt;
}

// Returns an input size that ends inside the header of a dynamic or stored block at `bit_offset`.
std::size_t count_probe_bytes(std::size_t bit_offset) { return bit_offset / 8 + 3; }

}  // namespace

GzipDecoder::GzipDecoder(const DecoderOptions& options)
    : Decoder(options),
      state_(options.start_window.empty() ? State::header : State::resuming),
      start_bit_index_(options.start.blob_bit_offset % 8),
      start_window_(options.start_window) {}

bool GzipDecoder::is_complete() const { return state_ == State::header && header_.empty(); }

Status GzipDecoder::decode(Bytes input) {
  while (is_checkpoint_due()) {
    const auto bit_offset = find_block_candidate(input);
    if (!bit_offset) break;
    RACKPOOL_ASSIGN(is_block_start, probe_block_start(input, *bit_offset));
    input = input.subspan(count_probe_bytes(*bit_offset));
    // One false candidate is likely to be followed by more, from a compressed file in a stored
    // block.
    if (!is_block_start) break;
  }
  return consume_input(input);
}

Status GzipDecoder::decode_with_speculation(Bytes input, Speculation speculation) {
  RACKPOOL_ASSIGN(is_block_start, probe_block_start(input, speculation.bit_offset));
  const std::size_t probe_bytes = count_probe_bytes(speculation.bit_offset);
  if (!is_block_start) return decode(input.subspan(probe_bytes));

  speculation.resolve_output(inflater_.get_window());
  inflater_ = std::move(speculation.inflater);
  blob_offset_ += speculation.consumed_bytes - probe_bytes;
  if (inflater_.is_finished()) begin_trailer();
  RACKPOOL_TRY(append_output(std::move(speculation.output)));
  return consume_input(input.subspan(speculation.consumed_bytes));
}

Result<bool> GzipDecoder::probe_block_start(Bytes input, std::size_t bit_offset) {
  const std::size_t probe_bytes = count_probe_bytes(bit_offset);
  RACKPOOL_TRY(consume_input(input.first(probe_bytes)));
  if (state_ != State::body || !inflater_.is_inside_header() || inflater_.get_window().empty() ||
      inflater_.get_buffered_bit_count() > probe_bytes * 8) {
    return false;
  }
  // Up to 7 bits of padding separate the 3 zero bits of a stored header from its length field.
  const std::size_t true_offset = probe_bytes * 8 - inflater_.get_buffered_bit_count();
  const bool is_same_stored_block = bit_offset % 8 == 5 && bit_offset - true_offset < 8 &&
                                    (load_bits(input, bit_offset) & 7) == 0 &&
                                    (load_bits(input, true_offset) & 7) == 0;
  if (true_offset != bit_offset && !is_same_stored_block) return false;
  if (is_checkpoint_due()) {
    RACKPOOL_TRY(
        report_checkpoint((blob_offset_ - probe_bytes) * 8 + true_offset, inflater_.get_window()));
  }
  return true;
}

Status GzipDecoder::consume_input(Bytes input) {
  while (!input.empty()) {
    const std::size_t size = input.size();
    if (state_ == State::resuming) {
      inflater_.resume(input[0], start_bit_index_, start_window_);
      input = input.subspan(1);
      state_ = State::body;
    } else if (state_ == State::header) {
      RACKPOOL_TRY(consume_header(input));
    } else if (state_ == State::body) {
      RACKPOOL_TRY(consume_body(input));
    } else {
      const std::size_t skipped_bytes = std::min(size, remaining_trailer_bytes_);
      input = input.subspan(skipped_bytes);
      remaining_trailer_bytes_ -= skipped_bytes;
      if (remaining_trailer_bytes_ == 0) state_ = State::header;
    }
    blob_offset_ += size - input.size();
  }
  return {};
}

Status GzipDecoder::consume_header(Bytes& input) {
  // Doubling keeps the work linear, both for many short headers and for one long header.
  const std::size_t previous_size = header_.size();
  const std::size_t added_size = std::min(input.size(), previous_size + kFixedHeaderBytes);
  header_.append(reinterpret_cast<const char*>(input.data()), added_size);
  const auto size = measure_header(header_);
  if (header_.size() >= kFixedHeaderBytes &&
      (detect_compression(to_bytes(header_)) != Compression::gzip ||
       size.value_or(header_.size()) > kMaxHeaderBytes)) {
    return make_error(ErrorCode::corrupt, concatenate("invalid gzip header at blob offset ",
                                                      blob_offset_ - previous_size));
  }
  input = input.subspan(size ? *size - previous_size : added_size);
  if (!size) return {};
  header_.clear();
  inflater_.reset();
  state_ = State::body;
  if (!is_checkpoint_due()) return {};
  return report_checkpoint((blob_offset_ - previous_size + *size) * 8, kZeroWindow);
}

Status GzipDecoder::consume_body(Bytes& input) {
  for (bool is_output_full = true; is_output_full && !inflater_.is_finished();) {
    const MutableBytes output = reserve_output();
    const auto size = inflater_.inflate(input, output);
    if (!size) {
      return make_error(ErrorCode::corrupt,
                        concatenate("invalid deflate data after blob offset ", blob_offset_));
    }
    is_output_full = *size == output.size();
    RACKPOOL_TRY(commit_output(*size));
  }
  if (inflater_.is_finished()) begin_trailer();
  return {};
}

void GzipDecoder::begin_trailer() {
  // The inflater buffers at most 64 bits, so it cannot have read beyond the trailer.
  remaining_trailer_bytes_ =
      kTrailerBytes - std::min(kTrailerBytes, inflater_.get_buffered_bit_count() / 8);
  state_ = remaining_trailer_bytes_ == 0 ? State::header : State::trailer;
}

}  // namespace rackpool::image
