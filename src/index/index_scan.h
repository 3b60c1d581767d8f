#pragma once

#include <algorithm>
#include <vector>

#include "fabric/port.h"
#include "membership/layout.h"

namespace rackpool {

// Returns an operation that empties `slot` if it still holds `word`. A scan collects them, so that
// a recovery takes one round trip for all that it clears.
[[nodiscard]] inline WordOperation make_slot_clear(PoolOffset slot, std::uint64_t word,
                                                   std::uint64_t empty_word) {
  return {.kind = WordOperation::Kind::compare_exchange,
          .offset = slot,
          .operand = empty_word,
          .expected = word};
}

// Calls `visit(slot_offset, word)` for each word of `buckets` other than `empty_word`, in order,
// until it returns false. Returns whether the scan reached the end. It reads each word once, at an
// unspecified time.
template <typename Visitor>
bool scan_buckets(Port& port, const BucketArray& buckets, std::uint64_t empty_word, Visitor visit) {
  // A chunk fits the host's cache, unless each one costs a round trip over a network.
  const std::uint64_t chunk_word_count = port.is_remote() ? 1 << 18 : 1 << 15;
  const std::uint64_t word_count = buckets.bucket_count * kWordsPerLine;
  std::vector<std::uint64_t> words;
  for (std::uint64_t first = 0; first < word_count; first += words.size()) {
    words.resize(std::min(chunk_word_count, word_count - first));
    const PoolOffset offset = buckets.offset + first * kWordBytes;
    port.load_words(offset, words);
    for (std::size_t index = 0; index < words.size(); ++index) {
      if (words[index] == empty_word) continue;
      if (words[index] == kAllOnes && !port.is_attached()) return false;
      if (!visit(offset + index * kWordBytes, words[index])) return false;
    }
  }
  return true;
}

}  // namespace rackpool
