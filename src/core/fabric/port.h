// A node's view of the pool: the operations that hardware offers. Every access of the layers above
// goes through this interface, with one virtual call for each call or batch.
#pragma once

#include <memory>
#include <span>

#include "core/base/runtime.h"
#include "core/base/thread_arena.h"
#include "core/fabric/link.h"
#include "core/fabric/mapping_access.h"

namespace rackpool {

// Totals of one port with a simulated cache. Direct accesses to the mapped file are not counted;
// the latency profile turns them off, so a round-trip latency of 1 ns counts everything.
struct FabricCounters {
  std::uint64_t round_trip_count = 0;
  std::uint64_t flushed_line_count = 0;
  std::uint64_t atomic_count = 0;
  // Over all nodes since the pool was created. Needs the latency profile.
  std::uint64_t busiest_line_atomic_count = 0;
};

// Thread-safe. A detached port is silent: uncached operations return all-ones, cached loads return
// all-ones or what the cache holds, and stores may be lost. Only `is_attached` reports it. An
// access outside the pool is denied, which detaches the port.
class Port {
 public:
  static constexpr std::size_t kHashChunkBytes = 4096;

  Port(const Port&) = delete;
  Port& operator=(const Port&) = delete;
  virtual ~Port() = default;

  [[nodiscard]] const Geometry& get_geometry() const { return geometry_; }
  [[nodiscard]] Incarnation get_incarnation() const { return incarnation_; }
  // Whether round trips can queue in a network, and so take a notable part of a lease.
  [[nodiscard]] bool has_network_latency() const { return link_->has_network_latency(); }
  // Whether accesses are now plain loads and stores, so that batching saves no round trip.
  [[nodiscard]] virtual bool is_direct() const { return false; }
  // How many bytes can be transferred in the fixed time of one round trip. Callers size batches and
  // speculative loads by it.
  [[nodiscard]] std::uint64_t get_round_trip_bytes() const {
    return is_direct() ? 0 : link_->get_round_trip_bytes();
  }
  [[nodiscard]] virtual FabricCounters get_counters() const { return {}; }

  // A thread calls this before its first access. Later calls cost one comparison.
  void register_thread();
  [[nodiscard]] Duration get_renewal_cost() const { return link_->get_renewal_cost(); }
  void reserve_lease_channel() { link_->reserve_lease_channel(); }
  // Blocks while the fabric is overloaded, for at most `timeout`. It is called outside any read
  // section: once for each call of the library, and between the attempts of a polling loop.
  void wait_for_admission(Duration timeout = Duration::max()) {
    link_->wait_for_admission(timeout);
  }

  // Cached access to segments. A batch of loads takes at most one round trip, and its outputs
  // must not overlap.
  void load(PoolOffset offset, MutableBytes output) { load_batch({{CachedLoad{offset, output}}}); }
  virtual void load_batch(std::span<const CachedLoad> loads) = 0;
  // As `load_batch`, and overlaps the transfer with hashing. `hashes` receives, for each output in
  // turn, the `hash_bytes` of each kHashChunkBytes of it and of the remainder.
  virtual void load_and_hash(std::span<const CachedLoad> loads,
                             std::span<std::uint64_t> hashes) = 0;
  // `offset` and the size of `bytes` are multiples of kLineBytes.
  virtual void store(PoolOffset offset, Bytes bytes) = 0;
  // These three are complete only after the calling thread's next `barrier`.
  virtual void flush(PoolOffset offset, std::uint64_t size) = 0;
  virtual void invalidate(PoolOffset offset, std::uint64_t size) = 0;
  virtual void store_and_flush(std::span<const LineWrite> writes) = 0;
  virtual void barrier() = 0;

