#include "services/pool_process/device_server.h"

#include <sys/socket.h>

#include <thread>

#include "core/base/cores.h"
#include "core/base/errors.h"
#include "core/fabric/shard/wire.h"
#include "core/fabric/transport/spin_policy.h"
#include "core/pool/executor_clock_setup.h"
#include "services/pool_process/device_connections.h"
#include "services/pool_process/scratch_buffer.h"

namespace rackpool::tcp {
namespace {

using namespace std::chrono_literals;

// No further request of a connection is read while more than this is waiting to be sent.
constexpr std::size_t kMaxUnsentResponseBytes = std::size_t{1} << 20;
// Responses leave at this size, while the processor's cache holds them.
constexpr std::size_t kSendThresholdBytes = std::size_t{128} << 10;
// A head sends the records again that this limit drops.
constexpr std::size_t kMaxUnsentRecordBytes = std::size_t{64} << 20;
constexpr Duration kReconnectInterval = 20ms;
constexpr int kStopCheckIntervalMs = 100;
// A device with more connections does not poll. Its loops would never be idle for long enough to
// stop, and at their priority a yield leaves the core to no node of the same machine.
constexpr std::size_t kMaxPollingConnectionCount = 768;

// Heartbeats and leases each have a loop, so that they wait for no other request. The loops of
// words come next, then those of pages, and then those that compute handshakes.
constexpr std::size_t kControlLoop = 0;
constexpr std::size_t kLeaseLoop = 1;
constexpr std::size_t kFirstDataLoop = 2;

using ConnectionPointer = ConnectionTable::Pointer;

struct LoopState {
  SpinPolicy spin_policy{300us};
  std::vector<ConnectionPointer> ready_connections;
  ScratchBuffer buffer;
  // Those on which this thread has queued messages since it last waited.
  std::vector<ConnectionPointer> unflushed_connections;
};

// Null outside the event loops.
thread_local LoopState* current_loop = nullptr;

class EpollDeviceServer final : public DeviceServer, private shard::DeviceTransport {
 public:
  explicit EpollDeviceServer(DeviceServerOptions options)
      : options_(std::move(options)),
        data_loop_count_(options_.thread_count != 0 ? options_.thread_count : get_core_count()),
        handshake_loop_count_((data_loop_count_ + 1) / 2),
        peer_ids_(kMaxDeviceCount) {}

