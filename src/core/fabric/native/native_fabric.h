// The native back end: memory that several hosts load and store, with no coherence, atomics,
// permissions or revocation between them.
//
// A revocation is the pool process's refusal of an incarnation's requests. Its stores cannot be
// stopped, so its port and its writable segments stay quarantined until its host confirms that no
// process maps them for it and that it has flushed them, or until an operator does.
#pragma once

#include "core/fabric/link.h"
#include "core/fabric/native/host.h"

namespace rackpool::native {

class NativeFabric final : public Fabric, public std::enable_shared_from_this<NativeFabric> {
 public:
  [[nodiscard]] static Result<std::shared_ptr<NativeFabric>> open(std::shared_ptr<Host> host);

  [[nodiscard]] const Geometry& get_geometry() const override { return host_->get_geometry(); }
  // A predecessor must have been detached. Fails with `conflict` while the port is quarantined for
  // another host.
  [[nodiscard]] Result<std::unique_ptr<Link>> attach(const AttachOptions& options) override;
  [[nodiscard]] Result<std::unique_ptr<Link>> open_inspection_link() override;
  [[nodiscard]] Status inject_fault(NodeId node_id, LinkFault fault, Duration amount) override;
  [[nodiscard]] Status confirm_fence(std::optional<NodeId> node_id) override;

  [[nodiscard]] const MailboxLayout& get_layout() const { return layout_; }
  [[nodiscard]] Runtime& get_runtime() const { return host_->get_runtime(); }
  [[nodiscard]] bool is_served_by_this_host() const;
  // Fails with `corrupt` once the pool's memory was lost, or holds another pool.
  [[nodiscard]] Status check_pool() const;
  // Revokes `incarnation`, whose mapping this process has closed, and ends its quarantine.
  void release_own_incarnation(Incarnation incarnation) const;
  // Does that for every quarantined incarnation for which it is allowed.
  void release_unmapped_incarnations() const;

 private:
  NativeFabric(std::shared_ptr<Host> host, std::unique_ptr<Mapping> mapping);

  template <typename Line>
  [[nodiscard]] std::vector<Line> load_lines(PoolOffset offset, std::size_t count) const;
  [[nodiscard]] PortLine load_port_line(NodeId node_id) const;
  [[nodiscard]] bool is_unmapped(const PortLine& line) const;
  // Repeats `request` until `is_done` accepts the line of its port, and returns that line.
  [[nodiscard]] Result<PortLine> send_request(
      HostRequest request, Duration timeout,
      const std::function<bool(const PortLine&)>& is_done) const;
  // No process has a mapping for `incarnations`.
  [[nodiscard]] Status release_incarnations(std::span<const Incarnation> incarnations,
                                            Duration timeout) const;
  [[nodiscard]] Status send_release(Incarnation incarnation, Duration timeout) const;
  // Returns whether the word at a position of the file changes soon.
  [[nodiscard]] bool observe_change(std::uint64_t position) const;
  [[nodiscard]] Status free_port(const PortLine& line) const;

  std::shared_ptr<Host> host_;
  // Only the lines of the host requests are writable.
  std::unique_ptr<Mapping> mapping_;
  MailboxLayout layout_;
  Device device_;
};

}  // namespace rackpool::native
