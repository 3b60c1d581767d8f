// One round of a single-threaded executor, in private memory: its view of the pool's words, and the
// order in which its changes must become visible.
//
// Nodes load words directly, and the stores between two fences land in any order. So each access
// gets a stage: later than that of an access that it must follow, and no earlier than that of the
// previous access to its word. Stages are separated by fences. Independent batches share their
// stages, and with them the cost of the fences.
#pragma once

#include <functional>
#include <utility>
#include <vector>

#include "core/fabric/memory_model.h"

namespace rackpool {

struct WordWrite {
  std::uint64_t offset : kOffsetBits;
  // Whether all earlier writes of the round must be visible first.
  std::uint64_t starts_stage : 1;
  // Whether its stage changes a word that an earlier stage has changed. A successor must then not
  // repeat the earlier stages, which would move that word back.
  std::uint64_t starts_checkpoint : 19;
  std::uint64_t value;
};

// An ExecutorMemory. One thread uses it.
class Round {
 public:
  static constexpr bool kHasOneThread = true;
  // A round accesses fewer words than this.
  static constexpr std::size_t kMaxWordCount = 4096;

  explicit Round(const Device& device)
      : memory_(device.get_address(PoolOffset{0}),
                to_integer(device.get_geometry().get_capacity_end_offset())),
        model_(device.get_geometry()) {}

  // The next access does not have to follow the previous one.
  void begin_batch() { next_stage_ = first_open_stage_; }
  // All later accesses follow all earlier ones.
  void add_barrier() { next_stage_ = first_open_stage_ = stage_count_; }

  // Replaces the word with the result of `modify(word)`, and returns its previous value.
  template <typename Modifier>
  std::uint64_t update_word(PoolOffset offset, Modifier modify) {
    Word& word = find_word(offset);
    word.access_stage = std::max(word.access_stage, next_stage_);
    next_stage_ = word.access_stage + 1;
    stage_count_ = std::max(stage_count_, next_stage_);
    const std::uint64_t previous = std::exchange(word.value, modify(word.value));
    if (word.value != previous) add_write(word);
    return previous;
  }
  // Returns the word as of this round, and takes no part in the order of its accesses.
  [[nodiscard]] std::uint64_t peek_word(PoolOffset offset) {
    const std::uint16_t index = positions_[find_position(offset)];
    return index != kNoWord ? words_[index].value : load_current_word(offset);
  }
  // Whether a write of `size` bytes uses non-temporal stores. On one host they save a large write
  // the loads of its lines, and cost a fence.
  [[nodiscard]] bool is_streamed(std::size_t size) const {
    return !model_.is_coherent() || size > kMaxCachedWriteBytes;
  }
  // Lines are stored at once, and are not logged. They are visible before the round's log is, and a
  // successor that finds no log executes their requests again.
  void store_lines(const LineWrite& write) {
    std::byte* const destination = &memory_[to_integer(write.offset)];
    map_pages({destination, write.bytes.size()});
    if (!is_streamed(write.bytes.size())) return model_.store_lines(destination, write.bytes);
    has_streamed_lines_ = true;
    native::stream_lines(destination, write.bytes);
  }

  // Returns the writes in order, and begins the next round. They are valid until the next call.
  [[nodiscard]] std::span<const WordWrite> finish_round();

 private:
  static constexpr std::uint32_t kNoStage = UINT32_MAX;
  static constexpr std::size_t kMaxCachedWriteBytes = 1024;
  static constexpr std::uint16_t kNoWord = UINT16_MAX;
  static constexpr std::uint64_t kRegionBytes = 64 << 10;

  struct Word {
    PoolOffset offset;
    std::uint64_t value;
    // Of its element in `positions_`.
    std::uint32_t position;
    std::uint32_t access_stage = 0;
    // The position of the word's last write.
    std::uint32_t write_stage = kNoStage;
    std::uint32_t write_index = 0;
  };
  struct Stage {
    std::vector<WordWrite> writes;
    bool has_repeated_word = false;
  };

  // Returns the element of `positions_` that has `offset`, or the unused one in which it belongs.
  [[nodiscard]] std::size_t find_position(PoolOffset offset) const {
    std::size_t position = reduce_to_range(to_integer(offset) * 0x9e3779b97f4a7c15, kMaxWordCount);
    while (positions_[position] != kNoWord && words_[positions_[position]].offset != offset)
      position = (position + 1) % kMaxWordCount;
    return position;
  }
  [[nodiscard]] Word& find_word(PoolOffset offset);
  [[nodiscard]] std::uint64_t load_current_word(PoolOffset offset) {
    if (!model_.is_coherent() && !RACKPOOL_MUTANT(serve_from_stale_cache)) flush_region(offset);
    return native::load_cached_word(&memory_[to_integer(offset)]);
  }
  void flush_region(PoolOffset offset);
  void add_write(Word& word);

  MutableBytes memory_;
  MemoryModel model_;
  bool has_streamed_lines_ = false;
  // By region. This host may have cached a word while another served the pool. After one flush its
  // copies stay current, because it is the only writer.
  std::vector<bool> is_flushed_;
  // A hash table with linear probing, whose elements are indices of `words_`. Both fit the
  // first-level cache.
  std::vector<std::uint16_t> positions_ = std::vector<std::uint16_t>(kMaxWordCount, kNoWord);
  std::vector<Word> words_;
  std::vector<Stage> stages_;
  std::vector<WordWrite> writes_;
  std::uint32_t stage_count_ = 0;
  std::uint32_t first_open_stage_ = 0;
  std::uint32_t next_stage_ = 0;
};

}  // namespace rackpool
