#include "services/pool_process/device_server.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <shared_mutex>
#include <thread>
#include <unordered_map>

#include "core/base/cores.h"
#include "core/base/errors.h"
#include "core/base/file_descriptor.h"
#include "core/fabric/shard/wire.h"
#include "core/fabric/transport/tcp/message_stream.h"

namespace rackpool::tcp {
namespace {

using namespace std::chrono_literals;

// No further request of a connection is read while more than this is waiting to be sent.
constexpr std::size_t kMaxUnsentResponseBytes = std::size_t{1} << 20;
// A head sends the records again that this limit drops.
constexpr std::size_t kMaxUnsentRecordBytes = std::size_t{64} << 20;
constexpr Duration kHandshakeTimeout = 10s;
constexpr Duration kReconnectInterval = 20ms;
constexpr int kStopCheckIntervalMs = 100;

struct DeviceConnection {
  template <typename Argument>
  DeviceConnection(std::uint64_t connection_id, asio::ssl::context& context, Argument&& argument)
      : id(connection_id),
        is_outgoing(!std::is_same_v<Argument, ProcessLocalDescriptor>),
        stream(context, std::forward<Argument>(argument)) {}

  const std::uint64_t id;
  const bool is_outgoing;
  const TimePoint start_time = get_system_runtime().get_time();
  // Guards `stream`. A replica's lock may be held while it is taken, and never the reverse. Only
  // the connection's own event loop receives, so a message stays valid without it.
  std::mutex mutex;
  MessageStream stream;
  // Of the latest request of the lease lane. For the connection's own event loop.
  Incarnation lease_issuer = Incarnation::none;
};

class ScratchBuffer final : public shard::ResponseBuffer {
 public:
  MutableBytes reserve(std::size_t size) override {
    return space_ = queue_.reserve(size).first(size);
  }
  [[nodiscard]] Bytes get_bytes(std::size_t size) const { return space_.first(size); }

 private:
  ByteQueue queue_;
  MutableBytes space_;
};

// Closes the connection of a machine that has fallen silent.
void enable_keepalive(int socket) {
  for (const auto& [level, name, value] :
       {std::array{SOL_SOCKET, SO_KEEPALIVE, 1}, std::array<int, 3>{IPPROTO_TCP, TCP_KEEPIDLE, 60},
        std::array<int, 3>{IPPROTO_TCP, TCP_KEEPINTVL, 1}}) {
    setsockopt(socket, level, name, &value, sizeof value);
  }
}

class EpollDeviceServer final : public DeviceServer, private shard::DeviceTransport {
 public:
  explicit EpollDeviceServer(DeviceServerOptions options)
      : options_(std::move(options)), peer_ids_(options_.device_addresses.size()) {}

  ~EpollDeviceServer() override {
    for (std::jthread& thread : threads_) thread.request_stop();
    threads_.clear();
    owned_shards_.reset();
  }

  Status start_listening() {
    RACKPOOL_ASSIGN(server_context,
                    create_tls_context(options_.credentials_directory, TlsRole::pool_process));
    RACKPOOL_ASSIGN(client_context,
                    create_tls_context(options_.credentials_directory, TlsRole::node));
    server_context_ = std::move(server_context);
    client_context_ = std::move(client_context);
    RACKPOOL_ASSIGN(endpoint, resolve_endpoint(options_.listen_address));
    listener_ = FileDescriptor(
        ::socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
    const int is_enabled = 1;
    if (!listener_ ||
        setsockopt(listener_.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled) !=
            0 ||
        ::bind(listener_.get(), endpoint.data(), endpoint.size()) != 0 ||
        ::listen(listener_.get(), SOMAXCONN) != 0) {
      return make_system_error(concatenate("cannot listen on ", endpoint));
    }
    loops_.resize(options_.thread_count != 0 ? options_.thread_count : get_core_count());
    for (FileDescriptor& loop : loops_) {
      loop = FileDescriptor(::epoll_create1(EPOLL_CLOEXEC));
      if (!loop) return make_system_error("cannot create an event loop");
    }
    for (const FileDescriptor& loop : loops_)
      start_thread("device-server", [this, &loop] { run_events(loop); });
    start_thread("device-accept", [this] { accept_connection(); });
    start_thread("device-tick", [this] { run_tick(); });
    for (std::size_t peer = 0; peer < peer_ids_.size(); ++peer) {
      if (peer != to_integer(options_.device))
        start_thread("device-connect", [this, peer] { maintain_peer_connection(peer); });
    }
    return {};
  }

  shard::ShardServer& start_shards(const ShardMap& map) override {
    owned_shards_ = std::make_unique<shard::ShardServer>(options_.device, map,
                                                         static_cast<DeviceTransport&>(*this));
    shards_.store(owned_shards_.get());
    return *owned_shards_;
  }

  // A connection that has lost a message must fail, so that its client repeats the request.
  void set_cut(bool drops_incoming, bool drops_outgoing) override {
    const bool was_cut = drops_incoming_.exchange(drops_incoming);
    if (!drops_outgoing_.exchange(drops_outgoing) && !was_cut) return;
    for (const auto& connection : list_connections()) close_connection(*connection);
  }

 private:
  template <typename Step>
  void start_thread(const char* name, Step run_step) {
    threads_.emplace_back([run_step](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) run_step();
    });
    pthread_setname_np(threads_.back().native_handle(), name);
  }

