// The rack-wide cache of immutable bytes. A page may be evicted at any time, so its key must
// always stand for the same bytes and the caller must be able to produce them again.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "rackpool/result.h"
#include "rackpool/session.h"
#include "rackpool/types.h"

namespace rackpool {

namespace detail {
struct LoadLockState;
struct LoadWaiterState;
struct PageReaderState;
}  // namespace detail

// Pages whose key has this tenant belong to the shared namespace. Any other tenant's pages are
// visible to that tenant only. Whoever uses the shared namespace does its own authorisation.
inline constexpr std::string_view kSharedNamespace{};

// An immutable byte sequence of any size, which the cache cuts into pages.
struct PageSource {
  // `key.name` has at most kMaxKeyBytes - 16 bytes.
  Key key;
  std::uint64_t size = 0;
  // Fills `output` with the bytes at `offset`. Called outside any read section, for up to 1 MiB.
  // Its error goes to its own caller only.
  std::function<Status(std::uint64_t offset, MutableBytes output)> load;
};

struct ReadOutcome {
  // Whether the read called the loader or waited for another reader's load.
  bool waited_for_load = false;
};

// Reads one source as page_cache::read does, and loads ahead of its caller: the rest of a long or
// announced range, and up to 1/16 of the sequential run so far. `source.load` must be
// thread-safe, because threads of the reader call it, up to 12 at a time, until the destructor has
// returned. One thread uses a reader at a time, with any session of one pool.
class PageReader {
 public:
  // Copies the key.
  explicit PageReader(PageSource source);
  PageReader(PageReader&&) noexcept;
  PageReader& operator=(PageReader&&) noexcept;
  // Waits for the loads in flight.
  ~PageReader();

  // Tells the reader that the next calls of `read` are the parts of this range, in order.
  void announce_range(std::uint64_t offset, std::uint64_t size);
  [[nodiscard]] Result<ReadOutcome> read(Session& session, std::uint64_t offset,
                                         MutableBytes output);

 private:
  std::unique_ptr<detail::PageReaderState> state_;
};

// The right to load one thing, held by one thread in the rack. It only prevents duplicate work:
// a waiter takes it over when its holder is fenced, stalls, or has a much slower link or processor
// than the waiter. Destroying it releases it.
class LoadLock {
 public:
  LoadLock(LoadLock&&) noexcept;
  LoadLock& operator=(LoadLock&&) noexcept;
  ~LoadLock();

  // Restarts the waiters' stall timeout within one tick, without blocking. Thread-safe.
  void report_progress();

 private:
  friend struct detail::Access;
  explicit LoadLock(std::unique_ptr<detail::LoadLockState> state);
  std::unique_ptr<detail::LoadLockState> state_;
};

struct LoadLockOptions {
  // How long to wait before failing with `timeout`. Zero tries once.
  Duration timeout = Duration::max();
  // How long a holder may report no progress before a waiter takes over.
  Duration stall_timeout = std::chrono::seconds(10);
  // Polled during the wait, if set. Returning true ends the wait without the lock.
  std::function<bool()> is_loaded;
};

// One wait for a load lock, for a caller that schedules its own polls. It needs no session between
// two of them. One thread uses it at a time.
class LoadLockWaiter {
 public:
  // The bytes of `key` must outlive the waiter.
  LoadLockWaiter(Key key, Duration stall_timeout);

  // Returns nullopt if another thread holds the lock, or if the lock table has no free word for it.
  // Takes over from a holder that is slow, or that has reported no progress for `stall_timeout`.
  [[nodiscard]] Result<std::optional<LoadLock>> try_acquire(Session& session);
  // For how long the holder had reported no progress at the latest poll.
  [[nodiscard]] Duration get_stall_duration() const;

 private:
  std::shared_ptr<detail::LoadWaiterState> state_;
};

struct AttachedNode {
  NodeId id;
  Incarnation incarnation;
};

namespace page_cache {

// Fills `output` from `offset` of `source`. Each missing page is loaded once in the rack. A full
// pool never fails a read: the loaded bytes are then returned uncached. It calls the loader
// on the calling thread and does not read ahead.
[[nodiscard]] Result<ReadOutcome> read(Session& session, const PageSource& source,
                                       std::uint64_t offset, MutableBytes output);

// The single-page operations under `read`, for callers that choose their own pages and loads.

// Copies up to `output.size()` bytes of the page from `offset`, and returns the page's full size.
// Fails with `not_found` if the page is absent or damaged.
[[nodiscard]] Result<std::size_t> read_page(Session& session, Key key, std::size_t offset,
                                            MutableBytes output);

inline constexpr std::size_t kMaxPageBatchSize = 16;

enum class PageAccess {
  // Counts as a hit or a miss, and as a use for the eviction policy.
  read,
  probe,
};

// Performs up to kMaxPageBatchSize `lookups` in the round trips of one. A damaged page is erased
// and its result is `not_found`. Fails as a whole with `fenced` or `invalid_argument`.
[[nodiscard]] Status look_up_pages(Session& session, std::span<Lookup> lookups, PageAccess access);

// Stores a page of up to kMaxValueBytes unless it is present, evicting others if necessary.
// Returns whether this call stored it. Fails with `full` if nothing can be evicted.
[[nodiscard]] Result<bool> insert_page(Session& session, Key key, Bytes page);
[[nodiscard]] Result<bool> contains_page(Session& session, Key key);
[[nodiscard]] Status erase_page(Session& session, Key key);
// For `duration`, ranks the present pages among `keys` with those that are read repeatedly, which a
// scan does not evict. Returns how many are present.
[[nodiscard]] Result<std::size_t> protect_pages(Session& session, std::span<const Key> keys,
                                                Duration duration);
// With `use_age`, the pages also count as having been read at most that long ago.
[[nodiscard]] Result<std::size_t> protect_pages(Session& session, std::span<const Key> keys,
                                                Duration duration, std::optional<Duration> use_age);
// Returns the lock, or nullopt once `options.is_loaded` returns true. It waits for a free word of a
// full lock table as it waits for a holder.
[[nodiscard]] Result<std::optional<LoadLock>> acquire_load_lock(Session& session, Key key,
                                                                const LoadLockOptions& options);
// Asks every node to evict all its pages, and returns without waiting.
[[nodiscard]] Status evict_all_pages(Session& session);

// Returns the bytes that values and pages share.
[[nodiscard]] std::uint64_t get_capacity_bytes(Session& session);
// Returns the nodes that are not fenced, in one round trip.
[[nodiscard]] Result<std::vector<AttachedNode>> list_attached_nodes(Session& session);

}  // namespace page_cache
}  // namespace rackpool
