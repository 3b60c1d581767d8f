#include "services/device/etcd_map_store.h"

#include "core/base/errors.h"

namespace rackpool::device {

std::string EtcdMapStore::prepare_call(const RackView& view) {
  const bool is_private = options_.endpoints.empty();
  client_.set_endpoints(is_private ? list_etcd_endpoints(view, options_.addresses)
                                   : options_.endpoints);
  if (is_cut_.load()) client_.set_endpoints({});
  return concatenate("/rackpool/", std::hex,
                     is_private ? view.get_own_report().generation.number : options_.rack_digest,
                     "/map");
}

Result<StoredValue> EtcdMapStore::load_value(const RackView& view) {
  std::string key = prepare_call(view);
  RACKPOOL_ASSIGN(bytes, client_.load_value(key));
  return StoredValue{std::move(key), std::move(bytes)};
}

Result<StoredValue> EtcdMapStore::compare_and_swap(const RackView& view,
                                                   const StoredValue& expected,
                                                   const std::string& bytes) {
  std::string key = prepare_call(view);
  if (!expected.key.empty() && expected.key != key) return load_value(view);
  RACKPOOL_ASSIGN(stored_bytes, client_.compare_and_swap(key, expected.bytes, bytes));
  return StoredValue{std::move(key), std::move(stored_bytes)};
}

}  // namespace rackpool::device
