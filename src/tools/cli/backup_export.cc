#include "tools/cli/backup_export.h"

#include <fcntl.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/asio/use_future.hpp>
#include <future>
#include <list>

#include "core/base/errors.h"
#include "core/node/access.h"
#include "core/node/scan_amender.h"
#include "tools/cli/parallel_sessions.h"
#include "tools/cli/table.h"

namespace rackpool::cli {
namespace {

using namespace std::chrono_literals;

// Holds records in their order: the last block in memory, and the others in an unnamed file.
// `add_record` runs inside a read section, so another thread writes the file.
class RecordSpool {
 public:
  explicit RecordSpool(const std::filesystem::path& directory)
      : directory_(directory),
        mark_path_(directory / "rackpool-export-XXXXXX"),
        path_(mark_path_) {}

  Status add_record(const BackupRecord& record) {
    if (payload_.size() >= kBackupBlockBytes) {
      if (last_write_.valid() && last_write_.wait_for(kMaxBlockDelay) == std::future_status::ready)
        RACKPOOL_TRY(last_write_.get());
      queued_bytes_ += payload_.size();
      if (queued_bytes_ > kMaxQueuedBytes) {
        return make_error(ErrorCode::io_error,
                          concatenate("the file system of ", directory_,
                                      " is too slow for the values that atomic publishes change"));
      }
      const auto write_payload = [this, payload = std::exchange(payload_, {})] {
        if (file_status_) file_status_ = write_block(payload);
        queued_bytes_ -= payload.size();
        return file_status_;
      };
      last_write_ = boost::asio::post(file_thread_, boost::asio::use_future(write_payload));
    }
    const std::size_t previous_size = payload_.size();
    append_record(record, payload_);
    total_bytes_ += payload_.size() - previous_size;
    if (record.value) ++value_count_;
    return {};
  }

  [[nodiscard]] std::uint64_t get_total_bytes() const { return total_bytes_; }
  [[nodiscard]] bool has_values() const { return value_count_ > erased_count_; }

  // Marks each record with a value whose key no longer has one. Call it at most once, after the
  // last `add_record` and before `ScanAmender::finish`. It blocks, so it needs its own thread.
  Status mark_erased_records(Node& node, const std::stop_token& stop_token) {
    if (value_count_ == 0) return {};
    RACKPOOL_TRY(finish_file());
    RACKPOOL_TRY(create_mark_file());
    RACKPOOL_ASSIGN(session, node.open_session());
    KeyBatch keys;
    RACKPOOL_TRY(visit_payloads([&](std::string_view payload) -> Status {
      while (!payload.empty()) {
        if (stop_token.stop_requested()) return make_error(ErrorCode::unavailable);
        RACKPOOL_ASSIGN(record, take_record(payload));
        if (record.value) keys.emplace_back(record.key.tenant, record.key.name);
        if (keys.size() == kKeyBatchSize)
          RACKPOOL_TRY(append_marks(session, std::exchange(keys, {})));
      }
      return {};
    }));
    RACKPOOL_TRY(append_marks(session, keys));
    if (std::fflush(mark_file_.get()) == 0 && std::fseek(mark_file_.get(), 0, SEEK_SET) == 0)
      return {};
    return make_system_error("cannot write " + mark_path_);
  }

  // Each marked record becomes one that erases its key.
  Status copy_records(BackupWriter& output) {
    RACKPOOL_TRY(finish_file());
    std::string output_payload;
    return visit_payloads([&](std::string_view payload) -> Status {
      if (erased_count_ == 0) return output.write_block(payload);
      output_payload.clear();
      while (!payload.empty()) {
        RACKPOOL_ASSIGN(record, take_record(payload));
        if (record.value) {
          const int mark = std::fgetc(mark_file_.get());
          if (mark != kErasedMark && mark != kKeptMark)
            return make_error(ErrorCode::io_error, "cannot read " + mark_path_);
          if (mark == kErasedMark) record.value.reset();
        }
        append_record(record, output_payload);
      }
      return output.write_block(output_payload);
    });
  }

 private:
  using KeyBatch = std::vector<std::pair<std::string, std::string>>;

