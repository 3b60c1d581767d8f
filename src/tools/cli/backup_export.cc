#include "tools/cli/backup_export.h"

#include <fcntl.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/asio/use_future.hpp>
#include <future>

#include "core/base/errors.h"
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
      : directory_(directory), path_(directory / "rackpool-export-XXXXXX") {}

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
    append_record(record, payload_);
    return {};
  }

  Status copy_records(BackupWriter& output) {
    if (last_write_.valid()) {
      RACKPOOL_TRY(last_write_.get());
      RACKPOOL_TRY(writer_->write_block(""));
      if (std::fseek(file_.get(), 0, SEEK_SET) != 0)
        return make_system_error("cannot read " + path_);
      BackupReader reader(file_.get(), path_);
      RACKPOOL_TRY(reader.read_section(std::bind_front(&BackupWriter::write_block, &output)));
    }
    return payload_.empty() ? Status() : output.write_block(payload_);
  }

 private:
  // The delay slows atomic publishes down, so that the queue outlasts a stall of several seconds.
  static constexpr Duration kMaxBlockDelay = 20ms;
  static constexpr std::size_t kMaxQueuedBytes = std::size_t{128} << 20;

  Status write_block(std::string_view payload) {
    if (!writer_) RACKPOOL_TRY(create_file());
    return writer_->write_block(payload);
  }

  Status create_file() {
    const int descriptor = ::mkostemp(path_.data(), O_CLOEXEC);
    if (descriptor >= 0 && ::unlink(path_.c_str()) == 0) file_.reset(::fdopen(descriptor, "w+"));
    if (!file_) return make_system_error("cannot create " + path_);
    writer_ = std::make_unique<BackupWriter>(file_.get(), path_);
    return {};
  }

  std::string directory_;
  std::string payload_;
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
      append_record({entry.key, entry.value}, payload);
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

Result<ExportSummary> scan_beside_amender(Node& node, const std::string& tenant,
                                          BackupWriter& writer, ScanAmender& amender) {
  RACKPOOL_TRY(amender.start());
  const std::stop_source stop_source;
  std::future<ExportSummary> scan = std::async(std::launch::async, [&] {
    return scan_values(node, tenant, writer, stop_source.get_token());
  });
  Result<bool> has_work = true;
  while (has_work && scan.wait_for(*has_work ? 0ms : 1ms) == std::future_status::timeout)
    has_work = amender.poll();
  if (!has_work) {
    amender.stop();
    stop_source.request_stop();
    return tl::unexpected(has_work.error());
  }
  ExportSummary summary = scan.get();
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
  RecordSpool amendments(spool_directory);
  bool has_amended_value = false;
  ScanAmender amender(session, tenant, [&](Key key, std::optional<Bytes> value) {
    has_amended_value |= value.has_value();
    return amendments.add_record({key, value});
  });
  RACKPOOL_ASSIGN(summary, scan_beside_amender(node, tenant, writer, amender));
  if (summary.value_count == 0 && !has_amended_value) {
    RACKPOOL_TRY(summary.completeness);
    return make_error(ErrorCode::not_found,
                      tenant.empty() ? "nothing was exported: the pool has no values"
                                     : "nothing was exported: tenant '" + escape_text(tenant) +
                                           "' has no values; `rackpool tenants` lists the tenants");
  }
  RACKPOOL_TRY(writer.write_block(""));
  RACKPOOL_TRY(amendments.copy_records(writer));
  RACKPOOL_TRY(writer.write_block(""));
  RACKPOOL_TRY(writer.synchronise_file());
  return summary;
}

}  // namespace rackpool::cli
