#include "core/fabric/transport/local/local_fabric.h"

#include <poll.h>
#include <sys/socket.h>

#include <boost/container/small_vector.hpp>
#include <list>

#include "core/base/priority_boost.h"
#include "core/fabric/pool_file/guarded_region.h"
#include "core/fabric/shard/sharded_fabric.h"
#include "core/fabric/transport/local/pipe.h"
#include "core/fabric/transport/local/replica_mapper.h"
#include "core/fabric/transport/tcp/pacer.h"

namespace rackpool::local {
namespace {

using namespace std::chrono_literals;
using shard::Call;

// By Lane.
constexpr std::array<std::size_t, 3> kRingBytes{Pipe::kMinRingBytes, 32 << 10, 256 << 10};
constexpr int kPollsPerClockRead = 16;
// After this many consecutive waits of over kMinSlowWait, no thread spins. The devices or the
// machine are then overloaded, and a thread of real-time priority would spin above the device.
constexpr int kMaxSlowWaitCount = 4;
constexpr Duration kMinSlowWait = 1ms;

// It belongs to one thread while it has pending calls, so no call waits for another thread.
struct Connection {
  Connection(const std::filesystem::path& path, std::size_t index)
      : pipe(path, kRingBytes[index % kRingBytes.size()]), list_index(index) {}

  Pipe pipe;
  const std::size_t list_index;
  // The call with the tag `first_tag + i`, or null once it has ended.
  std::vector<Call*> calls;
  std::uint64_t first_tag = 0;
  std::size_t pending_count = 0;
  // 0 while it is idle. Guarded by the channel's mutex.
  std::uint64_t thread_id = 0;
};

using ConnectionList = boost::container::small_vector<Connection*, 16>;

std::size_t get_list_index(DeviceId device, shard::Lane lane) {
  return kRingBytes.size() * to_integer(device) + to_integer(lane);
}

Connection* get_connection(const Call& call) {
  return std::bit_cast<Connection*>(call.transport_word);
}

class PipeChannel final : public shard::Channel {
 public:
  PipeChannel(DeviceFiles files, std::uint32_t device_count, Duration spin_duration)
      : files_(std::move(files)), device_count_(device_count), spin_duration_(spin_duration) {}

  void start(std::span<Call* const> calls) override {
    ConnectionList connections;
    for (Call* const call : calls) {
      const std::size_t list_index = get_list_index(call->device, call->lane);
      const auto found = std::ranges::find(connections, list_index, &Connection::list_index);
      Connection& connection =
          found != connections.end() ? **found : *connections.emplace_back(&acquire(list_index));
      call->transport_word = std::bit_cast<std::uint64_t>(&connection);
      connection.pipe.queue_message(connection.first_tag + connection.calls.size(), call->request,
                                    call->payload);
      connection.calls.push_back(call);
      ++connection.pending_count;
    }
    for (Connection* const connection : connections)
      has_ended(*connection) ? release(*connection) : connection->pipe.send_queued();
  }

  void wait(std::span<Call* const> calls, Duration timeout) override {
    ConnectionList connections;
    for (const Call* const call : calls) {
      if (call->is_pending() && std::ranges::count(connections, get_connection(*call)) == 0)
        connections.push_back(get_connection(*call));
    }
    Runtime& runtime = get_system_runtime();
    // A lease thread has real-time priority.
    const Duration poll_duration = is_lease_thread() || slow_wait_count_.load() >= kMaxSlowWaitCount
                                       ? 0us
                                       : std::min(spin_duration_, timeout);
    const TimePoint start_time = runtime.get_time();
    Duration elapsed{};
    for (; poll_connections(connections); elapsed = runtime.get_time() - start_time) {
      if (elapsed >= poll_duration) {
        sleep_until_event(connections, std::max(timeout - elapsed, Duration::zero()));
        if (elapsed < timeout) continue;
        poll_connections(connections);
        break;
      } else {
        for (int count = 0; count < kPollsPerClockRead && poll_connections(connections); ++count)
          __builtin_ia32_pause();
      }
    }
    if (timeout > Duration::zero()) record_wait(elapsed);
  }

  void cancel(std::span<Call* const> calls) override {
    for (Call* const call : calls) {
      if (!call->is_pending() || call->transport_word == 0) continue;
      Connection& connection = *get_connection(*call);
      call->transport_word = 0;
      *std::ranges::find(connection.calls, call) = nullptr;
      if (--connection.pending_count == 0) release(connection);
    }
  }

  void close() override {
    const std::scoped_lock lock(mutex_);
    is_closed_.store(true);
    for (const Connection& connection : connections_)
      ::shutdown(connection.pipe.get_descriptor(), SHUT_RDWR);
  }

  void register_thread() override { GuardedRegion::register_thread(); }
  // A new pipe needs the locks of the address space and of malloc, which a starved thread may hold.
  // A lease thread would first need one when it polls for the map, which is under overload.
  void reserve_lease_channel() override {
    for (std::uint32_t device = 0; device < device_count_; ++device)
      release(acquire(get_list_index(DeviceId{device}, shard::Lane::lease)));
  }
  // Only renewals slow down under overload. Pausing calls too halved the throughput; see
  // journal/decisions/leases-on-overloaded-devices.md.
  [[nodiscard]] Duration get_renewal_cost() const override { return pacer_.get_renewal_cost(); }

