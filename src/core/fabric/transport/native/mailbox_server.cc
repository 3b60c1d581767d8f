#include "core/fabric/transport/native/mailbox_server.h"

#include "core/base/errors.h"

namespace rackpool::native {
namespace {

using namespace std::chrono_literals;

constexpr Duration kQuarantineCheckInterval = 50ms;

}  // namespace

MailboxServer::MailboxServer(std::shared_ptr<NativeFabric> fabric, std::unique_ptr<Mapping> mapping,
                             const ServerClaim& claim, const ExecutorClock& clock)
    : fabric_(std::move(fabric)),
      mapping_(std::move(mapping)),
      claim_(claim),
      server_({.file_memory = mapping_->file_memory,
               // The header has a huge page of its own.
               .written_ranges = {mapping_->file_memory + kHeaderPageBytes,
                                  kHugePageBytes - kHeaderPageBytes},
               .geometry = fabric_->get_geometry(),
               .runtime = fabric_->get_runtime(),
               .has_ended =
                   [this](Incarnation incarnation) {
                     return fabric_->is_unmapped({.word = PortWord{incarnation}.encode()});
                   },
               .record_progress = [this] { return mapping_->record_progress(); },
               .clock = clock}),
      host_monitor_(fabric_->get_runtime()) {}

Result<std::unique_ptr<MailboxServer>> MailboxServer::start_with_clock(
    const std::shared_ptr<Host>& host, ExecutorClock clock) {
  RACKPOOL_ASSIGN(fabric, NativeFabric::open(host));
  RACKPOOL_ASSIGN(mapping, host->map_pool_for_server());
  RACKPOOL_ASSIGN(claim, ServerClaim::acquire(*host, fabric->get_host_table()));
  fabric->get_outage_meter().begin_service(clock);
  std::unique_ptr<MailboxServer> server(
      new MailboxServer(std::move(fabric), std::move(mapping), claim, clock));
  MailboxServer& self = *server;
  self.server_.start_serving();
  self.host_monitor_.start("pool-host", ThreadPriority::recovery, [&self] {
    self.fabric_->maintain_host(/*is_server=*/true);
    return kQuarantineCheckInterval;
  });
  return server;
}

Status MailboxServer::check_pool() const {
  const std::byte* const pool_id = mapping_->file_memory + offsetof(PoolHeader, geometry.pool_id);
  invalidate_range(pool_id, kWordBytes);
  if (load_cached_word(pool_id) != fabric_->get_geometry().pool_id || server_.is_pool_stale())
    return make_error(ErrorCode::corrupt, "the pool was overwritten or has lost its memory");
  if (claim_.is_held()) return {};
  return make_error(ErrorCode::fenced, "this pool process was declared dead while it was running");
}

void MailboxServer::release_claim() {
  host_monitor_.stop();
  stop_serving();
  std::ignore = mapping_->record_progress();
  claim_.release();
}

Status MailboxServer::shut_down() {
  release_claim();
  return mapping_->persist();
}

}  // namespace rackpool::native
