#include "core/pool/exited_nodes.h"

#include "core/fabric/transport/file/executor_presence.h"

namespace rackpool {

Status wait_for_exited_nodes(const PoolFile& file) {
  wait_for_unused_executor(file);
  return {};
}

}  // namespace rackpool
