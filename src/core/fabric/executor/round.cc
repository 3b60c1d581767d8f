#include "core/fabric/executor/round.h"

namespace rackpool {

void Round::flush_region(PoolOffset offset) {
  const std::uint64_t region = to_integer(offset) / kRegionBytes;
  if (region >= is_flushed_.size()) is_flushed_.resize(region + 1);
  if (is_flushed_[region]) return;
  const Bytes rest = memory_.subspan(region * kRegionBytes);
  model_.invalidate_range(rest.data(), std::min(rest.size(), kRegionBytes));
  is_flushed_[region] = true;
}

Round::Word& Round::find_word(PoolOffset offset) {
  const std::size_t position = find_position(offset);
  if (positions_[position] != kNoWord) return words_[positions_[position]];
  positions_[position] = static_cast<std::uint16_t>(words_.size());
  return words_.emplace_back(offset, load_current_word(offset),
                             static_cast<std::uint32_t>(position));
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
  if (std::exchange(has_streamed_lines_, false) && !RACKPOOL_MUTANT(write_log_before_lines))
    native::fence_stores();
  order_stores();  // Cached lines, then the log.
  writes_.clear();
  for (Stage& stage :
       std::span(stages_).first(std::min<std::size_t>(stage_count_, stages_.size()))) {
    if (stage.writes.empty()) continue;
    stage.writes.front().starts_stage = writes_.empty() ? 0 : 1;
    stage.writes.front().starts_checkpoint = std::exchange(stage.has_repeated_word, false) ? 1 : 0;
    writes_.insert(writes_.end(), stage.writes.begin(), stage.writes.end());
    stage.writes.clear();
  }
  for (const Word& word : words_) positions_[word.position] = kNoWord;
  words_.clear();
  stage_count_ = first_open_stage_ = next_stage_ = 0;
  return writes_;
}

}  // namespace rackpool
