// Lost memory is zero, like the port words and the epoch of a new pool. These functions tell the
// two apart by words on other pages. See journal/bugs/lost-port-words.md.
//
// Each word is loaded before the one that it proves lost, so a concurrent attach is no false alarm.
#pragma once

#include "core/layout/node_record.h"
#include "core/membership/replicated_counter.h"

namespace rackpool {

// Inverts `encode_recovery_word` of core/recovery/rollback.cc. Returns 0 for a stray value.
[[nodiscard]] std::uint64_t decode_recovered_attach_count(std::uint64_t word);

// Returns an attach count that `node_id` has reached according to its record and its recovery word,
// or 0 if neither shows an attach.
[[nodiscard]] std::uint64_t load_minimum_attach_count(const WordExecutor& execute,
                                                      const Layout& layout, NodeId node_id);

// Whether every port word is zero although the pool has been used. A record on the same page as its
// port word proves nothing, but that page then holds all port words.
[[nodiscard]] bool are_all_port_words_lost(const WordExecutor& execute, const Layout& layout);

// Whether an attach on `node_id` could repeat an incarnation.
[[nodiscard]] bool is_port_word_lost(const WordExecutor& execute, const Layout& layout,
                                     NodeId node_id);

// Whether every replica of the epoch is zero although a record names a later epoch.
[[nodiscard]] bool are_all_epoch_replicas_lost(const WordExecutor& execute, const Layout& layout);

// Returns the greatest epoch that both lease words of any record have reached.
[[nodiscard]] Epoch load_latest_lease_epoch(const WordExecutor& execute, const Layout& layout);

}  // namespace rackpool
