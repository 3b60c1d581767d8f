// Reading, writing and locking.
//
// A session belongs to one incarnation. Once that is fenced, the session and its sections, drafts
// and locks fail every call for ever, and a failed read zeroes its output.
#pragma once

#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>

#include "rackpool/result.h"
#include "rackpool/types.h"

namespace rackpool {

namespace detail {
struct Access;
struct DraftState;
struct LockState;
class NodeCore;
class SessionState;
}  // namespace detail

struct ValueInfo {
  std::size_t size = 0;
  Version version;
  ExpiryTime expiry = ExpiryTime::never;
};

struct VersionedValue {
  std::string value;
  Version version;
  ExpiryTime expiry = ExpiryTime::never;
};

// Which values a scan visits.
struct ScanOptions {
  // Empty: every tenant.
  std::string_view tenant;
  // Only keys whose name starts with this.
  std::string_view prefix;
  // Whether each entry has the value's bytes, and not only its size and version.
  bool reads_values = false;
  // Splits the keys into `part_count` disjoint parts of about equal size, for example one for each
  // thread, and selects one of them.
  std::uint64_t part_index = 0;
  std::uint64_t part_count = 1;
};

// `key` and `value` are valid until the visitor returns.
struct ScanEntry {
  Key key;
  ValueInfo info;
  Bytes value;
};

// One lookup of a batch. It copies up to `output.size()` bytes of the value, from `offset`.
struct Lookup {
  Key key;
  MutableBytes output;
  std::size_t offset = 0;
  // Set by the call: the value's full size and its version, or why this lookup failed.
  Result<ValueInfo> result;
};

// One put of a batch or of an atomic publish.
struct Write {
  // Only an atomic publish accepts the last two, which ignore `value` and `expiry`. A `check`
  // changes nothing, but requires its `expected` version at the instant of the publish.
  enum class Kind : std::uint8_t { put, erase, check };

  Key key;
  Bytes value;
  std::optional<Version> expected;
  // Set by the call: the new version, or why this write failed.
  Result<Version> result;
  ExpiryTime expiry = ExpiryTime::never;
  Kind kind = Kind::put;
  // In `put_batch`: whether it takes effect only after the previous write has, or has failed.
  bool follows_previous = false;
};

// The result of one Session::put_async.
struct PutCompletion {
  // As passed to `put_async`.
  std::uint64_t tag = 0;
  // The new version, or why the put failed.
  Result<Version> result;
};

// One version of a value. It can be neither copied nor moved out of its section's scope.
class ObjectView {
 public:
  struct Fields {
    detail::SessionState* session;
    std::uint64_t section_serial;
    std::array<std::uint64_t, 6> object;
    ValueInfo info;
  };
  explicit ObjectView(const Fields& fields) : fields_(fields) {}
  ObjectView(const ObjectView&) = delete;
  ObjectView& operator=(const ObjectView&) = delete;

  [[nodiscard]] std::size_t get_size() const { return fields_.info.size; }
  [[nodiscard]] Version get_version() const { return fields_.info.version; }
  [[nodiscard]] ExpiryTime get_expiry() const { return fields_.info.expiry; }
  // Fills `output` from `offset`. The range must lie inside the value.
  [[nodiscard]] Status load(std::size_t offset, MutableBytes output) const;

 private:
  Fields fields_;
};

// Keeps every version that it finds readable until it ends. Sections nest. An open section delays
// reuse in the whole rack, and gets its node fenced after `renew_deadline`: do no I/O inside one.
// After `find`, a call of the session that other writers interrupt for `renew_deadline` / 8 fails
// with `timeout`, without effect. If a write after `find` has interrupted a starving writer of the
// same key, the end of the section waits for that writer, for at most `renew_deadline` / 2.
class ReadSection {
 public:
  ReadSection(const ReadSection&) = delete;
  ReadSection& operator=(const ReadSection&) = delete;
  ~ReadSection();

