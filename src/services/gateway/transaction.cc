#include "services/gateway/transaction.h"

#include "core/base/backoff.h"
#include "core/base/errors.h"
#include "core/base/placeholder.h"
#include "core/node/batch_calls.h"

namespace rackpool::gateway {
namespace {

using namespace std::chrono_literals;

// The first load of a value has room for this much, unless there are many keys.
constexpr std::size_t kInitialValueBytes = 1024;
constexpr std::size_t kInitialTotalBytes = 64 << 10;
// Of the values that one transaction loads, and of those in its reply.
constexpr std::size_t kMaxTotalBytes = kTenantLimits.max_request_bytes;
constexpr std::size_t kMaxKeyCount = kTenantLimits.max_argument_count;
// Less is not worth a charge, and is never refused.
constexpr std::size_t kMinChargedBytes = 256 << 10;
constexpr int kImmediateRetryCount = 4;
// Estimates an entry, with its spare capacity, its index and its lookup.
constexpr std::size_t kEntryBytes = 512;
// Of one run of the commands, which only compute. It is checked after each kTimedCommandCount.
constexpr Duration kRunTimeout = 10s;
constexpr std::size_t kTimedCommandCount = 64;
// The commit timeout of an attempt after kRetryTimeout, unless a time to live is shorter.
constexpr Duration kLastTimeout = 60s;

}  // namespace

Transaction::Entry& Transaction::get_entry(std::string_view key) {
  if (!entries_.empty() && entries_.back().key == key) return entries_.back();
  // Most commands have one key, which needs no index.
  if (entries_.size() == 1) entry_indexes_.emplace(entries_[0].key, 0);
  if (const auto index = entry_indexes_.find(key); index != entry_indexes_.end())
    return entries_[index->second];
  if (entries_.size() == kMaxKeyCount) {
    status_ = make_error(ErrorCode::invalid_argument,
                         concatenate("the transaction has more than ", kMaxKeyCount, " keys"));
    return entries_.back();
  }
  if (!entries_.empty()) entry_indexes_.emplace(key, entries_.size());
  return entries_.emplace_back(Entry{key});
}

const std::optional<Transaction::Value>& Transaction::read_entry(std::string_view key,
                                                                 bool needs_bytes) {
  Entry& entry = get_entry(key);
  if (entry.is_written) return entry.written;
  needs_load_ |= !entry.is_read || (needs_bytes && !entry.needs_bytes);
  entry.is_read = true;
  entry.needs_bytes |= needs_bytes;
  return entry.stored;
}

std::optional<Transaction::Value> Transaction::find_value(std::string_view key) {
  return read_entry(key, true);
}

bool Transaction::reserve_reply_value(std::size_t value_bytes) {
  reply_value_bytes_ += value_bytes;
  reply_bytes_ += value_bytes;
  if (status_) status_ = reserve_memory(loaded_values_.get_size());
  return status_.has_value();
}

bool Transaction::finish_command(std::size_t reply_bytes) {
  reply_bytes_ = reply_bytes;
  if (status_) status_ = reserve_memory(loaded_values_.get_size());
  if (status_ && ++command_count_ % kTimedCommandCount == 0) {
    const TimePoint now = std::chrono::steady_clock::now();
    run_deadline_ = std::min(run_deadline_, now + kRunTimeout);
    if (now >= run_deadline_) {
      status_ = make_error(ErrorCode::invalid_argument,
                           concatenate("the commands compute for more than ", kRunTimeout / 1s,
                                       " s; nothing was executed"));
    }
  }
  return status_.has_value();
}

std::optional<ExpiryTime> Transaction::find_expiry(std::string_view key) {
  const std::optional<Value>& value = read_entry(key, false);
  return value ? std::optional(value->expiry) : std::nullopt;
}

Version Transaction::find_version(std::string_view key) {
  read_entry(key, false);
  return get_entry(key).version;
}

std::optional<Transaction::Value> Transaction::find_placeholder(std::string_view key) {
  read_entry(key, false);
  Entry& entry = get_entry(key);
  needs_load_ |= entry.buffer_bytes < kPlaceholderBytes;
  entry.buffer_bytes = std::max(entry.buffer_bytes, kPlaceholderBytes);
  return entry.placeholder;
}

void Transaction::put_value(std::string_view key, Value value) {
  Entry& entry = get_entry(key);
  entry.is_written = true;
  entry.written = value;
}

bool Transaction::erase_value(std::string_view key) {
  if (!read_entry(key, false)) return false;
  Entry& entry = get_entry(key);
  entry.is_written = true;
  entry.written.reset();
  return true;
}

void Transaction::erase_placeholder(std::string_view key) { get_entry(key).is_written = true; }

void Transaction::put_copy(std::string_view key, Value value) {
  std::vector<char>& bytes = get_entry(key).copied_bytes;
  copied_bytes_ -= bytes.capacity();
  bytes.assign(value.bytes.begin(), value.bytes.end());
  copied_bytes_ += bytes.capacity();
  put_value(key, {{bytes.data(), bytes.size()}, value.expiry});
}

ExpiryTime Transaction::compute_expiry(Duration time_to_live) {
  // This run will be repeated, so it saves the request.
  if (needs_load_) return kMaxValueExpiry;
  const Result<ExpiryTime> expiry = converter_.compute_expiry(*session_, time_to_live);
  if (!expiry) status_ = tl::unexpected(expiry.error());
  return expiry.value_or(ExpiryTime::never);
}

Duration Transaction::get_time_to_live(ExpiryTime expiry) {
  return session_->get_time_to_live(expiry);
}

Status Transaction::reserve_memory(std::size_t loaded_bytes) {
  if (std::max(loaded_bytes, reply_value_bytes_) > kMaxTotalBytes) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate("the values of the reply exceed ", kMaxTotalBytes, " bytes"));
  }
  const std::size_t bytes =
      loaded_bytes + reply_bytes_ + copied_bytes_ + entries_.size() * kEntryBytes;
  // Other threads share the counters, so the charge rises in steps.
  if (bytes < kMinChargedBytes || bytes <= charge_.get_amount() ||
      charge_.try_set_amount(bytes + kMinChargedBytes / 4))
    return {};
  return make_share_error();
}

