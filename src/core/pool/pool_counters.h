// Changes the replicated counters of a pool file that no node or pool process uses.
#pragma once

#include "core/fabric/pool_file/pool_file.h"
#include "core/layout/layout.h"
#include "core/pool/port_repair.h"

namespace rackpool {

// Makes every lock grant free.
[[nodiscard]] Status reset_lock_grants(const PoolFile& file, const Layout& layout);
// Makes the next fencing tokens exceed all that any copy of the pool has issued.
[[nodiscard]] Status raise_fencing_tokens(const PoolFile& file, const Layout& layout,
                                          const WordWriter& write_words);
// The FilePreparer of every writer. A stopped file may be an older copy that nothing can recognise.
// It first flushes a native pool's redo log and repairs the port words.
[[nodiscard]] Status raise_tokens_of_stopped_file(const PoolFile& file);
// Gives the epoch a majority again, and sets the safe epoch to 0.
[[nodiscard]] Status reset_epochs(const PoolFile& file, const Layout& layout);

}  // namespace rackpool