  [[nodiscard]] Result<ObjectView> find(Key key) &;
  // As Session::get and Session::get_batch.
  [[nodiscard]] Result<ValueInfo> get(Key key, MutableBytes output, std::size_t offset = 0);
  [[nodiscard]] Status get_batch(std::span<Lookup> lookups);

 private:
  friend class Session;
  explicit ReadSection(detail::SessionState& session);
  detail::SessionState& session_;
};

// An unpublished value, which reserves no block of the pool. Bytes that are never stored read as
// zero. Destroying a draft abandons it. One thread uses it at a time, and any session of its
// incarnation may publish it.
class Draft {
 public:
  Draft(Draft&&) noexcept;
  Draft& operator=(Draft&&) noexcept;
  ~Draft();

  [[nodiscard]] Status store(std::size_t offset, Bytes bytes);

 private:
  friend class Session;
  explicit Draft(std::unique_ptr<detail::DraftState> state);
  std::unique_ptr<detail::DraftState> state_;
};

// A held rack-wide lock. It is free once its incarnation is fenced and its last extension has
// ended. Destroying it unlocks. Any one thread may use it at a time, and it may outlive its
// session.
class Lock {
 public:
  Lock(Lock&&) noexcept;
  Lock& operator=(Lock&&) noexcept;
  ~Lock();

  // Greater than the token of every earlier holder of this lock.
  [[nodiscard]] std::uint64_t get_fencing_token() const;
  // Fails with `fenced` if the lock was lost.
  [[nodiscard]] Status check_held() const;
  // Returns for how long, from the start of this call, even a fence cannot free the lock: 1.5 s by
  // default. After a fence, `acquire_lock` waits for the rest of that time whatever its timeout.
  [[nodiscard]] Result<Duration> extend();
  // Fails with `fenced` if the lock was lost before this call.
  [[nodiscard]] Status unlock();

 private:
  friend class Session;
  explicit Lock(std::unique_ptr<detail::LockState> state);
  std::unique_ptr<detail::LockState> state_;
};

// A thread's handle on its node. One thread uses it at a time; it may move between threads.
class Session {
 public:
  Session(Session&&) noexcept;
  Session& operator=(Session&&) noexcept;
  ~Session();

  [[nodiscard]] ReadSection begin_read();

  // Copies up to `output.size()` bytes of the value from `offset`, and returns its full size.
  [[nodiscard]] Result<ValueInfo> get(Key key, MutableBytes output, std::size_t offset = 0);
  [[nodiscard]] Result<std::string> get_string(Key key);
  // Returns the whole value with its version, for a later conditional write.
  [[nodiscard]] Result<VersionedValue> get_versioned(Key key);
  // Performs all `lookups` in the round trips of one. They see all or none of each atomic publish.
  // Fails as a whole only with `fenced`, or with `timeout` as described for ReadSection.
  [[nodiscard]] Status get_batch(std::span<Lookup> lookups);
  // The same, but all results are those of one instant, also beside single puts and erases. It
  // looks each key up at least twice.
  [[nodiscard]] Status get_snapshot(std::span<Lookup> lookups);
  // Calls `visit` for each selected value, in no particular order, until it returns false. `visit`
  // runs outside the scan's read sections, so it may do I/O and use this session. A key that exists
  // throughout is visited exactly once; the scan is no snapshot. If it skipped damaged values, it
  // fails with `corrupt` after visiting all others.
  [[nodiscard]] Status scan(const ScanOptions& options,
                            const std::function<bool(const ScanEntry&)>& visit);
  // Performs a bounded part of a scan, from `cursor`, and returns the next cursor. The first and
  // the last are 0, and any node can continue. Up to 1,024 more values follow a `visit` that
  // returned false.
  [[nodiscard]] Result<std::uint64_t> resume_scan(
      const ScanOptions& options, std::uint64_t cursor,
      const std::function<bool(const ScanEntry&)>& visit);

  // Raises the pool's `index_capacity` while all nodes keep working, and evicts pages if it needs
  // their memory. Fails with `invalid_argument` if `capacity` is below the current one, and with
  // `full` if it does not fit. After an interruption it completes or has no effect, and may be
  // repeated. `report_progress` receives the initialised and the total bytes.
  [[nodiscard]] Status grow_index(
      std::uint64_t capacity,
      const std::function<void(std::uint64_t, std::uint64_t)>& report_progress = {});

