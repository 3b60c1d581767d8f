// Applies the pool process's changes to the pool exactly once, although the process or its host may
// fail at any instruction.
//
// A round's results are computed in private memory. Then the log, the words and the responses are
// written, with a fence after each. A successor repeats the last round from its log, if that is
// whole. If it is not, the previous round is complete and nothing of this one was visible.
#pragma once

#include <vector>

#include "core/fabric/native/host.h"

namespace rackpool::native {

struct WordWrite {
  std::uint64_t offset : kOffsetBits;
  // Whether all earlier writes of the round must be visible first.
  std::uint64_t starts_stage : 1;
  // Whether its stage changes a word that an earlier stage has changed. A successor must then not
  // repeat the earlier stages, which would move that word back.
  std::uint64_t starts_checkpoint : 19;
  std::uint64_t value;
};

class RedoLog {
 public:
  RedoLog(const Mapping& mapping, const MailboxLayout& layout)
      : memory_(mapping.for_stores), layout_(layout) {}

  // The caller fences the responses: they are the only record of this round once the next call has
  // overwritten the log.
  void commit_round(std::span<const WordWrite> writes, std::span<const Response> responses);
  // Completes the predecessor's last round. It precedes the first `commit_round`.
  void recover_round();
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
  };
  // A checkpoint is a round's number above the index of its first write that may not be visible.
  // The number lasts 70 years at a million rounds a second.
  static constexpr int kIndexBits = 13;
  static_assert(MailboxLayout::kLogBytes / sizeof(WordWrite) <= 1U << kIndexBits);

  void encode_responses(std::span<const Response> responses);
  void apply_round(std::span<const WordWrite> writes, std::size_t first_index,
                   std::span<const Response> responses) const;

  std::byte* memory_;
  const MailboxLayout& layout_;
  // The log is a line for the checkpoint, a line for the header, the writes and the responses.
  std::byte* checkpoint_line_ = memory_ + layout_.log;
  std::byte* header_line_ = memory_ + layout_.log_header;
  std::byte* body_lines_ = header_line_ + kLineBytes;
  // Differs from the round of a checkpoint that an earlier round has left.
  std::uint64_t round_ = 0;
  std::vector<MessageLine> response_lines_;
  std::vector<std::byte> body_ = std::vector<std::byte>(MailboxLayout::kLogBytes - 2 * kLineBytes);
};

}  // namespace rackpool::native
