// The image layer's use of the page cache, which survives a fence of the node.
#pragma once

#include <bit>
#include <functional>
#include <mutex>
#include <optional>
#include <stop_token>
#include <unordered_set>
#include <vector>

#include "core/base/runtime.h"
#include "rackpool/node.h"
#include "rackpool/page_cache.h"
#include "services/image/format/table_format.h"
#include "services/support/retry_timeout.h"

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

// Thread-safe.
class PoolAccess {
 public:
  using Operation = std::function<Status(Session&)>;

  PoolAccess(Node& node, Duration retry_timeout, std::stop_token stop_token)
      : node_(node), retry_timeout_(retry_timeout), stop_token_(std::move(stop_token)) {}

  // Runs `operation` without waiting for a rejoin.
  [[nodiscard]] Status run_once(const Operation& operation);
  // Repeats `operation` on a new session while it fails because the node is fenced, until the
  // retry timeout after `start_time`, which by default is the first failure.
  [[nodiscard]] Status run_with_retry(const Operation& operation,
                                      std::optional<TimePoint> start_time = {});

  // Performs any number of `lookups` in batches. is_page_hit returns the outcome of each.
  [[nodiscard]] Status look_up_pages(std::span<Lookup> lookups, page_cache::PageAccess access,
                                     std::optional<TimePoint> start_time = {});
  // Fills `output` from `offset` and returns true, unless the page is absent. For polling: it
  // counts as neither a hit nor a miss.
  [[nodiscard]] Result<bool> probe_page(Key key, std::size_t offset, MutableBytes output);
  // Returns, for each page, whether the pool holds it.
  [[nodiscard]] Result<std::vector<bool>> find_resident_pages(std::span<const PageRecord> pages);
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
  [[nodiscard]] Result<Incarnation> get_incarnation();
  [[nodiscard]] Result<std::vector<AttachedNode>> list_attached_nodes();
  [[nodiscard]] Result<std::uint64_t> get_capacity_bytes();

  // Runs `load` unless `is_loaded` returns true, while no other thread of the rack runs a load of
  // the same name. `load` receives a thread-safe function with which to report its progress. A
  // waiter holds no session, and all waiters of the node together poll at a bounded rate.
  struct SingleFlight {
    std::string name;
    std::function<Result<bool>()> is_loaded;
    std::function<Status(const std::function<void()>& report_progress)> load;
    Duration stall_timeout{};
    // Fails with `timeout` after waiting this long for another load.
    Duration timeout = Duration::max();
    std::stop_token stop_token;
    // Called after each poll with the time since the other load's last progress. An error ends the
    // wait. Optional.
    std::function<Status(Duration stall_duration)> on_wait;
  };
  [[nodiscard]] Status run_single_flight(const SingleFlight& flight);

 private:
  [[nodiscard]] Status run_in_session(const Operation& operation, Duration open_timeout);
  // Returns nullopt once `flight.is_loaded` returns true.
  [[nodiscard]] Result<std::optional<LoadLock>> wait_for_load_lock(const SingleFlight& flight);

  Node& node_;
  RetryTimeout retry_timeout_;
  const std::stop_token stop_token_;
  std::mutex mutex_;
  std::vector<Session> idle_sessions_;
  std::atomic<std::int64_t> sleeping_waiter_count_{0};
};

}  // namespace rackpool::image
