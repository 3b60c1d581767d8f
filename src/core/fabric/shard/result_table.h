// The latest change of each slot of each node, with its result (invariant 5 of shard_map.h).
#pragma once

#include "core/fabric/shard/record.h"

namespace rackpool::shard {

// One thread uses it at a time. Every `key.issuer` has a port.
class ResultTable {
 public:
  struct Entry {
    ResultKey key;
    std::vector<std::byte> body;
  };

  explicit ResultTable(std::uint64_t port_count) : entries_(port_count) {}

  // Returns the entry of `key`'s request or of a later one in its slot, or else null.
  [[nodiscard]] const Entry* find_entry(const ResultKey& key) const {
    const std::vector<Entry>& slots = entries_[to_integer(get_node_id(key.issuer))];
    if (key.slot >= slots.size()) return nullptr;
    const Entry& entry = slots[key.slot];
    return entry.key.issuer == key.issuer && entry.key.sequence >= key.sequence ? &entry : nullptr;
  }
  void store_result(const ResultKey& key, Bytes body) {
    std::vector<Entry>& slots = entries_[to_integer(get_node_id(key.issuer))];
    if (key.slot >= slots.size()) slots.resize(key.slot + 1);
    slots[key.slot].key = key;
    slots[key.slot].body.assign(body.begin(), body.end());
  }
  // By slot. An unused one has no issuer.
  [[nodiscard]] std::span<const Entry> get_entries(std::size_t node_index) const {
    return entries_[node_index];
  }

 private:
  std::vector<std::vector<Entry>> entries_;
};

}  // namespace rackpool::shard
