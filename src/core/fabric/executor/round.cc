#include "core/fabric/executor/round.h"

namespace rackpool {

std::uint64_t Round::load_current_word(PoolOffset offset) {
  if (model_.is_coherent() || RACKPOOL_MUTANT(serve_from_stale_cache))
    return native::load_cached_word(&memory_[to_integer(offset)]);
  const std::uint64_t region = to_integer(offset) / kRegionBytes;
  if (region >= is_flushed_.size()) is_flushed_.resize(region + 1);
  if (!is_flushed_[region]) {
    const Bytes rest = memory_.subspan(region * kRegionBytes);
    model_.invalidate_range(rest.data(), std::min(rest.size(), kRegionBytes));
    is_flushed_[region] = true;
  }
  return native::load_cached_word(&memory_[to_integer(offset)]);
}

Round::Word& Round::find_entry(PoolOffset offset) {
  for (std::size_t index = reduce_to_range(to_integer(offset) * 0x9e3779b97f4a7c15, kMaxWordCount);;
       index = (index + 1) % kMaxWordCount) {
    Word& word = words_[index];
    if (word.offset == offset || word.offset == PoolOffset{kAllOnes}) return word;
  }
}

Round::Word& Round::find_word(PoolOffset offset) {
  Word& word = find_entry(offset);
  if (word.offset == offset) return word;
  used_words_.push_back(&word);
  return word = {offset, load_current_word(offset)};
}

void Round::add_write(Word& word) {
  if (stages_.size() < stage_count_) stages_.resize(stage_count_);
  Stage& stage = stages_[word.access_stage];
  if (word.write_stage == word.access_stage) {
    stage.writes[word.write_index].value = word.value;
    return;
  }
  stage.has_repeated_word |= word.write_stage != kNoStage;
  word.write_stage = word.access_stage;
  word.write_index = static_cast<std::uint32_t>(stage.writes.size());
  stage.writes.emplace_back(to_integer(word.offset), 0, 0, word.value);
}

std::span<const WordWrite> Round::finish_round() {
  if (std::exchange(has_stored_lines_, false) && !RACKPOOL_MUTANT(write_log_before_lines))
    model_.fence_stores();
  writes_.clear();
  for (Stage& stage :
       std::span(stages_).first(std::min<std::size_t>(stage_count_, stages_.size()))) {
    if (stage.writes.empty()) continue;
    stage.writes.front().starts_stage = writes_.empty() ? 0 : 1;
    stage.writes.front().starts_checkpoint = std::exchange(stage.has_repeated_word, false) ? 1 : 0;
    writes_.insert(writes_.end(), stage.writes.begin(), stage.writes.end());
    stage.writes.clear();
  }
  for (Word* const word : used_words_) word->offset = PoolOffset{kAllOnes};
  used_words_.clear();
  stage_count_ = first_open_stage_ = next_stage_ = 0;
  return writes_;
}

}  // namespace rackpool
