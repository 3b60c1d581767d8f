#include "core/node/session_writer.h"

#include <algorithm>
#include <bitset>

#include "core/base/backoff.h"
#include "core/base/errors.h"
#include "core/index/bucket_check.h"
#include "core/index/index_reader.h"
#include "core/node/retry_limit.h"

namespace rackpool {
namespace {

using namespace std::chrono_literals;
using Outcome = Commit::Outcome;

// A batch is performed in groups, each of which ends at one of these limits. Where round trips cost
// nothing, a group's scratch fits the processor's first-level cache.
constexpr std::size_t kDirectGroupSize = 64;
constexpr std::size_t kMaxGroupSize = 256;
constexpr std::uint64_t kMaxGroupBytes = std::uint64_t{256} << 10;
// Objects share an allocation up to this fraction of a segment, which bounds what its end wastes.
constexpr std::uint64_t kRunsPerSegment = 32;
constexpr int kMaxPauseLeaseCount = 4;

[[gnu::always_inline]] inline bool is_valid_write(const Layout& layout, ObjectKind kind,
                                                  const Key& key, std::size_t value_size) {
  return is_valid_key(kind, key) && value_size <= kMaxValueBytes &&
         make_header(key, value_size).get_object_bytes() <= layout.geometry.get_segment_bytes();
}

[[gnu::cold]] tl::unexpected<Error> make_write_error(const Layout& layout, ObjectKind kind,
                                                     const Key& key, std::size_t value_size) {
  RACKPOOL_TRY(check_key(kind, key));
  if (value_size > kMaxValueBytes) {
    return make_error(
        ErrorCode::invalid_argument,
        concatenate("the value has ", value_size, " bytes, but the limit is ", kMaxValueBytes));
  }
  return make_error(ErrorCode::invalid_argument,
                    concatenate("a value of ", value_size, " bytes does not fit in a segment of ",
                                layout.geometry.get_segment_bytes(), " bytes"));
}

// A page fault on a mapped file can take seconds, which inside an append would get the node fenced.
void prefault_value(Bytes value) {
  constexpr std::size_t kMinPageBytes = 4096;
  const volatile std::byte* const bytes = value.data();
  for (std::size_t position = 0; position < value.size();
       position +=
       kMinPageBytes - std::bit_cast<std::uintptr_t>(bytes + position) % kMinPageBytes) {
    [[maybe_unused]] const std::byte loaded = bytes[position];
  }
}

bool is_same_key(const Probe& first, const Probe& second) {
  return first.hash == second.hash && first.key.tenant == second.key.tenant &&
         first.key.name == second.key.name;
}

}  // namespace

SessionWriter::SessionWriter(Member& member, SectionStack& sections)
    : member_(member),
      sections_(sections),
      index_(member.port, member.layout, member.runtime, member.tuning.supersedes_writes,
             member.damage, member.index_quota),
      reservation_(member.port, member.layout, member.membership.get_sections(), member.signals),
      appender_(member.heap),
      objects_(member.port, appender_.get_progress()),
      quota_writer_(member.byte_quota),
      lease_tick_count_(member.layout.parameters.lease_duration /
                        member.layout.parameters.tick_interval) {}

Result<AllocationRequest> SessionWriter::make_request(ObjectKind kind, const Key& key,
                                                      std::size_t value_size, bool may_wait) {
  if (!is_valid_write(member_.layout, kind, key, value_size))
    return make_write_error(member_.layout, kind, key, value_size);
  const SizeClass size_class = get_size_class(make_header(key, value_size).get_object_bytes());
  return AllocationRequest{kind, get_block_bytes(size_class), key.tenant,
                           may_wait && !sections_.is_open()};
}

// Each part is built in place: a copy would reload its fields with wider loads, which stalls.
[[gnu::always_inline]] inline void SessionWriter::prepare_publish(
    Publish& publish, ObjectKind kind, const Key& key, KeyHasher& hasher, Bytes value,
    const std::optional<Version>& expected) {
  Commit& commit = publish.commit;
  new (&commit.probe) Probe(member_.layout, kind, key, hasher.hash_key(key));
  ObjectHeader& header = publish.header;
  header.set_fields(key, value.size(), member_.port.get_incarnation(), !expected);
  header.sequence = take_sequence_number();
  RACKPOOL_EVENT(publish_prepared, header.sequence);
  prefault_value(value);
  publish.value = value;
  commit.object = Slot(commit.probe.tag, {}, get_size_class(header.get_object_bytes()));
  commit.expected = expected;
  commit.outcome = Outcome::retry;
}

std::size_t SessionWriter::append_objects(std::span<Publish> publishes, bool may_wait,
                                          Status& status, Duration* atomic_wait_duration,
                                          Refusals* refusals) {
  const Commit& first = publishes[0].commit;
  if (member_.index_quota.needs_sample() && first.probe.get_kind() == ObjectKind::value)
      [[unlikely]] {
    member_.index_quota.update_sample();
  }
  AllocationRequest request{first.probe.get_kind(), first.object.get_block_bytes(),
                            first.probe.key.tenant, may_wait && !sections_.is_open()};
  const std::uint64_t max_bytes =
      std::max(member_.layout.geometry.get_segment_bytes() / kRunsPerSegment, kSealBytes / 4);
  std::uint64_t max_block_bytes = request.bytes;
  std::size_t count = 1;
  for (; count < publishes.size(); ++count) {
    const Commit& next = publishes[count].commit;
    if (request.bytes + next.object.get_block_bytes() > max_bytes ||
        !is_equal_text(next.probe.key.tenant, request.tenant)) {
      break;
    }
    request.bytes += next.object.get_block_bytes();
    max_block_bytes = std::max<std::uint64_t>(max_block_bytes, next.object.get_block_bytes());
  }
  if (request.kind == ObjectKind::value && atomic_wait_duration == nullptr) {
    const bool confirms_refusal =
        may_wait && (refusals == nullptr || !refusals->over_quota_tenants.contains(request.tenant));
    status = member_.allocator.charge_quota(
        {request.tenant, request.bytes, max_block_bytes, sections_.is_open(), confirms_refusal},
        quota_writer_);
    if (!status) {
      if (refusals != nullptr) refusals->over_quota_tenants.insert(request.tenant);
      return count;
    }
  }
  // A host can map a page only if its bytes start at a multiple of the processor's page size.
  if (request.kind == ObjectKind::page && member_.layout.parameters.pin_plane_count != 0 &&
      publishes[0].header.is_large() &&
      request.bytes + kSealBytes <= member_.layout.geometry.get_segment_bytes()) {
    request.aligned_position = publishes[0].header.get_value_position();
    request.bytes += kSealBytes;
  }
  const auto write_objects = [&](PoolOffset offset) {
    for (Publish& publish : publishes.first(count)) {
      Slot& object = publish.commit.object;
      object = Slot(object.get_tag(), offset, object.get_size_class());
      RACKPOOL_EVENT(object_added, publish.header.sequence, to_integer(offset));
      objects_.add_object(object, publish.commit.probe, publish.header, publish.value);
      offset = offset + object.get_block_bytes();
    }
    objects_.flush_objects();
  };
  Duration wait_duration{};
  Result<PoolOffset> offset = member_.allocator.append(
      appender_, request, write_objects,
      atomic_wait_duration != nullptr ? *atomic_wait_duration : wait_duration);
  if (!offset) {
    status = tl::unexpected(std::move(offset.error()));
    if (refusals != nullptr) refusals->is_pool_full = true;
  }
  return count;
}

Result<Version> SessionWriter::put(ObjectKind kind, const Key& key, Bytes value,
                                   const std::optional<Version>& expected, bool may_wait) {
  member_.port.register_thread();
  if (!is_valid_write(member_.layout, kind, key, value.size()))
    return make_write_error(member_.layout, kind, key, value.size());
  Publish publish;
  KeyHasher hasher(member_.layout, kind);
  prepare_publish(publish, kind, key, hasher, value, expected);
  const Probe& probe = publish.commit.probe;
  member_.port.prefetch_lines(probe.buckets.lines);
  if (expected && kind == ObjectKind::value && check_conditions({&publish, 1}))
    RACKPOOL_TRY(get_commit_status(Outcome::conflict));
  Status status;
  append_objects({&publish, 1}, may_wait, status);
  if (!status) quota_writer_.end_writes();
  RACKPOOL_TRY(status);
  Commit& commit = publish.commit;
  if (kind == ObjectKind::page) {
    member_.page_usage.report_insert({commit.object.get_offset(), commit.object.get_block_bytes()},
                                     probe.hash);
  }
  commit_one(commit);
  if (commit.outcome != Outcome::committed) discard_object(commit, commit.outcome);
  finish_commits();
  if (commit.outcome != Outcome::committed) RACKPOOL_TRY(get_commit_status(commit.outcome));
  return publish.header.get_version(member_.layout);
}

Status SessionWriter::erase(ObjectKind kind, const Key& key,
                            const std::optional<Version>& expected) {
  member_.port.register_thread();
  RACKPOOL_TRY(check_key(kind, key));
  Commit commit{Probe(member_.layout, kind, key), Slot(), expected};
  appender_.begin_commit();
  commit_one(commit);
  finish_commits();
  return get_commit_status(commit.outcome);
}

Status SessionWriter::put_batch(std::span<Write> writes) {
  member_.port.register_thread();
  if (writes.empty()) return member_.check_attached();
  Refusals refusals;
  for (std::size_t first = 0; first < writes.size();)
    first += put_group(writes.subspan(first), refusals);
  for (const Write& write : writes) {
    if (!write.result) return tl::unexpected(write.result.error());
  }
  return {};
}

std::size_t SessionWriter::put_group(std::span<Write> writes, Refusals& refusals) {
  const Layout& layout = member_.layout;
  const std::size_t max_count =
      std::min(writes.size(), member_.port.is_direct() ? kDirectGroupSize : kMaxGroupSize);
  grow_to(publishes_, max_count);
  KeyHasher hasher(layout, ObjectKind::value);
  std::size_t write_count = 0;
  std::size_t publish_count = 0;
  for (std::uint64_t total_bytes = 0; write_count < max_count && total_bytes < kMaxGroupBytes;) {
    Write& write = writes[write_count++];
    if (!is_valid_write(layout, ObjectKind::value, write.key, write.value.size())) [[unlikely]] {
      write.result = make_write_error(layout, ObjectKind::value, write.key, write.value.size());
      continue;
    }
    Publish& publish = publishes_[publish_count++];
    prepare_publish(publish, ObjectKind::value, write.key, hasher, write.value, write.expected);
    publish.write = &write;
    total_bytes += write.value.size();
  }

  std::span<Publish> remaining(publishes_.data(), publish_count);
  if (check_conditions(remaining)) {
    const Error error = get_commit_status(Outcome::conflict).error();
    const auto is_refused = [](const Publish& publish) {
      return publish.commit.outcome == Outcome::conflict;
    };
    for (const Publish& publish : remaining) {
      if (is_refused(publish)) publish.write->result = tl::unexpected(error);
    }
    remaining =
        remaining.first(remaining.size() - std::ranges::remove_if(remaining, is_refused).size());
  }

  // An uncommitted object keeps its segment from being cleaned, so only an allocation that follows
  // none may wait for space.
  for (const Publish& publish : remaining)
    member_.port.prefetch_lines(publish.commit.probe.buckets.lines);
  while (!remaining.empty()) {
    Status status;
    std::size_t count =
        append_objects(remaining, !refusals.is_pool_full, status, nullptr, &refusals);
    if (status) {
      while (status && count < remaining.size()) {
        const std::size_t next_count = append_objects(remaining.subspan(count), false, status);
        if (status) count += next_count;
      }
      commit_group(remaining.first(count));
    } else {
      quota_writer_.end_writes();
      for (const Publish& publish : remaining.first(count))
        publish.write->result = tl::unexpected(status.error());
    }
    remaining = remaining.subspan(count);
  }
  return write_count;
}

bool SessionWriter::check_conditions(std::span<Publish> publishes) {
  conditional_commits_.clear();
  for (std::size_t index = 0; index < publishes.size(); ++index) {
    Commit& commit = publishes[index].commit;
    // Writes to one key are decided in order.
    if (commit.expected && std::ranges::none_of(publishes.first(index), [&](const Publish& other) {
          return other.commit.probe.hash == commit.probe.hash;
        }))
      conditional_commits_.push_back(&commit);
  }
  if (conditional_commits_.empty()) return false;
  index_.reserve_scratch(conditional_commits_.size());
  {
    const SectionStack::PacedCall call(sections_);
    const SectionGuard section(sections_);
    index_.check_conditions(conditional_commits_);
  }
  return std::ranges::count(conditional_commits_, Outcome::conflict, &Commit::outcome) != 0;
}

// The first write of each key is attempted with the others. What is left is committed one at a
// time, in order.
void SessionWriter::commit_group(std::span<Publish> publishes) {
  const SectionStack::PacedCall call(sections_);
  commits_.clear();
  std::bitset<4096> seen_hashes;
  const std::uint64_t reserved_filter = reservation_.get_foreign_filter();
  for (Publish& publish : publishes) {
    const Probe& probe = publish.commit.probe;
    if (reservation_.contains_key(reserved_filter, probe)) {
      if (!sections_.retains_references()) continue;
      deferred_filter_ = reserved_filter;
    }
    const auto has_same_key = [&](const Commit* other) { return is_same_key(probe, other->probe); };
    if (seen_hashes[probe.hash % seen_hashes.size()] && std::ranges::any_of(commits_, has_same_key))
      continue;
    seen_hashes[probe.hash % seen_hashes.size()] = true;
    commits_.push_back(&publish.commit);
  }
  index_.reserve_scratch(commits_.size());
  if (!commits_.empty()) {
    const SectionGuard section(sections_);
    index_.try_commit_batch(commits_, false);
  }
  index_.report_damage();
  for (const Commit* commit : commits_) discard_unlinked(*commit);

  for (Publish& publish : publishes) {
    Commit& commit = publish.commit;
    if (commit.outcome == Outcome::retry ||
        (commit.outcome == Outcome::over_quota &&
         (!has_sampled_index_ || member_.index_quota.admit_insert(commit.probe, commit.object)))) {
      commit_one(commit);
    }
    Result<Version>& result = publish.write->result;
    if (!result) result.emplace();
    *result = publish.header.get_version(member_.layout);
    if (commit.outcome == Outcome::committed) continue;
    discard_object(commit, commit.outcome);
    if (const Status status = get_commit_status(commit.outcome); !status)
      result = tl::unexpected(status.error());
  }
  finish_commits();
}

Status SessionWriter::put_atomic(std::span<Write> writes) {
  member_.port.register_thread();
  if (writes.empty()) return member_.check_attached();
  Status status = prepare_atomic(writes).and_then([&] { return charge_atomic(); }).and_then([&] {
    return commit_atomic({publishes_.data(), writes.size()});
  });
  quota_writer_.end_writes();
  for (std::size_t index = 0; index < writes.size(); ++index) {
    writes[index].result =
        status.map([&] { return publishes_[index].header.get_version(member_.layout); });
  }
  return status;
}

Status SessionWriter::prepare_atomic(std::span<Write> writes) {
  if (writes.size() > kMaxAtomicWriteCount) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate("the atomic publish has ", writes.size(),
                                  " writes, but the limit is ", kMaxAtomicWriteCount));
  }
  grow_to(publishes_, writes.size());
  commits_.clear();
  KeyHasher hasher(member_.layout, ObjectKind::value);
  for (const Write& write : writes) {
    RACKPOOL_TRY(make_request(ObjectKind::value, write.key, write.value.size()));
    Publish& publish = publishes_[commits_.size()];
    prepare_publish(publish, ObjectKind::value, write.key, hasher, write.value, write.expected);
    for (std::size_t index = 0; index < commits_.size(); ++index) {
      if (!is_same_key(publish.commit.probe, commits_[index]->probe)) continue;
      return make_error(ErrorCode::invalid_argument,
                        concatenate("writes ", index, " and ", commits_.size(),
                                    " of the atomic publish have the same key"));
    }
    // No other write may be ordered between the transaction's keys.
    publish.header.is_unconditional = 0;
    publish.header.is_atomic = 1;
    commits_.push_back(&publish.commit);
  }
  return {};
}

