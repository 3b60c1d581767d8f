// Maps the replicas' files read-only.
#pragma once

#include "core/fabric/shard/direct_reader.h"
#include "core/fabric/transport/local/device_files.h"

namespace rackpool::local {

[[nodiscard]] Result<std::unique_ptr<shard::MemberMapper>> create_replica_mapper(
    const DeviceFiles& files, const ShardMap& map);

}  // namespace rackpool::local
