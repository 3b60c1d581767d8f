#include "qualification/torture/control/fault_schedule.h"

#include <fcntl.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <set>

#include "core/base/errors.h"
#include "qualification/torture/checks/history_checker.h"
#include "qualification/torture/control/executor_search.h"

namespace rackpool::torture {

using namespace std::chrono_literals;

namespace {

bool has_fault_record(const std::filesystem::path& path, std::uintmax_t offset, FaultKind kind) {
  std::ifstream file(path, std::ios::binary);
  file.seekg(static_cast<std::streamoff>(offset - (offset % sizeof(Record))));
  for (Record record; file.read(reinterpret_cast<char*>(&record), sizeof(record));) {
    if (record.kind == RecordKind::fault_began && static_cast<FaultKind>(record.variant) == kind)
      return true;
  }
  return false;
}

}  // namespace

FaultSchedule::FaultSchedule(Context context, const FaultOptions& options)
    : context_(std::move(context)),
      options_(options),
      pool_(context_.observer.get_status()->options),
      random_(options.seed),
      nodes_(context_.supervisor.list_nodes()) {
  if (options_.faults_per_s == 0) options_.faults_per_s = 0.6 * std::sqrt(nodes_.size() + 1);
  for (const FaultKind kind :
       {FaultKind::kill, FaultKind::cut, FaultKind::pause, FaultKind::stall}) {
    if (options_.has_kind(kind)) fatal_kinds_.push_back(kind);
  }
  outage_count_ = random_.draw_below(4);
}

Status FaultSchedule::run(Duration duration) {
  const Timestamp end = get_timestamp() + duration.count();
  const std::int64_t wave_interval_ns = std::min<Duration>(duration / 4, 20s).count();
  const Duration mean_interval(static_cast<std::int64_t>(1e9 / options_.faults_per_s));
  Timestamp next_wave = get_timestamp() + wave_interval_ns;
  if (options_.has_kind(FaultKind::executor)) next_executor_fault_ = get_timestamp();
  // However slow the machine is, a run has the first failure of each correlated kind.
  for (std::uint64_t wave_count = 0; get_timestamp() < end || wave_count < 3;) {
    const Duration interval = random_.draw_between(0s, 2 * mean_interval);
    RACKPOOL_TRY(wait_until(std::min({get_timestamp() + interval.count(), next_wave, end})));
    if (get_timestamp() < next_wave) {
      RACKPOOL_TRY(inject_single_fault());
      continue;
    }
    RACKPOOL_TRY(inject_wave(wave_count++));
    next_wave = std::max(next_wave, get_timestamp() - (wave_interval_ns / 2)) + wave_interval_ns;
  }
  // It also has each single fault, although a small rack may have had no victim at the drawn times.
  const Timestamp deadline = get_timestamp() + kMaxCallDuration.count();
  while (round_count_ <= (pending_kinds_.empty() ? 0 : 1) && get_timestamp() < deadline) {
    RACKPOOL_TRY(wait_until(get_timestamp() + Duration(100ms).count()));
    RACKPOOL_TRY(inject_single_fault());
  }
  next_executor_fault_ = kMaxTimestamp;
  RACKPOOL_TRY(wait_for_fault_ends());
  for (pending_kinds_ = list_skipped_kinds();
       !pending_kinds_.empty() && get_timestamp() < deadline + kMaxCallDuration.count();) {
    RACKPOOL_TRY(wait_until(get_timestamp() + Duration(100ms).count()));
    RACKPOOL_TRY(inject_single_fault());
    RACKPOOL_TRY(wait_for_fault_ends());
    if (pending_kinds_.empty()) pending_kinds_ = list_skipped_kinds();
  }
  return {};
}

std::vector<FaultKind> FaultSchedule::list_skipped_kinds() {
  std::set<FaultKind> kinds;
  for (const FaultCommand& command : fault_commands_) kinds.insert(command.kind);
  // The latest command comes first, since a long run has discarded its old records.
  for (; !fault_commands_.empty(); fault_commands_.pop_back()) {
    const auto& [kind, path, offset] = fault_commands_.back();
    if (kinds.contains(kind) && has_fault_record(path, offset, kind)) kinds.erase(kind);
  }
  return {kinds.begin(), kinds.end()};
}

Status FaultSchedule::wait_for_fault_ends() {
  return wait_until(get_timestamp() + kMaxCallDuration.count(),
                    [&] { return !context_.injector.has_any_fault(); });
}

Status FaultSchedule::wait_until(Timestamp time, const std::function<bool()>& is_done) {
  for (;;) {
    RACKPOOL_TRY(context_.check_running());
    RACKPOOL_TRY(context_.injector.end_due_faults(get_timestamp()));
    if (get_timestamp() >= next_executor_fault_) fail_executor();
    if (get_timestamp() >= next_crash_check_) {
      next_crash_check_ = get_timestamp() + Duration(500ms).count();
      context_.supervisor.reap_all_nodes();
      for (const std::uint32_t node : nodes_) {
        if (context_.supervisor.is_running(node) || context_.injector.has_fault(node)) continue;
        // The crash is in the history already. This record accounts for the fence that follows.
        RACKPOOL_TRY(context_.injector.begin_fault(node, FaultKind::leave, 0s));
      }
    }
    const Duration remaining(time - get_timestamp());
    if (remaining <= 0s || (is_done && is_done())) return {};
    std::this_thread::sleep_for(std::min<Duration>(remaining, is_done ? 200us : 2ms));
  }
}

Status FaultSchedule::inject_single_fault() {
  if (pending_kinds_.empty()) {
    for (auto kind = FaultKind::kill; kind < FaultKind::quarter_rack;
         kind = static_cast<FaultKind>(static_cast<int>(kind) + 1)) {
      const bool is_frequent = round_count_ != 0 && kind <= FaultKind::pause;
      if (options_.has_kind(kind))
        pending_kinds_.insert(pending_kinds_.end(), is_frequent ? 2 : 1, kind);
    }
    std::ranges::shuffle(pending_kinds_, random_);
    ++round_count_;
  }
  std::vector<std::uint32_t> victims = list_victims();
  if (pending_kinds_.empty()) return {};
  const FaultKind kind = pending_kinds_.back();
  const bool is_injected_by_node = kind == FaultKind::scribble || kind == FaultKind::stuck_reader;
  if (is_injected_by_node) {
    // These need an attached node.
    const Timestamp settle_start = get_timestamp() - pool_.renew_deadline.count();
    std::erase_if(victims, [&](std::uint32_t node) {
      return !context_.injector.is_healthy_since(node, settle_start);
    });
  }
  if (victims.empty()) return {};
  pending_kinds_.pop_back();
  if (is_injected_by_node) {
    const auto path = get_node_history_path(context_.history_directory, victims[0]);
    std::error_code error;
    fault_commands_.push_back({kind, path, std::filesystem::file_size(path, error)});
    if (error) return make_error(ErrorCode::io_error, path.string() + ": " + error.message());
  }
  context_.supervisor.send_command(victims[0], NodeCommand::burst);
  std::this_thread::sleep_for(random_.draw_between(1ms, 5ms));
  const Duration delay =
      std::min<Duration>(10us * (random_.draw_log_uniform(1 << 15) + 1), pool_.renew_deadline / 3);
  return context_.injector.begin_fault(victims[0], kind, draw_duration(kind), delay);
}

Status FaultSchedule::inject_wave(std::uint64_t index) {
  if (index % 3 == 1)
    return options_.has_kind(FaultKind::whole_rack) ? fail_whole_rack() : Status();
  if (index % 3 == 2 && options_.has_kind(FaultKind::pool_restart)) return restart_pool_process();
  return options_.has_kind(FaultKind::quarter_rack) ? fail_quarter_rack() : Status();
}

Status FaultSchedule::fail_quarter_rack(bool may_retry) {
  const std::size_t victim_count = (nodes_.size() + 3) / 4;
  RACKPOOL_TRY(wait_until(get_timestamp() + kMaxCallDuration.count(),
                          [&] { return list_victims().size() > victim_count; }));
  RACKPOOL_ASSIGN(recovering_node, trigger_recovery());
  std::vector<std::uint32_t> preferred;
  if (recovering_node) preferred.push_back(*recovering_node);
  if (const auto ticking_node = context_.observer.get_status()->ticking_node) {
    preferred.push_back(static_cast<std::uint32_t>(*ticking_node));
  }
  std::vector<std::uint32_t> victims = list_victims(preferred);
  // The preferred nodes can be the only ones that have been healthy for a lease duration.
  if (victims.size() < victim_count && may_retry) {
    RACKPOOL_TRY(wait_for_fault_ends());
    RACKPOOL_TRY(wait_until(get_timestamp() + pool_.lease_duration.count()));
    return fail_quarter_rack(/*may_retry=*/false);
  }
  victims.resize(std::min(victims.size(), std::max(victim_count, preferred.size())));

  Record marker = context_.injector.make_fault_record(0, FaultKind::quarter_rack);
  for (const std::uint32_t node : victims) {
    RACKPOOL_TRY(context_.injector.begin_fault(
        node, fatal_kinds_[random_.draw_below(fatal_kinds_.size())], draw_fatal_duration()));
  }
  marker.end = get_timestamp();
  if (victims.size() >= victim_count) context_.history.append(marker);
  return {};
}

// Fails one node, and returns the node that revokes it as soon as that has happened.
Result<std::optional<std::uint32_t>> FaultSchedule::trigger_recovery() {
  const std::vector<std::uint32_t> victims = list_victims();
  if (victims.empty()) return std::nullopt;
  const std::filesystem::path path = context_.history_directory / kRecoveryNoticeFile;
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return make_system_error("open " + path.string());

  const Timestamp start = get_timestamp();
  RACKPOOL_TRY(context_.injector.begin_fault(victims[0], fatal_kinds_[0], draw_fatal_duration()));
  RecoveryNotice notice;
  const auto has_notice = [&] {
    return ::pread(file.get(), &notice, sizeof(notice), 0) == sizeof(notice) && notice.time > start;
  };
  RACKPOOL_TRY(wait_until(start + pool_.lease_duration.count(), has_notice));
  return notice.time > start ? std::optional(notice.node) : std::nullopt;
}

Status FaultSchedule::fail_whole_rack() {
  FaultInjector& injector = context_.injector;
  RACKPOOL_TRY(end_all_faults());
  if (injector.has_any_fault()) return {};

  const FaultKind kind = fatal_kinds_[outage_count_++ % fatal_kinds_.size()];
  Record marker = injector.make_fault_record(0, FaultKind::whole_rack);
  for (const std::uint32_t node : nodes_) RACKPOOL_TRY(injector.begin_fault(node, kind, 1h));
  marker.end = get_timestamp();
  context_.history.append(marker);
  RACKPOOL_TRY(wait_until(marker.end + draw_fatal_duration().count()));

  marker.kind = RecordKind::fault_ended;
  marker.start = get_timestamp();
  RACKPOOL_TRY(end_all_faults());
  marker.end = get_timestamp();
  context_.history.append(marker);
  return {};
}

Status FaultSchedule::restart_pool_process() {
  RACKPOOL_TRY(end_all_faults());
  RACKPOOL_TRY(wait_until(get_timestamp() + kMaxCallDuration.count(),
                          [&] { return !list_victims().empty(); }));
  FaultInjector& injector = context_.injector;
  std::vector<Record> records;
  // Over TCP this is an outage in which every link is cut. On a native pool it must fence no node.
  if (!context_.observer.get_status()->options.is_native) {
    records.push_back(injector.make_fault_record(0, FaultKind::whole_rack));
    for (const std::uint32_t node : nodes_) {
      records.push_back(injector.make_fault_record(node, FaultKind::cut));
    }
  }
  for (Record& record : records) record.outcome = Outcome::unknown;
  records.push_back(injector.make_fault_record(0, FaultKind::pool_restart));
  RACKPOOL_TRY(context_.restart_pool());
  const Timestamp end = get_timestamp();
  for (Record& record : records) record.end = end;
  context_.history.append(records);
  for (Record& record : records) {
    record.kind = RecordKind::fault_ended;
    record.start = end;
  }
  context_.history.append(records);
  return {};
}

// Faults are at least a lease apart, so that no deadline contains two.
void FaultSchedule::fail_executor() {
  Record record = context_.injector.make_fault_record(0, FaultKind::executor);
  const std::vector<pid_t> executors = list_executors(context_.rack_directory);
  for (const pid_t executor : executors)
    ::kill(executor, executor_fault_count_ % 2 == 0 ? SIGKILL : SIGSTOP);
  record.end = get_timestamp();
  next_executor_fault_ =
      record.end + random_.draw_between(pool_.lease_duration, 2 * pool_.lease_duration).count();
  if (executors.empty()) return;
  ++executor_fault_count_;
  context_.history.append(record);
}

Status FaultSchedule::end_all_faults() {
  Status status;
  RACKPOOL_TRY(wait_until(get_timestamp() + kMaxCallDuration.count(), [&] {
    status = context_.injector.end_due_faults(kMaxTimestamp);
    return !status || !context_.injector.has_any_fault();
  }));
  return status;
}

std::vector<std::uint32_t> FaultSchedule::list_victims(
    const std::vector<std::uint32_t>& preferred) {
  std::vector<std::uint32_t> victims;
  std::ranges::copy_if(nodes_, std::back_inserter(victims), [&](std::uint32_t node) {
    return !context_.injector.has_fault(node) && context_.supervisor.is_running(node);
  });
  std::ranges::shuffle(victims, random_);
  std::ranges::partition(victims, [&](std::uint32_t node) {
    return std::ranges::find(preferred, node) != preferred.end();
  });
  // Other machines supply the healthy nodes if this one runs only a part of the rack.
  if (nodes_.size() < pool_.node_count) return victims;

  const Timestamp settle_start = get_timestamp() - pool_.lease_duration.count();
  std::size_t missing_count = std::max<std::size_t>(nodes_.size() / 8, 1);
  for (std::size_t i = victims.size(); i > preferred.size() && missing_count > 0; --i) {
    if (!context_.injector.is_healthy_since(victims[i - 1], settle_start)) continue;
    victims.erase(victims.begin() + static_cast<std::ptrdiff_t>(i - 1));
    --missing_count;
  }
  if (missing_count > 0) victims.clear();
  return victims;
}

Duration FaultSchedule::draw_fatal_duration() {
  return pool_.lease_duration + random_.draw_between(50ms, 500ms);
}

Duration FaultSchedule::draw_duration(FaultKind kind) {
  // A failover delays the node's stores, and its next fault must not overtake them.
  if (kind == FaultKind::scribble)
    return options_.has_kind(FaultKind::device) ? pool_.lease_duration : Duration(100ms);
  if (kind == FaultKind::stuck_reader || round_count_ == 1) return draw_fatal_duration();
  switch (random_.draw_below(4)) {
    case 0:
      return random_.draw_between(0ms, pool_.renew_deadline / 4);
    case 1:
      // The node resumes while it is being fenced.
      return random_.draw_between(pool_.renew_deadline * 95 / 100,
                                  pool_.renew_deadline * 115 / 100);
    default:
      return draw_fatal_duration();
  }
}

}  // namespace rackpool::torture
