// Finds damaged control words for `check`. Nodes repair most of them within a tick, so the pool
// also records the latest repair.
#pragma once

#include <string>
#include <vector>

#include "core/fabric/port.h"
#include "core/layout/layout.h"
#include "core/layout/node_record.h"

namespace rackpool {

enum class ControlWord : std::uint32_t { epoch, safe_epoch, token_counter, lock_word, count };

[[nodiscard]] std::string_view to_string(ControlWord word);

[[nodiscard]] inline PoolOffset get_damage_log_offset(const Layout& layout) {
  return layout.backup_scan_count + kWordBytes;
}

// Makes `find_control_damage` report `word` during the hour of ticks that follows `epoch`.
void record_control_damage(Port& port, const Layout& layout, ControlWord word, Epoch epoch);

// Describes the damage to the epochs, the token counters and the leases.
[[nodiscard]] std::vector<std::string> find_control_damage(Port& port, const Layout& layout);

// The error for a pool whose epoch has no majority.
[[nodiscard]] tl::unexpected<Error> make_lost_epoch_error();

}  // namespace rackpool
