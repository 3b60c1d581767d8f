// The pool process of a native pool: the only writer of its words. It polls the mailboxes, applies
// the device's rules to each request, and keeps all its state in the pool, so that nodes notice a
// restart only as a delay.
#pragma once

#include "core/base/worker.h"
#include "core/fabric/native/native_fabric.h"
#include "core/fabric/native/round.h"
#include "core/fabric/native/server_claim.h"

namespace rackpool::native {

class MailboxServer {
 public:
  // Serves the pool on a thread of its own until it is destroyed. Fails with `conflict` if another
  // pool process may still be running.
  [[nodiscard]] static Result<std::unique_ptr<MailboxServer>> start(
      const std::shared_ptr<Host>& host);

  // Fails with `corrupt` once the pool's file was truncated or overwritten, and with `fenced` once
  // an operator has declared this process dead.
  [[nodiscard]] Status check_pool() const;
  // Increases unless the serving thread hangs.
  [[nodiscard]] std::uint64_t get_poll_count() const { return published_poll_count_.load(); }
  void stop_serving() { server_.stop(); }
  // Must succeed before `release_claim` replaces `shut_down` for a regular file.
  [[nodiscard]] Status prepare_handover() { return mapping_->prepare_handover(); }
  // Stops serving. Any host can start the next pool process once this object is destroyed.
  void release_claim();
  // Also marks a pool file as synchronised, which may take longer than a lease.
  [[nodiscard]] Status shut_down();

 private:
  struct Client {
    // As of the current round.
    PortWord port;
    std::uint64_t next_sequence = 0;
    // The lines from this one to `next_sequence` are consumed, but still in this host's cache.
    std::uint64_t first_cached_sequence = 0;
    // How many lines from `next_sequence` on may have been prefetched before they were written.
    std::uint64_t prefetched_line_count = 1;
    // The poll until which the port stays in `active_ids_`, or 0 if it is not in it.
    std::uint64_t last_active_poll = 0;
  };
  struct ReceivedRequest {
    Request request;
    Incarnation issuer;
    std::uint64_t sequence;
  };

  MailboxServer(std::shared_ptr<NativeFabric> fabric, std::unique_ptr<Mapping> mapping,
                const ServerClaim& claim);

  void recover_state();
  // Returns how long to sleep before the next one.
  Duration serve_round();
  // Invalidates the lines that the next round reads, with a full fence.
  void begin_poll(bool should_poll_all);
  void select_ports(bool should_poll_all);
  [[nodiscard]] const std::byte* get_request_line(NodeId node_id, std::uint64_t sequence) const {
    return mapping_->for_loads + layout_.get_request(node_id, sequence);
  }
  [[nodiscard]] const std::byte* get_host_request_line(std::size_t index) const {
    return mapping_->for_loads + layout_.host_requests + index * kLineBytes;
  }
  // Returns whether it has appended the port's next request to `requests_`.
  [[nodiscard]] bool receive_request(NodeId node_id);
  void receive_requests();
  [[nodiscard]] std::uint64_t execute_operation(Incarnation issuer,
                                                const Request::Operation& encoded);
  // Returns whether the line held a new request.
  bool serve_host_request(std::size_t index);
  void attach_incarnation(const HostRequest& request);
  void change_port(PortWord port);

  std::shared_ptr<NativeFabric> fabric_;
  std::unique_ptr<Mapping> mapping_;
  ServerClaim claim_;
  const MailboxLayout& layout_;
  Device device_;
  RedoLog log_;
  Round round_;
  std::vector<Client> clients_;
  std::array<std::uint64_t, kHostRequestLineCount> served_nonces_{};

  std::uint64_t poll_count_ = 0;
  std::atomic<std::uint64_t> published_poll_count_{0};
  std::uint64_t round_count_ = 0;
  // Set while no request has arrived since then.
  std::optional<TimePoint> idle_start_;
  bool has_slept_ = true;
  std::size_t first_polled_host_line_ = 0;
  std::size_t polled_host_line_count_ = 0;
  std::vector<NodeId> attached_ids_;
  // The element of `attached_ids_` whose turn was last.
  std::size_t idle_index_ = 0;
  std::vector<NodeId> active_ids_;
  std::vector<NodeId> polled_ids_;
  std::vector<ReceivedRequest> requests_;
  std::vector<Response> responses_;

  Worker server_;
  Worker host_monitor_;
};

}  // namespace rackpool::native
