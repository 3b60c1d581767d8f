#include "core/fabric/transport/tcp/device_fabric.h"

#include <sys/socket.h>

#include <boost/container/small_vector.hpp>
#include <list>

#include "core/base/errors.h"
#include "core/fabric/shard/sharded_fabric.h"
#include "core/fabric/shard/wire.h"
#include "core/fabric/transport/spin_policy.h"
#include "core/fabric/transport/tcp/message_stream.h"
#include "core/fabric/transport/tcp/pacer.h"

namespace rackpool::tcp {
namespace {

using shard::Call;
using shard::Lane;

// For all devices but one, and then for the last one, which may have failed. An unfinished
// handshake continues at the connection's first use.
constexpr Duration kPreconnectTimeout = std::chrono::seconds(5);
constexpr Duration kMinLastPreconnectTimeout = std::chrono::milliseconds(100);

constexpr std::chrono::microseconds kMaxSpin{1000};

// By Lane. The first message of a connection selects the device's event loop for it.
constexpr std::array kLaneKinds{MessageKind::lease, MessageKind::shard, MessageKind::pages};

std::size_t get_list_index(std::size_t device, Lane lane) {
  return device * kLaneKinds.size() + to_integer(lane);
}
Lane get_lane(std::size_t list_index) { return static_cast<Lane>(list_index % kLaneKinds.size()); }

// It belongs to one thread while it has pending calls, so no call waits for another thread.
struct DeviceConnection {
  DeviceConnection(asio::ssl::context& context, const Result<Endpoint>& endpoint,
                   std::size_t idle_list_index)
      : stream(context, endpoint), list_index(idle_list_index) {}

  MessageStream stream;
  const std::size_t list_index;
  // The call with the tag `first_tag + i`, or null once it has ended. A response with an earlier
  // tag is that of a cancelled call.
  std::vector<Call*> calls;
  std::uint64_t first_tag = 0;
  std::size_t pending_count = 0;
  // Of the latest round trip.
  TimePoint start_time;
};

// Shared by the channels of one fabric.
struct DeviceDirectory {
  // Any other name is resolved for each connection.
  [[nodiscard]] Result<Endpoint> find_endpoint(std::size_t device) {
    if (device < endpoints.size() && endpoints[device]) return endpoints[device];
    std::unique_lock lock(mutex);
    const std::string address = addresses.at(device);
    lock.unlock();
    return resolve_endpoint(address);
  }
  [[nodiscard]] std::size_t get_device_count() {
    const std::scoped_lock lock(mutex);
    return addresses.size();
  }

  // Of the devices that the pool's location lists.
  std::vector<Result<Endpoint>> endpoints;
  OpenSslOwner<asio::ssl::context> context;
  std::atomic<bool> was_access_denied{false};
  Mutex mutex;
  // Those of the pool's location, and then those that only the map has.
  std::vector<std::string> addresses;
  // By device, the idle connections of closed channels in the lane of words. A join
  // opens three channels in turn, and a handshake costs as much as a hundred requests.
  std::vector<std::list<DeviceConnection>> spare_connections{kMaxDeviceCount};
};

using ConnectionList = boost::container::small_vector<DeviceConnection*, 32>;

DeviceConnection* get_connection(const Call& call) {
  return std::bit_cast<DeviceConnection*>(call.transport_word);
}

class DeviceChannel final : public shard::Channel {
 public:
  DeviceChannel(std::shared_ptr<DeviceDirectory> directory, std::uint64_t node_count)
      : directory_(std::move(directory)),
        pacer_(get_system_runtime(), node_count),
        idle_lists_(kLaneKinds.size() * kMaxDeviceCount) {
    if (node_count > 1) connect_devices();
  }

  void start(std::span<Call* const> calls) override {
    ConnectionList connections;
    for (Call* const call : calls) {
      const std::size_t list_index = get_list_index(to_integer(call->device), call->lane);
      if (list_index >= idle_lists_.size()) {
        call->set_failed();
        continue;
      }
      const auto found = std::ranges::find(connections, list_index, &DeviceConnection::list_index);
      DeviceConnection& connection =
          found != connections.end() ? **found : *connections.emplace_back(&acquire(list_index));
      call->transport_word = std::bit_cast<std::uint64_t>(&connection);
      connection.stream.queue_message(kLaneKinds[to_integer(call->lane)],
                                      connection.first_tag + connection.calls.size(), call->request,
                                      call->payload);
      connection.calls.push_back(call);
      ++connection.pending_count;
    }
    for (DeviceConnection* const connection : connections) {
      if (is_closed_.load()) connection->stream.abort_connection();
      connection->start_time = get_system_runtime().get_time();
      connection->stream.send_queued();
      if (connection->stream.has_failed()) release(*connection);
    }
  }

