#include "qualification/torture/history/history_file.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <cstdio>

#include "core/base/errors.h"

namespace rackpool::torture {
namespace {

constexpr std::size_t kBufferRecordCount = 128;
constexpr off_t kDiscardUnitBytes = 64 << 10;

bool is_valid(const Record& record) {
  const bool is_fault =
      record.kind == RecordKind::fault_began || record.kind == RecordKind::fault_ended;
  return record.end > 0 && record.start <= record.end && record.kind <= RecordKind::host_stall &&
         record.outcome <= Outcome::aborted && record.node < kMaxNodeCount &&
         (!is_fault || record.variant < kInjectedFaultKindCount);
}

}  // namespace

std::filesystem::path get_control_history_path(const std::filesystem::path& directory) {
  return directory / fmt::format("control{}", kHistoryExtension);
}

std::filesystem::path get_node_history_path(const std::filesystem::path& directory,
                                            std::uint32_t node) {
  return directory / fmt::format("node-{}{}", node, kHistoryExtension);
}

Result<HistoryWriter> HistoryWriter::open(const std::filesystem::path& path) {
  FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  if (!file) return make_system_error("open " + path.string());
  return HistoryWriter(std::move(file));
}

void HistoryWriter::append(std::span<const Record> records) const {
  for (Bytes bytes = std::as_bytes(records); !bytes.empty();) {
    const ssize_t written_bytes = ::write(file_.get(), bytes.data(), bytes.size());
    if (written_bytes >= 0) {
      bytes = bytes.subspan(written_bytes);
    } else if (errno != EINTR) {
      std::perror("rackpool torture: write history");
      std::abort();
    }
  }
}

void HistoryWriter::append_event(Record record) const {
  record.start = record.end = get_timestamp();
  append(record);
}

Result<HistoryCursor> HistoryCursor::open(const std::filesystem::path& path,
                                          std::optional<off_t> retained_bytes) {
  HistoryCursor cursor;
  const int access = retained_bytes ? O_RDWR : O_RDONLY;
  cursor.file_ = FileDescriptor(::open(path.c_str(), access | O_CLOEXEC));
  if (!cursor.file_) return make_system_error("open " + path.string());
  cursor.path_ = path;
  cursor.retained_bytes_ = retained_bytes;
  return cursor;
}

Result<const Record*> HistoryCursor::peek_record() {
  if (index_ == buffer_.size()) {
    const off_t discardable_bytes =
        (offset_ - retained_bytes_.value_or(offset_)) / kDiscardUnitBytes * kDiscardUnitBytes;
    if (discardable_bytes > discarded_bytes_) {
      if (::fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, discarded_bytes_,
                      discardable_bytes - discarded_bytes_) != 0) {
        return make_system_error("punch a hole in " + path_.string());
      }
      discarded_bytes_ = discardable_bytes;
    }
    buffer_.resize(kBufferRecordCount);
    const ssize_t read_bytes =
        ::pread(file_.get(), buffer_.data(), buffer_.size() * sizeof(Record), offset_);
    if (read_bytes < 0) return make_system_error("read " + path_.string());
    buffer_.resize(read_bytes / sizeof(Record));
    offset_ += static_cast<off_t>(buffer_.size() * sizeof(Record));
    index_ = 0;
    if (buffer_.empty()) return nullptr;
  }
  if (!is_valid(buffer_[index_])) {
    return make_error(ErrorCode::corrupt,
                      fmt::format("{} has an invalid record at offset {}", path_.string(),
                                  offset_ - ((buffer_.size() - index_) * sizeof(Record))));
  }
  return &buffer_[index_];
}

Result<std::vector<Record>> read_history_file(const std::filesystem::path& path) {
  RACKPOOL_ASSIGN(cursor, HistoryCursor::open(path));
  for (std::vector<Record> records;; cursor.skip_record()) {
    RACKPOOL_ASSIGN(record, cursor.peek_record());
    if (record == nullptr) return records;
    records.push_back(*record);
  }
}

}  // namespace rackpool::torture
