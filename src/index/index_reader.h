// Lookups. They load slots uncached and objects through the cache, and write nothing to the pool.
#pragma once

#include <vector>

#include "index/object_reader.h"
#include "index/stamp_table.h"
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

// One thread's reader. Call it inside a read section with `epoch`, and check `is_attached`
// afterwards: on a detached port the results are arbitrary.
class IndexReader {
 public:
  // A batch of up to this many lookups takes two round trips, or three with large values.
  static constexpr std::size_t kMaxBatchSize = 1024;

  // Without `stamps`, every read invalidates.
  IndexReader(Port& port, const Layout& layout, StampTable* stamps)
      : port_(port), layout_(layout), stamps_(stamps), ranges_(port) {}

  // Sets the result of each lookup. Unless `found` is empty, also describes each found object in
  // the element of `found` with the same index.
  void look_up(ObjectKind kind, std::span<Lookup> lookups, Epoch epoch,
               std::span<FoundObject> found = {});

  // Fills `output` from `offset` of the object's value. The range lies inside the value.
  [[nodiscard]] Status load(const FoundObject& object, std::size_t offset, MutableBytes output);

 private:
  // A slot whose fingerprint matches the key of a lookup.
  struct Candidate {
    Slot slot;
    std::uint32_t lookup_index;
    bool needs_stamp;
  };

  void look_up_batch(ObjectKind kind, std::span<Lookup> lookups, Epoch epoch,
                     std::span<FoundObject> found);
  void load_buckets(ObjectKind kind, std::span<Lookup> lookups);
  // Returns the number of candidates.
  std::size_t load_candidates(std::span<Lookup> lookups, Epoch epoch);
  void read_large_values(std::span<Lookup> lookups);

  Port& port_;
  const Layout& layout_;
  StampTable* stamps_;
  RangeReader ranges_;

  // Scratch for one batch. The vectors only grow.
  std::vector<Probe> probes_;
  std::vector<PoolOffset> lines_;
  std::vector<std::uint64_t> words_;
  std::vector<Candidate> candidates_;
  std::vector<CachedLoad> loads_;
  std::vector<std::byte> objects_;
  std::vector<RangeReader::Request> range_requests_;
  std::vector<std::uint32_t> range_lookup_indexes_;
};

}  // namespace rackpool
