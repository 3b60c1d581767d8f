// Recovery of fenced incarnations. It never reads their state and keeps no log: the index says
// which blocks are in use, so a node that dies while it recovers is recovered in the same way.
#pragma once

#include <functional>
#include <vector>

#include "heap/heap.h"

namespace rackpool {

struct AdoptedSegment {
  SegmentId id;
  ObjectKind kind;
  std::vector<AdoptedBlock> blocks;
};

// Claims every orphaned segment as sealed, clears the tentative slots that point into them, and
// returns them with their referenced blocks. One scan of the index serves them all. `ports` says
// who is revoked. Returns nothing if the port is detached or `is_cancelled` returns true.
//
// If `is_rollback_pending`, it also clears the tentative slots of segments that another node has
// claimed and not scanned yet. That node may have failed too, and must not delay the rollback.
[[nodiscard]] std::vector<AdoptedSegment> adopt_orphaned_segments(
    Port& port, const Layout& layout, SegmentTable& table, std::span<const PortWord> ports,
    bool is_rollback_pending, const std::function<bool()>& is_cancelled);

}  // namespace rackpool
