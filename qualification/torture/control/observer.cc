#include "qualification/torture/control/observer.h"

#include <pthread.h>

#include "core/base/errors.h"
#include "qualification/load/random.h"

namespace rackpool::torture {

using namespace std::chrono_literals;

Observer::Observer(PoolLocation location, NodeRange nodes, const HistoryWriter& history,
                   bool is_reference, PoolStatus first_status)
    : location_(std::move(location)),
      nodes_(nodes),
      history_(history),
      is_reference_(is_reference),
      steal_monitor_(first_status.options.renew_deadline),
      status_(std::make_shared<const PoolStatus>(std::move(first_status))),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

std::shared_ptr<const PoolStatus> Observer::get_status() const {
  const std::scoped_lock lock(mutex_);
  return status_;
}

void Observer::run(const std::stop_token& stop) {
  // Where this is not permitted, the reported times are less precise under load.
  const sched_param priority{.sched_priority = 1};
  ::pthread_setschedparam(::pthread_self(), SCHED_FIFO, &priority);

  Random random;
  const Duration interval = is_reference_ ? 5ms : 50ms;
  Result<Inspector> inspector = Inspector::open(location_);
  for (bool is_last = false; !is_last;) {
    std::this_thread::sleep_for(random.draw_between(interval / 2, interval * 3 / 2));
    is_last = stop.stop_requested();
    sample_steal_times();
    if (!inspector) inspector = Inspector::open(location_);
    if (!inspector) continue;
    const Status status = is_reference_ ? sample_status(*inspector) : sample_epoch(*inspector);
    if (!status) inspector = tl::unexpected(status.error());
  }
}

// The other machines' samples only align their clocks. A status on each of 32 machines would take
// 200 MB/s from the nodes of a rack of 1,000.
Status Observer::sample_epoch(Inspector& inspector) {
  const Timestamp start = get_timestamp();
  RACKPOOL_ASSIGN(epoch, inspector.get_epoch());
  history_.append(
      {.start = start, .end = get_timestamp(), .value = epoch, .kind = RecordKind::pool_sample});
  return {};
}

Status Observer::sample_status(Inspector& inspector) {
  Record sample{.start = get_timestamp(), .kind = RecordKind::pool_sample, .variant = 1};
  RACKPOOL_ASSIGN(status, inspector.get_status());
  sample.end = get_timestamp();
  sample.value = status.epoch;
  sample.expected = status.unrecovered_segment_count;
  history_.append(sample);
  record_revocations(status, sample);
  auto shared_status = std::make_shared<const PoolStatus>(std::move(status));
  const std::scoped_lock lock(mutex_);
  status_ = std::move(shared_status);
  return {};
}

void Observer::sample_steal_times() {
  const Timestamp now = get_timestamp();
  if (now < next_steal_sample_time_) return;
  next_steal_sample_time_ = now + StealMonitor::kSampleInterval.count();
  if (const auto stall = steal_monitor_.add_sample(Duration(now), read_steal_times())) {
    history_.append({.start = now - stall->count(),
                     .end = now,
                     .subject = nodes_.count,
                     .node = static_cast<std::uint16_t>(nodes_.first),
                     .kind = RecordKind::host_stall});
  }
}

void Observer::record_revocations(const PoolStatus& status, const Record& sample) {
  std::vector<Record> revocations;
  for (const NodeStatus& node : status.nodes) {
    if (static_cast<std::uint32_t>(node.id) >= status.options.node_count) continue;
    auto& [incarnation, seen_at] = unrevoked_[node.id];
    const Incarnation current = node.is_revoked ? Incarnation::none : node.incarnation;
    if (incarnation != Incarnation::none && incarnation != current) {
      revocations.push_back({.start = seen_at,
                             .end = sample.end,
                             .incarnation = incarnation,
                             .node = static_cast<std::uint16_t>(node.id),
                             .kind = RecordKind::revoked});
    }
    incarnation = current;
    seen_at = sample.start;
  }
  history_.append(revocations);
}

}  // namespace rackpool::torture
