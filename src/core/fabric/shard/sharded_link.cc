#include "core/fabric/shard/sharded_link.h"

#include "core/base/errors.h"
#include "core/fabric/link_faults.h"
#include "core/fabric/max_silence.h"

namespace rackpool::shard {
namespace {

// A failover can wait for etcd, or for an operator. A node that gives up loses its locks.
constexpr Duration kMaxFailoverWait = std::chrono::seconds(30);
// A batch uses the lane of pages if its long ranges total at least this size.
constexpr std::size_t kMinPageLaneBytes = 32 << 10;
constexpr std::size_t kMinLongRangeBytes = 4 << 10;

Lane choose_lane(Lane lane) { return is_lease_thread() ? Lane::lease : lane; }

template <WireValue T>
MutableBytes get_writable_bytes(T& value) {
  return std::as_writable_bytes(std::span(&value, 1));
}

bool has_exchanged(const WordOperation& operation) {
  return operation.kind >= WordOperation::Kind::compare_exchange &&
         operation.result == operation.expected;
}

// Replaces each ShardOperation of `request` with its offset, if all are intact loads.
void convert_to_loads(ShardRequest& request) {
  constexpr std::size_t kFirstIndex = sizeof(RequestHeader) / kWordBytes;
  constexpr std::size_t kStride = sizeof(ShardOperation) / kWordBytes;
  const std::size_t count = request.header.entry_count;
  const auto get_operation = [&](std::size_t index) {
    const std::span words = std::span(request.words).subspan(kFirstIndex + index * kStride);
    return WireReader(std::as_bytes(words)).read_value<ShardOperation>();
  };
  for (std::size_t index = 0; index < count; ++index) {
    const ShardOperation operation = get_operation(index);
    if (operation.kind != to_integer(WordOperation::Kind::load) || operation.checksum != 0) return;
  }
  for (std::size_t index = 0; index < count; ++index)
    request.words[kFirstIndex + index] = to_integer(get_operation(index).offset);
  request.words.resize(kFirstIndex + count);
  request.header.type = RequestType::load_words;
}

}  // namespace

ShardedLink::ShardedLink(Runtime& runtime, std::shared_ptr<MapCache> maps,
                         std::unique_ptr<Channel> channel, Duration timeout)
    : runtime_(runtime),
      client_(runtime, std::move(maps), std::move(channel)),
      map_(client_.get_maps().get_first_map()),
      timeouts_{timeout, timeout} {
  load_lost_shards();
}

void ShardedLink::load_lost_shards() {
  const std::shared_ptr<const ShardMap> map = client_.get_maps().get_map();
  lost_shards_ = map->list_lost_shards();
  loss_.store(nullptr);
  record_loss(*map);
}

void ShardedLink::record_loss(const ShardMap& map) {
  const std::scoped_lock lock(loss_mutex_);
  if (loss_.load() != nullptr || map.list_lost_shards().empty()) return;
  loss_error_ = map.make_loss_error();
  loss_.store(&loss_error_);
}

bool ShardedLink::prepare_read_only_batch(RequestBatch& batch) {
  for (ShardRequest& request : batch.get_requests()) {
    if (request.needs_slot() && request.header.shard != kRootShard) return false;
    if (!request.is_read() || !std::ranges::binary_search(lost_shards_, request.header.shard))
      continue;
    for (const MutableBytes output : request.outputs) std::ranges::fill(output, std::byte{});
    request.is_complete = true;
  }
  return true;
}

Status ShardedLink::attach(const AttachOptions& options, std::uint64_t first_record_word) {
  const Duration timeout =
      options.link_timeout > Duration::zero() ? options.link_timeout : Duration::max();
  const AttachRequest entry{to_integer(options.node_id), first_record_word, options.predecessor,
                            runtime_.get_random() | 1, compute_max_silence(timeout)};
  client_.set_node_count(options.node_count);
  AttachResponse response;
  do {
    RequestBatch batch(map_.get_shard_count());
    ShardRequest& request = batch.add_request(RequestType::attach, kRootShard);
    request.add_entry(entry);
    request.outputs.push_back(get_writable_bytes(response));
    RACKPOOL_TRY(client_.send_batch(batch, Incarnation::none, Lane::lease, timeouts_));
    if (response.needs_revocation != 0) RACKPOOL_TRY(finish_revocations({{response.incarnation}}));
  } while (response.needs_revocation != 0);
  if (FaultState{response.faults}.has_inherited_delay(options.node_id, options.predecessor,
                                                      options.node_count)) {
    RACKPOOL_TRY(inject_fault(options.node_id, LinkFault::delay, {}));
  }

  incarnation_ = response.incarnation;
  timeouts_ = {timeout, std::max(timeout, kMaxFailoverWait)};
  // Both members of the root thus learn whose connections these are, and notice when they close.
  RequestBatch batch(map_.get_shard_count());
  batch.add_request(RequestType::load_words, kRootShard);
  const ShardRequest& request = batch.add_request(RequestType::get_map, kRootShard);
  if (send_batch(batch, Lane::lease)) client_.get_maps().offer_map(request.call.body);
  client_.record_restore_count();
  load_lost_shards();
  return {};
}

Status ShardedLink::inject_fault(NodeId node_id, LinkFault fault, Duration amount) {
  RequestBatch batch(map_.get_shard_count());
  for (std::uint32_t shard = 0; shard < map_.get_shard_count(); ++shard) {
    batch.add_request(RequestType::set_fault, ShardId{shard})
        .add_entry(FaultChange{node_id, static_cast<std::uint32_t>(fault), amount.count()});
  }
  return client_.send_batch(batch, Incarnation::none, Lane::words, timeouts_);
}

bool ShardedLink::send_batch(RequestBatch& batch, Lane lane) try {
  if ((lost_shards_.empty() || prepare_read_only_batch(batch)) &&
      client_.send_batch(batch, incarnation_, choose_lane(lane), timeouts_)) {
    return true;
  }
  record_loss(*client_.get_maps().get_map());
  detach();
  return false;
} catch (...) {
  // A change may still take effect, after the caller's later ones.
  detach();
  throw;
}

void ShardedLink::execute_operations(std::span<WordOperation> operations, bool is_ordered) {
  using Kind = WordOperation::Kind;
  for (std::size_t index = 0; index < operations.size();) {
    const std::size_t first_index = index;
    RequestBatch batch(map_.get_shard_count());
    for (ShardId previous_shard{}; index < operations.size(); ++index) {
      WordOperation operation = operations[index];
      const ShardId shard = map_.find_extent(operation.offset).shard;
      const bool is_chained = operation.kind == Kind::chained_compare_exchange;
      if (index != first_index && shard != previous_shard &&
          (is_ordered || is_chained || std::min(shard, previous_shard) == kRootShard) &&
          !RACKPOOL_MUTANT(execute_shards_in_parallel)) {
        break;
      }
      previous_shard = shard;
      ShardRequest* request = batch.find_latest_request(shard);
      if (request == nullptr) request = &batch.add_request(RequestType::execute, shard);
      if (request->header.entry_count == kMaxEntryCount) break;
      // A device skips a chained operation that starts a request.
      if (is_chained && index == first_index && index != 0 &&
          has_exchanged(operations[index - 1]) &&
          operation.checksum == operation.compute_checksum()) {
        operation = {Kind::compare_exchange, operation.offset, operation.operand,
                     operation.expected};
      }
      request->add_entry(ShardOperation{to_integer(operation.kind), operation.offset,
                                        operation.operand, operation.expected, operation.checksum});
      request->outputs.push_back(get_writable_bytes(operations[index].result));
    }
    for (ShardRequest& request : batch.get_requests()) convert_to_loads(request);
    if (send_batch(batch)) continue;
    for (WordOperation& operation : operations.subspan(first_index)) operation.result = kAllOnes;
    return;
  }
}

// An empty load reaches both members, and waits while the head cannot reach the tail.
void ShardedLink::wait_for_shards() {
  const std::shared_ptr<const ShardMap> map = client_.get_maps().get_map();
  RequestBatch batch(map_.get_shard_count());
  for (std::uint32_t shard = 0; shard < map_.get_shard_count(); ++shard) {
    if (!map->chains[shard].is_lost) batch.add_request(RequestType::load_words, ShardId{shard});
  }
  send_batch(batch);
}

template <typename Transfer>
void ShardedLink::transfer_lines(std::span<const Transfer> transfers,
                                 std::span<WordOperation> loads) {
  constexpr bool kIsRead = std::is_same_v<Transfer, LineRead>;
  // Of the first of `transfers`.
  std::size_t sent_bytes = 0;
  while (!transfers.empty() && !get_loss_flag()->load()) {
    RequestBatch batch(map_.get_shard_count());
    std::size_t batch_bytes = 0;
    std::size_t long_range_bytes = 0;
    while (!transfers.empty() && batch_bytes < RequestBatch::kMaxLineBytes) {
      const PoolOffset offset = transfers.front().offset + sent_bytes;
      const auto rest = transfers.front().bytes.subspan(sent_bytes);
      const ShardExtent extent = map_.find_extent(offset);
      ShardRequest* request = batch.find_latest_request(extent.shard);
      if (request == nullptr || request->header.entry_count == kMaxEntryCount ||
          request->line_bytes == kMaxDataBytes) {
        request = &batch.add_request(kIsRead ? RequestType::read_lines : RequestType::write_lines,
                                     extent.shard);
      }
      // The root denies a range beyond the pool.
      const std::size_t extent_bytes = std::max(extent.end - offset, kLineBytes);
      const auto part =
          rest.first(std::min({rest.size(), extent_bytes, kMaxDataBytes - request->line_bytes}));
      request->add_entry(PoolRange{offset, part.size()});
      request->line_bytes += part.size();
      if constexpr (kIsRead) {
        request->outputs.push_back(part);
      } else {
        request->payload.push_back(part);
      }
      batch_bytes += part.size();
      if (part.size() >= kMinLongRangeBytes) long_range_bytes += part.size();
      sent_bytes = part.size() == rest.size() ? 0 : sent_bytes + part.size();
      if (part.size() == rest.size()) transfers = transfers.subspan(1);
    }
    for (WordOperation& load : std::exchange(loads, {})) {
      RACKPOOL_ASSERT(load.kind == WordOperation::Kind::load);
      const ShardId shard = map_.find_extent(load.offset).shard;
      ShardRequest* request = batch.find_latest_request(shard);
      if (request == nullptr || request->header.type != RequestType::load_words)
        request = &batch.add_request(RequestType::load_words, shard);
      request->add_entry(load.offset);
      request->outputs.push_back(get_writable_bytes(load.result));
    }
    send_batch(batch, long_range_bytes >= kMinPageLaneBytes ? Lane::pages : Lane::words);
  }
}

void ShardedLink::read_lines(std::span<const LineRead> reads) {
  transfer_lines(reads);
  if (!get_loss_flag()->load()) return;
  for (const LineRead& read : reads) std::ranges::fill(read.bytes, std::byte{0xff});
}

void ShardedLink::read_lines_and_words(std::span<const LineRead> reads,
                                       std::span<WordOperation> loads) {
  if (reads.empty() || loads.size() > kMaxEntryCount)
    return Link::read_lines_and_words(reads, loads);
  transfer_lines(reads, loads);
  if (!get_loss_flag()->load()) return;
  for (const LineRead& read : reads) std::ranges::fill(read.bytes, std::byte{0xff});
  for (WordOperation& load : loads) load.result = kAllOnes;
}

void ShardedLink::write_lines(std::span<const LineWrite> writes) { transfer_lines(writes); }

void ShardedLink::revoke(std::span<const Incarnation> incarnations) {
  ArenaVector<Incarnation> victims;
  victims.assign(incarnations.begin(), incarnations.end());
  // The link's own revocation goes last, because the root refuses its later requests.
  std::ranges::partition(victims, [&](Incarnation victim) { return victim != incarnation_; });
  const bool revokes_itself = !victims.empty() && victims.back() == incarnation_;
  for (std::span rest(victims); !rest.empty();) {
    const std::span part = rest.first(std::min(rest.size(), kMaxEntryCount));
    rest = rest.subspan(part.size());
    RequestBatch batch(map_.get_shard_count());
    ShardRequest& request = batch.add_request(RequestType::begin_revocation, kRootShard);
    for (const Incarnation victim : part) request.add_entry(victim);
    request.outputs.push_back(std::as_writable_bytes(part));
    if (!send_batch(batch) || !finish_revocations(part)) return detach();
  }
  if (revokes_itself) detach();
}

Status ShardedLink::finish_revocations(std::span<const Incarnation> victims) {
  const auto revoke_in_shards = [&](std::uint32_t first_shard, std::uint32_t end_shard) {
    RequestBatch batch(map_.get_shard_count());
    for (std::uint32_t shard = first_shard; shard < end_shard; ++shard) {
      ShardRequest& request = batch.add_request(RequestType::revoke, ShardId{shard});
      for (const Incarnation victim : victims) request.add_entry(victim);
    }
    return client_.send_batch(batch, Incarnation::none, choose_lane(Lane::words), timeouts_);
  };
  if (!RACKPOOL_MUTANT(revoke_only_in_root))
    RACKPOOL_TRY(revoke_in_shards(1, map_.get_shard_count()));
  return revoke_in_shards(0, 1);
}

}  // namespace rackpool::shard
