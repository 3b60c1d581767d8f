// Chooses in advance which of its two buckets each key of an import goes into. The index never
// moves a key, so inserts that each take the emptier bucket meet a full pair at about 3/4 of the
// slots, earlier or later depending on the hash seed. A plan can move keys, and fills 99% of them.
#pragma once

#include <optional>
#include <vector>

#include "core/index/slot.h"

namespace rackpool {

// It takes as much memory as the index. Only its const functions are thread-safe.
class InsertPlan {
 public:
  explicit InsertPlan(const BucketArray& index)
      : index_(index), hashes_(index.bucket_count * kWordsPerLine) {}

  // Takes a Probe::hash. Once a key has found no slot, further ones are left out of the plan.
  void add_key(std::uint64_t hash);
  // Returns an index into BucketPair::lines, or nullopt if the plan lacks the key.
  [[nodiscard]] std::optional<std::size_t> find_bucket(std::uint64_t hash) const;

 private:
  // Returns the index in `hashes_` of the first slot of the bucket at `line`.
  [[nodiscard]] std::size_t get_first_position(PoolOffset line) const {
    return (line - index_.offset) / kWordBytes;
  }

  BucketArray index_;
  // By slot. Zero if it is free.
  std::vector<std::uint64_t> hashes_;
  bool is_full_ = false;
};

}  // namespace rackpool
