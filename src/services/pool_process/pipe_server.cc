#include "services/pool_process/pipe_server.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <boost/unordered/unordered_map.hpp>
#include <deque>
#include <thread>

#include "core/base/file_descriptor.h"
#include "core/fabric/shard/wire.h"
#include "core/fabric/transport/local/pipe.h"
#include "services/pool_process/scratch_buffer.h"

namespace rackpool::local {
namespace {

using namespace std::chrono_literals;

// No further request of a connection is read while more than this is waiting to be sent.
constexpr std::size_t kMaxUnsentResponseBytes = std::size_t{1} << 20;
// A head sends the records again that this limit drops.
constexpr std::size_t kMaxUnsentRecordBytes = std::size_t{64} << 20;
// Of one connection in one round.
constexpr std::size_t kMaxServedBytes = 64 << 10;
// A round ends with the bulk connection that reaches this, and each request counts as at least
// kMinRequestBytes. So a single lease waits for 16 small requests, however many nodes send them.
constexpr std::size_t kMaxBulkBytes = 64 << 10;
constexpr std::size_t kMinRequestBytes = 4 << 10;
// That limit rises by this multiple of the round's urgent requests and accepted connections.
// Otherwise rejoins starve the read sections, whose expiry causes further rejoins.
constexpr std::size_t kBulkWeight = 2;
// Bulk connections without a boost keep 1 / kMinBulkShareDivisor of that limit.
constexpr std::size_t kMinBulkShareDivisor = 4;
// The root's records have a pipe of their own, so that no lease waits behind the other shards'.
constexpr std::size_t kRootPeerRingBytes = Pipe::kMaxRingBytes / 2;
constexpr Duration kReconnectInterval = 20ms;
// While the thread polls rings: how often it checks the sockets, and for how long it polls a ring
// that stays empty.
constexpr Duration kSocketCheckInterval = 4us;
constexpr Duration kMaxIdleDuration = 4ms;

// The ids of epoll events that belong to no connection.
constexpr std::uint64_t kListenerId = 0;
constexpr std::uint64_t kInboxId = 1;

// The stream of one peer's records: the root's, or those of the other shards.
struct PeerLane {
  DeviceId device;
  bool is_root;
};

struct Connection {
  template <typename... Arguments>
  explicit Connection(Arguments&&... arguments) : pipe(std::forward<Arguments>(arguments)...) {}

  // Whether it is a node's, and not of the lease lane.
  [[nodiscard]] bool is_bulk() const {
    return pipe.get_ring_bytes() > Pipe::kMinRingBytes &&
           pipe.get_ring_bytes() < kRootPeerRingBytes;
  }

  Pipe pipe;
  std::uint64_t id = 0;
  // Set if this device has connected, and so receives responses.
  std::optional<PeerLane> peer;
  // Of the lease lane's latest request that had one.
  Incarnation lease_issuer = Incarnation::none;
  bool is_polled = false;
  // Whether its latest turn found no message, and no event has followed.
  bool is_drained = false;
  bool is_unsent = false;
  TimePoint last_use_time;
};

// A message that another thread sends. It is a request if it has a peer.
struct InboxMessage {
  std::optional<PeerLane> peer;
  shard::ReplyAddress address;
  std::vector<std::byte> bytes;
};

thread_local const PipeServer* current_server = nullptr;

class PollingServer final : public PipeServer {
 public:
  PollingServer(DeviceFiles files, ProcessLocalDescriptor listener)
      : files_(std::move(files)), listener_(std::move(listener)) {}
  ~PollingServer() override { PollingServer::stop_serving(); }

  Status start_thread() {
    if (!add_to_epoll(listener_.get(), kListenerId, EPOLLET) ||
        !add_to_epoll(inbox_event_.get(), kInboxId, EPOLLET))
      return make_system_error("cannot wait for pipes");
    thread_ = std::jthread([this](const std::stop_token& stop_token) {
      current_server = this;
      while (!stop_token.stop_requested()) {
        // The round may have consumed the edge-triggered event of `stop_serving`.
        if (run_round() || stop_token.stop_requested()) continue;
        now_ < spin_end_time_ ? __builtin_ia32_pause() : sleep_until_event();
      }
    });
    pthread_setname_np(thread_.native_handle(), "device-pipes");
    return {};
  }

  void set_shards(shard::ShardServer& shards) override {
    pool_id_ = shards.get_map()->geometry.pool_id;
    spin_duration_ = get_spin_duration(shards.get_map()->device_count);
    shards_.store(&shards);
  }

