#include "services/mount/tree_record.h"

#include "core/base/errors.h"

namespace rackpool::mount {

TreeRecord TreeRecord::decode_lease(const image::ImageLease& lease) {
  TreeRecord record{{{lease.key.tenant, lease.key.chain_id}, lease.key.holder_id}};
  std::istringstream text(lease.holder_data);
  for (LayerEntry layer; text >> layer.number >> layer.identity;) record.layers.push_back(layer);
  return record;
}

image::ImageLease TreeRecord::encode_lease() const {
  image::ImageLease lease{id.key.make_lease_key(image::Owner::tree)};
  lease.key.holder_id = id.number;
  for (const LayerEntry& layer : layers)
    lease.holder_data += concatenate(layer.number, ' ', layer.identity, '\n');
  return lease;
}

}  // namespace rackpool::mount
