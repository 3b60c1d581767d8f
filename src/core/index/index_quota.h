// Bounds each tenant's share of the index. Like the quota on bytes, it rests on a fixed sample and
// on no counter, so it is right after any crash. See journal/decisions/quotas.md.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <vector>

#include "core/fabric/port.h"
#include "core/index/insert_plan.h"

namespace rackpool {

// Thread-safe. No call waits for another thread's round trips.
class IndexQuota {
 public:
  IndexQuota(Port& port, const Layout& layout);

  // Admits every insert from now on.
  void disable() { is_enabled_.store(false); }
  // For an import. It must precede this node's first write.
  void set_insert_plan(std::unique_ptr<const InsertPlan> plan) { insert_plan_ = std::move(plan); }
  // As InsertPlan::find_bucket.
  [[nodiscard]] std::optional<std::size_t> find_planned_bucket(const Probe& probe) const {
    return insert_plan_ ? insert_plan_->find_bucket(probe.hash) : std::nullopt;
  }
  // How many values one tenant may have.
  [[nodiscard]] std::uint64_t get_max_key_count() const { return max_key_count_; }
  // Returns whether the latest sample permits `object` as a new value under `probe`. It takes no
  // round trip.
  [[nodiscard]] bool admit_insert(const Probe& probe, Slot object);
  // Whether this node has taken no sample, or has admitted many inserts since the last.
  [[nodiscard]] bool needs_sample() const { return needs_sample_.load(std::memory_order_relaxed); }
  // It needs no read section: a block that is reused meanwhile only miscounts one key.
  void update_sample();

 private:
  // By slot.
  struct Sample {
    std::vector<std::uint64_t> words;
    // Zero unless the slot holds a value.
    std::vector<std::uint64_t> tenant_hashes;
  };

  // Fills `sample.tenant_hashes`. It loads only the objects that `previous_sample_` lacks.
  void load_tenants(Sample& sample);

  Port& port_;
  const Layout& layout_;
  const std::uint64_t max_key_count_;
  // The mean number of this node's inserts between two samples.
  const std::uint64_t sample_interval_;
  std::atomic<bool> is_enabled_;
  std::atomic<bool> needs_sample_;
  // The tenants that are at their quota, up to the first zero. At 1%, fewer than 200 can be.
  std::array<std::atomic<std::uint64_t>, 256> exhausted_hashes_{};
  std::unique_ptr<const InsertPlan> insert_plan_;
  Mutex mutex_;
  std::shared_ptr<const Sample> previous_sample_;
};

}  // namespace rackpool
