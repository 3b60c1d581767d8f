#include "core/node/cleaning_job.h"

#include "core/heap/heap.h"

namespace rackpool {
namespace {

// Each request lets the job free this many segments, so that the supply catches up with demand. The
// limit keeps a slow node from cleaning for the whole rack.
constexpr std::uint64_t kCreditSegmentCount = 2;
constexpr std::uint64_t kMaxCreditSegmentCount = 8;
// Another cleaner is overtaken once it has taken this many ticks, and this many times as long as
// this one's last attempt. Cleaners that are all slow thus leave each other alone.
constexpr std::uint64_t kMinOvertakingEpochs = 32;
constexpr std::uint64_t kOvertakingFactor = 4;
// Each has up to 5 MiB of buffers, 32 bytes for each object of its victim, and a destination.
constexpr std::size_t kMaxHelperCount = 7;

}  // namespace

CleaningJob::Cleaner::Cleaner(CleaningJob& job)
    : segments(job.port_, job.layout_, job.runtime_, job.table_, job.membership_.get_sections(),
               job.damage_, job.destination_claims_) {}

CleaningJob::CleaningJob(Port& port, const Layout& layout, Runtime& runtime, Membership& membership,
                         const SignalBoard& signals, SegmentTable& table, PageUsage& page_usage,
                         const DamageReporter& damage, SharedCounters& counters)
    : port_(port),
      layout_(layout),
      runtime_(runtime),
      membership_(membership),
      signals_(signals),
      table_(table),
      page_usage_(page_usage),
      damage_(damage),
      counters_(counters),
      cleaner_(*this),
      worker_(runtime) {}

void CleaningJob::start(std::function<void()> on_malformed_segment) {
  on_malformed_segment_ = std::move(on_malformed_segment);
  worker_.start("pool-cleaner", ThreadPriority::normal, [this] { return run_step(); });
}

PendingRecoveryWork CleaningJob::finish_cleaning() {
  if (close_destinations(Duration::zero())) return PendingRecoveryWork::unknown;
  const std::lock_guard lock(mutex_);
  if (!bound_destinations_.empty()) return PendingRecoveryWork::unknown;
  return retired_.empty() && due_.empty() && admitted_.empty() && retry_times_.empty()
             ? PendingRecoveryWork::none
             : PendingRecoveryWork::segments;
}

void CleaningJob::request_space(SpaceDemand demand) {
  const std::uint64_t segment_bytes = layout_.geometry.get_segment_bytes();
  {
    const std::lock_guard lock(mutex_);
    demand_.is_for_values |= demand.is_for_values;
    demand_.is_waiting |= demand.is_waiting;
    demand_.lacks_memory |= demand.lacks_memory;
    demand_.sufficient_tail_bytes =
        std::max(demand_.sufficient_tail_bytes, demand.sufficient_tail_bytes);
    credit_bytes_ = std::min(credit_bytes_ + kCreditSegmentCount * segment_bytes,
                             kMaxCreditSegmentCount * segment_bytes);
  }
  worker_.wake();
}

bool CleaningJob::help_cleaning(TimePoint deadline) {
  std::unique_lock lock(mutex_);
  if (credit_bytes_ == 0 || busy_helper_count_ >= kMaxHelperCount || worker_.is_stopping())
    return false;
  ++busy_helper_count_;
  if (idle_helpers_.empty()) idle_helpers_.push_back(std::make_unique<Cleaner>(*this));
  std::unique_ptr<Cleaner> helper = std::move(idle_helpers_.back());
  idle_helpers_.pop_back();
  lock.unlock();
  helper->deadline = deadline;
  const bool has_cleaned = clean_for_demand(*helper);
  if (has_cleaned) RACKPOOL_EVENT(writer_cleaned);
  lock.lock();
  --busy_helper_count_;
  idle_helpers_.push_back(std::move(helper));
  worker_.wake();
  return has_cleaned;
}

void CleaningJob::enqueue_segments(std::span<const SegmentId> segments) {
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
  Epoch epoch = membership_.load_epoch();
  if (RACKPOOL_MUTANT(retire_with_node_epoch)) epoch = membership_.get_sections().get_node_epoch();
  {
    const std::lock_guard lock(mutex_);
    retired_.push_back({segment, epoch});
  }
  worker_.wake();
}

void CleaningJob::add_bound_destination(const BoundDestination& destination) {
  {
    const std::lock_guard lock(mutex_);
    bound_destinations_.push_back(destination);
  }
  worker_.wake();
}

Duration CleaningJob::run_step() {
  port_.register_thread();
  free_expired();
  resume_cleanings();
  const bool has_more_due = clean_due_segment();
  // Its wait for admission would delay each due segment.
  const bool has_more_demand = admitted_.empty() && clean_for_demand(cleaner_);
  const Duration idle_timeout = 2 * get_sealing_interval(layout_);
  const bool has_destination = close_destinations(idle_timeout);
  const Duration retry_delay = enqueue_retries();
  if (has_more_due || has_more_demand) return Duration::zero();

  const std::lock_guard lock(mutex_);
  if (!retired_.empty() || !bound_destinations_.empty()) return layout_.parameters.tick_interval;
  return has_destination ? std::min(idle_timeout, retry_delay) : retry_delay;
}

Duration CleaningJob::enqueue_retries() {
  Duration delay = Worker::kUntilWoken;
  std::erase_if(retry_times_, [&, now = runtime_.get_time()](const auto& entry) {
    const auto& [id, time] = entry;
    if (time <= now) enqueue_segments({&id, 1});
    if (time > now) delay = std::min(delay, time - now);
    return time <= now;
  });
  return delay;
}

void CleaningJob::close_destination(Cleaner& cleaner) {
  cleaner.segments.close_destination();
  if (RACKPOOL_MUTANT(keep_empty_destination)) std::ignore = cleaner.segments.take_due();
  enqueue_segments(cleaner.segments.take_due());
}

bool CleaningJob::close_destinations(Duration min_idle_duration) {
  const auto is_idle = [&, now = runtime_.get_time()](const Cleaner& cleaner) {
    return now - cleaner.last_use_time >= min_idle_duration;
  };
  if (is_idle(cleaner_)) close_destination(cleaner_);
  std::unique_lock lock(mutex_);
  while (!idle_helpers_.empty() && is_idle(*idle_helpers_.front())) {
    const std::unique_ptr<Cleaner> helper = std::move(idle_helpers_.front());
    idle_helpers_.erase(idle_helpers_.begin());
    lock.unlock();
    close_destination(*helper);
    lock.lock();
  }
  return cleaner_.segments.has_destination() || !idle_helpers_.empty() || busy_helper_count_ != 0;
}

void CleaningJob::free_expired() {
  std::unique_lock lock(mutex_);
  while (!retired_.empty() && membership_.has_grace_period_ended(retired_.front().epoch)) {
    const Segment segment = retired_.front().segment;
    retired_.pop_front();
    lock.unlock();
    table_.free_segment(segment);
    lock.lock();
  }
}

void CleaningJob::resume_cleanings() {
  std::unique_lock lock(mutex_);
  const std::vector<BoundDestination> destinations = std::exchange(bound_destinations_, {});
  lock.unlock();
  for (const BoundDestination& destination : destinations) {
    if (try_resume_cleaning(destination)) {
      table_.store_victim(destination.segment.id, std::nullopt);
      // The first audit has counted the copies that were not linked yet as garbage.
      table_.request_audit({&destination.segment, 1});
    } else {
      const std::lock_guard retry_lock(mutex_);
      bound_destinations_.push_back(destination);
    }
  }
}

bool CleaningJob::try_resume_cleaning(const BoundDestination& destination) {
  const SegmentState victim = table_.load_state(destination.victim);
  if (victim.get_kind() != ObjectKind::value || victim.id == destination.segment.id) return true;
  // An audit will close the victim, unless it has been reused as a destination.
  if (has_label(victim.permission, kUnscannedLabel))
    return table_.load_victim(victim.id).has_value();
  // With another label, the victim has been emptied.
  if (!victim.is_closed() || has_label(victim.permission, 0)) return true;
  return !is_claimed(cleaner_, victim) &&
         clean_segment(cleaner_, victim, destination.segment.id).has_linked_copies;
}

bool CleaningJob::clean_due_segment() {
  if (admitted_.empty()) {
    std::unique_lock lock(mutex_);
    if (due_.empty()) return false;
    lock.unlock();
    port_.wait_for_admission(layout_.parameters.renew_deadline);
    lock.lock();
    admitted_.swap(due_);
  }
  const SegmentId id = admitted_.back();
  admitted_.pop_back();
  const SegmentState state = table_.load_state(id);
  const std::uint64_t segment_bytes = layout_.geometry.get_segment_bytes();
  if (!state.is_due(segment_bytes)) return true;
  const PoolParameters& parameters = layout_.parameters;
  // While values wait for segments, only an allocation's demand justifies the loss of that tail.
  if (state.is_mostly_unwritten(segment_bytes) &&
      signals_.was_raised_within(Signal::value_priority,
                                 parameters.renew_deadline / parameters.tick_interval)) {
    retry_times_[id] = runtime_.get_time() + parameters.renew_deadline / 2;
    return true;
  }
  const SegmentCleaner::Outcome outcome =
      is_claimed(cleaner_, state) ? SegmentCleaner::Outcome{} : clean_segment(cleaner_, state);
  if (outcome.retired) return true;
  // A pool may stay without a free segment for as long as nobody needs one.
  retry_times_[id] = runtime_.get_time() + (outcome.needs_destination ? parameters.lease_duration
                                                                      : parameters.tick_interval);
  return true;
}

bool CleaningJob::clean_for_demand(Cleaner& cleaner) {
  SpaceDemand demand;
  std::uint64_t initial_credit_bytes = 0;
  {
    const std::lock_guard lock(mutex_);
    if (credit_bytes_ == 0) return false;
    // A waiter repeats its request, so only the kind and the size are kept.
    demand = std::exchange(demand_, {.is_for_values = demand_.is_for_values,
                                     .sufficient_tail_bytes = demand_.sufficient_tail_bytes});
    initial_credit_bytes = credit_bytes_;
  }
  port_.wait_for_admission(std::clamp<Duration>(cleaner.deadline - runtime_.get_time(), {},
                                                layout_.parameters.renew_deadline));
  const SpaceEstimate estimate(layout_, table_, runtime_.get_random());
  if (std::ranges::any_of(estimate.get_sample(), [this](const Segment& segment) {
        return segment.is_malformed(layout_.geometry);
      })) {
    on_malformed_segment_();
  }
  const auto choose_victim = [&](std::optional<std::uint64_t> destination_bytes) {
    const auto is_taken = [&](const SegmentState& state) { return is_claimed(cleaner, state); };
    if (demand.lacks_memory) {
      // Only a value's demand moves values, which needs a destination.
      return estimate.choose_memory_victim(
          {.is_for_values = demand.is_for_values && destination_bytes}, page_usage_, is_taken);
    }
    return estimate.choose_victim(port_.get_incarnation(), demand, page_usage_, is_taken,
                                  destination_bytes);
  };
  SpaceEstimate::Victim victim = choose_victim(cleaner.segments.get_destination_bytes());
  SegmentCleaner::Outcome outcome;
  if (victim.segment != nullptr) outcome = clean_segment(cleaner, *victim.segment);
  // The victim's values did not fit into the tails, so only an eviction can make room for them.
  if (outcome.needs_destination) {
    const SpaceEstimate::Victim page_victim = choose_victim(std::nullopt);
    if (page_victim.segment != nullptr && page_victim.segment->get_kind() == ObjectKind::page) {
      victim = page_victim;
      outcome = clean_segment(cleaner, *victim.segment);
    }
  }
  if (victim.is_last_resort) close_destination(cleaner);

  // A lost race for the victim costs a little credit too, which bounds the retries.
  const std::uint64_t segment_bytes = layout_.geometry.get_segment_bytes();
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
  return victim.segment != nullptr && !outcome.needs_destination;
}

SegmentCleaner::Outcome CleaningJob::clean_segment(Cleaner& cleaner, const SegmentState& victim,
                                                   std::optional<SegmentId> bound_destination) {
  const SectionTable& sections = membership_.get_sections();
  const Epoch start_epoch = sections.get_node_epoch();
  const auto on_progress = [&] {
    free_expired();
    return !worker_.is_stopping() && runtime_.get_time() < cleaner.deadline;
  };
  const SegmentCleaner::Outcome outcome =
      bound_destination ? cleaner.segments.resume_cleaning(victim, *bound_destination, on_progress)
                        : cleaner.segments.clean_segment(victim, on_progress);
  if (outcome.retired) add_retired(*outcome.retired);
  enqueue_segments(cleaner.segments.take_due());
  (victim.get_kind() == ObjectKind::page ? counters_.evicted_bytes : counters_.evacuated_bytes)
      .fetch_add(outcome.removed_bytes, std::memory_order_relaxed);
  cleaner.last_use_time = runtime_.get_time();
  const PoolParameters& parameters = layout_.parameters;
  cleaner.last_attempt_epochs =
      std::min<std::uint64_t>(count_lag(start_epoch, sections.get_node_epoch()),
                              parameters.lease_duration / parameters.tick_interval);
  return outcome;
}

bool CleaningJob::is_claimed(const Cleaner& cleaner, const SegmentState& state) const {
  return get_claim_age(state.words.cleaner, membership_.get_sections().get_node_epoch()) <
             std::max(kMinOvertakingEpochs, kOvertakingFactor * cleaner.last_attempt_epochs) &&
         !(RACKPOOL_RARE_PATH(overtake_often) && runtime_.get_random() % 4 == 0);
}

}  // namespace rackpool
