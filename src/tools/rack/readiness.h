// Waits for the processes that a command has started.
#pragma once

#include <functional>

#include "tools/rack/process.h"

namespace rackpool::rack {

// Fails, with the last line of its log, if `process` exits or times out before `is_ready` holds.
// The error calls it `name`.
[[nodiscard]] Status wait_until_ready(const daemon::RackLayout& rack, const Process& process,
                                      const daemon::ProcessLayout& layout, std::string_view name,
                                      const std::function<bool()>& is_ready);

// Kills the process, and lets its systemd unit start it. The unit's command takes the rack's lock,
// so the caller must not hold that.
[[nodiscard]] Status restart_in_unit(const daemon::ProcessLayout& layout, std::string_view name,
                                     const std::function<bool()>& is_ready);

}  // namespace rackpool::rack
