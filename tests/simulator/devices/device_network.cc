#include "simulator/devices/device_network.h"

#include "core/fabric/shard/wire.h"
#include "core/pool/executor_clock_setup.h"
#include "simulator/engine/simulated_pool.h"

namespace rackpool::simulation {
namespace {

using shard::Call;

// A site also has the type of the first request.
constexpr std::uint32_t kSendSite = 1U << 23;
constexpr std::uint32_t kReceiveSite = 1U << 24;
constexpr Duration kMaxRepetitionDelay = std::chrono::milliseconds(500);

class VectorBuffer final : public shard::ResponseBuffer {
 public:
  MutableBytes reserve(std::size_t size) override {
    bytes.resize(size);
    return bytes;
  }

  std::vector<std::byte> bytes;
};

std::uint32_t get_request_site(const Call& call) {
  const auto header = shard::WireReader(call.request).read_value<shard::RequestHeader>();
  return to_integer(header.type) << 1 | (header.shard == kRootShard ? 1 : 0);
}

}  // namespace

class DeviceNetwork::Channel final : public shard::Channel {
 public:
  Channel(DeviceNetwork& network, Connection& connection, std::function<void()> on_close)
      : network_(network), connection_(connection), on_close_(std::move(on_close)) {}

  // The calls of one batch reach the network at different times.
  void start(std::span<Call* const> calls) override {
    for (Call* const call : calls) {
      if (call == calls.front() || network_.random_.draw_below(calls.size()) == 0)
        network_.scheduler_.take_step(kSendSite | get_request_site(*call));
      connection_.is_closed ? call->set_failed() : network_.send_request(*call, connection_);
    }
  }

  void wait(std::span<Call* const> calls, Duration timeout) override {
    Scheduler& scheduler = network_.scheduler_;
    const Duration end_time = scheduler.get_time() + timeout;
    while (scheduler.get_time() < end_time && std::ranges::any_of(calls, &Call::is_pending))
      scheduler.wait_on(&scheduler.get_current_task().ticket, end_time - scheduler.get_time());
    scheduler.take_step(kReceiveSite | get_request_site(*calls.front()));
  }

  void cancel(std::span<Call* const> calls) override {
    for (const Call* const call : calls) network_.pending_calls_.erase(call->transport_word);
  }

  void close() override {
    network_.close_connection(connection_);
    if (on_close_) on_close_();
  }

 private:
  DeviceNetwork& network_;
  Connection& connection_;
  std::function<void()> on_close_;
};

class DeviceNetwork::Transport final : public shard::DeviceTransport {
 public:
  Transport(DeviceNetwork& network, DeviceId id) : network_(network), id_(id) {}

  void send_response(const shard::ReplyAddress& address, Bytes response) override {
    if (address.connection == 0)
      return network_.send_response(address.tag, {response.begin(), response.end()});
    network_.send_peer_response(id_, DeviceId{static_cast<std::uint32_t>(address.connection - 1)},
                                response);
  }
  void send_peer_request(DeviceId device, ShardId, Bytes request) override {
    network_.send_peer_request(id_, device, {request.begin(), request.end()});
  }
  // As over TCP, it knows only the latest arrival from that device.
  LineArrival measure_arrival(const shard::ReplyAddress& address) override {
    const DeviceId source{static_cast<std::uint32_t>(address.connection - 1)};
    return {network_.scheduler_.get_time() - network_.receive_times_.at({source, id_})};
  }

