// The writer of a node without a protection key: a small process that alone maps the pool writable,
// and executes the node's requests from shared memory. See journal/decisions/writer-process.md.
//
// Invariants:
// 1. The node maps the pool read-only, and changes no page protection while it is attached.
// 2. The process shares the node's file description, so the incarnation's lock outlasts it.
// 3. Its threads are the ones in the port's thread table, and so the ones that a revocation stops.
// 4. It ends with its node. If it ends first or stalls, the node detaches and joins with a new one.
#pragma once

#include "core/fabric/mapped/pool_writer.h"

namespace rackpool {

// A non-zero `timeout` bounds the wait of a lease thread or a port transition.
[[nodiscard]] Result<std::unique_ptr<PoolWriter>> start_writer_process(const PoolFile& file,
                                                                       Incarnation incarnation,
                                                                       Duration timeout);

}  // namespace rackpool
