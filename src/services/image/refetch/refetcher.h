// Serving the pages that the pool has evicted, that are damaged, or that a degraded node needs.
//
// A read does no I/O to a registry itself. It starts a fetch, which has a thread of its own, and
// waits until any fetch delivers its page. It can thus keep its timeout whatever a registry does,
// and turn to a second source while the first is slow. A source that fails is not asked again for a
// delay that grows with each failure, however many reads need it.
#pragma once

#include <condition_variable>

#include "services/image/pull/layer_source.h"
#include "services/image/refetch/span_fetcher.h"
#include "services/image/refetch/transfer_time.h"
#include "services/support/request_admission.h"
#include "services/support/retry_timeout.h"

namespace rackpool::image {

// Thread-safe.
class Refetcher {
 public:
  explicit Refetcher(Context& context) : context_(context) {}
  // Ends the store's fetches, and waits for their threads.
  ~Refetcher();

  struct Request {
    // Returns the tenants that have the layer open now. Their sources are tried in this order.
    std::function<std::vector<std::string>()> list_tenants;
    Digest diff_id;
    // In the layer.
    std::uint32_t page_index = 0;
    // The caller's record of that page.
    PageRecord expected;
    std::uint32_t offset = 0;
    MutableBytes output;
    TimePoint arrival_time;
    std::stop_token stop_token;
  };
  // Fills `output` from `offset` of the page. Fails at once if the pool lacks the page and every
  // source denies access, has lost the blob or sends other bytes. Otherwise it fails after
  // StoreOptions::retry_timeout, which counts neither TransferTime nor a pause of the process.
  [[nodiscard]] Status read_page(const Request& request);
  // Frees the memory and the spill files that no read has used for kSpillTimeout.
  void close_idle_sources();
  // Returns the bytes of the layer tables that it keeps in memory.
  [[nodiscard]] std::uint64_t get_table_bytes();

 private:
  // Stands for the layer table in `Source::fetches`, and for all spans in `Source::failures`.
  static constexpr std::size_t kWholeBlob = SIZE_MAX;
  // Of the node. Beyond it, a fetch starts only if its registry has no other.
  static constexpr std::int64_t kMaxFetchCount = 256;

  using TableCharge = std::shared_ptr<MemoryBudget::Charge>;
  struct Source;
  struct Read {
    const Request& request;
    // Between its arrival and this time, the request has waited in a queue or for its earlier
    // pages.
    TimePoint start_time;
    // The requested bytes, once a fetch has delivered them.
    std::optional<std::vector<std::byte>> bytes;
    // Whether a lookup has reached the pool and missed. Until then, the pool may have the page.
    bool is_absent_from_pool = false;
    std::map<const Source*, TransferTime> transfer_times;
    // The greatest total that any of `transfer_times` has had.
    Duration timeout_extension{};
  };
  struct Fetch {
    std::uint64_t number = 0;
    // From then on, reads also use their next source.
    TimePoint due_time;
    std::atomic<TimePoint> progress_time;
    bool is_retry = false;
    bool uses_registry_lock = false;
    bool uses_blob_lock = false;
    RequestAdmission::Ticket ticket;
    std::atomic<bool> has_bytes{false};
    // The time during which it has made progress without a stall.
    std::atomic<Duration> transfer_duration{};
    std::atomic<std::uint64_t> delivered_bytes{0};

    // One thread calls these two at a time.
    void record_progress(TimePoint time);
    void record_bytes(TimePoint time) {
      record_progress(time);
      has_bytes = true;
    }
  };
  struct Failure {
    Error error{};
    TimePoint time;
    // Of consecutive failures.
    std::uint64_t count = 0;
  };
  // The state of a LayerSource. The maps are by span index.
  struct Source {
    explicit Source(Duration retry_timeout) : timeout(retry_timeout) {}

    std::map<std::size_t, Fetch> fetches;
    std::map<std::size_t, Failure> failures;
    // Other credentials end the delay after a failure.
    std::size_t credentials_hash = 0;
    std::uint64_t total_failure_count = 0;
    // Whether its latest fetch failed or was slow. Reads do not wait for such a source alone.
    bool is_degraded = false;
    // As in LayerSource::try_credentials.
    std::atomic<bool> needs_helper{false};
    // When one of its fetches last produced a page.
    std::atomic<TimePoint> delivery_time{TimePoint::min()};
    RetryTimeout timeout;
  };
  template <typename T>
  struct CacheEntry {
    std::shared_ptr<T> value;
    TimePoint use_time;
  };
  // A rebuilt layer's table has the checkpoints that a start index states. If a span does not
  // decode, the node downloads the whole blob once, and replaces the table.
  struct SuspectTable {
    std::uint64_t checksum = 0;
    bool is_replaced = false;
  };

