// Lookups. They load slots uncached and objects through the cache, and write nothing to the pool.
#pragma once

#include <boost/container/static_vector.hpp>
#include <vector>

#include "core/index/damage_reporter.h"
#include "core/index/key_buckets.h"
#include "core/index/object_reader.h"
#include "core/index/scratch.h"
#include "core/index/section_budget.h"
#include "core/index/stamp_table.h"
#include "core/index/transaction_table.h"
#include "rackpool/session.h"

namespace rackpool {

// Fails with `invalid_argument` if a part of `key` is too long or empty. Only a page's tenant may
// be empty.
[[nodiscard]] Status check_key(ObjectKind kind, Key key);

[[nodiscard]] inline bool is_valid_key(ObjectKind kind, Key key) {
  return key.name.size() - 1 < kMaxKeyBytes && key.tenant.size() <= kMaxTenantBytes &&
         (!key.tenant.empty() || kind == ObjectKind::page);
}

// The object that a lookup found.
struct FoundObject {
  Slot slot;
  ObjectHeader header;
  std::uint64_t identity;
};

// What some lookups have seen of transactions.
struct TransactionTrace {
  // A hash of the found versions that transactions have published. Zero if there are none.
  std::uint64_t digest = 0;
  // The same for all found versions.
  std::uint64_t total_digest = 0;
  // Of the found versions that transactions have published, and that expire.
  ExpiryTime earliest_expiry{UINT64_MAX};
  // A slot that held the marker of a pending transaction.
  std::optional<PoolOffset> pending_slot;
  // Loaded after the last slot.
  ChangeCounts counts;

  [[nodiscard]] std::uint64_t get_plain_digest() const { return total_digest - digest; }
};

// One thread's reader. Call it inside a read section with `epoch`, and check `is_attached`
// afterwards: on a detached port the results are arbitrary.
class IndexReader {
 public:
  // A batch of up to this many lookups takes two round trips, or three with large values.
  static constexpr std::size_t kMaxBatchSize = 1024;
  // The same for `look_up_prefix`, where each load is a message.
  static constexpr std::size_t kMaxRemoteBatchSize = 8192;
  static constexpr std::size_t kMaxRemoteBatchBytes = std::size_t{8} << 20;
  // On a direct port, a batch is split into groups whose scratch fits the first-level cache.
  static constexpr std::size_t kDirectGroupSize = 64;

  // Unless `trusts_stamps`, every read invalidates.
  IndexReader(Port& port, const Layout& layout, Runtime& runtime, StampTable& stamps,
              bool trusts_stamps, const DamageReporter& damage);

  [[nodiscard]] std::size_t get_group_size() const {
    return port_.is_direct() ? kDirectGroupSize : kMaxBatchSize;
  }
  // Both are called outside the read section, so that nothing inside it allocates or calls a
  // handler: the first before up to `lookup_count` lookups, and the second after them.
  void reserve_scratch(std::size_t lookup_count) {
    if (lookup_count > reserved_count_) grow_scratch(std::min(lookup_count, kMaxBatchSize));
  }
  // As `reserve_scratch`, for `look_up_prefix`.
  void reserve_remote_scratch(std::size_t lookup_count);
  void report_failures() {
    if (!failures_.empty()) describe_failures();
  }

  // Sets the result of each lookup. Unless `found` is empty, also describes each found object in
  // the element of `found` with the same index.
  void look_up(ObjectKind kind, std::span<Lookup> lookups, Epoch epoch,
               std::span<FoundObject> found);
  // The same for values. `get_trace` describes all lookups between `begin_trace` and `end_trace`,
  // which need no read section.
  void look_up_and_trace(std::span<Lookup> lookups, Epoch epoch);
  // The same for the first `min_count` of `lookups`, at most kMaxBatchSize, and for as many more as
  // keep the transfers of all within `max_bytes`, at most kMaxRemoteBatchBytes.
  struct Prefix {
    std::size_t lookup_count;
    std::size_t byte_count;
  };
  [[nodiscard]] Prefix look_up_prefix(std::span<Lookup> lookups, Epoch epoch, std::size_t min_count,
                                      std::size_t max_bytes);
  // Returns what `lookup_count` lookups would transfer, if they resemble the last prefix.
  [[nodiscard]] std::size_t estimate_bytes(std::size_t lookup_count) const {
    return std::min(lookup_count, kMaxRemoteBatchSize) * bytes_per_lookup_;
  }
  void begin_trace() { trace_ = {}; }
  void end_trace();
  [[nodiscard]] const TransactionTrace& get_trace() const { return trace_; }

  // Returns whether lookups have failed with `timeout` since the last call, because they needed
  // too many round trips of their own. The caller repeats those singly, in other read sections.
  [[nodiscard]] bool take_deferral() {
    marker_count_ = 0;
    return std::exchange(has_deferral_, false);
  }

  // Returns whether lookups have found a value with an expiry time since the last call. The caller
  // checks those times.
  [[nodiscard]] bool take_found_expiry() {
    return has_found_expiry_ && std::exchange(has_found_expiry_, false);
  }

  // Fills `output` from `offset` of the object's value. The range lies inside the value.
  [[nodiscard]] Status load(const FoundObject& object, std::size_t offset, MutableBytes output);

 private:
  // A slot whose fingerprint matches the key of a lookup.
  struct Candidate {
    Slot slot;
    std::size_t lookup_index;
    StampTable::Stamp stamp;
  };

  // A lookup that has no candidate in the levels that were searched so far.
  struct Search {
    std::uint16_t lookup_index;
    // By level, as for `report_miss`.
    std::array<std::uint16_t, kMaxLevelCount> pairs;
  };

