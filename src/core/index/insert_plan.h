// Chooses in advance which of its buckets each key of an import goes into. The index never
// moves a key, so inserts that each take the emptier bucket meet a full pair at about 3/4 of the
// slots, earlier or later depending on the hash seed. A plan can move keys, and fills 99% of them.
#pragma once

#include <optional>
#include <vector>

#include "core/index/key_buckets.h"

namespace rackpool {

// It takes as much memory as the index. Only its const functions are thread-safe.
class InsertPlan {
 public:
  explicit InsertPlan(const IndexLevels& levels)
      : levels_(&levels),
        level_count_(levels.get_state().get_insertable_count()),
        hashes_(levels.get_first_bucket(level_count_) * kWordsPerLine) {}

  // Takes a Probe::hash. Once a key has found no slot, further ones are left out of the plan.
  void add_key(std::uint64_t hash);
  // Returns an index into the key's KeyLines, or nullopt if the plan lacks the key.
  [[nodiscard]] std::optional<std::size_t> find_bucket(std::uint64_t hash) const;

 private:
  // Returns the index in `hashes_` of the first slot of each of the key's buckets.
  [[nodiscard]] std::array<std::size_t, 2 * kMaxLevelCount> list_first_slots(
      std::uint64_t hash) const;

  const IndexLevels* levels_;
  std::size_t level_count_;
  // By slot. Zero if it is free.
  std::vector<std::uint64_t> hashes_;
  bool is_full_ = false;
};

}  // namespace rackpool
