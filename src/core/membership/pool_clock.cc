#include "core/membership/pool_clock.h"

#include "core/base/hash.h"
#include "core/membership/lease_scan.h"

namespace rackpool {
namespace {

using namespace std::chrono_literals;
using std::chrono::milliseconds;

constexpr Duration kPublishInterval = 10ms;
constexpr Duration kObservationInterval = 100ms;
// A node whose bounds differ by more than kMaxUncertainty observes at kMeasurementInterval, for
// kMeasurementDuration in each kMeasurementPeriod.
constexpr Duration kMaxUncertainty = 40ms;
constexpr Duration kMeasurementInterval = 2ms;
constexpr Duration kMeasurementDuration = 200ms;
constexpr Duration kMeasurementPeriod = 10s;
// The rates of two hosts' uptimes differ by at most 1 in this many, or 200 ppm.
constexpr std::int64_t kDriftDivisor = 5000;
constexpr Duration kSignalInterval = 1s;
// The time word: milliseconds, a term that each takeover increments, and a check of both.
constexpr int kTimeBits = 42;
constexpr int kTermBits = 4;
constexpr int kCheckShift = kTimeBits + kTermBits;
constexpr std::uint64_t kTimeMask = (std::uint64_t{1} << kTimeBits) - 1;
constexpr std::uint64_t kTermMask = (std::uint64_t{1} << kTermBits) - 1;
// A pool's time starts at the Unix time, but with room for 69 years.
constexpr Duration kMaxInitialTime = milliseconds(kTimeMask / 2);
constexpr ExpiryTime kMaxTime{UINT64_MAX};

std::uint64_t encode_time(std::uint64_t time_ms, std::uint64_t term) {
  const std::uint64_t fields = (time_ms & kTimeMask) | (term & kTermMask) << kTimeBits;
  return fields | mix_bits(~fields) >> kCheckShift << kCheckShift;
}
std::uint64_t get_term(std::uint64_t word) { return word >> kTimeBits & kTermMask; }
Duration get_word_time(std::uint64_t word) { return milliseconds(word & kTimeMask); }
bool is_valid_word(std::uint64_t word) {
  return word != 0 && word != kAllOnes && word == encode_time(word, get_term(word));
}

std::uint64_t to_word(Duration duration) { return static_cast<std::uint64_t>(duration.count()); }
Duration to_duration(std::uint64_t word) { return Duration(static_cast<std::int64_t>(word)); }

}  // namespace

std::uint64_t PoolClock::Offsets::compute_check() const {
  return mix_bits(mix_bits(mix_bits(~boot_id) + to_word(uptime_offset)) + to_word(wall_offset));
}

PoolClock::PoolClock(Port& port, const Layout& layout, Runtime& runtime, SignalBoard& signals)
    : port_(port),
      layout_(layout),
      runtime_(runtime),
      signals_(signals),
      boot_id_(runtime.get_boot_id()) {}

ExpiryTime PoolClock::get_time(Duration offset) const {
  if (offset == kUnknownOffset) return kMaxTime;
  const Duration time = std::max(runtime_.get_uptime() + offset, Duration{});
  return ExpiryTime{static_cast<std::uint64_t>(time / 1ms)};
}

PoolClock::Sample PoolClock::load_sample() {
  const std::uint64_t serial = sample_count_.load();
  Sample sample{.start_time = runtime_.get_uptime()};
  Words& words = sample.words;
  port_.load_words(layout_.pool_time, words);
  sample.end_time = runtime_.get_uptime();
  const Offsets offsets{words[1], to_duration(words[2]), to_duration(words[3])};
  if (offsets.compute_check() == words[4]) {
    sample.offsets = offsets;
    if (boot_id_ != 0 && offsets.boot_id == boot_id_) sample.exact_offset = offsets.uptime_offset;
  }
  apply_sample(sample, serial);
  return sample;
}

void PoolClock::apply_sample(const Sample& sample, std::uint64_t serial) {
  const std::lock_guard lock(bounds_mutex_);
  if (!change_time_) change_time_ = sample.end_time;
  // Another thread may have applied a later sample meanwhile.
  const bool is_outdated =
      serial != sample_count_.load() && get_word_time(sample.words[0]) < get_word_time(word_);
  if (is_valid_word(sample.words[0]) && !is_outdated)
    narrow_bounds(sample, get_word_time(sample.words[0]));
  if (lower_offset_.load() != kUnknownOffset)
    confirmed_time_.store(std::max(confirmed_time_.load(), get_lower_bound()));
}

void PoolClock::narrow_bounds(const Sample& sample, Duration time) {
  const Duration drift =
      std::max(sample.end_time - sample_time_.load(), Duration{}) / kDriftDivisor;
  Duration lower = time - sample.end_time;
  // A later term's offset may be lower, but never higher unless it came from a wall clock.
  if (word_ != 0 && get_term(sample.words[0]) == get_term(word_))
    lower = std::max(lower, lower_offset_.load() - drift);
  Duration upper = upper_offset_.load();
  upper = upper == kUnknownOffset || upper + drift < lower ? kUnknownOffset : upper + drift;
  if (sample.exact_offset && *sample.exact_offset >= lower)
    upper = std::min(upper, *sample.exact_offset);
  if (sample.words[0] != word_) {
    // The timekeeper read its clock after `word_` was stored, which was after this load began.
    // That bound is below `lower` if the timekeeper's uptime has lagged, as in a paused virtual
    // machine. Waiting for `lower` to drift down would take kDriftDivisor times that lag.
    if (previous_word_time_)
      upper = std::min(upper, std::max(lower, time + 1ms - *previous_word_time_));
    if (word_ != 0) has_seen_change_.store(true);
    previous_word_time_ = word_time_;
    word_ = sample.words[0];
    change_time_ = sample.end_time;
  }
  word_time_ = sample.start_time;
  lower_offset_.store(lower);
  upper_offset_.store(upper);
  sample_time_.store(std::max(sample_time_.load(), sample.end_time));
  sample_count_.fetch_add(1);
}

std::optional<Duration> PoolClock::plan_takeover(const Sample& sample) {
  const Duration timeout = layout_.parameters.renew_deadline / 2;
  const bool is_abandoned =
      sample.words[0] == 0 || (!has_seen_change_.load() && !has_attached_peer(port_));
  const std::lock_guard lock(bounds_mutex_);
  if (!is_abandoned && sample.start_time - change_time_.value_or(sample.start_time) < timeout)
    return std::nullopt;
  const Duration lower = lower_offset_.load();
  const Duration upper = upper_offset_.load();
  const bool is_measured = has_seen_change_.load() && upper != kUnknownOffset;
  if (!sample.exact_offset && is_measured && upper - lower <= timeout) return lower;
  const Duration wall_time = runtime_.get_wall_time();
  const Duration time = sample.offsets ? wall_time + sample.offsets->wall_offset
                                       : std::clamp(wall_time, Duration(1ms), kMaxInitialTime);
  const Duration estimate = sample.exact_offset.value_or(time - runtime_.get_uptime());
  return lower == kUnknownOffset ? estimate : std::clamp(estimate, lower, upper);
}

// A node that loses the race for the time word may still change the offsets. The timekeeper's next
// two publications restore them.
void PoolClock::publish_time(std::uint64_t term) {
  const std::uint64_t serial = sample_count_.load();
  const Duration start_time = runtime_.get_uptime();
  const Duration wall_offset =
      std::chrono::floor<milliseconds>(start_time + published_offset_ - runtime_.get_wall_time());
  const Offsets offsets{boot_id_, published_offset_, wall_offset};
  const std::uint64_t expected_word = expected_words_[0];
  const Duration min_time = is_valid_word(expected_word) ? get_word_time(expected_word) : 1ms;
  const Duration time =
      std::clamp<Duration>(start_time + published_offset_, min_time, milliseconds(kTimeMask));
  const Words words{encode_time(static_cast<std::uint64_t>(time / 1ms), term), boot_id_,
                    to_word(published_offset_), to_word(wall_offset), offsets.compute_check()};
  std::array<WordOperation, std::tuple_size_v<Words>> updates;
  for (std::size_t index = 0; index < words.size(); ++index) {
    updates[index] = {WordOperation::Kind::compare_exchange, layout_.pool_time + index * kWordBytes,
                      words[index], expected_words_[index]};
  }
  port_.execute(updates);
  for (std::size_t index = 0; index < words.size(); ++index) {
    const WordOperation& update = updates[index];
    expected_words_[index] = update.result == update.expected ? update.operand : update.result;
  }
  is_timekeeper_.store(updates[0].result == expected_word && port_.confirm_round_trips());
  if (is_timekeeper_.load())
    apply_sample({words, start_time, runtime_.get_uptime(), offsets, published_offset_}, serial);
}

Duration PoolClock::run_step() {
  const std::lock_guard lock(step_mutex_);
  if (is_timekeeper_.load()) {
    publish_time(get_term(expected_words_[0]));
    return kPublishInterval;
  }
  const Sample sample = load_sample();
  if (const std::optional<Duration> offset = plan_takeover(sample)) {
    published_offset_ = *offset;
    port_.fetch_add(layout_.get_signal_offset(Signal::expiry), 1);
    expected_words_ = sample.words;
    publish_time(get_term(sample.words[0]) + 1);
    return kMeasurementInterval;
  }
  const Duration upper = upper_offset_.load();
  const bool needs_measurement =
      upper == kUnknownOffset || (upper - lower_offset_.load() > kMaxUncertainty &&
                                  sample.end_time % kMeasurementPeriod < kMeasurementDuration);
  return needs_measurement ? kMeasurementInterval : kObservationInterval;
}

bool PoolClock::run_steps_until(const std::function<bool()>& is_done) {
  while (!is_done()) {
    if (!port_.is_attached()) return false;
    std::ignore = run_step();
    if (!is_done()) runtime_.sleep_for(kMeasurementInterval);
  }
  return true;
}

void PoolClock::synchronize() {
  if (load_sample().words[0] == 0) return;
  run_steps_until([this] {
    const Duration upper = upper_offset_.load();
    return upper != kUnknownOffset &&
           (has_seen_change_.load() || upper - lower_offset_.load() <= kMaxUncertainty);
  });
}

std::optional<ExpiryTime> PoolClock::compute_expiry(Duration time_to_live) {
  const Duration now = runtime_.get_uptime();
  if (now >= next_signal_time_.load()) {
    next_signal_time_.store(now + kSignalInterval);
    signals_.raise_with_next_poll(Signal::expiry);
  }
  // A sample adds the drift since the previous one to the bounds.
  if (now - sample_time_.load() > kSignalInterval) load_sample();
  Duration upper = upper_offset_.load();
  if (upper == kUnknownOffset &&
      !run_steps_until([&] { return (upper = upper_offset_.load()) != kUnknownOffset; }))
    return std::nullopt;
  const Duration time = runtime_.get_uptime() + upper + time_to_live % 1ms;
  return ExpiryTime{static_cast<std::uint64_t>(std::chrono::ceil<milliseconds>(time).count() +
                                               time_to_live / 1ms)};
}

Duration PoolClock::get_time_to_live(ExpiryTime expiry) const {
  if (expiry == ExpiryTime::never) return Duration::max();
  const Duration upper = upper_offset_.load();
  const Duration offset = upper != kUnknownOffset ? upper : lower_offset_.load();
  if (offset == kUnknownOffset) return Duration::zero();
  const auto now = static_cast<std::uint64_t>(
      std::chrono::ceil<milliseconds>(runtime_.get_uptime() + offset).count());
  return milliseconds(
      std::min<std::uint64_t>(std::max(to_integer(expiry), now) - now, Duration::max() / 1ms));
}

ExpiryTime PoolClock::confirm_time(ExpiryTime time) {
  if (confirmed_time_.load() < time) load_sample();
  return confirmed_time_.load();
}

}  // namespace rackpool
