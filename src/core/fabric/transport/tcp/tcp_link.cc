#include "core/fabric/transport/tcp/tcp_link.h"

#include <openssl/err.h>

#include <algorithm>

#include "core/base/errors.h"
#include "core/fabric/transport/tcp/frame_pipeline.h"
#include "core/fabric/transport/tcp/openssl_scope.h"

namespace rackpool::tcp {
namespace {

using namespace std::chrono_literals;

// One for the lease, and one for all other threads.
constexpr std::size_t kMinConnectionCount = 2;
constexpr std::size_t kMaxConnectionCount = 256;
// A commit sends its lines inside a read section.
constexpr std::size_t kMaxCommitBytes = 4096;
constexpr std::size_t kMinSparseReadBytes = 32768;
// On average. Each range of a sparse read takes a frame.
constexpr std::size_t kMinSparseFrameBytes = 2048;
constexpr std::size_t kMaxEagerConnectionCount = 8;
constexpr Duration kConnectionRetryInterval = 1s;
// An optional connection gets this long for its handshake, plus that many lease round trips.
constexpr Duration kOptionalConnectionTimeout = 250ms;
constexpr int kOptionalConnectionRoundTrips = 8;

template <typename Transfer>
std::size_t count_line_bytes(std::span<const Transfer> transfers) {
  std::size_t byte_count = 0;
  for (const Transfer& transfer : transfers) byte_count += transfer.bytes.size();
  return byte_count;
}

}  // namespace

TcpLink::TcpLink(std::shared_ptr<Dialer> dialer, std::unique_ptr<Connection> connection,
                 const OpenRequest& join_request, const OpenResponse& response,
                 const AttachOptions& options, std::weak_ptr<SpareConnection> spare)
    : dialer_(std::move(dialer)),
      join_request_(join_request),
      segments_begin_(response.geometry.get_segment_offset(SegmentId{0})),
      max_connection_count_(
          std::clamp(response.max_connection_count, kMinConnectionCount, kMaxConnectionCount)),
      timeout_(options.link_timeout > Duration::zero() ? options.link_timeout : Duration::max()),
      spare_(std::move(spare)),
      pacer_(get_system_runtime(), options.node_count),
      idle_connections_{connection.get()} {
  idle_connections_.reserve(max_connection_count_);
  connections_.push_back(std::move(connection));
}

TcpLink::~TcpLink() {
  if (const auto spare = spare_.lock(); spare && !is_detached_.load()) {
    spare->exchange(std::move(connections_.front()));
  }
}

Connection* TcpLink::acquire_connection(std::optional<std::size_t> owner_index) {
  std::unique_lock lock(mutex_);
  if (is_detached_.load()) return nullptr;
  Connection* connection = nullptr;
  if (!idle_connections_.empty()) {
    connection = idle_connections_.back();
    idle_connections_.pop_back();
    connection->owner_index = owner_index;
  } else if (connections_.size() <
             (lease_connection_ == nullptr ? max_connection_count_ : kMinConnectionCount)) {
    connection = add_connection(lock, owner_index);
  } else {
    // The caller may be in a read section, so the next admission opens the connection.
    needs_connection_.store(connections_.size() < max_connection_count_);
    connection = wait_for_connection(lock, owner_index);
  }
  if (connection != nullptr) connection->set_deadline(compute_deadline());
  return connection;
}

// It needs no timeout, because each round trip that it waits for has one.
Connection* TcpLink::wait_for_connection(std::unique_lock<PriorityInheritingMutex>& lock,
                                         std::optional<std::size_t> owner_index) {
  Waiter waiter{.owner_index = owner_index};
  waiters_.push_back(waiter);
  std::optional<std::uint64_t> seen_count;
  for (std::size_t turn = 0; waiter.connection == nullptr && !is_detached_.load(); ++turn) {
    const std::uint32_t ticket = waiter.event.get_ticket();
    std::optional<std::size_t> awaited_index;
    if (std::exchange(seen_count, handover_count_) == handover_count_ &&
        ThreadTable::can_boost_owner()) {
      waiter.is_urgent = true;
      for (std::size_t step = 0; step < connections_.size() && !awaited_index; ++step)
        awaited_index = connections_[(turn + step) % connections_.size()]->owner_index;
    }
    lock.unlock();
    if (!awaited_index || !thread_table_.try_wait_for_owner(*awaited_index))
      waiter.event.wait(ticket, kOwnerBoostDelay);
    lock.lock();
  }
  return waiter.connection;
}

// A handshake inside a read section would hold back the lease, for seconds if the whole rack is
// joining. So each of a node's first threads opens a connection beforehand.
void TcpLink::register_thread() {
  // Allocates OpenSSL's state of this thread.
  if (const OpenSslScope scope; scope.is_usable()) ERR_peek_error();
  if (is_lease_thread() || lease_connection_ == nullptr) return;
  std::unique_lock lock(mutex_);
  provide_connection(1 + std::min(++registered_thread_count_, kMaxEagerConnectionCount), lock);
}

void TcpLink::wait_for_admission(Duration timeout) {
  pacer_.wait_for_admission(timeout);
  if (needs_connection_.load() && !is_lease_thread() && needs_connection_.exchange(false)) {
    std::unique_lock lock(mutex_);
    provide_connection(connections_.size() + 1, lock);
  }
}

void TcpLink::provide_connection(std::size_t required_count,
                                 std::unique_lock<PriorityInheritingMutex>& lock) {
  if (is_detached_.load() || connections_.size() >= std::min(required_count, max_connection_count_))
    return;
  if (get_system_runtime().get_time() < next_connection_time_) return;
  if (Connection* const connection = add_connection(lock)) release_connection(connection);
}

Connection* TcpLink::add_connection(std::unique_lock<PriorityInheritingMutex>& lock,
                                    std::optional<std::size_t> owner_index) {
  Connection& connection = *connections_.emplace_back(std::make_unique<Connection>(dialer_));
  connection.owner_index = owner_index;
  const bool is_optional =
      lease_connection_ != nullptr && connections_.size() > kMinConnectionCount;
  lock.unlock();
  try {
    // The caller can share another connection, and may have a deadline, as a rollback does.
    connection.set_deadline(get_system_runtime().get_time() + kOptionalConnectionTimeout +
                            kOptionalConnectionRoundTrips * latest_round_trip_.load());
    if (!is_optional || connection.connect()) {
      // When a whole rack joins at once, a handshake can outlast the timeout on a link that works.
      // Closing a connection after its request would detach the incarnation.
      connection.set_deadline(compute_deadline(), &silence_deadline_);
      if (connection.open(join_request_)) return &connection;
    }
  } catch (...) {
    // Other round trips would wait for this connection forever.
    detach();
    throw;
  }
  lock.lock();
  const auto position =
      std::ranges::find(connections_, &connection, &std::unique_ptr<Connection>::get);
  const std::unique_ptr<Connection> failed_connection = std::move(*position);
  connections_.erase(position);
  next_connection_time_ = get_system_runtime().get_time() + kConnectionRetryInterval;
  const bool was_required = connections_.size() < kMinConnectionCount;
  lock.unlock();
  if (was_required) detach();
  return nullptr;
}

TimePoint TcpLink::compute_deadline() const {
  return add_saturating(get_system_runtime().get_time(), timeout_);
}

void TcpLink::record_lease_round_trip(TimePoint start) {
  const TimePoint now = get_system_runtime().get_time();
  latest_round_trip_.store(now - start);
  silence_deadline_.store(add_saturating(now, timeout_));
  baseline_round_trip_.store(std::min(baseline_round_trip_.load(), now - start));
  pacer_.record_delay(now - start - baseline_round_trip_.load());
}

void TcpLink::reserve_lease_channel() {
  lease_connection_ = acquire_connection();
  if (lease_connection_ == nullptr) detach();
}

void TcpLink::release_connection(Connection* connection) {
  const std::scoped_lock lock(mutex_);
  connection->owner_index.reset();
  if (waiters_.empty()) return idle_connections_.push_back(connection);
  auto waiter = std::ranges::find_if(waiters_, &Waiter::is_urgent);
  if (waiter == waiters_.end()) waiter = waiters_.begin();
  ++handover_count_;
  connection->owner_index = waiter->owner_index;
  waiter->connection = connection;
  waiter->event.notify_all();
  waiters_.erase(waiter);
}

template <typename Codec>
bool TcpLink::exchange_frames(std::span<typename Codec::Entry> entries,
                              const ReadObserver& observer,
                              std::span<const LineWrite> leading_writes) try {
  bool has_succeeded = false;
  if (is_lease_thread() && lease_connection_ != nullptr) {
    const std::scoped_lock lock(lease_mutex_);
    const TimePoint start = get_system_runtime().get_time();
    lease_connection_->set_deadline(compute_deadline());
    has_succeeded = !is_detached_.load() &&
                    run_pipeline<Codec>(*lease_connection_, entries, timeout_, {}, leading_writes);
    // Before the unlock, because a failed connection must not be used again.
    has_succeeded ? record_lease_round_trip(start) : detach();
  } else {
    const ThreadTable::Scope owner(thread_table_);
    Connection* const connection = acquire_connection(owner.get_index());
    // Small exchanges of words show the delay that sections meet, in the run queue too.
    const bool is_timed = Codec::kType == FrameType::execute && entries.size() <= 4;
    const TimePoint start = is_timed ? get_system_runtime().get_time() : TimePoint{};
    has_succeeded = connection != nullptr &&
                    run_pipeline<Codec>(*connection, entries, timeout_, observer, leading_writes);
    if (is_timed)
      pacer_.record_delay(get_system_runtime().get_time() - start - baseline_round_trip_.load());
    // A detached link hands out no connection, so a failed one is only closed later.
    if (!has_succeeded) detach();
    if (connection != nullptr) release_connection(connection);
  }
  return has_succeeded;
} catch (...) {
  // The connection may hold a partial frame, so it can be neither released nor awaited.
  detach();
  throw;
}

void TcpLink::execute(std::span<WordOperation> operations) {
  if (exchange_frames<ExecuteCodec>(operations)) return;
  for (WordOperation& operation : operations) operation.result = kAllOnes;
}

void TcpLink::stream_lines(std::span<const LineRead> reads, const ReadObserver& observer) {
  const Pacer::Transfer transfer(pacer_, count_line_bytes(reads));
  ArenaVector<LineRead> pieces;
  const std::span<const LineRead> transfers = split_transfers(reads, pieces);
  // The tables that precede the segments are mostly empty slots.
  std::size_t table_bytes = 0;
  const auto add_table_bytes = [&](const LineRead& read) {
    table_bytes += read.bytes.size();
    return read.offset < segments_begin_;
  };
  const bool is_table =
      std::ranges::all_of(reads, add_table_bytes) &&
      table_bytes >= std::max(kMinSparseReadBytes, reads.size() * kMinSparseFrameBytes);
  if (is_table ? exchange_frames<SparseReadCodec>(transfers, observer)
               : exchange_frames<ReadCodec>(transfers, observer)) {
    return;
  }
  for (const LineRead& read : reads) std::ranges::fill(read.bytes, std::byte{0xff});
}

// The pool process reads the ranges of a connection in order, so each word is read with its line.
void TcpLink::read_lines_and_words(std::span<const LineRead> reads,
                                   std::span<WordOperation> loads) {
  ArenaVector<std::array<std::uint64_t, kWordsPerLine>> lines(loads.size());
  ArenaVector<LineRead> all_reads;
  all_reads.assign(reads.begin(), reads.end());
  for (std::size_t index = 0; index < loads.size(); ++index) {
    RACKPOOL_ASSERT(loads[index].kind == WordOperation::Kind::load);
    all_reads.push_back({PoolOffset{to_integer(loads[index].offset) / kLineBytes * kLineBytes},
                         std::as_writable_bytes(std::span(lines[index]))});
  }
  read_lines(all_reads);
  for (std::size_t index = 0; index < loads.size(); ++index)
    loads[index].result = lines[index][to_integer(loads[index].offset) % kLineBytes / kWordBytes];
}

void TcpLink::write_lines(std::span<const LineWrite> writes) {
  const Pacer::Transfer transfer(pacer_, count_line_bytes(writes));
  ArenaVector<LineWrite> pieces;
  exchange_frames<WriteCodec>(split_transfers(writes, pieces));
}

std::size_t TcpLink::get_max_commit_bytes() const { return kMaxCommitBytes; }

void TcpLink::commit(std::span<const LineWrite> writes, std::span<WordOperation> operations) {
  if (operations.empty() || count_line_bytes(writes) > kMaxCommitBytes ||
      writes.size() > kMaxEntryCount)
    return Link::commit(writes, operations);
  if (exchange_frames<ExecuteCodec>(operations, {}, writes)) return;
  for (WordOperation& operation : operations) operation.result = kAllOnes;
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
  pacer_.stop_pacing();
  waiters_.clear_and_dispose([](Waiter* waiter) { waiter->event.notify_all(); });
}

bool TcpLink::try_release_mappings() {
  const std::unique_lock lease_lock(lease_mutex_, std::try_to_lock);
  if (!lease_lock || !is_detached_.load()) return false;
  const std::scoped_lock lock(mutex_);
  if (lease_connection_ != nullptr) lease_connection_->close();
  for (Connection* const connection : idle_connections_)
    std::erase_if(connections_, [&](const auto& owner) { return owner.get() == connection; });
  idle_connections_.clear();
  return connections_.size() == (lease_connection_ == nullptr ? 0 : 1);
}

}  // namespace rackpool::tcp
