#include "core/fabric/shard/shard_server.h"

#include "core/base/monotonic_count.h"
#include "core/fabric/shard/replica.h"

namespace rackpool::shard {

bool ReplicaMemory::is_intact() const { return publisher.has_initial_reset_count(); }

class ShardServer::Implementation {
 public:
  Implementation(DeviceId device, const ShardMap& map, DeviceTransport& transport,
                 const ExecutorClock& clock)
      : device(device),
        first_map(map),
        transport(transport),
        clock(clock),
        slots_(map.get_shard_count()),
        map_(std::make_shared<ShardMap>(map)) {}

  // Returns null if the device has none, or `shard` is out of range.
  [[nodiscard]] std::shared_ptr<Replica> find_replica(ShardId shard) {
    if (to_integer(shard) >= slots_.size()) return nullptr;
    Slot& slot = slots_[to_integer(shard)];
    const std::scoped_lock lock(slot.mutex);
    return slot.replica;
  }
  template <typename Visitor>
  void for_each_replica(Visitor visit) {
    for (std::uint32_t index = 0; index < slots_.size(); ++index) {
      if (const std::shared_ptr<Replica> replica = find_replica(ShardId{index}))
        visit(ShardId{index}, *replica);
    }
  }
  // The caller holds `control_mutex`. The previous replica is destroyed outside the slot's lock.
  void replace_replica(ShardId shard, std::shared_ptr<Replica> replica) {
    Slot& slot = slots_[to_integer(shard)];
    const std::scoped_lock lock(slot.mutex);
    slot.replica.swap(replica);
  }
  [[nodiscard]] Status check_replaceable(ShardId shard) {
    if (to_integer(shard) >= slots_.size()) {
      return make_error(ErrorCode::invalid_argument,
                        concatenate("shard ", to_integer(shard), " is out of range: the pool has ",
                                    slots_.size(), " shards"));
    }
    const std::shared_ptr<Replica> replica = find_replica(shard);
    const std::optional<ReplicaStatus> status = replica ? replica->get_status() : std::nullopt;
    if (!status || status->term == 0) return {};
    return make_error(ErrorCode::conflict,
                      concatenate("device ", to_integer(device), " is a member of shard ",
                                  to_integer(shard), " in term ", status->term));
  }

  [[nodiscard]] std::shared_ptr<const ShardMap> get_map() {
    const std::scoped_lock lock(map_mutex_);
    return map_;
  }
  void set_map(const ShardMap& map) {
    auto copy = std::make_shared<const ShardMap>(map);
    const std::scoped_lock lock(map_mutex_);
    map_.swap(copy);
  }

  // A node that cannot reach the root learns of its revocation from its polls.
  [[nodiscard]] std::vector<std::byte> answer_map_request(const RequestHeader& header) {
    bool is_revoked = false;
    for_each_replica(
        [&](ShardId, const Replica& replica) { is_revoked |= replica.has_revoked(header.issuer); });
    if (is_revoked) return make_response(ResponseStatus::detached);
    // While a node waits for the failover of another shard, it sends the root nothing else.
    if (const std::shared_ptr<Replica> root = find_replica(kRootShard);
        root && header.issuer != Incarnation::none) {
      root->record_request(get_node_id(header.issuer));
    }
    const std::shared_ptr<const ShardMap> map = get_map();
    return make_response(ResponseStatus::success,
                         map->version > header.term ? map->encode() : std::vector<std::byte>());
  }

  const DeviceId device;
  const ShardMap first_map;
  DeviceTransport& transport;
  const ExecutorClock clock;
  // Held while the map or the set of replicas changes.
  std::mutex control_mutex;
  std::atomic<bool> has_node_request{false};
  std::atomic<std::uint64_t> poll_count{0};
  std::atomic<bool> has_attached_request{false};
  std::atomic<std::uint64_t> attached_poll_count{0};
  // By node id, the latest incarnation that has closed a connection of the lease lane.
  std::array<MonotonicCount, kMaxNodeCount> closed_incarnations;

 private:
  struct alignas(kLineBytes) Slot {
    std::mutex mutex;
    std::shared_ptr<Replica> replica;
  };

