// Adds a level to the index of a running pool; see core/layout/index_levels.h.
//
// 1. The grower claims segments, fills them with empty slots, seals and verifies them, and lists
//    them in the directory. It owns them, so the recovery of a failed grower frees them.
// 2. It publishes the level as pending. The growth now completes without the grower, because a
//    recovery keeps each segment of a published level.
// 3. Each node loads the state when it joins, and with the first renewal of its lease in each
//    period of a few epochs. The ticking node loads it with each renewal.
// 4. The ticking node waits for two grace periods. The first begins with the next period, so after
//    it each agent has issued a load that finds the level. After the second, each has adopted the
//    level, and no older read section is open. That node then publishes the level as insertable.
//
// models/levels.pml is the model. See journal/decisions/index-growth.md.
#pragma once

#include "core/layout/level_directory.h"
#include "core/membership/membership.h"

namespace rackpool {

struct Member;

// Step 3 for a node that has just loaded its first epoch. It also repairs the levels' metadata.
[[nodiscard]] Status adopt_index_levels(Member& member);

// Steps 3 and 4. Agent thread only.
class LevelAgent {
 public:
  LevelAgent(Port& port, const Layout& layout, Membership& membership)
      : port_(port), layout_(layout), membership_(membership) {}

  // Appends the loads that are due to `operations`, which hold the stores of a renewal.
  void append_loads(std::vector<WordOperation>& operations);
  // Call it once those `operations` have been executed.
  void handle_renewal(std::span<const WordOperation> operations);

 private:
  // The grace periods of a pending level.
  struct Wait {
    std::size_t level_count = 0;
    int remaining_count = 0;
    Epoch epoch{};
  };

  Port& port_;
  const Layout& layout_;
  Membership& membership_;
  Wait wait_;
  // The end of the period of the last loads, and their position in the current renewal.
  Epoch period_end_{};
  std::optional<std::size_t> load_index_;
};

// Implements Session::grow_index.
[[nodiscard]] Status grow_index(Member& member, std::uint64_t capacity,
                                const std::function<void(std::uint64_t, std::uint64_t)>& report);
// Fails as `grow_index` would if the pool had `added_segment_count` more segments. It changes
// nothing.
[[nodiscard]] Status check_index_growth(Member& member, std::uint64_t capacity,
                                        std::uint64_t added_segment_count);

}  // namespace rackpool
