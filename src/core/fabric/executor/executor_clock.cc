#include "core/fabric/executor/executor_clock.h"

namespace rackpool {
namespace {

using namespace std::chrono_literals;
using std::chrono::milliseconds;

constexpr std::uint64_t kTimeMask = (std::uint64_t{1} << 42) - 1;
constexpr int kCheckShift = 46;
// A result of 0 means that the executor has no clock.
constexpr Duration kMinTime = 1ms;
constexpr Duration kMaxTime = milliseconds(kTimeMask);
// A pool's time starts at the Unix time, but with room for 69 years.
constexpr Duration kMaxInitialTime = kMaxTime / 2;
// A smaller change of the wall offset is the delay between the readings of two clocks.
constexpr Duration kMinWallStep = 1ms;

std::uint64_t add_time_check(std::uint64_t word) {
  const std::uint64_t fields = word % (std::uint64_t{1} << kCheckShift);
  return fields | mix_bits(~fields) >> kCheckShift << kCheckShift;
}

// Returns nullopt if `line` has no time, or a damaged one.
std::optional<Duration> decode_time(const TimeLine& line) {
  const std::uint64_t word = line.checked_time;
  if (word == 0 || word == kAllOnes || word != add_time_check(word)) return std::nullopt;
  const milliseconds time(word & kTimeMask);
  return line.time >= time && line.time < time + 1ms ? line.time : time;
}

std::uint64_t compute_check(const TimeLine& line) {
  const auto to_word = [](Duration offset) { return static_cast<std::uint64_t>(offset.count()); };
  return mix_bits(mix_bits(mix_bits(~line.host_boot_id) + to_word(line.uptime_offset)) +
                  to_word(line.wall_offset));
}

bool has_host_boot_id(const TimeLine& line, std::uint64_t host_boot_id) {
  return host_boot_id != 0 && line.host_boot_id == host_boot_id && line.has_offsets();
}

bool has_boot_id(const TimeLine& line, std::uint64_t boot_id) {
  return boot_id != 0 && line.checked_boot_id == (boot_id ^ line.check) && line.has_offsets();
}

}  // namespace

bool TimeLine::has_offsets() const { return check == compute_check(*this); }

bool TimeLine::is_written_by_node() const { return decode_time(*this).value_or(time) != time; }

ExecutorClock::ExecutorClock(Runtime& runtime, std::optional<PoolOffset> line_offset)
    : runtime_(&runtime),
      line_offset_(line_offset),
      boot_id_(runtime.get_boot_id()),
      host_boot_id_(runtime.get_host_boot_id()) {}

// The containers of one machine share its uptime, but not its host name.
Duration ExecutorClock::recover_uptime_offset(const TimeLine& stored) const {
  const std::optional<Duration> stored_time = decode_time(stored);
  const bool has_offsets = stored.has_offsets();
  const bool is_same_boot =
      has_host_boot_id(stored, host_boot_id_) || has_boot_id(stored, boot_id_);
  // In this order, a delay between the two readings makes the time late.
  const Duration wall_time = runtime_->get_wall_time();
  const Duration uptime = runtime_->get_uptime();
  Duration time = stored_time.value_or(std::min(wall_time, kMaxInitialTime));
  if (is_same_boot && !RACKPOOL_MUTANT(ignore_recorded_uptime)) {
    time = uptime + stored.uptime_offset;
  } else if (has_offsets && !(ignores_wall_offset_ && stored_time)) {
    time = std::min(wall_time, kMaxTime) + stored.wall_offset;
  }
  time = std::max(time, min_initial_time_);
  return std::clamp(time, stored_time.value_or(kMinTime), kMaxTime + 1ms) - uptime;
}

void ExecutorClock::add_outage(const TimeLine& stored, Duration duration) {
  if (const std::optional<Duration> time = decode_time(stored))
    min_initial_time_ = *time + duration;
}

void ExecutorClock::update_line(Duration uptime_offset, Duration min_time) {
  line_.time = std::min(std::max(runtime_->get_uptime() + uptime_offset, min_time), kMaxTime);
  const Duration wall_offset = line_.time - runtime_->get_wall_time();
  // The offsets seldom change, so a kill during the store of the line does not tear them.
  if (!is_running() || std::chrono::abs(wall_offset - line_.wall_offset) >= kMinWallStep)
    line_.wall_offset = wall_offset;
  line_.checked_time = add_time_check(static_cast<std::uint64_t>(line_.time / 1ms));
  line_.host_boot_id = host_boot_id_;
  line_.uptime_offset = uptime_offset;
  line_.check = compute_check(line_);
  line_.checked_boot_id = boot_id_ ^ line_.check;
}

const TimeLine& ExecutorClock::advance_time(const TimeLine& stored) {
  // The line changes even while the uptime is stopped.
  const Duration min_step = RACKPOOL_MUTANT(repeat_time_line) ? 0ns : 1ns;
  update_line(is_running() ? line_.uptime_offset : recover_uptime_offset(stored),
              line_.time + min_step);
  return line_;
}

// The clones of a virtual machine share its boot id, but not its uptime.
const TimeLine& ExecutorClock::adopt_line(const TimeLine& line, const LineArrival& arrival) {
  if (const std::optional<Duration> time = decode_time(line)) {
    const bool shares_uptime =
        has_host_boot_id(line, host_boot_id_) || (arrival.is_local && has_boot_id(line, boot_id_));
    update_line(
        shares_uptime ? line.uptime_offset : *time + arrival.min_age - runtime_->get_uptime(),
        *time);
  }
  return line_;
}

}  // namespace rackpool
