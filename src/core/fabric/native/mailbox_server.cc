#include "core/fabric/native/mailbox_server.h"

#include "core/base/errors.h"

namespace rackpool::native {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxRoundLineCount = 1024;
// An attach writes a record and a port's line. No operation accesses or writes more than one word.
constexpr std::size_t kMaxRoundWordCount =
    kMaxRoundLineCount * kOperationsPerLine +
    kHostRequestLineCount * (kRecordBytes + kLineBytes) / kWordBytes;
static_assert(kMaxRoundWordCount < Round::kMaxWordCount);
static_assert(kMaxRoundWordCount * sizeof(WordWrite) + kMaxRoundLineCount * sizeof(Response) <
              MailboxLayout::kLogBytes - 2 * kLineBytes);

// Each polled line lengthens a poll by about 30 ns. So a port is polled every time only for this
// many polls after a request, and the others take turns.
constexpr std::uint64_t kActivePollCount = 64;
constexpr std::size_t kIdlePortsPerPoll = 4;
constexpr std::size_t kPollsPerSweep = 16;
// The server spins for this long after a request, and then sleeps between its polls.
constexpr Duration kSpinDuration = 100us;
constexpr Duration kMaxSleepDuration = 200us;
// A real-time thread that never sleeps would starve the kernel threads of its core. A yield
// delays every waiting node by about 70 us, and this many rounds take about 8 ms.
constexpr std::uint64_t kRoundsPerYield = 4096;
constexpr Duration kYieldDuration = 10us;
constexpr Duration kQuarantineCheckInterval = 50ms;

}  // namespace

MailboxServer::MailboxServer(std::shared_ptr<NativeFabric> fabric, std::unique_ptr<Mapping> mapping,
                             const ServerClaim& claim)
    : fabric_(std::move(fabric)),
      mapping_(std::move(mapping)),
      claim_(claim),
      layout_(fabric_->get_layout()),
      device_(mapping_->for_loads + layout_.address_space, fabric_->get_geometry()),
      log_(*mapping_, layout_),
      round_({device_.get_address(PoolOffset{0}),
              to_integer(fabric_->get_geometry().get_end_offset())}),
      clients_(fabric_->get_geometry().port_count),
      server_(fabric_->get_runtime()),
      host_monitor_(fabric_->get_runtime()) {}

Result<std::unique_ptr<MailboxServer>> MailboxServer::start(const std::shared_ptr<Host>& host) {
  RACKPOOL_ASSIGN(fabric, NativeFabric::open(host));
  RACKPOOL_ASSIGN(mapping, host->map_pool_for_server());
  RACKPOOL_ASSIGN(claim, ServerClaim::acquire(*host, fabric->get_host_table(), *mapping));
  std::unique_ptr<MailboxServer> server(
      new MailboxServer(std::move(fabric), std::move(mapping), claim));
  MailboxServer& self = *server;
  self.recover_state();
  self.server_.start("pool-mailboxes", ThreadPriority::mailbox_server,
                     [&self] { return self.serve_round(); });
  self.host_monitor_.start("pool-host", ThreadPriority::recovery, [&self] {
    self.fabric_->maintain_host(/*is_server=*/true);
    return kQuarantineCheckInterval;
  });
  return server;
}

Status MailboxServer::check_pool() const {
  const std::byte* const pool_id = mapping_->for_loads + offsetof(PoolHeader, geometry.pool_id);
  invalidate_range(pool_id, kWordBytes);
  if (load_cached_word(pool_id) != device_.get_geometry().pool_id)
    return make_error(ErrorCode::corrupt, "the pool was overwritten or has lost its memory");
  if (claim_.is_held()) return {};
  return make_error(ErrorCode::fenced, "this pool process was declared dead while it was running");
}

void MailboxServer::release_claim() {
  host_monitor_.stop();
  stop_serving();
  mapping_->record_progress();
  claim_.release();
}

Status MailboxServer::shut_down() {
  release_claim();
  return mapping_->persist();
}