  void wait(std::span<Call* const> calls, Duration timeout) override {
    ConnectionList connections;
    for (const Call* const call : calls) {
      if (call->is_pending() && std::ranges::count(connections, get_connection(*call)) == 0)
        connections.push_back(get_connection(*call));
    }
    const TimePoint deadline = add_saturating(get_system_runtime().get_time(), timeout);
    const auto block = [&] {
      while (!receive_responses(connections, deadline - get_system_runtime().get_time()) &&
             get_system_runtime().get_time() < deadline) {
      }
    };
    if (timeout < kMaxSpin || is_lease_thread()) return block();
    thread_local SpinPolicy spin_policy(kMaxSpin);
    spin_policy.wait([&] { return receive_responses(connections, {}); }, block);
  }

  void cancel(std::span<Call* const> calls) override {
    for (Call* const call : calls) {
      if (!call->is_pending() || call->transport_word == 0) continue;
      DeviceConnection& connection = *get_connection(*call);
      call->transport_word = 0;
      *std::ranges::find(connection.calls, call) = nullptr;
      if (--connection.pending_count == 0) release(connection);
    }
  }

  void close() override {
    pacer_.stop_pacing();
    const std::scoped_lock lock(mutex_);
    const std::scoped_lock spare_lock(directory_->mutex);
    if (is_closed_.exchange(true)) return;
    for (std::size_t device = 0; device < directory_->addresses.size(); ++device) {
      std::list<DeviceConnection>& spares = directory_->spare_connections[device];
      if (std::vector<DeviceConnection*>& idle = idle_lists_[get_list_index(device, Lane::words)];
          spares.empty() && !idle.empty()) {
        spares.splice(spares.end(), connections_, find_position(*idle.back()));
        idle.pop_back();
      }
    }
    for (const DeviceConnection& connection : connections_)
      ::shutdown(connection.stream.get_descriptor(), SHUT_RDWR);
  }

  void wait_for_admission(Duration timeout) override { pacer_.wait_for_admission(timeout); }
  // A renewal is also a record and its acknowledgement between the root's members.
  [[nodiscard]] Duration get_renewal_cost() const override { return 2 * pacer_.get_renewal_cost(); }

 private:
  // No handshake then delays the first renewals, or a failover, in which all nodes ask every device
  // for the map at once.
  void connect_devices() {
    const shard::RequestHeader header{.type = shard::RequestType::get_map, .term = kAllOnes};
    std::vector<Call> calls(2 * directory_->get_device_count());
    std::vector<Call*> pointers;
    for (Call& call : calls) {
      call.device = DeviceId{static_cast<std::uint32_t>(pointers.size() / 2)};
      call.lane = pointers.size() % 2 == 0 ? Lane::words : Lane::lease;
      call.request = shard::get_value_bytes(header);
      call.state.store(Call::State::pending);
      pointers.push_back(&call);
    }
    start(pointers);
    const TimePoint start_time = get_system_runtime().get_time();
    const auto get_elapsed_time = [&] { return get_system_runtime().get_time() - start_time; };
    while (std::ranges::count_if(calls, &Call::is_pending) > 2 &&
           get_elapsed_time() < kPreconnectTimeout)
      wait(pointers, kMinLastPreconnectTimeout / 10);
    wait(pointers, std::max(get_elapsed_time(), kMinLastPreconnectTimeout));
    cancel(pointers);
  }

  // The caller holds `mutex_`.
  std::list<DeviceConnection>::iterator find_position(const DeviceConnection& connection) {
    return std::ranges::find_if(connections_, [&](auto& other) { return &other == &connection; });
  }

  // Only the lease lane's requests are all small. The first one of a connection has a handshake.
  void record_round_trip(const DeviceConnection& connection, TimePoint now) {
    if (get_lane(connection.list_index) != Lane::lease || connection.first_tag == 0) return;
    const Duration duration = now - connection.start_time;
    shortest_round_trip_.store(std::min(shortest_round_trip_.load(), duration));
    pacer_.record_delay(duration - shortest_round_trip_.load());
  }

  // Waits for any of `connections`, and releases those whose calls have ended. Returns whether that
  // leaves none.
  bool receive_responses(ConnectionList& connections, Duration timeout) {
    if (connections.empty()) return true;
    boost::container::small_vector<pollfd, 32> requests;
    for (DeviceConnection* const connection : connections)
      requests.push_back(connection->stream.get_poll_request());
    wait_for_sockets({requests.data(), requests.size()}, timeout);
    const TimePoint now = get_system_runtime().get_time();
    for (std::size_t index = connections.size(); index-- > 0;) {
      DeviceConnection& connection = *connections[index];
      if (requests[index].revents != 0) exchange_messages(connection);
      if (connection.stream.is_stalled(now)) connection.stream.abort_connection();
      if (connection.pending_count != 0 && !connection.stream.has_failed()) continue;
      if (connection.pending_count == 0) record_round_trip(connection, now);
      release(connection);
      connections.erase(connections.begin() + static_cast<std::ptrdiff_t>(index));
    }
    return connections.empty();
  }

