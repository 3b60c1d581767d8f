#include "services/device/etcd_map_store.h"

#include "core/base/errors.h"
#include "services/device/store_key.h"

namespace rackpool::device {

Result<std::string> EtcdMapStore::prepare_call(const RackView& view) {
  const bool is_private = options_.endpoints.empty();
  client_.set_endpoints(is_private ? list_etcd_endpoints(view, options_.addresses)
                                   : options_.endpoints);
  if (is_cut_.load()) client_.set_endpoints({});
  const DeviceReport& report = view.get_own_report();
  if (is_private) return concatenate("/rackpool/", std::hex, report.generation.number, "/map");
  if (!has_store_key(view))
    return make_error(ErrorCode::not_found, "its key is selected once every device responds");
  if (report.store_key_number == 0)
    return concatenate("/rackpool/", std::hex, options_.rack_digest, "/map");
  return concatenate("/rackpool/", std::hex, report.address_digest, "-", report.store_key_number,
                     "/map");
}

Result<StoredValue> EtcdMapStore::load_value(const RackView& view) {
  RACKPOOL_ASSIGN(key, prepare_call(view));
  RACKPOOL_ASSIGN(bytes, client_.load_writable_value(key));
  return StoredValue{std::move(key), std::move(bytes)};
}

Result<StoredValue> EtcdMapStore::compare_and_swap(const RackView& view,
                                                   const StoredValue& expected,
                                                   const std::string& bytes) {
  RACKPOOL_ASSIGN(key, prepare_call(view));
  if (!expected.key.empty() && expected.key != key) return load_value(view);
  RACKPOOL_ASSIGN(stored_bytes, client_.compare_and_swap(key, expected.bytes, bytes));
  return StoredValue{std::move(key), std::move(stored_bytes)};
}

}  // namespace rackpool::device
