// The executor of a native pool: a RingServer under the claim that admits one host at a time.
#pragma once

#include "core/fabric/transport/native/native_fabric.h"
#include "core/fabric/transport/native/server_claim.h"
#include "core/fabric/transport/ring/ring_server.h"

namespace rackpool::native {

class MailboxServer {
 public:
  // Serves the pool on a thread of its own until it is destroyed. Fails with `conflict` if another
  // pool process may still be running.
  [[nodiscard]] static Result<std::unique_ptr<MailboxServer>> start(
      const std::shared_ptr<Host>& host) {
    return start_with_clock(host, ExecutorClock(host->get_runtime()));
  }
  // A standby's `clock` has observed the time line.
  [[nodiscard]] static Result<std::unique_ptr<MailboxServer>> start_with_clock(
      const std::shared_ptr<Host>& host, ExecutorClock clock);

  // Fails with `corrupt` once the pool's file was truncated or overwritten, and with `fenced` once
  // an operator has declared this process dead.
  [[nodiscard]] Status check_pool() const;
  // Increases unless the serving thread hangs.
  [[nodiscard]] std::uint64_t get_poll_count() const { return server_.get_poll_count(); }
  void stop_serving() { server_.stop_serving(); }
  // Must succeed before `release_claim` replaces `shut_down` for a regular file.
  [[nodiscard]] Status prepare_handover() { return mapping_->prepare_handover(); }
  // Stops serving. Any host can start the next pool process once this object is destroyed.
  void release_claim();
  // Also marks a pool file as synchronised, which may take longer than a lease.
  [[nodiscard]] Status shut_down();

 private:
  MailboxServer(std::shared_ptr<NativeFabric> fabric, std::unique_ptr<Mapping> mapping,
                const ServerClaim& claim, const ExecutorClock& clock);

  std::shared_ptr<NativeFabric> fabric_;
  std::unique_ptr<Mapping> mapping_;
  ServerClaim claim_;
  ring::RingServer server_;
  Worker host_monitor_;
};

}  // namespace rackpool::native
