// Republishes this node's objects in other blocks, with the same versions.
//
// Each step takes one round trip for a whole batch, so that a segment of small objects moves in a
// few dozen. No read section is needed: only the reclaimer's thread, which is the only caller, can
// free a source block.
#pragma once

#include <functional>

#include "heap/heap.h"
#include "index/slot.h"

namespace rackpool {

class ObjectMover {
 public:
  using Allocate = std::function<std::optional<Block>(SizeClass)>;

  ObjectMover(Port& port, Heap& heap) : port_(port), heap_(heap) {}

  // Copies those of `sources` that are still linked into drafts from `allocate`, until that returns
  // nullopt. Returns how many of `sources` it has dealt with.
  [[nodiscard]] std::size_t copy_blocks(std::span<const PublishedBlock> sources,
                                        const Allocate& allocate);
  // Reads the copies back, and frees those that differ from what was stored.
  void discard_damaged_copies();
  // Publishes each copy, or frees it if its source has been replaced.
  void commit_copies();

  [[nodiscard]] std::uint64_t get_moved_bytes() const { return moved_bytes_; }

 private:
  // A copy of an object that is not published yet.
  struct Copy {
    PoolOffset slot;
    Slot source;
    Block destination;
    std::uint64_t hash = 0;
  };

  // Loads the block at `get_offset(copy)` for each of `copies`, and passes each batch of them to
  // `visit(copies, loads)`. The outputs of a batch are adjacent.
  template <typename GetOffset, typename Visitor>
  void load_blocks(std::span<Copy> copies, bool should_invalidate, GetOffset get_offset,
                   Visitor visit);
  void store_copies(std::span<Copy> copies, std::span<const CachedLoad> loads);

  Port& port_;
  Heap& heap_;
  std::vector<Copy> copies_;
  std::uint64_t moved_bytes_ = 0;
};

}  // namespace rackpool
