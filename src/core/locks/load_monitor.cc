#include "core/locks/load_monitor.h"

#include <algorithm>
#include <bit>

namespace rackpool {
namespace {

using namespace std::chrono_literals;

// A holder is slow if the waiter's credit exceeds this multiple of its own.
constexpr int kSlowdownFactor = 3;
// A healthy load uses several cores. A holder that cannot get this share of one has
// 1 / kSaturatedCreditDivisor of its credit, so a waiter with three quarters of a core takes over.
constexpr double kMinCoreShare = 0.45;
constexpr int kSaturatedCreditDivisor = kSlowdownFactor + 1;
// Among nodes that share busy cores, the credits of one window can differ by kSlowdownFactor. A
// waiter with less than this share of a core thus needs twice that factor, or two windows in a row.
constexpr double kUncontendedCoreShare = 0.75;
// A holder with less than this share is idle, or so starved that its lateness shows it.
constexpr double kIdleCoreShare = 0.1;
constexpr Duration kStoppedProcessLateness = 50ms;
constexpr Duration kSaturationPeriod = 100ms;
constexpr Duration kSaturationSpinDuration = 30ms;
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
// A request of 128 KiB, at 330 MB/s. A holder is thus slow below 110 MB/s.
constexpr std::size_t kBandwidthProbeLoadCount = 4096;
constexpr Duration kFastBandwidthProbe = 400us;
// A holder reports no credit during a probe, which must thus be short beside a window.
constexpr Duration kBandwidthProbeTimeout = kWindowDuration / 8;
// Nobody waits long for a shorter load, and a probe would only delay it.
constexpr Duration kBandwidthProbeDelay = 100ms;
// With a smaller share, queued stores delay a holder's credit by much of a window. A waiter with
// such a link thus charges only itself for bandwidth.
constexpr double kMinBandwidthShare = 0.5 / kSlowdownFactor;
// Bounds the bandwidth probes of all waiters of a rack together.
constexpr Duration kWaiterProbeIntervalPerNode = 100ms;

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
      interval_(std::min<Duration>(std::max<Duration>(5ms, layout.get_node_count() * 100us),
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
    is_saturated_ = false;
    holding_duration_ = {};
    return Worker::kUntilWoken;
  }
  port_.register_thread();
  const TimePoint start_time = runtime_.get_time();
  const Duration elapsed = start_time - std::exchange(step_time_, start_time).value_or(start_time);
  const Duration processor_credit = measure_processor_credit(elapsed);
  bool is_transferring = transfer_count_ != 0;
  if (RACKPOOL_MUTANT(charge_loader_for_slow_source)) is_transferring = true;
  const bool is_holder = std::ranges::count(watches, Role::holder, &Watch::role) != 0;
  if (!is_holder) std::tie(usage_, is_saturated_) = std::pair(Usage{}, false);
  Duration credit = is_transferring ? apply_round_trip(processor_credit) : processor_credit;
  if (is_saturated_) credit = elapsed / kSaturatedCreditDivisor;
  LoadProgress progress{.credit_us = static_cast<std::uint32_t>(credit / 1us)};
  holding_duration_ = is_holder ? holding_duration_ + elapsed : Duration{};
  if (is_transferring && holding_duration_ > kBandwidthProbeDelay) {
    progress.bandwidth_loss = static_cast<std::uint16_t>(static_cast<std::uint64_t>(
        (1 - measure_bandwidth_share(kMinProbeInterval)) * credit / LoadProgress::kLossUnit));
  }
  // Bounded, because a stall of the whole rack may reach the holder's credit a step later.
  const Duration own_credit = apply_round_trip(std::min(processor_credit, interval_));

  std::vector<WordOperation> operations;
  for (const auto& watch : watches) {
    using Kind = WordOperation::Kind;
    progress.report_count = watch->has_progress.exchange(false) ? 1 : 0;
    operations.push_back({Kind::load, watch->entry.slot});
    operations.push_back({watch->role == Role::holder ? Kind::fetch_add : Kind::load,
                          get_progress_offset(layout_, watch->entry),
                          std::bit_cast<std::uint64_t>(progress)});
  }
  const TimePoint send_time = runtime_.get_time();
  port_.execute(operations);
  update_round_trip(runtime_.get_time() - send_time);

  std::map<Incarnation, Credit> credits;
  for (std::size_t index = 0; index < watches.size(); ++index) {
    Watch& watch = *watches[index];
    const std::uint64_t word = operations[2 * index + 1].result;
    const auto previous_word = std::exchange(watch.progress_word, word);
    if (operations[2 * index].result != watch.entry.word) {
      end_watch(watch);
    } else if (previous_word && get_holder(watch) != port_.get_incarnation()) {
      const auto increase = std::bit_cast<LoadProgress>(word - *previous_word);
      Credit& holder_credit = credits[get_holder(watch)];
      holder_credit = std::max(
          holder_credit,
          Credit{increase.credit_us * 1us, increase.bandwidth_loss * LoadProgress::kLossUnit});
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
  // Not part of the step, whose duration is credited even if the process was stopped in it.
  update_saturation();
  return interval_;
}

// Returns `elapsed` since the previous step, times the square of the share in which the thread was
// not late: a scheduler delays a thread that mostly sleeps less than a loader. The process's own
// processor time is a lower bound, because a load that occupies all cores delays this thread too.
Duration LoadMonitor::measure_processor_credit(Duration elapsed) {
  const Duration processor_time = runtime_.get_processor_time();
  const Duration used_time = processor_time - std::exchange(processor_time_, processor_time);
  const Duration nominal = step_duration_ + interval_;
  // No link delays the end of a sleep, so a very late one shows that the process is being stopped.
  const TimePoint now = runtime_.get_time();
  if (elapsed - nominal >= kStoppedProcessLateness) stop_expiry_time_ = now + kWindowDuration;
  // A longer step was stopped or preempted, unless it queued behind stores on a network link.
  const Duration max_credit =
      port_.has_network_latency() && now >= stop_expiry_time_
          ? nominal
          : std::min(nominal, 4 * interval_ + (1 + kProbeRoundTripCount) * round_trip_);
  const auto credit =
      std::chrono::duration_cast<Duration>(1.0 * nominal / std::max(elapsed, nominal) * max_credit);
  usage_ = {usage_.elapsed + elapsed, usage_.processor_time + used_time,
            usage_.lateness + std::max(elapsed - nominal, Duration{})};
  return std::min(elapsed, std::max(credit, used_time));
}

// A load is limited by the processor, and not by its source, if a spinning thread adds little to
// the process's share. A thread that is rarely late has no competition, and need not spin.
void LoadMonitor::update_saturation() {
  if (usage_.elapsed < kSaturationPeriod) return;
  const Usage usage = std::exchange(usage_, {});
  const double share = 1.0 * usage.processor_time / usage.elapsed;
  const TimePoint start_time = runtime_.get_time();
  const Duration processor_time = runtime_.get_processor_time();
  is_saturated_ =
      share > kIdleCoreShare && share < kMinCoreShare &&
      (is_saturated_ || usage.lateness > usage.elapsed / 16) &&
      runtime_.measure_processor_share(kSaturationSpinDuration) < (is_saturated_ ? 2 : 1.5) * share;
  // Cancels the spin out of the next period's sums.
  const Duration correction = start_time - runtime_.get_time();
  usage_ = {correction, processor_time - runtime_.get_processor_time(), correction};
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
  round_trip_ = std::min(sample, probe_link(1, kFastRoundTrip, Duration::max()));
  next_probe_time_ =
      start_time + std::max(kMinProbeInterval, 16 * (runtime_.get_time() - start_time));
}

Duration LoadMonitor::probe_link(std::size_t load_count, Duration fast_duration, Duration timeout) {
  std::vector loads(load_count, WordOperation{.offset = layout_.load_progress});
  Duration shortest = Duration::max();
  const TimePoint start_time = runtime_.get_time();
  is_probing_ = 1;
  for (int count = 0; count < kProbeRoundTripCount && shortest > fast_duration; ++count) {
    const TimePoint send_time = runtime_.get_time();
    port_.execute(loads);
    const Duration sample = runtime_.get_time() - send_time;
    // The stores that began before the probe are still leaving the link's queue.
    if (sample < shortest / 4 * 3) count = 0;
    shortest = std::min(shortest, sample);
    if (send_time + sample - start_time > timeout) break;
  }
  is_probing_ = 0;
  runtime_.wake_all(is_probing_);
  return shortest;
}

// `apply_round_trip` has already charged for a probe that is slow in proportion to `round_trip_`.
double LoadMonitor::measure_bandwidth_share(Duration max_age) {
  const TimePoint start_time = runtime_.get_time();
  if (port_.has_network_latency() && start_time - bandwidth_time_ >= max_age) {
    const Duration fast_duration =
        std::max(round_trip_, kFastRoundTrip) * (kFastBandwidthProbe / kFastRoundTrip);
    // A sixteenth of the request predicts the duration on a link that is too slow for all of it.
    const Duration part_duration =
        probe_link(kBandwidthProbeLoadCount / 16, fast_duration, kBandwidthProbeTimeout);
    const Duration duration =
        part_duration > 4 * fast_duration
            ? 16 * part_duration
            : probe_link(kBandwidthProbeLoadCount, fast_duration, kBandwidthProbeTimeout);
    bandwidth_share_ = 1.0 * fast_duration / std::max(fast_duration, duration);
    bandwidth_time_ = start_time + 32 * (runtime_.get_time() - start_time);
  }
  return bandwidth_share_;
}

void LoadMonitor::wait_for_probe() {
  while (is_probing_ != 0) runtime_.wait(is_probing_, 1, Worker::kUntilWoken);
}

bool LoadMonitor::compare_credits(Incarnation incarnation, Duration own_credit,
                                  const Credit& holder_credit) {
  const TimePoint now = runtime_.get_time();
  std::erase_if(holders_, [&](const auto& entry) {
    return now - entry.second.step_time > kSlowLoaderMemory;
  });
  auto& [window, step_time, slow_time, was_marginal] = holders_[incarnation];
  if (RACKPOOL_MUTANT(keep_window_after_gap)) step_time = now;
  if (now - std::exchange(step_time, now) > std::max(kMaxWindowGap, 4 * interval_)) window = {};
  window.own_credit += own_credit;
  window.holder_credit.total += holder_credit.total;
  window.holder_credit.bandwidth_loss += holder_credit.bandwidth_loss;
  const bool was_slow = slow_time && now - *slow_time < kSlowLoaderMemory;
  const Duration duration = was_slow ? kShortWindowDuration : kWindowDuration;
  if (++window.step_count < std::max(duration / interval_, kMinWindowStepCount)) return false;
  if (RACKPOOL_MUTANT(skip_slow_load_takeover)) return false;
  if (RACKPOOL_MUTANT(ignore_waiter_speed)) window.own_credit = window.step_count * interval_;
  const auto [total, bandwidth_loss] = window.holder_credit;
  const Duration threshold = kSlowdownFactor * total;
  // Probes are slow on starved cores too, so they count only for a waiter with half a core.
  const double holder_share =
      std::max(1 - 1.0 * bandwidth_loss / std::max<Duration>(total, 1us), kMinBandwidthShare);
  const Duration net_threshold = std::min(
      threshold,
      std::chrono::duration_cast<Duration>(kSlowdownFactor * holder_share * window.own_credit));
  bool is_marginal = false;
  bool is_slow = window.own_credit > net_threshold;
  // An idle process can wake promptly on cores that would starve its load just as much.
  if (is_slow && !was_slow) {
    const double core_share = runtime_.measure_processor_share(kSpinDuration);
    const auto credit = window.own_credit * core_share;
    const Duration max_age =
        kWaiterProbeIntervalPerNode * static_cast<std::int64_t>(layout_.get_node_count());
    const double share = credit > net_threshold ? measure_bandwidth_share(max_age) : 0;
    is_slow = share < kMinBandwidthShare ? credit * share > threshold
                                         : credit > threshold || credit * share > net_threshold;
    is_marginal = is_slow && core_share < kUncontendedCoreShare && credit < 2 * threshold;
  }
  if (!std::exchange(was_marginal, is_marginal) && is_marginal) is_slow = false;
  if (is_slow) slow_time = now;
  window = {};
  return is_slow;
}

void LoadMonitor::end_watch(Watch& watch) {
  watch.has_ended = 1;
  runtime_.wake_all(watch.has_ended);
}

}  // namespace rackpool