  static constexpr std::size_t kKeyBatchSize = 512;
  static constexpr char kErasedMark = 'e';
  static constexpr char kKeptMark = 'k';
  // The delay slows atomic publishes down, so that the queue outlasts a stall of several seconds.
  static constexpr Duration kMaxBlockDelay = 20ms;
  static constexpr std::size_t kMaxQueuedBytes = std::size_t{128} << 20;

  Status write_block(std::string_view payload) {
    if (!writer_) RACKPOOL_TRY(create_file());
    return writer_->write_block(payload);
  }

  static Status create_unnamed_file(std::string& path, File& file) {
    const int descriptor = ::mkostemp(path.data(), O_CLOEXEC);
    if (descriptor >= 0 && ::unlink(path.c_str()) == 0) file.reset(::fdopen(descriptor, "w+"));
    return file ? Status() : make_system_error("cannot create " + path);
  }

  Status create_file() {
    RACKPOOL_TRY(create_unnamed_file(path_, file_));
    writer_ = std::make_unique<BackupWriter>(file_.get(), path_);
    return {};
  }

  // Records that fit in memory need no writable `directory_` for their marks either.
  Status create_mark_file() {
    if (file_) return create_unnamed_file(mark_path_, mark_file_);
    mark_file_.reset(::fmemopen(nullptr, value_count_ + 1, "w+"));
    return mark_file_ ? Status() : make_system_error("cannot create a stream in memory");
  }

  // Waits for the queued writes, and ends the file's section. Later calls have no effect.
  Status finish_file() {
    if (!last_write_.valid()) return {};
    RACKPOOL_TRY(last_write_.get());
    return writer_->write_block("");
  }

  // Call it after `finish_file`.
  Status visit_payloads(const std::function<Status(std::string_view)>& visit) {
    if (file_) {
      if (std::fseek(file_.get(), 0, SEEK_SET) != 0)
        return make_system_error("cannot read " + path_);
      RACKPOOL_TRY(BackupReader(file_.get(), path_).read_section(visit));
    }
    return payload_.empty() ? Status() : visit(payload_);
  }

  // A record whose lookup times out or finds damage keeps its value, which is still valid.
  Status append_marks(Session& session, const KeyBatch& keys) {
    if (keys.empty()) return {};
    std::vector<Lookup> lookups;
    for (const auto& [tenant, name] : keys) lookups.push_back({{tenant, name}});
    const Status status = look_up_values(session, lookups);
    if (!has_error(status, ErrorCode::timeout)) RACKPOOL_TRY(status);
    for (const Lookup& lookup : lookups) {
      const bool is_erased = status && has_error(lookup.result, ErrorCode::not_found);
      if (is_erased) ++erased_count_;
      if (std::fputc(is_erased ? kErasedMark : kKeptMark, mark_file_.get()) == EOF)
        return make_system_error("cannot write " + mark_path_);
    }
    return {};
  }

