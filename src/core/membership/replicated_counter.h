// A counter in the control region that one stray store cannot change. See
// journal/decisions/control-words.md.
//
// It has three replicas, on different pages. Each has its own encoding, so a pattern that is
// written over several of them gives no majority. Replica 0 is the plain value, for display.
//
// Invariants of a counter that only `increment_from` changes, while no replica is damaged:
// 1. No replica ever falls.
// 2. The replicas differ by at most 1: one moves from v to v + 1 only after all have reached v.
#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <optional>
#include <span>

#include "core/fabric/operations.h"
#include "core/layout/layout.h"

namespace rackpool {

inline constexpr std::size_t kReplicaCount = 3;

// The values of the replicas, which were not loaded atomically.
struct ReplicaValues {
  std::array<std::uint64_t, kReplicaCount> values{};

  // No stray store can raise it.
  [[nodiscard]] std::uint64_t get_minimum() const { return std::ranges::min(values); }
  [[nodiscard]] std::uint64_t get_maximum() const { return std::ranges::max(values); }
  // After any stray store, it lies between the other two replicas.
  [[nodiscard]] std::uint64_t get_median() const {
    return values[0] ^ values[1] ^ values[2] ^ get_minimum() ^ get_maximum();
  }
  [[nodiscard]] bool is_consistent() const { return get_maximum() - get_minimum() <= 1; }
  // Two zeros do not outvote the third replica, since one loss of memory can cover both.
  [[nodiscard]] bool has_majority() const {
    if (get_median() == 0) return is_consistent();
    return get_median() - get_minimum() <= 1 || get_maximum() - get_median() <= 1;
  }

  friend bool operator==(const ReplicaValues&, const ReplicaValues&) = default;
};

// Executes a batch in one round trip, through a port or a link.
using WordExecutor = std::function<void(std::span<WordOperation>)>;

template <typename Target>
[[nodiscard]] WordExecutor make_executor(Target& target) {
  return [&target](std::span<WordOperation> operations) { target.execute(operations); };
}

class ReplicatedCounter {
 public:
  using Operations = std::array<WordOperation, kReplicaCount>;
  using DamageHandler = std::function<void(PoolOffset replica)>;

  ReplicatedCounter(const Layout& layout, PoolOffset offset)
      : offset_(offset), stride_bytes_(layout.replica_stride_bytes) {}

  [[nodiscard]] PoolOffset get_offset(std::size_t replica) const {
    return offset_ + replica * stride_bytes_;
  }
  // Both map zero to zero.
  [[nodiscard]] static std::uint64_t encode(std::size_t replica, std::uint64_t value);
  [[nodiscard]] static ReplicaValues decode(std::span<const WordOperation, kReplicaCount> loads);

  [[nodiscard]] Operations make_loads() const;
  [[nodiscard]] WordOperation make_update(std::size_t replica, std::uint64_t expected,
                                          std::uint64_t value) const;

  // Returns consistent values, or inconsistent ones that two successive loads agree on, which
  // proves damage. Returns nullopt if the port is detached. `loaded` saves the first round trip.
  [[nodiscard]] std::optional<ReplicaValues> load_stable(
      const WordExecutor& execute, std::optional<ReplicaValues> loaded = {}) const;
  // The same, but it repairs a damaged replica. The result is inconsistent only without a majority.
  [[nodiscard]] std::optional<ReplicaValues> load_and_repair(
      const WordExecutor& execute, const DamageHandler& on_damage,
      std::optional<ReplicaValues> loaded = {}) const;
  // Every replica has reached `first`. Raises all of them above `last`, which is at most
  // `first` + 1. Returns whether this call made the final step.
  bool increment_from(const WordExecutor& execute, std::uint64_t first, std::uint64_t last) const;
  // Destroys the majority, so that no node trusts the counter again.
  void invalidate(const WordExecutor& execute) const;

 private:
  PoolOffset offset_;
  std::uint64_t stride_bytes_;
};

// The last fencing token of the locks whose name hash is `stripe` modulo kTokenStripeCount.
[[nodiscard]] inline ReplicatedCounter make_token_counter(const Layout& layout,
                                                          std::uint64_t stripe) {
  return {layout, layout.lock_tokens + stripe % kTokenStripeCount * kLineBytes};
}

}  // namespace rackpool
