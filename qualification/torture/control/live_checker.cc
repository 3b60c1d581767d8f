#include "qualification/torture/control/live_checker.h"

#include "core/base/errors.h"
#include "qualification/torture/load/payload.h"

namespace rackpool::torture {

using namespace std::chrono_literals;

LiveChecker::LiveChecker(HistoryMerger merger)
    : merger_(std::move(merger)), thread_([this](const std::stop_token& stop) {
        for (Status status; status && !stop.stop_requested();) {
          std::this_thread::sleep_for(200ms);
          status = check_slice(get_timestamp());
          const std::scoped_lock lock(mutex_);
          status_ = status;
        }
      }) {}

PhaseProgress LiveChecker::get_progress() const {
  const std::scoped_lock lock(mutex_);
  return progress_;
}

Status LiveChecker::get_status() const {
  const std::scoped_lock lock(mutex_);
  return status_;
}

Result<Report> LiveChecker::finish() {
  thread_.request_stop();
  thread_.join();
  RACKPOOL_TRY(check_slice(kMaxTimestamp));
  return checker_.finish();
}

Status LiveChecker::check_slice(Timestamp limit) {
  RACKPOOL_ASSIGN(slice, merger_.read_slice(limit));
  checker_.add_slice(slice);
  track_phases(slice);
  if (slice.slowest_node && Duration(limit - slice.watermark) > kMaxCallDuration) {
    return make_error(ErrorCode::timeout, concatenate("a client of node ", *slice.slowest_node,
                                                      " has been in one call since ",
                                                      format_timestamp(slice.watermark)));
  }
  return {};
}

void LiveChecker::track_phases(const HistorySlice& slice) {
  const std::uint64_t cold_bytes = SourceContent(kColdSource).get_size();
  const std::scoped_lock lock(mutex_);
  for (const Record& record : slice.records) {
    if (record.outcome != Outcome::ok) continue;
    if (record.kind == RecordKind::attachment_check && record.variant != 0) {
      drained_clients_.emplace(record.node, record.client);
    } else if (record.kind == RecordKind::page_load && record.subject == kColdSource) {
      progress_.cold_loaded_bytes += record.expected;
    } else if (record.kind == RecordKind::page_read && record.subject == kColdSource &&
               record.value + record.expected == cold_bytes) {
      ++progress_.cold_reader_count;
    }
  }
  progress_.drained_client_count = drained_clients_.size();
  progress_.violation_count = checker_.get_report().count_violations();
}

}  // namespace rackpool::torture