void MailboxServer::recover_state() {
  if (!RACKPOOL_MUTANT(trust_cached_ports))
    invalidate_range(device_.get_address(PoolOffset{0}), clients_.size() * kLineBytes);
  log_.recover_round();
  for (std::uint32_t id = 0; id < clients_.size(); ++id) {
    Client& client = clients_[id];
    client.port = PortWord::decode(
        load_cached_word(device_.get_address(Geometry::get_port_offset(NodeId{id}))));
    // A request that an ended process has left may be newer than the pool file's synchronisation,
    // so a power loss may have kept it and lost the object that it commits.
    if (client.port.state != PortState::attached ||
        fabric_->is_unmapped({.word = client.port.encode()})) {
      continue;
    }
    attached_ids_.push_back(NodeId{id});
    const std::byte* const ring = mapping_->for_loads + layout_.get_response(NodeId{id}, 0);
    if (!RACKPOOL_MUTANT(trust_cached_responses)) invalidate_range(ring, MailboxLayout::kRingBytes);
    for (std::uint64_t line = 0; line < kRingLineCount; ++line) {
      const auto response = load_cached_message<Response>(ring + line * kLineBytes);
      if (!response || response->incarnation != client.port.incarnation) continue;
      client.next_sequence = std::max(client.next_sequence, response->sequence + 1);
    }
    client.first_cached_sequence = client.next_sequence;
  }
  // A sender that still waits repeats its request.
  invalidate_range(get_host_request_line(0), kHostRequestLineCount * kLineBytes);
  for (std::size_t index = 0; index < kHostRequestLineCount; ++index) {
    const auto request = load_cached_message<HostRequest>(get_host_request_line(index));
    if (request) served_nonces_[index] = request->nonce;
  }
}

Duration MailboxServer::serve_round() {
  if (std::exchange(has_slept_, false)) begin_poll(/*should_poll_all=*/true);
  receive_requests();

  responses_.clear();
  for (const auto& [request, issuer, sequence] : requests_) {
    Response& response = responses_.emplace_back(Response{issuer, sequence, {}});
    for (std::size_t index = 0; index < kOperationsPerLine; ++index) {
      const Request::Operation& operation = request.operations[index];
      if (operation.is_present != 0) response.results[index] = execute_operation(issuer, operation);
    }
  }
  bool has_request = !requests_.empty();
  for (std::size_t index = 0; index < polled_host_line_count_; ++index) {
    has_request |= serve_host_request(first_polled_host_line_ + index);
  }
  if (has_request) log_.commit_round(round_.finish_round(), responses_);
  if (RACKPOOL_MUTANT(overwrite_log_before_responses) && has_request) return {};
  // One fence completes both the responses and the flushes of the next poll.
  begin_poll(/*should_poll_all=*/false);
  if (has_request) {
    mapping_->record_progress();
    idle_start_.reset();
    return ++round_count_ % kRoundsPerYield == 0 ? kYieldDuration : Duration::zero();
  }
  const TimePoint now = fabric_->get_runtime().get_time();
  const Duration idle_duration = now - idle_start_.value_or(now);
  idle_start_ = now - idle_duration;
  has_slept_ = idle_duration >= kSpinDuration;
  // Makes every copy of the pool file stale, also while no node is attached.
  if (has_slept_) mapping_->record_progress();
  return has_slept_ ? std::min(idle_duration / 16, kMaxSleepDuration) : Duration::zero();
}

void MailboxServer::begin_poll(bool should_poll_all) {
  select_ports(should_poll_all);
  first_polled_host_line_ = should_poll_all ? 0 : poll_count_ % kHostRequestLineCount;
  polled_host_line_count_ = should_poll_all ? kHostRequestLineCount : 1;
  // No fence precedes these flushes: a stale line is only a request that is noticed later.
  for (const NodeId id : polled_ids_) {
    const Client& client = clients_[to_integer(id)];
    for (auto sequence = client.first_cached_sequence;
         sequence < client.next_sequence + client.prefetched_line_count; ++sequence) {
      if (!RACKPOOL_MUTANT(skip_request_flush)) flush_line(get_request_line(id, sequence));
    }
  }
  if (!RACKPOOL_MUTANT(skip_host_request_flush))
    flush_range(get_host_request_line(first_polled_host_line_),
                polled_host_line_count_ * kLineBytes);
  fence_memory();
  for (const NodeId id : polled_ids_) {
    Client& client = clients_[to_integer(id)];
    __builtin_prefetch(get_request_line(id, client.next_sequence));
    client.first_cached_sequence = client.next_sequence;
  }
  __builtin_prefetch(get_host_request_line(first_polled_host_line_));
}

