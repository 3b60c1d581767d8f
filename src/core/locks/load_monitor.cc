#include "core/locks/load_monitor.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace rackpool {
namespace {

using namespace std::chrono_literals;

// A holder is slow if the waiter's credit exceeds this multiple of its own.
constexpr int kSlowdownFactor = 3;
// A healthy load uses several cores. A holder that cannot get this share of one has
// 1 / kSaturatedCreditDivisor of its credit, so a waiter with three quarters of a core takes over.
constexpr double kMinCoreShare = 0.45;
constexpr int kSaturatedCreditDivisor = kSlowdownFactor + 1;
// On busy cores, one measurement of a waiter's share can be several times too high. The waiter's
// credit is thus divided by 1 + this * (1 - mean share) / sqrt(number of measurements).
constexpr double kContentionMarginFactor = 2.5;
// A holder with less than this share is idle, or so starved that its lateness shows it.
constexpr double kIdleCoreShare = 0.1;
constexpr Duration kSaturationPeriod = 100ms;
constexpr Duration kSaturationSpinDuration = 30ms;
// A holder that was slow gets short windows for kSlowLoaderMemory, since a reader may meet many of
// its locks in turn.
constexpr Duration kSlowLoaderMemory = 3s;
constexpr Duration kWindowDuration = 600ms;
constexpr Duration kShortWindowDuration = 40ms;
// A window needs a third of the steps that fit into it, and this many, so that a stall of both
// nodes cannot fill it.
constexpr std::int64_t kMinWindowStepCount = 6;
// An inconclusive measurement is repeated after this times the number so far, up to a window.
constexpr Duration kMeasurementDelay = 150ms;
// The sums of a window are then halved, so that they follow a change of the holder's speed.
constexpr int kMaxMeasurementCount = 32;
// A time without a wait for the holder that exceeds this and four intervals restarts a window,
// because the holder may have recovered since.
constexpr Duration kMaxWindowGap = 200ms;
constexpr Duration kSpinDuration = 80ms;
// Shorter round trips do not limit a load.
constexpr Duration kFastRoundTrip = 200us;
// About those of a batch of pages. A shorter pause between two transfers does not show that the
// source limits a load, and thus counts as part of them.
constexpr int kBatchRoundTripCount = 16;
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
      processor_meter_(runtime, interval_),
      worker_(runtime) {}

bool LoadMonitor::start_threads() try {
  processor_meter_.start();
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
  processor_meter_.stop();
}

std::shared_ptr<LoadMonitor::Watch> LoadMonitor::watch_lock(LockEntry entry, Role role) {
  auto watch = std::make_shared<Watch>(entry, role);
  const std::lock_guard lock(mutex_);
  if (may_start_ && !start_threads()) return watch;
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
    processor_meter_.pause();
    step_time_.reset();
    is_saturated_ = false;
    holding_duration_ = {};
    return Worker::kUntilWoken;
  }
  port_.register_thread();
  const TimePoint start_time = runtime_.get_time();
  const Duration elapsed = start_time - std::exchange(step_time_, start_time).value_or(start_time);
  const ProcessorMeter::Sample sample = processor_meter_.take_sample();
  usage_ += sample;
  if (has_ended_transfer_.exchange(false) || transfer_count_ != 0) transfer_time_ = start_time;
  bool is_transferring = start_time - transfer_time_ <= kBatchRoundTripCount * round_trip_;
  if (RACKPOOL_MUTANT(charge_loader_for_slow_source)) is_transferring = true;
  const bool is_holder = std::ranges::count(watches, Role::holder, &Watch::role) != 0;
  if (!is_holder) std::tie(usage_, is_saturated_) = std::pair(ProcessorMeter::Sample{}, false);
  Duration credit = is_transferring ? apply_round_trip(sample.credit) : sample.credit;
  if (is_saturated_) credit = sample.elapsed / kSaturatedCreditDivisor;
  LoadProgress progress{.credit_us = static_cast<std::uint32_t>(credit / 1us)};
  holding_duration_ = is_holder ? holding_duration_ + elapsed : Duration{};
  if (is_transferring && holding_duration_ > kBandwidthProbeDelay) {
    progress.bandwidth_loss = static_cast<std::uint16_t>(static_cast<std::uint64_t>(
        (1 - measure_bandwidth_share(kMinProbeInterval)) * credit / LoadProgress::kLossUnit));
  }
  // Bounded, because a stall of the whole rack may reach the holder's credit a step later.
  const Step step{start_time, elapsed, apply_round_trip(std::min(sample.credit, 2 * interval_))};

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
    return !compare_credits(entry.first, step, entry.second);
  });
  for (const auto& watch : watches) {
    if (!credits.contains(get_holder(*watch))) continue;
    watch->is_holder_slow = true;
    end_watch(*watch);
  }
  update_saturation();
  return interval_;
}

