// The operations that travel between a port and the pool device.
#pragma once

#include <cstdint>
#include <cstring>

#include "core/base/hash.h"
#include "core/fabric/geometry.h"

namespace rackpool {

// One uncached operation on an aligned word. A denied operation is dropped and detaches the port.
struct WordOperation {
  enum class Kind : std::uint8_t {
    load,
    // On the node's own record only.
    store,
    // On control words only. See also `make_time_advance`.
    fetch_add,
    // On control words, words of index segments, and permission words. A permission changes only if
    // `expected` names no owner or this incarnation, or its owner's port allows a takeover, and
    // `operand` names no owner or this incarnation.
    compare_exchange,
    // The same, but only if the previous operation of its `execute` call is a compare-exchange of
    // either kind that has succeeded. Otherwise it is skipped: it has no effect, and its result is
    // not `expected`. A link may also skip it for no reason, such as where it splits the call.
    chained_compare_exchange,
  };
  // The `expected` of a `fetch_add` that advances the time.
  static constexpr std::uint64_t kTimeAdvanceTag = 0x656d69546c6f6f50;

  Kind kind = Kind::load;
  PoolOffset offset{};
  std::uint64_t operand = 0;
  std::uint64_t expected = 0;
  // Set by the call: the word's previous value, or kAllOnes if the port is detached.
  std::uint64_t result = 0;
  // The executor denies an operation that a stray store has changed since its initializer. So only
  // a load's fields may be assigned; replace any other operation as a whole.
  std::uint64_t checksum = compute_checksum();

  // A change of any one field changes the result. It is 0 for a load, which can damage nothing.
  [[nodiscard]] constexpr std::uint64_t compute_checksum() const {
    if (kind == Kind::load) return 0;
    const std::uint64_t target = to_integer(offset) ^ std::uint64_t{to_integer(kind)} << 56;
    return mix_bits(mix_bits(mix_bits(target) + operand) + expected);
  }
  [[nodiscard]] bool is_intact_load() const { return kind == Kind::load && checksum == 0; }
  [[nodiscard]] bool is_atomic() const { return kind >= Kind::fetch_add; }
  [[nodiscard]] bool is_time_advance() const {
    return kind == Kind::fetch_add && expected == kTimeAdvanceTag;
  }
  // Returns the value that the operation leaves in a word that held `word`.
  [[nodiscard]] std::uint64_t apply_to(std::uint64_t word) const {
    if (kind == Kind::fetch_add) return word + operand;
    return kind == Kind::store || (kind == Kind::compare_exchange && word == expected) ? operand
                                                                                       : word;
  }
};

// The executor stores the pool's current time in the control words at `line`, and returns it in
// nanoseconds; see executor/executor_clock.h. One of release 0.3.0 adds 0 to a word that is 0.
[[nodiscard]] inline WordOperation make_time_advance(PoolOffset line) {
  return {WordOperation::Kind::fetch_add, line + (kLineBytes - kWordBytes), 0,
          WordOperation::kTimeAdvanceTag};
}

// Whole lines: `offset` and the size of `bytes` are multiples of kLineBytes.
struct LineRead {
  PoolOffset offset;
  MutableBytes bytes;
};
struct LineWrite {
  PoolOffset offset;
  Bytes bytes;
};

// The last word of a line that may replace one that its node has written before, even in the sealed
// prefix of an open segment; see Permission.
[[nodiscard]] constexpr std::uint64_t get_overwrite_key(PoolOffset line) {
  return mix_bits(~to_integer(line));
}
// `contents` starts with the new bytes of `line`.
[[nodiscard]] inline bool has_overwrite_key(PoolOffset line, Bytes contents) {
  std::uint64_t word = 0;
  std::memcpy(&word, &contents[kLineBytes - kWordBytes], kWordBytes);
  return word == get_overwrite_key(line);
}

// Returns the number of lines in `transfers`, which are LineReads or LineWrites.
template <typename Transfer>
[[nodiscard]] std::uint64_t count_lines(std::span<const Transfer> transfers) {
  std::uint64_t total_bytes = 0;
  for (const Transfer& transfer : transfers) total_bytes += transfer.bytes.size();
  return total_bytes / kLineBytes;
}

struct PoolRange {
  PoolOffset offset{};
  std::uint64_t size = 0;
};

// One cached load of a batch. The range may be unaligned.
struct CachedLoad {
  PoolOffset offset;
  MutableBytes output;
  // Whether `invalidate` and `barrier` on the range precede the load.
  bool invalidate_first = false;
  // A hint that the bytes after the range will be loaded next.
  bool is_continued = false;
};

}  // namespace rackpool
