// The user namespace of the container that a snapshot is for.
#pragma once

#include "services/mount/layers/id_mapping.h"
#include "services/snapshotter/grpc_status.h"
#include "services/snapshotter/snapshot_keys.h"

namespace rackpool::snapshotter {

struct IdMaps {
  mount::IdMap users;
  mount::IdMap groups;
  std::vector<std::string> mount_options;
};

// Returns nullopt unless `labels` has both maps.
[[nodiscard]] inline RpcResult<std::optional<IdMaps>> parse_id_maps(const Labels& labels) {
  if (!labels.contains(kUserMapLabel) || !labels.contains(kGroupMapLabel)) return std::nullopt;
  const auto users = mount::IdMap::parse(labels.at(kUserMapLabel));
  const auto groups = mount::IdMap::parse(labels.at(kGroupMapLabel));
  if (users && groups) {
    return IdMaps{*users,
                  *groups,
                  {"uidmap=" + labels.at(kUserMapLabel), "gidmap=" + labels.at(kGroupMapLabel)}};
  }
  return make_rpc_error(grpc::INVALID_ARGUMENT, (users ? groups : users).error().describe());
}

}  // namespace rackpool::snapshotter