void MailboxServer::select_ports(bool should_poll_all) {
  published_poll_count_.store(++poll_count_, std::memory_order_relaxed);
  std::erase_if(active_ids_, [this](NodeId id) {
    Client& client = clients_[to_integer(id)];
    if (client.last_active_poll < poll_count_) client.last_active_poll = 0;
    return client.last_active_poll == 0;
  });
  polled_ids_.clear();
  const std::size_t port_count = attached_ids_.size();
  const std::size_t idle_count =
      should_poll_all ? port_count : kIdlePortsPerPoll + port_count / kPollsPerSweep;
  for (std::size_t count = std::min(idle_count, port_count); count > 0; --count) {
    if (++idle_index_ >= port_count) idle_index_ = 0;
    const NodeId id = attached_ids_[idle_index_];
    if (clients_[to_integer(id)].last_active_poll == 0) polled_ids_.push_back(id);
  }
  // A full round leaves out the last ports, so their order rotates.
  if (!active_ids_.empty()) {
    const auto first = static_cast<std::ptrdiff_t>(poll_count_ % active_ids_.size());
    std::ranges::rotate_copy(active_ids_, active_ids_.begin() + first,
                             std::back_inserter(polled_ids_));
  }
}

bool MailboxServer::receive_request(NodeId node_id) {
  Client& client = clients_[to_integer(node_id)];
  const std::byte* const line = get_request_line(node_id, client.next_sequence);
  const std::uint64_t tag = Request::make_tag(client.port.incarnation, client.next_sequence);
  if (load_cached_word(line) != tag) return false;
  const std::optional<Request> request = load_cached_message<Request>(line);
  if (!request || request->tag != tag) return false;
  requests_.emplace_back(*request, client.port.incarnation, client.next_sequence++);
  return true;
}

// The first pass only prefetches what each first line announces, so that the misses of all ports
// overlap. Consumed lines were flushed, so a line after the first is usually current.
void MailboxServer::receive_requests() {
  std::erase_if(polled_ids_, [this](NodeId id) {
    const Client& client = clients_[to_integer(id)];
    const std::byte* const line = get_request_line(id, client.next_sequence);
    if (load_cached_word(line) != Request::make_tag(client.port.incarnation, client.next_sequence))
      return true;
    Request::Operation hint{};
    load_cached_bytes(line + offsetof(Request, operations),
                      std::as_writable_bytes(std::span(&hint, 1)));
    __builtin_prefetch(device_.get_address(PoolOffset{0}) + hint.offset);
    for (std::uint64_t index = 0; index <= hint.following_line_count % kRingLineCount; ++index) {
      __builtin_prefetch(get_request_line(id, client.next_sequence + 1 + index));
    }
    return false;
  });
  requests_.clear();
  for (const NodeId id : polled_ids_) {
    Client& client = clients_[to_integer(id)];
    if (std::exchange(client.last_active_poll, poll_count_ + kActivePollCount) == 0) {
      active_ids_.push_back(id);
    }
    while (requests_.size() < kMaxRoundLineCount && receive_request(id)) {
      const Request& request = requests_.back().request;
      client.prefetched_line_count = request.operations[0].following_line_count + 1U;
      for (const Request::Operation& operation : request.operations) {
        __builtin_prefetch(device_.get_address(PoolOffset{0}) + operation.offset);
      }
    }
  }
}

