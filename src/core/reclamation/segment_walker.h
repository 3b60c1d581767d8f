// Finds the index slots that reference a segment, from the segment's own bytes: each object's
// header gives its key, its buckets and the position of the next object.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "core/base/hash.h"
#include "core/heap/segment_state.h"
#include "core/index/object_format.h"
#include "core/index/object_reader.h"
#include "core/membership/section_table.h"

namespace rackpool {

// An index slot, and the word that it held.
struct SlotReference {
  PoolOffset offset;
  Slot slot;
};

struct LinkedObject : SlotReference {
  // From the object's header. No check covers the size class in a slot.
  SizeClass size_class;
  // The position of a cleaner's copy in its destination segment.
  std::uint32_t copy_position = 0;
  // Detects a stray store into this structure, which is in the application's heap.
  std::uint64_t checksum = compute_checksum();

  [[nodiscard]] std::uint64_t compute_checksum() const {
    return mix_bits(mix_bits(mix_bits(~to_integer(offset)) ^ slot.get_word()) ^
                    (std::uint64_t{copy_position} << 8 | to_integer(size_class)));
  }
  // A damaged structure stays damaged.
  void set_copy_position(std::uint64_t position) {
    checksum ^= compute_checksum();
    copy_position = static_cast<std::uint32_t>(position);
    checksum ^= compute_checksum();
  }
  [[nodiscard]] bool is_intact() const { return checksum == compute_checksum(); }
};

struct SegmentRange {
  PoolOffset offset;
  std::uint64_t size;
  ObjectKind kind;
};

// One thread uses it at a time. It opens a read section only to resolve a marker, and so its
// results are valid only if the caller then confirms that the segment was not reused.
class SegmentWalker {
 public:
  // Returns whether the walk is to continue.
  using Visitor = std::function<bool(std::span<const LinkedObject>)>;

  SegmentWalker(Port& port, const Layout& layout, SectionStack& sections)
      : port_(port), layout_(layout), sections_(sections) {}

  // Afterwards `walk_range` keeps its buffers at their addresses.
  void reserve_scratch();
  // Passes the slots of the objects that tile `range` to `visit`, in batches and in order of
  // position. Returns how many bytes it has walked, which is less than the range only if `visit`
  // ended the walk or the next header is damaged.
  std::uint64_t walk_range(SegmentRange range, const Visitor& visit);
  // The same for ranges that are not tiled, by trying every line as a header.
  void search_ranges(std::span<const SegmentRange> ranges, const Visitor& visit);
  // Returns the offsets of the objects that tile `range`, linked or not, up to the first line that
  // is neither a header nor a filler.
  [[nodiscard]] std::vector<PoolOffset> list_objects(SegmentRange range);

 private:
  struct Walk {
    PoolOffset position;
    PoolOffset end;
    ObjectKind kind;
    bool is_tiled;
    // The size of the last object.
    std::uint64_t stride = 0;
    bool is_damaged = false;
  };

  void load_windows(const Walk& walk, std::uint64_t window_bytes);
  // Advances `walk` through the headers that `window` holds, and notes their buckets.
  void parse_window(Walk& walk, const CachedLoad& window);
  // Returns the slots of the objects that were noted since the last call.
  std::span<const LinkedObject> find_slots();

  Port& port_;
  const Layout& layout_;
  SectionStack& sections_;
  // Scratch.
  std::vector<std::byte> buffer_;
  std::vector<CachedLoad> windows_;
  std::vector<std::pair<PoolOffset, SizeClass>> objects_;
  // As known before the first of `objects_` was noted.
  std::size_t level_count_ = 1;
  // Two for each of `objects_` and each level.
  std::vector<PoolOffset> buckets_;
  std::vector<std::uint64_t> bucket_words_;
  std::vector<LinkedObject> references_;
};

}  // namespace rackpool
