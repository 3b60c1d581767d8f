#include "services/pool_process/pool_service.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <algorithm>

#include "core/base/errors.h"
#include "core/fabric/executor/exchange_chain.h"
#include "core/fabric/max_silence.h"
#include "core/layout/layout.h"

namespace rackpool::tcp {

bool has_peer_closed(int socket) {
  pollfd request{.fd = socket, .events = POLLRDHUP};
  return poll(&request, 1, 0) > 0;
}

PoolService::PoolService(PoolFile file, std::unique_ptr<PoolMapping> mapping)
    : file_(std::move(file)),
      mapping_(std::move(mapping)),
      port_locks_(file_.get_geometry().port_count),
      holders_(port_locks_.size()) {}

Result<std::unique_ptr<PoolService>> PoolService::open(const std::filesystem::path& path,
                                                       FilePreparer prepare_file) {
  RACKPOOL_ASSIGN(file, PoolFile::open(path));
  RACKPOOL_TRY(file.lock_as_writer());
  // A mapping of `file` itself would hold the lock until the kernel releases a killed process's
  // address space, which can be after a supervisor has started its successor.
  RACKPOOL_ASSIGN(unlocked_file, PoolFile::open(path));
  if (!unlocked_file.is_same_file(file)) {
    return make_error(ErrorCode::conflict, concatenate("pool file ", path, " is being replaced"));
  }
  RACKPOOL_ASSIGN(mapping, PoolMapping::create(unlocked_file, PoolMapping::Access::read_write));
  std::unique_ptr<PoolService> service(new PoolService(std::move(file), std::move(mapping)));
  PoolService& self = *service;
  // This throws if threads are exhausted, so it precedes the file's in-use mark.
  self.storage_checker_.start("pool-storage", ThreadPriority::normal, [&self] {
    self.running_time_.advance();
    self.running_duration_.store(self.running_time_.get_duration());
    return self.has_session_.load() ? self.session_->maintain_storage(*self.mapping_)
                                    : FileGrower::kPollInterval;
  });
  RACKPOOL_ASSIGN(session, WriteSession::begin(self.file_, prepare_file));
  self.session_ = std::move(session);
  self.has_session_.store(true);
  for (std::uint32_t id = 0; id < self.file_.get_geometry().port_count; ++id)
    self.executor_.detach(self.executor_.load_port(NodeId{id}).incarnation);
  self.executor_.refresh_time();
  return service;
}

Status PoolService::persist() {
  storage_checker_.stop();
  // After a reboot, the wall offset measures the downtime.
  executor_.refresh_time();
  return session_->end();
}

void PoolService::record_progress() {
  if (!session_->record_progress(mapping_->get_file_memory())) mapping_->replace();
}

Status PoolService::check_pool(std::uint64_t pool_id) const {
  if (!mapping_->is_intact()) {
    return make_error(ErrorCode::corrupt,
                      "the pool process lost its memory: its file was truncated or overwritten, or "
                      "its file system is full");
  }
  const std::uint64_t own_id = file_.get_geometry().pool_id;
  if (pool_id == 0 || pool_id == own_id) return {};
  return make_error(ErrorCode::corrupt,
                    concatenate("pool ", std::hex, pool_id, " was replaced by pool ", own_id));
}

Result<Incarnation> PoolService::attach(NodeId node_id, std::uint64_t first_record_word,
                                        Incarnation predecessor, int socket) {
  const Device& device = get_device();
  RACKPOOL_TRY(device.check_node_id(node_id));
  const std::scoped_lock lock(attach_mutex_);
  FaultState faults = load_faults(node_id);
  RACKPOOL_TRY(faults.check_attachable(node_id));
  const PortWord port = device.load_port(node_id);
  Holder& holder = holders_[to_integer(node_id)];
  const Result<Layout> layout = Layout::parse(device.get_geometry());
  const Duration silence =
      running_duration_.load() - port_locks_[to_integer(node_id)].request_time.load();
  const bool is_silent = layout && silence > compute_max_silence(layout->parameters.lease_duration);
  if ((port.state != PortState::attached || port.incarnation == predecessor || is_silent ||
       has_peer_closed(holder.socket)) &&
      executor_.begin_revocation(port.incarnation)) {
    finish_revocation(port.incarnation);
  }
  RACKPOOL_ASSIGN(incarnation, executor_.attach(node_id, first_record_word));
  // A port word that was stored after a replacement of the mapping would hide it for ever.
  if (Status status = check_pool(0); !status) {
    executor_.detach(incarnation);
    return tl::unexpected(std::move(status.error()));
  }
  holder = {incarnation, socket};
  record_request(node_id);
  if (layout &&
      faults.has_inherited_delay(node_id, predecessor, layout->parameters.node_capacity)) {
    std::ignore = faults.apply_fault(LinkFault::delay, {});
    executor_.set_faults(node_id, faults);
  }
  // This detaches the port of a silent machine after 10 s, even if no node is left to fence it.
  constexpr int kKeepaliveIdleSeconds = 3;
  setsockopt(socket, IPPROTO_TCP, TCP_KEEPIDLE, &kKeepaliveIdleSeconds,
             sizeof kKeepaliveIdleSeconds);
  return incarnation;
}

void PoolService::release(Incarnation incarnation) {
  executor_.detach(incarnation);
  const std::scoped_lock lock(attach_mutex_);
  Holder& holder = holders_[to_integer(get_node_id(incarnation))];
  if (holder.incarnation == incarnation) holder = {};
}

void PoolService::execute(Incarnation issuer, std::span<WordOperation> operations) {
  const Device& device = get_device();
  if (issuer != Incarnation::none) record_request(get_node_id(issuer));
  std::shared_lock shared(get_port_mutex(issuer), std::defer_lock);
  std::unique_lock exclusive(get_port_mutex(issuer), std::defer_lock);
  const bool may_change_permission =
      std::ranges::any_of(operations, [&](const WordOperation& operation) {
        return operation.is_atomic() && !device.is_control_word(operation.offset) &&
               !device.find_segment(operation.offset);
      });
  may_change_permission ? exclusive.lock() : shared.lock();
  ExchangeChain chain;
  for (WordOperation& operation : operations)
    chain.execute_operation(operation,
                            [&](WordOperation& plain) { executor_.execute(issuer, plain); });
  // Before the response, so that a file that lacks any acknowledged commit is refused.
  if (std::ranges::any_of(operations, &WordOperation::is_atomic)) record_progress();
}

void PoolService::write_lines(Incarnation issuer, const LineWrite& write) {
  const std::shared_lock lock(get_port_mutex(issuer));
  executor_.write_lines(issuer, write);
}

void PoolService::revoke(Incarnation issuer, Incarnation victim) {
  {
    // Released before the wait, because two nodes may be revoking each other.
    const std::shared_lock lock(get_port_mutex(issuer));
    if (issuer == Incarnation::none || !get_device().is_attached(issuer) ||
        !executor_.begin_revocation(victim)) {
      return;
    }
  }
  finish_revocation(victim);
}

Status PoolService::inject_fault(NodeId node_id, LinkFault fault, Duration amount) {
  RACKPOOL_TRY(get_device().check_node_id(node_id));
  const std::scoped_lock lock(attach_mutex_);
  FaultState faults = load_faults(node_id);
  RACKPOOL_TRY(faults.apply_fault(fault, amount));
  executor_.set_faults(node_id, faults);
  return {};
}

void PoolService::finish_revocation(Incarnation victim) {
  const std::scoped_lock lock(get_port_mutex(victim));
  executor_.finish_revocation(victim);
}

}  // namespace rackpool::tcp
