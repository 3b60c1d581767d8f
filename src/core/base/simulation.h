// Hooks for the deterministic simulator. Unless RACKPOOL_SIMULATION is defined, every macro
// expands to a constant and no hook or mutant name reaches the binary.
#pragma once

#ifdef RACKPOOL_SIMULATION

#include <cstdint>

// The simulator defines these functions.
namespace rackpool::simulation {

// Lets the scheduler switch threads or inject a fault. `name` tells schedule points apart.
void reach_schedule_point(const char* name);
// Identifies the calling simulated thread.
std::uint64_t get_thread_id();
// Suspends the calling thread until `is_locked` is false.
void wait_for_unlock(const bool& is_locked);
// Returns the switch of the mutant `name`. The reference stays valid for ever.
const bool& get_mutant_switch(const char* name);
// Records that the calling thread reached the event `name`. Never switches threads.
void record_event(const char* name, std::uint64_t first = 0, std::uint64_t second = 0,
                  std::uint64_t third = 0);

}  // namespace rackpool::simulation

// A step in private memory whose order relative to other threads matters. A seed's schedule depends
// on `name`, and not on the position in the source.
#define RACKPOOL_SCHEDULE_POINT(name) ::rackpool::simulation::reach_schedule_point(#name)
// Whether the named deliberate defect is enabled. The simulator must detect each one.
#define RACKPOOL_MUTANT(name)                                                         \
  ([] {                                                                               \
    static const bool& is_enabled = ::rackpool::simulation::get_mutant_switch(#name); \
    return is_enabled;                                                                \
  }())
// Whether this run takes a correct path that small pools would otherwise seldom reach.
#define RACKPOOL_RARE_PATH RACKPOOL_MUTANT
// Marks a rare branch or feeds a checker, with up to three integers.
#define RACKPOOL_EVENT(name, ...) \
  ::rackpool::simulation::record_event(#name __VA_OPT__(, ) __VA_ARGS__)

#else

#define RACKPOOL_SCHEDULE_POINT(name) static_cast<void>(0)
#define RACKPOOL_MUTANT(name) false
#define RACKPOOL_RARE_PATH(name) false
#define RACKPOOL_EVENT(name, ...) static_cast<void>(0)

#endif