// A sample of the index would miss the blocks that are not committed yet, so each tenant's blocks
// are charged at once.
Status SessionWriter::charge_atomic() {
  boost::container::static_vector<ByteQuota::Charge, kMaxAtomicWriteCount> charges;
  for (const Commit* commit : commits_) {
    const std::string_view tenant = commit->probe.key.tenant;
    auto charge = std::ranges::find(charges, tenant, &ByteQuota::Charge::tenant);
    if (charge == charges.end())
      charge = charges.insert(charge, {.tenant = tenant, .is_in_section = sections_.is_open()});
    const std::uint64_t block_bytes = commit->object.get_block_bytes();
    charge->bytes += block_bytes;
    charge->max_block_bytes = std::max(charge->max_block_bytes, block_bytes);
  }
  for (const ByteQuota::Charge& charge : charges)
    RACKPOOL_TRY(member_.allocator.charge_quota(charge, quota_writer_));
  return {};
}

// Other writers abort a transaction that delays them, so a slow node can lose every race.
Status SessionWriter::commit_atomic(std::span<Publish> publishes) {
  const PoolParameters& parameters = member_.layout.parameters;
  const Duration timeout =
      sections_.is_open() ? RetryLimit::get_timeout(member_.layout) : parameters.lease_duration;
  if (check_conditions(publishes)) return get_atomic_status(Outcome::conflict);
  Duration wait_duration{};
  Status status;
  std::size_t appended_count = 0;
  while (status && appended_count < publishes.size()) {
    const std::size_t count =
        append_objects(publishes.subspan(appended_count), true, status, &wait_duration);
    if (status) appended_count += count;
  }
  TimePoint time = member_.runtime.get_time();
  // The time that a long batch of lookups pauses transactions does not count, up to this limit.
  const TimePoint max_time = sections_.is_open() ? time : time + kMaxPauseLeaseCount * timeout;
  TimePoint deadline = time + timeout;
  const auto attempt = [&](bool may_abort) {
    // An export that would make this call time out fails instead.
    const bool is_urgent =
        may_abort && member_.runtime.get_time() > time + parameters.lease_duration * 3 / 4;
    const Outcome outcome =
        index_.try_commit_transaction(commits_, may_abort, sections_.get_epoch(), is_urgent);
    if (index_.take_pause()) {
      // Other writers of its keys need not wait for the pause too.
      reservation_.release_keys();
      failures_ = {};
      time = std::min(member_.runtime.get_time(), max_time);
      deadline = time + timeout;
    }
    return outcome;
  };
  const Outcome outcome = status ? retry_commits(commits_, attempt, deadline) : Outcome::retry;
  reservation_.release_keys();
  if (outcome != Outcome::committed) {
    for (const Publish& publish : publishes.first(appended_count))
      discard_object(publish.commit, outcome);
  }
  finish_commits();
  RACKPOOL_TRY(status);
  if (outcome == Outcome::retry && member_.port.is_attached())
    return RetryLimit::make_timeout_error(timeout);
  return get_atomic_status(outcome);
}

