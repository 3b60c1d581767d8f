#include "fabric/tcp/tcp_link.h"

#include <algorithm>
#include <array>

namespace rackpool::tcp {
namespace {

constexpr std::size_t kMaxConnectionCount = 256;
constexpr std::size_t kMaxEagerConnectionCount = 8;
// Frames in flight on one connection. Either their requests or their responses total at most
// 64 KiB, which socket buffers hold, so the two sides never both block in a write.
constexpr std::size_t kPipelineDepth = 8;

// A codec describes one request type: `encode` appends an entry to the frame's table, `get_data`
// returns the bytes that follow the table, and `get_response` is where its response goes.
struct ExecuteCodec {
  using Entry = WordOperation;
  static constexpr FrameType kType = FrameType::execute;
  static WireOperation encode(const Entry& entry) {
    return {to_integer(entry.kind), entry.offset, entry.operand, entry.expected};
  }
  static Bytes get_data(const Entry& /*entry*/) { return {}; }
  static MutableBytes get_response(Entry& entry) {
    return std::as_writable_bytes(std::span(&entry.result, 1));
  }
};

struct ReadCodec {
  using Entry = const LineRead;
  static constexpr FrameType kType = FrameType::read_lines;
  static PoolRange encode(Entry& entry) { return {entry.offset, entry.bytes.size()}; }
  static Bytes get_data(Entry& /*entry*/) { return {}; }
  static MutableBytes get_response(Entry& entry) { return entry.bytes; }
};

struct WriteCodec {
  using Entry = const LineWrite;
  static constexpr FrameType kType = FrameType::write_lines;
  static PoolRange encode(Entry& entry) { return {entry.offset, entry.bytes.size()}; }
  static Bytes get_data(Entry& entry) { return entry.bytes; }
  static MutableBytes get_response(Entry& /*entry*/) { return {}; }
};

struct RevokeCodec {
  using Entry = const Incarnation;
  static constexpr FrameType kType = FrameType::revoke;
  static Incarnation encode(Entry& entry) { return entry; }
  static Bytes get_data(Entry& /*entry*/) { return {}; }
  static MutableBytes get_response(Entry& /*entry*/) { return {}; }
};

struct FramePlan {
  std::size_t entry_count = 0;
  std::size_t response_bytes = 0;
};

// Appends a frame with as many of `entries` as fit.
template <typename Codec>
FramePlan append_frame(ByteQueue& output, std::span<typename Codec::Entry> entries) {
  FramePlan plan;
  std::size_t data_bytes = 0;
  for (auto& entry : entries.first(std::min(entries.size(), kMaxEntryCount))) {
    const std::size_t next_data_bytes = data_bytes + Codec::get_data(entry).size();
    const std::size_t next_response_bytes = plan.response_bytes + Codec::get_response(entry).size();
    if (next_data_bytes + next_response_bytes > kMaxDataBytes) break;
    data_bytes = next_data_bytes;
    plan = {plan.entry_count + 1, next_response_bytes};
  }
  entries = entries.first(plan.entry_count);
  const std::size_t payload_bytes = entries.size() * sizeof(Codec::encode(entries[0])) + data_bytes;
  output.append(get_wire_bytes(FrameHeader{Codec::kType, static_cast<std::uint16_t>(entries.size()),
                                           static_cast<std::uint32_t>(payload_bytes)}));
  for (auto& entry : entries) output.append(get_wire_bytes(Codec::encode(entry)));
  for (auto& entry : entries) output.append(Codec::get_data(entry));
  return plan;
}

// Returns `transfers`, or a copy in `pieces` in which each one fits in a frame.
template <typename Transfer>
std::span<const Transfer> split_transfers(std::span<const Transfer> transfers,
                                          std::vector<Transfer>& pieces) {
  const auto fits = [](const Transfer& transfer) { return transfer.bytes.size() <= kMaxDataBytes; };
  if (std::ranges::all_of(transfers, fits)) return transfers;
  for (const auto& [offset, bytes] : transfers) {
    for (std::size_t done = 0; done < bytes.size(); done += kMaxDataBytes) {
      pieces.push_back(
          {offset + done, bytes.subspan(done, std::min(bytes.size() - done, kMaxDataBytes))});
    }
  }
  return pieces;
}

template <typename Codec>
bool run_pipeline(Connection& connection, std::span<typename Codec::Entry> entries,
                  Duration timeout) {
  std::array<FramePlan, kPipelineDepth> plans;
  auto unsent = entries;
  for (std::size_t sent_count = 0, received_count = 0; !entries.empty(); ++received_count) {
    while (!unsent.empty() && sent_count - received_count < kPipelineDepth) {
      const FramePlan plan = append_frame<Codec>(connection.get_output(), unsent);
      plans[sent_count++ % kPipelineDepth] = plan;
      unsent = unsent.subspan(plan.entry_count);
      if (connection.get_output().get_size() >= kMaxDataBytes / 2 && !connection.send_queued()) {
        return false;
      }
    }
    const FramePlan plan = plans[received_count % kPipelineDepth];
    if (!connection.send_queued() || !connection.receive_success(plan.response_bytes)) return false;
    for (auto& entry : entries.first(plan.entry_count)) {
      if (!connection.receive(Codec::get_response(entry))) return false;
    }
    entries = entries.subspan(plan.entry_count);
    // A link that makes progress is not silent.
    if (!entries.empty()) {
      connection.set_deadline(add_saturating(get_system_runtime().get_time(), timeout));
    }
  }
  return true;
}

}  // namespace

TcpLink::TcpLink(std::shared_ptr<Dialer> dialer, std::unique_ptr<Connection> connection,
                 const OpenRequest& join_request, Duration timeout,
                 std::weak_ptr<SpareConnection> spare)
    : dialer_(std::move(dialer)),
      join_request_(join_request),
      timeout_(timeout > Duration::zero() ? timeout : Duration::max()),
      spare_(std::move(spare)),
      idle_connections_{connection.get()} {
  connections_.push_back(std::move(connection));
}

TcpLink::~TcpLink() {
  if (const auto spare = spare_.lock(); spare && !is_detached_.load()) {
    spare->exchange(std::move(connections_.front()));
  }
}

Connection* TcpLink::acquire_connection(TimePoint deadline) {
  std::unique_lock lock(mutex_);
  const bool is_ready = connection_released_.wait_until(lock, deadline, [&] {
    return is_detached_.load() || !idle_connections_.empty() ||
           connections_.size() < kMaxConnectionCount;
  });
  if (!is_ready || is_detached_.load()) return nullptr;
  if (!idle_connections_.empty()) {
    Connection* const connection = idle_connections_.back();
    idle_connections_.pop_back();
    connection->set_deadline(deadline);
    return connection;
  }
  return add_connection(lock, deadline);
}

// A handshake inside a read section would hold back the lease, for seconds if the whole rack is
// joining. So each of a node's first threads opens a connection beforehand.
void TcpLink::register_thread() {
  if (is_lease_thread() || lease_connection_ == nullptr) return;
  std::unique_lock lock(mutex_);
  const std::size_t required_count =
      1 + std::min(++registered_thread_count_, kMaxEagerConnectionCount);
  if (is_detached_.load() || connections_.size() >= required_count) return;
  Connection* const connection = add_connection(lock, compute_deadline());
  connection != nullptr ? release_connection(connection) : detach();
}

Connection* TcpLink::add_connection(std::unique_lock<std::mutex>& lock, TimePoint deadline) {
  Connection& connection = *connections_.emplace_back(std::make_unique<Connection>(dialer_));
  lock.unlock();
  // When a whole rack joins at once, a handshake can outlast the timeout on a link that works.
  connection.set_deadline(deadline, &silence_deadline_);
  if (!connection.open(join_request_)) return nullptr;
  connection.set_deadline(std::max(deadline, silence_deadline_.load()));
  return &connection;
}

TimePoint TcpLink::compute_deadline() const {
  return add_saturating(get_system_runtime().get_time(), timeout_);
}

void TcpLink::record_lease_round_trip(TimePoint start) {
  const TimePoint now = get_system_runtime().get_time();
  silence_deadline_.store(add_saturating(now, timeout_));
  shortest_round_trip_ = std::min(shortest_round_trip_, now - start);
  // A node that joins a congested rack has seen no short round trip.
  const Duration baseline = std::min<Duration>(shortest_round_trip_, std::chrono::milliseconds(10));
  queueing_delay_.store((3 * queueing_delay_.load() + (now - start - baseline)) / 4);
}

void TcpLink::reserve_lease_channel() {
  lease_connection_ = acquire_connection(compute_deadline());
  if (lease_connection_ == nullptr) detach();
}

void TcpLink::release_connection(Connection* connection) {
  const std::scoped_lock lock(mutex_);
  idle_connections_.push_back(connection);
  connection_released_.notify_one();
}

template <typename Codec>
bool TcpLink::exchange_frames(std::span<typename Codec::Entry> entries) {
  const TimePoint deadline = compute_deadline();
  bool has_succeeded = false;
  if (is_lease_thread() && lease_connection_ != nullptr) {
    const std::scoped_lock lock(lease_mutex_);
    const TimePoint start = get_system_runtime().get_time();
    lease_connection_->set_deadline(deadline);
    has_succeeded =
        !is_detached_.load() && run_pipeline<Codec>(*lease_connection_, entries, timeout_);
    // Before the unlock, because a failed connection must not be used again.
    has_succeeded ? record_lease_round_trip(start) : detach();
  } else {
    Connection* const connection = acquire_connection(deadline);
    has_succeeded = connection != nullptr && run_pipeline<Codec>(*connection, entries, timeout_);
    has_succeeded ? release_connection(connection) : detach();
  }
  return has_succeeded;
}

void TcpLink::execute(std::span<WordOperation> operations) {
  if (exchange_frames<ExecuteCodec>(operations)) return;
  for (WordOperation& operation : operations) operation.result = kAllOnes;
}

void TcpLink::read_lines(std::span<const LineRead> reads) {
  std::vector<LineRead> pieces;
  if (exchange_frames<ReadCodec>(split_transfers(reads, pieces))) return;
  for (const LineRead& read : reads) std::ranges::fill(read.bytes, std::byte{0xff});
}

void TcpLink::write_lines(std::span<const LineWrite> writes) {
  std::vector<LineWrite> pieces;
  exchange_frames<WriteCodec>(split_transfers(writes, pieces));
}

void TcpLink::revoke(std::span<const Incarnation> incarnations) {
  // The link's own revocation goes last, because later frames would be dropped.
  std::vector<Incarnation> ordered(incarnations.begin(), incarnations.end());
  std::ranges::partition(ordered, [&](Incarnation other) { return other != get_incarnation(); });
  exchange_frames<RevokeCodec>(ordered);
}

void TcpLink::detach() {
  const std::scoped_lock lock(mutex_);
  if (is_detached_.exchange(true)) return;
  for (const auto& connection : connections_) connection->shut_down();
  connection_released_.notify_all();
}

}  // namespace rackpool::tcp
