#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "core/fabric/port.h"
#include "core/layout/layout.h"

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

// Calls `visit(slot_offset, word)` for each word of `buckets` for which `is_relevant(word)`, in
// order. It reads each word once, at an unspecified time. Returns false if the port is detached or
// `is_cancelled` ended the scan. Half of all slots are empty at random, so a branch in
// `is_relevant` costs several times as much as the load.
template <typename Filter, typename Visitor>
bool scan_buckets(Port& port, const BucketArray& buckets, Filter is_relevant, Visitor visit,
                  const std::function<bool()>& is_cancelled = {}) {
  // A chunk fits the host's cache, unless round trips would then take over 1/16 of the time.
  const std::uint64_t chunk_word_count =
      std::max<std::uint64_t>(256 << 10, 16 * port.get_round_trip_bytes()) / kWordBytes;
  const std::uint64_t word_count = buckets.bucket_count * kWordsPerLine;
  std::vector<std::uint64_t> words;
  std::vector<std::uint32_t> relevant(std::min(chunk_word_count, word_count));
  for (std::uint64_t first = 0; first < word_count; first += words.size()) {
    if (first != 0 && is_cancelled && is_cancelled()) return false;
    words.resize(std::min(chunk_word_count, word_count - first));
    const PoolOffset offset = buckets.offset + first * kWordBytes;
    port.load_words(offset, words);
    // Detachment is latched, so the last word shows it.
    if (words.back() == kAllOnes && !port.is_attached()) return false;
    std::size_t count = 0;
    for (std::uint32_t index = 0; index < words.size(); ++index) {
      relevant[count] = index;
      count += is_relevant(words[index]) ? 1 : 0;
    }
    for (const std::uint32_t index : std::span(relevant).first(count)) {
      visit(offset + index * kWordBytes, words[index]);
    }
  }
  return true;
}

// The same for all known levels of the index.
template <typename Filter, typename Visitor>
bool scan_index(Port& port, const Layout& layout, Filter is_relevant, Visitor visit) {
  for (std::uint64_t bucket = 0; bucket < layout.levels->get_total_bucket_count();) {
    const BucketArray extent = layout.levels->get_extent(bucket);
    if (!scan_buckets(port, extent, is_relevant, visit)) return false;
    bucket += extent.bucket_count;
  }
  return true;
}

}  // namespace rackpool
