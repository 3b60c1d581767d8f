// The executor's end of the rings. It executes their requests in rounds, and keeps all its state in
// shared memory, so that nodes notice a restart only as a delay.
#pragma once

#include "core/base/worker.h"
#include "core/fabric/executor/exchange_chain.h"
#include "core/fabric/executor/executor.h"
#include "core/fabric/transport/ring/redo_log.h"
#include "core/fabric/transport/ring/ring_poller.h"
#include "core/fabric/transport/ring/written_range_table.h"
#include "core/fabric/transport/spin_policy.h"

namespace rackpool::ring {

struct RingServerOptions {
  // The first byte of a writable mapping of the pool file, which has no other writer.
  std::byte* file_memory;
  // The memory of the WrittenRangeTable, which is the same for each successor.
  MutableBytes written_ranges;
  Geometry geometry;
  Runtime& runtime;
  // Whether the process of an attached incarnation has certainly ended.
  std::function<bool(Incarnation)> has_ended;
  // See WriteSession. Once it returns false, the server sends no further response.
  std::function<bool()> record_progress;
  // Called on the serving thread, after a round that has detached or revoked a port.
  std::function<void()> on_port_ended = [] {};
  // If it has a line, a polling server advances the time by itself, for the other hosts.
  ExecutorClock clock{runtime};
};

class RingServer {
 public:
  // Completes the last round of its predecessor.
  explicit RingServer(RingServerOptions options);
  ~RingServer() { stop_serving(); }

  // Serves on a thread of its own.
  void start_serving();
  // Returns after the current round. Serving cannot start again.
  void stop_serving();
  // These two are thread-safe. The count increases unless the serving thread hangs.
  [[nodiscard]] std::uint64_t get_poll_count() const { return published_poll_count_.load(); }
  [[nodiscard]] bool is_pool_stale() const { return is_pool_stale_.load(); }

 private:
  struct Ring {
    [[nodiscard]] const std::byte* get_line(std::uint64_t sequence) const {
      return lines + (sequence & line_mask) * kLineBytes;
    }

    RingId id;
    const std::byte* lines;
    std::uint64_t line_mask;
    const std::byte* payload;
    // Incarnation::none unless the ring is served.
    Incarnation issuer = Incarnation::none;
    std::uint64_t next_sequence = 0;
    // The lines from this one to `next_sequence` are consumed, but still in this host's cache.
    std::uint64_t first_cached_sequence = 0;
    // How many lines from `next_sequence` on may have been prefetched before they were written.
    std::uint64_t prefetched_line_count = 1;
    // The last poll that found a request in it.
    std::uint64_t visited_poll = 0;
    // The last poll whose round served the end of a batch.
    std::uint64_t answered_poll = 0;
    // Of the last batch, whose lines may arrive in several rounds.
    ExchangeChain chain;
    // Whether the last probe after the end of a batch found another batch.
    bool had_next_batch = false;
  };
  // A request line whose tag has arrived. The rest of it may not have.
  struct ArrivedLine {
    Ring* ring;
    // The round may close the ring, and then still answers the line.
    Incarnation issuer;
    std::uint64_t sequence;
    // Among the ring's lines in this round.
    bool is_first;
  };
  enum class Activity { none, lease, data };

  void reset_ring(RingId id, Incarnation issuer = Incarnation::none);
  void recover_state();
  void recover_ring(RingId id, Incarnation issuer);
  // Each is a step of `thread_`, and returns how long to sleep before the next one.
  [[nodiscard]] Duration serve_with_doorbells();
  [[nodiscard]] Duration serve_by_polling();
  // Advances the time, if that is due.
  void refresh_time(TimePoint now);
  [[nodiscard]] Duration count_busy_round();
  // Selects the rings that the next round reads and invalidates their lines, with a full fence.
  void begin_poll(bool should_poll_all);
  Activity serve_round();
  void commit_round();
  [[nodiscard]] bool has_response(RingKind kind) const;
  void wake_waiters();
  // Returns false, and ends the service, if the pool file is stale.
  bool commit_progress();

