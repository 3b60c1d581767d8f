// The latest fences by nodes that keep no log, such as applications, so that daemons can log them.
// For display only. Node ids that are equal modulo kEntryCount share an entry.
#pragma once

#include <span>
#include <vector>

#include "core/membership/lease_scan.h"

namespace rackpool {

// One thread uses it at a time.
class FenceLog {
 public:
  // The entries are the words of Layout::lock_tokens that hold no counter.
  static constexpr std::uint64_t kEntryCount = kTokenStripeCount * (kWordsPerLine - 1);

  struct Entry {
    Incarnation incarnation;
    ExpiryCause cause;
    NodeId fencer_id;
  };

  FenceLog(Port& port, const Layout& layout) : port_(port), layout_(layout) {}

  // Records that this node has revoked `leases`, and raises Signal::fence.
  void record_fences(std::span<const ExpiredLease> leases);
  // Returns the entries that have changed since the previous call.
  std::vector<Entry> load_new_entries();

 private:
  [[nodiscard]] std::vector<std::uint64_t> load_words();

  Port& port_;
  const Layout& layout_;
  std::vector<std::uint64_t> seen_words_;
};

}  // namespace rackpool