// A value's size is known only from a lookup, so it repeats until each value has fit its buffer.
Status Transaction::load_entries(TimePoint deadline) {
  const std::size_t initial_bytes =
      std::min(kInitialValueBytes, kInitialTotalBytes / entries_.size());
  std::vector<Lookup> lookups;
  for (int load_count = 1;; ++load_count) {
    bool has_fit = true;
    std::size_t total_bytes = 0;
    for (Entry& entry : entries_) {
      if (entry.needs_bytes) entry.buffer_bytes = std::max(entry.buffer_bytes, initial_bytes);
      total_bytes += entry.buffer_bytes;
    }
    RACKPOOL_TRY(reserve_memory(total_bytes));
    loaded_values_.truncate(0);
    MutableBytes space = loaded_values_.extend(total_bytes);
    lookups.clear();
    for (const Entry& entry : entries_) {
      if (!entry.is_read) continue;
      lookups.push_back({store_.make_key(entry.key), space.first(entry.buffer_bytes)});
      space = space.subspan(entry.buffer_bytes);
    }
    const Status status = get_snapshot_until(*session_, lookups, deadline);
    RACKPOOL_TRY(has_error(status, ErrorCode::timeout) ? make_conflict_error() : status);
    auto lookup = lookups.begin();
    for (Entry& entry : entries_) {
      if (!entry.is_read) continue;
      auto& [key, output, offset, result] = *lookup++;
      entry.stored.reset();
      entry.placeholder.reset();
      entry.version = kAbsent;
      if (has_error(result, ErrorCode::not_found)) continue;
      RACKPOOL_TRY(result);
      (is_placeholder(result->expiry) ? entry.placeholder : entry.stored) =
          Value{to_text(output).substr(0, result->size), result->expiry};
      entry.version = result->version;
      if (!entry.needs_bytes || result->size <= output.size()) continue;
      // A value that keeps growing causes few repetitions.
      entry.buffer_bytes = std::min(std::max(result->size, 2 * output.size()), kMaxValueBytes);
      has_fit = false;
    }
    if (has_fit) return {};
    if (load_count > kImmediateRetryCount && std::chrono::steady_clock::now() >= deadline)
      return make_conflict_error();
  }
}

