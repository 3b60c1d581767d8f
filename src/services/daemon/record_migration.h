// Moves the image and tree records of releases up to 0.2.0, one file or directory each, into the
// node's database.
#pragma once

#include "rackpool/result.h"
#include "services/daemon/layout.h"
#include "services/registry/client.h"

namespace rackpool::daemon {

// Precedes image::Store::open. It deletes a file only after its contents are durable in the
// database, so the next call completes an interrupted one. A file that the disk cannot read stays
// for the next call, and so do the trees that may need it.
[[nodiscard]] Status migrate_records(const ProcessLayout& layout, const registry::Client& client);

}  // namespace rackpool::daemon
