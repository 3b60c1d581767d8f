#include "tools/cli/backup_export.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/asio/use_future.hpp>
#include <future>
#include <list>

#include "core/base/errors.h"
#include "core/node/access.h"
#include "core/node/scan_amender.h"
#include "core/pool/file_scan.h"
#include "tools/cli/parallel_sessions.h"
#include "tools/cli/reserved_records.h"
#include "tools/cli/scanned_keys.h"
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

// Writes the scanned section of an export.
class ScannedSection {
 public:
  // One thread's records that are not written yet.
  struct Part {
    std::string payload;
    std::string key_payload;
    std::uint64_t value_count = 0;
    QuotasByTenant quotas;
  };

  // `keys` may be null.
  ScannedSection(QuotaTable quota_table, const std::string& tenant, BackupWriter& writer,
                 ScannedKeys* keys)
      : writer_(writer), keys_(keys) {
    writer.set_header(tenant);
    if (tenant.empty()) quotas_.emplace(std::move(quota_table));
  }

  // These two are thread-safe. `expiry_time` is as in BackupRecord.
  Status add_entry(Part& part, const ScanEntry& entry, std::uint64_t expiry_time) {
    if (quotas_) quotas_->find_quota(entry, part.quotas);
    if (entry.key.tenant == kQuotaTenant) return {};
    tokens_.add_entry(entry);
    if (part.payload.size() >= kBackupBlockBytes) {
      RACKPOOL_TRY(writer_.write_block(part.payload));
      part.payload.clear();
    }
    append_record({entry.key, entry.value, expiry_time}, part.payload);
    ++part.value_count;
    if (keys_ == nullptr) return {};
    if (part.key_payload.size() >= kBackupBlockBytes)
      keys_->add_block(std::exchange(part.key_payload, {}));
    append_record({entry.key, Bytes(), expiry_time}, part.key_payload);
    return {};
  }
  Status finish_part(Part part) {
    value_count_ += part.value_count;
    if (quotas_) quotas_->add_quotas(std::move(part.quotas));
    if (!part.key_payload.empty()) keys_->add_block(std::move(part.key_payload));
    return part.payload.empty() ? Status() : writer_.write_block(part.payload);
  }

  [[nodiscard]] std::uint64_t get_value_count() const { return value_count_; }

  Status end_section(ExportSummary& summary) {
    summary.value_count = value_count_;
    if (quotas_) {
      RACKPOOL_ASSIGN(unnamed_count, quotas_->write_records(writer_));
      if (unnamed_count != 0) {
        summary.warnings.push_back(concatenate(
            "the export lacks ", unnamed_count,
            " own quotas, because the pool has no name of their tenants; set them again with "
            "'rackpool quota'"));
      }
    }
    return writer_.write_block("");
  }
  // Ends the section that follows. `session` is as in TokenExport.
  Status end_amendments(Session* session, ExportSummary& summary) {
    if (quotas_ && !summary.completeness) {
      RACKPOOL_ASSIGN(has_tokens, tokens_.write_incomplete_records(session, writer_));
      if (has_tokens) {
        summary.warnings.emplace_back(
            "the export can lack revocations of tokens; after importing it and an older backup, "
            "check 'rackpool token list'");
      }
    }
    RACKPOOL_TRY(writer_.write_block(""));
    return writer_.synchronise_file();
  }

 private:
  BackupWriter& writer_;
  ScannedKeys* keys_;
  // Set in an export of all tenants.
  std::optional<QuotaExport> quotas_;
  TokenExport tokens_;
  std::atomic<std::uint64_t> value_count_ = 0;
};

tl::unexpected<Error> make_empty_error(const std::string& tenant, const Status& completeness) {
  if (!completeness) return tl::unexpected(completeness.error());
  return make_error(ErrorCode::not_found,
                    tenant.empty() ? "nothing was exported: the pool has no values"
                                   : "nothing was exported: tenant '" + escape_text(tenant) +
                                         "' has no values; `rackpool tenants` lists the tenants");
}

Status scan_values(Node& node, const std::string& tenant, ScannedSection& section,
                   const std::stop_token& stop_token) {
  return run_parallel_sessions(node, [&](SessionThread& thread) -> Status {
    ScannedSection::Part part;
    const auto export_value = [&](const ScanEntry& entry) -> Status {
      if (stop_token.stop_requested()) return make_error(ErrorCode::unavailable);
      return section.add_entry(
          part, entry, detail::Access::convert_to_unix_time(thread.session, entry.info.expiry));
    };
    Status status = thread.scan_part({.tenant = tenant, .reads_values = true}, export_value);
    RACKPOOL_TRY(section.finish_part(std::move(part)));
    return status;
  });
}