Status SessionWriter::get_atomic_status(Outcome outcome) {
  Status status = get_commit_status(outcome);
  if (has_error(status, ErrorCode::conflict)) {
    const auto failed = std::ranges::find(commits_, outcome, &Commit::outcome);
    status.error().message = concatenate("the key of write ", failed - commits_.begin(),
                                         " does not have the expected version");
  }
  return status;
}

template <typename Attempt>
[[gnu::always_inline]] inline Outcome SessionWriter::retry_commits(std::span<Commit* const> commits,
                                                                   Attempt attempt,
                                                                   const TimePoint& deadline) {
  constexpr int kImmediateRetryCount = 2;
  // A pending transaction needs at most three round trips, so one that outlasts this many attempts
  // has a slow, paused or dead owner.
  constexpr int kAbortRetryCount = 6;
  constexpr Duration kMaxRetryPause = 200ms;
  const SectionStack::PacedCall call(sections_);
  Backoff backoff(member_.runtime, 4us, 500us);
  RetryLimit limit(member_, sections_);
  index_.reserve_scratch(commits.size());
  failures_ = {};
  for (int retry_count = 0;; ++retry_count) {
    for (std::uint64_t filter = reservation_.get_foreign_filter();
         has_reserved_key(filter, commits); filter = reservation_.get_foreign_filter()) {
      // A section that retains references cannot be renewed, so waits would get the node fenced.
      if (!sections_.try_renew()) {
        deferred_filter_ = filter;
        break;
      }
      if (member_.runtime.get_time() >= deadline || !member_.port.is_attached()) break;
      // That section may belong to another session of this thread.
      if (member_.membership.has_old_section()) break;
      member_.runtime.sleep_for(member_.layout.parameters.tick_interval);
      failures_ = {};
    }
    Outcome outcome{};
    if (RACKPOOL_MUTANT(commit_outside_section)) {
      outcome = attempt(retry_count >= kAbortRetryCount);
    } else {
      const SectionGuard section(sections_);
      outcome = attempt(retry_count >= kAbortRetryCount);
    }
    index_.report_damage();
    for (const Commit* commit : commits) discard_unlinked(*commit);
    if (outcome == Outcome::over_quota && !std::exchange(has_sampled_index_, true)) [[unlikely]] {
      member_.index_quota.update_sample();
      continue;
    }
    if (outcome != Outcome::retry || !member_.port.is_attached()) return outcome;
    record_failure(commits);
    // Two inserters of one key, or two transactions, can otherwise undo each other for ever.
    if (retry_count < kImmediateRetryCount) continue;
    if (member_.runtime.get_time() >= deadline) return outcome;
    // The marker of a dead writer alone causes no timeout.
    if (retry_count > kAbortRetryCount && !limit.allows_retry()) return outcome;
    backoff.sleep();
    // A full pause before each attempt would starve a writer of a contended key.
    if (!sections_.is_open()) member_.port.wait_for_admission(kMaxRetryPause);
  }
}

