// Revocation on the mapped file.
//
// A thread that is stopped between its attachment check and its store performs the store when it
// resumes, so a flag alone revokes nothing. The revoker therefore
//
// 1. moves the port to `revoking`,
// 2. sends SIGURG to each thread that has registered with the port, and
// 3. interrupts every running thread of every node with membarrier.
//
// After step 3, each of those threads runs its handler before its next instruction. In a node, that
// replaces the mapping, and in a writer process it cancels the command. A thread that registers
// later finds the port `revoking`: it writes its slot and then loads the port word, while the
// revoker writes the port word and then loads slots.
#pragma once

#include "core/fabric/pool_file/pool_file.h"

namespace rackpool {

// A table's first slot names the latest incarnation that has registered a thread.
[[nodiscard]] Incarnation get_slot_incarnation(std::uint64_t slot);

// Lets step 3 reach this process. Returns false and sets errno if the kernel refuses.
[[nodiscard]] bool register_for_membarrier();

// Prepares this process and the port's thread table for a new incarnation, which belongs to this
// process or to the one whose writer process it is.
[[nodiscard]] Status prepare_for_revocation(ThreadTable& table, pid_t node_process_id);

// Enters a thread of this process in `table`. Returns false if a later incarnation has the table.
// Calls for one incarnation must not overlap.
[[nodiscard]] bool register_for_revocation(ThreadTable& table, Incarnation incarnation,
                                           pid_t thread_id);

[[nodiscard]] pid_t get_node_process_id(const ThreadTable& table);

// Whether the table's node has exited. The kernel may release a dead process's mapping, and with it
// the lock of its incarnation, tens of milliseconds after its parent has reaped it.
[[nodiscard]] bool has_process_exited(const ThreadTable& table);

// Step 2. Returns false if the table was lost, or the kernel refused to list or to signal a thread.
[[nodiscard]] bool signal_threads(const ThreadTable& table, Incarnation incarnation);

// Step 3. Returns false if the kernel refuses.
[[nodiscard]] bool interrupt_running_threads();

}  // namespace rackpool
