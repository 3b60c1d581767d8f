// Tells other nodes about the values that this node has admitted to a quota and not committed yet,
// which no sample of the index shows. Each node has three words for that in its record. Beyond
// three tenants, several share a word, which declares the largest of their sums for each of them.
//
// A node declares its writes before it loads the declarations of others, and loads those before the
// index. Of two nodes that write at the same time, at least one thus counts the other's values.
#pragma once

#include <atomic>
#include <unordered_map>
#include <vector>

#include "core/fabric/port.h"
#include "core/layout/layout.h"
#include "core/layout/node_record.h"

namespace rackpool {

// The keys are results of `hash_tenant`.
using BytesByTenant = std::unordered_map<std::uint64_t, std::uint64_t>;

// The words that one node has declared. Not thread-safe.
class OwnDeclaration {
 public:
  OwnDeclaration(Port& port, const Layout& layout) : port_(port), layout_(layout) {}

  // Takes a round trip if a word changes. Up to a segment is not declared, because the quota's
  // accuracy allows each node that much.
  void declare_writes(const BytesByTenant& pending_bytes);
  // The same, but only if that lowers the declared bytes.
  void withdraw_writes(const BytesByTenant& pending_bytes);

 private:
  struct DeclaredTenant {
    // It never changes, because a peer that loads the words during a move could miss the tenant.
    std::size_t word_index;
    std::uint64_t bytes;
  };

  void assign_words(const BytesByTenant& pending_bytes);
  [[nodiscard]] std::uint64_t encode_word(std::size_t word_index) const;

  Port& port_;
  const Layout& layout_;
  decltype(NodeRecord::pending_writes) words_{};
  std::unordered_map<std::uint64_t, DeclaredTenant> tenants_;
};

// A snapshot of the declarations of all other nodes that are not revoked.
class PeerDeclarations {
 public:
  PeerDeclarations() = default;
  // The pool counts the declarations that were ever stored. `idle_count` caches a count at which no
  // peer had one, which spares most calls a load from every record.
  PeerDeclarations(Port& port, const Layout& layout, std::atomic<std::uint64_t>& idle_count);

  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  // An upper bound if a node writes for more than three tenants.
  [[nodiscard]] std::uint64_t sum_bytes(std::uint64_t tenant_hash) const;

 private:
  struct Entry {
    std::uint64_t tenant_tag;
    bool is_shared;
    std::uint64_t bytes;
  };

  std::vector<Entry> entries_;
};

}  // namespace rackpool
