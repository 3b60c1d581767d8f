#include "core/fabric/shard/shard_client.h"

#include "core/base/errors.h"
#include "core/base/running_time.h"

namespace rackpool::shard {
namespace {

using namespace std::chrono_literals;

// How soon a waiting thread sees a new map, and how often a link asks one device for it.
constexpr Duration kWaitSlice = 10ms;
constexpr Duration kPollInterval = 15ms;
// Before a refused or failed request is repeated in the same term. It doubles up to kWaitSlice.
constexpr Duration kMinRetryDelay = 500us;
// All nodes wait together, at real-time priority, when a device is slow or has failed. So a large
// rack multiplies those three. The limit keeps one node's polls frequent enough for the detection
// of an isolated device.
constexpr std::uint64_t kNodesPerDelayFactor = 128;
constexpr std::uint64_t kMaxDelayFactor = 4;
// In a large rack, a late response usually means that the device is overloaded, and polls would add
// to that. So without a refusal, the first poll waits this long for each delay factor above 1.
constexpr Duration kFirstPollDelay = 50ms;
constexpr Duration kProbeInterval = 500ms;
constexpr std::size_t kReservedSlotCount = 1024;

Error decode_failure(Bytes body) {
  WireReader reader(body);
  const auto code = reader.read_value<std::uint64_t>();
  const Bytes message = reader.get_rest();
  const bool is_known = code != 0 && code <= static_cast<std::uint64_t>(ErrorCode::io_error);
  return {is_known ? static_cast<ErrorCode>(code) : ErrorCode::corrupt,
          {reinterpret_cast<const char*>(message.data()), message.size()}};
}

bool has_state(const Call& call, Call::State state) {
  return call.state.load(std::memory_order_acquire) == state;
}

bool has_succeeded(const Call& call) {
  return has_state(call, Call::State::answered) && call.header.status == ResponseStatus::success;
}

}  // namespace

// One call of `send_batch`.
class ShardClient::Exchange {
 public:
  Exchange(ShardClient& client, RequestBatch& batch, Incarnation issuer, Lane lane)
      : client_(client), batch_(batch), issuer_(issuer), lane_(lane) {
    calls_.reserve(2 * batch.get_requests().size());
  }
  Exchange(const Exchange&) = delete;
  Exchange& operator=(const Exchange&) = delete;
  ~Exchange() {
    for (ShardRequest& request : batch_.get_requests()) {
      if (!request.is_complete) cancel_attempt(request);
    }
    if (!polls_) return;
    for (Poll& poll : *polls_) cancel_call(poll.call);
  }

  Status run(const ClientTimeouts& timeouts) {
    RunningTime waited(client_.runtime_);
    Duration silence_start{};
    Duration retry_delay = client_.delay_factor_ * kMinRetryDelay;
    std::uint64_t answered_poll_count = client_.answered_poll_count_.load();
    while (!client_.is_closed_.load()) {
      RACKPOOL_TRY(start_attempts());
      wait_for_attempts();
      RACKPOOL_ASSIGN(waiting_request, finish_attempts());
      if (waiting_request == nullptr) return wait_for_injected_delay(timeouts.silence);

      if (needs_retry_ || polls_ ||
          waited.get_duration() >= (client_.delay_factor_ - 1) * kFirstPollDelay)
        RACKPOOL_TRY(poll_for_map());
      if (needs_retry_ && client_.maps_->get_version() == map_->version) {
        sleep_for(retry_delay);
        retry_delay = std::min(2 * retry_delay, client_.delay_factor_ * kWaitSlice);
      }
      waited.advance();
      // The wait for a failover is no silence, because the other devices answer the polls.
      const std::uint64_t count = client_.answered_poll_count_.load();
      if (std::exchange(answered_poll_count, count) != count && !is_stalled_)
        silence_start = waited.get_duration();
      if (waited.get_duration() - silence_start >= timeouts.silence ||
          waited.get_duration() >= timeouts.total) {
        return make_error(
            ErrorCode::unavailable,
            concatenate(map_->describe_shard(waiting_request->header.shard),
                        " has not answered for ", waited.get_duration() / 1ms, " ms"));
      }
    }
    return make_error(ErrorCode::fenced);
  }

