// The shard map as one key in etcd.
#pragma once

#include "services/device/controller.h"
#include "services/device/etcd_supervisor.h"

namespace rackpool::device {

struct EtcdMapStoreOptions {
  EtcdCredentials credentials;
  // Of the operator's cluster. If it is empty, the devices at `addresses` run private members.
  std::vector<std::string> endpoints;
  std::vector<DeviceAddress> addresses;
  // Names the key in the operator's cluster while the report's `store_key_number` is 0.
  std::uint64_t rack_digest = 0;
};

class EtcdMapStore final : public MapStore {
 public:
  explicit EtcdMapStore(EtcdMapStoreOptions options)
      : options_(std::move(options)), client_(options_.credentials) {}

  [[nodiscard]] bool is_restorable() const override { return !options_.endpoints.empty(); }
  [[nodiscard]] Result<StoredValue> load_value(const RackView& view) override;
  [[nodiscard]] Result<StoredValue> compare_and_swap(const RackView& view,
                                                     const StoredValue& expected,
                                                     const std::string& bytes) override;
  [[nodiscard]] Result<StoredValue> load_previous_value(const RackView& view) override;
  // For the thread of the calls, with one for each device of their views.
  void set_addresses(std::vector<DeviceAddress> addresses) {
    options_.addresses = std::move(addresses);
  }
  // Every call fails during an injected cut. Thread-safe.
  void set_cut(bool is_cut) { is_cut_.store(is_cut); }

 private:
  // The key for the `store_key_number` 0.
  [[nodiscard]] std::string get_previous_release_key() const;
  // Selects the client's endpoints, and returns the key.
  [[nodiscard]] Result<std::string> prepare_call(const RackView& view);

  EtcdMapStoreOptions options_;
  EtcdClient client_;
  std::atomic<bool> is_cut_{false};
};

}  // namespace rackpool::device
