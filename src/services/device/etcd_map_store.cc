#include "services/device/etcd_map_store.h"

#include "core/base/errors.h"
#include "services/device/store_key.h"

namespace rackpool::device {
namespace {

std::string get_key_prefix(const DeviceReport& report) {
  return concatenate("/rackpool/", std::hex, report.address_digest, "-");
}

}  // namespace

std::string EtcdMapStore::get_previous_release_key() const {
  return concatenate("/rackpool/", std::hex, options_.rack_digest, "/map");
}

Result<std::string> EtcdMapStore::prepare_call(const RackView& view) {
  const bool is_private = options_.endpoints.empty();
  client_.set_endpoints(is_private ? list_etcd_endpoints(view, options_.addresses)
                                   : options_.endpoints);
  if (is_cut_.load()) client_.set_endpoints({});
  const DeviceReport& report = view.get_own_report();
  if (is_private) return concatenate("/rackpool/", std::hex, report.generation.number, "/map");
  if (!has_store_key(view))
    return make_error(ErrorCode::not_found, "its key is selected once every device responds");
  if (report.store_key_number == 0) return get_previous_release_key();
  return concatenate(get_key_prefix(report), std::hex, report.store_key_number, "/map");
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

Result<StoredValue> EtcdMapStore::load_previous_value(const RackView& view) {
  if (!is_restorable()) return StoredValue{};
  RACKPOOL_TRY(prepare_call(view));
  for (const std::string& prefix :
       {get_key_prefix(view.get_own_report()), get_previous_release_key()}) {
    RACKPOOL_ASSIGN(bytes, client_.load_latest_value(prefix));
    if (!bytes.empty()) return StoredValue{prefix, std::move(bytes)};
  }
  return StoredValue{};
}

}  // namespace rackpool::device
