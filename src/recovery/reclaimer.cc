#include "recovery/reclaimer.h"

#include "index/slot.h"

namespace rackpool {
namespace {

// Bounds how long the heap's mutex is held, and the size of one round trip.
constexpr std::size_t kBatchSize = 1024;

template <typename T, typename Visitor>
void for_each_batch(std::span<T> elements, Visitor visit) {
  for (std::size_t first = 0; first < elements.size(); first += kBatchSize) {
    visit(elements.subspan(first, std::min(kBatchSize, elements.size() - first)));
  }
}

}  // namespace

void Reclaimer::process_hints(std::span<const PoolOffset> offsets) {
  for_each_batch(offsets, [this](std::span<const PoolOffset> batch) {
    hinted_blocks_.clear();
    heap_.find_hinted_blocks(batch, hinted_blocks_);
    retire_unlinked(hinted_blocks_);
  });
}

void Reclaimer::retire_unlinked(std::span<const PublishedBlock> blocks) {
  for_each_batch(blocks, [this](std::span<const PublishedBlock> batch) {
    loads_.clear();
    for (const PublishedBlock& block : batch) {
      port_.prefetch_line(block.slot);
      loads_.push_back({.offset = block.slot});
    }
    // A reader that still holds one of the blocks entered its section before the block was
    // unlinked. Only an epoch that is read from the pool after the slots is as late as its own.
    loads_.push_back({.offset = membership_.get_epoch_offset()});
    const Epoch earlier_epoch = membership_.get_sections().get_node_epoch();
    port_.execute(loads_);
    const Epoch epoch =
        RACKPOOL_MUTANT(retire_with_node_epoch) ? earlier_epoch : Epoch{loads_.back().result};
    if (loads_.back().result == kAllOnes) return;

    std::vector<Block> unlinked;
    unlinked.reserve(batch.size());
    for (std::size_t index = 0; index < batch.size(); ++index) {
      if (Slot(loads_[index].result).get_offset() != batch[index].block.offset ||
          (RACKPOOL_MUTANT(trust_hint) && batch.data() == hinted_blocks_.data())) {
        unlinked.push_back(batch[index].block);
      }
    }
    if (unlinked.empty()) return;
    heap_.retire(unlinked);
    retired_.push_back({.epoch = epoch, .blocks = std::move(unlinked)});
  });
}

void Reclaimer::begin_adoption_grace_period(std::vector<SegmentId> segments) {
  if (RACKPOOL_MUTANT(skip_adoption_grace_period)) {
    for (const SegmentId segment : std::exchange(segments, {})) heap_.end_grace_period(segment);
  }
  retired_.push_back({.epoch = membership_.load_epoch(), .adopted_segments = std::move(segments)});
}

bool Reclaimer::continue_sweep() {
  if (unswept_segments_.empty() && std::exchange(is_sweep_requested_, false) &&
      !RACKPOOL_MUTANT(skip_sweep)) {
    for (const ObjectKind kind : {ObjectKind::value, ObjectKind::page}) {
      for (const SegmentSummary& segment : heap_.list_segments(kind)) {
        unswept_segments_.push_back(segment.id);
      }
    }
  }
  constexpr std::size_t kStepBlockCount = 16384;
  std::vector<PublishedBlock> blocks;
  for (std::size_t count = 0; count + blocks.size() < kStepBlockCount && !unswept_segments_.empty();
       ++count) {
    std::ranges::copy(heap_.list_published_blocks(unswept_segments_.back()),
                      std::back_inserter(blocks));
    unswept_segments_.pop_back();
  }
  retire_unlinked(blocks);
  return is_sweep_requested_ || !unswept_segments_.empty();
}

std::uint64_t Reclaimer::release_expired() {
  std::uint64_t count = 0;
  while (!retired_.empty() && membership_.has_grace_period_ended(retired_.front().epoch)) {
    const RetiredBatch& batch = retired_.front();
    heap_.release(batch.blocks);
    for (const SegmentId segment : batch.adopted_segments) heap_.end_grace_period(segment);
    count += batch.blocks.size();
    retired_.pop_front();
  }
  return count;
}

}  // namespace rackpool