  // One way to get the page of a read.
  struct Candidate {
    LayerSource origin;
    std::shared_ptr<Source> source;
    // Null, with kWholeBlob, if the layer table must be loaded first.
    std::shared_ptr<SpanFetcher> fetcher;
    std::size_t span_index = kWholeBlob;
    // Whether an earlier source of the read is failing or slow.
    bool is_fallback = false;
    // Whether one is failing.
    bool follows_failure = false;
  };
  // Of a read's candidates, the one with the greatest state decides whether it waits.
  enum class FetchState { refused, failing, slow, on_time };

  // Returns true if it has filled the output, and an error if the read must not wait any longer.
  // Otherwise it starts the fetches that the read needs now.
  [[nodiscard]] Result<bool> advance_read(Read& read);
  [[nodiscard]] Result<Candidate> prepare_candidate(const Request& request,
                                                    const LayerSource& origin);
  // Makes space in `table_budget_` by closing unused fetchers. Fails with `full` if the others
  // leave too little.
  [[nodiscard]] Result<TableCharge> charge_table(const std::string& tenant, std::uint64_t size);
  [[nodiscard]] std::shared_ptr<SpanFetcher> add_fetcher(const ImageLayer& layer, OpenLayer table,
                                                         TableCharge table_charge);
  // Sets `error` if the candidate has failed.
  [[nodiscard]] FetchState advance_candidate(Read& read, const Candidate& candidate, Error& error);
  // These two require `mutex_`. The second closes the least recently used fetcher that no read or
  // fetch holds, and returns false if there is none.
  [[nodiscard]] std::uint64_t sum_table_bytes() const;
  [[nodiscard]] bool close_unused_fetcher();
  // These four require `mutex_`. A pause can begin between any two readings of the clock, so one
  // decision uses one `now`.
  [[nodiscard]] bool has_read_expired(const Read& read, const Source& source, TimePoint now);
  // Whether `read` must go on waiting for the pool, whatever its sources answer.
  [[nodiscard]] bool must_wait_for_pool(const Read& read, TimePoint now);
  void start_fetch(const Candidate& candidate, std::uint32_t page_index);
  void join_ended_threads();

  // These run on the thread of a fetch.
  void fetch_span(const Candidate& candidate, std::uint32_t page_index, Fetch& fetch);
  [[nodiscard]] Status load_table(const Candidate& candidate, Fetch& fetch);
  // Returns whether a read should be repeated after a span of `candidate` has failed to decode.
  [[nodiscard]] bool suspect_table(const Candidate& candidate);
  // Returns the checksum of the layer's table if that must be replaced.
  [[nodiscard]] std::optional<std::uint64_t> find_wrong_checksum(const ImageLayer& layer);
  void deliver_page(const Digest& digest, Bytes page);
  void finish_fetch(const Candidate& candidate, const Status& status);

  Context& context_;
  Clock& clock_ = *context_.options.refetch_clock;
  // Of the reads for which the pool has been unreachable since their arrival.
  RetryTimeout pool_timeout_{context_.options.retry_timeout};
  PageBuffer page_buffer_;
  const std::uint64_t max_table_bytes_ = context_.options.limits.max_refetch_memory_bytes;
  // Of the fetchers' tables. A span needs its table and its window at once, so they share no
  // budget.
  MemoryBudget table_budget_{max_table_bytes_, context_.options.limits.memory_headroom_bytes};
  // By registry, blob and tenant, so that one that stalls leaves fetches for the others.
  RequestAdmission admission_{kMaxFetchCount};
  std::mutex mutex_;
  std::condition_variable_any fetch_ended_;
  std::uint64_t started_fetch_count_ = 0;
  std::uint64_t ended_fetch_count_ = 0;
  // By the digest of the page.
  std::multimap<Digest, Read*> reads_;
  // Shared, because a pause also delays the reads that are queued, and a read's later pages.
  PauseHistory pauses_;
  // By tenant and name.
  std::map<std::pair<std::string, std::string>, CacheEntry<Source>> sources_;
  // These two are by the name of the layer table.
  std::map<std::string, CacheEntry<SpanFetcher>> fetchers_;
  std::map<std::string, SuspectTable> suspect_tables_;
  std::vector<std::future<void>> threads_;
};

}  // namespace rackpool::image