[[gnu::always_inline]] inline bool SessionWriter::has_reserved_key(
    std::uint64_t filter, std::span<Commit* const> commits) const {
  return filter != 0 && std::ranges::any_of(commits, [&](const Commit* commit) {
           return commit->probe.get_kind() == ObjectKind::value &&
                  reservation_.contains_key(filter, commit->probe);
         });
}

// A detached node never sees the reservation end, and the thread may have another session's read
// section open.
void SessionWriter::wait_for_reservation(std::uint64_t filter) const {
  const PoolParameters& parameters = member_.layout.parameters;
  const TimePoint deadline = member_.runtime.get_time() + parameters.renew_deadline / 2;
  while (reservation_.has_active_filter(filter) && !member_.membership.has_old_section() &&
         member_.runtime.get_time() < deadline)
    member_.runtime.sleep_for(parameters.tick_interval);
}

std::uint64_t SessionWriter::find_busy_keys(std::span<Commit* const> commits,
                                            bool has_previous_sample) {
  ArenaVector<PoolOffset> lines(2 * commits.size());
  for (std::size_t index = 0; index < commits.size(); ++index)
    std::ranges::copy(commits[index]->probe.buckets.lines, &lines[2 * index]);
  ArenaVector<std::uint64_t> words(kPairSlotCount * commits.size());
  member_.port.load_word_lines(lines, words);
  std::uint64_t filter = 0;
  for (std::size_t index = 0; index < commits.size(); ++index) {
    const Probe& probe = commits[index]->probe;
    std::uint64_t sum = 0;
    for (const std::uint64_t word :
         std::span(words).subspan(index * kPairSlotCount, kPairSlotCount))
      sum += Slot(word).get_committed_tag() == probe.tag ? word : 0;
    if (std::exchange(slot_sums_[index], sum) != sum && has_previous_sample)
      filter |= reservation_.make_key_filter(probe);
  }
  return filter;
}

