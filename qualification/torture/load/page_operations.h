// Reads through the page cache.
#pragma once

#include "qualification/torture/load/recording_session.h"
#include "qualification/torture/load/workload.h"

namespace rackpool::torture {

// Reads a random range. Many nodes choose the same absent source at the same time, and a loader
// is sometimes slow or fails.
void run_page_read(RecordingSession& session, const Workload& workload);

// Reads all of kColdSource. Returns whether that succeeded.
bool read_cold_source(RecordingSession& session);

}  // namespace rackpool::torture
