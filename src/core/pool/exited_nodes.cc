#include "core/pool/exited_nodes.h"

#include "core/base/runtime.h"
#include "core/fabric/transport/file/executor_presence.h"

namespace rackpool {

Status wait_for_exited_nodes(const PoolFile& file) {
  wait_for_next_executor(file);
  wait_for_unused_executor(file);
  return {};
}

void wait_for_next_executor(const PoolFile& file) {
  constexpr Duration kTimeout = std::chrono::seconds(1);
  Runtime& runtime = get_system_runtime();
  const auto is_interrupted = [&] {
    const Result<Superblock> superblock = read_superblock(file);
    return superblock && superblock->is_in_use() && !file.has_writer() && is_pool_in_use(file);
  };
  const TimePoint deadline = runtime.get_time() + kTimeout;
  while (is_interrupted() && runtime.get_time() < deadline)
    runtime.sleep_for(std::chrono::milliseconds(5));
}

}  // namespace rackpool