// Each reservation follows a period without one, in which the other writers proceed.
[[gnu::cold]] void SessionWriter::record_failure(std::span<Commit* const> commits) {
  constexpr int kMinFailureCount = 2;
  // The reservation lasts for this many attempts, and the time that other nodes take to see it.
  constexpr int kReservedAttemptCount = 6;
  if (commits[0]->probe.get_kind() != ObjectKind::value || sections_.retains_references() ||
      reservation_.is_held())
    return;
  const TimePoint now = member_.runtime.get_time();
  if (failures_.count++ == 0) failures_.start_time = now;
  const Duration duration = now - failures_.start_time;
  if (failures_.count < kMinFailureCount || duration < RetryLimit::get_timeout(member_.layout))
    return;
  const std::uint64_t filter =
      commits.size() == 1 ? reservation_.make_key_filter(commits[0]->probe)
                          : find_busy_keys(commits, failures_.count == failures_.sampled_count + 1);
  failures_.sampled_count = failures_.count;
  const std::uint64_t tick_count = kReservedAttemptCount * duration / (failures_.count - 1) /
                                       member_.layout.parameters.tick_interval +
                                   4 * member_.membership.get_timing().get_max_epoch_skew();
  if (filter != 0 && reservation_.try_reserve(filter, tick_count)) failures_ = {};
}

