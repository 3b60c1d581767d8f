// Iteration over the values of a range of the index, in steps of bounded size.
#pragma once

#include <vector>

#include "core/index/object_reader.h"
#include "rackpool/session.h"

namespace rackpool {

// It reads each slot once, and a key stays in its slot until it is erased, so a key that exists
// throughout is returned exactly once. A part has its share of each level, so the parts of a scan
// need not know the same levels. One thread uses it at a time.
class ValueScanner {
 public:
  // `options` must be valid, and outlive the scanner.
  ValueScanner(Port& port, const Layout& layout, const ScanOptions& options);

  [[nodiscard]] static Status check_options(const ScanOptions& options);

  [[nodiscard]] bool is_finished() const { return next_bucket_ == end_bucket_; }
  [[nodiscard]] std::uint64_t get_next_bucket() const { return next_bucket_; }
  // Continues at `bucket`, unless it has passed that.
  void skip_to_bucket(std::uint64_t bucket);
  // The slots that the last call of `read_entries` has read.
  [[nodiscard]] PoolRange get_last_range() const { return last_range_; }
  // Returns the next entries, which are valid until the next call. It takes three round trips, and
  // a bounded number more for markers. Call it inside a
  // read section, and check `is_attached` afterwards.
  [[nodiscard]] std::span<const ScanEntry> read_entries();
  // How many damaged buckets and objects were found that may belong to the selection.
  [[nodiscard]] std::uint64_t get_damaged_count() const { return damaged_count_; }

 private:
  struct Candidate {
    Slot slot;
    PoolOffset slot_offset;
    // Room for all that the scan may need of the block, and how much of it is loaded.
    MutableBytes buffer;
    std::size_t loaded_bytes = 0;
  };

  // Resolves those of the bucket at `index` of `words_`. Fails once `marker_count` exceeds the
  // limit.
  bool resolve_markers(PoolOffset first_slot, std::size_t index, std::size_t& marker_count);
  void find_candidates();
  // Loads each candidate up to `get_needed_bytes(candidate)`, in one round trip.
  template <typename SizeFunction>
  void load_candidates(SizeFunction get_needed_bytes);
  [[nodiscard]] std::size_t get_selected_bytes(const Candidate& candidate) const;
  [[nodiscard]] bool is_selected(Key key) const;
  void add_entry(const Candidate& candidate);

  Port& port_;
  const Layout& layout_;
  const ScanOptions& options_;
  std::uint64_t next_bucket_ = 0;
  // Of this part in the level of `next_bucket_`.
  std::uint64_t end_bucket_ = 0;
  PoolRange last_range_;
  // Follows the index's occupancy, so that a step fills its budget and few buckets are loaded
  // twice.
  std::uint64_t step_bucket_count_ = 64;
  std::uint64_t damaged_count_ = 0;

  // Scratch for one step.
  std::vector<std::uint64_t> words_;
  std::vector<Candidate> candidates_;
  std::vector<CachedLoad> loads_;
  std::vector<std::byte> objects_;
  std::vector<ScanEntry> entries_;
};

}  // namespace rackpool