  ~EpollDeviceServer() override {
    for (std::jthread& thread : threads_) thread.request_stop();
    threads_.clear();
    if (options_.pipes != nullptr) options_.pipes->stop_serving();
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
    // Formatting an endpoint clears errno.
    const std::string operation = concatenate("cannot listen on ", endpoint);
    listener_ = FileDescriptor(
        ::socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
    const int is_enabled = 1;
    if (!listener_ ||
        setsockopt(listener_.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled) !=
            0 ||
        ::bind(listener_.get(), endpoint.data(), endpoint.size()) != 0 ||
        ::listen(listener_.get(), SOMAXCONN) != 0) {
      return make_system_error(operation);
    }
    const std::size_t loop_count = get_first_handshake_loop() + handshake_loop_count_;
    RACKPOOL_TRY(connections_.create_loops(loop_count));
    for (std::size_t index = 0; index < loop_count; ++index) {
      start_thread("device-server",
                   [this, index, state = LoopState()]() mutable { run_loop_round(index, state); });
    }
    // A renewal that waited for a time slice would make the nodes pace their calls. Without
    // CAP_SYS_NICE or RLIMIT_RTPRIO, the thread keeps its priority.
    const sched_param parameters{.sched_priority = static_cast<int>(ThreadPriority::lease)};
    pthread_setschedparam(threads_[kLeaseLoop].native_handle(), SCHED_RR, &parameters);
    start_thread("device-accept", [this] { accept_connection(); });
    start_thread("device-tick", [this] { run_tick(); });
    return {};
  }

  void set_peer_addresses(const std::vector<std::string>& addresses) override {
    const std::lock_guard lock(peer_mutex_);
    for (std::size_t peer = peer_addresses_.size(); peer < addresses.size(); ++peer) {
      if (peer != to_integer(options_.device))
        start_thread("device-connect", [this, peer] { maintain_peer_connections(peer); });
    }
    peer_addresses_.resize(std::max(peer_addresses_.size(), addresses.size()));
    std::ranges::copy(addresses, peer_addresses_.begin());
  }

  shard::ShardServer& start_shards(const ShardMap& map) override {
    owned_shards_ = std::make_unique<shard::ShardServer>(
        options_.device, map, static_cast<DeviceTransport&>(*this),
        create_executor_clock(get_system_runtime(), map.geometry));
    shards_.store(owned_shards_.get());
    if (options_.pipes != nullptr) options_.pipes->set_shards(*owned_shards_);
    return *owned_shards_;
  }

  // A connection that has lost a message must fail, so that its client repeats the request.
  void set_cut(bool drops_incoming, bool drops_outgoing) override {
    if (options_.pipes != nullptr) options_.pipes->set_cut(drops_incoming, drops_outgoing);
    const bool was_cut = drops_incoming_.exchange(drops_incoming);
    if (!drops_outgoing_.exchange(drops_outgoing) && !was_cut) return;
    for (const auto& connection : connections_.list_connections())
      connections_.remove_connection(connection);
  }

 private:
  template <typename Step>
  void start_thread(const char* name, Step run_step) {
    threads_.emplace_back(
        [run_step = std::move(run_step)](const std::stop_token& stop_token) mutable {
          while (!stop_token.stop_requested()) run_step();
        });
    pthread_setname_np(threads_.back().native_handle(), name);
  }

  [[nodiscard]] std::size_t get_first_handshake_loop() const {
    return kFirstDataLoop + 2 * data_loop_count_;
  }

  [[nodiscard]] std::size_t select_loop(MessageKind kind) {
    if (kind == MessageKind::control) return kControlLoop;
    if (kind == MessageKind::lease) return kLeaseLoop;
    const std::size_t group = kind == MessageKind::pages ? 1 : 0;
    return kFirstDataLoop + group * data_loop_count_ +
           data_connection_counts_[group]++ % data_loop_count_;
  }

  void run_loop_round(std::size_t index, LoopState& state) {
    std::vector<ConnectionPointer>& ready = state.ready_connections;
    const auto block = [&] { connections_.wait_for_events(index, ready, kStopCheckIntervalMs); };
    if (index >= kFirstDataLoop && index < kFirstDataLoop + data_loop_count_ &&
        connections_.get_count() <= kMaxPollingConnectionCount) {
      state.spin_policy.wait([&] { return connections_.wait_for_events(index, ready, 0); }, block);
    } else {
      block();
    }
    if (index < get_first_handshake_loop()) return serve_connections(ready, state);
    for (const ConnectionPointer& connection : ready) assign_connection(connection);
  }

  void accept_connection() {
    pollfd request{.fd = listener_.get(), .events = POLLIN};
    if (::poll(&request, 1, kStopCheckIntervalMs) <= 0) return;
    ProcessLocalDescriptor socket = ProcessLocalDescriptor::create(
        [&] { return ::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK); });
    if (!socket) return std::this_thread::sleep_for(kReconnectInterval);
    const std::size_t loop_index =
        get_first_handshake_loop() + socket.get() % handshake_loop_count_;
    connections_.add_connection(
        std::make_shared<ServedConnection>(*server_context_, std::move(socket)), loop_index);
  }

  // The kind of its first message selects a connection's loop.
  void assign_connection(const ConnectionPointer& connection) {
    std::unique_lock lock(connection->mutex);
    connection->stream.send_queued();
    const std::optional<MessageKind> kind = connection->stream.peek_kind();
    const bool has_failed = connection->stream.has_failed();
    lock.unlock();
    if (kind) return connections_.move_connection(*connection, select_loop(*kind));
    if (has_failed) connections_.remove_connection(connection);
  }

  // Each peer has a thread, because the resolution of its name may block.
  void maintain_peer_connections(std::size_t peer) {
    std::unique_lock lock(peer_mutex_);
    const std::string address = peer_addresses_[peer];
    lock.unlock();
    if (address.empty()) return std::this_thread::sleep_for(kReconnectInterval);
    for (const MessageKind kind : {MessageKind::lease, MessageKind::shard}) {
      std::atomic<std::uint64_t>& id = peer_ids_[peer][kind == MessageKind::lease ? 1 : 0];
      if (const ConnectionPointer connection = connections_.find_connection(id.load())) {
        remove_if_stalled(connection);
        continue;
      }
      id.store(connections_.add_connection(
          std::make_shared<ServedConnection>(*client_context_, resolve_endpoint(address)),
          select_loop(kind)));
    }
    std::this_thread::sleep_for(kReconnectInterval);
  }