  [[nodiscard]] int get_loop(const DeviceConnection& connection) const {
    return loops_[connection.id % loops_.size()].get();
  }

  // The events are edge-triggered, so a thread that leaves bytes unsent need not wake the loop.
  template <typename Argument>
  std::uint64_t add_connection(asio::ssl::context& context, Argument argument) {
    const auto connection =
        std::make_shared<DeviceConnection>(++last_id_, context, std::move(argument));
    const std::scoped_lock lock(connections_mutex_);
    epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLET, .data = {.u64 = connection->id}};
    if (!connection->stream.has_failed() &&
        ::epoll_ctl(get_loop(*connection), EPOLL_CTL_ADD, connection->stream.get_descriptor(),
                    &event) == 0) {
      connections_.emplace(connection->id, connection);
    }
    return connection->id;
  }

  std::shared_ptr<DeviceConnection> find_connection(std::uint64_t id) {
    const std::shared_lock lock(connections_mutex_);
    const auto found = connections_.find(id);
    return found == connections_.end() ? nullptr : found->second;
  }

  std::vector<std::shared_ptr<DeviceConnection>> list_connections() {
    const std::shared_lock lock(connections_mutex_);
    std::vector<std::shared_ptr<DeviceConnection>> connections;
    connections.reserve(connections_.size());
    for (const auto& [id, connection] : connections_) connections.push_back(connection);
    return connections;
  }

  // The caller holds a reference to `connection`.
  void close_connection(DeviceConnection& connection) {
    ::epoll_ctl(get_loop(connection), EPOLL_CTL_DEL, connection.stream.get_descriptor(), nullptr);
    const std::scoped_lock lock(connections_mutex_);
    connections_.erase(connection.id);
  }

  void accept_connection() {
    pollfd request{.fd = listener_.get(), .events = POLLIN};
    if (::poll(&request, 1, kStopCheckIntervalMs) <= 0) return;
    ProcessLocalDescriptor socket = ProcessLocalDescriptor::create(
        [&] { return ::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK); });
    if (!socket) return std::this_thread::sleep_for(kReconnectInterval);
    enable_keepalive(socket.get());
    add_connection(*server_context_, std::move(socket));
  }

  // Each peer has a thread, because the resolution of its name may block.
  void maintain_peer_connection(std::size_t peer) {
    if (const auto connection = find_connection(peer_ids_[peer].load())) {
      std::unique_lock lock(connection->mutex);
      const TimePoint now = get_system_runtime().get_time();
      const bool is_stalled = connection->stream.is_established()
                                  ? connection->stream.is_stalled(now)
                                  : now - connection->start_time > MessageStream::kStallTimeout / 2;
      lock.unlock();
      if (is_stalled) close_connection(*connection);
    } else {
      peer_ids_[peer].store(
          add_connection(*client_context_, resolve_endpoint(options_.device_addresses[peer])));
    }
    std::this_thread::sleep_for(kReconnectInterval);
  }

  void run_tick() {
    std::this_thread::sleep_for(shard::ShardServer::kTickInterval);
    if (shard::ShardServer* const shards = shards_.load()) shards->handle_tick();
    const TimePoint now = get_system_runtime().get_time();
    if (now < next_handshake_check_time_) return;
    next_handshake_check_time_ = now + kHandshakeTimeout;
    for (const auto& connection : list_connections()) {
      std::unique_lock lock(connection->mutex);
      const bool is_established = connection->stream.is_established();
      lock.unlock();
      if (!is_established && now - connection->start_time > kHandshakeTimeout)
        close_connection(*connection);
    }
  }

