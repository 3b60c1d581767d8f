// rackpool export and import.

#include <fcntl.h>

#include <atomic>
#include <csignal>
#include <iostream>

#include "core/base/file_descriptor.h"
#include "tools/cli/backup_format.h"
#include "tools/cli/parallel_sessions.h"
#include "tools/cli/settings_options.h"

namespace rackpool::cli {
namespace {

namespace fs = std::filesystem;

using File = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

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

// Replaces a regular file only once `write` has succeeded and its bytes are durable.
Status write_file_atomically(fs::path path, const std::function<Status(std::FILE*)>& write) {
  if (fs::exists(path) && !fs::is_regular_file(path)) {
    const File device(std::fopen(path.c_str(), "we"), std::fclose);
    return device ? write(device.get()) : make_system_error("cannot open " + path.native());
  }
  path = fs::weakly_canonical(fs::absolute(path));
  std::string partial_path = path.native() + ".partial-XXXXXX";
  const int descriptor = ::mkostemp(partial_path.data(), O_CLOEXEC);
  if (descriptor < 0) return make_system_error("cannot create " + path.native());
  delete_on_signal(partial_path);
  const File file(::fdopen(descriptor, "w"), std::fclose);
  const FileDescriptor directory(::open(path.parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  Status status = write(file.get());
  if (status && (::fsync(descriptor) != 0 || ::rename(partial_path.c_str(), path.c_str()) != 0 ||
                 ::fsync(directory.get()) != 0)) {
    status = make_system_error("cannot write " + path.native());
  }
  if (!status) ::unlink(partial_path.c_str());
  return status;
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
  std::atomic<std::uint64_t> value_count_ = 0;

 private:
  SettingsOptions settings_;
};

class ExportCommand : public BackupCommand {
  Status transfer_values(Node& node, const GlobalOptions& options) override {
    const std::string tenant = has_all_tenants_ ? "" : options.tenant;
    Status scan_status;
    const auto write_export = [&](std::FILE* file) -> Status {
      BackupWriter writer(file, file == stdout ? "standard output" : path_);
      RACKPOOL_TRY(writer.write_header(tenant));
      scan_status = run_parallel_sessions(
          node, [&](SessionThread& thread) { return export_part(thread, tenant, writer); });
      // The intact values of a damaged pool are exported, but never over an earlier backup.
      const bool keeps_intact_values = has_error(scan_status, ErrorCode::corrupt) &&
                                       (file == stdout || !fs::is_regular_file(path_));
      if (!scan_status && !keeps_intact_values) return scan_status;
      return writer.write_block("");
    };
    RACKPOOL_TRY(path_ == "-" ? write_export(stdout) : write_file_atomically(path_, write_export));
    std::cerr << "Exported values: " << value_count_ << '\n';
    return scan_status;
  }

  Status export_part(SessionThread& thread, std::string_view tenant, BackupWriter& writer) {
    std::string payload;
    std::uint64_t value_count = 0;
    const auto export_value = [&](const ScanEntry& entry) -> Status {
      if (payload.size() >= kBackupBlockBytes) {
        RACKPOOL_TRY(writer.write_block(payload));
        payload.clear();
      }
      append_record({entry.key, entry.value}, payload);
      ++value_count;
      return {};
    };
    Status status = thread.scan_part({.tenant = tenant, .reads_values = true}, export_value);
    value_count_ += value_count;
    if (!payload.empty()) RACKPOOL_TRY(writer.write_block(payload));
    return status;
  }
};

class ImportCommand : public BackupCommand {
  Status transfer_values(Node& node, const GlobalOptions& options) override {
    const std::string name = path_ == "-" ? "standard input" : path_;
    const File file(path_ == "-" ? stdin : std::fopen(path_.c_str(), "re"), std::fclose);
    if (!file) return make_system_error("cannot open " + name);
    // A pipe has no position, and can only be verified block by block.
    if (const off_t position = ::ftello(file.get()); position >= 0) {
      RACKPOOL_TRY(verify_export(BackupReader(file.get(), name)));
      ::fseeko(file.get(), position, SEEK_SET);
    }
    BackupReader reader(file.get(), name);
    RACKPOOL_ASSIGN(exported_tenant, reader.read_header());
    if (options.has_explicit_tenant) {
      (exported_tenant.empty() ? selected_tenant_ : new_tenant_) = options.tenant;
    } else if (exported_tenant.empty() && !has_all_tenants_) {
      return make_error(ErrorCode::invalid_argument,
                        name + " is an export of all tenants; give --all-tenants or --tenant");
    }
    const Status status = run_parallel_sessions(
        node, [&](SessionThread& thread) { return import_blocks(thread, reader); });
    std::cerr << "Imported values: " << value_count_ << '\n';
    return status;
  }

  static Status verify_export(BackupReader reader) {
    RACKPOOL_TRY(reader.read_header());
    for (std::string payload;;) {
      RACKPOOL_ASSIGN(has_block, reader.read_block(payload));
      if (!has_block) return {};
    }
  }

  Status import_blocks(SessionThread& thread, BackupReader& reader) {
    for (std::string payload; !thread.stop_token.stop_requested();) {
      RACKPOOL_ASSIGN(has_block, reader.read_block(payload));
      if (!has_block) break;
      RACKPOOL_TRY(import_block(thread.session, payload));
    }
    return {};
  }

  Status import_block(Session& session, std::string_view payload) {
    std::vector<Write> writes;
    while (!payload.empty()) {
      RACKPOOL_ASSIGN(record, take_record(payload));
      if (selected_tenant_ && record.key.tenant != *selected_tenant_) continue;
      if (new_tenant_) record.key.tenant = *new_tenant_;
      writes.push_back({record.key, record.value});
    }
    Status status = session.put_batch(writes);
    value_count_ +=
        std::ranges::count_if(writes, [](const Write& write) { return write.result.has_value(); });
    return status;
  }

  std::optional<std::string> selected_tenant_;
  std::optional<std::string> new_tenant_;
};

const CommandRegistration<ExportCommand> export_registration(
    "export", CommandGroup::data, "Write a tenant's values, or all values, to a file");
const CommandRegistration<ImportCommand> import_registration("import", CommandGroup::data,
                                                             "Save the values of an export");

}  // namespace
}  // namespace rackpool::cli