  void stop_serving() override {
    thread_.request_stop();
    ::eventfd_write(inbox_event_.get(), 1);
    thread_ = {};
  }

  // A connection that has lost a message must fail, so that its client repeats the request.
  void set_cut(bool drops_incoming, bool drops_outgoing) override {
    const bool was_cut = drops_incoming_.exchange(drops_incoming);
    if (drops_outgoing_.exchange(drops_outgoing) || was_cut) must_close_all_.store(true);
    ::eventfd_write(inbox_event_.get(), 1);
  }

  void send_response(const shard::ReplyAddress& address, Bytes response) override {
    send_message(std::nullopt, address, response);
  }
  void send_peer_request(DeviceId device, ShardId shard, Bytes request) override {
    send_message(PeerLane{device, shard == kRootShard}, {}, request);
  }

 private:
  bool add_to_epoll(int descriptor, std::uint64_t id, std::uint32_t flags = 0) {
    epoll_event event{.events = EPOLLIN | flags, .data = {.u64 = id}};
    return ::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) == 0;
  }

  // The inbox goes first, which keeps each stream's records in order.
  void send_message(std::optional<PeerLane> peer, const shard::ReplyAddress& address, Bytes bytes) {
    if (current_server == this) {
      queue_inbox_messages();
      return queue_message(peer, address, bytes);
    }
    const std::lock_guard lock(inbox_mutex_);
    inbox_.push_back({peer, address, {bytes.begin(), bytes.end()}});
    if (!has_inbox_messages_.exchange(true)) ::eventfd_write(inbox_event_.get(), 1);
  }

  void queue_inbox_messages() {
    if (!has_inbox_messages_.load()) return;
    std::unique_lock lock(inbox_mutex_);
    const std::vector<InboxMessage> messages = std::exchange(inbox_, {});
    has_inbox_messages_.store(false);
    lock.unlock();
    for (const auto& [peer, address, bytes] : messages) queue_message(peer, address, bytes);
  }

  void queue_message(std::optional<PeerLane> peer, const shard::ReplyAddress& address,
                     Bytes bytes) {
    Connection* const connection = peer ? connect_peer(*peer) : find_connection(address.connection);
    if (connection == nullptr || drops_outgoing_.load() ||
        (peer && connection->pipe.get_unsent_bytes() > kMaxUnsentRecordBytes)) {
      return;
    }
    connection->pipe.queue_message(address.tag, bytes);
    mark_used(*connection);
    if (!std::exchange(connection->is_unsent, true)) unsent_.push_back(connection);
  }

  Connection* find_connection(std::uint64_t id) {
    const auto found = connections_.find(id);
    return found != connections_.end() ? found->second.get() : nullptr;
  }

  Connection* add_connection(std::unique_ptr<Connection> connection) {
    const std::uint64_t id = connection->id = ++last_id_;
    if (connection->pipe.has_failed() || !add_to_epoll(connection->pipe.get_descriptor(), id))
      return nullptr;
    return (connections_[id] = std::move(connection)).get();
  }

  std::pair<Connection*, TimePoint>& get_peer_state(PeerLane peer) {
    return peers_.at(to_integer(peer.device))[peer.is_root ? 1 : 0];
  }

  Connection* connect_peer(PeerLane peer) {
    auto& [connection, next_attempt_time] = get_peer_state(peer);
    if (connection != nullptr || now_ < next_attempt_time) return connection;
    next_attempt_time = now_ + kReconnectInterval;
    connection = add_connection(
        std::make_unique<Connection>(files_.get_socket_path(peer.device),
                                     peer.is_root ? kRootPeerRingBytes : Pipe::kMaxRingBytes));
    if (connection != nullptr) connection->peer = peer;
    return connection;
  }

  // The caller removes it from the polled connections.
  void remove_connection(Connection& connection) {
    if (connection.peer) get_peer_state(*connection.peer).first = nullptr;
    std::erase(unsent_, &connection);
    connections_.erase(std::uint64_t{connection.id});
  }

  void mark_used(Connection& connection) {
    connection.last_use_time = now_;
    connection.is_drained = false;
    if (std::exchange(connection.is_polled, true)) return;
    connection.pipe.start_polling();
    enqueue_connection(connection);
  }

  void enqueue_connection(Connection& connection) {
    if (!connection.is_bulk()) return polled_urgent_.push_back(&connection);
    (connection.pipe.is_other_side_boosted() ? polled_boosted_ : polled_bulk_)
        .push_back(&connection);
  }

