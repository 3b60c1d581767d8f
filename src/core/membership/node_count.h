// The number of node ids that are in use, of those that the pool reserves.
//
// Invariant: before an incarnation with a node's id loads its first epoch, it has seen the word
// SizeWord::node_count include that id. A lease scan loads the word after its own epoch, so it may
// skip all higher ids, as it may miss a port that attaches during the scan.
#pragma once

#include "core/fabric/port.h"
#include "core/layout/layout.h"

namespace rackpool {

// Raises the word to at least `node_count` and the count in `layout`, which then adopts it. A
// damaged word is rebuilt from the ports. It returns early if the port is detached.
void raise_node_count(Port& port, const Layout& layout, std::uint64_t node_count = 0);

}  // namespace rackpool
