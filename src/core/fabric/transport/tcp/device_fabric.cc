#include "core/fabric/transport/tcp/device_fabric.h"

#include <boost/container/small_vector.hpp>

#include "core/base/errors.h"
#include "core/fabric/shard/sharded_fabric.h"
#include "core/fabric/shard/wire.h"
#include "core/fabric/transport/spin_policy.h"
#include "core/fabric/transport/tcp/device_connection.h"
#include "core/fabric/transport/tcp/endpoint_cache.h"
#include "core/fabric/transport/tcp/pacer.h"
#include "core/fabric/transport/tcp/shared_delay.h"

namespace rackpool::tcp {
namespace {

using shard::Call;
using shard::Lane;

// For all devices but one, since the latest handshake ended, and then for the last one, which may
// have failed. An unfinished handshake continues at the connection's first use.
constexpr Duration kPreconnectTimeout = std::chrono::seconds(5);
constexpr Duration kMinLastPreconnectTimeout = std::chrono::milliseconds(100);

// A larger rack renews its leases without reads, and has enough threads to congest one device.
constexpr std::uint64_t kMaxSharedDelayNodeCount = 64;

constexpr std::chrono::microseconds kMaxSpin{1000};
// A device and lane get another connection while threads share one more often than this.
constexpr int kMaxCollisionCount = 16;
constexpr Duration kCollisionInterval = std::chrono::milliseconds(250);

// By Lane. The first message of a connection selects the device's event loop for it.
constexpr std::array kLaneKinds{MessageKind::lease, MessageKind::shard, MessageKind::pages};

constexpr std::size_t kLaneCount = kLaneKinds.size();
constexpr std::size_t kGroupCount = kLaneCount * kMaxDeviceCount;

std::size_t get_group_index(const Call& call) {
  return to_integer(call.device) * kLaneCount + to_integer(call.lane);
}
std::size_t get_device(std::size_t group_index) { return group_index / kLaneCount; }
Lane get_lane(std::size_t group_index) { return static_cast<Lane>(group_index % kLaneCount); }

// Shared by the channels of one fabric.
struct DeviceDirectory {
  [[nodiscard]] Result<Endpoint> find_endpoint(std::size_t device) {
    std::unique_lock lock(mutex);
    const std::string address = addresses.at(device);
    lock.unlock();
    return endpoints.at(device).find_endpoint(address);
  }
  [[nodiscard]] std::size_t get_device_count() {
    const std::scoped_lock lock(mutex);
    return addresses.size();
  }

  std::array<EndpointCache, kMaxDeviceCount> endpoints;
  OpenSslOwner<asio::ssl::context> context;
  std::atomic<bool> was_access_denied{false};
  Mutex mutex;
  // Those of the pool's location, and then those that only the map has.
  std::vector<std::string> addresses;
  // By device, an idle connection of a closed channel in the lane of words. A join
  // opens three channels in turn, and a handshake costs as much as a hundred requests.
  std::array<TaggedStream, kMaxDeviceCount> spare_streams;
};

using ConnectionList = boost::container::small_vector<DeviceConnection*, 32>;

DeviceConnection* get_connection(const Call& call) {
  return std::bit_cast<DeviceConnection*>(call.transport_word);
}

shard::RequestHeader read_header(const Call& call) {
  return shard::WireReader(call.request).read_value<shard::RequestHeader>();
}

// An empty `load_words` waits for the tail.
bool is_single_hop_read(const shard::RequestHeader& header) {
  return header.type == shard::RequestType::read_lines ||
         (header.type == shard::RequestType::load_words && header.entry_count != 0);
}

std::uint64_t count_data_bytes(std::span<Call* const> calls) {
  std::uint64_t byte_count = 0;
  for (const Call* const call : calls) {
    for (const Bytes part : call->payload) byte_count += part.size();
    for (const MutableBytes output : call->outputs) byte_count += output.size();
  }
  return byte_count;
}

// No call waits for a handshake while its device and lane have an established connection: in a rack
// whose nodes are joining, that wait outlasts a read section's deadline. Threads share connections
// instead. See journal/bugs/handshakes-fenced-nodes-of-devices.md.
class DeviceChannel final : public shard::Channel {
 public:
  DeviceChannel(std::shared_ptr<DeviceDirectory> directory, std::uint64_t node_count)
      : directory_(std::move(directory)),
        pacer_(get_system_runtime(), node_count),
        paces_on_shared_delay_(node_count <= kMaxSharedDelayNodeCount),
        groups_(kGroupCount) {
    if (node_count > 1) connect_devices();
  }

