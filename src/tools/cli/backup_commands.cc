// rackpool export and import.

#include <fcntl.h>

#include <atomic>
#include <csignal>
#include <iostream>
#include <set>

#include "core/base/file_descriptor.h"
#include "core/node/access.h"
#include "services/support/file_replacement.h"
#include "tools/cli/backup_export.h"
#include "tools/cli/parallel_sessions.h"
#include "tools/cli/settings_options.h"
#include "tools/cli/table.h"

namespace rackpool::cli {
namespace {

namespace fs = std::filesystem;

// A signal that ends the process from now on deletes `path` first. Ignored signals stay ignored.
void delete_on_signal(const std::string& path) {
  static std::array<char, PATH_MAX> deleted_path{};
  path.copy(deleted_path.data(), deleted_path.size() - 1);
  const auto handle_signal = [](int number) {
    ::unlink(deleted_path.data());
    ::signal(number, SIG_DFL);
    ::raise(number);
  };
  for (const int number : {SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGXFSZ}) {
    if (::signal(number, handle_signal) == SIG_IGN) ::signal(number, SIG_IGN);
  }
}

// A device or a file reports a failed write only now. A pipe or a terminal cannot be synchronised.
Status write_durably(std::FILE* file, const std::string& name,
                     const std::function<Status(std::FILE*)>& write) {
  RACKPOOL_TRY(write(file));
  if (::fsync(::fileno(file)) == 0 || errno == EINVAL) return {};
  return make_system_error("cannot write " + name);
}

// Follows symbolic links, also one whose target does not exist yet.
fs::path resolve_output_path(const fs::path& path) {
  // This throws for a cycle of links. A link's target is not normalised, so that the kernel sees
  // any missing directory in it.
  if (fs::exists(path)) return fs::canonical(path);
  if (!fs::is_symlink(path)) return fs::absolute(path);
  return resolve_output_path(path.parent_path() / fs::read_symlink(path));
}

// Replaces a regular file only once `write` has succeeded and its bytes are durable.
Status write_file_atomically(const fs::path& path, const std::function<Status(std::FILE*)>& write) {
  if (fs::exists(path) && !fs::is_regular_file(path)) {
    const File device(std::fopen(path.c_str(), "we"), std::fclose);
    return device ? write_durably(device.get(), path, write)
                  : make_system_error("cannot open " + path.native());
  }
  RACKPOOL_ASSIGN(replacement, FileReplacement::create(resolve_output_path(path)));
  delete_on_signal(replacement.get_temporary_path());
  const File file(::fdopen(::dup(replacement.get_descriptor()), "w"), std::fclose);
  RACKPOOL_TRY(file ? write(file.get()) : make_system_error("cannot open " + path.native()));
  return replacement.commit(Durability::power_loss);
}

class BackupCommand : public Command {
 public:
  void add_options(CLI::App& parser) override {
    parser.add_option("FILE", path_, "The export; - is a standard stream")->required();
    parser.add_flag("--all-tenants", has_all_tenants_, "The values of every tenant");
    settings_.add_options(parser, daemon::kInspectScope);
  }

  Result<int> run_command(const GlobalOptions& options) final {
    if (has_all_tenants_ && options.has_explicit_tenant) {
      return make_error(ErrorCode::invalid_argument, "give --tenant or --all-tenants, not both");
    }
    RACKPOOL_ASSIGN(node, settings_.join_rack(options));
    RACKPOOL_TRY(transfer_values(node, options));
    return 0;
  }

 protected:
  [[nodiscard]] virtual Status transfer_values(Node& node, const GlobalOptions& options) = 0;

  std::string path_;
  bool has_all_tenants_ = false;

 private:
  SettingsOptions settings_;
};

class ExportCommand : public BackupCommand {
  Status transfer_values(Node& node, const GlobalOptions& options) override {
    const std::string tenant = has_all_tenants_ ? "" : options.tenant;
    const bool replaces_file = path_ != "-" && fs::is_regular_file(path_);
    if (replaces_file && !has_all_tenants_ && !options.has_explicit_tenant)
      RACKPOOL_TRY(check_earlier_tenant(tenant));
    const bool is_file = replaces_file || (path_ != "-" && !fs::exists(path_));
    std::error_code ignored;
    const fs::path spool_directory =
        is_file ? resolve_output_path(path_).parent_path() : fs::temp_directory_path(ignored);
    Result<ExportSummary> summary;
    const auto write_export = [&](std::FILE* file) -> Status {
      BackupWriter writer(file, file == stdout ? "standard output" : path_);
      summary = export_values(node, tenant, writer, spool_directory);
      if (!summary) return tl::unexpected(summary.error());
      // The intact values of a damaged pool are exported, but never over an earlier backup.
      return replaces_file ? summary->completeness : Status();
    };
    RACKPOOL_TRY(path_ == "-" ? write_durably(stdout, "standard output", write_export)
                              : write_file_atomically(path_, write_export));
    std::cerr << "Exported values: " << summary->value_count << '\n';
    return summary->completeness;
  }

