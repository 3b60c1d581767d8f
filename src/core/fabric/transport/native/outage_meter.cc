#include "core/fabric/transport/native/outage_meter.h"

namespace rackpool::native {
namespace {

using std::chrono::milliseconds;

// A serving pool process changes the line more often, so that no report is stored.
constexpr milliseconds kMinIncrease{150};
// A report is a duration of up to 49 days, under a check of it and of the line.
constexpr std::uint64_t kMaxReportedMilliseconds = UINT32_MAX;

// A node of release 0.3.0 changes only `checked_time`.
std::uint64_t hash_line(const TimeLine& line) {
  return mix_bits(mix_bits(line.checked_time) + static_cast<std::uint64_t>(line.time.count()));
}

std::uint64_t encode_report(std::uint64_t line_hash, std::uint64_t millisecond_count) {
  return mix_bits(line_hash + millisecond_count) << 32 | millisecond_count;
}

milliseconds find_longest_report(std::span<const HostEntry> hosts, std::uint64_t line_hash) {
  milliseconds longest{};
  for (const HostEntry& host : hosts) {
    const std::uint64_t count = host.outage_report & kMaxReportedMilliseconds;
    if (host.outage_report == encode_report(line_hash, count))
      longest = std::max(longest, milliseconds(count));
  }
  return longest;
}

}  // namespace

std::optional<TimeLine> OutageMeter::load_line() const {
  const PoolOffset offset{table_.load_word(layout_.time_line_offset)};
  const Geometry& geometry = host_.get_geometry();
  if (offset < geometry.get_control_offset() || to_integer(offset) % kLineBytes != 0 ||
      offset - geometry.get_control_offset() >= geometry.control_bytes)
    return std::nullopt;
  const auto load_field = [&](std::size_t position) {
    return table_.load_word(layout_.get_position(offset + position));
  };
  const TimeLine line{.checked_time = load_field(offsetof(TimeLine, checked_time)),
                      .time = Duration(load_field(offsetof(TimeLine, time)))};
  return line.checked_time != 0 ? std::optional(line) : std::nullopt;
}

void OutageMeter::report_outage(std::span<const HostEntry> hosts) {
  const std::optional<TimeLine> line = load_line();
  if (!line) return;
  const std::uint64_t line_hash = hash_line(*line);
  const auto compute_check = [&](std::uint64_t start_time) {
    return mix_bits(mix_bits(line_hash + boot_id_) + start_time);
  };
  const milliseconds reported = find_longest_report(hosts, line_hash);
  const auto now = std::chrono::ceil<milliseconds>(host_.get_runtime().get_uptime());
  // Each rejoin opens the pool again, so the host's record keeps the start.
  milliseconds start_time = now - reported;
  const HostEntry* const own = find_host(hosts, host_.get_id());
  if (own == nullptr || own->id.boot != host_.get_id().boot) return;
  if (boot_id_ != 0 && own->outage_start_check == compute_check(own->outage_start_time))
    start_time = std::min(start_time, milliseconds(own->outage_start_time));
  {
    const std::scoped_lock lock(mutex_);
    if (std::exchange(line_hash_, line_hash) == line_hash)
      start_time = std::min(start_time, start_time_);
    start_time_ = start_time;
  }
  // `now` is rounded up.
  const milliseconds duration =
      std::min(now - start_time - milliseconds(1), milliseconds(kMaxReportedMilliseconds));
  if (duration < reported + kMinIncrease) return;
  const auto start_word = static_cast<std::uint64_t>(start_time.count());
  table_.store_protected_words(
      layout_.get_host_record(own->index) + offsetof(HostRecord, outage_report),
      {{encode_report(line_hash, duration.count()), start_word, compute_check(start_word)}});
}

void OutageMeter::begin_service(ExecutorClock& clock) {
  const std::optional<PoolOffset> offset = clock.get_line_offset();
  if (!offset) return;
  table_.store_protected_words(layout_.time_line_offset, {{to_integer(*offset)}});
  if (const std::optional<TimeLine> line = load_line())
    clock.add_outage(*line, find_longest_report(table_.load_hosts(), hash_line(*line)));
}

}  // namespace rackpool::native
