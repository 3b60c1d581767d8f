#include "services/daemon/host_record.h"

#include <fstream>

#include "core/base/errors.h"
#include "core/base/runtime.h"
#include "services/support/file_replacement.h"

namespace rackpool::daemon {

HostRecord load_host_record(const RackLayout& rack) {
  std::ifstream file(rack.get_host_file());
  HostRecord record;
  if (!(file >> record.token)) return {};
  if (std::uint32_t id = 0; file >> id && id < kMaxNodeCount) record.automatic_id = NodeId{id};
  return record;
}

HostRecord provide_host_token(HostRecord record) {
  if (record.token == 0) record.token = get_system_runtime().get_random() | 1;
  return record;
}

Status save_host_record(const RackLayout& rack, const HostRecord& record, bool is_durable) {
  std::string text = concatenate(record.token, '\n');
  if (record.automatic_id)
    text += concatenate(static_cast<std::uint32_t>(*record.automatic_id), '\n');
  return replace_file(rack.get_host_file(), text,
                      is_durable ? Durability::power_loss : Durability::process_crash);
}

}  // namespace rackpool::daemon
