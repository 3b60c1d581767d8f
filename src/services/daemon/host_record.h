// The token with which a rack directory claims its node ids; see core/membership/node_claims.h.
#pragma once

#include <optional>

#include "rackpool/result.h"
#include "services/daemon/layout.h"

namespace rackpool::daemon {

struct HostRecord {
  std::uint64_t token = 0;
  // The id of the node that has no `node.id`.
  std::optional<NodeId> automatic_id;
};

// The result has the token 0 if the file is missing or damaged.
[[nodiscard]] HostRecord load_host_record(const RackLayout& rack);
// Returns the record, with a new token if it had none.
[[nodiscard]] HostRecord provide_host_token(HostRecord record);
// Only a record that `is_durable` survives a power failure.
[[nodiscard]] Status save_host_record(const RackLayout& rack, const HostRecord& record,
                                      bool is_durable);

}  // namespace rackpool::daemon
