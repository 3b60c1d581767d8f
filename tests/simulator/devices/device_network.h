// The devices of a simulated pool, each a ShardServer, and the network between them and the nodes.
// One task delivers all messages, so a device handles each in one step.
#pragma once

#include <map>

#include "core/fabric/shard/channel.h"
#include "core/fabric/shard/shard_server.h"
#include "simulator/engine/random.h"
#include "simulator/engine/recorder.h"
#include "simulator/engine/simulated_runtime.h"

namespace rackpool::simulation {

struct NetworkOptions {
  // The mean delay of a message.
  Duration latency = std::chrono::microseconds(1);
  // Of 1,000 messages, how many are lost, and how many requests are repeated much later.
  std::uint64_t loss_permille = 0;
  std::uint64_t repetition_permille = 0;
  // Whether the messages that a fault has held back overtake each other.
  bool reorders_held_messages = true;
};

// Which messages a cut of one device holds back until it ends.
struct Cut {
  bool blocks_input = false;
  bool blocks_output = false;
  bool affects_nodes = false;
  bool affects_devices = false;
};

// Its callbacks surround the devices' handling of each request of a node.
class RequestObserver {
 public:
  virtual ~RequestObserver() = default;

  virtual void begin_request(DeviceId device, Bytes request, Task& sender) = 0;
  virtual void end_request() = 0;
};

class DeviceNetwork {
 public:
  struct SimulatedDevice {
    // Null while the process is dead.
    std::unique_ptr<shard::ShardServer> server;
    std::unique_ptr<shard::DeviceTransport> transport;
    // The clocks of its host.
    std::unique_ptr<SimulatedRuntime> runtime;
    bool is_paused = false;
    // While the process is dead: whether its machine is off, so that nothing refuses a connection.
    bool is_silent = false;
    Cut cut;
  };
  // The faults of a node's own link.
  struct NodeConditions {
    bool is_stalled = false;
    Duration delay{};
  };

  DeviceNetwork(Scheduler& scheduler, std::uint32_t device_count, const NetworkOptions& options,
                std::uint64_t seed, RequestObserver& observer);
  ~DeviceNetwork();

  // Call `release_messages` after a change of either.
  [[nodiscard]] SimulatedDevice& get_device(DeviceId id) { return devices_[to_integer(id)]; }
  [[nodiscard]] NodeConditions& get_conditions(NodeId id) { return conditions_[id]; }
  void release_messages();

  void start_device(DeviceId id, const ShardMap& map);
  // Fails the calls that the device has received and not answered.
  void kill_device(DeviceId id, bool is_silent);

  // The channel is subject to the conditions of `node_id`. `on_close` runs when it is closed.
  [[nodiscard]] std::unique_ptr<shard::Channel> create_channel(std::optional<NodeId> node_id,
                                                               std::function<void()> on_close);
  // The kernel closes the connections of a crashed process.
  void close_channels(const Process& process);

  // Runs `action` on the network's task after `delay`, and not before `is_blocked` returns false.
  void schedule_action(Duration delay, std::function<void()> action,
                       std::function<bool()> is_blocked = {});

  // Makes the network's task return.
  void stop() {
    is_stopped_ = true;
    scheduler_.wake_all(&actions_);
  }

 private:
  class Channel;
  class Transport;

  // What remains of a channel after its destruction.
  struct Connection {
    const Process* process;
    std::optional<NodeId> node_id;
    bool is_closed = false;
    // By device, the issuer of the requests that its current process has received in the lease
    // lane.
    std::map<DeviceId, Incarnation> lease_issuers;
  };
  struct PendingCall {
    shard::Call* call;
    Task* task;
    Connection* connection;
    bool has_arrived = false;
  };
  struct Action {
    std::function<void()> run;
    std::function<bool()> is_blocked;
  };

  void run_actions();
  [[nodiscard]] Duration draw_latency();
  [[nodiscard]] bool draw_loss();
  [[nodiscard]] bool is_input_blocked(DeviceId id, bool is_from_node);
  [[nodiscard]] bool is_output_blocked(DeviceId id, bool is_to_node);
  [[nodiscard]] NodeConditions find_conditions(const Connection& connection);

  void send_request(shard::Call& call, Connection& connection);
  void deliver_request(DeviceId id, Bytes request, std::uint64_t tag, Task& sender);
  // An empty `response` fails the call.
  void send_response(std::uint64_t tag, std::vector<std::byte> response);
  [[nodiscard]] bool is_host_unreachable(DeviceId id, bool is_from_node);
  void finish_call(std::uint64_t tag, Bytes response);
  void send_peer_request(DeviceId source, DeviceId destination, std::vector<std::byte> request);
  void send_peer_response(DeviceId source, DeviceId destination, Bytes response);
  void send_peer_message(DeviceId source, DeviceId destination,
                         std::function<void(shard::ShardServer&)> deliver);
  void close_connection(Connection& connection);
  void deliver_close(DeviceId id, const Connection& connection);

  Scheduler& scheduler_;
  NetworkOptions options_;
  Random random_;
  RequestObserver& observer_;
  std::vector<SimulatedDevice> devices_;
  std::map<NodeId, NodeConditions> conditions_;
  std::deque<Connection> connections_;
  // By tag.
  std::map<std::uint64_t, PendingCall> pending_calls_;
  std::uint64_t last_tag_ = 0;
  // By source and destination: when the latest message between two devices arrives.
  std::map<std::pair<DeviceId, DeviceId>, Duration> arrival_times_;
  // The same: when the destination's host has last received a message.
  std::map<std::pair<DeviceId, DeviceId>, Duration> receive_times_;
  std::multimap<Duration, Action> actions_;
  std::vector<Action> blocked_actions_;
  bool is_stopped_ = false;
};

}  // namespace rackpool::simulation