 private:
  struct Poll {
    RequestHeader header;
    Call call;
  };

  void prepare_call(Call& call, DeviceId device, Lane lane, Bytes request) {
    call.device = device;
    call.lane = lane;
    call.request = request;
    call.state.store(Call::State::pending, std::memory_order_relaxed);
    calls_.push_back(&call);
  }

  void cancel_call(Call& call) {
    if (call.is_pending()) client_.channel_->cancel(std::array{&call});
    call.state.store(Call::State::idle, std::memory_order_relaxed);
  }

  void cancel_attempt(ShardRequest& request) {
    cancel_call(request.call);
    cancel_call(request.term_check);
  }

  void sleep_for(Duration duration) {
    const std::uint32_t ticket = client_.close_event_.get_ticket();
    if (!client_.is_closed_.load()) client_.close_event_.wait(ticket, duration);
  }

  // Starts an attempt for each request that has none in its shard's latest term.
  Status start_attempts() {
    if (!map_ || map_->version != client_.maps_->get_version()) map_ = client_.maps_->get_map();
    if (issuer_ != Incarnation::none && map_->restore_count > client_.max_restore_count_.load() &&
        !RACKPOOL_MUTANT(keep_ports_after_restore)) {
      return make_error(ErrorCode::fenced);
    }
    needs_retry_ = false;
    for (ShardRequest& request : batch_.get_requests()) {
      if (request.is_complete) continue;
      const ReplicaChain& chain = map_->get_chain(request.header.shard);
      if (request.header.term != chain.term) cancel_attempt(request);
      if (!chain.is_lost) continue;
      // No incarnation can change a lost shard.
      if (request.header.shard == kRootShard || (request.header.type != RequestType::revoke &&
                                                 request.header.type != RequestType::set_fault)) {
        return tl::unexpected(map_->make_loss_error());
      }
      request.is_complete = true;
    }
    calls_.clear();
    for (ShardRequest& request : batch_.get_requests()) {
      if (request.is_complete || !has_state(request.call, Call::State::idle)) continue;
      const ReplicaChain& chain = map_->get_chain(request.header.shard);
      chain.head.exists() ? prepare_attempt(request, chain) : void(needs_retry_ = true);
    }
    if (!calls_.empty()) client_.channel_->start(calls_);
    return {};
  }

  void prepare_attempt(ShardRequest& request, const ReplicaChain& chain) {
    RequestHeader& header = request.header;
    header.pool_id = map_->geometry.pool_id;
    // A map's version exceeds all its terms, so a `get_map` receives the map.
    header.term = chain.term;
    header.issuer = issuer_;
    std::memcpy(request.words.data(), &header, sizeof header);
    request.call.payload = request.payload;
    request.call.outputs = request.outputs;
    const bool is_at_tail = request.is_read() && chain.is_tail_complete;
    prepare_call(request.call, (is_at_tail ? chain.tail : chain.head).device, lane_,
                 std::as_bytes(std::span(request.words)));
    if (!is_at_tail || RACKPOOL_MUTANT(skip_term_check)) return;
    // Both members receive an empty read as it is.
    const RequestType type = header.entry_count == 0 ? header.type : RequestType::read_lines;
    request.term_check_header = {type, 0, header.shard, header.pool_id, chain.term, issuer_};
    prepare_call(request.term_check, chain.head.device, lane_,
                 get_value_bytes(request.term_check_header));
  }

  void wait_for_attempts() {
    calls_.clear();
    for (ShardRequest& request : batch_.get_requests()) {
      for (Call* const call : {&request.call, &request.term_check}) {
        if (call->is_pending()) calls_.push_back(call);
      }
    }
    if (!calls_.empty()) client_.channel_->wait(calls_, client_.delay_factor_ * kWaitSlice);
  }

