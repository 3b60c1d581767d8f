#include "core/node/expiry_job.h"

#include "core/base/checked_optional.h"
#include "core/base/placeholder.h"
#include "core/index/value_scanner.h"
#include "core/node/member.h"
#include "core/node/session_writer.h"

namespace rackpool {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kPartBucketCount = 4096;
// After a step that has erased fewer values than this, the job pauses for kIdleFactor times the
// step's duration. A step reads up to 1,024 values or 256 KiB.
constexpr std::size_t kMinBacklogCount = 64;
constexpr int kIdleFactor = 9;
constexpr Duration kPollInterval = 100ms;
constexpr Duration kMinPassPause = 250ms;
constexpr Duration kMaxPassPause = 60s;
// A value is saved within this duration of the Signal::expiry that announces it.
constexpr Duration kActiveDuration = 5s;

std::uint64_t get_part_count(const Layout& layout) {
  return round_up(layout.levels->get_total_bucket_count(), kPartBucketCount) / kPartBucketCount;
}

}  // namespace

struct ExpiryJob::Sweep {
  explicit Sweep(Member& member)
      : sections(member.membership.get_sections(), member.membership.get_sections().claim_slot()),
        writer(member, sections) {}

  SectionStack sections;
  SessionWriter writer;
  ScanOptions options;
  // Unset between two parts.
  std::optional<ValueScanner> scanner;
  std::vector<Key> expired_keys;
};

ExpiryJob::ExpiryJob(Member& member)
    : member_(member), worker_(member.runtime, "pool-expiry", [this] { return run_step(); }) {}

ExpiryJob::~ExpiryJob() = default;

Duration ExpiryJob::run_step() {
  Runtime& runtime = member_.runtime;
  member_.port.register_thread();
  if (!member_.port.confirm_round_trips()) return Worker::kUntilWoken;
  if (const TimePoint start = runtime.get_time(); start >= next_sweep_time_) {
    if (!(sweep_ && sweep_->scanner) && should_take_part(start)) take_part();
    if (sweep_ && sweep_->scanner) {
      has_backlog_ = sweep_values();
      const TimePoint end = runtime.get_time();
      next_sweep_time_ =
          has_backlog_ ? end : end + std::min(kIdleFactor * (end - start), Duration(1s));
    } else {
      next_sweep_time_ = start + kPollInterval;
    }
  }
  return next_sweep_time_ - runtime.get_time();
}

bool ExpiryJob::should_take_part(TimePoint now) {
  if (member_.port.get_shard_loss() != nullptr) return false;
  if (const std::uint64_t value = member_.signals.get_value(Signal::expiry);
      std::exchange(signal_value_, value) != value || has_backlog_)
    active_time_ = now + kActiveDuration;
  if (has_backlog_) return true;
  if (!member_.membership.is_ticker()) {
    const std::uint64_t count = member_.port.load_word(member_.layout.expiry_backlog_count);
    return std::exchange(backlog_count_, count) != count;
  }
  if (!pass_end_time_) return true;
  // This also keeps the wall offset in the pool current.
  const Result<Duration> time = member_.clock.request_time();
  if (!time) return false;
  const Duration pause = now - *pass_end_time_;
  return pause >= kMaxPassPause ||
         (pause >= kMinPassPause &&
          (pass_start_time_ < active_time_ ||
           to_integer(earliest_expiry_) <= static_cast<std::uint64_t>(*time / 1ms)));
}

// The cursor only spreads the work, so any value of it is valid.
void ExpiryJob::take_part() {
  const Layout& layout = member_.layout;
  const std::uint64_t part_count = get_part_count(layout);
  const std::uint64_t cursor = member_.port.fetch_add(layout.expiry_cursor, 1);
  if (has_backlog_) member_.port.fetch_add(layout.expiry_backlog_count, 1);
  if (std::exchange(pass_number_, cursor / part_count) != cursor / part_count || pass_end_time_) {
    pass_start_time_ = member_.runtime.get_time();
    earliest_expiry_ = ExpiryTime{UINT64_MAX};
    pass_end_time_.reset();
  }
  if (!sweep_) sweep_ = std::make_unique<Sweep>(member_);
  sweep_->options = {.part_index = cursor % part_count, .part_count = part_count};
  sweep_->scanner.emplace(member_.port, layout, sweep_->options);
}

bool ExpiryJob::sweep_values() {
  Sweep& sweep = *sweep_;
  ValueScanner& scanner = get_checked(sweep.scanner);
  std::span<const ScanEntry> entries;
  {
    const SectionGuard section(sweep.sections);
    entries = scanner.read_entries();
  }
  if (!member_.port.confirm_round_trips()) return false;
  const auto get_expiry = [](const ScanEntry& entry) {
    return remove_placeholder_bit(entry.info.expiry);
  };
  const ExpiryTime time =
      member_.clock.confirm_expiries(entries, get_expiry).value_or(PoolClock::kPastTime);
  sweep.expired_keys.clear();
  for (const ScanEntry& entry : entries) {
    const ExpiryTime expiry = get_expiry(entry);
    if (expiry == ExpiryTime::never) continue;
    if (expiry <= time) {
      sweep.expired_keys.push_back(entry.key);
    } else {
      earliest_expiry_ = std::min(earliest_expiry_, expiry);
    }
  }
  // The next pass repeats a failed erase.
  if (!sweep.writer.erase_expired_values(sweep.expired_keys)) earliest_expiry_ = time;
  if (scanner.is_finished()) {
    sweep.scanner.reset();
    if (sweep.options.part_index + 1 == sweep.options.part_count)
      pass_end_time_ = member_.runtime.get_time();
  }
  return sweep.expired_keys.size() >= kMinBacklogCount;
}

}  // namespace rackpool