  void run_events(const FileDescriptor& loop) {
    thread_local ScratchBuffer buffer;
    std::array<epoll_event, 64> events{};
    const int count = ::epoll_wait(loop.get(), events.data(), events.size(), kStopCheckIntervalMs);
    for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
      if (const auto connection = find_connection(event.data.u64))
        serve_connection(*connection, buffer);
    }
  }

  void serve_connection(DeviceConnection& connection, ScratchBuffer& buffer) {
    MessageStream& stream = connection.stream;
    std::unique_lock lock(connection.mutex);
    while (true) {
      if (!connection.is_outgoing && stream.get_unsent_bytes() > kMaxUnsentResponseBytes) {
        stream.send_queued();
        if (stream.get_unsent_bytes() > kMaxUnsentResponseBytes) break;
      }
      const std::optional<Message> message = stream.receive_message();
      if (!message) {
        stream.send_queued();
        break;
      }
      lock.unlock();
      const std::optional<Bytes> response = handle_message(connection, *message, buffer);
      lock.lock();
      if (response && !drops_outgoing_.load())
        stream.queue_message(message->header.kind, message->header.tag, *response);
    }
    if (!stream.has_failed()) return;
    const bool has_node_ended = stream.has_peer_closed() && !drops_incoming_.load() &&
                                connection.lease_issuer != Incarnation::none;
    lock.unlock();
    if (has_node_ended) shards_.load()->detach_port(connection.lease_issuer);
    close_connection(connection);
  }

  // Returns the response, unless there is none yet.
  std::optional<Bytes> handle_message(DeviceConnection& connection, const Message& message,
                                      ScratchBuffer& buffer) {
    const auto copy_response = [&](Bytes response) {
      std::ranges::copy(response, buffer.reserve(response.size()).begin());
      return buffer.get_bytes(response.size());
    };
    shard::ShardServer* const shards = shards_.load();
    if (drops_incoming_.load()) return std::nullopt;
    if (connection.is_outgoing) {
      if (shards != nullptr) shards->handle_peer_response(message.bytes);
      return std::nullopt;
    }
    if (message.header.kind == MessageKind::control)
      return copy_response(options_.handle_control(message.bytes));
    if (shards == nullptr) {
      return copy_response(
          shard::get_value_bytes(shard::ResponseHeader{shard::ResponseStatus::wrong_term}));
    }
    const auto header = shard::WireReader(message.bytes).read_value<shard::RequestHeader>();
    if (message.header.kind == MessageKind::lease && header.issuer != Incarnation::none &&
        header.pool_id == shards->get_map()->geometry.pool_id) {
      connection.lease_issuer = header.issuer;
    }
    const std::optional<std::size_t> size =
        shards->handle_request(message.bytes, {connection.id, message.header.tag}, buffer);
    return size ? std::optional(buffer.get_bytes(*size)) : std::nullopt;
  }

  void send_message(std::uint64_t connection_id, std::uint64_t tag, Bytes bytes) {
    const auto connection = find_connection(connection_id);
    if (!connection || drops_outgoing_.load()) return;
    const std::lock_guard lock(connection->mutex);
    if (connection->is_outgoing && connection->stream.get_unsent_bytes() > kMaxUnsentRecordBytes)
      return;
    connection->stream.queue_message(MessageKind::shard, tag, bytes);
    connection->stream.send_queued();
  }

  void send_response(const shard::ReplyAddress& address, Bytes response) override {
    send_message(address.connection, address.tag, response);
  }

  void send_peer_request(DeviceId device, ShardId /*shard*/, Bytes request) override {
    send_message(peer_ids_.at(to_integer(device)).load(), 0, request);
  }

  const DeviceServerOptions options_;
  std::unique_ptr<asio::ssl::context> server_context_;
  std::unique_ptr<asio::ssl::context> client_context_;
  FileDescriptor listener_;
  std::vector<FileDescriptor> loops_;
  std::shared_mutex connections_mutex_;
  std::unordered_map<std::uint64_t, std::shared_ptr<DeviceConnection>> connections_;
  std::atomic<std::uint64_t> last_id_{0};
  // Of the connection to each other device.
  std::vector<std::atomic<std::uint64_t>> peer_ids_;
  std::unique_ptr<shard::ShardServer> owned_shards_;
  std::atomic<shard::ShardServer*> shards_{nullptr};
  std::atomic<bool> drops_incoming_{false};
  std::atomic<bool> drops_outgoing_{false};
  TimePoint next_handshake_check_time_;
  std::vector<std::jthread> threads_;
};

}  // namespace

Result<std::unique_ptr<DeviceServer>> DeviceServer::start(DeviceServerOptions options) {
  auto server = std::make_unique<EpollDeviceServer>(std::move(options));
  RACKPOOL_TRY(server->start_listening());
  return server;
}

}  // namespace rackpool::tcp