  // Returns an error if the response ends the whole exchange, and otherwise whether it is a
  // refusal.
  Result<bool> check_response(const Call& call) {
    const Call::State state = call.state.load(std::memory_order_acquire);
    if (state != Call::State::answered) return state == Call::State::failed;
    if (call.header.status == ResponseStatus::detached) return make_error(ErrorCode::fenced);
    if (call.header.status == ResponseStatus::failure)
      return tl::unexpected(decode_failure(call.body));
    is_stalled_ |= call.header.status == ResponseStatus::stalled;
    return call.header.status != ResponseStatus::success;
  }

  // Returns a request that is not complete, or null.
  Result<ShardRequest*> finish_attempts() {
    ShardRequest* waiting_request = nullptr;
    is_stalled_ = false;
    for (ShardRequest& request : batch_.get_requests()) {
      if (request.is_complete) continue;
      request.is_complete =
          has_succeeded(request.call) &&
          (has_state(request.term_check, Call::State::idle) || has_succeeded(request.term_check));
      if (request.is_complete) {
        injected_delay_ = std::max<Duration>(injected_delay_, request.call.header.delay_us * 1us);
        continue;
      }
      waiting_request = &request;
      RACKPOOL_ASSIGN(is_refused, check_response(request.call));
      RACKPOOL_ASSIGN(is_check_refused, check_response(request.term_check));
      if (!is_refused && !is_check_refused) continue;
      cancel_attempt(request);
      needs_retry_ = true;
    }
    return waiting_request;
  }

  // A poll stays pending while the exchange continues, so a silent device delays nothing.
  Status poll_for_map() {
    if (const std::optional<DeviceId> device = client_.claim_poll(*map_)) {
      if (!polls_) polls_.emplace(kMaxDeviceCount, get_thread_arena());
      Poll& poll = (*polls_)[to_integer(*device)];
      if (has_state(poll.call, Call::State::idle)) {
        poll.header = {RequestType::get_map, 0,      kRootShard, map_->geometry.pool_id,
                       map_->version,        issuer_};
        calls_.clear();
        prepare_call(poll.call, *device, std::min(lane_, Lane::words),
                     get_value_bytes(poll.header));
        client_.channel_->start(calls_);
      }
    }
    if (!polls_) return {};
    calls_.clear();
    for (Poll& poll : *polls_) {
      if (poll.call.is_pending()) calls_.push_back(&poll.call);
    }
    if (!calls_.empty()) client_.channel_->wait(calls_, Duration::zero());
    for (Poll& poll : *polls_) {
      if (poll.call.is_pending()) continue;
      RACKPOOL_TRY(check_response(poll.call));
      if (has_succeeded(poll.call)) {
        client_.answered_poll_count_.fetch_add(1);
        if (!is_stalled_) client_.count_failover_wait();
        if (!poll.call.body.empty()) client_.maps_->offer_map(poll.call.body);
      }
      cancel_call(poll.call);
    }
    return {};
  }

  Status wait_for_injected_delay(Duration timeout) {
    if (injected_delay_ == Duration::zero()) return {};
    Runtime& runtime = client_.runtime_;
    const TimePoint end = runtime.get_time() + std::min(injected_delay_, timeout);
    for (TimePoint now; !client_.is_closed_.load() && (now = runtime.get_time()) < end;)
      sleep_for(end - now);
    if (injected_delay_ < timeout) return {};
    return make_error(ErrorCode::unavailable, "the link's injected delay exceeds its timeout");
  }

