// The quota on one tenant's values, without any counter.
//
// Each node samples its own blocks and reports its largest tenants' shares in its record. A
// tenant's footprint is the sum over the nodes of its share times that node's value segments. The
// footprint is checked only when a segment is claimed, and only once values fill the quota in all.
#pragma once

#include <string_view>

#include "heap/heap.h"

namespace rackpool {

// Thread-safe.
class TenantQuota {
 public:
  TenantQuota(Port& port, const Layout& layout, Runtime& runtime, SegmentTable& table, Heap& heap);

  // Updates this node's report. It reads only this node's own blocks, and a block that is reused
  // meanwhile merely counts for its new tenant, so it needs no read section.
  void report_shares();
  // Whether `tenant` may have one more segment, which this node has claimed already or not.
  [[nodiscard]] bool permits_segment(std::string_view tenant, bool is_claimed);

 private:
  // Returns the share that each of `nodes` reports for the tenant.
  [[nodiscard]] std::vector<std::uint64_t> load_shares(std::span<const NodeId> nodes,
                                                       std::uint64_t tenant_hash);
  [[nodiscard]] std::uint64_t get_share_tag(std::string_view tenant) const;
  [[nodiscard]] PoolOffset get_shares_offset(NodeId node_id) const;

  Port& port_;
  const Layout& layout_;
  Runtime& runtime_;
  SegmentTable& table_;
  Heap& heap_;
  // The number of segments that one tenant may fill.
  std::uint64_t segment_limit_;
};

}  // namespace rackpool