  // The bytes of a large block from `position`, loaded with its header to save a round trip. They
  // reach the lookup's output only after the key and the checksums have matched.
  struct Window {
    std::size_t lookup_index = 0;
    Slot slot;
    std::size_t position = 0;
    Bytes bytes;
  };

  // The arguments of one call.
  struct Batch {
    ObjectKind kind;
    std::span<Lookup> lookups;
    Epoch epoch;
    std::span<FoundObject> found;
    bool needs_counts = false;
    // Only in `look_up_prefix`. It has the two limits at first, and then the result.
    Prefix* prefix = nullptr;
  };

  // A lookup whose error lacks its message. It has a damaged slot or bucket, or an invalid key.
  struct Failure {
    Lookup* lookup;
    ObjectKind kind;
    Slot slot;
    std::optional<PoolOffset> bucket;
  };
  // Further failures of a call keep only their code.
  static constexpr std::size_t kMaxFailureCount = 64;

  void grow_scratch(std::size_t lookup_count);
  void record_failure(const Failure& failure, ErrorCode code);
  void describe_failures();
  void look_up_groups(Batch batch);
  // `count` is the number of lookups, which is a constant where a single lookup is inlined.
  void look_up_group(const Batch& batch, std::size_t count);
  // Fills `candidates_` with each lookup's first one, and returns their count. Completes each
  // lookup that has none.
  std::size_t find_candidates(const Batch& batch, std::size_t count);
  // The same for an index with further levels, once `hashes_` is filled.
  std::size_t find_candidates_in_levels(const Batch& batch, std::size_t count);
  // Loads `line_count` of `lines_` from `first_line` on into the same lines of `words_`.
  void load_buckets(const Batch& batch, std::size_t first_line, std::size_t line_count);
  // Sets `batch.prefix` from the pairs of buckets of `count` lookups, which `words_` has for one of
  // `level_count` levels after the other. Returns its number of lookups.
  std::size_t select_prefix(const Batch& batch, std::size_t count, std::size_t level_count);
  // Adds the first slot of `words` with the lookup's tag at `candidate`. Fails if there is none.
  bool add_candidate(const Batch& batch, std::size_t lookup_index, PairWords words,
                     Candidate*& candidate);
  // Fills `loads_` for the candidates that are in bounds, removes the others, and returns the
  // count.
  std::size_t plan_loads(const Batch& batch, std::size_t candidate_count, bool& has_large_block);
  // Appends a load of each large candidate's window, unless they total too many bytes. Returns the
  // number of all loads.
  std::size_t plan_windows(const Batch& batch, std::size_t candidate_count);
  // How much of the block the second round trip loads. Zero if the slot is out of bounds. If it
  // `assumes_key`, a prefix is only long enough for the lookup's own key.
  [[nodiscard]] std::size_t get_load_bytes(const Batch& batch, const Candidate& candidate,
                                           bool assumes_key) const;
  // Returns whether the candidate's block must be invalidated before its load.
  [[nodiscard]] bool plan_invalidation(const Candidate& candidate) const;
  // Sets the lookup's result from the loaded `object`. Returns whether it is the lookup's key.
  bool deliver_object(const Batch& batch, const Candidate& candidate, Bytes object);
  void defer_lookup(Lookup& lookup);
  // Call it before a lookup's own round trips. Returns whether it has deferred that lookup.
  bool defer_if_over_budget(const Batch& batch, std::size_t lookup_index);
  // Completes a lookup without a candidate. `pairs` has the index in `words_` of its pair of
  // buckets in each level.
  void report_miss(const Batch& batch, std::size_t lookup_index,
                   std::span<const std::uint16_t> pairs);
  // Completes a lookup whose first `candidate`, of which `object` was loaded, is not its key.
  void search_other_slots(const Batch& batch, const Candidate& candidate, Bytes object);
  // The general lookup in the buckets `lines`, which hold `words`, for the last two.
  void search_buckets(const Batch& batch, KeyLines lines, KeyWords words, const Candidate& loaded,
                      Bytes loaded_object);
  // Copies from `object` or the lookup's window if that holds the range, or else queues `request`.
  void read_range(const Batch& batch, std::size_t lookup_index, const RangeReader::Request& request,
                  Bytes object);
  void read_large_values(std::span<Lookup> lookups);

  Port& port_;
  const Layout& layout_;
  StampTable& stamps_;
  bool trusts_stamps_;
  const DamageReporter& damage_;
  RangeReader ranges_;
  SectionBudget budget_;

  // Decaying counts of the lookups, and by level of the candidates that it has had.
  std::uint32_t lookup_score_ = 0;
  std::array<std::uint32_t, kMaxLevelCount> level_scores_{};

  // What a lookup of the last prefix has transferred, on average.
  std::size_t bytes_per_lookup_ = 8 * kLineBytes;

  // Scratch for one batch. The vectors only grow.
  std::size_t reserved_count_ = 0;
  std::size_t marker_count_ = 0;
  bool has_deferral_ = false;
  bool has_found_expiry_ = false;
  TransactionTrace trace_;
  // Whether no slot has been loaded after `trace_.counts`.
  bool are_counts_current_ = false;
  boost::container::static_vector<Failure, kMaxFailureCount> failures_;
  std::vector<std::uint64_t> hashes_;
  std::vector<PoolOffset> lines_;
  LineAlignedVector<std::uint64_t> words_;
  std::vector<Search> searches_;
  std::vector<Candidate> candidates_;
  std::vector<CachedLoad> loads_;
  LineAlignedVector<std::byte> objects_;
  LineAlignedVector<std::byte> other_object_;
  std::vector<Window> windows_;
  LineAlignedVector<std::byte> window_bytes_;
  std::vector<RangeReader::Request> range_requests_;
  std::vector<std::size_t> range_lookup_indexes_;
};

}  // namespace rackpool