  [[nodiscard]] const std::byte* get_host_request_line(std::size_t index) const {
    return options_.file_memory + layout_.get_host_request(index);
  }
  [[nodiscard]] static bool has_arrived(const Ring& ring, std::uint64_t sequence) {
    return native::load_cached_word(ring.get_line(sequence)) ==
           RequestLine::make_tag(ring.issuer, sequence);
  }
  // Returns how many lines of its batch follow the line. It is only a hint.
  [[nodiscard]] static std::uint64_t load_following_count(const Ring& ring,
                                                          std::uint64_t sequence) {
    const std::uint64_t word =
        native::load_cached_word(ring.get_line(sequence) + offsetof(RequestLine, commands));
    return std::bit_cast<Command>(std::array<std::uint64_t, 3>{word}).following_line_count &
           ring.line_mask;
  }
  void list_arrived_lines();
  void prefetch_operands(const ArrivedLine& arrived);
  // Executes the line and appends its response, unless it is incomplete or the round is full.
  void serve_line(const ArrivedLine& arrived);
  // Copies the lines of a write to the start of `free_bytes`, and removes that part. Returns false
  // if they have not arrived intact.
  [[nodiscard]] bool receive_payload(const Ring& ring, const Command& command,
                                     MutableBytes& free_bytes);
  // Removes the lines of a write from `payload`.
  [[nodiscard]] std::uint64_t execute_command(Incarnation issuer, ExchangeChain& chain,
                                              WordOperation& operation, Bytes& payload);
  // Returns whether the line held a new request.
  bool serve_host_request(std::size_t index);
  // Ends the service of the port's rings, unless their incarnation is attached.
  void close_rings_if_detached(NodeId node_id);

  RingServerOptions options_;
  RingLayout layout_{options_.geometry};
  MemoryModel model_{options_.geometry};
  Device device_{options_.file_memory + layout_.address_space, options_.geometry};
  Executor<Round> executor_{device_, options_.clock};
  RedoLog log_{options_.file_memory, layout_, model_};
  WrittenRangeTable written_ranges_{options_.written_ranges, device_};
  Doorbells doorbells_{options_.file_memory, layout_};
  RingPoller poller_{options_.geometry.port_count, model_.is_coherent() ? &doorbells_ : nullptr};
  std::vector<Ring> rings_ = std::vector<Ring>(options_.geometry.port_count * kRingKindCount);
  std::array<std::uint64_t, kHostRequestLineCount> served_nonces_{};

  // The rings that did not fit the last round, oldest first. They begin the next one.
  std::vector<std::size_t> postponed_rings_;

  // The current round.
  std::vector<std::size_t> polled_rings_;
  std::size_t first_polled_host_line_ = 0;
  std::size_t polled_host_line_count_ = 0;
  std::vector<ArrivedLine> arrived_lines_;
  // A private copy for one request line, because a node can change its ring after the verification.
  std::vector<std::byte> payload_;
  std::size_t round_payload_bytes_ = 0;
  // Across hosts: the payloads that it has loaded. The next poll flushes them, after the responses,
  // so that a further attempt and the ring's next lap find current lines.
  std::vector<Bytes> cached_payloads_;
  std::vector<Response> responses_;
  bool has_ended_port_ = false;

  std::uint64_t busy_round_count_ = 0;
  SpinPolicy spin_policy_;
  // For polling: set while no request has arrived since then.
  std::optional<TimePoint> idle_start_;
  bool has_slept_ = true;
  TimePoint next_time_refresh_{};
  std::atomic<std::uint64_t> published_poll_count_{0};
  std::atomic<bool> is_pool_stale_{false};
  Worker thread_{options_.runtime};
};

}  // namespace rackpool::ring
