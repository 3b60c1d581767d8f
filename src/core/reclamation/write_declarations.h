// Tells other nodes about the values that this node has admitted to a quota and not committed yet,
// which no sample of the index shows. Each node has one word for that in its record.
//
// A node declares its writes before it loads the declarations of others, and loads those before the
// index. Of two nodes that write at the same time, at least one thus counts the other's values.
#pragma once

#include <atomic>
#include <unordered_map>
#include <vector>

#include "core/fabric/port.h"
#include "core/layout/layout.h"

namespace rackpool {

// The keys are results of `hash_tenant`.
using BytesByTenant = std::unordered_map<std::uint64_t, std::uint64_t>;

// The word that one node has declared. Not thread-safe.
class OwnDeclaration {
 public:
  OwnDeclaration(Port& port, const Layout& layout) : port_(port), layout_(layout) {}

  // Takes a round trip if the word changes. Up to a segment is not declared, because the quota's
  // accuracy allows each node that much.
  void declare_writes(const BytesByTenant& pending_bytes);
  // The same, but only if that lowers the declared bytes.
  void withdraw_writes(const BytesByTenant& pending_bytes);

 private:
  Port& port_;
  const Layout& layout_;
  std::uint64_t word_ = 0;
  std::uint64_t declared_bytes_ = 0;
};

// A snapshot of the declarations of all other nodes that are not revoked.
class PeerDeclarations {
 public:
  PeerDeclarations() = default;
  // The pool counts the declarations that were ever stored. `idle_count` caches a count at which no
  // peer had one, which spares most calls a load from every record.
  PeerDeclarations(Port& port, const Layout& layout, std::atomic<std::uint64_t>& idle_count);

  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  // A node that writes for several tenants declares only the one with the most pending bytes.
  [[nodiscard]] std::uint64_t sum_bytes(std::uint64_t tenant_hash) const;

 private:
  struct Entry {
    std::uint64_t tenant_tag;
    std::uint64_t bytes;
  };

  std::vector<Entry> entries_;
};

}  // namespace rackpool
