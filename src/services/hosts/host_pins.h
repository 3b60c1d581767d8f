// The pins that a failed host has left in a native pool.
#pragma once

#include "core/fabric/transport/native/native_fabric.h"
#include "core/layout/layout.h"

namespace rackpool::hosts {

// Thread-safe.
class HostPins {
 public:
  [[nodiscard]] static Result<HostPins> open(const std::filesystem::path& pool_file);

  [[nodiscard]] const std::shared_ptr<native::NativeFabric>& get_fabric() const { return fabric_; }
  [[nodiscard]] Duration get_lease_duration() const { return layout_.parameters.lease_duration; }
  [[nodiscard]] bool has_pins(const HostId& host, NodeId node_id) const;
  // Both join the rack as the node, which keeps any successor from pinning during the release. The
  // caller of the first states that the pins' host is cut off, or that it is this host and has
  // unmounted them. It fails with `conflict` if they belong to another host that is running.
  [[nodiscard]] Status release_node_pins(NodeId node_id) const;
  [[nodiscard]] Status release_pins_of_fenced_hosts() const;

 private:
  HostPins(std::shared_ptr<native::NativeFabric> fabric, const Layout& layout)
      : fabric_(std::move(fabric)), layout_(layout) {}

  // Returns 0 if the node has no pin.
  [[nodiscard]] std::uint64_t load_host_token(NodeId node_id) const;
  [[nodiscard]] std::vector<native::HostEntry> load_pinning_hosts(NodeId node_id) const;
  [[nodiscard]] bool has_pins_of_fenced_host(NodeId node_id) const;
  [[nodiscard]] Status release_pins(NodeId node_id, bool needs_fenced_host) const;

  std::shared_ptr<native::NativeFabric> fabric_;
  Layout layout_;
};

}  // namespace rackpool::hosts
