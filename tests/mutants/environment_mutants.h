// Enables the mutant that the environment variable RACKPOOL_MUTANT names, outside the simulator.
#pragma once

#include <cstdlib>
#include <string_view>

#include "core/base/simulation.h"

namespace rackpool {

inline bool is_mutant_selected(std::string_view name) {
  static const char* const kSelectedName = std::getenv("RACKPOOL_MUTANT");
  return kSelectedName != nullptr && name == kSelectedName;
}

}  // namespace rackpool

#undef RACKPOOL_MUTANT
#define RACKPOOL_MUTANT(name) ::rackpool::is_mutant_selected(#name)
