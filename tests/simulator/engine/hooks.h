// The simulator's side of core/base/simulation.h.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <string_view>

namespace rackpool::simulation {

// The switch stays as set across runs.
void set_mutant_enabled(std::string_view name, bool is_enabled);

using EventArguments = std::array<std::uint64_t, 3>;
// Receives every RACKPOOL_EVENT. Events are also counted as cases, under their own names.
using EventHandler = std::function<void(std::string_view name, const EventArguments& arguments)>;
void set_event_handler(EventHandler handler);
// Returns the site of the steps of a RACKPOOL_SCHEDULE_POINT.
[[nodiscard]] std::uint32_t get_schedule_site(std::string_view name);

}  // namespace rackpool::simulation