  static void exchange_messages(DeviceConnection& connection) {
    connection.stream.send_queued();
    while (connection.pending_count != 0) {
      const std::optional<Message> response = connection.stream.receive_message();
      if (!response) return;
      const std::uint64_t index = response->header.tag - connection.first_tag;
      if (index >= connection.calls.size() || connection.calls[index] == nullptr) continue;
      --connection.pending_count;
      std::exchange(connection.calls[index], nullptr)->set_response(response->bytes);
    }
  }

  DeviceConnection* take_idle_connection(std::size_t list_index) {
    const std::scoped_lock lock(mutex_);
    std::vector<DeviceConnection*>& list = idle_lists_[list_index];
    if (list.empty()) {
      if (get_lane(list_index) != Lane::words || is_closed_.load()) return nullptr;
      const std::scoped_lock spare_lock(directory_->mutex);
      std::list<DeviceConnection>& spares =
          directory_->spare_connections[list_index / kLaneKinds.size()];
      if (spares.empty()) return nullptr;
      connections_.splice(connections_.end(), spares, spares.begin());
      return &connections_.back();
    }
    DeviceConnection* const connection = list.back();
    list.pop_back();
    return connection;
  }

  DeviceConnection& acquire(std::size_t list_index) {
    while (DeviceConnection* const connection = take_idle_connection(list_index)) {
      const auto is_stalled = [&] {
        return connection->stream.is_stalled(get_system_runtime().get_time());
      };
      while (is_stalled() && connection->stream.receive_message()) {
      }
      if (!is_stalled()) return *connection;
      connection->stream.abort_connection();
      release(*connection);
    }
    std::list<DeviceConnection> node;
    DeviceConnection& connection =
        node.emplace_back(*directory_->context,
                          directory_->find_endpoint(list_index / kLaneKinds.size()), list_index);
    const std::scoped_lock lock(mutex_);
    connections_.splice(connections_.end(), node);
    return connection;
  }

  // Fails the pending calls, of which only a failed connection has any.
  void release(DeviceConnection& connection) {
    for (Call* const call : connection.calls) {
      if (call != nullptr) call->set_failed();
    }
    connection.first_tag += connection.calls.size();
    connection.calls.clear();
    const bool has_failed = connection.stream.has_failed();
    if (has_failed && connection.stream.describe_failure().code == ErrorCode::access_denied)
      directory_->was_access_denied.store(true);
    // It is destroyed after the mutex is released.
    std::list<DeviceConnection> node;
    const std::scoped_lock lock(mutex_);
    if (!has_failed) return idle_lists_[connection.list_index].push_back(&connection);
    node.splice(node.end(), connections_, find_position(connection));
  }

  const std::shared_ptr<DeviceDirectory> directory_;
  Pacer pacer_;
  std::atomic<Duration> shortest_round_trip_{Duration::max()};
  std::atomic<bool> is_closed_{false};
  Mutex mutex_;
  std::list<DeviceConnection> connections_;
  // By `get_list_index`.
  std::vector<std::vector<DeviceConnection*>> idle_lists_;
};

}  // namespace

Result<std::shared_ptr<Fabric>> open_device_fabric(
    const std::vector<std::string>& addresses, const std::filesystem::path& credentials_directory) {
  RACKPOOL_ASSIGN(context, create_tls_context(credentials_directory, TlsRole::node));
  const auto directory = std::make_shared<DeviceDirectory>();
  directory->context.reset(context.release());
  directory->addresses = addresses;
  for (const std::string& address : addresses) {
    const Result<Endpoint>& endpoint = directory->endpoints.emplace_back(resolve_endpoint(address));
    if (has_error(endpoint, ErrorCode::invalid_argument)) return tl::unexpected(endpoint.error());
  }
  Result<std::shared_ptr<Fabric>> fabric = shard::open_sharded_fabric(
      get_system_runtime(),
      [directory](std::uint64_t node_count) {
        return std::make_unique<DeviceChannel>(directory, node_count);
      },
      addresses.size(), std::chrono::seconds(5), /*create_mapper=*/{},
      [directory, addresses](const ShardMap& map) {
        const std::scoped_lock lock(directory->mutex);
        directory->addresses = map.extend_addresses(addresses);
      });
  if (fabric || !directory->was_access_denied.load()) return fabric;
  return make_error(ErrorCode::access_denied,
                    "TLS with the pool's devices failed; both sides need credentials from the same "
                    "directory");
}

}  // namespace rackpool::tcp
