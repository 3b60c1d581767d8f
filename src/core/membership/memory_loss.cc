#include "core/membership/memory_loss.h"

#include <vector>

namespace rackpool {
namespace {

std::uint64_t load_word(const WordExecutor& execute, PoolOffset offset) {
  WordOperation load{.offset = offset};
  execute({&load, 1});
  return load.result;
}

// An attach stores the lease before the port word, so only the replica proves that it completed.
std::array<WordOperation, 2> make_attach_count_loads(const Layout& layout, NodeId node_id) {
  return {
      {{.offset = layout.geometry.get_record_offset(node_id) + offsetof(NodeRecord, lease_replica)},
       {.offset = layout.recovery_words + to_integer(node_id) * kWordBytes}}};
}

constexpr std::uint64_t unmix_bits(std::uint64_t value) {
  constexpr std::uint64_t kInverseMultiplier = 0xcfee444d8b59a89b;
  value = (value ^ value >> 32) * kInverseMultiplier;
  value = (value ^ value >> 32) * kInverseMultiplier;
  return value ^ value >> 32;
}
static_assert(unmix_bits(mix_bits(kIncarnationMask)) == kIncarnationMask);

std::uint64_t decode_attach_count(NodeId node_id, std::span<const WordOperation> loads) {
  const bool has_lease = loads[0].result != 0 && decode_lease(node_id, loads[0].result);
  return std::max<std::uint64_t>(has_lease ? 1 : 0, decode_recovered_attach_count(loads[1].result));
}

}  // namespace

std::uint64_t decode_recovered_attach_count(std::uint64_t word) {
  constexpr std::uint64_t kCountMask = kIncarnationMask >> kNodeIdBits;
  constexpr std::uint64_t kPendingWorkMask = std::uint64_t{1} << 32;
  const std::uint64_t fields = unmix_bits(word);
  return (fields & ~(kCountMask | kPendingWorkMask)) == 0 ? fields & kCountMask : 0;
}

std::uint64_t load_minimum_attach_count(const WordExecutor& execute, const Layout& layout,
                                        NodeId node_id) {
  std::array loads = make_attach_count_loads(layout, node_id);
  execute(loads);
  return decode_attach_count(node_id, loads);
}

bool are_all_port_words_lost(const WordExecutor& execute, const Layout& layout) {
  if (load_word(execute, Geometry::get_port_offset(NodeId{0})) != 0) return false;
  const auto port_count = static_cast<std::uint32_t>(layout.geometry.port_count);
  std::vector<WordOperation> loads;
  for (std::uint32_t id = 0; id < port_count; ++id)
    std::ranges::copy(make_attach_count_loads(layout, NodeId{id}), std::back_inserter(loads));
  const std::size_t epoch_index = loads.size();
  std::ranges::copy(ReplicatedCounter(layout, layout.epoch).make_loads(),
                    std::back_inserter(loads));
  const std::size_t token_index = loads.size();
  loads.push_back({.offset = layout.lock_tokens});
  for (std::uint32_t id = 0; id < port_count; ++id)
    loads.push_back({.offset = Geometry::get_port_offset(NodeId{id})});
  execute(loads);

  const std::span results(loads);
  if (std::ranges::any_of(results.last(port_count), &WordOperation::result)) return false;
  for (std::uint32_t id = 0; id < port_count; ++id) {
    if (decode_attach_count(NodeId{id}, results.subspan(std::size_t{2} * id)) != 0) return true;
  }
  if (std::ranges::any_of(results.subspan(epoch_index, kReplicaCount), &WordOperation::result))
    return true;
  // A loss of all those words includes the first token counter, which is never zero.
  return results[token_index].result == 0;
}

bool is_port_word_lost(const WordExecutor& execute, const Layout& layout, NodeId node_id) {
  const PoolOffset offset = Geometry::get_port_offset(node_id);
  if (load_word(execute, offset) != 0) return false;
  if (load_minimum_attach_count(execute, layout, node_id) != 0)
    return load_word(execute, offset) == 0;
  return are_all_port_words_lost(execute, layout);
}

bool are_all_epoch_replicas_lost(const WordExecutor& execute, const Layout& layout) {
  return load_latest_lease_epoch(execute, layout) != Epoch{0} &&
         ReplicatedCounter(layout, layout.epoch).load_stable(execute) == ReplicaValues{};
}

Epoch load_latest_lease_epoch(const WordExecutor& execute, const Layout& layout) {
  std::vector<WordOperation> loads;
  for (std::uint32_t id = 0; id < layout.geometry.port_count; ++id) {
    const PoolOffset record = layout.geometry.get_record_offset(NodeId{id});
    loads.push_back({.offset = record + offsetof(NodeRecord, lease)});
    loads.push_back({.offset = record + offsetof(NodeRecord, lease_replica)});
  }
  execute(loads);
  Epoch latest_epoch{};
  for (std::uint32_t id = 0; id < layout.geometry.port_count; ++id) {
    const auto decode_epoch = [&](std::size_t index) {
      return decode_lease(NodeId{id}, loads[std::size_t{2} * id + index].result).value_or(Epoch{});
    };
    latest_epoch = std::max(latest_epoch, std::min(decode_epoch(0), decode_epoch(1)));
  }
  return latest_epoch;
}

}  // namespace rackpool