// A load is limited by the processor, and not by its source, if a spinning thread adds little to
// the process's share. A thread that is rarely late has no competition, and need not spin.
void LoadMonitor::update_saturation() {
  if (usage_.elapsed < kSaturationPeriod) return;
  const ProcessorMeter::Sample usage = std::exchange(usage_, {});
  const double share = 1.0 * usage.processor_time / usage.elapsed;
  const TimePoint start_time = runtime_.get_time();
  const Duration processor_time = runtime_.get_processor_time();
  is_saturated_ =
      share > kIdleCoreShare && share < kMinCoreShare &&
      (is_saturated_ || usage.lateness > usage.elapsed / 16) &&
      runtime_.measure_processor_share(kSaturationSpinDuration) < (is_saturated_ ? 2 : 1.5) * share;
  // Cancels the spin out of the next period's sums.
  usage_ = {.elapsed = start_time - runtime_.get_time(),
            .processor_time = processor_time - runtime_.get_processor_time()};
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

bool LoadMonitor::compare_credits(Incarnation incarnation, const Step& step,
                                  const Credit& holder_credit) {
  const TimePoint previous_time = step.time - step.elapsed;
  std::erase_if(holders_, [&](const auto& entry) {
    return previous_time - entry.second.step_time > kSlowLoaderMemory;
  });
  auto& [window, step_time, slow_time] = holders_[incarnation];
  if (RACKPOOL_MUTANT(keep_window_after_gap)) step_time = step.time;
  if (previous_time - std::exchange(step_time, step.time) > std::max(kMaxWindowGap, 4 * interval_))
    window = {};
  ++window.step_count;
  window.duration += step.elapsed;
  window.measurement_delay -= step.elapsed;
  window.own_credit += step.own_credit;
  window.holder_credit.total += holder_credit.total;
  window.holder_credit.bandwidth_loss += holder_credit.bandwidth_loss;
  const bool was_slow = slow_time && step.time - *slow_time < kSlowLoaderMemory;
  const Duration duration = was_slow ? kShortWindowDuration : kWindowDuration;
  if (window.duration < duration || window.measurement_delay > Duration::zero() ||
      window.step_count < std::max(duration / interval_ / 3, kMinWindowStepCount)) {
    return false;
  }
  if (RACKPOOL_MUTANT(skip_slow_load_takeover)) return false;
  if (RACKPOOL_MUTANT(ignore_waiter_speed)) window.own_credit = window.duration;
  const bool is_slow = window.own_credit > get_net_threshold(window);
  if (is_slow && !was_slow && !confirm_slow_holder(window)) return false;
  if (is_slow) slow_time = runtime_.get_time();
  window = {};
  return is_slow;
}

Duration LoadMonitor::get_net_threshold(const Window& window) {
  const auto [total, bandwidth_loss] = window.holder_credit;
  // Probes are slow on starved cores too, so they count only for a waiter with half a core.
  const double holder_share =
      std::max(1 - 1.0 * bandwidth_loss / std::max<Duration>(total, 1us), kMinBandwidthShare);
  return kSlowdownFactor *
         std::min(total, std::chrono::duration_cast<Duration>(holder_share * window.own_credit));
}

// An idle process can wake promptly on cores that would starve its load just as much.
bool LoadMonitor::confirm_slow_holder(Window& window) {
  if (window.measurement_count == kMaxMeasurementCount) {
    window.own_credit /= 2;
    window.holder_credit.total /= 2;
    window.holder_credit.bandwidth_loss /= 2;
    window.measurement_count /= 2;
    window.core_share_sum /= 2;
  }
  window.core_share_sum += runtime_.measure_processor_share(kSpinDuration);
  const int count = ++window.measurement_count;
  window.measurement_delay = kSpinDuration + std::min(count * kMeasurementDelay, kWindowDuration);
  const double core_share = window.core_share_sum / count;
  const auto credit = window.own_credit * core_share;
  const Duration net_threshold = get_net_threshold(window);
  if (credit <= net_threshold) return false;

  const double margin = 1 + kContentionMarginFactor * (1 - core_share) / std::sqrt(count);
  const auto threshold = margin * kSlowdownFactor * window.holder_credit.total;
  const double bandwidth_share = measure_bandwidth_share(
      kWaiterProbeIntervalPerNode * static_cast<std::int64_t>(layout_.get_node_count()));
  if (bandwidth_share < kMinBandwidthShare) return credit * bandwidth_share > threshold;
  const bool lacks_bandwidth = net_threshold < kSlowdownFactor * window.holder_credit.total;
  return credit > threshold ||
         (lacks_bandwidth && count > 1 && credit * bandwidth_share > net_threshold);
}

void LoadMonitor::end_watch(Watch& watch) {
  watch.has_ended = 1;
  runtime_.wake_all(watch.has_ended);
}

}  // namespace rackpool