Status Transaction::commit_entry(const Entry& entry) {
  const Key key = store_.make_key(entry.key);
  const std::optional<Version> expected =
      entry.is_read ? std::optional(entry.version) : std::nullopt;
  if (entry.written) {
    return session_->put(key, to_bytes(entry.written->bytes), expected, entry.written->expiry)
        .map([](Version) {});
  }
  Status status = session_->erase(key, expected);
  return has_error(status, ErrorCode::not_found) ? make_error(ErrorCode::conflict) : status;
}

Status Transaction::commit_writes() {
  if (std::ranges::none_of(entries_, &Entry::is_written)) return {};
  // After a put and an erase of a key without a known version, only a tombstone replaces any
  // placeholder.
  if (entries_.size() == 1 && (entries_[0].written || entries_[0].version != kAbsent))
    return commit_entry(entries_[0]);
  if (entries_.size() > kMaxAtomicWriteCount) {
    return make_error(
        ErrorCode::invalid_argument,
        concatenate("an atomic write may access ", kMaxAtomicWriteCount,
                    " keys, but this one accesses ", entries_.size(), "; nothing was executed"));
  }
  std::vector<Write> writes;
  for (const Entry& entry : entries_) {
    if (!entry.is_read && !entry.is_written) continue;
    Write& write = writes.emplace_back(Write{store_.make_key(entry.key)});
    if (entry.is_read) write.expected = entry.version;
    if (entry.written) {
      write.value = to_bytes(entry.written->bytes);
      write.expiry = entry.written->expiry;
    } else {
      write.kind = entry.is_written ? Write::Kind::erase : Write::Kind::check;
    }
  }
  return session_->put_atomic(writes);
}

void Transaction::begin_run() {
  for (Entry& entry : entries_) {
    entry.is_written = false;
    entry.written.reset();
  }
  reply_bytes_ = 0;
  reply_value_bytes_ = 0;
  run_deadline_ = TimePoint::max();
  converter_ = {};
}

Status Transaction::run_commands(const std::function<void()>& run) {
  RACKPOOL_ASSIGN(session, store_.get_session());
  session_ = session;
  Runtime& runtime = get_system_runtime();
  Backoff backoff(runtime, 4us, 1ms);
  TimePoint deadline = TimePoint::max();
  Duration min_commit_timeout{};
  bool is_last_attempt = false;
  for (int failure_count = 0;;) {
    begin_run();
    run();
    RACKPOOL_TRY(status_);
    const TimePoint now = runtime.get_time();
    deadline = std::min(deadline, now + kRetryTimeout);
    if (!std::exchange(needs_load_, false)) {
      const Duration time_to_live = converter_.get_min_time_to_live();
      const Duration commit_timeout = std::max(
          min_commit_timeout,
          time_to_live == Duration::max() ? kRetryTimeout : compute_commit_timeout(time_to_live));
      const CommitDeadline commit_deadline(*session_, now + commit_timeout);
      Status status = commit_writes();
      const bool is_late = has_error(status, ErrorCode::timeout);
      if (!is_late && !has_error(status, ErrorCode::conflict)) return status;
      const Duration duration = runtime.get_time() - now;
      // The next attempt stores all values again, which may take as long.
      if (is_late) {
        min_commit_timeout = std::max(kCommitTimeoutFactor * commit_timeout,
                                      std::min(2 * duration, time_to_live / 2));
      }
      if (now + duration >= deadline) {
        // An attempt that only lacked time is followed by one with the longer timeout.
        const bool may_retry = is_late && duration >= commit_timeout
                                   ? !std::exchange(is_last_attempt, true)
                                   : failure_count == 0 && commit_timeout < kRetryTimeout;
        if (!may_retry) return is_late ? status : make_conflict_error();
        // Its transfer may be several times as slow, such as on a busy machine.
        if (is_last_attempt)
          min_commit_timeout =
              std::max(min_commit_timeout, std::min(kLastTimeout, time_to_live / 2));
      }
      if (++failure_count > kImmediateRetryCount) backoff.sleep();
    }
    RACKPOOL_TRY(load_entries(deadline));
  }
}

}  // namespace rackpool::gateway
