// The pool's time behind a `file` executor of release 0.3.0, which outlasts a rolling upgrade of
// its nodes. It has no clock, but its nodes have its host's uptime.
#pragma once

#include <algorithm>

#include "core/fabric/executor/executor_clock.h"

namespace rackpool {

// Returns the result of a time advance at `offset`, or kAllOnes if `link` is detached. If the time
// line has no offsets, it first stores some, so that no later call uses the wall clock.
template <typename WordLink>
[[nodiscard]] std::uint64_t compute_time_locally(Runtime& runtime, PoolOffset offset,
                                                 WordLink& link) {
  using Kind = WordOperation::Kind;
  using Words = std::array<std::uint64_t, kWordsPerLine>;
  constexpr std::size_t kCheckIndex = offsetof(TimeLine, check) / kWordBytes;
  const PoolOffset line_offset{to_integer(offset) / kLineBytes * kLineBytes};
  while (true) {
    std::array<WordOperation, kWordsPerLine> operations;
    for (std::size_t index = 0; index < kWordsPerLine; ++index)
      operations[index] = {Kind::load, line_offset + index * kWordBytes};
    link.execute(operations);
    // The last word is otherwise 0.
    if (operations.back().result == kAllOnes) return kAllOnes;
    Words old_words{};
    std::ranges::transform(operations, old_words.begin(), &WordOperation::result);
    const auto stored = std::bit_cast<TimeLine>(old_words);
    const TimeLine line = ExecutorClock(runtime).advance_time(stored);
    if (stored.has_offsets()) return static_cast<std::uint64_t>(line.time.count());

    // The chain begins with a comparison of `check`, so a delayed writer changes no complete line.
    // It ends with the exchange of `check`, which completes the line.
    const auto new_words = std::bit_cast<Words>(line);
    std::array<WordOperation, kWordsPerLine + 1> chain;
    chain.front() = {Kind::compare_exchange, line_offset + kCheckIndex * kWordBytes, stored.check,
                     stored.check};
    for (std::size_t step = 1; step < chain.size(); ++step) {
      const std::size_t index = (kCheckIndex + step) % kWordsPerLine;
      chain[step] = {Kind::chained_compare_exchange, line_offset + index * kWordBytes,
                     new_words[index], old_words[index]};
    }
    link.execute(chain);
  }
}

}  // namespace rackpool
