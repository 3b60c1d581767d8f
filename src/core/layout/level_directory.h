// The pool's record of the index's further levels, in two replicas of these words:
//
//   state | bucket count of levels 1 to 3 | grower | 3 unused | id of each level's segments
//
// Each word but the grower has a value of 40 bits under a check of it and its index. A reader takes
// whichever replica of a word is valid, and the higher state. The words of a level are written
// before the state that includes it, and keep their values from then on.
#pragma once

#include <functional>
#include <optional>

#include "core/fabric/port.h"
#include "core/layout/layout.h"

namespace rackpool {

// A view without state of its own. Thread-safe.
class LevelDirectory {
 public:
  // Loads whole lines.
  using WordReader = std::function<void(PoolOffset, std::span<std::uint64_t>)>;

  explicit LevelDirectory(const Layout& layout) : layout_(layout), levels_(*layout.levels) {}

  // Of one replica.
  [[nodiscard]] static std::uint64_t compute_bytes(const Geometry& geometry) {
    return kLineBytes + round_up(geometry.get_segment_capacity() * kWordBytes, kLineBytes);
  }
  [[nodiscard]] static std::uint64_t encode(LevelState state);
  // It holds zero, or the only incarnation that may write the words of a new level.
  [[nodiscard]] PoolOffset get_grower_offset() const {
    return layout_.level_directories[0] + kMaxLevelCount * kWordBytes;
  }

  // Adds the pool's current levels to `Layout::levels`. It allocates only for the error `corrupt`,
  // which also results from a detached port, and keeps each level that it could read.
  [[nodiscard]] Status refresh(const WordReader& read_words) const;
  [[nodiscard]] Status refresh(Port& port) const;

  // Writes the words of the next level. The caller is the grower, and has called `refresh`.
  void write_level(Port& port, std::uint64_t bucket_count,
                   std::span<const SegmentId> segments) const;
  // Returns the words that `write_level` stores, with their offsets, for a stopped pool's file.
  [[nodiscard]] std::vector<std::pair<PoolOffset, std::uint64_t>> list_level_words(
      std::uint64_t bucket_count, std::span<const SegmentId> segments) const;
  // Raises each replica of the state to `state`.
  void raise_state(Port& port, LevelState state) const;
  // Rewrites each damaged word of the known levels.
  void repair_levels(Port& port) const;

 private:
  // Whether any segment has the label of an index level.
  [[nodiscard]] bool has_index_segment(const WordReader& read_words) const;
  [[nodiscard]] bool load_segments(const WordReader& read_words, std::uint64_t begin,
                                   std::uint64_t end) const;
  // Sets both replicas of the words from `first_index` on to `values`.
  void write_values(Port& port, std::uint64_t first_index,
                    std::span<const std::uint64_t> values) const;

  const Layout& layout_;
  IndexLevels& levels_;
};

}  // namespace rackpool