  ShardClient& client_;
  RequestBatch& batch_;
  Incarnation issuer_;
  Lane lane_;
  std::shared_ptr<const ShardMap> map_;
  // The argument of the next call of the channel.
  ArenaVector<Call*> calls_;
  // By device.
  std::optional<std::pmr::vector<Poll>> polls_;
  bool needs_retry_ = false;
  bool is_stalled_ = false;
  Duration injected_delay_{};
};

ShardClient::ShardClient(Runtime& runtime, std::shared_ptr<MapCache> maps,
                         std::unique_ptr<Channel> channel)
    : runtime_(runtime),
      maps_(std::move(maps)),
      channel_(std::move(channel)),
      next_probe_time_(runtime.get_time() + kProbeInterval),
      poll_count_(static_cast<std::uint32_t>(runtime.get_random())) {
  // A read section should not allocate.
  free_slots_.reserve(kReservedSlotCount);
}

void ShardClient::set_node_count(std::uint64_t node_count) {
  delay_factor_ = static_cast<int>(
      std::clamp<std::uint64_t>(node_count / kNodesPerDelayFactor, 1, kMaxDelayFactor));
}

Status ShardClient::send_batch(RequestBatch& batch, Incarnation issuer, Lane lane,
                               const ClientTimeouts& timeouts) {
  const bool needs_slots = std::ranges::any_of(batch.get_requests(), &ShardRequest::needs_slot);
  if (needs_slots) acquire_slots(batch);
  Status status = Exchange(*this, batch, issuer, lane).run(timeouts);
  if (needs_slots) release_slots(batch);
  if (status && lane == Lane::lease && issuer != Incarnation::none) probe_devices(issuer);
  return status;
}

void ShardClient::acquire_slots(RequestBatch& batch) {
  const std::scoped_lock lock(slot_mutex_);
  for (ShardRequest& request : batch.get_requests()) {
    if (!request.needs_slot()) continue;
    if (free_slots_.empty()) {
      RACKPOOL_ASSERT(slot_count_ <= UINT16_MAX);
      free_slots_.push_back(slot_count_++);
    }
    request.header.slot = free_slots_.back();
    request.header.sequence = ++last_sequence_;
    free_slots_.pop_back();
  }
}

void ShardClient::release_slots(RequestBatch& batch) {
  const std::scoped_lock lock(slot_mutex_);
  for (const ShardRequest& request : batch.get_requests()) {
    if (request.needs_slot()) free_slots_.push_back(request.header.slot);
  }
}

std::optional<DeviceId> ShardClient::claim_poll(const ShardMap& map) {
  const TimePoint now = runtime_.get_time();
  TimePoint due_time = next_poll_time_.load();
  if (now < due_time ||
      !next_poll_time_.compare_exchange_strong(due_time, now + delay_factor_ * kPollInterval))
    return std::nullopt;
  DeviceId device{};
  for (std::uint32_t attempt = 0; attempt < map.device_count; ++attempt) {
    device = DeviceId{poll_count_.fetch_add(1) % map.device_count};
    if (map.get_device_state(device) != DeviceState::drained) break;
  }
  return device;
}

// All threads share one interval, so concurrent waits count once. A longer one may include a pause.
void ShardClient::count_failover_wait() {
  const TimePoint now = runtime_.get_time();
  const Duration interval = now - answered_poll_time_.exchange(now);
  if (std::chrono::abs(interval) < RunningTime::kMaxCountedStep)
    failover_wait_.fetch_add(interval.count());
}

// A failover takes several maps, of which an idle node may know only the first. A new connection
// completes its handshake over several probes.
void ShardClient::probe_devices(Incarnation issuer) {
  const TimePoint now = runtime_.get_time();
  if (now < next_probe_time_.load()) return;
  next_probe_time_.store(now + delay_factor_ * kProbeInterval);
  const std::shared_ptr<const ShardMap> map = maps_->get_map();
  const bool is_redundant = map->is_redundant();
  const RequestHeader header{.type = RequestType::get_map, .term = kAllOnes, .issuer = issuer};
  for (std::uint32_t id = 0; id < map->device_count; ++id) {
    const auto has_member = [&](const ReplicaChain& chain) {
      return chain.has_member_on(DeviceId{id});
    };
    if (map->get_device_state(DeviceId{id}) == DeviceState::drained ||
        (is_redundant && std::ranges::any_of(map->chains, has_member))) {
      continue;
    }
    Call call{
        .device = DeviceId{id}, .request = get_value_bytes(header), .state = Call::State::pending};
    const std::array calls{&call};
    channel_->start(calls);
    channel_->wait(calls, Duration::zero());
    channel_->cancel(calls);
  }
}

void ShardClient::close() {
  if (is_closed_.exchange(true)) return;
  channel_->close();
  close_event_.notify_all();
}

}  // namespace rackpool::shard
