#include "recovery/object_mover.h"

#include <algorithm>

#include "index/object_format.h"

namespace rackpool {
namespace {

// A batch ends with the block that reaches this size.
constexpr std::size_t kBatchBytes = std::size_t{512} << 10;

}  // namespace

template <typename GetOffset, typename Visitor>
void ObjectMover::load_blocks(std::span<Copy> copies, bool should_invalidate, GetOffset get_offset,
                              Visitor visit) {
  std::vector<std::byte> buffer;
  std::vector<CachedLoad> loads;
  while (!copies.empty()) {
    std::size_t count = 0;
    std::size_t total_bytes = 0;
    while (count < copies.size() && total_bytes < kBatchBytes) {
      total_bytes += get_block_bytes(copies[count++].destination.size_class);
    }
    buffer.resize(total_bytes);
    loads.clear();
    MutableBytes space = buffer;
    for (const Copy& copy : copies.first(count)) {
      loads.push_back({get_offset(copy), space.first(get_block_bytes(copy.destination.size_class)),
                       should_invalidate});
      space = space.subspan(loads.back().output.size());
    }
    port_.load_batch(loads);
    visit(copies.first(count), loads);
    copies = copies.subspan(count);
  }
}

std::size_t ObjectMover::copy_blocks(std::span<const PublishedBlock> sources,
                                     const Allocate& allocate) {
  std::vector<WordOperation> slots;
  slots.reserve(sources.size());
  for (const PublishedBlock& source : sources) slots.push_back({.offset = source.slot});
  port_.execute(slots);

  const std::size_t first = copies_.size();
  std::size_t count = 0;
  for (; count < sources.size(); ++count) {
    const PublishedBlock& source = sources[count];
    const Slot current(slots[count].result);
    if (current.get_offset() != source.block.offset) continue;
    const std::optional<Block> destination = allocate(source.block.size_class);
    if (!destination) break;
    copies_.push_back({source.slot, current, *destination});
  }
  load_blocks(
      std::span(copies_).subspan(first), !RACKPOOL_MUTANT(skip_evacuation_invalidate),
      [](const Copy& copy) { return copy.source.get_offset(); },
      [this](auto copies, const auto& loads) { store_copies(copies, loads); });
  return count;
}

void ObjectMover::store_copies(std::span<Copy> copies, std::span<const CachedLoad> loads) {
  std::size_t run_begin = 0;
  for (std::size_t index = 0; index < copies.size(); ++index) {
    Copy& copy = copies[index];
    const MutableBytes block = loads[index].output;
    relocate_object(block, copy.source.get_offset(), copy.destination.offset);
    copy.hash = hash_bytes(block);
    // Adjacent destinations share one store and one flush.
    const PoolOffset end = copy.destination.offset + block.size();
    if (index + 1 < copies.size() && copies[index + 1].destination.offset == end) continue;
    const PoolOffset begin = copies[run_begin].destination.offset;
    port_.store(begin, {loads[run_begin].output.data(), end - begin});
    port_.flush(begin, end - begin);
    run_begin = index + 1;
  }
  port_.barrier();
}

void ObjectMover::discard_damaged_copies() {
  std::vector<Copy> intact;
  load_blocks(
      copies_, true, [](const Copy& copy) { return copy.destination.offset; },
      [&](auto copies, const auto& loads) {
        for (std::size_t index = 0; index < copies.size(); ++index) {
          if (hash_bytes(loads[index].output) == copies[index].hash ||
              RACKPOOL_MUTANT(skip_merge_read_back)) {
            intact.push_back(copies[index]);
          } else {
            heap_.release({&copies[index].destination, 1});
          }
        }
      });
  copies_ = std::move(intact);
}

void ObjectMover::commit_copies() {
  const std::vector<Copy> copies = std::exchange(copies_, {});
  std::vector<WordOperation> commits;
  commits.reserve(copies.size());
  for (const Copy& copy : copies) {
    const Slot moved(copy.source.get_tag(), copy.destination.offset, copy.destination.size_class);
    commits.push_back({.kind = WordOperation::Kind::compare_exchange,
                       .offset = copy.slot,
                       .operand = moved.get_word(),
                       .expected = RACKPOOL_MUTANT(evacuate_replaced_object)
                                       ? port_.load_word(copy.slot)
                                       : copy.source.get_word()});
  }
  port_.execute(commits);
  for (std::size_t index = 0; index < copies.size(); ++index) {
    const Copy& copy = copies[index];
    if (commits[index].result != commits[index].expected) {
      heap_.release({&copy.destination, 1});
      continue;
    }
    RACKPOOL_EVENT(object_evacuated);
    // Hints are processed on this thread, so none can have arrived for the draft.
    static_cast<void>(Heap::mark_published(copy.destination, copy.slot));
    moved_bytes_ += copy.source.get_block_bytes();
  }
}

}  // namespace rackpool