void SessionWriter::commit_one(Commit& commit) {
  const std::array commits{&commit};
  retry_commits(commits, [&](bool may_abort) {
    index_.try_commit_batch(commits, may_abort);
    return commit.outcome;
  });
  reservation_.release_keys();
}

[[gnu::always_inline]] inline void SessionWriter::discard_block(Slot slot, bool is_refused) {
  if (!slot.is_in_bounds(member_.layout)) return;
  RACKPOOL_EVENT(block_discarded, to_integer(slot.get_offset()), slot.get_block_bytes());
  discarded_.emplace_back(slot.get_offset(), slot.get_block_bytes(), slot.get_kind(), is_refused);
}

// A superseded put has succeeded, and a page has the same bytes whoever inserts it.
void SessionWriter::discard_object(const Commit& commit, Outcome outcome) {
  discard_block(commit.object, commit.object.get_kind() == ObjectKind::value &&
                                   outcome != Outcome::unknown && outcome != Outcome::superseded);
}

[[gnu::always_inline]] inline void SessionWriter::discard_unlinked(const Commit& commit) {
  if (!commit.unlinked.is_in_bounds(member_.layout)) return;
  discard_block(commit.unlinked);
  // An insert can unlink a page, and an erase has no object.
  if (commit.unlinked.get_kind() == ObjectKind::value && !commit.object.is_empty()) {
    quota_writer_.credit_overwrite(commit.probe.key.tenant, commit.object.get_block_bytes(),
                                   commit.unlinked.get_block_bytes());
  }
}

