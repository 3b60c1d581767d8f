// IndexWriter::try_commit_in_order.
//
// The inserts first place their tentative slots, which no reader sees. One request then has
// each commit's final compare-exchange, chained to that of the commit that it follows. Whatever
// fails or is skipped keeps the outcome `retry`. None is `superseded`, which would order it before
// a write that may have preceded the commit that it follows.
//
// No chain spans two shards. On several devices, the commits therefore run in waves of one round
// trip, each of which has the next commit of every sequence.

#include "core/index/index_writer.h"

namespace rackpool {
namespace {

using Outcome = Commit::Outcome;
using Kind = WordOperation::Kind;

}  // namespace

// A later put of a key expects the word of the previous one, and so needs no plan of its own.
void IndexWriter::link_repeated_keys(std::span<Commit* const> commits) {
  const std::size_t mask = std::bit_ceil(2 * commits.size()) - 1;
  last_steps_.assign(mask + 1, nullptr);
  steps_.resize(commits.size());
  first_commits_.clear();
  for (std::size_t index = 0; index < commits.size(); ++index) {
    Commit& commit = *commits[index];
    std::size_t position = commit.probe.hash & mask;
    while (last_steps_[position] != nullptr &&
           !last_steps_[position]->commit->probe.has_same_key(commit.probe))
      position = (position + 1) & mask;
    steps_[index] = {&commit, std::exchange(last_steps_[position], &steps_[index])};
    commit.unlinked = {};
    if (steps_[index].previous == nullptr) first_commits_.push_back(&commit);
  }
}

void IndexWriter::prepare_steps(Appender& appender) {
  operations_.clear();
  auto step = steps_.begin();
  for (std::size_t index = 0; index < attempts_.size(); ++index) {
    while (step->commit != attempts_[index].commit) ++step;
    const WordOperation& change = changes_[index];
    step->offset = change.offset;
    step->is_tentative = attempts_[index].is_insert();
    step->expected = step->is_tentative ? change.operand : change.expected;
    step->is_ready = !step->is_tentative;
    if (step->is_tentative) operations_.push_back(change);
  }
  if (operations_.empty()) return;
  appender.commit(operations_);
  std::erase_if(attempts_, [](const Attempt& attempt) { return !attempt.is_insert(); });
  reload_buckets();
  step = steps_.begin();
  for (std::size_t index = 0; index < attempts_.size(); ++index) {
    while (step->commit != attempts_[index].commit) ++step;
    step->is_tentative = operations_[index].result == operations_[index].expected;
    step->is_ready = step->is_tentative && !has_conflicting_insert(attempts_[index]);
  }
}

std::size_t IndexWriter::assign_waves() {
  const std::size_t wave_distance = port_.has_shards() ? 1 : 0;
  std::size_t wave_count = 0;
  for (std::size_t index = 0; index < steps_.size(); ++index) {
    Step& step = steps_[index];
    Commit& commit = *step.commit;
    if (const Step* const previous = step.previous) {
      step.offset = previous->offset;
      step.expected = previous->commit->object.get_word();
      step.is_ready = previous->is_ready && !commit.expected;
      step.wave = previous->wave;
    }
    if (commit.follows_previous) {
      // A refusal is valid only after the commit that it follows.
      commit.outcome = Outcome::retry;
      step.is_ready &= steps_[index - 1].is_ready;
      step.wave = std::max(step.wave, steps_[index - 1].wave + wave_distance);
    }
    if (step.is_ready) wave_count = std::max(wave_count, step.wave + 1);
  }
  return wave_count;
}

void IndexWriter::execute_wave(std::size_t wave, Appender& appender) {
  const bool has_shards = port_.has_shards();
  operations_.clear();
  for (std::size_t index = 0; index < steps_.size(); ++index) {
    Step& step = steps_[index];
    if (step.wave != wave) continue;
    const bool follows_previous = step.commit->follows_previous;
    if (has_shards && follows_previous)
      step.is_ready &= steps_[index - 1].commit->outcome == Outcome::committed;
    if (!step.is_ready) continue;
    operations_.push_back(
        {follows_previous && !has_shards ? Kind::chained_compare_exchange : Kind::compare_exchange,
         step.offset, step.commit->object.get_word(), step.expected});
  }
  if (operations_.empty()) return;
  appender.commit(operations_);
  auto operation = operations_.begin();
  for (Step& step : steps_) {
    if (step.wave != wave || !step.is_ready) continue;
    const std::uint64_t result = operation++->result;
    if (result == kAllOnes) step.commit->outcome = Outcome::unknown;
    if (result != step.expected) continue;
    step.commit->outcome = Outcome::committed;
    if (!std::exchange(step.is_tentative, false)) step.commit->unlinked = Slot(step.expected);
  }
}

void IndexWriter::try_commit_in_order(std::span<Commit* const> commits, Appender& appender) {
  link_repeated_keys(commits);
  plan_batch(first_commits_, /*may_abort=*/false);
  if (!operations_.empty()) port_.execute_unordered(operations_);
  prepare_steps(appender);
  const std::size_t wave_count = assign_waves();
  if (wave_count > 1) budget_.start_timer();
  for (std::size_t wave = 0; wave < wave_count; ++wave) {
    if (wave != 0 && (budget_.is_exhausted() || is_past_deadline())) break;
    execute_wave(wave, appender);
  }
  operations_.clear();
  for (const Step& step : steps_) {
    if (!step.is_tentative) continue;
    operations_.push_back(
        {Kind::compare_exchange, step.offset, layout_.get_empty_word(step.offset), step.expected});
  }
  if (!operations_.empty()) port_.execute_unordered(operations_);
}

}  // namespace rackpool
