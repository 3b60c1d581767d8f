#include "core/node/session_state.h"

#include <algorithm>
#include <set>

#include "core/base/errors.h"
#include "core/base/placeholder.h"
#include "core/base/thread_arena.h"
#include "core/index/absence_validator.h"
#include "core/index/batch_validator.h"
#include "core/node/access.h"
#include "core/node/bulk_call.h"
#include "core/node/byte_reservation.h"
#include "core/node/retry_limit.h"
#include "core/node/snapshot_reservation.h"

namespace rackpool::detail {
namespace {

// Returns how many of the first `lookups` share a read section, which bounds its round trips and
// the bytes that it transfers.
std::size_t count_section_lookups(std::span<const Lookup> lookups) {
  constexpr std::size_t kMaxSectionBytes = 16 * kMaxValueBytes;
  if (lookups.size() * kMaxValueBytes <= kMaxSectionBytes) return lookups.size();
  const std::size_t max_count = std::min(lookups.size(), IndexReader::kMaxBatchSize);
  std::size_t count = 0;
  for (std::size_t total_bytes = 0; count < max_count && total_bytes < kMaxSectionBytes; ++count)
    total_bytes += lookups[count].output.size();
  return count;
}

// The next pass may find a shorter value or none, and no byte of this one may remain.
void clear_outputs(std::span<const Lookup> lookups) {
  for (const Lookup& lookup : lookups) {
    if (!lookup.result || lookup.offset >= lookup.result->size) continue;
    std::fill_n(lookup.output.begin(),
                std::min(lookup.output.size(), lookup.result->size - lookup.offset), std::byte{0});
  }
}

void hide_value(Lookup& lookup) {
  clear_outputs({&lookup, 1});
  lookup.result = make_error(ErrorCode::not_found);
}

constexpr ExpiryTime kNoExpiry{UINT64_MAX};

ExpiryTime get_expiry(const Lookup& lookup) {
  return lookup.result ? remove_placeholder_bit(lookup.result->expiry) : ExpiryTime::never;
}

// Returns kNoExpiry if no value of `lookups` expires.
ExpiryTime find_earliest_expiry(std::span<const Lookup> lookups) {
  ExpiryTime time = kNoExpiry;
  for (const Lookup& lookup : lookups) {
    if (get_expiry(lookup) != ExpiryTime::never) time = std::min(time, get_expiry(lookup));
  }
  return time;
}

bool has_expired_at(const Lookup& lookup, ExpiryTime time) {
  return find_earliest_expiry({&lookup, 1}) <= time;
}

void hide_values_until(std::span<Lookup> lookups, ExpiryTime time) {
  for (Lookup& lookup : lookups) {
    if (has_expired_at(lookup, time)) hide_value(lookup);
  }
}

void hide_placeholders(std::span<Lookup> lookups) {
  for (Lookup& lookup : lookups) {
    if (lookup.result && is_placeholder(lookup.result->expiry)) hide_value(lookup);
  }
}

}  // namespace

SessionState::SessionState(std::shared_ptr<Member> member, SectionTable::Slot& slot)
    : member_(std::move(member)),
      sections_(member_->membership.get_sections(), slot),
      reader_(member_->port, member_->layout, member_->runtime, member_->stamps,
              member_->tuning.uses_stamps, member_->damage),
      writer_(*member_, sections_) {}

SessionState::~SessionState() {
  RACKPOOL_ASSERT(!sections_.is_open());
  put_queue_.finish_puts();
}

void SessionState::begin_read() {
  member_->port.register_thread();
  reader_.reserve_scratch(reader_.get_group_size());
  prefault_thread_arena();
  sections_.enter();
}

[[gnu::always_inline]] inline void SessionState::begin_lookups(std::size_t lookup_count) {
  member_->port.register_thread();
  // More than one group is needed only if the port stops being direct.
  if (sections_.is_open()) lookup_count = std::min(lookup_count, reader_.get_group_size());
  reader_.reserve_scratch(lookup_count);
  if (++call_count_ == 0) [[unlikely]] {
    call_start_time_ = member_->runtime.get_time();
  }
}

// A revoked node's section protects nothing, so only a check after the last load validates it.
[[gnu::always_inline]] inline Status SessionState::end_lookups(std::span<Lookup> lookups,
                                                               bool is_complete) {
  if (RACKPOOL_MUTANT(skip_lookup_attachment_check)) return {};
  Port& port = member_->port;
  const bool is_attached = lookups.empty() ? port.is_attached() : port.confirm_round_trips();
  if (call_count_ == 0) [[unlikely]] {
    member_->counters->lookup_durations.record_duration(member_->runtime.get_time() -
                                                        call_start_time_);
  }
  if (is_attached && is_complete) [[likely]] {
    return {};
  }
  auto error = is_attached
                   ? RetryLimit::make_timeout_error(RetryLimit::get_timeout(member_->layout))
                   : member_->make_fenced_error();
  for (Lookup& lookup : lookups) {
    if (!RACKPOOL_MUTANT(keep_fenced_output)) std::ranges::fill(lookup.output, std::byte{0});
    lookup.result = error;
  }
  return error;
}

[[gnu::always_inline]] inline Status SessionState::read_objects(ObjectKind kind,
                                                                std::span<Lookup> lookups,
                                                                std::span<FoundObject> found) {
  begin_lookups(lookups.size());
  bool is_checked_early = false;
  if (RACKPOOL_MUTANT(check_attachment_before_loads))
    is_checked_early = member_->port.is_attached();
  {
    const SectionGuard section(sections_);
    reader_.look_up(kind, lookups, sections_.get_epoch(), found);
  }
  const bool is_complete =
      !reader_.take_deferral() || finish_deferred_lookups(kind, lookups, found);
  if (!found.empty()) sections_.retain_references();
  reader_.report_failures();
  if (is_checked_early) return {};
  return end_lookups(lookups, is_complete);
}

[[gnu::always_inline]] inline Status SessionState::read_unexpired_objects(
    ObjectKind kind, std::span<Lookup> lookups, std::span<FoundObject> found,
    bool shows_placeholders) {
  Status status = read_objects(kind, lookups, found);
  if (reader_.take_found_expiry() && status) [[unlikely]] {
    status = erase_expired_values(lookups, [&] { return read_objects(kind, lookups, found); });
    if (!shows_placeholders) hide_placeholders(lookups);
  }
  return status;
}

Status SessionState::look_up(ObjectKind kind, std::span<Lookup> lookups,
                             std::span<FoundObject> found) {
  return read_unexpired_objects(kind, lookups, found, /*shows_placeholders=*/false);
}

Status SessionState::look_up_with_placeholders(std::span<Lookup> lookups) {
  return read_unexpired_objects(ObjectKind::value, lookups, {}, /*shows_placeholders=*/true);
}

Status SessionState::erase_expired_values(std::span<Lookup> lookups,
                                          const std::function<Status()>& repeat) {
  // The first repetition begins after `time`. A version that only a later one finds had therefore
  // expired before its publication, as a tombstone has.
  constexpr int kMaxRepetitionCount = 2;
  const Result<ExpiryTime> time = member_->clock.confirm_expiries(lookups, get_expiry);
  if (!time) {
    RACKPOOL_TRY(end_lookups(lookups, /*is_complete=*/true));
    clear_outputs(lookups);
    for (Lookup& lookup : lookups) lookup.result = tl::unexpected(time.error());
    return tl::unexpected(time.error());
  }
  const auto has_expired = [&](const Lookup& lookup) {
    return get_expiry(lookup) != ExpiryTime::never && get_expiry(lookup) <= *time;
  };
  for (int count = 0; !is_read_only(); ++count) {
    std::vector<Key> keys;
    bool has_only_tombstones = true;
    for (const Lookup& lookup : lookups) {
      if (!has_expired(lookup)) continue;
      keys.push_back(lookup.key);
      has_only_tombstones &= get_expiry(lookup) == PoolClock::kPastTime;
    }
    if (keys.empty()) return {};
    const bool is_erased = erase_expired_keys(keys).has_value();
    if (has_only_tombstones || count == kMaxRepetitionCount) break;
    if (!is_erased) return end_lookups(lookups, /*is_complete=*/false);
    clear_outputs(lookups);
    RACKPOOL_TRY(repeat());
    std::ignore = reader_.take_found_expiry();
  }
  for (Lookup& lookup : lookups) {
    if (has_expired(lookup)) hide_value(lookup);
  }
  return {};
}

Status SessionState::erase_expired_keys(std::span<const Key> keys) {
  const Status status = writer_.erase_expired_values(keys);
  return status || !is_read_only() ? status : member_->check_attached();
}

[[gnu::cold]] bool SessionState::finish_deferred_lookups(ObjectKind kind, std::span<Lookup> lookups,
                                                         std::span<FoundObject> found,
                                                         TransactionPause* pause) {
  RACKPOOL_EVENT(lookup_deferred);
  if (!found.empty() && lookups.size() > 1) sections_.retain_references();
  const SectionStack::PacedCall call(sections_, /*max_pause=*/{});
  RetryLimit limit(member_->runtime, member_->layout, sections_);
  for (std::size_t index = 0; index < lookups.size(); ++index) {
    for (bool is_deferred = has_error(lookups[index].result, ErrorCode::timeout); is_deferred;
         is_deferred = reader_.take_deferral()) {
      if (!limit.allows_retry()) return false;
      if (pause != nullptr) pause->renew_pause();
      const SectionGuard section(sections_);
      reader_.look_up(kind, lookups.subspan(index, 1), sections_.get_epoch(),
                      found.empty() ? found : found.subspan(index));
    }
  }
  return true;
}

std::size_t SessionState::read_remote_section(std::span<Lookup> lookups, std::size_t min_count) {
  static_assert(SectionByteBudget::kMaxBytes <= IndexReader::kMaxRemoteBatchBytes);
  reader_.reserve_remote_scratch(lookups.size());
  const TimePoint start_time = member_->runtime.get_time();
  // The margin covers the variation between batches.
  const ByteReservation reservation(member_->section_byte_budget, member_->reserved_section_bytes,
                                    reader_.estimate_bytes(lookups.size()) * 5 / 4, start_time);
  const SectionGuard section(sections_);
  const IndexReader::Prefix prefix =
      reader_.look_up_prefix(lookups, sections_.get_epoch(), min_count, reservation.get_bytes());
  reservation.record_section(prefix.byte_count, start_time, member_->runtime.get_time());
  return prefix.lookup_count;
}

[[gnu::always_inline]] inline bool SessionState::read_pass(std::span<Lookup> lookups,
                                                           TransactionPause* pause) {
  reader_.begin_trace();
  const bool uses_byte_budget =
      lookups.size() > IndexReader::kMaxBatchSize && is_message_batch(member_->port, sections_);
  for (std::span<Lookup> remaining = lookups; !remaining.empty();) {
    std::size_t count = count_section_lookups(remaining);
    if (pause != nullptr) pause->renew_pause();
    if (uses_byte_budget) {
      count = read_remote_section(remaining, count);
    } else {
      const SectionGuard section(sections_);
      reader_.look_up_and_trace(remaining.first(count), sections_.get_epoch());
    }
    remaining = remaining.subspan(count);
  }
  const bool is_complete =
      !reader_.take_deferral() || finish_deferred_lookups(ObjectKind::value, lookups, {}, pause);
  reader_.end_trace();
  reader_.report_failures();
  return is_complete;
}

[[gnu::always_inline]] inline Status SessionState::read_batch(std::span<Lookup> lookups) {
  Port& port = member_->port;
  begin_lookups(lookups.size());
  // A pause between two passes would make them differ, again and again.
  const SectionStack::PacedCall call(sections_);
  const ChangeCounts earlier_counts = are_counts_changing_ && !port.has_network_latency()
                                          ? TransactionTable(port, member_->layout).load_counts()
                                          : known_counts_;
  const bool is_complete = read_pass(lookups);
  const TransactionTrace& pass = reader_.get_trace();
  are_counts_changing_ = std::exchange(known_counts_, pass.counts) != pass.counts;
  return end_lookups(lookups,
                     is_complete && (is_pass_valid(pass, earlier_counts) || repeat_batch(lookups)));
}

Status SessionState::get_batch(std::span<Lookup> lookups) {
  if (lookups.size() <= 1) return look_up(ObjectKind::value, lookups);
  if (lookups.size() <= IndexReader::kDirectGroupSize ||
      !is_message_batch(member_->port, sections_))
    return read_unexpired_batch(lookups);
  Status status = read_unexpired_batch(distinct_lookups_.select_lookups(lookups));
  distinct_lookups_.copy_results(lookups, status);
  return status;
}

Status SessionState::read_unexpired_batch(std::span<Lookup> lookups) {
  Status status = read_batch(lookups);
  if (reader_.take_found_expiry() && status) [[unlikely]] {
    status = erase_expired_values(lookups, [&] { return read_batch(lookups); });
    if (status && !is_read_only()) status = repeat_after_atomic_expiry(lookups);
    hide_placeholders(lookups);
  }
  return status;
}

Status SessionState::get_snapshot(std::span<Lookup> lookups) {
  Status status = get_snapshot_with_placeholders(lookups);
  hide_placeholders(lookups);
  return status;
}

// Other calls erase the values of an atomic publish one by one once they have expired. So a pass
// that misses a key must have no atomic version that had expired at its end.
Status SessionState::repeat_after_atomic_expiry(std::span<Lookup> lookups) {
  constexpr int kMaxRepetitionCount = 2;
  const auto is_absent = [](const Lookup& lookup) {
    return has_error(lookup.result, ErrorCode::not_found);
  };
  for (int count = 0;; ++count) {
    const ExpiryTime expiry = reader_.get_trace().earliest_expiry;
    if (expiry == kNoExpiry || std::ranges::none_of(lookups, is_absent)) return {};
    const std::optional<bool> has_expired = member_->clock.has_expired(expiry);
    if (has_expired != true)
      return member_->port.is_attached() ? Status() : end_lookups(lookups, true);
    clear_outputs(lookups);
    // Such versions keep expiring during each pass.
    if (count == kMaxRepetitionCount) return get_snapshot_with_placeholders(lookups);
    RACKPOOL_TRY(read_batch(lookups));
    std::ignore = reader_.take_found_expiry();
    RACKPOOL_TRY(erase_expired_values(lookups, [&] { return read_batch(lookups); }));
  }
}

Result<ExpiryTime> SessionState::request_time_if_due(ExpiryTime expiry) {
  if (expiry == kNoExpiry) return ExpiryTime::never;
  RACKPOOL_ASSIGN(bounds, member_->clock.estimate_time());
  if (expiry > round_time_down(bounds.upper)) return ExpiryTime::never;
  return member_->clock.request_time().map(round_time_down);
}

// The instant of a snapshot is the start of its last pass. A value that expired after that instant
// must stay in the results.
Result<bool> SessionState::hide_overdue_values(std::span<Lookup> lookups, ExpiryTime reached_time) {
  // Covers the error of the estimate, within the promised 1 s.
  constexpr Duration kMaxExpiryDelay = std::chrono::milliseconds(250);
  RACKPOOL_ASSIGN(bounds, member_->clock.estimate_time());
  const Duration pass_time = bounds.lower - (member_->runtime.get_uptime() - pass_start_uptime_);
  const Duration overdue_time = std::max(pass_time - kMaxExpiryDelay, Duration::zero());
  const ExpiryTime time = std::max(reached_time, round_time_down(overdue_time));
  // A write that had checked the expiry in time may have replaced one, unless that is a tombstone.
  // Its key has then existed at the instant, even if it is absent by now.
  std::vector<Key> keys;
  std::vector<Version> versions;
  std::set<std::pair<std::uint64_t, std::uint64_t>> seen_versions;
  for (const Lookup& lookup : lookups) {
    if (!has_expired_at(lookup, time) || lookup.result->expiry == PoolClock::kPastTime) continue;
    const Version version = lookup.result->version;
    if (!seen_versions.emplace(version.writer, version.sequence).second) continue;
    keys.push_back(lookup.key);
    versions.push_back(version);
  }
  if (!keys.empty()) {
    const Status status = writer_.erase_expired_values(keys, versions);
    if (has_error(status, ErrorCode::conflict)) return false;
    RACKPOOL_TRY(status);
  }
  hide_values_until(lookups, time);
  return true;
}

// A valid pass has found the atomic versions that its keys had when it began. So have the other
// versions that the previous pass has found too. AbsenceValidator covers the absent keys.
//
// Values that expire after the first pass are erased only after the valid one. If each pass erased
// them, the passes would differ for as long as the keys keep expiring.
Status SessionState::get_snapshot_with_placeholders(std::span<Lookup> lookups, TimePoint deadline) {
  // A reservation needs about this many to take effect.
  constexpr int kMinFailureCount = 8;
  if (lookups.size() <= 1) return look_up_with_placeholders(lookups);
  ExpiryTime unexpired_time = kNoExpiry;
  const auto repeat_pass = [&] {
    pass_start_uptime_ = member_->runtime.get_uptime();
    return read_batch(lookups);
  };
  const auto read_keys = [&](const std::function<Status()>& repeat) -> Status {
    RACKPOOL_TRY(repeat_pass());
    if (!reader_.take_found_expiry() || is_read_only() ||
        find_earliest_expiry(lookups) >= unexpired_time)
      return {};
    RACKPOOL_TRY(erase_expired_values(lookups, repeat));
    unexpired_time = find_earliest_expiry(lookups);
    return {};
  };
  // The call's own erases thus precede the stripes that validate it.
  RACKPOOL_TRY(read_keys([&] {
    known_stripes_ = load_erase_stripes(member_->port, member_->layout, member_->runtime);
    return repeat_pass();
  }));
  AbsenceValidator absences(member_->port, member_->layout, member_->runtime, lookups,
                            known_stripes_);
  RetryLimit limit(member_->runtime, member_->layout, sections_);
  SnapshotReservation reservation(*member_, writer_.get_reservation());
  for (int failure_count = 1;; ++failure_count) {
    const std::uint64_t previous_digest = reader_.get_trace().get_plain_digest();
    // No key of a valid pass is erased after this time, which thus includes the expiry of each
    // atomic publish that the pass misses in part.
    const ExpiryTime earliest_expiry = is_read_only() ? kNoExpiry : find_earliest_expiry(lookups);
    const Result<ExpiryTime> reached_time = request_time_if_due(earliest_expiry);
    if (!reached_time) return end_lookups(lookups, /*is_complete=*/false);
    clear_outputs(lookups);
    RACKPOOL_TRY(read_keys(repeat_pass));
    const AbsenceValidator::Outcome outcome = absences.validate_pass();
    if (!member_->port.confirm_round_trips()) return end_lookups(lookups, /*is_complete=*/false);
    const bool is_unchanged = reader_.get_trace().get_plain_digest() == previous_digest &&
                              outcome != AbsenceValidator::Outcome::changed;
    if (is_unchanged && outcome == AbsenceValidator::Outcome::valid) {
      if (is_read_only()) return erase_expired_values(lookups, repeat_pass);
      if (unexpired_time == kNoExpiry) return {};
      // An atomic publish that the previous pass had not found may be due.
      if (*reached_time != ExpiryTime::never || find_earliest_expiry(lookups) >= earliest_expiry) {
        const Result<bool> is_hidden = hide_overdue_values(lookups, *reached_time);
        if (!is_hidden) return end_lookups(lookups, /*is_complete=*/false);
        if (*is_hidden) return {};
      }
    }
    if (!limit.allows_retry() ||
        (failure_count >= kMinFailureCount && member_->runtime.get_time() >= deadline))
      return end_lookups(lookups, /*is_complete=*/false);
    reservation.record_failure(lookups, is_unchanged);
  }
}

Status SessionState::load(const FoundObject& object, std::size_t offset, MutableBytes output) {
  member_->port.register_thread();
  Status status = reader_.load(object, offset, output);
  if (RACKPOOL_MUTANT(skip_load_attachment_check)) return status;
  if (output.empty() ? member_->port.is_attached() : member_->port.confirm_round_trips()) {
    return status;
  }
  std::ranges::fill(output, std::byte{0});
  return member_->make_fenced_error();
}

bool SessionState::repeat_batch(std::span<Lookup> lookups) {
  // Over a network, few passes fit in the timeout of `limit`.
  const int first_paused_pass =
      sections_.retains_references() && member_->port.has_network_latency() ? 1 : 3;
  const TransactionTable transactions(member_->port, member_->layout);
  RetryLimit limit(member_->runtime, member_->layout, sections_);
  BatchValidator validator(member_->port, member_->layout, member_->runtime, lookups,
                           reader_.get_trace());
  const SectionTable& section_table = member_->membership.get_sections();
  TransactionPause pause(member_->port, member_->layout, section_table);
  Epoch pass_epoch = sections_.get_epoch();
  for (int pass_count = 1;; ++pass_count) {
    RACKPOOL_EVENT(batch_repeated);
    clear_outputs(lookups);
    const bool is_paused = pass_count >= first_paused_pass;
    const TransactionTrace& pass = reader_.get_trace();
    if (is_paused) pause.begin_pass(pass_epoch, validator.get_tenants());
    pass_epoch = section_table.get_node_epoch();
    // Commits between the previous pass and the pause must not cost another paused pass.
    if (is_paused) validator.reload_commit_stripes();
    pass_start_uptime_ = member_->runtime.get_uptime();
    const bool is_complete =
        (!is_paused || limit.allows_retry()) && read_pass(lookups, is_paused ? &pause : nullptr);
    // A pause does not end the transaction of a dead writer.
    if (is_complete && is_paused && pass.pending_slot) {
      std::optional<SectionGuard> section(std::in_place, sections_);
      if (RACKPOOL_MUTANT(settle_batch_marker_outside_section)) section.reset();
      transactions.settle_slot(*pass.pending_slot,
                               Slot(member_->port.load_word(*pass.pending_slot)));
    }
    known_counts_ = pass.counts;
    if (is_complete && !validator.validate_pass(pass) && member_->port.confirm_round_trips())
      continue;
    pause.end_pause();
    return is_complete;
  }
}

void Access::enable_placeholders(Session& session) {
  get_state(session).get_writer().enable_placeholders();
}

void Access::begin_import(Session& session) {
  Member& member = get_state(session).get_member();
  member.tenant_accounts.disable_limits();
  member.allocator.begin_import();
}

}  // namespace rackpool::detail
