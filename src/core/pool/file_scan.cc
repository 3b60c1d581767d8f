#include "core/pool/file_scan.h"

#include "core/base/errors.h"
#include "core/base/placeholder.h"
#include "core/fabric/executor/executor_clock.h"
#include "core/fabric/transport/file/file_fabric.h"
#include "core/index/transaction_format.h"
#include "core/index/value_scanner.h"
#include "core/pool/stored_layout.h"

namespace rackpool {
namespace {

Status visit_entries(std::span<const ScanEntry> entries, Duration pool_time,
                     const FileScan::Visitor& visit) {
  using std::chrono::milliseconds;
  const std::uint64_t now = pool_time / milliseconds(1);
  const std::uint64_t unix_time =
      std::chrono::ceil<milliseconds>(get_system_runtime().get_wall_time()).count();
  for (const ScanEntry& entry : entries) {
    const std::uint64_t expiry = to_integer(entry.info.expiry);
    if (entry.info.expiry == ExpiryTime::never) {
      RACKPOOL_TRY(visit(entry, 0));
    } else if (!is_placeholder(entry.info.expiry) && expiry > now) {
      RACKPOOL_TRY(visit(entry, unix_time + (expiry - now)));
    }
  }
  return {};
}

}  // namespace

Status FileScan::check_file_system(const std::filesystem::path& path) {
  return PoolFile::check_file_system(path);
}

Result<FileScan> FileScan::open(const std::filesystem::path& path) {
  RACKPOOL_ASSIGN(file, PoolFile::open_read_only(path));
  RACKPOOL_TRY(file.verify_checksum());
  RACKPOOL_ASSIGN(layout, load_stored_layout(file));
  RACKPOOL_ASSIGN(port, open_file_inspection_port(file));
  port->register_thread();
  RACKPOOL_TRY(LevelDirectory(layout).refresh(*port));
  return FileScan(std::move(port), std::make_shared<Layout>(std::move(layout)));
}

// Each commit changes the status of its descriptor.
std::vector<std::uint64_t> FileScan::load_transaction_states() const {
  std::vector<std::uint64_t> words;
  for (std::uint64_t index = 1; index < transaction_format::get_descriptor_count(*layout_); ++index)
    words.push_back(port_->load_word(transaction_format::get_status_offset(*layout_, index)));
  return words;
}

Status FileScan::scan_values(const ScanOptions& options, const Visitor& visit) const {
  // A block is reused only after a grace period, so a step seldom loses that race even once.
  constexpr int kMaxAttemptCount = 4;
  RACKPOOL_TRY(ValueScanner::check_options(options));
  const std::vector<std::uint64_t> transaction_states = load_transaction_states();
  ExecutorClock clock(get_system_runtime());
  const TimeLine time_line = TimeLine::load_words(
      layout_->pool_time, [this](PoolOffset offset) { return port_->load_word(offset); });
  std::uint64_t damaged_count = 0;
  auto scanner = std::make_unique<ValueScanner>(*port_, *layout_, options);
  for (int attempt_count = 1; !scanner->is_finished();) {
    std::uint64_t bucket = scanner->get_next_bucket();
    const std::span<const ScanEntry> entries = scanner->read_entries();
    if (!port_->is_attached()) return make_error(ErrorCode::io_error, "cannot read the pool file");
    const std::uint64_t step_damaged_count = scanner->get_damaged_count();
    if (step_damaged_count == 0 || attempt_count++ == kMaxAttemptCount) {
      RACKPOOL_TRY(visit_entries(entries, clock.advance_time(time_line).time, visit));
      damaged_count += step_damaged_count;
      bucket = scanner->get_next_bucket();
      attempt_count = 1;
    }
    if (step_damaged_count == 0) continue;
    scanner = std::make_unique<ValueScanner>(*port_, *layout_, options);
    scanner->skip_to_bucket(bucket);
  }
  if (damaged_count != 0) {
    return make_error(ErrorCode::corrupt, concatenate("the scan found ", damaged_count,
                                                      " damaged values or index buckets"));
  }
  if (load_transaction_states() == transaction_states) return {};
  return make_error(ErrorCode::corrupt,
                    "the scan can have a part of a concurrent atomic publish, because the pool "
                    "file is read-only; stop the writers and repeat the command");
}

}  // namespace rackpool
