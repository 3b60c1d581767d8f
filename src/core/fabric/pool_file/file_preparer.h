// Lets a layer above the fabric change a stopped pool file before its first writer uses it.
#pragma once

#include "rackpool/result.h"

namespace rackpool {

class PoolFile;

// It runs at the beginning of a WriteSession, once the file is marked as in use. If it fails or is
// interrupted, the next session runs it again. May be null.
using FilePreparer = Status (*)(const PoolFile&);

}  // namespace rackpool
