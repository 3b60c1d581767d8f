// The image layer's use of the page cache, which survives a fence of the node.
//
// A fenced node waits 3 s for its rejoin, and is degraded from then until it has
// rejoined. To a degraded node the pool is empty and full at once: lookups miss, inserts are
// refused, and loads wait for nobody. Callers handle both already, and need no further case.
// A node whose pool has lost a shard is degraded too.
#pragma once

#include <bit>
#include <functional>
#include <mutex>
#include <optional>
#include <stop_token>
#include <unordered_set>
#include <vector>

#include "core/base/runtime.h"
#include "core/page_cache/link_watchdog.h"
#include "core/page_cache/page_batch.h"
#include "core/page_cache/pool_properties.h"
#include "rackpool/node.h"
#include "rackpool/page_cache.h"
#include "services/image/format/table_format.h"

namespace rackpool::image {

struct DigestHash {
  [[nodiscard]] std::size_t operator()(const Digest& digest) const noexcept {
    return std::bit_cast<std::array<std::size_t, 4>>(digest.bytes)[0];
  }
};
using DigestSet = std::unordered_set<Digest, DigestHash>;

// Returns the key of the page of file contents with `digest`, which must outlive the key.
[[nodiscard]] inline Key make_content_key(const Digest& digest) {
  return {kSharedNamespace,
          {reinterpret_cast<const char*>(digest.bytes.data()), digest.bytes.size()}};
}

// Returns a name for anything other than file contents. It is a file name, and never has the length
// of a content key. Different arguments give different names.
[[nodiscard]] std::string make_name(std::string_view kind,
                                    std::initializer_list<std::string_view> parts);
[[nodiscard]] inline Key make_shared_key(std::string_view name) { return {kSharedNamespace, name}; }

// Whether `lookup` has filled its whole output.
[[nodiscard]] inline bool is_page_hit(const Lookup& lookup) {
  return lookup.result && lookup.result->size >= lookup.offset + lookup.output.size();
}

// Returns `unavailable` if `stop_token` has a request.
[[nodiscard]] Status check_not_stopped(const std::stop_token& stop_token);

// Has a stop request once either of two tokens has one.
class CombinedStopSource {
 public:
  CombinedStopSource(const std::stop_token& first, const std::stop_token& second)
      : first_callback_(first, Forwarder{source_}), second_callback_(second, Forwarder{source_}) {}

  [[nodiscard]] std::stop_token get_token() const { return source_.get_token(); }
  void request_stop() { source_.request_stop(); }

 private:
  struct Forwarder {
    std::stop_source source;
    void operator()() const { source.request_stop(); }
  };
  std::stop_source source_;
  std::stop_callback<Forwarder> first_callback_;
  std::stop_callback<Forwarder> second_callback_;
};

enum class InsertOutcome { stored, pool_full, degraded };

// Of a write that PoolAccess::insert_pages has performed.
[[nodiscard]] InsertOutcome get_insert_outcome(const PageWrite& write);

// Thread-safe.
class PoolAccess {
 public:
  using Operation = std::function<Status(Session&)>;

  // `replaces_slow_loader` is as in StoreOptions.
  PoolAccess(Node& node, std::stop_token stop_token, bool replaces_slow_loader = true)
      : node_(node),
        stop_token_(std::move(stop_token)),
        replaces_slow_loader_(replaces_slow_loader) {}

  // From now on, a silent link may block the calling thread's operations for a whole lease.
  static void mark_background_thread();

  // Runs `operation` without waiting for a rejoin.
  [[nodiscard]] Status run_once(const Operation& operation);
  // Those of the pool that the node joined last, and all zero until it has joined.
  [[nodiscard]] page_cache::PoolProperties get_properties();

  // Performs any number of `lookups` in batches. is_page_hit returns the outcome of each. On a
  // degraded node, each has the result `unavailable`.
  [[nodiscard]] Status look_up_pages(std::span<Lookup> lookups, page_cache::PageAccess access);
  // Fills `output` from `offset` and returns true, unless the page is absent. For polling: it
  // counts as neither a hit nor a miss.
  [[nodiscard]] Result<bool> probe_page(Key key, std::size_t offset, MutableBytes output);
  // As page_cache::insert_pages. Returns how many pages the pool has refused.
  [[nodiscard]] Result<std::uint64_t> insert_pages(std::span<PageWrite> writes,
                                                   const std::function<void()>& on_progress = {});
  [[nodiscard]] Result<InsertOutcome> try_insert_page(Key key, Bytes page);
  // Returns false if the pool is full.
  [[nodiscard]] Result<bool> insert_page(Key key, Bytes page);
  // Returns false if the pool is full. For a key whose page may be obsolete.
  [[nodiscard]] Result<bool> replace_page(Key key, Bytes page);

  // An absent page is no error.
  [[nodiscard]] Status erase_page(Key key);
  // As page_cache::protect_pages. It does not wait for a rejoin.
  [[nodiscard]] Result<std::size_t> protect_pages(std::span<const Key> keys, Duration duration,
                                                  std::optional<Duration> use_age);

  [[nodiscard]] NodeId get_node_id() const { return node_.get_id(); }
  // These three fail with `unavailable` on a degraded node.
  [[nodiscard]] Result<Incarnation> get_incarnation();
  [[nodiscard]] Result<std::vector<AttachedNode>> list_attached_nodes();
  // Returns, for each page, whether the pool holds it.
  [[nodiscard]] Result<std::vector<bool>> find_resident_pages(std::span<const PageRecord> pages);

  // As page_cache::SingleFlight, in the shared namespace. `load` receives a thread-safe function
  // with which to report its progress.
  struct SingleFlight {
    std::string name;
    std::function<Result<bool>()> is_loaded;
    std::function<Status(const std::function<void()>& report_progress)> load;
    Duration stall_timeout{};
    Duration timeout = Duration::max();
    std::stop_token stop_token;
    std::function<Status(Duration stall_duration)> on_wait;
    bool has_partial_results = false;
    std::function<void()> on_holder_progress;
  };
  [[nodiscard]] Status run_single_flight(const SingleFlight& flight);

 private:
  [[nodiscard]] Status run_in_session(const Operation& operation, Duration open_timeout);
  // As of the latest operation.
  [[nodiscard]] bool is_degraded() const;
  // Requires `mutex_`.
  void record_fence(TimePoint start_time);
  // Repeats `operation` on a new session while it fails because the node is fenced. Returns false
  // if the node is degraded.
  [[nodiscard]] Result<bool> run_unless_degraded(const Operation& operation);
  // As run_unless_degraded, but fails with `unavailable` instead of returning false.
  [[nodiscard]] Status run_with_retry(const Operation& operation);

  Node& node_;
  const std::stop_token stop_token_;
  const bool replaces_slow_loader_;
  page_cache::LinkWatchdog watchdog_{node_};
  mutable std::mutex mutex_;
  std::vector<Session> idle_sessions_;
  page_cache::PoolProperties properties_;
  // Since when every operation has blocked or failed because the node has lost the pool.
  std::optional<TimePoint> fence_time_;
  // Of the latest operation that succeeded. The link may have been silent for most of it.
  TimePoint success_start_time_ = TimePoint::max();
};

}  // namespace rackpool::image
