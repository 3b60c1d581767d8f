#include "qualification/torture/history/history_merger.h"

#include "core/base/errors.h"

namespace rackpool::torture {

Status HistoryMerger::add_directory(const std::filesystem::path& directory,
                                    ClockAlignment alignment,
                                    std::optional<off_t> retained_file_bytes) {
  const auto shared_alignment = std::make_shared<const ClockAlignment>(std::move(alignment));
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    if (entry.path().extension() != kHistoryExtension) continue;
    // The control history grows slowly, and has the faults that explain all others.
    const bool is_control = entry.path() == get_control_history_path(directory);
    RACKPOOL_ASSIGN(
        cursor, HistoryCursor::open(entry.path(), is_control ? std::nullopt : retained_file_bytes));
    files_.push_back({std::move(cursor), shared_alignment, {}});
  }
  if (error) {
    return make_error(ErrorCode::io_error, concatenate("list ", directory, ": ", error.message()));
  }
  return {};
}

Result<HistorySlice> HistoryMerger::read_slice(Timestamp limit) {
  if (limit == kMaxTimestamp) source_ = Source::complete;
  HistorySlice slice{.watermark = limit};
  is_exhausted_ = true;
  for (File& file : files_) {
    RACKPOOL_TRY(read_file(file, limit, slice));
    for (const auto& [client, record] : file.last_records) {
      if (record.start >= slice.watermark) continue;
      slice.watermark = record.start;
      slice.slowest_node = record.node;
    }
  }
  // A client's first record precedes its calls, however long it took to write.
  slice.watermark = watermark_ = std::max(watermark_, slice.watermark);
  return slice;
}

Status HistoryMerger::read_file(File& file, Timestamp limit, HistorySlice& slice) {
  for (;; file.cursor.skip_record()) {
    RACKPOOL_ASSIGN(next, file.cursor.peek_record());
    if (next == nullptr) break;
    // Whatever follows this record in the file was also written after `limit`.
    if (file.alignment->get_earliest(next->end) > limit) {
      is_exhausted_ = false;
      return {};
    }
    Record record = *next;
    if (record.start != kMinTimestamp) record.start = file.alignment->get_earliest(record.start);
    record.end = file.alignment->get_latest(record.end);
    if (record.kind <= RecordKind::attachment_check) {
      slice.clock_uncertainty = std::max(
          slice.clock_uncertainty, Duration(record.end - file.alignment->get_earliest(next->end)));
    }

    if (record.kind == RecordKind::process_exited) {
      close_clients(file, slice);
    } else if (record.kind == RecordKind::client_finished) {
      file.last_records.erase(record.client);
    } else if (is_client_record(record.kind)) {
      file.last_records[record.client] = record;
    }
    if (is_client_record(record.kind)) {
      std::erase_if(file.invocations, [&](const Record& call) {
        return call.client == record.client &&
               (call.start != record.start || call.subject == record.subject);
      });
    }
    (record.is_invocation == 0 ? slice.records : file.invocations).push_back(record);
  }
  if (source_ == Source::complete) close_clients(file, slice);
  return {};
}

void HistoryMerger::close_clients(File& file, HistorySlice& slice) {
  for (Record& record : file.invocations) {
    record.outcome = Outcome::unknown;
    slice.records.push_back(record);
  }
  file.invocations.clear();
  file.last_records.clear();
}

}  // namespace rackpool::torture
