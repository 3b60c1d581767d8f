// One run of the native back end's own code, on hosts whose caches are not coherent.
#pragma once

#include "simulator/engine/recorder.h"

namespace rackpool::simulation {

// It depends on `seed` and the enabled mutants only. `trace_stream` may be null.
[[nodiscard]] std::optional<Violation> run_native_rack(std::uint64_t seed,
                                                       std::ostream* trace_stream);

}  // namespace rackpool::simulation
