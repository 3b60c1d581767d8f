#include "core/membership/replicated_counter.h"

namespace rackpool {
namespace {

// Odd, so that each has an inverse modulo 2^64.
constexpr std::array<std::uint64_t, kReplicaCount> kMultipliers{1, 0x9e3779b97f4a7c15,
                                                                0xbf58476d1ce4e5b9};
constexpr std::array<std::uint64_t, kReplicaCount> kInverses{1, 0xf1de83e19937733d,
                                                             0x96de1b173f119089};
static_assert(kMultipliers[1] * kInverses[1] == 1 && kMultipliers[2] * kInverses[2] == 1);

constexpr ReplicaValues kDetachedValues{{kAllOnes, kAllOnes* kInverses[1], kAllOnes* kInverses[2]}};

}  // namespace

std::uint64_t ReplicatedCounter::encode(std::size_t replica, std::uint64_t value) {
  return value * kMultipliers[replica];
}

ReplicaValues ReplicatedCounter::decode(std::span<const WordOperation, kReplicaCount> loads) {
  return {{loads[0].result, loads[1].result * kInverses[1], loads[2].result * kInverses[2]}};
}

ReplicatedCounter::Operations ReplicatedCounter::make_loads() const {
  return {{{.offset = get_offset(0)}, {.offset = get_offset(1)}, {.offset = get_offset(2)}}};
}

WordOperation ReplicatedCounter::make_update(std::size_t replica, std::uint64_t expected,
                                             std::uint64_t value) const {
  return {WordOperation::Kind::compare_exchange, get_offset(replica), encode(replica, value),
          encode(replica, expected)};
}

// An iteration is repeated only if another node has changed the counter during it.
std::optional<ReplicaValues> ReplicatedCounter::load_stable(
    const WordExecutor& execute, std::optional<ReplicaValues> loaded) const {
  while (!loaded || !loaded->is_consistent()) {
    Operations loads = make_loads();
    execute(loads);
    if (loaded == decode(loads)) break;
    loaded = decode(loads);
  }
  return loaded == kDetachedValues ? std::nullopt : loaded;
}

std::optional<ReplicaValues> ReplicatedCounter::load_and_repair(
    const WordExecutor& execute, const DamageHandler& on_damage,
    std::optional<ReplicaValues> loaded) const {
  loaded = load_stable(execute, loaded);
  while (loaded && !loaded->is_consistent() && loaded->has_majority()) {
    const std::uint64_t median = loaded->get_median();
    // A replica at median + 1 may belong to an increment in progress, and must not be lowered.
    const std::uint64_t outlier =
        loaded->get_maximum() - median > 1 ? loaded->get_maximum() : loaded->get_minimum();
    const std::size_t replica = std::ranges::find(loaded->values, outlier) - loaded->values.begin();
    WordOperation repair = make_update(replica, outlier, median);
    execute({&repair, 1});
    if (repair.result == repair.expected) on_damage(repair.offset);
    loaded = load_stable(execute);
  }
  return loaded;
}

bool ReplicatedCounter::increment_from(const WordExecutor& execute, std::uint64_t first,
                                       std::uint64_t last) const {
  std::array<WordOperation, 2 * kReplicaCount> updates;
  const std::size_t update_count = first == last ? kReplicaCount : updates.size();
  for (std::size_t index = 0; index < update_count; ++index) {
    const std::uint64_t value = first + index / kReplicaCount;
    updates[index] = make_update(index % kReplicaCount, value, value + 1);
  }
  execute(std::span(updates).first(update_count));
  return updates[update_count - 1].result == updates[update_count - 1].expected;
}

void ReplicatedCounter::invalidate(const WordExecutor& execute) const {
  for (auto loaded = load_stable(execute); loaded && loaded->has_majority();
       loaded = load_stable(execute)) {
    std::array updates{make_update(1, loaded->values[1], kAllOnes / 2),
                       make_update(2, loaded->values[2], kAllOnes)};
    execute(updates);
  }
}

}  // namespace rackpool
