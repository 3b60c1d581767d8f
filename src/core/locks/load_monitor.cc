#include "core/locks/load_monitor.h"

#include <algorithm>

namespace rackpool {
namespace {

using namespace std::chrono_literals;

// A holder is slow if the waiter's credit exceeds this multiple of its own. A holder with a third
// of a core and a fast link is thus never slow.
constexpr int kSlowdownFactor = 3;
// A window has at least kMinWindowStepCount steps. A holder that was slow gets short windows for
// kSlowLoaderMemory, since a reader may meet many of its locks in turn.
constexpr Duration kSlowLoaderMemory = 3s;
constexpr Duration kWindowDuration = 600ms;
constexpr Duration kShortWindowDuration = 40ms;
constexpr std::int64_t kMinWindowStepCount = 6;
// A gap between two steps that exceeds this and four intervals restarts a window, because the
// holder may have recovered since.
constexpr Duration kMaxWindowGap = 200ms;
constexpr Duration kSpinDuration = 80ms;
// Shorter round trips do not limit a load.
constexpr Duration kFastRoundTrip = 200us;
constexpr int kProbeRoundTripCount = 8;
constexpr Duration kMinProbeInterval = 50ms;

Incarnation get_holder(const LoadMonitor::Watch& watch) {
  return Incarnation{watch.entry.word & kIncarnationMask};
}

}  // namespace

// The interval is near a scheduler's time slice, so that waiting for a processor lengthens it
// measurably. In a large rack it grows to a tick.
LoadMonitor::LoadMonitor(Port& port, const Layout& layout, Runtime& runtime)
    : port_(port),
      layout_(layout),
      runtime_(runtime),
      interval_(std::min<Duration>(std::max<Duration>(5ms, layout.parameters.node_count * 100us),
                                   layout.parameters.tick_interval)),
      worker_(runtime) {}

// With a higher priority than a loader's, the thread would not be starved with it.
bool LoadMonitor::start_thread() try {
  worker_.start("pool-loads", ThreadPriority::normal, [this] { return run_step(); });
  may_start_ = false;
  return true;
} catch (const std::system_error&) {
  // The process is at its thread limit. Its waiters still poll, and its loads are taken over.
  return false;
}

void LoadMonitor::stop() {
  {
    const std::lock_guard lock(mutex_);
    may_start_ = false;
  }
  worker_.stop();
}

std::shared_ptr<LoadMonitor::Watch> LoadMonitor::watch_lock(LockEntry entry, Role role) {
  auto watch = std::make_shared<Watch>(entry, role);
  const std::lock_guard lock(mutex_);
  if (may_start_ && !start_thread()) return watch;
  watches_.push_back(watch);
  if (watch_count_++ == 0) worker_.wake();
  return watch;
}

LoadMonitor::Watches LoadMonitor::list_watches() {
  Watches watches;
  const std::lock_guard lock(mutex_);
  for (const auto& entry : watches_) {
    if (auto watch = entry.lock(); watch && watch->has_ended == 0) watches.push_back(watch);
  }
  watches_.assign(watches.begin(), watches.end());
  watch_count_ = watches.size();
  return watches;
}

Duration LoadMonitor::run_step() {
  const Watches watches = list_watches();
  if (watches.empty()) {
    step_time_.reset();
    return Worker::kUntilWoken;
  }
  port_.register_thread();
  const Duration processor_credit = measure_processor_credit();
  bool is_transferring = transfer_count_ != 0;
  if (RACKPOOL_MUTANT(charge_loader_for_slow_source)) is_transferring = true;
  const std::uint64_t credit_us =
      (is_transferring ? apply_round_trip(processor_credit) : processor_credit) / 1us;
  // Bounded, because a stall of the whole rack may reach the holder's credit a step later.
  const Duration own_credit = apply_round_trip(std::min(processor_credit, interval_));

  std::vector<WordOperation> operations;
  for (const auto& watch : watches) {
    using Kind = WordOperation::Kind;
    const std::uint64_t report_count = watch->has_progress.exchange(false) ? 1 : 0;
    operations.push_back({Kind::load, watch->entry.slot});
    operations.push_back({watch->role == Role::holder ? Kind::fetch_add : Kind::load,
                          get_progress_offset(layout_, watch->entry),
                          credit_us << 32 | report_count});
  }
  const TimePoint start_time = runtime_.get_time();
  port_.execute(operations);
  update_round_trip(runtime_.get_time() - start_time);

  std::map<Incarnation, Duration> credits;
  for (std::size_t index = 0; index < watches.size(); ++index) {
    Watch& watch = *watches[index];
    const auto total_us = static_cast<std::uint32_t>(operations[2 * index + 1].result >> 32);
    const auto previous_us = std::exchange(watch.credit_us, total_us);
    if (operations[2 * index].result != watch.entry.word) {
      end_watch(watch);
    } else if (previous_us && get_holder(watch) != port_.get_incarnation()) {
      Duration& credit = credits[get_holder(watch)];
      credit = std::max<Duration>(credit, (total_us - *previous_us) * 1us);
    }
  }
  std::erase_if(credits, [&](const auto& entry) {
    return !compare_credits(entry.first, own_credit, entry.second);
  });
  for (const auto& watch : watches) {
    if (!credits.contains(get_holder(*watch))) continue;
    watch->is_holder_slow = true;
    end_watch(*watch);
  }
  step_duration_ = runtime_.get_time() - start_time;
  return interval_;
}

// Returns the time since the previous step, times the square of the share in which the thread was
// not late: a scheduler delays a thread that mostly sleeps less than a loader. The process's own
// processor time is a lower bound, because a load that occupies all cores delays this thread too.
Duration LoadMonitor::measure_processor_credit() {
  const TimePoint now = runtime_.get_time();
  const Duration elapsed = now - std::exchange(step_time_, now).value_or(now);
  const Duration processor_time = runtime_.get_processor_time();
  const Duration used_time = processor_time - std::exchange(processor_time_, processor_time);
  const Duration nominal = step_duration_ + interval_;
  const auto credit =
      std::chrono::duration_cast<Duration>(1.0 * nominal / std::max(elapsed, nominal) * nominal);
  return std::min(elapsed, std::max(credit, used_time));
}

Duration LoadMonitor::apply_round_trip(Duration credit) const {
  if (RACKPOOL_MUTANT(ignore_loader_round_trip)) return credit;
  return credit * (kFastRoundTrip / 1us) / (std::max(round_trip_, kFastRoundTrip) / 1us);
}

// The estimate falls with any sample, but rises only in a probe. That blocks this node's stores
// for at most a sixteenth of the time.
void LoadMonitor::update_round_trip(Duration sample) {
  round_trip_ = std::min(round_trip_, sample);
  const TimePoint start_time = runtime_.get_time();
  if (sample <= kFastRoundTrip || start_time < next_probe_time_) return;
  is_probing_ = 1;
  TimePoint now = start_time;
  for (int count = 0; count < kProbeRoundTripCount && sample > kFastRoundTrip; ++count) {
    std::ignore = port_.load_word(layout_.load_progress);
    const TimePoint send_time = std::exchange(now, runtime_.get_time());
    sample = std::min(sample, now - send_time);
  }
  is_probing_ = 0;
  runtime_.wake_all(is_probing_);
  round_trip_ = sample;
  next_probe_time_ = start_time + std::max(kMinProbeInterval, 16 * (now - start_time));
}

void LoadMonitor::wait_for_probe() {
  while (is_probing_ != 0) runtime_.wait(is_probing_, 1, Worker::kUntilWoken);
}

bool LoadMonitor::compare_credits(Incarnation incarnation, Duration own_credit,
                                  Duration holder_credit) {
  const TimePoint now = runtime_.get_time();
  std::erase_if(holders_, [&](const auto& entry) {
    return now - entry.second.step_time > kSlowLoaderMemory;
  });
  auto& [window, step_time, slow_time] = holders_[incarnation];
  if (now - std::exchange(step_time, now) > std::max(kMaxWindowGap, 4 * interval_)) window = {};
  window.own_credit += own_credit;
  window.holder_credit += holder_credit;
  const bool was_slow = slow_time && now - *slow_time < kSlowLoaderMemory;
  const Duration duration = was_slow ? kShortWindowDuration : kWindowDuration;
  if (++window.step_count < std::max(duration / interval_, kMinWindowStepCount)) return false;
  if (RACKPOOL_MUTANT(skip_slow_load_takeover)) return false;
  if (RACKPOOL_MUTANT(ignore_waiter_speed)) window.own_credit = window.step_count * interval_;
  const Duration threshold = kSlowdownFactor * window.holder_credit;
  bool is_slow = window.own_credit > threshold;
  // An idle process can wake promptly on cores that would starve its load just as much.
  if (is_slow && !was_slow) {
    is_slow = window.own_credit * runtime_.measure_processor_share(kSpinDuration) > threshold;
  }
  if (is_slow) slow_time = now;
  window = {};
  return is_slow;
}

void LoadMonitor::end_watch(Watch& watch) {
  watch.has_ended = 1;
  runtime_.wake_all(watch.has_ended);
}

}  // namespace rackpool
