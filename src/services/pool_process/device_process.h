// One device: its server, its heartbeats, its controller and its etcd member.
#pragma once

#include <functional>
#include <memory>

#include "services/daemon/layout.h"
#include "services/daemon/settings.h"

namespace rackpool::device {

// The destructor stops all threads and the etcd member, and leaves the device's memory in place.
class DeviceProcess {
 public:
  // Returns once the device is listening. After `on_pool_replaced`, which any thread may call, only
  // a new DeviceProcess serves the new pool. After `on_failure`, which is called at most once, the
  // caller must destroy it.
  [[nodiscard]] static Result<std::unique_ptr<DeviceProcess>> start(
      const daemon::RackLayout& rack, const daemon::Settings& settings,
      std::function<void()> on_pool_replaced, std::function<void(Error)> on_failure);
  virtual ~DeviceProcess() = default;

  // An injected fault. A cut in either direction also cuts the device off from etcd.
  virtual void set_cut(bool drops_incoming, bool drops_outgoing) = 0;
};

}  // namespace rackpool::device
