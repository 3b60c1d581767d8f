#pragma once

#include "core/fabric/port.h"
#include "core/layout/layout.h"
#include "rackpool/pool.h"

namespace rackpool {

// Verifies every slot of the index, the object that it references, and the ownership of that
// object's segment. It needs no lease, and nodes may write meanwhile. The report is valid only if
// `is_attached` succeeds afterwards.
[[nodiscard]] CheckReport check_consistency(Port& port, const Layout& layout);

}  // namespace rackpool
