#include "core/pool/exited_nodes.h"

#include "core/base/errors.h"
#include "core/base/runtime.h"
#include "core/fabric/mapped/revocation.h"
#include "core/fabric/pool_file/pool_mapping.h"

namespace rackpool {

using namespace std::chrono_literals;

Status wait_for_exited_nodes(const PoolFile& file) {
  if (file.get_geometry().is_native != 0 || !file.has_writer()) return {};
  RACKPOOL_ASSIGN(mapping, PoolMapping::create(file, PoolMapping::Access::none));
  const Device& device = mapping->get_device();
  // A process that was joining holds the lock of the next incarnation.
  const auto has_exited_holder = [&](NodeId id) {
    const auto is_locked = [&](Incarnation incarnation) {
      return incarnation != Incarnation::none && file.is_incarnation_locked(incarnation);
    };
    return (is_locked(device.load_port(id).incarnation) ||
            is_locked(device.get_next_incarnation(id).value_or(Incarnation::none))) &&
           has_process_exited(mapping->get_thread_table(id));
  };
  Runtime& runtime = get_system_runtime();
  const TimePoint deadline = runtime.get_time() + 10s;
  for (std::uint32_t id = 0; id < file.get_geometry().port_count; ++id) {
    while (has_exited_holder(NodeId{id}) && runtime.get_time() < deadline) runtime.sleep_for(1ms);
  }
  return {};
}

}  // namespace rackpool