  // Uncached, sequentially consistent access to words. Each call is one round trip.
  virtual void execute(std::span<WordOperation> operations) = 0;
  // As `execute`, but only operations on the same word, or of one chain, keep their order.
  virtual void execute_unordered(std::span<WordOperation> operations) {
    execute_by_shard(operations);
  }
  // As `execute`, but within a run of operations on the index and on the permission, segment and
  // usage words, only those on one bucket or one segment keep their order. On several devices, such
  // a run takes one round trip, where `execute` takes one for each change of shard.
  virtual void execute_by_shard(std::span<WordOperation> operations) { execute(operations); }
  // On several devices, returns when every shard that is not lost has answered this port.
  void wait_for_shards() { link_->wait_for_shards(); }
  // The total time that calls have waited for a shard while the process ran and devices answered.
  [[nodiscard]] Duration get_failover_wait() const { return link_->get_failover_wait(); }
  [[nodiscard]] bool has_shards() const { return link_->has_shards(); }
  [[nodiscard]] std::shared_ptr<const ShardMap> get_shard_map() const {
    return link_->get_shard_map();
  }
  // Null unless every copy of a shard is lost. The port is then detached, or reads that shard as
  // zeros and may change neither the index nor any segment.
  [[nodiscard]] const Error* get_shard_loss() const { return link_->get_shard_loss(); }
  // Stores `writes` as non-temporal stores would, and then calls `execute_unordered`. No operation
  // takes effect unless all lines have reached the pool. The cache must have no dirty copy of those
  // lines, and a clean one stays stale until it is invalidated.
  virtual void commit(std::span<const LineWrite> writes, std::span<WordOperation> operations) {
    link_->commit(writes, operations);
  }
  // The most bytes that `commit` stores in the round trip of its operations. It may be 0.
  [[nodiscard]] std::size_t get_max_commit_bytes() const { return link_->get_max_commit_bytes(); }
  [[nodiscard]] virtual std::uint64_t load_word(PoolOffset offset) {
    return execute_one({WordOperation::Kind::load, offset});
  }
  void store_word(PoolOffset offset, std::uint64_t value) {
    execute_one({WordOperation::Kind::store, offset, value});
  }
  // Both return the previous value.
  [[nodiscard]] virtual std::uint64_t compare_exchange(PoolOffset offset, std::uint64_t expected,
                                                       std::uint64_t desired) {
    return execute_one({WordOperation::Kind::compare_exchange, offset, desired, expected});
  }
  virtual std::uint64_t fetch_add(PoolOffset offset, std::uint64_t addend) {
    return execute_one({WordOperation::Kind::fetch_add, offset, addend});
  }
  // Loads `words.size()` consecutive words, in no particular order.
  void load_words(PoolOffset offset, std::span<std::uint64_t> words);
  // As `load_words`, for several ranges of whole lines.
  virtual void load_word_ranges(std::span<const LineRead> reads) { link_->read_lines(reads); }
  // Performs `load_word_ranges` and `execute_by_shard`, in no particular order with each other.
  // `loads` change nothing. Over TCP, both take one round trip.
  virtual void load_ranges_and_words(std::span<const LineRead> reads,
                                     std::span<WordOperation> loads) {
    link_->read_lines_and_words(reads, loads);
  }
  // Loads the 8 words of each of the `lines` into `words`, in no particular order.
  virtual void load_word_lines(std::span<const PoolOffset> lines,
                               std::span<std::uint64_t> words) = 0;
  // The same, and then loads and returns the words of `last_line`. One device behind a simulated
  // cache takes one round trip for both.
  [[nodiscard]] virtual std::array<std::uint64_t, kWordsPerLine> load_line_after_lines(
      std::span<const PoolOffset> lines, std::span<std::uint64_t> words, PoolOffset last_line) {
    load_word_lines(lines, words);
    std::array<std::uint64_t, kWordsPerLine> last_words;
    load_word_lines({&last_line, 1}, last_words);
    return last_words;
  }
  // Performs `loads`, and returns the words of `line`, which it loads in no particular order with
  // them. Behind a simulated cache, both take one round trip.
  [[nodiscard]] virtual std::array<std::uint64_t, kWordsPerLine> load_batch_and_line(
      std::span<const CachedLoad> loads, PoolOffset line) {
    load_batch(loads);
    return load_line_after_lines({}, {}, line);
  }
  // Announces loads and an atomic on `lines`. It has no effect on what any operation returns.
  virtual void prefetch_lines(std::span<const PoolOffset> /*lines*/) const {}

  // One round trip, ordered after every earlier access of the calling thread. If it returns true,
  // none of those accesses was lost.
  [[nodiscard]] virtual bool is_attached();
  // As `is_attached`, for a call that has already made a round trip, which may have proved as much.
  [[nodiscard]] virtual bool confirm_round_trips() { return is_attached(); }
  void revoke(std::span<const Incarnation> incarnations) { link_->revoke(incarnations); }
  void detach() { link_->detach(); }
  // Unmaps the pool of a detached port, which sessions may keep for long. Returns false if another
  // thread may still be accessing it. One thread calls it at a time.
  [[nodiscard]] virtual bool try_release_mappings() { return link_->try_release_mappings(); }
  void detach_if_exited(Incarnation incarnation) { link_->detach_if_exited(incarnation); }

  // Issues `count` random stores through this port, inside its fault box and, for the last quarter
  // of them, outside it. `before_line_store`, if set, gets the offset of each store into a segment.
  void inject_wild_stores(std::uint64_t seed, std::uint32_t count,
                          const std::function<void(PoolOffset)>& before_line_store = {});

 protected:
  Port(std::unique_ptr<Link> link, const Geometry& geometry);

  [[nodiscard]] Link& get_link() const { return *link_; }
  // Bypasses the cache.
  virtual void read_lines(const LineRead& read) = 0;
  // Stores a line as an invalid pointer would: at any time, and with no flush to follow.
  virtual void store_wild_line(const LineWrite& write) = 0;

 private:
  // Each thread remembers the ports that it has registered with, by serial number.
  static constexpr std::size_t kRegistrationSlotCount = 16;
  static inline constinit thread_local std::array<std::uint64_t, kRegistrationSlotCount>
      registered_serials{};

  std::uint64_t execute_one(WordOperation operation) {
    execute({&operation, 1});
    return operation.result;
  }

  // Unique in the process.
  [[maybe_unused]] std::uint64_t serial_;
  Incarnation incarnation_;
  std::unique_ptr<Link> link_;
  Geometry geometry_;
};

inline void Port::register_thread() {
#ifndef RACKPOOL_SIMULATION
  std::uint64_t& registered = registered_serials[serial_ % kRegistrationSlotCount];
  if (registered != serial_) [[unlikely]] {
    // These allocate on their first call, which must not happen inside a read section.
    get_thread_arena();
    MappingAccessScope::register_thread();
    static_cast<void>(get_system_runtime().get_random());
    link_->register_thread();
    registered = serial_;
  }
#endif
}

}  // namespace rackpool