  // On a full pool, waits a bounded time for reclamation (not inside a read section) and then
  // fails with `full`. So does `publish`, because a draft reserves no block.
  [[nodiscard]] Result<Draft> allocate(Key key, std::size_t value_size);
  // Makes the draft the key's value. It is saved when the call returns. With `expected`, fails
  // with `conflict` unless that is the current version.
  [[nodiscard]] Result<Version> publish(Draft draft, std::optional<Version> expected = {},
                                        ExpiryTime expiry = ExpiryTime::never);
  // Allocates, stores and publishes.
  [[nodiscard]] Result<Version> put(Key key, Bytes value, std::optional<Version> expected = {},
                                    ExpiryTime expiry = ExpiryTime::never);
  // Performs each of `writes` as its own `put`, in far fewer round trips, and sets each result.
  // Writes to one key take effect in order. If any write has failed, returns the first such error.
  [[nodiscard]] Status put_batch(std::span<Write> writes);
  // Publishes up to kMaxAtomicWriteCount distinct keys at one instant, or none of them if any write
  // fails. Fails with `timeout` if other writers of those keys interrupt every attempt for a lease.
  [[nodiscard]] Status put_atomic(std::span<Write> writes);
  // Fails with `not_found` if the key has no value, and with `conflict` if it has another version
  // than `expected`.
  [[nodiscard]] Status erase(Key key, std::optional<Version> expected = {});

  // Submits a `put` of a copy of `write`, whose `result` it ignores. Each call has exactly one
  // completion, which reports any failure. The put takes effect at some instant before its
  // completion is collected, and is saved from then on; until then a read may or may not see it.
  // Puts to one key take effect in order, and any other write of this session, and its destructor,
  // first finish all pending puts. It blocks only while it finishes earlier puts to bound its
  // buffers, or as `put` does on a full pool. Puts that run out of memory complete with
  // `outcome_unknown`.
  void put_async(const Write& write, std::uint64_t tag = 0);
  // Advances the pending puts, moves the oldest completions to `completions` in the order of
  // submission, and returns their number. A put may not start before this call or the next one.
  [[nodiscard]] std::size_t poll_completions(std::span<PutCompletion> completions);
  // The same, but waits until it has filled `completions` or no put is pending.
  [[nodiscard]] std::size_t wait_for_completions(std::span<PutCompletion> completions);
  // Returns the number of submitted puts whose completions have not been collected.
  [[nodiscard]] std::size_t get_pending_put_count() const;

  // Returns the time `time_to_live` from now, which must be positive. From a value's expiry time
  // on, its key is absent for every call. Each write sets the expiry anew; to keep it, pass it on.
  [[nodiscard]] Result<ExpiryTime> compute_expiry(Duration time_to_live);
  // Returns how long remains until `expiry`: at least zero, and Duration::max() for `never`.
  [[nodiscard]] Duration get_time_to_live(ExpiryTime expiry);

  // Waits up to `timeout` (not at all inside a read section) and then fails with `timeout`. Locks
  // are not reentrant, and their names are separate from those of values. The wait for a fenced
  // holder's extension is not limited by `timeout`; see Lock::extend.
  [[nodiscard]] Result<Lock> acquire_lock(Key name, Duration timeout = Duration::max());
  // The same, but a request on `stop_token` ends the wait as its timeout would.
  [[nodiscard]] Result<Lock> acquire_lock(Key name, Duration timeout,
                                          const std::stop_token& stop_token);

  [[nodiscard]] Incarnation get_incarnation() const;
  // Fails with `fenced` if the session's incarnation is fenced.
  [[nodiscard]] Status check_attached();

 private:
  friend struct detail::Access;
  explicit Session(std::unique_ptr<detail::SessionState> state);
  std::unique_ptr<detail::SessionState> state_;
};

}  // namespace rackpool