void SessionWriter::finish_commits() {
  if (!discarded_.empty()) {
    appender_.discard_blocks(discarded_);
    discarded_.clear();
    if (member_.signals.was_raised_within(Signal::pressure, lease_tick_count_)) [[unlikely]] {
      member_.signals.raise_once_per_tick(Signal::reclamation);
    }
  }
  has_sampled_index_ = false;
  quota_writer_.end_writes();
  appender_.end_commits();
}

Status SessionWriter::get_commit_status(Outcome outcome) {
  if (outcome == Outcome::committed) [[likely]] {
    return {};
  }
  if (outcome == Outcome::unknown) {
    RACKPOOL_EVENT(outcome_unknown_reported);
    return make_error(ErrorCode::outcome_unknown, member_.make_fenced_error().value().message +
                                                      "; the write took effect once or never");
  }
  if (!RACKPOOL_MUTANT(skip_write_attachment_check)) RACKPOOL_TRY(member_.check_attached());
  switch (outcome) {
    case Outcome::superseded:
      return {};
    case Outcome::retry:
      return RetryLimit::make_timeout_error(RetryLimit::get_timeout(member_.layout));
    case Outcome::conflict:
      return make_error(ErrorCode::conflict);
    case Outcome::corrupt:
      return make_error(ErrorCode::corrupt,
                        "the key's current version is damaged; overwrite it without a condition");
    case Outcome::lost:
      return make_loss_error();
    case Outcome::not_found:
      return make_error(ErrorCode::not_found);
    case Outcome::index_full:
      member_.counters->refused_count.fetch_add(1, std::memory_order_relaxed);
      return make_error(
          ErrorCode::full,
          concatenate("the index is full: there is no free slot for the key (index_capacity is ",
                      member_.layout.parameters.index_capacity, ")"));
    case Outcome::over_quota:
      member_.counters->refused_count.fetch_add(1, std::memory_order_relaxed);
      return make_error(ErrorCode::full,
                        concatenate("the index is full for this tenant, whose quota is ",
                                    member_.layout.parameters.tenant_quota_percent, "% or about ",
                                    member_.index_quota.get_max_key_count(), " keys"));
    default:
      return member_.make_fenced_error();
  }
}

std::uint64_t SessionWriter::take_sequence_number() {
  constexpr std::uint64_t kReservationSize = 1 << 16;
  if (RACKPOOL_MUTANT(reuse_version)) return 1;
  if (next_sequence_ == end_sequence_) {
    next_sequence_ = member_.next_sequence.fetch_add(kReservationSize);
    end_sequence_ = next_sequence_ + kReservationSize;
  }
  return next_sequence_++;
}

}  // namespace rackpool