  std::string directory_;
  std::string payload_;
  std::uint64_t total_bytes_ = 0;
  // The records with a value, and how many of them are marked as erased.
  std::uint64_t value_count_ = 0;
  std::uint64_t erased_count_ = 0;
  // One byte for each record with a value.
  std::string mark_path_;
  File mark_file_{nullptr, std::fclose};
  std::future<Status> last_write_;
  std::atomic<std::size_t> queued_bytes_ = 0;
  // Only `file_thread_` uses these until `last_write_` is ready.
  std::string path_;
  File file_{nullptr, std::fclose};
  std::unique_ptr<BackupWriter> writer_;
  Status file_status_;
  boost::asio::thread_pool file_thread_{1};
};

ExportSummary scan_values(Node& node, const std::string& tenant, BackupWriter& writer,
                          const std::stop_token& stop_token) {
  std::atomic<std::uint64_t> total_count = 0;
  Status status = run_parallel_sessions(node, [&](SessionThread& thread) -> Status {
    std::string payload;
    std::uint64_t value_count = 0;
    const auto export_value = [&](const ScanEntry& entry) -> Status {
      if (payload.size() >= kBackupBlockBytes) {
        if (stop_token.stop_requested()) return make_error(ErrorCode::unavailable);
        RACKPOOL_TRY(writer.write_block(payload));
        payload.clear();
      }
      append_record({entry.key, entry.value,
                     detail::Access::convert_to_unix_time(thread.session, entry.info.expiry)},
                    payload);
      ++value_count;
      return {};
    };
    Status part_status = thread.scan_part({.tenant = tenant, .reads_values = true}, export_value);
    total_count += value_count;
    if (!payload.empty()) RACKPOOL_TRY(writer.write_block(payload));
    return part_status;
  });
  return {total_count, std::move(status)};
}

// Runs `task` with a stop token on another thread, and polls `amender` until it has returned.
Status run_beside_amender(ScanAmender& amender,
                          const std::function<void(const std::stop_token&)>& task) {
  const std::stop_source stop_source;
  std::future<void> future = std::async(std::launch::async, task, stop_source.get_token());
  Result<bool> has_work = true;
  while (has_work && future.wait_for(*has_work ? 0ms : 1ms) == std::future_status::timeout)
    has_work = amender.poll();
  if (!has_work) {
    amender.stop();
    stop_source.request_stop();
    return tl::unexpected(has_work.error());
  }
  future.get();
  return {};
}

// The amender does not see plain erases, so without this an export would hold every key that was
// published atomically during it. Each pass covers the amendments that arrived during the previous
// one, for as long as they halve.
Status mark_erased_amendments(Node& node, ScanAmender& amender, std::list<RecordSpool>& spools,
                              const std::filesystem::path& spool_directory) {
  std::uint64_t max_bytes = UINT64_MAX;
  while (spools.back().has_values() && spools.back().get_total_bytes() <= max_bytes) {
    RecordSpool& spool = spools.back();
    max_bytes = spool.get_total_bytes() / 2;
    spools.emplace_back(spool_directory);
    Status status;
    RACKPOOL_TRY(run_beside_amender(amender, [&](const std::stop_token& stop_token) {
      status = spool.mark_erased_records(node, stop_token);
    }));
    RACKPOOL_TRY(status);
  }
  return {};
}

// `amender` adds its records to the last of `spools`.
Result<ExportSummary> scan_beside_amender(Node& node, const std::string& tenant,
                                          BackupWriter& writer, ScanAmender& amender,
                                          std::list<RecordSpool>& spools,
                                          const std::filesystem::path& spool_directory) {
  RACKPOOL_TRY(amender.start());
  ExportSummary summary;
  RACKPOOL_TRY(run_beside_amender(amender, [&](const std::stop_token& stop_token) {
    summary = scan_values(node, tenant, writer, stop_token);
  }));
  if (summary.completeness || has_error(summary.completeness, ErrorCode::corrupt))
    RACKPOOL_TRY(mark_erased_amendments(node, amender, spools, spool_directory));
  for (const Status& status : {amender.finish(), summary.completeness}) {
    if (!has_error(status, ErrorCode::corrupt)) RACKPOOL_TRY(status);
    if (!status) summary.completeness = status;
  }
  return summary;
}

}  // namespace

Result<ExportSummary> export_values(Node& node, const std::string& tenant, BackupWriter& writer,
                                    const std::filesystem::path& spool_directory) {
  writer.set_header(tenant);
  RACKPOOL_ASSIGN(session, node.open_session());
  std::list<RecordSpool> spools;
  spools.emplace_back(spool_directory);
  ScanAmender amender(session, tenant, [&](Key key, std::optional<Bytes> value, ExpiryTime expiry) {
    return spools.back().add_record(
        {key, value, detail::Access::convert_to_unix_time(session, expiry)});
  });
  RACKPOOL_ASSIGN(summary,
                  scan_beside_amender(node, tenant, writer, amender, spools, spool_directory));
  if (summary.value_count == 0 && std::ranges::none_of(spools, &RecordSpool::has_values)) {
    RACKPOOL_TRY(summary.completeness);
    return make_error(ErrorCode::not_found,
                      tenant.empty() ? "nothing was exported: the pool has no values"
                                     : "nothing was exported: tenant '" + escape_text(tenant) +
                                           "' has no values; `rackpool tenants` lists the tenants");
  }
  RACKPOOL_TRY(writer.write_block(""));
  for (RecordSpool& spool : spools) RACKPOOL_TRY(spool.copy_records(writer));
  RACKPOOL_TRY(writer.write_block(""));
  RACKPOOL_TRY(writer.synchronise_file());
  return summary;
}

}  // namespace rackpool::cli