  std::array<std::deque<Connection*>*, 3> list_queues() {
    return {&polled_urgent_, &polled_boosted_, &polled_bulk_};
  }

  [[nodiscard]] static bool can_receive(const Connection& connection) {
    return connection.peer || connection.pipe.get_unsent_bytes() <= kMaxUnsentResponseBytes;
  }

  void stop_polling_unused_since(TimePoint time) {
    const auto try_stop_polling = [&](Connection* connection) {
      if (connection->last_use_time > time || !connection->is_drained) return false;
      connection->is_polled = !connection->pipe.stop_polling(can_receive(*connection));
      if (connection->is_polled) connection->pipe.start_polling();
      return !connection->is_polled;
    };
    for (auto* const polled : list_queues()) std::erase_if(*polled, try_stop_polling);
  }

  // After a failure, such as for lack of descriptors, the next connection tries again.
  void accept_connections() {
    const auto accept = [&] {
      return ::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK);
    };
    while (ProcessLocalDescriptor socket = ProcessLocalDescriptor::create(accept)) {
      add_connection(std::make_unique<Connection>(std::move(socket)));
      ++accepted_count_;
    }
  }

  void handle_socket_events(int timeout_ms) {
    // Otherwise a lease's event could queue behind those of bulk connections.
    events_.resize(std::max(events_.size(), connections_.size() + 2));
    const int count =
        ::epoll_wait(epoll_.get(), events_.data(), static_cast<int>(events_.size()), timeout_ms);
    now_ = std::chrono::steady_clock::now();
    next_socket_check_time_ = now_ + kSocketCheckInterval;
    for (const epoll_event& event : std::span(events_).first(std::max(count, 0))) {
      if (event.data.u64 == kListenerId) accept_connections();
      if (Connection* const connection = find_connection(event.data.u64)) {
        connection->pipe.handle_socket_event();
        if (connection->is_polled && connection->pipe.is_other_side_boosted() &&
            std::erase(polled_bulk_, connection) != 0) {
          polled_boosted_.push_back(connection);
        }
        mark_used(*connection);
      }
    }
    queue_inbox_messages();
    send_queued_messages();
    if (!must_close_all_.load() || !must_close_all_.exchange(false)) return;
    for (auto* const polled : list_queues()) polled->clear();
    while (!connections_.empty()) remove_connection(*connections_.begin()->second);
  }

  void send_queued_messages() {
    for (Connection* const connection : unsent_) {
      connection->pipe.send_queued();
      connection->is_unsent = false;
    }
    unsent_.clear();
  }

  void sleep_until_event() {
    stop_polling_unused_since(now_);
    const bool is_idle = polled_urgent_.empty() && polled_boosted_.empty() && polled_bulk_.empty();
    handle_socket_events(is_idle ? -1 : 0);
  }

  // Returns whether it has received a message. Further ones may then be in private memory.
  bool run_round() {
    now_ = std::chrono::steady_clock::now();
    if (now_ >= next_socket_check_time_) handle_socket_events(0);
    const std::size_t urgent_bytes = serve_connections(polled_urgent_, SIZE_MAX);
    const std::size_t accepted_bytes = std::exchange(accepted_count_, 0) * kMinRequestBytes;
    const std::size_t max_bytes = kMaxBulkBytes + kBulkWeight * (urgent_bytes + accepted_bytes);
    const std::size_t max_boosted_bytes = max_bytes - max_bytes / kMinBulkShareDivisor;
    std::size_t bulk_bytes = serve_connections(polled_boosted_, max_boosted_bytes);
    bulk_bytes +=
        serve_connections(polled_bulk_, max_bytes - std::min(bulk_bytes, max_boosted_bytes));
    if (now_ >= next_idle_check_time_) {
      stop_polling_unused_since(now_ - kMaxIdleDuration);
      next_idle_check_time_ = now_ + kMaxIdleDuration / 4;
    }
    return urgent_bytes + bulk_bytes != 0;
  }

  // Serves `polled` in rotation, each at most once, until `max_bytes` are served. Returns the
  // served bytes.
  std::size_t serve_connections(std::deque<Connection*>& polled, std::size_t max_bytes) {
    std::size_t served_bytes = 0;
    for (std::size_t count = polled.size(); count > 0 && served_bytes < max_bytes; --count) {
      Connection& connection = *polled.front();
      polled.pop_front();
      served_bytes += serve_connection(connection);
      if (!connection.pipe.has_failed()) {
        enqueue_connection(connection);
        continue;
      }
      const Incarnation issuer = connection.lease_issuer;
      remove_connection(connection);
      if (issuer != Incarnation::none && !drops_incoming_.load())
        shards_.load()->detach_port(issuer);
      send_queued_messages();
    }
    return served_bytes;
  }

