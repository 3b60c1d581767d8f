#include "services/image/decode/inflater.h"

#include <isa-l/igzip_lib.h>

#include "core/base/errors.h"
#include "services/image/format/table_format.h"

namespace rackpool::image {
namespace {

static_assert(kWindowBytes == ISAL_DEF_HIST_SIZE);

// ISA-L declares its read-only inputs without const.
std::uint8_t* to_isal_pointer(Bytes bytes) {
  return reinterpret_cast<std::uint8_t*>(const_cast<std::byte*>(bytes.data()));
}

}  // namespace

Inflater::Inflater() : state_(std::make_unique_for_overwrite<inflate_state>()) { reset(); }
Inflater::Inflater(Inflater&&) noexcept = default;
Inflater& Inflater::operator=(Inflater&&) noexcept = default;
Inflater::~Inflater() = default;

void Inflater::reset() { isal_inflate_init(state_.get()); }

void Inflater::resume(std::byte first_byte, unsigned bit_index, Bytes window) {
  reset();
  const int result = isal_inflate_set_dict(state_.get(), to_isal_pointer(window), window.size());
  RACKPOOL_ASSERT(result == COMP_OK);
  state_->read_in = std::to_integer<std::uint64_t>(first_byte) >> bit_index;
  state_->read_in_length = 8 - bit_index;
}

std::optional<std::size_t> Inflater::inflate(Bytes& input, MutableBytes output) {
  state_->next_in = to_isal_pointer(input);
  state_->avail_in = input.size();
  state_->next_out = to_isal_pointer(output);
  state_->avail_out = output.size();
  if (isal_inflate(state_.get()) != ISAL_DECOMP_OK) return std::nullopt;
  input = input.last(state_->avail_in);
  return output.size() - state_->avail_out;
}

bool Inflater::is_finished() const { return state_->block_state == ISAL_BLOCK_FINISH; }

std::size_t Inflater::get_buffered_bit_count() const {
  return state_->read_in_length + 8 * state_->tmp_in_size;
}

bool Inflater::is_inside_header() const { return state_->block_state == ISAL_BLOCK_HDR; }

MutableBytes Inflater::get_window() {
  const std::size_t size = state_->tmp_out_valid;
  if (size < kWindowBytes || state_->tmp_out_processed != state_->tmp_out_valid) return {};
  return std::as_writable_bytes(std::span(state_->tmp_out_buffer, size).last(kWindowBytes));
}

}  // namespace rackpool::image
