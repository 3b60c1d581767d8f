#pragma once

#include <functional>

#include "core/base/placement_hint.h"
#include "core/fabric/geometry.h"
#include "rackpool/session.h"

namespace rackpool {

// One page of a batch of inserts.
struct PageWrite {
  Key key;
  Bytes bytes;
  PlacementHint hint;
  // If set, `hint` selects only the device that serves the page.
  bool keeps_two_copies = false;
  // Whether this write has stored the page, which otherwise was present. The error is `full`.
  Result<bool> result = false;
  // Of the page, if it is known.
  std::optional<SegmentId> segment;
  // Set by the call: the version of the single copy that this write replaces, if any.
  Version replaced_version = kAbsent;
};

struct PageWriteOptions {
  bool may_wait = true;
  // Called whenever some pages have reached the pool. Optional.
  std::function<void()> on_progress;
};

}  // namespace rackpool