 private:
  DeviceNetwork& network_;
  DeviceId id_;
};

DeviceNetwork::DeviceNetwork(Scheduler& scheduler, std::uint32_t device_count,
                             const NetworkOptions& options, std::uint64_t seed,
                             RequestObserver& observer)
    : scheduler_(scheduler),
      options_(options),
      random_(seed),
      observer_(observer),
      devices_(device_count) {
  Process& process = scheduler.create_process("network");
  for (std::uint32_t id = 0; id < device_count; ++id) {
    devices_[id].transport = std::make_unique<Transport>(*this, DeviceId{id});
    devices_[id].runtime = std::make_unique<SimulatedRuntime>(scheduler, process, seed + id + 1);
  }
  scheduler.start_task(process, "messages", [this] { run_actions(); });
}

DeviceNetwork::~DeviceNetwork() = default;

void DeviceNetwork::schedule_action(Duration delay, std::function<void()> action,
                                    std::function<bool()> is_blocked) {
  const auto position = actions_.emplace(scheduler_.get_time() + delay,
                                         Action{std::move(action), std::move(is_blocked)});
  if (position == actions_.begin()) scheduler_.wake_all(&actions_);
}

void DeviceNetwork::run_actions() {
  while (!is_stopped_) {
    const Duration delay =
        actions_.empty() ? Duration::max() : actions_.begin()->first - scheduler_.get_time();
    if (delay > Duration::zero()) {
      scheduler_.wait_on(&actions_, delay);
      continue;
    }
    Action action = std::move(actions_.extract(actions_.begin()).mapped());
    if (action.is_blocked && action.is_blocked()) {
      blocked_actions_.push_back(std::move(action));
    } else {
      action.run();
    }
  }
}

void DeviceNetwork::release_messages() {
  for (Action& action : std::exchange(blocked_actions_, {})) {
    schedule_action(options_.reorders_held_messages ? draw_latency() : options_.latency,
                    std::move(action.run), std::move(action.is_blocked));
  }
}

Duration DeviceNetwork::draw_latency() {
  const Duration mean = options_.latency * (random_.draw_percent(5) ? 8 : 1);
  return Duration(1) + random_.draw_duration(2 * mean);
}

bool DeviceNetwork::draw_loss() {
  const bool is_lost = random_.draw_below(1000) < options_.loss_permille;
  if (is_lost) RACKPOOL_COUNT_CASE("devices.lost_message");
  return is_lost;
}

bool DeviceNetwork::is_input_blocked(DeviceId id, bool is_from_node) {
  return get_device(id).is_paused || is_host_unreachable(id, is_from_node);
}

bool DeviceNetwork::is_host_unreachable(DeviceId id, bool is_from_node) {
  const SimulatedDevice& device = get_device(id);
  const bool is_affected = is_from_node ? device.cut.affects_nodes : device.cut.affects_devices;
  return device.is_silent || (device.cut.blocks_input && is_affected);
}

bool DeviceNetwork::is_output_blocked(DeviceId id, bool is_to_node) {
  const SimulatedDevice& device = get_device(id);
  const bool is_affected = is_to_node ? device.cut.affects_nodes : device.cut.affects_devices;
  return device.is_silent || (device.cut.blocks_output && is_affected);
}

DeviceNetwork::NodeConditions DeviceNetwork::find_conditions(const Connection& connection) {
  return connection.node_id ? conditions_[*connection.node_id] : NodeConditions{};
}

void DeviceNetwork::start_device(DeviceId id, const ShardMap& map) {
  SimulatedDevice& device = get_device(id);
  device.server = std::make_unique<shard::ShardServer>(
      id, map, *device.transport, create_executor_clock(*device.runtime, map.geometry));
  device.is_silent = false;
  release_messages();
}

void DeviceNetwork::kill_device(DeviceId id, bool is_silent) {
  get_device(id).server.reset();
  get_device(id).is_silent = is_silent;
  for (Connection& connection : connections_) connection.lease_issuers.erase(id);
  for (const auto& [tag, pending] : pending_calls_) {
    if (pending.has_arrived && pending.call->device == id) send_response(tag, {});
  }
}

std::unique_ptr<shard::Channel> DeviceNetwork::create_channel(std::optional<NodeId> node_id,
                                                              std::function<void()> on_close) {
  connections_.push_back({scheduler_.get_current_task().process, node_id});
  return std::make_unique<Channel>(*this, connections_.back(), std::move(on_close));
}

void DeviceNetwork::close_channels(const Process& process) {
  for (Connection& connection : connections_) {
    if (connection.process == &process) close_connection(connection);
  }
}

void DeviceNetwork::close_connection(Connection& connection) {
  if (std::exchange(connection.is_closed, true)) return;
  for (auto position = pending_calls_.begin(); position != pending_calls_.end();) {
    const auto& [tag, pending] = *position++;
    if (pending.connection == &connection) finish_call(tag, {});
  }
  if (!connection.node_id) return;
  for (std::uint32_t index = 0; index < devices_.size(); ++index) {
    const DeviceId id{index};
    schedule_action(
        draw_latency(), [this, id, &connection] { deliver_close(id, connection); },
        [this, id, &connection] {
          return is_input_blocked(id, true) || find_conditions(connection).is_stalled;
        });
  }
}

void DeviceNetwork::deliver_close(DeviceId id, const Connection& connection) {
  const auto issuer = connection.lease_issuers.find(id);
  if (issuer != connection.lease_issuers.end()) get_device(id).server->detach_port(issuer->second);
}

void DeviceNetwork::send_request(Call& call, Connection& connection) {
  Task& sender = scheduler_.get_current_task();
  const std::uint64_t tag = call.transport_word = ++last_tag_;
  pending_calls_[tag] = {&call, &sender, &connection};
  std::vector<std::byte> request(call.request.begin(), call.request.end());
  for (const Bytes part : call.payload) shard::append_bytes(request, part);
  // `is_lease_thread` is false for every simulated thread.
  const Incarnation lease_issuer =
      call.lane == shard::Lane::lease || sender.name == "pool-agent"
          ? shard::WireReader(request).read_value<shard::RequestHeader>().issuer
          : Incarnation::none;
  if (draw_loss()) return send_response(tag, {});

  const auto send_copy = [&](Duration delay, std::uint64_t response_tag) {
    schedule_action(
        delay,
        [this, id = call.device, request, response_tag, lease_issuer, &sender, &connection] {
          if (lease_issuer != Incarnation::none && get_device(id).server)
            connection.lease_issuers[id] = lease_issuer;
          deliver_request(id, request, response_tag, sender);
        },
        [this, id = call.device, &connection] {
          return is_input_blocked(id, true) || find_conditions(connection).is_stalled;
        });
  };
  send_copy(draw_latency() + find_conditions(connection).delay, tag);
  if (random_.draw_below(1000) < options_.repetition_permille)
    send_copy(random_.draw_logarithmic(options_.latency, kMaxRepetitionDelay), 0);
}

void DeviceNetwork::deliver_request(DeviceId id, Bytes request, std::uint64_t tag, Task& sender) {
  shard::ShardServer* const server = get_device(id).server.get();
  if (server == nullptr) return send_response(tag, {});
  if (const auto found = pending_calls_.find(tag); found != pending_calls_.end())
    found->second.has_arrived = true;
  VectorBuffer buffer;
  observer_.begin_request(id, request, sender);
  const std::optional<std::size_t> size = server->handle_request(request, {0, tag}, buffer);
  observer_.end_request();
  if (!size) return;
  buffer.bytes.resize(*size);
  send_response(tag, std::move(buffer.bytes));
}

void DeviceNetwork::send_response(std::uint64_t tag, std::vector<std::byte> response) {
  const auto found = pending_calls_.find(tag);
  if (found == pending_calls_.end()) return;
  if (draw_loss()) response.clear();
  schedule_action(
      draw_latency(), [this, tag, response = std::move(response)] { finish_call(tag, response); },
      [this, id = found->second.call->device, &connection = *found->second.connection] {
        return is_output_blocked(id, true) || find_conditions(connection).is_stalled;
      });
}

void DeviceNetwork::finish_call(std::uint64_t tag, Bytes response) {
  const auto entry = pending_calls_.extract(tag);
  if (entry.empty()) return;
  Call& call = *entry.mapped().call;
  response.empty() ? call.set_failed() : call.set_response(response);
  scheduler_.wake_all(&entry.mapped().task->ticket);
}

void DeviceNetwork::send_peer_message(DeviceId source, DeviceId destination,
                                      std::function<void(shard::ShardServer&)> deliver) {
  if (draw_loss()) return;
  Duration& arrival_time = arrival_times_[{source, destination}];
  arrival_time = std::max(arrival_time, scheduler_.get_time() + draw_latency());
  schedule_action(
      arrival_time - scheduler_.get_time(),
      [this, destination, deliver = std::move(deliver)] {
        if (get_device(destination).server) deliver(*get_device(destination).server);
      },
      [=, this, is_received = false]() mutable {
        // The kernel of a paused process still receives.
        const bool is_in_transit =
            is_output_blocked(source, false) || is_host_unreachable(destination, false);
        if (!is_in_transit && !std::exchange(is_received, true))
          receive_times_[{source, destination}] = scheduler_.get_time();
        return is_in_transit || get_device(destination).is_paused;
      });
}

// The connection of a ReplyAddress is 0 for a node, and otherwise 1 + the peer's id.
void DeviceNetwork::send_peer_request(DeviceId source, DeviceId destination,
                                      std::vector<std::byte> request) {
  send_peer_message(
      source, destination, [=, this, request = std::move(request)](shard::ShardServer& server) {
        VectorBuffer buffer;
        if (const auto size = server.handle_request(request, {to_integer(source) + 1}, buffer))
          send_peer_response(destination, source, Bytes(buffer.bytes).first(*size));
      });
}

// It may reach a later process of `destination`, which a real connection cannot do.
void DeviceNetwork::send_peer_response(DeviceId source, DeviceId destination, Bytes response) {
  send_peer_message(source, destination,
                    [bytes = std::vector(response.begin(), response.end())](
                        shard::ShardServer& server) { server.handle_peer_response(bytes); });
}

}  // namespace rackpool::simulation