 private:
  void record_wait(Duration duration) {
    if (is_lease_thread()) return pacer_.record_delay(duration);
    const int count = slow_wait_count_.load();
    const int next_count = duration < kMinSlowWait ? 0 : std::min(count + 1, kMaxSlowWaitCount);
    if (next_count != count) slow_wait_count_.store(next_count);
  }

  [[nodiscard]] bool has_ended(const Connection& connection) const {
    return connection.pipe.has_failed() || is_closed_.load();
  }

  // Removes the connections without pending calls. Returns whether any is left.
  bool poll_connections(ConnectionList& connections) {
    for (std::size_t index = connections.size(); index-- > 0;) {
      Connection& connection = *connections[index];
      connection.pipe.send_queued();
      while (connection.pending_count != 0) {
        const std::optional<Message> response = connection.pipe.receive_message();
        if (!response) break;
        const std::uint64_t position = response->tag - connection.first_tag;
        if (position >= connection.calls.size() || connection.calls[position] == nullptr) continue;
        --connection.pending_count;
        std::exchange(connection.calls[position], nullptr)->set_response(response->bytes);
      }
      if (connection.pending_count != 0 && !has_ended(connection)) continue;
      release(connection);
      connections[index] = connections.back();
      connections.pop_back();
    }
    return !connections.empty();
  }

  static void sleep_until_event(const ConnectionList& connections, Duration timeout) {
    boost::container::small_vector<pollfd, 16> requests;
    // The thread of an old read section or of a rollback. A lease's pipe has precedence anyway.
    const bool is_boosted = !is_lease_thread() && !get_time_sharing_policy(get_current_thread_id());
    for (Connection* const connection : connections) {
      connection->pipe.set_boosted(is_boosted);
      requests.push_back({connection->pipe.get_descriptor(), POLLIN});
      if (!connection->pipe.stop_polling()) timeout = {};
    }
    const timespec limit{timeout / 1s, (timeout % 1s).count()};
    ::ppoll(requests.data(), requests.size(), &limit, nullptr);
    for (std::size_t index = 0; index < connections.size(); ++index) {
      connections[index]->pipe.start_polling();
      if (requests[index].revents != 0) connections[index]->pipe.handle_socket_event();
    }
  }

  Connection& acquire(std::size_t list_index) {
    std::unique_lock lock(mutex_);
    if (list_index >= idle_lists_.size()) idle_lists_.resize(list_index + 1);
    if (std::vector<Connection*>& list = idle_lists_[list_index]; !list.empty()) {
      Connection& connection = *list.back();
      list.pop_back();
      connection.thread_id = get_thread_id();
      return connection;
    }
    // A poll for the map shares the pipe of the thread's pending renewal.
    if (is_lease_thread()) {
      for (Connection& connection : connections_) {
        if (connection.list_index == list_index && connection.thread_id == get_thread_id())
          return connection;
      }
    }
    lock.unlock();
    const DeviceId device{static_cast<std::uint32_t>(list_index / kRingBytes.size())};
    std::list<Connection> node;
    Connection& connection = node.emplace_back(files_.get_socket_path(device), list_index);
    connection.thread_id = get_thread_id();
    lock.lock();
    connections_.splice(connections_.end(), node);
    return connection;
  }

  // Fails the pending calls, of which only a connection that has ended has any.
  void release(Connection& connection) {
    for (Call* const call : connection.calls) {
      if (call != nullptr) call->set_failed();
    }
    connection.first_tag += connection.calls.size();
    connection.calls.clear();
    // It is destroyed after the mutex is released.
    std::list<Connection> node;
    const std::scoped_lock lock(mutex_);
    connection.thread_id = 0;
    if (!has_ended(connection)) return idle_lists_[connection.list_index].push_back(&connection);
    node.splice(node.end(), connections_, std::ranges::find_if(connections_, [&](auto& other) {
                  return &other == &connection;
                }));
  }

  const DeviceFiles files_;
  const std::uint32_t device_count_;
  const Duration spin_duration_;
  Pacer pacer_{get_system_runtime(), 1};
  std::atomic<int> slow_wait_count_{0};
  std::atomic<bool> is_closed_{false};
  Mutex mutex_;
  std::list<Connection> connections_;
  // By device, and then by lane.
  std::vector<std::vector<Connection*>> idle_lists_;
};

}  // namespace

Result<std::shared_ptr<Fabric>> open_device_fabric(const DeviceFiles& files,
                                                   std::uint32_t device_count) {
  return shard::open_sharded_fabric(
      get_system_runtime(),
      [files, device_count, spin_duration = get_spin_duration(device_count)](std::uint64_t) {
        return std::make_unique<PipeChannel>(files, device_count, spin_duration);
      },
      device_count, 5s, [&](const ShardMap& map) { return create_replica_mapper(files, map); });
}

}  // namespace rackpool::local