  std::vector<Slot> slots_;
  std::mutex map_mutex_;
  std::shared_ptr<const ShardMap> map_;
};

ShardServer::ShardServer(DeviceId device, const ShardMap& map, DeviceTransport& transport,
                         const ExecutorClock& clock)
    : implementation_(std::make_unique<Implementation>(device, map, transport, clock)) {}

ShardServer::~ShardServer() = default;

std::optional<std::size_t> ShardServer::handle_request(Bytes message, const ReplyAddress& address,
                                                       ResponseBuffer& buffer) {
  std::optional<Request> request = Request::parse(message);
  if (!request) {
    return write_response(
        buffer, make_failure_response(
                    {ErrorCode::invalid_argument,
                     concatenate("the request of ", message.size(), " bytes is malformed")}));
  }
  const RequestHeader& header = request->header;
  const bool is_map_request = header.type == RequestType::get_map;
  if (header.type != RequestType::replicate && !implementation_->has_node_request.load())
    implementation_->has_node_request.store(true);
  const bool is_attached = header.issuer != Incarnation::none;
  if (is_attached && !implementation_->has_attached_request.load())
    implementation_->has_attached_request.store(true);
  // A poll carries a map's version, which exceeds its terms. The `get_map` of an attach carries the
  // root's term, and is no poll: it goes only to the root's head, and implies no waiting call.
  if (is_map_request && header.pool_id != 0 &&
      header.term != implementation_->get_map()->get_chain(kRootShard).term) {
    implementation_->poll_count.fetch_add(1);
    if (is_attached) implementation_->attached_poll_count.fetch_add(1);
  }
  const std::uint64_t pool_id = implementation_->first_map.geometry.pool_id;
  if (header.pool_id != pool_id && !(is_map_request && header.pool_id == 0)) {
    return write_response(
        buffer, make_failure_response(
                    {ErrorCode::corrupt, concatenate("pool ", std::hex, header.pool_id,
                                                     " was replaced by pool ", pool_id)}));
  }
  if (is_map_request) return write_response(buffer, implementation_->answer_map_request(header));
  const std::shared_ptr<Replica> replica = implementation_->find_replica(header.shard);
  if (!replica) return write_response(buffer, make_response(ResponseStatus::wrong_term));
  if (header.type == RequestType::attach) {
    const std::uint64_t node_id = request->get_entry<AttachRequest>(0).node_id % kMaxNodeCount;
    request->closed_incarnation =
        Incarnation{implementation_->closed_incarnations[node_id].get_value()};
  }
  return replica->handle_request(*request, address, buffer);
}

void ShardServer::handle_peer_response(Bytes response) {
  WireReader reader(response);
  const auto header = reader.read_value<ResponseHeader>();
  const auto acknowledgement = reader.read_value<Acknowledgement>();
  if (header.status != ResponseStatus::success || !reader.is_complete()) return;
  if (const std::shared_ptr<Replica> replica = implementation_->find_replica(acknowledgement.shard))
    replica->handle_acknowledgement(acknowledgement);
}

void ShardServer::detach_port(Incarnation incarnation) {
  implementation_->closed_incarnations[to_integer(get_node_id(incarnation))].raise_to(
      to_integer(incarnation));
  if (const std::shared_ptr<Replica> root = implementation_->find_replica(kRootShard))
    root->detach_port(incarnation);
}

void ShardServer::handle_tick() {
  implementation_->for_each_replica([](ShardId, Replica& replica) { replica.handle_tick(); });
}

Status ShardServer::add_replica(ShardId shard, ReplicaId id, ReplicaOrigin origin,
                                std::unique_ptr<ReplicaMemory> memory) {
  RACKPOOL_ASSERT(id != ReplicaId::none);
  Implementation& self = *implementation_;
  const std::scoped_lock lock(self.control_mutex);
  RACKPOOL_TRY(self.check_replaceable(shard));
  if (RACKPOOL_MUTANT(reuse_replica_id) && origin == ReplicaOrigin::restored) {
    const ChainMember head = self.get_map()->get_chain(shard).head;
    if (head.device == self.device) id = head.replica;
  }
  auto replica = std::make_shared<Replica>(self.first_map, self.transport, shard, id, origin,
                                           std::move(memory), self.clock);
  // Before it adopts a chain, so that it receives the first acknowledgements.
  self.replace_replica(shard, replica);
  if (!replica->adopt_chain(self.get_map()->get_chain(shard))) self.replace_replica(shard, nullptr);
  return {};
}

Status ShardServer::remove_replica(ShardId shard) {
  const std::scoped_lock lock(implementation_->control_mutex);
  RACKPOOL_TRY(implementation_->check_replaceable(shard));
  implementation_->replace_replica(shard, nullptr);
  return {};
}

void ShardServer::adopt_map(const ShardMap& map) {
  Implementation& self = *implementation_;
  const std::scoped_lock lock(self.control_mutex);
  if (map.geometry.pool_id != self.first_map.geometry.pool_id ||
      map.get_shard_count() != self.first_map.get_shard_count() ||
      map.version <= self.get_map()->version) {
    return;
  }
  // Releasing a replica's memory is slow, so it follows the failover of all other shards.
  std::vector<ShardId> ended_shards;
  self.for_each_replica([&](ShardId shard, Replica& replica) {
    if (!replica.adopt_chain(map.get_chain(shard))) ended_shards.push_back(shard);
  });
  // A restored replica has detached them already, which a node would notice only on its next access
  // to that shard.
  const std::shared_ptr<Replica> root = self.find_replica(kRootShard);
  if (root && map.restore_count != self.get_map()->restore_count &&
      !RACKPOOL_MUTANT(keep_ports_after_restore))
    root->detach_all_ports();
  self.set_map(map);
  for (const ShardId shard : ended_shards) self.replace_replica(shard, nullptr);
}

std::shared_ptr<const ShardMap> ShardServer::get_map() const { return implementation_->get_map(); }

NodeTraffic ShardServer::take_node_traffic() {
  return {implementation_->has_node_request.exchange(false),
          implementation_->poll_count.exchange(0),
          implementation_->has_attached_request.exchange(false),
          implementation_->attached_poll_count.exchange(0)};
}

std::vector<ReplicaStatus> ShardServer::list_replicas() const {
  std::vector<ReplicaStatus> statuses;
  implementation_->for_each_replica([&](ShardId, Replica& replica) {
    if (const std::optional<ReplicaStatus> status = replica.get_status())
      statuses.push_back(*status);
  });
  return statuses;
}

}  // namespace rackpool::shard
