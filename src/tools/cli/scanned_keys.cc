#include "tools/cli/scanned_keys.h"

#include "core/base/errors.h"
#include "core/base/runtime.h"
#include "core/node/scan_amender.h"
#include "tools/cli/parallel_sessions.h"

namespace rackpool::cli {
namespace {

constexpr std::size_t kMaxMemoryBlockCount = 32;
// It exceeds what all threads write to the export between two blocks of keys.
constexpr std::uintmax_t kMinFreeBytes = 64 << 20;
constexpr std::size_t kLookupBatchSize = 512;

// Appends an erasing record to `output` for each absent key of the first batch of `payload`. An
// expired value needs none, because `import` skips it.
Status append_erased_keys(Session& session, std::string_view& payload, std::string& output) {
  std::vector<Lookup> lookups;
  std::vector<std::uint64_t> expiry_times;
  while (!payload.empty() && lookups.size() < kLookupBatchSize) {
    RACKPOOL_ASSIGN(record, take_record(payload));
    lookups.push_back({record.key});
    expiry_times.push_back(record.expiry_time);
  }
  RACKPOOL_TRY(look_up_values(session, lookups));
  const auto now = get_system_runtime().get_wall_time() / std::chrono::milliseconds(1);
  for (std::size_t index = 0; index < lookups.size(); ++index) {
    const bool has_expired = expiry_times[index] != 0 && std::cmp_less(expiry_times[index], now);
    if (!has_expired && has_error(lookups[index].result, ErrorCode::not_found))
      append_record({lookups[index].key}, output);
  }
  return {};
}

}  // namespace

void ScannedKeys::add_block(std::string payload) {
  const std::scoped_lock lock(mutex_);
  if (blocks_.size() < kMaxMemoryBlockCount) {
    blocks_.push_back(std::move(payload));
  } else if (file_status_) {
    write_file_block(payload);
  }
}

void ScannedKeys::write_file_block(std::string_view payload) {
  if (!file_) {
    file_status_ = create_unnamed_file(path_, file_);
    writer_ = std::make_unique<BackupWriter>(file_.get(), path_);
  }
  // The export may need the space.
  std::error_code error;
  if (const auto directory = std::filesystem::path(path_).parent_path();
      file_status_ && space(directory, error).available < kMinFreeBytes) {
    file_status_ = make_error(ErrorCode::full, concatenate(directory, " has under 64 MiB free"));
  }
  if (file_status_) file_status_ = writer_->write_block(payload);
  if (!file_status_) file_.reset();
}

Status ScannedKeys::write_erased_keys(Node& node, BackupWriter& output,
                                      const std::stop_token& stop_token) {
  if (file_) write_file_block("");
  if (file_ && std::fseek(file_.get(), 0, SEEK_SET) != 0)
    return make_system_error("cannot read " + path_);
  BackupReader reader(file_.get(), path_);
  return run_parallel_sessions(node, [&](SessionThread& thread) -> Status {
    const auto check_block = [&](std::string_view payload) -> Status {
      if (stop_token.stop_requested()) return make_error(ErrorCode::unavailable);
      std::string erased_keys;
      while (!payload.empty())
        RACKPOOL_TRY(append_erased_keys(thread.session, payload, erased_keys));
      return erased_keys.empty() ? Status() : output.write_block(erased_keys);
    };
    for (std::size_t index = thread.thread_index; index < blocks_.size();
         index += thread.thread_count)
      RACKPOOL_TRY(check_block(blocks_[index]));
    return file_ ? reader.read_section(check_block, thread.stop_token) : Status();
  });
}

}  // namespace rackpool::cli