  void start(std::span<Call* const> calls) override {
    boost::container::small_vector<std::size_t, 32> group_indexes;
    for (Call* const call : calls) {
      call->transport_word = 0;
      const std::size_t index = get_group_index(*call);
      if (index >= kGroupCount) {
        call->set_failed();
      } else if (std::ranges::count(group_indexes, index) == 0) {
        group_indexes.push_back(index);
      }
    }
    boost::container::small_vector<Call*, 32> group_calls;
    for (const std::size_t index : group_indexes) {
      group_calls.clear();
      std::ranges::copy_if(calls, std::back_inserter(group_calls),
                           [&](const Call* call) { return get_group_index(*call) == index; });
      start_in_group(index, {group_calls.data(), group_calls.size()});
    }
  }

  void wait(std::span<Call* const> calls, Duration timeout) override {
    const TimePoint deadline = add_saturating(get_system_runtime().get_time(), timeout);
    const Pacer::Transfer transfer(pacer_, count_data_bytes(calls));
    const auto block = [&] {
      while (!receive_responses(calls, deadline - get_system_runtime().get_time())) {
        if (get_system_runtime().get_time() < deadline) continue;
        // The thread that polls a shared connection may be preempted.
        if (timeout <= Duration::zero()) return;
        for (const Call* const call : calls) {
          if (call->is_pending()) get_connection(*call)->receive_responses();
        }
        return;
      }
    };
    if (timeout < kMaxSpin || is_lease_thread()) return block();
    thread_local SpinPolicy spin_policy(kMaxSpin);
    spin_policy.wait([&] { return receive_responses(calls, {}); }, block);
  }

  void cancel(std::span<Call* const> calls) override {
    for (Call* const call : calls) {
      if (call->is_pending() && call->transport_word != 0)
        get_connection(*call)->cancel_call(*call);
    }
  }

  void close() override {
    pacer_.stop_pacing();
    const std::scoped_lock lock(mutex_);
    if (std::exchange(is_closed_, true)) return;
    for (std::size_t index = 0; index < kGroupCount; ++index) {
      for (const auto& connection : groups_[index].connections) {
        if (get_lane(index) != Lane::words) {
          connection->close(nullptr);
          continue;
        }
        const std::scoped_lock spare_lock(directory_->mutex);
        connection->close(&directory_->spare_streams[get_device(index)]);
      }
    }
  }

  void wait_for_admission(Duration timeout) override { pacer_.wait_for_admission(timeout); }
  // A renewal is also a record and its acknowledgement between the root's members.
  [[nodiscard]] Duration get_renewal_cost() const override { return 2 * pacer_.get_renewal_cost(); }

 private:
  // The connections of one device and lane. They exist until the channel's destruction.
  struct Group {
    std::vector<std::unique_ptr<DeviceConnection>> connections;
    // How often a thread has found all of them in use since `interval_start`.
    int collision_count = 0;
    TimePoint interval_start;
  };
  struct Selection {
    // Reserved for the caller. Null if the channel is closed.
    DeviceConnection* connection = nullptr;
    // The caller should advance its handshake.
    DeviceConnection* additional_connection = nullptr;
  };

