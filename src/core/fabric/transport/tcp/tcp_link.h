// One incarnation's link to the pool process.
//
// Each round trip borrows a connection, and the link opens another after all were in use. So many
// threads have round trips in flight, and one node can use many cores of the pool process. The
// lease threads share a connection of their own, so a renewal never waits for a page read, a
// handshake or a preempted thread. Any failure detaches the link and closes all connections, except
// that to open an additional one.
#pragma once

#include <boost/intrusive/list.hpp>
#include <mutex>
#include <vector>

#include "core/base/owner_table.h"
#include "core/fabric/link.h"
#include "core/fabric/transport/tcp/connection.h"
#include "core/fabric/transport/tcp/pacer.h"

namespace rackpool::tcp {

// Keeps one open inspection connection for its next use. A join otherwise takes three handshakes.
// Thread-safe.
class SpareConnection {
 public:
  // Returns the connection that was kept, or null, and keeps `connection` instead.
  std::unique_ptr<Connection> exchange(std::unique_ptr<Connection> connection) {
    const std::scoped_lock lock(mutex_);
    return std::exchange(connection_, std::move(connection));
  }

 private:
  std::mutex mutex_;
  std::unique_ptr<Connection> connection_;
};

class TcpLink final : public Link {
 public:
  // `connection` is open. `join_request` opens further ones. An
  // inspection link leaves a connection in `spare` when it is destroyed.
  TcpLink(std::shared_ptr<Dialer> dialer, std::unique_ptr<Connection> connection,
          const OpenRequest& join_request, const OpenResponse& response,
          const AttachOptions& options, std::weak_ptr<SpareConnection> spare = {});
  ~TcpLink() override;

  [[nodiscard]] Incarnation get_incarnation() const override { return join_request_.incarnation; }
  void execute(std::span<WordOperation> operations) override;
  void read_lines(std::span<const LineRead> reads) override { stream_lines(reads, {}); }
  void stream_lines(std::span<const LineRead> reads, const ReadObserver& observer) override;
  void read_lines_and_words(std::span<const LineRead> reads,
                            std::span<WordOperation> loads) override;
  void write_lines(std::span<const LineWrite> writes) override;
  void commit(std::span<const LineWrite> writes, std::span<WordOperation> operations) override;
  [[nodiscard]] std::size_t get_max_commit_bytes() const override;
  void revoke(std::span<const Incarnation> incarnations) override;
  void detach() override;
  // Closes the sockets and frees the buffers of the connections that no round trip holds.
  [[nodiscard]] bool try_release_mappings() override;
  void reserve_lease_channel() override;
  void register_thread() override;
  [[nodiscard]] bool has_network_latency() const override { return true; }
  void wait_for_admission(Duration timeout) override;
  [[nodiscard]] Duration get_renewal_cost() const override { return pacer_.get_renewal_cost(); }
  [[nodiscard]] const std::atomic<bool>* get_loss_flag() const override { return &is_detached_; }

 private:
  // For the threads that use a connection, and those that wait for one.
  using ThreadTable = OwnerTable<1024>;

  struct Waiter : boost::intrusive::list_base_hook<> {
    std::optional<std::size_t> owner_index;
    // It has real-time priority, and has seen no release for kOwnerBoostDelay.
    bool is_urgent = false;
    Connection* connection = nullptr;
    EventCount event{get_system_runtime()};
  };

  [[nodiscard]] TimePoint compute_deadline() const;
  // The caller holds `lease_mutex_`.
  void record_lease_round_trip(TimePoint start);
  // Returns null if the link is or becomes detached.
  [[nodiscard]] Connection* acquire_connection(std::optional<std::size_t> owner_index = {});
  // Waits until `release_connection` hands one over, in order of arrival: a thread that was
  // overtaken again and again inside a read section would get its node fenced. An urgent
  // waiter precedes the others, which may be starved, and boosts the connections' owners in turn.
  [[nodiscard]] Connection* wait_for_connection(std::unique_lock<PriorityInheritingMutex>& lock,
                                                std::optional<std::size_t> owner_index);
  // Opens another connection, and unlocks `lock` first. Returns null on failure, and detaches the
  // link if only the lease connection remains.
  [[nodiscard]] Connection* add_connection(std::unique_lock<PriorityInheritingMutex>& lock,
                                           std::optional<std::size_t> owner_index = {});
  // Adds one idle connection if the link has fewer than `required_count`. It may unlock `lock`.
  void provide_connection(std::size_t required_count,
                          std::unique_lock<PriorityInheritingMutex>& lock);
  void release_connection(Connection* connection);
  // Sends `entries` as a pipeline of frames and receives their responses. Returns false, with the
  // link detached, unless all of them succeeded.
  template <typename Codec>
  bool exchange_frames(std::span<typename Codec::Entry> entries, const ReadObserver& observer = {},
                       std::span<const LineWrite> leading_writes = {});

  std::shared_ptr<Dialer> dialer_;
  OpenRequest join_request_;
  PoolOffset segments_begin_;
  std::size_t max_connection_count_;
  Duration timeout_;
  std::weak_ptr<SpareConnection> spare_;
  std::atomic<bool> is_detached_{false};
  // Whether a round trip has waited for a connection that the link could have had.
  std::atomic<bool> needs_connection_{false};

  // Guards the use of `lease_connection_`.
  std::mutex lease_mutex_;
  Connection* lease_connection_ = nullptr;
  // Its shortest round trip. A node that joins a congested rack sees no short one, hence the limit.
  std::atomic<Duration> baseline_round_trip_{std::chrono::milliseconds(10)};
  std::atomic<Duration> latest_round_trip_{};
  Pacer pacer_;
  // `timeout_` after the latest answer on the lease connection. Until then the link is not silent.
  std::atomic<TimePoint> silence_deadline_;

  ThreadTable thread_table_;
  PriorityInheritingMutex mutex_;
  boost::intrusive::list<Waiter> waiters_;
  std::uint64_t handover_count_ = 0;
  std::vector<std::unique_ptr<Connection>> connections_;
  std::vector<Connection*> idle_connections_;
  std::size_t registered_thread_count_ = 0;
  // After a failure, `provide_connection` does nothing before this time.
  TimePoint next_connection_time_;
};

}  // namespace rackpool::tcp
