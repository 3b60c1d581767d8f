#include "node/cleaning_job.h"

#include "node/member.h"

namespace rackpool {
namespace {

// Each request lets the job free this many segments, so that the supply catches up with demand. The
// limit keeps a slow node from cleaning for the whole rack.
constexpr std::uint64_t kCreditSegmentCount = 2;
constexpr std::uint64_t kMaxCreditSegmentCount = 8;
// Another cleaner is overtaken once it has taken this many ticks, and this many times as long as
// this job's last attempt. Cleaners that are all slow thus leave each other alone.
constexpr std::uint64_t kMinOvertakingEpochs = 32;
constexpr std::uint64_t kOvertakingFactor = 4;

}  // namespace

CleaningJob::CleaningJob(Member& member)
    : member_(member),
      cleaner_(member.port, member.layout, member.runtime, member.segments,
               member.membership.get_sections(), member.damage),
      worker_(member.runtime) {}

void CleaningJob::start() {
  worker_.start("pool-cleaner", ThreadPriority::normal, [this] { return run_step(); });
}

bool CleaningJob::finish_cleaning() {
  cleaner_.close_destination();
  add_due(cleaner_.take_due());
  const std::lock_guard lock(mutex_);
  return !retired_.empty() || !due_.empty() || !deferred_.empty();
}

void CleaningJob::request_space(SpaceDemand demand) {
  const std::uint64_t segment_bytes = member_.layout.geometry.get_segment_bytes();
  {
    const std::lock_guard lock(mutex_);
    demand_.is_for_values |= demand.is_for_values;
    demand_.is_waiting |= demand.is_waiting;
    demand_.needs_tail |= demand.needs_tail;
    credit_bytes_ = std::min(credit_bytes_ + kCreditSegmentCount * segment_bytes,
                             kMaxCreditSegmentCount * segment_bytes);
  }
  worker_.wake();
}

void CleaningJob::add_due(std::span<const SegmentId> segments) {
  if (segments.empty()) return;
  {
    const std::lock_guard lock(mutex_);
    due_.insert(due_.end(), segments.begin(), segments.end());
  }
  worker_.wake();
}

// A reader that still holds one of the blocks entered its section before the block was unlinked.
// Only an epoch that is read from the pool afterwards is as late as its own.
void CleaningJob::add_retired(const Segment& segment) {
  const Epoch epoch = RACKPOOL_MUTANT(retire_with_node_epoch)
                          ? member_.membership.get_sections().get_node_epoch()
                          : member_.membership.load_epoch();
  {
    const std::lock_guard lock(mutex_);
    retired_.push_back({segment, epoch});
  }
  worker_.wake();
}

Duration CleaningJob::run_step() {
  member_.port.register_thread();
  free_expired();
  const bool has_more_due = clean_due_segment();
  if (clean_for_demand() || has_more_due) return Duration::zero();

  const Duration idle_timeout = 2 * get_sealing_interval(member_.layout);
  if (member_.runtime.get_time() - last_cleaning_time_ >= idle_timeout)
    cleaner_.close_destination();
  std::ranges::copy(cleaner_.take_due(), std::back_inserter(deferred_));
  const std::lock_guard lock(mutex_);
  std::ranges::copy(std::exchange(deferred_, {}), std::back_inserter(due_));
  if (!retired_.empty() || !due_.empty()) return member_.layout.parameters.tick_interval;
  return cleaner_.has_destination() ? idle_timeout : Worker::kUntilWoken;
}

void CleaningJob::free_expired() {
  std::unique_lock lock(mutex_);
  while (!retired_.empty() && member_.membership.has_grace_period_ended(retired_.front().epoch)) {
    const Segment segment = retired_.front().segment;
    retired_.pop_front();
    lock.unlock();
    member_.segments.free_segment(segment);
    lock.lock();
  }
}

bool CleaningJob::clean_due_segment() {
  SegmentId id{};
  {
    const std::lock_guard lock(mutex_);
    if (due_.empty()) return false;
    id = due_.back();
    due_.pop_back();
  }
  const SegmentState state = member_.segments.load_state(id);
  if (!state.is_due(member_.layout.geometry.get_segment_bytes())) return true;
  const SegmentCleaner::Outcome outcome =
      is_claimed(state) ? SegmentCleaner::Outcome{} : clean_segment(state);
  if (!outcome.retired && !outcome.needs_destination) deferred_.push_back(id);
  return true;
}

bool CleaningJob::clean_for_demand() {
  SpaceDemand demand;
  std::uint64_t initial_credit_bytes = 0;
  {
    const std::lock_guard lock(mutex_);
    if (credit_bytes_ == 0) return false;
    // A waiter repeats its request, so only the kind is kept.
    demand = std::exchange(demand_, {.is_for_values = demand_.is_for_values});
    initial_credit_bytes = credit_bytes_;
  }
  const SpaceSurvey survey = member_.survey_space();
  const SpaceSurvey::Victim victim = survey.choose_victim(
      demand, member_.page_usage, [this](const SegmentState& state) { return is_claimed(state); },
      cleaner_.get_destination_bytes());
  const SegmentCleaner::Outcome outcome =
      victim.segment != nullptr ? clean_segment(*victim.segment) : SegmentCleaner::Outcome{};
  if (victim.is_last_resort) cleaner_.close_destination();

  // A lost race for the victim costs a little credit too, which bounds the retries.
  const std::uint64_t segment_bytes = member_.layout.geometry.get_segment_bytes();
  std::uint64_t cost_bytes = segment_bytes / 8;
  if (victim.segment == nullptr || outcome.needs_destination) {
    cost_bytes = initial_credit_bytes;
  } else if (outcome.retired) {
    const bool is_page = victim.segment->get_kind() == ObjectKind::page;
    cost_bytes = segment_bytes - (is_page ? 0 : outcome.removed_bytes);
  }
  const std::lock_guard lock(mutex_);
  credit_bytes_ -= victim.is_last_resort ? credit_bytes_ : std::min(credit_bytes_, cost_bytes);
  if (credit_bytes_ == 0) demand_ = {};
  return credit_bytes_ != 0;
}

SegmentCleaner::Outcome CleaningJob::clean_segment(const SegmentState& victim) {
  const SectionTable& sections = member_.membership.get_sections();
  const Epoch start_epoch = sections.get_node_epoch();
  const SegmentCleaner::Outcome outcome = cleaner_.clean_segment(victim, [this] {
    free_expired();
    return !worker_.is_stopping();
  });
  if (outcome.retired) add_retired(*outcome.retired);
  SharedCounters& counters = *member_.counters;
  (victim.get_kind() == ObjectKind::page ? counters.evicted_bytes : counters.evacuated_bytes)
      .fetch_add(outcome.removed_bytes, std::memory_order_relaxed);
  last_cleaning_time_ = member_.runtime.get_time();
  const PoolParameters& parameters = member_.layout.parameters;
  last_cleaning_epochs_ =
      std::min<std::uint64_t>(count_lag(start_epoch, sections.get_node_epoch()),
                              parameters.lease_duration / parameters.tick_interval);
  return outcome;
}

bool CleaningJob::is_claimed(const SegmentState& state) const {
  return get_claim_age(state.words.cleaner, member_.membership.get_sections().get_node_epoch()) <
             std::max(kMinOvertakingEpochs, kOvertakingFactor * last_cleaning_epochs_) &&
         !(RACKPOOL_RARE_PATH(overtake_often) && member_.runtime.get_random() % 4 == 0);
}

}  // namespace rackpool
