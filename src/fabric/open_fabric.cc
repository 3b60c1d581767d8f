#include "base/errors.h"
#include "base/rack_directory.h"
#include "fabric/link.h"
#include "fabric/mapped/mapped_fabric.h"

namespace rackpool {

Result<std::shared_ptr<Fabric>> open_fabric(const PoolLocation& location) {
  return open_mapped_fabric(resolve_rack_directory(location.rack_directory) / "pool");
}

}  // namespace rackpool