  // No handshake then delays the first renewals, a read section, or a failover, in which all nodes
  // ask every device for the map at once.
  void connect_devices() {
    const shard::RequestHeader header{.type = shard::RequestType::get_map, .term = kAllOnes};
    std::vector<Call> calls(kLaneCount * directory_->get_device_count());
    std::vector<Call*> pointers;
    for (Call& call : calls) {
      call.device = DeviceId{static_cast<std::uint32_t>(get_device(pointers.size()))};
      call.lane = get_lane(pointers.size());
      call.request = shard::get_value_bytes(header);
      call.state.store(Call::State::pending);
      pointers.push_back(&call);
    }
    start(pointers);
    const TimePoint start_time = get_system_runtime().get_time();
    const auto get_elapsed_time = [&] { return get_system_runtime().get_time() - start_time; };
    Duration timeout = kPreconnectTimeout;
    for (auto count = std::ssize(calls);
         std::cmp_greater(count, kLaneCount) && get_elapsed_time() < timeout;) {
      // When a whole rack joins, frequent wake-ups would take the processors from its handshakes.
      wait(pointers, std::max(get_elapsed_time() / 4, kMinLastPreconnectTimeout / 10));
      const auto previous_count =
          std::exchange(count, std::ranges::count_if(calls, &Call::is_pending));
      if (count < previous_count) timeout = get_elapsed_time() + kPreconnectTimeout;
    }
    wait(pointers, std::max(get_elapsed_time(), kMinLastPreconnectTimeout));
    cancel(pointers);
  }

  void start_in_group(std::size_t group_index, std::span<Call* const> calls) {
    const auto connect = [&] {
      return std::make_unique<MessageStream>(*directory_->context,
                                             directory_->find_endpoint(get_device(group_index)));
    };
    const Selection selection = select_connection(group_index);
    if (selection.connection == nullptr)
      return void(std::ranges::for_each(calls, &Call::set_failed));
    selection.connection->start_calls(calls, std::ref(connect));
    if (selection.additional_connection != nullptr)
      selection.additional_connection->advance_handshake(std::ref(connect));
  }

  Selection select_connection(std::size_t group_index) {
    // A thread usually finds its previous connection unused.
    thread_local std::array<std::uint16_t, kGroupCount> previous_indexes{};
    const std::scoped_lock lock(mutex_);
    if (is_closed_) return {};
    Group& group = groups_[group_index];
    DeviceConnection* least_used = nullptr;
    for (std::size_t step = 0; step < group.connections.size(); ++step) {
      const std::size_t index = (previous_indexes[group_index] + step) % group.connections.size();
      DeviceConnection& connection = *group.connections[index];
      if (!connection.is_established()) continue;
      if (connection.get_use_count() == 0) {
        previous_indexes[group_index] = static_cast<std::uint16_t>(index);
        return {&connection.reserve()};
      }
      if (least_used == nullptr || connection.get_use_count() < least_used->get_use_count())
        least_used = &connection;
    }
    if (least_used == nullptr) return {&provide_unestablished_connection(group_index).reserve()};
    const bool needs_connection = get_lane(group_index) != Lane::lease && count_collision(group);
    DeviceConnection* const additional_connection =
        needs_connection ? &provide_unestablished_connection(group_index) : nullptr;
    return {&least_used->reserve(), additional_connection};
  }

  // Returns whether collisions are frequent. The caller holds `mutex_`.
  static bool count_collision(Group& group) {
    if (const TimePoint now = get_system_runtime().get_time();
        now - group.interval_start > kCollisionInterval) {
      group.interval_start = now;
      group.collision_count = 0;
    }
    return ++group.collision_count > kMaxCollisionCount;
  }

  // A group thus has one handshake at a time. The caller holds `mutex_`.
  DeviceConnection& provide_unestablished_connection(std::size_t group_index) {
    auto& connections = groups_[group_index].connections;
    for (const auto& connection : connections) {
      if (!connection->is_established()) return *connection;
    }
    TaggedStream stream;
    if (get_lane(group_index) == Lane::words) {
      const std::scoped_lock spare_lock(directory_->mutex);
      stream = std::exchange(directory_->spare_streams[get_device(group_index)], {});
    }
    return *connections.emplace_back(
        std::make_unique<DeviceConnection>(kLaneKinds[to_integer(get_lane(group_index))],
                                           std::move(stream), directory_->was_access_denied));
  }

  // Only the lease lane's requests are all small.
  void record_round_trip(const Call& call, Duration duration, TimePoint now) {
    const shard::RequestHeader header = read_header(call);
    // It includes the join's handshake, or is received only between other waits.
    if (header.type == shard::RequestType::get_map) return;
    if (paces_on_shared_delay_) {
      if (is_single_hop_read(header))
        pacer_.record_delay(shared_delay_.record_round_trip(call.device, duration, now));
      return;
    }
    shortest_round_trip_.store(std::min(shortest_round_trip_.load(), duration));
    pacer_.record_delay(duration - shortest_round_trip_.load());
  }

