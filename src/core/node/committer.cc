#include "core/node/committer.h"

#include <algorithm>
#include <bitset>

#include "core/base/backoff.h"
#include "core/node/retry_limit.h"

namespace rackpool {
namespace {

using namespace std::chrono_literals;
using Outcome = Commit::Outcome;

constexpr int kMaxPauseLeaseCount = 4;

}  // namespace

Committer::Committer(Port& port, const Layout& layout, Runtime& runtime, Membership& membership,
                     const SignalBoard& signals, SectionStack& sections, IndexWriter& index,
                     ObjectAppender& objects)
    : port_(port),
      layout_(layout),
      runtime_(runtime),
      membership_(membership),
      sections_(sections),
      index_(index),
      objects_(objects),
      reservation_(port, layout, membership.get_sections(), signals) {}

bool Committer::check_conditions(std::span<Publish> publishes) {
  commits_.clear();
  for (std::size_t index = 0; index < publishes.size(); ++index) {
    Commit& commit = publishes[index].commit;
    // Writes to one key are decided in order.
    if (commit.expected && std::ranges::none_of(publishes.first(index), [&](const Publish& other) {
          return other.commit.probe.hash == commit.probe.hash;
        }))
      commits_.push_back(&commit);
  }
  if (commits_.empty()) return false;
  index_.reserve_scratch(commits_.size());
  {
    const SectionStack::PacedCall call(sections_);
    const SectionGuard section(sections_);
    index_.check_conditions(commits_);
  }
  return std::ranges::count(commits_, Outcome::conflict, &Commit::outcome) != 0;
}

[[gnu::always_inline]] inline bool Committer::update_foreign_filters() {
  if (!reservation_.update_foreign_filters()) return false;
  index_.set_reserved_tenants(reservation_.list_reserved_tenants());
  return true;
}

[[gnu::always_inline]] inline std::uint64_t Committer::find_foreign_filter(
    std::span<Commit* const> commits) {
  if (!update_foreign_filters()) return 0;
  for (const Commit* commit : commits) {
    if (commit->probe.get_kind() != ObjectKind::value) continue;
    if (const std::uint64_t filter = reservation_.find_foreign_filter(*commit)) return filter;
  }
  return 0;
}

template <typename Attempt>
[[gnu::always_inline]] inline Outcome Committer::retry_commits(std::span<Commit* const> commits,
                                                               Attempt attempt,
                                                               const TimePoint& deadline) {
  constexpr int kImmediateRetryCount = 2;
  // A pending transaction needs at most three round trips, so one that outlasts this many attempts
  // has a slow, paused or dead owner.
  constexpr int kAbortRetryCount = 6;
  constexpr Duration kMaxRetryPause = 200ms;
  const SectionStack::PacedCall call(sections_);
  Backoff backoff(runtime_, 4us, 500us);
  RetryLimit limit(runtime_, layout_, sections_);
  index_.reserve_scratch(commits.size());
  failures_ = {};
  for (int retry_count = 0;; ++retry_count) {
    while (const std::uint64_t filter = find_foreign_filter(commits)) {
      // A section that retains references cannot be renewed, so waits would get the node fenced.
      if (!sections_.try_renew()) {
        deferred_filter_ = filter;
        break;
      }
      if (runtime_.get_time() >= deadline || !port_.is_attached()) break;
      // That section may belong to another session of this thread.
      if (membership_.has_old_section()) break;
      runtime_.sleep_for(layout_.parameters.tick_interval);
      failures_ = {};
    }
    if (index_.is_past_deadline(*commits[0])) return commits[0]->outcome = Outcome::retry;
    Outcome outcome{};
    if (RACKPOOL_MUTANT(commit_outside_section)) {
      outcome = attempt(retry_count >= kAbortRetryCount);
    } else {
      const SectionGuard section(sections_);
      outcome = attempt(retry_count >= kAbortRetryCount);
    }
    index_.report_damage();
    for (const Commit* commit : commits) objects_.discard_unlinked(*commit);
    if (outcome != Outcome::retry || !port_.is_attached()) return outcome;
    record_failure(commits);
    // Two inserters of one key, or two transactions, can otherwise undo each other for ever.
    if (retry_count < kImmediateRetryCount) continue;
    if (runtime_.get_time() >= deadline) return outcome;
    // The marker of a dead writer alone causes no timeout.
    if (retry_count > kAbortRetryCount && !limit.allows_retry()) return outcome;
    backoff.sleep();
    // A full pause before each attempt would starve a writer of a contended key.
    if (!sections_.is_open()) port_.wait_for_admission(kMaxRetryPause);
  }
}

// A detached node never sees the reservation end, and the thread may have another session's read
// section open.
void Committer::wait_for_reservation(std::uint64_t filter) const {
  const PoolParameters& parameters = layout_.parameters;
  const TimePoint deadline = runtime_.get_time() + parameters.renew_deadline / 2;
  while (reservation_.has_active_filter(filter) && !membership_.has_old_section() &&
         runtime_.get_time() < deadline)
    runtime_.sleep_for(parameters.tick_interval);
}

KeyFilter Committer::find_busy_keys(std::span<Commit* const> commits, bool has_previous_sample) {
  const std::size_t level_count = layout_.levels->get_level_count();
  const std::size_t slot_count = level_count * kPairSlotCount;
  ArenaVector<PoolOffset> lines(2 * level_count * commits.size());
  for (std::size_t index = 0; index < commits.size(); ++index)
    list_key_lines(layout_, commits[index]->probe, level_count, &lines[2 * level_count * index]);
  ArenaVector<std::uint64_t> words(slot_count * commits.size());
  port_.load_word_lines(lines, words);
  KeyFilter filter;
  for (std::size_t index = 0; index < commits.size(); ++index) {
    const Probe& probe = commits[index]->probe;
    std::uint64_t sum = 0;
    for (const std::uint64_t word : std::span(words).subspan(index * slot_count, slot_count))
      sum += Slot(word).get_committed_tag() == probe.tag ? word : 0;
    if (std::exchange(slot_sums_[index], sum) != sum && has_previous_sample)
      filter.add_key(layout_, probe);
  }
  return filter;
}

// Each reservation follows a period without one, in which the other writers proceed.
[[gnu::cold]] void Committer::record_failure(std::span<Commit* const> commits) {
  constexpr int kMinFailureCount = 2;
  // The reservation lasts for this many attempts, and the time that other nodes take to see it.
  constexpr int kReservedAttemptCount = 6;
  if (commits[0]->probe.get_kind() != ObjectKind::value || sections_.retains_references() ||
      reservation_.is_held())
    return;
  const TimePoint now = runtime_.get_time();
  if (failures_.count++ == 0) failures_.start_time = now;
  const Duration duration = now - failures_.start_time;
  if (failures_.count < kMinFailureCount || duration < RetryLimit::get_timeout(layout_)) return;
  KeyFilter filter;
  if (commits.size() == 1) {
    filter.add_key(layout_, commits[0]->probe);
  } else {
    filter = find_busy_keys(commits, failures_.count == failures_.sampled_count + 1);
  }
  failures_.sampled_count = failures_.count;
  const std::uint64_t tick_count =
      kReservedAttemptCount * duration / (failures_.count - 1) / layout_.parameters.tick_interval +
      4 * membership_.get_timing().get_max_epoch_skew();
  if (!filter.is_empty() && reservation_.try_reserve(filter, tick_count)) failures_ = {};
}

void Committer::commit_one(Commit& commit) {
  const std::array commits{&commit};
  retry_commits(commits, [&](bool may_abort) {
    index_.try_commit_batch(commits, may_abort, objects_.get_appender());
    return commit.outcome;
  });
  reservation_.release_keys();
}

void Committer::attempt_first_writes(std::span<Publish> publishes) {
  while (attempt_undecided_writes(publishes)) {
  }
}

bool Committer::attempt_undecided_writes(std::span<Publish> publishes) {
  // Below this share of decided writes, an attempt loads too many keys in vain.
  constexpr std::size_t kMaxAttemptsPerDecision = 16;
  commits_.clear();
  superseded_.clear();
  std::bitset<4096> seen_hashes;
  // Of keys with a write that neither is attempted nor can be superseded.
  std::bitset<4096> waiting_hashes;
  std::bitset<4096> blocked_hashes;
  update_foreign_filters();
  for (Publish& publish : publishes) {
    const Probe& probe = publish.commit.probe;
    const std::size_t bit = probe.hash % seen_hashes.size();
    if (const Outcome outcome = publish.commit.outcome; outcome != Outcome::retry) {
      // The caller repeats these two, before the later writes of their keys.
      if (outcome == Outcome::expired || outcome == Outcome::over_quota) blocked_hashes[bit] = true;
      continue;
    }
    if (blocked_hashes[bit]) continue;
    if (const std::uint64_t filter = reservation_.find_foreign_filter(publish.commit)) {
      if (!sections_.retains_references()) {
        // The next reservation may begin during this loop, and not contain the key.
        blocked_hashes[bit] = !RACKPOOL_MUTANT(pass_reserved_write);
        continue;
      }
      deferred_filter_ = filter;
    }
    const auto has_same_key = [&](const Commit* other) { return probe.has_same_key(other->probe); };
    const auto earlier =
        seen_hashes[bit] ? std::ranges::find_if(commits_, has_same_key) : commits_.end();
    seen_hashes[bit] = true;
    if (earlier == commits_.end()) {
      commits_.push_back(&publish.commit);
    } else if (index_.supersedes_writes() && !waiting_hashes[bit] && !(*earlier)->expected &&
               !publish.commit.expected) {
      superseded_.emplace_back(std::exchange(*earlier, &publish.commit),
                               earlier - commits_.begin());
    } else if (!RACKPOOL_MUTANT(supersede_across_conditional_write)) {
      waiting_hashes[bit] = true;
    }
  }
  index_.reserve_scratch(commits_.size());
  if (!commits_.empty()) {
    const SectionGuard section(sections_);
    index_.try_commit_batch(commits_, false, objects_.get_appender());
  }
  index_.report_damage();
  for (const Commit* commit : commits_) objects_.discard_unlinked(*commit);
  for (const auto& [commit, successor_index] : superseded_) {
    const Outcome outcome = commits_[successor_index]->outcome;
    if (outcome != Outcome::committed && outcome != Outcome::superseded) continue;
    RACKPOOL_EVENT(write_superseded_in_batch);
    commit->outcome = Outcome::superseded;
    commit->unlinked = {};
  }
  // A section that retains references cannot be renewed, so a RetryLimit must bound its retries.
  if (!port_.has_network_latency() || sections_.retains_references()) return false;
  const auto is_undecided = [](const Commit& commit) { return commit.outcome == Outcome::retry; };
  const auto decided_count = static_cast<std::size_t>(std::ranges::count_if(
      commits_, [&](const Commit* commit) { return !is_undecided(*commit); }));
  return decided_count != 0 && decided_count * kMaxAttemptsPerDecision >= commits_.size() &&
         std::ranges::count_if(publishes, is_undecided, &Publish::commit) > 1;
}

// It ends before a write that is decided but not committed, since its caller may still repeat that.
std::size_t Committer::attempt_in_order(std::span<Publish> publishes) {
  commits_.clear();
  update_foreign_filters();
  bool is_previous_pending = false;
  for (Publish& publish : publishes) {
    Commit& commit = publish.commit;
    commit.follows_previous = publish.write->follows_previous && is_previous_pending;
    is_previous_pending = commit.outcome != Outcome::committed;
    if (!is_previous_pending) continue;
    if (commit.outcome != Outcome::retry || reservation_.find_foreign_filter(commit) != 0) break;
    commits_.push_back(&commit);
  }
  if (commits_.empty() || index_.is_past_deadline()) return 0;
  index_.reserve_scratch(commits_.size());
  {
    const SectionGuard section(sections_);
    index_.try_commit_in_order(commits_, objects_.get_appender());
  }
  index_.report_damage();
  for (const Commit* commit : commits_) objects_.discard_unlinked(*commit);
  return std::ranges::count(commits_, Outcome::committed, &Commit::outcome);
}

Duration Committer::get_transaction_timeout() const {
  return sections_.is_open() ? RetryLimit::get_timeout(layout_) : layout_.parameters.lease_duration;
}

// Other writers abort a transaction that delays them, so a slow node can lose every race.
Outcome Committer::commit_transaction(std::span<Publish> publishes) {
  objects_.get_appender().send_deferred_lines();
  commits_.clear();
  for (Publish& publish : publishes) commits_.push_back(&publish.commit);
  const PoolParameters& parameters = layout_.parameters;
  const Duration timeout = get_transaction_timeout();
  TimePoint time = runtime_.get_time();
  // The time that a long batch of lookups pauses transactions does not count, up to this limit.
  const TimePoint max_time = sections_.is_open() ? time : time + kMaxPauseLeaseCount * timeout;
  TimePoint deadline = time + timeout;
  const auto attempt = [&](bool may_abort) {
    // An export that would make this call time out fails instead.
    const bool is_urgent =
        may_abort && runtime_.get_time() > time + parameters.lease_duration * 3 / 4;
    const Outcome outcome =
        index_.try_commit_transaction(commits_, may_abort, sections_.get_epoch(), is_urgent);
    if (index_.take_pause()) {
      // Other writers of its keys need not wait for the pause too.
      reservation_.release_keys();
      failures_ = {};
      time = std::min(runtime_.get_time(), max_time);
      deadline = time + timeout;
    }
    return outcome;
  };
  const Outcome outcome = retry_commits(commits_, attempt, deadline);
  reservation_.release_keys();
  return outcome;
}

}  // namespace rackpool
