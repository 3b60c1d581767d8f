#include "core/fabric/transport/ring/redo_log.h"

#include "core/base/errors.h"

namespace rackpool::ring {
namespace {

std::uint64_t get_position(const RingLayout& layout, const Response& response) {
  return layout.get_response({get_node_id(response.incarnation), response.ring_kind},
                             response.sequence);
}

}  // namespace

void RedoLog::commit_words(std::span<const WordWrite> writes, std::span<const Response> responses) {
  const std::size_t size = writes.size_bytes() + responses.size_bytes();
  RACKPOOL_ASSERT(size <= body_.size());
  std::ranges::copy(std::as_bytes(responses),
                    std::ranges::copy(std::as_bytes(writes), body_.begin()).out);
  const MessageLine header = encode_message(
      Header{++round_, writes.size(), responses.size(), hash_bytes(std::span(body_).first(size))});
  encode_responses(responses);
  model_.store_lines(body_lines_, std::span(body_).first(round_up(size, kLineBytes)));
  store_line(model_, header_line_, header);
  if (!RACKPOOL_MUTANT(write_words_before_log)) model_.fence_stores();
  write_words(writes, 0);
}

void RedoLog::encode_responses(std::span<const Response> responses) {
  response_lines_.clear();
  for (const Response& response : responses)
    encode_message(response, response_lines_.emplace_back());
}

void RedoLog::write_words(std::span<const WordWrite> writes, std::size_t first_index) const {
  for (std::size_t index = first_index; index < writes.size(); ++index) {
    WordWrite write = writes[index];
    if (RACKPOOL_MUTANT(skip_stage_fence)) write.starts_stage = 0;
    if (RACKPOOL_MUTANT(skip_log_checkpoint)) write.starts_checkpoint = 0;
    if (write.starts_stage != 0) model_.fence_stores();
    if (write.starts_checkpoint != 0) {
      // One word, so that a failure leaves the old checkpoint or the new one.
      model_.store_word(checkpoint_line_, round_ << kIndexBits | index);
      if (!RACKPOOL_MUTANT(write_words_before_checkpoint)) model_.fence_stores();
    }
    model_.store_word(memory_ + layout_.get_position(PoolOffset{write.offset}), write.value);
  }
  if (!RACKPOOL_MUTANT(respond_before_words)) model_.fence_stores();
}

void RedoLog::send_responses(std::span<const Response> responses) const {
  for (std::size_t index = 0; index < responses.size(); ++index)
    store_line(model_, memory_ + get_position(layout_, responses[index]), response_lines_[index]);
}

void RedoLog::discard_round() {
  store_line(model_, header_line_, MessageLine{});
  model_.fence_stores();
  model_.store_word(checkpoint_line_, 0);
}

void RedoLog::recover_round() {
  if (!RACKPOOL_MUTANT(trust_cached_log_header))
    model_.invalidate_range(checkpoint_line_, 2 * kLineBytes);
  const std::uint64_t checkpoint = native::load_cached_word(checkpoint_line_);
  round_ = checkpoint >> kIndexBits;
  const std::optional<Header> header = load_cached_message<Header>(header_line_);
  if (RACKPOOL_MUTANT(skip_log_recovery)) return;
  if (!header) return;
  std::vector<WordWrite> writes(header->write_count);
  std::vector<Response> responses(header->response_count);
  const MutableBytes write_bytes = std::as_writable_bytes(std::span(writes));
  const MutableBytes response_bytes = std::as_writable_bytes(std::span(responses));
  const MutableBytes body = std::span(body_).first(write_bytes.size() + response_bytes.size());
  if (!RACKPOOL_MUTANT(trust_cached_log_body)) model_.invalidate_range(body_lines_, body.size());
  native::load_cached_bytes(body_lines_, body);
  if (hash_bytes(body) != header->body_checksum) return;
  std::ranges::copy(body.first(write_bytes.size()), write_bytes.begin());
  std::ranges::copy(body.last(response_bytes.size()), response_bytes.begin());
  const std::size_t first_index = header->round == round_ ? checkpoint % (1U << kIndexBits) : 0;
  round_ = header->round;
  encode_responses(responses);
  write_words(writes, first_index);
  send_responses(responses);
  model_.fence_stores();
}

// A stopped file can have an incomplete round: `rackpool down` also ends the session of
// a killed pool process. Its nodes may still be attached, so the order is that of a round.
Status RedoLog::flush_to_file(const PoolFile& file) {
  if (file.get_geometry().is_native == 0) return {};
  const RingLayout layout(file.get_geometry());
  const auto read_object = [&](std::uint64_t position, auto& object) {
    return file.read_bytes(position, std::as_writable_bytes(std::span(&object, 1)));
  };
  const auto write_object = [&](std::uint64_t position, const auto& object) {
    return file.write_bytes(position, std::as_bytes(std::span(&object, 1)));
  };
  MessageLine header_line;
  RACKPOOL_TRY(read_object(layout.log_header, header_line));
  if (header_line.checksum != hash_bytes(header_line.payload)) return {};
  Header header;
  std::memcpy(static_cast<void*>(&header), header_line.payload.data(), sizeof header);
  std::vector<WordWrite> writes(header.write_count);
  std::vector<Response> responses(header.response_count);
  const MutableBytes write_bytes = std::as_writable_bytes(std::span(writes));
  const MutableBytes response_bytes = std::as_writable_bytes(std::span(responses));
  std::vector<std::byte> body(write_bytes.size() + response_bytes.size());
  RACKPOOL_TRY(file.read_bytes(layout.log_header + kLineBytes, body));
  if (hash_bytes(body) != header.body_checksum) return {};
  std::ranges::copy(std::span(body).first(write_bytes.size()), write_bytes.begin());
  std::ranges::copy(std::span(body).last(response_bytes.size()), response_bytes.begin());

  std::uint64_t checkpoint = 0;
  RACKPOOL_TRY(read_object(layout.log, checkpoint));
  const std::size_t first_index =
      checkpoint >> kIndexBits == header.round ? checkpoint % (1U << kIndexBits) : 0;
  for (std::size_t index = first_index; index < writes.size(); ++index) {
    const WordWrite& write = writes[index];
    if (write.starts_checkpoint != 0)
      RACKPOOL_TRY(write_object(layout.log, header.round << kIndexBits | index));
    RACKPOOL_TRY(file.write_words(PoolOffset{write.offset}, {&write.value, 1}));
  }
  for (const Response& response : responses) {
    RACKPOOL_TRY(write_object(get_position(layout, response), encode_message(response)));
  }
  return write_object(layout.log_header + offsetof(MessageLine, checksum), ~header_line.checksum);
}

}  // namespace rackpool::ring