  void remove_if_stalled(const ConnectionPointer& connection) {
    std::unique_lock lock(connection->mutex);
    const bool is_stalled = connection->stream.is_stalled(get_system_runtime().get_time());
    lock.unlock();
    if (is_stalled) connections_.remove_connection(connection);
  }

  void run_tick() {
    std::this_thread::sleep_for(shard::ShardServer::kTickInterval);
    if (shard::ShardServer* const shards = shards_.load()) shards->handle_tick();
    const TimePoint now = get_system_runtime().get_time();
    if (now < next_handshake_check_time_) return;
    next_handshake_check_time_ = now + MessageStream::kHandshakeTimeout;
    for (const auto& connection : connections_.list_connections()) remove_if_stalled(connection);
  }

  // The records and responses of one round leave together, and outside the replicas' locks.
  void serve_connections(const std::vector<ConnectionPointer>& ready, LoopState& state) {
    current_loop = &state;
    for (const ConnectionPointer& connection : ready) {
      if (!serve_connection(*connection, state.buffer)) connections_.remove_connection(connection);
    }
    for (const ConnectionPointer& connection : state.unflushed_connections) {
      const std::lock_guard lock(connection->mutex);
      connection->stream.send_queued();
    }
    state.unflushed_connections.clear();
  }

  // Returns false if the connection has ended.
  bool serve_connection(ServedConnection& connection, ScratchBuffer& buffer) {
    MessageStream& stream = connection.stream;
    std::unique_lock lock(connection.mutex);
    while (true) {
      if (!connection.is_outgoing && stream.get_unsent_bytes() > kSendThresholdBytes) {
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
    if (!stream.has_failed()) return true;
    const bool has_node_ended = stream.has_peer_closed() && !drops_incoming_.load() &&
                                connection.lease_issuer != Incarnation::none;
    lock.unlock();
    if (has_node_ended) shards_.load()->detach_port(connection.lease_issuer);
    return false;
  }

  // Returns the response, unless there is none yet.
  std::optional<Bytes> handle_message(ServedConnection& connection, const Message& message,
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

  void send_message(std::uint64_t connection_id, MessageKind kind, std::uint64_t tag, Bytes bytes) {
    const ConnectionPointer connection = connections_.find_connection(connection_id);
    if (!connection || drops_outgoing_.load()) return;
    const std::lock_guard lock(connection->mutex);
    if (connection->is_outgoing && connection->stream.get_unsent_bytes() > kMaxUnsentRecordBytes)
      return;
    connection->stream.queue_message(kind, tag, bytes);
    if (current_loop == nullptr) return connection->stream.send_queued();
    if (std::ranges::count(current_loop->unflushed_connections, connection) == 0)
      current_loop->unflushed_connections.push_back(connection);
  }

  void send_response(const shard::ReplyAddress& address, Bytes response) override {
    if ((address.connection & local::PipeServer::kConnectionBit) != 0)
      return options_.pipes->send_response(address, response);
    send_message(address.connection, MessageKind::shard, address.tag, response);
  }

  LineArrival measure_arrival(const shard::ReplyAddress& address) override {
    if ((address.connection & local::PipeServer::kConnectionBit) != 0) return {.is_local = true};
    const ConnectionPointer connection = connections_.find_connection(address.connection);
    return {connection ? measure_min_silence(connection->stream.get_descriptor()) : Duration{}};
  }

  // The root holds the leases.
  void send_peer_request(DeviceId device, ShardId shard, Bytes request) override {
    if (options_.pipes != nullptr) return options_.pipes->send_peer_request(device, shard, request);
    const bool is_root = shard == kRootShard;
    send_message(peer_ids_.at(to_integer(device))[is_root ? 1 : 0].load(),
                 is_root ? MessageKind::lease : MessageKind::shard, 0, request);
  }

  const DeviceServerOptions options_;
  const std::size_t data_loop_count_;
  const std::size_t handshake_loop_count_;
  std::unique_ptr<asio::ssl::context> server_context_;
  std::unique_ptr<asio::ssl::context> client_context_;
  FileDescriptor listener_;
  ConnectionTable connections_;
  // Of words, and of pages.
  std::array<std::atomic<std::size_t>, 2> data_connection_counts_{};
  // Guards `peer_addresses_`, and additions to `threads_`.
  std::mutex peer_mutex_;
  std::vector<std::string> peer_addresses_;
  // For each other device, the connection of the other shards and that of the root.
  std::vector<std::array<std::atomic<std::uint64_t>, 2>> peer_ids_;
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
