// Repairs the index of a torn pool file that no node or pool process uses.
#pragma once

#include <optional>
#include <vector>

#include "core/fabric/pool_file/pool_file.h"
#include "core/heap/segment_state.h"
#include "core/quota/tenant_totals.h"

namespace rackpool {

// What the slots of a repaired index reference.
struct IndexContents {
  // By segment id. Nullopt if no slot references the segment.
  std::vector<std::optional<ObjectKind>> segment_kinds;
  // By node id, the latest incarnation that has written one of the objects.
  std::vector<Incarnation> writers;
  TenantTotals tenants;
};

// Afterwards each key has at most one slot, which references an intact object. A value that is
// damaged reads as corrupt. A page that is damaged, or shares its segment with a value, is erased.
[[nodiscard]] Result<IndexContents> repair_index(const PoolFile& file, const Layout& layout);

}  // namespace rackpool