  // Polls the connections of `calls` that no other thread polls, or else waits for such a thread.
  // Returns whether no call is pending.
  bool receive_responses(std::span<Call* const> calls, Duration timeout) {
    ConnectionList connections;
    // The first pending call of each.
    boost::container::small_vector<const Call*, 32> first_calls;
    boost::container::small_vector<pollfd, 32> requests;
    DeviceConnection* shared_connection = nullptr;
    std::uint32_t ticket = 0;
    for (const Call* const call : calls) {
      if (!call->is_pending()) continue;
      DeviceConnection* const connection = get_connection(*call);
      if (std::ranges::count(connections, connection) != 0) continue;
      const std::uint32_t previous_ticket = connection->get_poll_end_event().get_ticket();
      if (const std::optional<pollfd> request = connection->try_begin_poll(*call)) {
        connections.push_back(connection);
        first_calls.push_back(call);
        requests.push_back(*request);
      } else if (call->is_pending()) {
        shared_connection = connection;
        ticket = previous_ticket;
      }
    }
    if (!connections.empty()) {
      wait_for_sockets({requests.data(), requests.size()}, timeout);
    } else if (shared_connection != nullptr && timeout > Duration::zero()) {
      shared_connection->get_poll_end_event().wait(ticket, timeout);
    }
    const TimePoint now = get_system_runtime().get_time();
    for (std::size_t index = 0; index < connections.size(); ++index) {
      const std::optional<Duration> round_trip =
          connections[index]->end_poll(requests[index].revents != 0, now);
      if (round_trip && connections[index]->get_kind() == MessageKind::lease)
        record_round_trip(*first_calls[index], *round_trip, now);
    }
    return std::ranges::none_of(calls, &Call::is_pending);
  }

  const std::shared_ptr<DeviceDirectory> directory_;
  Pacer pacer_;
  const bool paces_on_shared_delay_;
  SharedDelay shared_delay_;
  // Of all devices, unless `paces_on_shared_delay_`.
  std::atomic<Duration> shortest_round_trip_{Duration::max()};
  Mutex mutex_;
  bool is_closed_ = false;
  // By `get_group_index`.
  std::vector<Group> groups_;
};

}  // namespace

Result<std::shared_ptr<Fabric>> open_device_fabric(
    const std::vector<std::string>& addresses, const std::filesystem::path& credentials_directory,
    const std::function<Status(const ShardMap&)>& check_map, std::size_t configured_count) {
  RACKPOOL_ASSIGN(context, create_tls_context(credentials_directory, TlsRole::node));
  const auto directory = std::make_shared<DeviceDirectory>();
  directory->context.reset(context.release());
  directory->addresses = addresses;
  for (std::size_t device = 0; device < std::min<std::size_t>(addresses.size(), kMaxDeviceCount);
       ++device) {
    const Result<Endpoint> endpoint =
        directory->endpoints.at(device).load_endpoint(addresses[device]);
    if (has_error(endpoint, ErrorCode::invalid_argument)) return tl::unexpected(endpoint.error());
  }
  Result<std::shared_ptr<Fabric>> fabric = shard::open_sharded_fabric(
      get_system_runtime(),
      [directory](std::uint64_t node_count) {
        return std::make_unique<DeviceChannel>(directory, node_count);
      },
      addresses.size(), std::chrono::seconds(5), /*create_mapper=*/{},
      [directory, addresses, configured_count](const ShardMap& map) {
        std::vector<std::string> new_addresses = addresses;
        new_addresses.resize(std::min(addresses.size(), configured_count));
        new_addresses = map.extend_addresses(new_addresses);
        while (new_addresses.size() < addresses.size())
          new_addresses.push_back(addresses[new_addresses.size()]);
        const std::scoped_lock lock(directory->mutex);
        directory->addresses = std::move(new_addresses);
      },
      check_map);
  if (fabric || !directory->was_access_denied.load()) return fabric;
  return make_error(ErrorCode::access_denied,
                    "TLS with the pool's devices failed; both sides need credentials from the same "
                    "directory");
}

}  // namespace rackpool::tcp