  // A forgotten option must not replace the backup of other tenants with that of the default one.
  [[nodiscard]] Status check_earlier_tenant(const std::string& tenant) const {
    const File file(std::fopen(path_.c_str(), "re"), std::fclose);
    if (!file) return {};
    const std::string earlier = BackupReader(file.get(), path_).read_header().value_or(tenant);
    if (earlier == tenant) return {};
    return make_error(
        ErrorCode::invalid_argument,
        concatenate(path_, " is an export of ",
                    earlier.empty() ? "all tenants" : "tenant '" + escape_text(earlier) + "'",
                    "; give --tenant or --all-tenants to replace it"));
  }
};

class ImportCommand : public BackupCommand {
  Status transfer_values(Node& node, const GlobalOptions& options) override {
    const std::string name = path_ == "-" ? "standard input" : path_;
    const File file(path_ == "-" ? stdin : std::fopen(path_.c_str(), "re"), std::fclose);
    if (!file) return make_system_error("cannot open " + name);
    // A pipe has no position, and can only be verified block by block.
    const off_t position = ::ftello(file.get());
    if (position >= 0) RACKPOOL_TRY(verify_export(BackupReader(file.get(), name)));
    std::unique_ptr<BackupReader> reader;
    Status status;
    do {
      if (position >= 0) ::fseeko(file.get(), position, SEEK_SET);
      reader = std::make_unique<BackupReader>(file.get(), name);
      RACKPOOL_ASSIGN(exported_tenant, reader->read_header());
      if (options.has_explicit_tenant) {
        (exported_tenant.empty() ? selected_tenant_ : new_tenant_) = options.tenant;
      } else if (exported_tenant.empty() && !has_all_tenants_) {
        return make_error(ErrorCode::invalid_argument,
                          name + " is an export of all tenants; give --all-tenants or --tenant");
      }
      std::optional<std::size_t> pass;
      if (!pending_passes_.empty()) pass = pending_passes_.extract(pending_passes_.begin()).value();
      status = run_parallel_sessions(node, [&](SessionThread& thread) {
        return import_section(thread.session, *reader, pass, thread.stop_token);
      });
    } while (status && !pending_passes_.empty());
    const std::uint64_t scanned_count = value_count_;
    if (status) {
      reader->begin_amendments();
      status = node.open_session().and_then(
          [&](Session session) { return import_section(session, *reader, std::nullopt, {}); });
    }
    if (status && value_count_ == 0) {
      const std::string selection =
          selected_tenant_ ? " of tenant '" + escape_text(*selected_tenant_) + "'" : "";
      return make_error(ErrorCode::not_found,
                        concatenate("nothing was imported: ", name, " has no values", selection));
    }
    std::cerr << "Imported values: " << scanned_count << '\n';
    return status;
  }

  // A file is imported in up to three passes, by falling size, so that small values fill the tails
  // that large ones leave in segments.
  static std::size_t get_pass(std::size_t value_size) {
    return value_size > (512 << 10) ? 0 : value_size > (128 << 10) ? 1 : 2;
  }

  // Also sets `pending_passes_`.
  Status verify_export(BackupReader reader) {
    RACKPOOL_TRY(reader.read_header());
    RACKPOOL_TRY(reader.read_section([this](std::string_view payload) -> Status {
      while (!payload.empty()) {
        RACKPOOL_ASSIGN(record, take_record(payload));
        pending_passes_.insert(get_pass(record.value ? record.value->size() : 0));
      }
      return {};
    }));
    reader.begin_amendments();
    return reader.read_section([](std::string_view) { return Status(); });
  }

  // Without a `pass`, it imports every record.
  Status import_section(Session& session, BackupReader& reader, std::optional<std::size_t> pass,
                        const std::stop_token& stop_token) {
    detail::Access::begin_import(session);
    return reader.read_section(
        [&](std::string_view payload) { return import_block(session, payload, pass); }, stop_token);
  }

  Status import_block(Session& session, std::string_view payload, std::optional<std::size_t> pass) {
    std::vector<Write> writes;
    while (!payload.empty()) {
      RACKPOOL_ASSIGN(record, take_record(payload));
      if (pass && pass != get_pass(record.value ? record.value->size() : 0)) continue;
      if (selected_tenant_ && record.key.tenant != *selected_tenant_) continue;
      if (new_tenant_) record.key.tenant = *new_tenant_;
      if (record.value) {
        writes.push_back({record.key, *record.value});
        continue;
      }
      RACKPOOL_TRY(save_values(session, std::exchange(writes, {})));
      const Status status = session.erase(record.key);
      if (!has_error(status, ErrorCode::not_found)) RACKPOOL_TRY(status);
    }
    return save_values(session, std::move(writes));
  }

  Status save_values(Session& session, std::vector<Write> writes) {
    Status status = session.put_batch(writes);
    if (has_error(status, ErrorCode::full)) status = save_refused_values(session, writes);
    value_count_ +=
        std::ranges::count_if(writes, [](const Write& write) { return write.result.has_value(); });
    return status;
  }

  // A batch needs adjacent blocks and waits for space only once, so a single value may still fit.
  // An overwrite needs space too, so a value that an earlier import has saved is skipped. That
  // holds for all writes from the first refusal on, since a key may occur again.
  static Status save_refused_values(Session& session, std::span<Write> writes) {
    const auto is_saved = [](const Write& write) { return write.result.has_value(); };
    for (Write& write : std::span(std::ranges::find_if_not(writes, is_saved), writes.end())) {
      const Result<std::string> value = session.get_string(write.key);
      write.result = value && std::ranges::equal(to_bytes(*value), write.value)
                         ? Version{}
                         : session.put(write.key, write.value);
      RACKPOOL_TRY(write.result);
    }
    return {};
  }

  std::atomic<std::uint64_t> value_count_ = 0;
  std::set<std::size_t> pending_passes_;
  std::optional<std::string> selected_tenant_;
  std::optional<std::string> new_tenant_;
};

const CommandRegistration<ExportCommand> export_registration(
    "export", CommandGroup::data, "Write a tenant's values, or all values, to a file");
const CommandRegistration<ImportCommand> import_registration("import", CommandGroup::data,
                                                             "Save the values of an export");

}  // namespace
}  // namespace rackpool::cli
