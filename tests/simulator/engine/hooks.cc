#include "simulator/engine/hooks.h"

#include <map>
#include <unordered_map>

#include "core/base/simulation.h"
#include "simulator/engine/recorder.h"

namespace rackpool::simulation {
namespace {

EventHandler event_handler;

bool& find_mutant_switch(std::string_view name) {
  static std::map<std::string, bool> switches;
  return switches[std::string(name)];
}

}  // namespace

void set_mutant_enabled(std::string_view name, bool is_enabled) {
  find_mutant_switch(name) = is_enabled;
}

void set_event_handler(EventHandler handler) { event_handler = std::move(handler); }

const bool& get_mutant_switch(const char* name) { return find_mutant_switch(name); }

std::uint32_t get_schedule_site(std::string_view name) {
  // The sites of the simulator's own steps have more than 16 bits.
  std::uint16_t site = 0;
  for (const char character : name) site = site * 31 + character;
  return site;
}

void reach_schedule_point(const char* name) {
  Scheduler::get_instance()->take_step(get_schedule_site(name));
}

void wait_for_unlock(const bool& is_locked) {
  Scheduler::get_instance()->wait_for_unlock(is_locked);
}

std::uint64_t get_thread_id() { return Scheduler::get_instance()->get_current_task().id; }

void record_event(const char* name, std::uint64_t first, std::uint64_t second,
                  std::uint64_t third) {
  static std::unordered_map<const char*, CaseCounts::iterator> entries;
  const auto [entry, is_new] = entries.try_emplace(name);
  if (is_new) entry->second = get_case_counts().try_emplace(name).first;
  ++entry->second->second;
  if (event_handler) event_handler(entry->second->first, {first, second, third});
}

}  // namespace rackpool::simulation
