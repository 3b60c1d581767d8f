// The native back end: memory that several hosts load and store, with no coherence, atomics,
// permissions or revocation between them.
//
// A revocation is the pool process's refusal of an incarnation's requests. Its stores into its
// mailbox cannot be stopped, so its port and its writable segments stay quarantined until its host
// confirms that no process maps them for it and that it has flushed them, or until that host is
// off.
#pragma once

#include "core/fabric/link.h"
#include "core/fabric/transport/native/outage_meter.h"

namespace rackpool::native {

class NativeFabric final : public Fabric, public std::enable_shared_from_this<NativeFabric> {
 public:
  // A proxy attaches only to clean up after a node, which therefore keeps its recorded host.
  enum class Role { node, proxy };

  [[nodiscard]] static Result<std::shared_ptr<NativeFabric>> open(std::shared_ptr<Host> host) {
    return open_as(Role::node, std::move(host));
  }
  [[nodiscard]] static Result<std::shared_ptr<NativeFabric>> open_as(Role role,
                                                                     std::shared_ptr<Host> host);

  [[nodiscard]] const Geometry& get_geometry() const override { return host_->get_geometry(); }
  // A predecessor must have been detached. Fails with `conflict` while the port is quarantined for
  // another host.
  [[nodiscard]] Result<std::unique_ptr<Link>> attach(const AttachOptions& options) override;
  [[nodiscard]] Result<std::unique_ptr<Link>> open_inspection_link() override;
  [[nodiscard]] std::unique_ptr<Port> create_port(std::unique_ptr<Link> link, Runtime& runtime,
                                                  CacheMode cache_mode,
                                                  std::size_t cache_bytes) const override;
  [[nodiscard]] Status inject_fault(NodeId node_id, LinkFault fault, Duration amount) override;
  [[nodiscard]] Status confirm_fence(std::optional<NodeId> node_id) override;
  [[nodiscard]] Status confirm_host_fence(std::string_view host_name) override;
  void add_host_names(PoolStatus& status) const override;

  [[nodiscard]] const std::shared_ptr<Host>& get_host() const { return host_; }
  [[nodiscard]] HostTable& get_host_table() { return host_table_; }
  [[nodiscard]] OutageMeter& get_outage_meter() { return outage_meter_; }
  [[nodiscard]] const NativeLayout& get_layout() const { return layout_; }
  [[nodiscard]] Runtime& get_runtime() const { return host_->get_runtime(); }
  [[nodiscard]] std::vector<PortLine> load_port_lines() const;
  [[nodiscard]] std::uint64_t load_word(std::uint64_t position) const {
    return host_table_.load_word(position);
  }
  // Whether the incarnation of `line` ran on this machine, and has no mapping any more.
  [[nodiscard]] bool is_unmapped(const PortLine& line) const;
  // Fails with `corrupt` once the pool's memory was lost, or holds another pool.
  [[nodiscard]] Status check_pool() const;
  // Revokes `incarnation`, whose mapping this process has closed, and ends its quarantine, or has
  // a later pool process do so. `has_left` tells whether the node has left the rack on purpose.
  void release_own_incarnation(Incarnation incarnation, bool has_left);
  // The last step of a service's clean stop, after which this host may fall silent. It confirms the
  // end of each earlier process of this host, quarantined or not, so that no fence agent runs for
  // one. A node passes its id, because it has no link that would do so if it stops while fenced.
  void record_departure(std::optional<NodeId> own_id);
  // Ends the quarantines of this host's incarnations that have no mapping, and releases those that
  // have departed or whose hosts are off.
  void release_unmapped_incarnations() const;
  // Ends the claims and the fence targets of `hosts` whose process has run here and is gone.
  void clear_records_of_dead_services(std::span<const HostEntry> hosts);
  // What every process that uses the pool does for its host, at least every kMaxHeartbeatInterval:
  // it stores a heartbeat, reports an outage, and confirms the end of the host's other processes.
  void maintain_host(bool is_server);

 private:
  NativeFabric(Role role, std::shared_ptr<Host> host, std::unique_ptr<Mapping> mapping);

  template <typename Line>
  [[nodiscard]] std::vector<Line> load_lines(PoolOffset offset, std::size_t count) const;
  [[nodiscard]] PortLine load_port_line(NodeId node_id) const;
  [[nodiscard]] bool is_on_fenced_host(const PortLine& line) const;
  // Repeats `request` until `is_done` accepts the line of its port, and returns that line.
  [[nodiscard]] Result<PortLine> send_request(
      ring::HostRequest request, Duration timeout,
      const std::function<bool(const PortLine&)>& is_done) const;
  // No process has a mapping for `incarnations`.
  void flush_incarnations(std::span<const Incarnation> incarnations) const;
  [[nodiscard]] Status release_incarnations(std::span<const Incarnation> incarnations) const;
  [[nodiscard]] Status send_release(Incarnation incarnation, Duration timeout) const;
  // Returns whether the word at a position of the file changes soon.
  [[nodiscard]] bool observe_change(std::uint64_t position) const;
  [[nodiscard]] Status free_port(const PortLine& line) const;
  [[nodiscard]] Status confirm_server_fence();
  // The caller holds kServerLock.
  [[nodiscard]] Status end_server_claims();

  Role role_;
  std::shared_ptr<Host> host_;
  // Only the lines of the host requests and the heartbeats are writable. Inspection links share it.
  std::shared_ptr<Mapping> mapping_;
  NativeLayout layout_;
  Device device_;
  HostTable host_table_{*host_, *mapping_, layout_};
  mutable OutageMeter outage_meter_{*host_, host_table_, layout_};
};

}  // namespace rackpool::native
