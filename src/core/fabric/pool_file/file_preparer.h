// Lets a layer above the fabric change a stopped pool file before its first writer uses it.
#pragma once

#include "rackpool/result.h"

namespace rackpool {

class PoolFile;

// It runs after the writer was admitted and the file was marked as in use, while all other new
// writers wait. If it fails or is interrupted, the next writer runs it again. May be null.
using FilePreparer = Status (*)(const PoolFile&);

}  // namespace rackpool
