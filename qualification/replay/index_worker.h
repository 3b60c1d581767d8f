#pragma once

#include <array>
#include <vector>

#include "qualification/load/rate_schedule.h"
#include "qualification/replay/context.h"

namespace rackpool::replay {

// One of a node's index threads. It performs an equal share of every index load of that node.
class IndexWorker {
 public:
  IndexWorker(Context& context, Node& node, std::uint32_t thread_index);

  // Inserts this thread's share of the keys of the loads at time 0.
  void insert_initial_keys();
  // Returns when the last load has ended.
  void run_loads();

 private:
  static constexpr std::size_t kMaxBatchSize = 32;
  static_assert(kMaxBatchSize <= kMaxUpdateBatchSize);

  // This thread's share of one load.
  struct LoadShare {
    const IndexLoad& load;
    const ZipfSampler& sampler;
    const Tenant& tenant;
    KeyChecker& checker;
    Random random;
    RateSchedule schedule;
  };

  [[nodiscard]] bool run_step(LoadShare& share, double due_seconds);
  [[nodiscard]] bool run_lookup_batch(LoadShare& share, std::size_t count, bool is_timed);
  void check_lookup(const LoadShare& share, std::size_t index);
  [[nodiscard]] std::size_t get_update_batch_size(const LoadShare& share) const;
  // Updates the keys of the first `count` of `ranks_`, and sets the results of `writes_`. Returns
  // false if the node is fenced.
  [[nodiscard]] bool run_update_batch(LoadShare& share, std::size_t count, bool is_timed);
  [[nodiscard]] bool erase_key(LoadShare& share, std::uint64_t rank);
  [[nodiscard]] std::string describe_key(const LoadShare& share, std::uint64_t rank) const;

  Context& context_;
  SharedState& state_;
  const std::uint32_t node_index_;
  const std::uint32_t thread_index_;
  const std::uint16_t writer_;
  WriterRecord& record_;
  // Operations are issued in bursts this far apart, which bounds the wakeups of a large rack.
  const Duration wake_interval_;
  CheckedSession session_;
  // In order of their start times.
  std::vector<LoadShare> shares_;
  std::vector<std::byte> buffer_;
  std::array<Lookup, kMaxBatchSize> lookups_;
  std::array<Write, kMaxUpdateBatchSize> writes_;
  std::array<std::uint32_t, kMaxUpdateBatchSize> sequences_{};
  // Of the current batch of either kind.
  std::array<std::uint64_t, kMaxUpdateBatchSize> ranks_{};
  std::array<std::uint32_t, kMaxBatchSize> floors_{};
};

// A key's name is the 8 bytes of its rank. The key refers to `rank`.
[[nodiscard]] inline Key make_key(const Tenant& tenant, const std::uint64_t& rank) {
  return {tenant.name, {reinterpret_cast<const char*>(&rank), sizeof(rank)}};
}

}  // namespace rackpool::replay