// Runs `task` with a stop token on another thread, and polls `amender` until it has returned.
Status run_beside_amender(ScanAmender& amender,
                          const std::function<Status(const std::stop_token&)>& task) {
  const std::stop_source stop_source;
  std::future<Status> future = std::async(std::launch::async, task, stop_source.get_token());
  Result<bool> has_work = true;
  while (has_work && future.wait_for(*has_work ? 0ms : 1ms) == std::future_status::timeout)
    has_work = amender.poll();
  if (!has_work) {
    amender.stop();
    stop_source.request_stop();
    return tl::unexpected(has_work.error());
  }
  return future.get();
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
    RACKPOOL_TRY(run_beside_amender(amender, [&](const std::stop_token& stop_token) {
      return spool.mark_erased_records(node, stop_token);
    }));
  }
  return {};
}

// Only a scan or an amender that has reached its end fails with `corrupt`.
Status accept_damage(const Status& status, ExportSummary& summary) {
  if (!has_error(status, ErrorCode::corrupt)) return status;
  if (summary.completeness) summary.completeness = status;
  return {};
}

}  // namespace

Result<ExportSummary> export_values(Node& node, const std::string& tenant, BackupWriter& writer,
                                    const std::filesystem::path& spool_directory) {
  RACKPOOL_ASSIGN(session, node.open_session());
  RACKPOOL_ASSIGN(quota_table, load_quota_table(session));
  ScannedKeys keys(spool_directory);
  ScannedSection section(std::move(quota_table), tenant, writer, &keys);
  std::list<RecordSpool> spools;
  spools.emplace_back(spool_directory);
  ScanAmender amender(session, tenant, [&](Key key, std::optional<Bytes> value, ExpiryTime expiry) {
    return spools.back().add_record(
        {key, value, detail::Access::convert_to_unix_time(session, expiry)});
  });
  RACKPOOL_TRY(amender.start());
  ExportSummary summary;
  // The erased keys precede the other amendments, so that an import frees their space first.
  RACKPOOL_TRY(run_beside_amender(amender, [&](const std::stop_token& stop_token) -> Status {
    RACKPOOL_TRY(accept_damage(scan_values(node, tenant, section, stop_token), summary));
    if (section.get_value_count() == 0) return {};
    RACKPOOL_TRY(section.end_section(summary));
    return keys.write_erased_keys(node, writer, stop_token);
  }));
  if (const Status& status = keys.get_file_status(); !status) {
    summary.warnings.push_back("the export can hold keys that were erased during it: " +
                               status.error().message);
  }
  RACKPOOL_TRY(mark_erased_amendments(node, amender, spools, spool_directory));
  RACKPOOL_TRY(accept_damage(amender.finish(), summary));
  if (section.get_value_count() == 0) {
    if (std::ranges::none_of(spools, &RecordSpool::has_values))
      return make_empty_error(tenant, summary.completeness);
    RACKPOOL_TRY(section.end_section(summary));
  }
  for (RecordSpool& spool : spools) RACKPOOL_TRY(spool.copy_records(writer));
  RACKPOOL_TRY(section.end_amendments(&session, summary));
  return summary;
}

Result<ExportSummary> export_pool_file(const std::filesystem::path& path, const std::string& tenant,
                                       BackupWriter& writer) {
  RACKPOOL_ASSIGN(scan, FileScan::open(path));
  ScannedSection section(scan.load_quotas(), tenant, writer, /*keys=*/nullptr);
  ScannedSection::Part part;
  const auto export_value = [&](const ScanEntry& entry, std::uint64_t expiry_time) {
    return section.add_entry(part, entry, expiry_time);
  };
  ExportSummary summary;
  RACKPOOL_TRY(accept_damage(
      scan.scan_values({.tenant = tenant, .reads_values = true}, export_value), summary));
  RACKPOOL_TRY(section.finish_part(std::move(part)));
  if (section.get_value_count() == 0) return make_empty_error(tenant, summary.completeness);
  RACKPOOL_TRY(section.end_section(summary));
  RACKPOOL_TRY(section.end_amendments(/*session=*/nullptr, summary));
  return summary;
}

}  // namespace rackpool::cli