std::uint64_t MailboxServer::execute_operation(Incarnation issuer,
                                               const Request::Operation& encoded) {
  PortState state = clients_[to_integer(get_node_id(issuer))].port.state;
  if (RACKPOOL_MUTANT(serve_revoked_port)) state = PortState::attached;
  if (state != PortState::attached) return kAllOnes;
  const WordOperation operation{static_cast<WordOperation::Kind>(encoded.kind),
                                PoolOffset{encoded.offset}, encoded.operand, encoded.expected};
  if (operation.kind == kRevokeKind) {
    const Incarnation victim{operation.operand};
    const std::size_t id = to_integer(get_node_id(victim));
    if (victim != Incarnation::none && id < clients_.size() &&
        clients_[id].port.incarnation == victim && clients_[id].port.state != PortState::revoked) {
      change_port({victim, PortState::revoked, /*is_quarantined=*/true});
    }
    return 0;
  }
  if (!device_.is_allowed(issuer, operation)) {
    change_port({issuer, PortState::detached});
    return kAllOnes;
  }
  if (encoded.is_ordered == 0) round_.begin_batch();
  return round_.update_word(operation.offset,
                            [&](std::uint64_t word) { return operation.apply_to(word); });
}

// Whoever sees the new state sees all that the port did before, and its record.
void MailboxServer::change_port(PortWord port) {
  if (RACKPOOL_MUTANT(revoke_without_quarantine)) port.is_quarantined = false;
  const NodeId node_id = get_node_id(port.incarnation);
  if (RACKPOOL_MUTANT(change_port_without_barrier)) {
    round_.begin_batch();
    round_.store_word(Geometry::get_port_offset(node_id), port.encode());
  }
  round_.add_barrier();
  round_.store_word(Geometry::get_port_offset(node_id), port.encode());
  round_.add_barrier();
  clients_[to_integer(node_id)].port = port;
  std::erase(attached_ids_, node_id);
  if (port.state == PortState::attached) attached_ids_.push_back(node_id);
}

bool MailboxServer::serve_host_request(std::size_t index) {
  const auto request = load_cached_message<HostRequest>(get_host_request_line(index));
  if (!request || std::exchange(served_nonces_[index], request->nonce) == request->nonce ||
      to_integer(request->node_id) >= clients_.size()) {
    return false;
  }
  const PortWord port = clients_[to_integer(request->node_id)].port;
  switch (request->kind) {
    case HostRequest::Kind::attach:
      if (port.is_free() && request->incarnation > port.incarnation) attach_incarnation(*request);
      break;
    case HostRequest::Kind::release:
      if (port.incarnation == request->incarnation)
        change_port({port.incarnation, PortState::revoked});
      break;
    case HostRequest::Kind::set_faults:
      if (FaultState{request->operand}.is_cut() && port.state == PortState::attached) {
        change_port({port.incarnation, PortState::detached});
      }
      round_.store_word(Geometry::get_port_offset(request->node_id) + offsetof(PortLine, faults),
                        request->operand);
      break;
  }
  return true;
}

void MailboxServer::attach_incarnation(const HostRequest& request) {
  const Geometry& geometry = device_.get_geometry();
  const PoolOffset line = Geometry::get_port_offset(request.node_id);
  if (!FaultState{round_.load_word(line + offsetof(PortLine, faults))}.check_attachable(
          request.node_id)) {
    return;
  }
  // The host changes only while the port reads as free.
  round_.add_barrier();
  const auto store_word = [this](PoolOffset offset, std::uint64_t value) {
    round_.begin_batch();
    round_.store_word(offset, value);
  };
  for (std::uint64_t position = 0; position < kRecordBytes; position += kWordBytes) {
    store_word(geometry.get_record_offset(request.node_id) + position,
               position == 0 ? request.operand : 0);
  }
  store_word(line + offsetof(PortLine, pool_id), geometry.pool_id);
  store_word(line + offsetof(PortLine, host.machine), request.host.machine);
  store_word(line + offsetof(PortLine, host.boot), request.host.boot);
  store_word(line + offsetof(PortLine, host.inode), request.host.inode);
  change_port({request.incarnation, PortState::attached});
  Client& client = clients_[to_integer(request.node_id)];
  client.next_sequence = client.first_cached_sequence = 0;
}

}  // namespace rackpool::native
