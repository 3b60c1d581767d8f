// Applies an executor's changes to the pool exactly once, although the process or its host may
// fail at any instruction.
//
// A round's results are computed in private memory. Then the log, the words and the responses are
// written, with a fence after each. A successor repeats the last round from its log, if that is
// whole. If it is not, the previous round is complete and nothing of this one was visible.
#pragma once

#include <vector>

#include "core/fabric/executor/round.h"
#include "core/fabric/pool_file/pool_file.h"
#include "core/fabric/transport/ring/messages.h"

namespace rackpool::ring {

class RedoLog {
 public:
  RedoLog(std::byte* file_memory, const RingLayout& layout, const MemoryModel& model)
      : memory_(file_memory), layout_(layout), model_(model) {}

  // Writes the log and the words. `send_responses` follows, with the same `responses`.
  void commit_words(std::span<const WordWrite> writes, std::span<const Response> responses);
  // The caller fences the responses: they are the only record of this round once the next round has
  // overwritten the log.
  void send_responses(std::span<const Response> responses) const;
  // Completes the predecessor's last round. It or `discard_round` precedes the first round.
  void recover_round();
  void discard_round();
  // Whether the executor of the last round has kept the WrittenRangeTable current, which one of
  // release 0.3.0 does not. It follows `recover_round` or `discard_round`.
  [[nodiscard]] bool has_written_ranges() const {
    return native::load_cached_word(header_line_ + offsetof(Header, has_written_ranges)) == 1;
  }
  // Completes the last round in a regular file and then invalidates the log, whose replay would
  // undo the caller's later changes. The caller is the only writer. An interrupted call can be
  // repeated. Does nothing unless the pool is native.
  [[nodiscard]] static Status flush_to_file(const PoolFile& file);

 private:
  struct Header {
    std::uint64_t round = 0;
    std::uint64_t write_count = 0;
    std::uint64_t response_count = 0;
    std::uint64_t body_checksum = 0;
    // It also counts in a line that fails its checksum.
    std::uint64_t has_written_ranges = 1;
  };
  // A checkpoint is a round's number above the index of its first write that may not be visible.
  // The number lasts 70 years at a million rounds a second.
  static constexpr int kIndexBits = 13;
  static_assert(RingLayout::kLogBytes / sizeof(WordWrite) <= 1U << kIndexBits);

  void encode_responses(std::span<const Response> responses);
  void write_words(std::span<const WordWrite> writes, std::size_t first_index) const;

  std::byte* memory_;
  const RingLayout& layout_;
  MemoryModel model_;
  // The log is a line for the checkpoint, a line for the header, the writes and the responses.
  std::byte* checkpoint_line_ = memory_ + layout_.log;
  std::byte* header_line_ = memory_ + layout_.log_header;
  std::byte* body_lines_ = header_line_ + kLineBytes;
  // Differs from the round of a checkpoint that an earlier round has left.
  std::uint64_t round_ = 0;
  std::vector<MessageLine> response_lines_;
  std::vector<std::byte> body_ = std::vector<std::byte>(RingLayout::kLogBytes - 2 * kLineBytes);
};

}  // namespace rackpool::ring
