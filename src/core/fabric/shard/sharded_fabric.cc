#include "core/fabric/shard/sharded_fabric.h"

#include "core/base/errors.h"
#include "core/base/running_time.h"
#include "core/fabric/shard/direct_link.h"

namespace rackpool::shard {
namespace {

constexpr Duration kMapPollInterval = std::chrono::milliseconds(10);

class ShardedFabric final : public EmulatedFabric {
 public:
  ShardedFabric(Runtime& runtime, ChannelFactory create_channel, std::shared_ptr<MapCache> maps,
                Duration timeout, std::unique_ptr<MemberMapper> mapper)
      : runtime_(runtime),
        create_channel_(std::move(create_channel)),
        maps_(std::move(maps)),
        reader_(mapper ? std::make_shared<DirectReader>(maps_, std::move(mapper)) : nullptr),
        timeout_(timeout) {}

  [[nodiscard]] const Geometry& get_geometry() const override {
    return maps_->get_first_map().geometry;
  }

  [[nodiscard]] Result<std::unique_ptr<Link>> attach(const AttachOptions& options) override {
    // A new channel may wait for its connections, which must not count against the first lease.
    std::unique_ptr<ShardedLink> link = create_link(options.node_count);
    RACKPOOL_ASSIGN(first_record_word, options.make_first_record_word());
    RACKPOOL_TRY(link->attach(options, first_record_word));
    return link;
  }

  [[nodiscard]] Result<std::unique_ptr<Link>> open_inspection_link() override {
    return create_link(1);
  }

  [[nodiscard]] Status inject_fault(NodeId node_id, LinkFault fault, Duration amount) override {
    return create_link(1)->inject_fault(node_id, fault, amount);
  }

 private:
  std::unique_ptr<ShardedLink> create_link(std::uint64_t node_count) {
    if (reader_) {
      return std::make_unique<DirectLink>(reader_, runtime_, maps_, create_channel_(node_count),
                                          timeout_);
    }
    return std::make_unique<ShardedLink>(runtime_, maps_, create_channel_(node_count), timeout_);
  }

  Runtime& runtime_;
  ChannelFactory create_channel_;
  std::shared_ptr<MapCache> maps_;
  // Null unless the node maps the devices.
  std::shared_ptr<DirectReader> reader_;
  Duration timeout_;
};

// Returns the newest map of those that arrive first.
Result<ShardMap> fetch_map(Runtime& runtime, Channel& channel, std::uint32_t device_count,
                           Duration timeout, const MapCheck& check_map) {
  const RequestHeader header{.type = RequestType::get_map};
  std::vector<Call> calls(device_count);
  std::vector<Call*> all_calls;
  for (Call& call : calls) {
    call.device = DeviceId{static_cast<std::uint32_t>(all_calls.size())};
    call.request = get_value_bytes(header);
    all_calls.push_back(&call);
  }
  Result<ShardMap> map = make_error(
      ErrorCode::unavailable, concatenate("none of the pool's ", device_count, " devices answers"));
  for (Call& call : calls) call.state.store(Call::State::pending);
  channel.start(all_calls);
  for (RunningTime waited(runtime); !map && waited.get_duration() < timeout; waited.advance()) {
    // When a whole rack joins, frequent wake-ups would take the processors from its handshakes.
    channel.wait(all_calls, std::clamp(waited.get_duration() / 4, kMapPollInterval,
                                       RunningTime::kMaxCountedStep / 2));
    const bool is_last_round = std::ranges::none_of(calls, &Call::is_pending);
    for (const Call& call : calls) {
      if (call.state.load() != Call::State::answered ||
          call.header.status != ResponseStatus::success)
        continue;
      Result<ShardMap> received = ShardMap::decode(call.body);
      if (const Status status = received && check_map ? check_map(*received) : Status{}; !status)
        received = tl::unexpected(status.error());
      if (!map || (received && received->version > map->version)) map = std::move(received);
    }
    if (is_last_round) break;
  }
  channel.cancel(all_calls);
  return map;
}

}  // namespace

Result<std::shared_ptr<Fabric>> open_sharded_fabric(Runtime& runtime, ChannelFactory create_channel,
                                                    std::uint32_t device_count, Duration timeout,
                                                    const MapperFactory& create_mapper,
                                                    MapObserver observe_map,
                                                    const MapCheck& check_map) {
  const std::unique_ptr<Channel> channel = create_channel(1);
  const Result<ShardMap> map = fetch_map(runtime, *channel, device_count, timeout, check_map);
  channel->close();
  if (!map) return tl::unexpected(map.error());
  if (map->get_chain(kRootShard).is_lost) return tl::unexpected(map->make_loss_error());
  RACKPOOL_ASSIGN(mapper, create_mapper ? create_mapper(*map) : nullptr);
  return std::make_shared<ShardedFabric>(runtime, std::move(create_channel),
                                         std::make_shared<MapCache>(*map, std::move(observe_map)),
                                         timeout, std::move(mapper));
}

}  // namespace rackpool::shard
