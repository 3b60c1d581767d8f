#include "core/fabric/transport/ring/ring_server.h"

namespace rackpool::ring {
namespace {

using namespace std::chrono_literals;
using native::load_cached_word;

constexpr std::size_t kMaxRoundLineCount = 1024;
// Copying this much delays a lease renewal by about 50 us.
constexpr std::size_t kMaxRoundPayloadBytes = 4 * kPayloadRingBytes;
// Beyond this, the processor's stream prefetcher takes over.
constexpr std::size_t kMaxPrefetchBytes = 1024;
// In request lines. A small put has about 7 misses, of which a core keeps 24 or more in flight.
constexpr std::ptrdiff_t kPrefetchDistance = 6;
constexpr std::uint64_t kNextBatchProbeInterval = 8;
// An attach writes a record and a port's line. No command accesses or writes more than one word.
constexpr std::size_t kMaxRoundWordCount =
    kMaxRoundLineCount * kCommandsPerLine +
    kHostRequestLineCount * (kRecordBytes + kLineBytes) / kWordBytes;
static_assert(kMaxRoundWordCount < Round::kMaxWordCount);
static_assert(kMaxRoundWordCount * sizeof(WordWrite) + kMaxRoundLineCount * sizeof(Response) <
              RingLayout::kLogBytes - 2 * kLineBytes);

// The server spins for at most this long after a request.
constexpr auto kSpinDuration = 100us;
// It then sleeps between its polls, or on one host until a node wakes it.
constexpr Duration kMaxPollInterval = 200us;
constexpr Duration kDoorbellTimeout = 100ms;
constexpr Duration kTimeRefreshInterval = 100ms;
constexpr std::uint64_t kRoundsPerTimeCheck = 256;
// A real-time thread that never sleeps would starve the kernel threads of its core. A yield
// delays every waiting node by about 70 us, and this many rounds take about 8 ms.
constexpr std::uint64_t kRoundsPerYield = 4096;
constexpr Duration kYieldDuration = 10us;
// Waking a thread on an idle core of a virtual machine takes 40 us or more, which would limit the
// rack to 25,000 requests/s. The waiters that a round has no time for wake by their own timers.
constexpr Duration kMaxWakeDuration = 100us;

}  // namespace

RingServer::RingServer(RingServerOptions options)
    : options_(std::move(options)),
      payload_(kPayloadRingBytes),
      spin_policy_(kSpinDuration, /*should_yield=*/false) {
  for (std::size_t index = 0; index < rings_.size(); ++index) reset_ring(RingId::from_index(index));
  recover_state();
  executor_.get_clock().observe_line(
      [this](PoolOffset offset) { return executor_.get_memory().peek_word(offset); });
}

void RingServer::start_serving() {
  thread_.start("pool-executor", ThreadPriority::mailbox_server, [this] {
    return model_.is_coherent() ? serve_with_doorbells() : serve_by_polling();
  });
}

void RingServer::stop_serving() {
  thread_.request_stop();
  if (model_.is_coherent()) doorbells_.wake_executor();
  thread_.stop();
}

void RingServer::reset_ring(RingId id, Incarnation issuer) {
  rings_[id.get_index()] = {.id = id,
                            .lines = options_.file_memory + layout_.get_request(id, 0),
                            .line_mask = get_line_count(id.kind) - 1,
                            .payload = options_.file_memory + layout_.get_payload_ring(id.node_id),
                            .issuer = issuer};
}

void RingServer::recover_state() {
  // A request that an ended process has left may be newer than the pool file's synchronisation, so
  // a power loss may have kept it and lost the object that it commits.
  const auto is_served = [this](const PortWord& port) {
    return port.state == PortState::attached && !options_.has_ended(port.incarnation);
  };
  const auto load_port = [this](std::uint32_t id) { return executor_.load_port(NodeId{id}); };
  const auto port_count = static_cast<std::uint32_t>(options_.geometry.port_count);
  // A `file` pool without nodes may have had another writer since its last round, and nobody waits
  // for that round. Any prefix of it is a valid state.
  bool should_repeat_round = !model_.is_coherent();
  for (std::uint32_t id = 0; id < port_count && !should_repeat_round; ++id)
    should_repeat_round = is_served(load_port(id));
  should_repeat_round ? log_.recover_round() : log_.discard_round();
  written_ranges_.load_ranges([this, is_current = log_.has_written_ranges()](PoolRange range) {
    return is_current && executor_.inherit_lines(range);
  });

  for (std::uint32_t id = 0; id < port_count; ++id) {
    const PortWord port = load_port(id);
    if (!is_served(port)) continue;
    poller_.add_port(NodeId{id});
    for (const RingKind kind : {RingKind::lease, RingKind::data})
      recover_ring({NodeId{id}, kind}, port.incarnation);
  }
  // A sender that still waits repeats its request.
  model_.invalidate_range(get_host_request_line(0), kHostRequestLineCount * kLineBytes);
  for (std::size_t index = 0; index < kHostRequestLineCount; ++index) {
    const auto request = load_cached_message<HostRequest>(get_host_request_line(index));
    if (request) served_nonces_[index] = request->nonce;
  }
}

void RingServer::recover_ring(RingId id, Incarnation issuer) {
  Ring& ring = rings_[id.get_index()];
  const std::byte* const lines = options_.file_memory + layout_.get_response(id, 0);
  const std::uint64_t line_count = get_line_count(id.kind);
  if (!RACKPOOL_MUTANT(trust_cached_responses))
    model_.invalidate_range(lines, line_count * kLineBytes);
  for (std::uint64_t index = 0; index < line_count; ++index) {
    const auto response = load_cached_message<Response>(lines + index * kLineBytes);
    if (!response || response->incarnation != issuer) continue;
    ring.next_sequence = std::max(ring.next_sequence, response->sequence + 1);
  }
  ring.issuer = issuer;
  ring.first_cached_sequence = ring.next_sequence;
}

// Only data requests lead to spinning, so the executor of an idle rack sleeps between renewals.
Duration RingServer::serve_with_doorbells() {
  Activity activity = Activity::none;
  const auto serve_next_round = [&](bool should_poll_all = false) {
    begin_poll(should_poll_all);
    activity = serve_round();
    return activity != Activity::none;
  };
  const auto serve_data_request = [&] { return serve_next_round() && activity == Activity::data; };
  const auto sleep_until_data_request = [&] {
    while (activity != Activity::data && !thread_.is_stopping()) {
      if (serve_next_round()) continue;
      const bool has_slept = doorbells_.wait_for_request(
          kDoorbellTimeout, [&] { return serve_next_round() || thread_.is_stopping(); });
      // A wake-up without a doorbell is a timeout, or comes from a node whose doorbell was lost.
      if (has_slept && !serve_next_round()) serve_next_round(/*should_poll_all=*/true);
    }
  };
  spin_policy_.wait(serve_data_request, sleep_until_data_request);
  return count_busy_round();
}

Duration RingServer::serve_by_polling() {
  if (std::exchange(has_slept_, false)) begin_poll(/*should_poll_all=*/true);
  const bool has_served = serve_round() != Activity::none;
  if (RACKPOOL_MUTANT(overwrite_log_before_responses) && has_served) return {};
  // One fence completes both the responses and the flushes of the next poll.
  begin_poll(/*should_poll_all=*/false);
  if (has_served) {
    idle_start_.reset();
    if (busy_round_count_ % kRoundsPerTimeCheck == 0) refresh_time(options_.runtime.get_time());
    return count_busy_round();
  }
  const TimePoint now = options_.runtime.get_time();
  const Duration idle_duration = now - idle_start_.value_or(now);
  idle_start_ = now - idle_duration;
  has_slept_ = idle_duration >= kSpinDuration;
  if (has_slept_) refresh_time(now);
  // Makes every copy of the pool file stale, also while no node is attached.
  if (has_slept_) commit_progress();
  return has_slept_ ? std::min(idle_duration / 16, kMaxPollInterval) : Duration::zero();
}

void RingServer::refresh_time(TimePoint now) {
  if (now < next_time_refresh_) return;
  next_time_refresh_ = now + kTimeRefreshInterval;
  executor_.refresh_time();
}

Duration RingServer::count_busy_round() {
  return ++busy_round_count_ % kRoundsPerYield == 0 ? kYieldDuration : Duration::zero();
}

void RingServer::begin_poll(bool should_poll_all) {
  poller_.select_rings(should_poll_all, polled_rings_);
  polled_rings_.insert(polled_rings_.begin(), postponed_rings_.begin(), postponed_rings_.end());
  postponed_rings_.clear();
  published_poll_count_.store(poller_.get_poll_count(), std::memory_order_relaxed);
  const bool polls_all_host_lines = should_poll_all || model_.is_coherent();
  first_polled_host_line_ =
      polls_all_host_lines ? 0 : poller_.get_poll_count() % kHostRequestLineCount;
  polled_host_line_count_ = polls_all_host_lines ? kHostRequestLineCount : 1;
  if (model_.is_coherent()) {
    for (const std::size_t index : polled_rings_)
      __builtin_prefetch(rings_[index].get_line(rings_[index].next_sequence));
    return;
  }
  // A thread cannot answer a response within one poll, so its ring waits for the next.
  if (!should_poll_all) {
    std::erase_if(polled_rings_, [this](std::size_t index) {
      const Ring& ring = rings_[index];
      return ring.answered_poll + 1 == poller_.get_poll_count() && !ring.had_next_batch;
    });
  }
  // No fence precedes these flushes: a stale line is only a request that is noticed later.
  for (const Bytes payload : cached_payloads_) native::flush_range(payload.data(), payload.size());
  cached_payloads_.clear();
  for (const std::size_t index : polled_rings_) {
    const Ring& ring = rings_[index];
    for (auto sequence = ring.first_cached_sequence;
         sequence < ring.next_sequence + ring.prefetched_line_count; ++sequence) {
      if (!RACKPOOL_MUTANT(skip_request_flush)) native::flush_line(ring.get_line(sequence));
    }
  }
  if (!RACKPOOL_MUTANT(skip_host_request_flush)) {
    native::flush_range(get_host_request_line(first_polled_host_line_),
                        polled_host_line_count_ * kLineBytes);
  }
  native::fence_memory();
  for (const std::size_t index : polled_rings_) {
    Ring& ring = rings_[index];
    __builtin_prefetch(ring.get_line(ring.next_sequence));
    ring.first_cached_sequence = ring.next_sequence;
  }
  __builtin_prefetch(get_host_request_line(first_polled_host_line_));
}

RingServer::Activity RingServer::serve_round() {
  list_arrived_lines();
  responses_.clear();
  round_payload_bytes_ = 0;
  // The misses of the next lines overlap the work on the current one.
  auto prefetched = arrived_lines_.begin();
  for (auto line = arrived_lines_.begin(); line != arrived_lines_.end(); ++line) {
    for (; prefetched != arrived_lines_.end() && prefetched - line <= kPrefetchDistance;
         ++prefetched)
      prefetch_operands(*prefetched);
    serve_line(*line);
  }
  Activity activity = responses_.empty() ? Activity::none : Activity::lease;
  if (has_response(RingKind::data)) activity = Activity::data;
  for (std::size_t index = 0; index < polled_host_line_count_; ++index) {
    if (serve_host_request(first_polled_host_line_ + index))
      activity = std::max(activity, Activity::lease);
  }
  if (activity != Activity::none) commit_round();
  return activity;
}

void RingServer::commit_round() {
  const std::span<const WordWrite> writes = executor_.get_memory().finish_round();
  written_ranges_.store_changes();
  log_.commit_words(writes, responses_);
  if (!commit_progress()) return;
  log_.send_responses(responses_);
  if (model_.is_coherent()) wake_waiters();
  if (std::exchange(has_ended_port_, false)) options_.on_port_ended();
}

bool RingServer::has_response(RingKind kind) const {
  return std::ranges::find(responses_, kind, &Response::ring_kind) != responses_.end();
}

void RingServer::wake_waiters() {
  // The responses, then the wait words. A thread with a data request has polled for long before it
  // sleeps, so a lost wake-up is rare and adds little to its wait.
  if (has_response(RingKind::lease)) native::fence_memory();
  std::optional<TimePoint> deadline;
  for (const Response& response : responses_) {
    if (!doorbells_.wake_waiters({get_node_id(response.incarnation), response.ring_kind})) continue;
    const TimePoint now = options_.runtime.get_time();
    deadline = deadline.value_or(now + kMaxWakeDuration);
    if (now > *deadline) return;
  }
}

bool RingServer::commit_progress() {
  if (options_.record_progress()) return true;
  // Nodes load the older contents until their port words change. The copy reaches those words after
  // the round count, so they are stored repeatedly.
  constexpr int kRepetitionCount = 100;
  for (int count = 0; count < kRepetitionCount && !is_pool_stale(); ++count) {
    for (std::uint32_t id = 0; id < options_.geometry.port_count; ++id) {
      const PortWord port = device_.load_port(NodeId{id});
      if (port.state != PortState::attached) continue;
      model_.store_word(device_.get_address(Geometry::get_port_offset(NodeId{id})),
                        PortWord{port.incarnation, PortState::detached}.encode());
    }
    model_.fence_stores();
    options_.runtime.sleep_for(std::chrono::milliseconds(1));
  }
  is_pool_stale_.store(true);
  thread_.request_stop();
  return false;
}

// The first pass only prefetches the lines that each first line announces, so that the misses of
// all rings overlap. Consumed lines were flushed, so a line after the first is usually current.
void RingServer::list_arrived_lines() {
  std::erase_if(polled_rings_, [this](std::size_t index) {
    Ring& ring = rings_[index];
    if (ring.issuer == Incarnation::none || !has_arrived(ring, ring.next_sequence)) return true;
    // An ordered command follows the previous one of the round, so a ring's lines must be adjacent.
    const std::uint64_t poll_count = poller_.get_poll_count();
    if (std::exchange(ring.visited_poll, poll_count) == poll_count) return true;
    const std::uint64_t following_count = load_following_count(ring, ring.next_sequence);
    for (std::uint64_t count = 1; count <= following_count; ++count)
      __builtin_prefetch(ring.get_line(ring.next_sequence + count));
    return false;
  });
  arrived_lines_.clear();
  for (const std::size_t index : polled_rings_) {
    poller_.mark_active(index);
    Ring& ring = rings_[index];
    for (std::uint64_t sequence = ring.next_sequence;; ++sequence) {
      arrived_lines_.emplace_back(&ring, ring.issuer, sequence, sequence == ring.next_sequence);
      if (arrived_lines_.size() >= kMaxRoundLineCount) break;
      if (load_following_count(ring, sequence) != 0) {
        if (!has_arrived(ring, sequence + 1)) break;
        continue;
      }
      // Across hosts, the line after a batch is a miss, and is empty unless threads share the ring.
      if (!model_.is_coherent() && !ring.had_next_batch && sequence % kNextBatchProbeInterval != 0)
        break;
      const bool has_next_batch = has_arrived(ring, sequence + 1);
      ring.had_next_batch = has_next_batch || !arrived_lines_.back().is_first;
      if (!has_next_batch) break;
    }
  }
}

// The line is not verified yet, but a prefetch of any address is harmless.
void RingServer::prefetch_operands(const ArrivedLine& arrived) {
  const Ring& ring = *arrived.ring;
  const auto line = load_cached_line<RequestLine>(ring.get_line(arrived.sequence));
  for (const Command& command : line.commands) {
    if (command.is_present == 0) continue;
    const std::byte* const target = device_.get_address(PoolOffset{0}) + command.offset;
    if (command.kind != to_integer(kWriteKind)) {
      model_.prefetch_for_update(target);
      continue;
    }
    const auto [position, size] = std::bit_cast<PayloadRange>(command.operand);
    const bool is_streamed = executor_.get_memory().is_streamed(size);
    for (std::size_t done = 0; done < std::min<std::size_t>(size, kMaxPrefetchBytes);
         done += kLineBytes) {
      __builtin_prefetch(ring.payload + position + done);
      if (!is_streamed) prefetch_for_store(target + done);
    }
  }
  // A node on this host flushes its port's line at each check.
  if (!model_.is_coherent())
    __builtin_prefetch(device_.get_address(Geometry::get_port_offset(ring.id.node_id)));
}

void RingServer::serve_line(const ArrivedLine& arrived) {
  Ring& ring = *arrived.ring;
  if (arrived.sequence != ring.next_sequence) return;
  const auto line = load_cached_line<RequestLine>(ring.get_line(arrived.sequence));
  RequestLine::Operations operations = line.get_operations();
  if (!line.is_valid(RequestLine::make_tag(arrived.issuer, arrived.sequence), operations)) return;
  const bool has_write = line.commands[0].kind == to_integer(kWriteKind);
  if (responses_.size() == kMaxRoundLineCount ||
      (has_write && round_payload_bytes_ >= kMaxRoundPayloadBytes)) {
    if (arrived.is_first) postponed_rings_.push_back(ring.id.get_index());
    return;
  }
  MutableBytes free_bytes = payload_;
  for (const Command& command : line.commands) {
    if (command.kind == to_integer(kWriteKind) && !receive_payload(ring, command, free_bytes))
      return;
  }
  round_payload_bytes_ += payload_.size() - free_bytes.size();
  ring.prefetched_line_count = line.commands[0].following_line_count + 1U;
  ++ring.next_sequence;
  if (ring.prefetched_line_count == 1) ring.answered_poll = poller_.get_poll_count();

  Response& response = responses_.emplace_back();
  response.incarnation = arrived.issuer;
  response.ring_kind = ring.id.kind;
  response.sequence = arrived.sequence;
  Bytes payload = payload_;
  for (std::size_t index = 0; index < kCommandsPerLine; ++index) {
    if (line.commands[index].is_present == 0) continue;
    if (line.commands[index].is_ordered == 0) {
      executor_.get_memory().begin_batch();
      ring.chain = {};
    }
    response.results[index] =
        execute_command(arrived.issuer, ring.chain, operations[index], payload);
  }
}

bool RingServer::receive_payload(const Ring& ring, const Command& command,
                                 MutableBytes& free_bytes) {
  const auto [position, size] = std::bit_cast<PayloadRange>(command.operand);
  if (std::uint64_t{position} + size > kPayloadRingBytes || size > free_bytes.size()) return false;
  const MutableBytes copy = free_bytes.first(size);
  native::load_cached_bytes(ring.payload + position, copy);
  if (!model_.is_coherent() && !RACKPOOL_MUTANT(skip_payload_flush))
    cached_payloads_.emplace_back(ring.payload + position, size);
  free_bytes = free_bytes.subspan(size);
  return RACKPOOL_MUTANT(skip_payload_checksum) || hash_bytes(copy) == command.expected;
}

std::uint64_t RingServer::execute_command(Incarnation issuer, ExchangeChain& chain,
                                          WordOperation& operation, Bytes& payload) {
  if (operation.kind == kWriteKind) {
    const std::size_t size = std::bit_cast<PayloadRange>(operation.operand).size;
    executor_.write_lines(issuer, {operation.offset, payload.first(size)});
    payload = payload.subspan(size);
    if (executor_.is_attached(issuer)) {
      written_ranges_.add_range({operation.offset, size});
    } else {
      operation.result = kAllOnes;
    }
  } else if (operation.kind == kRevokeKind || operation.kind == kDetachKind) {
    if (!executor_.is_attached(issuer)) return kAllOnes;
    const Incarnation target{operation.operand};
    if (!device_.has_port(target)) return 0;
    // Only across hosts can a revoked node have dirty lines that land later.
    operation.kind == kRevokeKind ? executor_.finish_revocation(target, !model_.is_coherent())
                                  : executor_.detach(target);
    close_rings_if_detached(get_node_id(target));
  } else {
    chain.execute_operation(operation, [&](WordOperation& plain) {
      executor_.execute(issuer, plain);
      if (plain.result == plain.expected && plain.result != kAllOnes &&
          device_.is_permission_change(plain))
        written_ranges_.remove_ranges(plain);
    });
  }
  if (operation.result == kAllOnes) close_rings_if_detached(get_node_id(issuer));
  return operation.result;
}

bool RingServer::serve_host_request(std::size_t index) {
  const std::byte* const line = get_host_request_line(index);
  if (load_cached_word(line + offsetof(HostRequest, nonce)) == served_nonces_[index]) return false;
  const auto request = load_cached_message<HostRequest>(line);
  if (!request || std::exchange(served_nonces_[index], request->nonce) == request->nonce ||
      to_integer(request->node_id) >= options_.geometry.port_count) {
    return false;
  }
  const NodeId node_id = request->node_id;
  const PortWord port = executor_.load_port(node_id);
  switch (request->kind) {
    case HostRequest::Kind::attach:
      if (compute_next_incarnation(node_id, port) == request->incarnation &&
          executor_.attach(node_id, request->operand, request->host)) {
        poller_.remove_port(node_id);
        poller_.add_port(node_id);
        for (const RingKind kind : {RingKind::lease, RingKind::data})
          reset_ring({node_id, kind}, request->incarnation);
      }
      break;
    case HostRequest::Kind::release:
      if (port.incarnation == request->incarnation) executor_.release_port(port.incarnation);
      break;
    case HostRequest::Kind::detach:
      if (port.incarnation == request->incarnation) executor_.detach(port.incarnation);
      break;
    case HostRequest::Kind::set_faults:
      executor_.set_faults(node_id, {request->operand});
      break;
  }
  close_rings_if_detached(node_id);
  return true;
}

void RingServer::close_rings_if_detached(NodeId node_id) {
  Ring& lease_ring = rings_[RingId{node_id, RingKind::lease}.get_index()];
  if (executor_.is_attached(lease_ring.issuer)) return;
  lease_ring.issuer = Incarnation::none;
  rings_[RingId{node_id, RingKind::data}.get_index()].issuer = Incarnation::none;
  poller_.remove_port(node_id);
  has_ended_port_ = true;
}

}  // namespace rackpool::ring
