// Copies a victim's objects into a destination segment, and compares copies with their sources.
#pragma once

#include <span>
#include <vector>

#include "core/reclamation/segment_walker.h"

namespace rackpool {

// Each copy is at `LinkedObject::copy_position` of the segment that starts at `destination`. One
// thread uses it at a time.
class ObjectCopier {
 public:
  // Callers pass objects in batches of about this size, which bounds the buffers.
  static constexpr std::uint64_t kBatchBytes = 256 * kSealBytes;

  explicit ObjectCopier(Port& port) : port_(port) {}

  // Removes the first batch from `objects`, which is not empty, and returns it.
  [[nodiscard]] static std::span<const LinkedObject> take_batch(
      std::span<const LinkedObject>& objects);

  // Stores and flushes copies of `objects`, whose copy positions are adjacent.
  void store_copies(std::span<const LinkedObject> objects, PoolOffset destination);
  // Stores and flushes a filler that covers `range`, unless that is empty.
  void store_filler(PoolRange range);
  // Returns whether each copy equals a new load of its source.
  [[nodiscard]] bool verify_copies(std::span<const LinkedObject> objects, PoolOffset destination);
  // Keeps those of `objects` whose version is among the blocks at `copies`, and sets their copy
  // positions. It compares only headers.
  void match_copies(std::vector<LinkedObject>& objects, std::span<const PoolOffset> copies,
                    PoolOffset destination);

 private:
  // Loads the block at `get_offset(object)` for each of `objects`, one after another.
  template <typename GetOffset>
  MutableBytes load_blocks(std::span<const LinkedObject> objects, GetOffset get_offset,
                           std::vector<std::byte>& buffer);
  // Loads the sources of `objects`, and adjusts each to the address of its copy.
  Bytes load_relocated(std::span<const LinkedObject> objects, PoolOffset destination,
                       std::vector<std::byte>& buffer);
  std::vector<ObjectHeader> load_headers(std::span<const PoolOffset> offsets);

  Port& port_;
  // Scratch. `expected_copies_` is separate from `copies_`, where a repeated stray store would
  // cause the same damage again.
  std::vector<std::byte> copies_;
  std::vector<std::byte> expected_copies_;
  std::vector<CachedLoad> loads_;
};

}  // namespace rackpool
