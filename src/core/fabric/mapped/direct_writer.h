// The writer of a node whose threads store into the pool themselves. Only a protection key keeps
// their stray stores from the same pages.
#pragma once

#include "core/fabric/mapped/pool_writer.h"

namespace rackpool {

// `port_mapping` has Access::port_words, and is bound to no incarnation.
[[nodiscard]] Result<std::unique_ptr<PoolWriter>> create_direct_writer(
    const PoolFile& file, Incarnation incarnation, std::shared_ptr<PoolMapping> port_mapping);

}  // namespace rackpool
