// Revocation on the mapped file.
//
// A thread that is stopped between its attachment check and its store performs the store when it
// resumes, so a flag alone revokes nothing. The revoker therefore
//
// 1. moves the port to `revoking`,
// 2. sends SIGURG to each thread that has registered with the port, and
// 3. interrupts every running thread of every node with membarrier.
//
// After step 3, each of those threads runs the handler, which replaces the node's mapping, before
// its next instruction. A thread that registers later finds the port `revoking`: it writes its
// slot and then loads the port word, while the revoker writes the port word and then loads slots.
#pragma once

#include <span>

#include "core/fabric/pool_file/pool_mapping.h"

namespace rackpool {

// Prepares this process and the port's thread table for a new incarnation.
[[nodiscard]] Status prepare_for_revocation(ThreadTable& table);

// Enters the calling thread in `table`. Returns false if the table is full of live threads. Calls
// for one incarnation must not overlap.
[[nodiscard]] bool register_for_revocation(ThreadTable& table, Incarnation incarnation);

// Whether the table's process has exited. The kernel may release a dead process's mapping, and with
// it the lock of its incarnation, tens of milliseconds after its parent has reaped it.
[[nodiscard]] bool has_process_exited(const ThreadTable& table);

// Performs steps 2 and 3 for those of `incarnations` that are `revoking`, and marks them revoked.
// `mapping` is bound to no incarnation. Returns false if a live thread could not be signalled.
[[nodiscard]] bool complete_revocations(const PoolFile& file, const PoolMapping& mapping,
                                        std::span<const Incarnation> incarnations);

}  // namespace rackpool