  // Returns the size of the requests and responses, or 0 if there was none.
  std::size_t serve_connection(Connection& connection) {
    connection.pipe.send_queued();
    std::size_t served_bytes = 0;
    while (served_bytes < kMaxServedBytes && can_receive(connection)) {
      const std::optional<Message> message = connection.pipe.receive_message();
      if (!message) break;
      served_bytes += 1 + message->bytes.size();
      if (!drops_incoming_.load()) served_bytes += handle_message(connection, *message);
    }
    connection.is_drained = served_bytes == 0;
    if (connection.is_drained) return 0;
    connection.last_use_time = now_;
    send_queued_messages();
    return std::max(served_bytes, kMinRequestBytes);
  }

  // Returns the size of the immediate response.
  std::size_t handle_message(Connection& connection, const Message& message) {
    shard::ShardServer* const shards = shards_.load();
    if (connection.peer) {
      shards->handle_peer_response(message.bytes);
      return 0;
    }
    const shard::ReplyAddress address{connection.id, message.tag};
    if (shards == nullptr) {
      const shard::ResponseHeader refusal{shard::ResponseStatus::wrong_term};
      send_response(address, shard::get_value_bytes(refusal));
      return 0;
    }
    const auto header = shard::WireReader(message.bytes).read_value<shard::RequestHeader>();
    if (connection.pipe.get_ring_bytes() == Pipe::kMinRingBytes) {
      if (header.issuer != Incarnation::none && header.pool_id == pool_id_)
        connection.lease_issuer = header.issuer;
    } else if (header.shard != kRootShard || header.type != shard::RequestType::replicate) {
      // Leases alone, and their records, keep no device polling.
      spin_end_time_ = now_ + spin_duration_;
    }
    const std::optional<std::size_t> size = shards->handle_request(message.bytes, address, buffer_);
    if (size) send_response(address, buffer_.get_bytes(*size));
    return size.value_or(0);
  }

  const DeviceFiles files_;
  const ProcessLocalDescriptor listener_;
  const FileDescriptor epoll_{::epoll_create1(EPOLL_CLOEXEC)};
  const FileDescriptor inbox_event_{::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  // Both are set before `shards_`.
  std::uint64_t pool_id_ = 0;
  Duration spin_duration_{};
  std::atomic<shard::ShardServer*> shards_{nullptr};
  std::atomic<bool> drops_incoming_{false};
  std::atomic<bool> drops_outgoing_{false};
  std::atomic<bool> must_close_all_{false};
  std::mutex inbox_mutex_;
  std::vector<InboxMessage> inbox_;
  std::atomic<bool> has_inbox_messages_{false};

  // The rest belongs to `thread_`.
  boost::unordered_map<std::uint64_t, std::unique_ptr<Connection>> connections_;
  std::uint64_t last_id_ = kConnectionBit;
  // Each round serves all urgent connections, and then the bulk ones in rotation: first those
  // whose thread has a priority boost, since its section or rollback is close to a deadline.
  std::deque<Connection*> polled_urgent_;
  std::deque<Connection*> polled_boosted_;
  std::deque<Connection*> polled_bulk_;
  // Since the previous round.
  std::size_t accepted_count_ = 0;
  std::vector<epoll_event> events_;
  // Those with messages that are queued, but not published.
  std::vector<Connection*> unsent_;
  // By PeerLane: its connection or null, and the time of the next attempt to connect.
  std::array<std::array<std::pair<Connection*, TimePoint>, 2>, kMaxDeviceCount> peers_{};
  tcp::ScratchBuffer buffer_;
  TimePoint now_;
  TimePoint spin_end_time_;
  TimePoint next_socket_check_time_;
  TimePoint next_idle_check_time_;
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<PipeServer>> PipeServer::start(const DeviceFiles& files, DeviceId device) {
  RACKPOOL_ASSIGN(listener, listen_for_pipes(files.get_socket_path(device)));
  auto server = std::make_unique<PollingServer>(files, std::move(listener));
  RACKPOOL_TRY(server->start_thread());
  return server;
}

}  // namespace rackpool::local
