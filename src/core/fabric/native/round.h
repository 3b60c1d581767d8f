// One round of the pool process, in private memory: its view of the pool's words, and the order in
// which its changes must become visible.
//
// Nodes load words directly, and the stores between two fences land in any order. So each access
// gets a stage: later than that of an access that it must follow, and no earlier than that of the
// previous access to its word. Stages are separated by fences. Independent batches share their
// stages, and with them the cost of the fences.
#pragma once

#include "core/fabric/native/redo_log.h"

namespace rackpool::native {

class Round {
 public:
  // A round accesses fewer words than this.
  static constexpr std::size_t kMaxWordCount = 4096;

  // `memory` is the pool's address space.
  explicit Round(Bytes memory) : memory_(memory) {}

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
  std::uint64_t load_word(PoolOffset offset) { return update_word(offset, std::identity{}); }
  void store_word(PoolOffset offset, std::uint64_t value) {
    update_word(offset, [value](std::uint64_t) { return value; });
  }

  // Returns the writes in order, and begins the next round. They are valid until the next call.
  [[nodiscard]] std::span<const WordWrite> finish_round();

 private:
  static constexpr std::uint32_t kNoStage = UINT32_MAX;
  static constexpr std::uint64_t kRegionBytes = 64 << 10;

  struct Word {
    // kAllOnes in an unused entry.
    PoolOffset offset{kAllOnes};
    std::uint64_t value = 0;
    std::uint32_t access_stage = 0;
    // The position of the word's last write.
    std::uint32_t write_stage = kNoStage;
    std::uint32_t write_index = 0;
  };
  struct Stage {
    std::vector<WordWrite> writes;
    bool has_repeated_word = false;
  };

  [[nodiscard]] Word& find_word(PoolOffset offset);
  [[nodiscard]] std::uint64_t load_current_word(PoolOffset offset);
  void add_write(Word& word);

  Bytes memory_;
  // By region. This host may have cached a word while another served the pool. After one flush its
  // copies stay current, because it is the only writer.
  std::vector<bool> is_flushed_;
  // A hash table with linear probing.
  std::vector<Word> words_ = std::vector<Word>(kMaxWordCount);
  std::vector<Word*> used_words_;
  std::vector<Stage> stages_;
  std::vector<WordWrite> writes_;
  std::uint32_t stage_count_ = 0;
  std::uint32_t first_open_stage_ = 0;
  std::uint32_t next_stage_ = 0;
};

}  // namespace rackpool::native
