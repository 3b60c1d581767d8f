// rackpool export and import.

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <atomic>
#include <csignal>
#include <iostream>
#include <map>

#include "core/base/file_descriptor.h"
#include "core/base/segment_packing.h"
#include "core/base/units.h"
#include "core/node/access.h"
#include "core/pool/file_scan.h"
#include "core/pool/stored_pool.h"
#include "services/support/file_replacement.h"
#include "tools/cli/backup_export.h"
#include "tools/cli/parallel_sessions.h"
#include "tools/cli/reserved_records.h"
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

// An export, like other text, may start with a pool's magic number, "RackPool". Only in a pool does
// a format version follow, whose highest byte is zero.
bool is_pool_file(const fs::path& path) {
  const File file(std::fopen(path.c_str(), "re"), std::fclose);
  std::array<char, 2 * sizeof(std::uint64_t)> prefix{};
  return file && std::fread(prefix.data(), prefix.size(), 1, file.get()) == 1 &&
         prefix.back() == 0 && has_pool_header(path);
}

// Returns the descriptor that `path` names, as /dev/stdout and /dev/fd/N do. `path` exists.
std::optional<int> find_named_descriptor(const fs::path& path) {
  if (!fs::is_symlink(path)) return std::nullopt;
  if (std::error_code error; fs::equivalent(path.parent_path(), "/proc/self/fd", error))
    return std::stoi(path.filename());
  return find_named_descriptor(path.parent_path() / fs::read_symlink(path));
}

// Writes at the offset of `descriptor`. One with FD_CLOEXEC was not inherited, and is refused.
Status write_to_descriptor(int descriptor, const std::string& name,
                           const std::function<Status(std::FILE*)>& write) {
  if (::fcntl(descriptor, F_GETFD) != 0)
    return make_error(ErrorCode::io_error, "cannot open " + name + ": no inherited descriptor");
  // An empty file will hold only the export. This has no effect on another user's file.
  if (struct stat status = {}; ::fstat(descriptor, &status) == 0 && status.st_size == 0)
    ::fchmod(descriptor, 0600);
  const File file(::fdopen(::dup(descriptor), "w"), std::fclose);
  return file ? write_durably(file.get(), name, write) : make_system_error("cannot open " + name);
}

// Whether text on standard error would become part of the file of `descriptor`, as under nohup.
bool receives_standard_error(int descriptor) {
  struct stat file_status = {};
  struct stat error_status = {};
  return ::fstat(descriptor, &file_status) == 0 && ::fstat(STDERR_FILENO, &error_status) == 0 &&
         file_status.st_dev == error_status.st_dev && file_status.st_ino == error_status.st_ino &&
         !S_ISCHR(file_status.st_mode);
}

// Returns the offset at which a write to `descriptor` would overwrite bytes of a regular file.
std::optional<off_t> find_overwrite_offset(int descriptor) {
  struct stat status = {};
  if (::fstat(descriptor, &status) != 0 || !S_ISREG(status.st_mode) ||
      (::fcntl(descriptor, F_GETFL) & O_APPEND) != 0)
    return std::nullopt;
  const off_t offset = ::lseek(descriptor, 0, SEEK_CUR);
  return offset < status.st_size ? std::optional(offset) : std::nullopt;
}

// Returns nullopt unless `path` starts with the header of an export.
std::optional<std::string> read_earlier_tenant(const std::string& path) {
  const File file(std::fopen(path.c_str(), "re"), std::fclose);
  if (!file) return std::nullopt;
  const Result<std::string> tenant = BackupReader(file.get(), path).read_header();
  return tenant ? std::optional(*tenant) : std::nullopt;
}

// Whether a write to `descriptor` would overwrite bytes of a regular file, or follow an export in
// it. `import` refuses a file with a second export, and an unreadable file may hold a first.
bool would_damage_file(int descriptor) {
  // Nothing is written to a descriptor that is read-only or was not inherited.
  if (::fcntl(descriptor, F_GETFD) != 0 || (::fcntl(descriptor, F_GETFL) & O_ACCMODE) == O_RDONLY)
    return false;
  const std::string path = concatenate("/proc/self/fd/", descriptor);
  std::error_code ignored;
  if (!fs::is_regular_file(path, ignored) || fs::is_empty(path, ignored)) return false;
  return find_overwrite_offset(descriptor) || ::access(path.c_str(), R_OK) != 0 ||
         read_earlier_tenant(path);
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

Status copy_file_contents(std::FILE* input, std::FILE* output, const std::string& output_name) {
  std::vector<char> buffer(kBackupBlockBytes);
  while (const std::size_t size = std::fread(buffer.data(), 1, buffer.size(), input)) {
    if (std::fwrite(buffer.data(), 1, size, output) != size) break;
  }
  if (std::ferror(input) == 0 && std::ferror(output) == 0 && std::fflush(output) == 0) return {};
  return make_system_error("cannot write " + output_name);
}

// A device cannot be replaced atomically, so `write` goes to a file in $TMPDIR first. That file
// stays until the device's copy is durable, so one complete export exists at every moment.
Status overwrite_block_device(const fs::path& path,
                              const std::function<Status(std::FILE*)>& write) {
  const File device(std::fopen(path.c_str(), "r+e"), std::fclose);
  if (!device) return make_system_error("cannot open " + path.native());
  const auto device_bytes =
      static_cast<std::uint64_t>(::lseek(::fileno(device.get()), 0, SEEK_END));
  if (std::fseek(device.get(), 0, SEEK_SET) != 0)
    return make_system_error("cannot seek in " + path.native());
  const fs::path staging_path =
      fs::temp_directory_path() /
      concatenate("rackpool-export-", std::hex, get_system_runtime().get_random());
  RACKPOOL_TRY(write_file_atomically(staging_path, [&](std::FILE* file) -> Status {
    RACKPOOL_TRY(write(file));
    const auto export_bytes = static_cast<std::uint64_t>(::ftello(file));
    if (export_bytes <= device_bytes) return {};
    return make_error(ErrorCode::io_error,
                      concatenate("cannot write ", path.native(), ": the export needs ",
                                  format_size(export_bytes), ", but the device has only ",
                                  format_size(device_bytes)));
  }));
  std::cerr << "Copying " << staging_path.native() << " to " << path.native()
            << "; the file stays if that fails\n";
  const File staged_file(std::fopen(staging_path.c_str(), "re"), std::fclose);
  if (!staged_file) return make_system_error("cannot open " + staging_path.native());
  RACKPOOL_TRY(write_durably(device.get(), path, [&](std::FILE* file) {
    return copy_file_contents(staged_file.get(), file, path);
  }));
  ::unlink(staging_path.c_str());
  return {};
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
    return transfer_values(options).map([] { return 0; });
  }

 protected:
  [[nodiscard]] virtual Status transfer_values(const GlobalOptions& options) = 0;

  std::string path_;
  bool has_all_tenants_ = false;
  SettingsOptions settings_;
};

class ExportCommand : public BackupCommand {
  using Exporter = std::function<Result<ExportSummary>(
      const std::string& tenant, BackupWriter& writer, const fs::path& spool_directory)>;

  [[nodiscard]] bool should_discard_messages() const override {
    const std::string path = concatenate("/proc/self/fd/", STDERR_FILENO);
    std::error_code ignored;
    if (!fs::is_regular_file(path, ignored) && !fs::is_block_file(path, ignored)) return false;
    if (::access(path.c_str(), R_OK) == 0) return read_earlier_tenant(path).has_value();
    // A more privileged parent has opened a backup or a log. `import` ignores appended messages.
    return fs::is_block_file(path, ignored) || find_overwrite_offset(STDERR_FILENO).has_value();
  }

  Status transfer_values(const GlobalOptions& options) override {
    Result<InterruptibleNode> node = settings_.join_rack(options);
    if (node) {
      return write_backup(options,
                          std::bind_front(export_values, std::ref(static_cast<Node&>(*node))));
    }
    RACKPOOL_ASSIGN(settings, settings_.load_settings());
    const fs::path pool_file = options.rack_directory / "pool";
    if (!settings.pool_address.empty() || FileScan::check_file_system(pool_file).has_value())
      return tl::unexpected(node.error());
    return write_backup(options,
                        [&](const std::string& tenant, BackupWriter& writer, const fs::path&) {
                          return export_pool_file(pool_file, tenant, writer);
                        });
  }

  Status write_backup(const GlobalOptions& options, const Exporter& export_tenant) {
    const std::string tenant = has_all_tenants_ ? "" : options.tenant;
    const bool is_regular = path_ != "-" && fs::is_regular_file(path_);
    const bool is_device = path_ != "-" && fs::is_block_file(path_);
    if ((is_regular || is_device) && is_pool_file(path_)) {
      return make_error(ErrorCode::invalid_argument,
                        path_ + " is a pool file, which the export would overwrite");
    }
    std::optional<int> descriptor = is_regular ? find_named_descriptor(path_) : std::nullopt;
    if (path_ == "-") descriptor = STDOUT_FILENO;
    if (descriptor && would_damage_file(*descriptor)) {
      // An error message would damage the file too.
      if (receives_standard_error(*descriptor)) std::cerr.setstate(std::ios::failbit);
      if (path_ == "-" || find_overwrite_offset(*descriptor) != 0) {
        return make_error(ErrorCode::invalid_argument,
                          concatenate("the export would damage the existing contents of ",
                                      path_ == "-" ? "standard output" : path_,
                                      "; give the file's path to replace it"));
      }
      // The file was opened without O_TRUNC, so it is replaced as if `path_` were its own path.
      descriptor.reset();
    }
    const bool replaces_file = is_regular && !descriptor;
    const std::optional<std::string> earlier_tenant =
        replaces_file || is_device ? read_earlier_tenant(path_) : std::nullopt;
    if (earlier_tenant && !has_all_tenants_ && !options.has_explicit_tenant)
      RACKPOOL_TRY(check_earlier_tenant(*earlier_tenant, tenant));
    const bool overwrites_device = is_device && earlier_tenant;
    const bool is_file = replaces_file || (path_ != "-" && !fs::exists(path_));
    std::error_code ignored;
    const fs::path spool_directory =
        is_file ? resolve_output_path(path_).parent_path() : fs::temp_directory_path(ignored);
    // A file size limit then only fails the write of the scanned keys, which are optional.
    if (!is_file) ::signal(SIGXFSZ, SIG_IGN);
    Result<ExportSummary> summary;
    bool shares_standard_error = false;
    const auto write_export = [&](std::FILE* file) -> Status {
      shares_standard_error = receives_standard_error(::fileno(file));
      const std::string name = overwrites_device ? "a file in " + spool_directory.native() : path_;
      BackupWriter writer(file, file == stdout ? "standard output" : name);
      summary = export_tenant(tenant, writer, spool_directory);
      if (!summary) return tl::unexpected(summary.error());
      // The intact values of a damaged pool are exported, but never over an earlier backup.
      return replaces_file || overwrites_device ? summary->completeness : Status();
    };
    RACKPOOL_TRY(path_ == "-"        ? write_durably(stdout, "standard output", write_export)
                 : descriptor        ? write_to_descriptor(*descriptor, path_, write_export)
                 : overwrites_device ? overwrite_block_device(path_, write_export)
                                     : write_file_atomically(path_, write_export));
    // This also discards the error message for `completeness`, which would damage the export.
    if (shares_standard_error) std::cerr.setstate(std::ios::failbit);
    std::cerr << "Exported values: " << summary->value_count << '\n';
    for (const std::string& warning : summary->warnings)
      std::cerr << "rackpool: warning: " << warning << '\n';
    return summary->completeness;
  }

  // A forgotten option must not replace the backup of other tenants with that of the default one.
  [[nodiscard]] Status check_earlier_tenant(const std::string& earlier,
                                            const std::string& tenant) const {
    if (earlier == tenant) return {};
    return make_error(
        ErrorCode::invalid_argument,
        concatenate(path_, " is an export of ",
                    earlier.empty() ? "all tenants" : "tenant '" + escape_text(earlier) + "'",
                    "; give --tenant or --all-tenants to replace it"));
  }
};

// Returns an unnamed and unbuffered file in $TMPDIR, or null.
File create_spool_file() {
  std::error_code ignored;
  const fs::path directory = fs::temp_directory_path(ignored);
  if (directory.empty()) return {nullptr, std::fclose};
  std::string path = directory / "rackpool-import-XXXXXX";
  File file(nullptr, std::fclose);
  if (create_unnamed_file(path, file)) std::setvbuf(file.get(), nullptr, _IONBF, 0);
  // A file size limit then fails the write instead.
  ::signal(SIGXFSZ, SIG_IGN);
  return file;
}

class ImportCommand : public BackupCommand {
  using Blocks = std::vector<BackupReader::Position>;

  // The pass of the values whose position in the pool is not planned. They come last, and fill the
  // tails of segments. Each other pass has the values of one block size.
  static constexpr std::uint64_t kUnplannedPass = 0;

  // Of a seekable file. The passes have only the selected records.
  struct Contents {
    Blocks scanned;
    Blocks amendments;
    // The scanned blocks that have records of each pass.
    std::map<std::uint64_t, Blocks> passes;
    BlockCounts planned_counts;
    std::uint64_t record_count = 0;
  };

  // The records of one pass that remain.
  struct PassCursor {
    std::span<const BackupReader::Position> blocks;
    std::string payload;
    std::string_view remaining_payload;
  };

  Status transfer_values(const GlobalOptions& options) override {
    return settings_.modify_pool(options, [&](Node& node) { return import_values(node, options); });
  }

  Status import_values(Node& node, const GlobalOptions& options) {
    const std::string name = path_ == "-" ? "standard input" : path_;
    const File file(path_ == "-" ? stdin : std::fopen(path_.c_str(), "re"), std::fclose);
    if (!file) return make_system_error("cannot open " + name);
    // A pipe has no position, and can only be verified block by block.
    const bool is_seekable = ::ftello(file.get()) >= 0;
    BackupReader reader(file.get(), name);
    RACKPOOL_ASSIGN(exported_tenant, reader.read_header());
    if (options.has_explicit_tenant) {
      (exported_tenant.empty() ? selected_tenant_ : new_tenant_) = options.tenant;
    } else if (exported_tenant.empty() && !has_all_tenants_) {
      return make_error(ErrorCode::invalid_argument,
                        name + " is an export of all tenants; give --all-tenants or --tenant");
    }
    RACKPOOL_ASSIGN(pool_options, detail::Access::get_pool_options(node));
    segment_bytes_ = pool_options.segment_bytes;
    Contents contents;
    if (is_seekable) RACKPOOL_TRY(verify_export(reader, contents));
    Status status = is_seekable ? import_contents(node, reader, contents)
                                : import_pipe(node, reader, pool_options.pool_bytes);
    const std::uint64_t scanned_count = value_count_ + reserved_records_.get_token_value_count();
    if (status) {
      is_in_amendments_ = true;
      is_seekable ? reader.select_blocks(contents.amendments) : reader.begin_amendments();
      status = open_import_session(node).and_then([&](Session session) -> Status {
        RACKPOOL_TRY(import_section(session, reader, std::nullopt, {}));
        return reserved_records_.apply_records(session);
      });
    }
    if (status && value_count_ + reserved_records_.get_token_value_count() + expired_count_ == 0) {
      const std::string selection =
          selected_tenant_ ? " of tenant '" + escape_text(*selected_tenant_) + "'" : "";
      return make_error(ErrorCode::not_found,
                        concatenate("nothing was imported: ", name, " has no values", selection));
    }
    std::cerr << "Imported values: " << scanned_count << '\n';
    if (expired_count_ != 0) std::cerr << "Expired values: " << expired_count_ << '\n';
    return status;
  }

  static Result<Session> open_import_session(Node& node) {
    Result<Session> session = node.open_session();
    if (session) detail::Access::begin_import(*session);
    return session;
  }

  // `record` has the tenant that it is imported for.
  [[nodiscard]] std::uint64_t get_pass(const BackupRecord& record) const {
    if (!record.value || record.value->size() > kMaxValueBytes) return kUnplannedPass;
    const std::uint64_t block_bytes = detail::Access::compute_block_bytes(
        record.key, record.value->size(), record.expiry_time != 0);
    return is_packed_by_plan(block_bytes, segment_bytes_) ? block_bytes : kUnplannedPass;
  }

  Status add_scanned_block(std::string_view payload, BackupReader::Position position,
                           Contents& contents) {
    while (!payload.empty()) {
      RACKPOOL_ASSIGN(record, take_record(payload));
      ++contents.record_count;
      if (has_all_tenants_) reserved_records_.add_record(record);
      if (!select_record(record)) continue;
      const std::uint64_t pass = get_pass(record);
      if (pass != kUnplannedPass) ++contents.planned_counts[pass];
      Blocks& blocks = contents.passes[pass];
      if (blocks.empty() || blocks.back().offset != position.offset) blocks.push_back(position);
    }
    contents.scanned.push_back(position);
    return {};
  }

  Status verify_export(BackupReader& reader, Contents& contents) {
    BackupReader::Position position = reader.get_position();
    RACKPOOL_TRY(reader.read_section([&](std::string_view payload) {
      return add_scanned_block(payload, std::exchange(position, reader.get_position()), contents);
    }));
    reader.begin_amendments();
    position = reader.get_position();
    return reader.read_section([&](std::string_view) {
      contents.amendments.push_back(std::exchange(position, reader.get_position()));
      return Status();
    });
  }

  // Imports the scanned section of a seekable file.
  Status import_contents(Node& node, BackupReader& reader, Contents& contents) {
    RACKPOOL_TRY(detail::Access::plan_import(node, contents.record_count, [&](const auto& visit) {
      return visit_keys(reader, contents, visit);
    }));
    RACKPOOL_TRY(import_planned_values(node, reader, contents));
    reader.select_blocks(contents.passes[kUnplannedPass]);
    return import_in_parallel(node, reader, kUnplannedPass);
  }

  // A plan needs all sizes in advance, so the scanned section is copied to a temporary file first.
  // What exceeds `max_spool_bytes` or half of that file system's free space is imported unplanned.
  Status import_pipe(Node& node, BackupReader& reader, std::uint64_t max_spool_bytes) {
    const File spool = create_spool_file();
    if (struct statvfs space = {}; spool && ::fstatvfs(::fileno(spool.get()), &space) == 0) {
      max_spool_bytes = std::min(max_spool_bytes, space.f_bavail * space.f_frsize / 2);
      BackupWriter writer(spool.get(), "the temporary file");
      Contents contents;
      std::string unspooled_payload;
      const std::stop_source stop_source;
      const auto spool_block = [&](std::string_view payload) -> Status {
        const BackupReader::Position position{static_cast<std::uint64_t>(::ftello(spool.get())),
                                              writer.get_checksum()};
        if (position.offset + payload.size() <= max_spool_bytes && writer.write_block(payload))
          return add_scanned_block(payload, position, contents);
        unspooled_payload = payload;
        stop_source.request_stop();
        return {};
      };
      const Status read_status = reader.read_section(spool_block, stop_source.get_token());
      std::clearerr(spool.get());
      if (std::fseek(spool.get(), 0, SEEK_SET) != 0)
        return make_system_error("cannot read the temporary file");
      BackupReader spool_reader(spool.get(), "the temporary file");
      RACKPOOL_TRY(import_contents(node, spool_reader, contents));
      RACKPOOL_TRY(read_status);
      RACKPOOL_ASSIGN(session, open_import_session(node));
      RACKPOOL_TRY(import_block(session, unspooled_payload, std::nullopt));
    }
    return import_in_parallel(node, reader, std::nullopt);
  }

  // One session writes the values of one planned segment after another. The allocator claims a
  // segment only for a value that fits no tail, so it needs no more of them than the plan has.
  Status import_planned_values(Node& node, BackupReader& reader, const Contents& contents) {
    const std::vector<SegmentPattern> patterns =
        plan_segment_packing(contents.planned_counts, segment_bytes_);
    std::map<std::uint64_t, PassCursor> cursors;
    for (const auto& [pass, blocks] : contents.passes) cursors[pass].blocks = blocks;
    RACKPOOL_ASSIGN(session, open_import_session(node));
    std::string payload;
    for (const SegmentPattern& pattern : patterns) {
      for (std::uint64_t index = 0; index < pattern.segment_count; ++index) {
        for (const auto& [pass, count] : pattern.blocks) {
          payload.clear();
          RACKPOOL_TRY(copy_records(session, reader, pass, count, cursors[pass], payload));
          RACKPOOL_TRY(import_block(session, payload, std::nullopt));
        }
      }
    }
    return {};
  }

  // Appends the next `record_count` records of `pass` to `output`, apart from those that an earlier
  // import has saved. Overwriting them would leave garbage in the planned segments.
  Status copy_records(Session& session, BackupReader& reader, std::uint64_t pass,
                      std::uint64_t record_count, PassCursor& cursor, std::string& output) {
    while (record_count != 0) {
      if (cursor.remaining_payload.empty()) {
        if (cursor.blocks.empty())
          return make_error(ErrorCode::corrupt, path_ + " has changed during the import");
        reader.select_blocks(cursor.blocks.first(1));
        cursor.blocks = cursor.blocks.subspan(1);
        RACKPOOL_TRY(reader.read_section([&](std::string_view payload) {
          cursor.remaining_payload = cursor.payload = payload;
          return Status();
        }));
      }
      RACKPOOL_ASSIGN(record, take_record(cursor.remaining_payload));
      if (!select_record(record) || get_pass(record) != pass) continue;
      RACKPOOL_ASSIGN(expiry, detail::Access::convert_to_expiry(session, record.expiry_time));
      if (expiry && has_saved_value(session, {.key = record.key,
                                              .value = record.value.value_or(Bytes()),
                                              .expiry = *expiry})) {
        ++value_count_;
      } else {
        append_record(record, output);
      }
      --record_count;
    }
    return {};
  }

  Status visit_keys(BackupReader& reader, const Contents& contents,
                    const detail::Access::KeyVisitor& visit) const {
    const auto visit_block = [&](std::string_view payload) -> Status {
      while (!payload.empty()) {
        RACKPOOL_ASSIGN(record, take_record(payload));
        if (select_record(record)) visit(record.key);
      }
      return {};
    };
    for (const Blocks* blocks : {&contents.scanned, &contents.amendments}) {
      reader.select_blocks(*blocks);
      RACKPOOL_TRY(reader.read_section(visit_block));
    }
    return {};
  }

  // Returns whether `record` is imported as a value, and gives it the tenant that it is imported
  // for.
  bool select_record(BackupRecord& record) const {
    if (ReservedImport::is_reserved_tenant(record.key.tenant)) return false;
    if (selected_tenant_ && record.key.tenant != *selected_tenant_) return false;
    if (new_tenant_) record.key.tenant = *new_tenant_;
    return true;
  }

  Status import_in_parallel(Node& node, BackupReader& reader, std::optional<std::uint64_t> pass) {
    return run_parallel_sessions(node, [&](SessionThread& thread) {
      detail::Access::begin_import(thread.session);
      return import_section(thread.session, reader, pass, thread.stop_token);
    });
  }

  // Without a `pass`, it imports every record.
  Status import_section(Session& session, BackupReader& reader, std::optional<std::size_t> pass,
                        const std::stop_token& stop_token) {
    return reader.read_section(
        [&](std::string_view payload) { return import_block(session, payload, pass); }, stop_token);
  }

  Status import_block(Session& session, std::string_view payload, std::optional<std::size_t> pass) {
    std::vector<Write> writes;
    while (!payload.empty()) {
      RACKPOOL_ASSIGN(record, take_record(payload));
      if (has_all_tenants_ && !pass) reserved_records_.add_record(record);
      if (!select_record(record) || (pass && pass != get_pass(record))) continue;
      RACKPOOL_ASSIGN(expiry, detail::Access::convert_to_expiry(session, record.expiry_time));
      if (record.value && expiry) {
        writes.push_back({.key = record.key, .value = *record.value, .expiry = *expiry});
        continue;
      }
      // An amendment that has expired still overrides the scanned record.
      if (record.value && !is_in_amendments_) {
        ++expired_count_;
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

  static bool has_saved_value(Session& session, const Write& write) {
    // Each conversion from a Unix time may round an expiry time differently.
    constexpr std::int64_t kMaxDifferenceMs = 100;
    const Result<VersionedValue> saved = session.get_versioned(write.key);
    return saved && std::ranges::equal(to_bytes(saved->value), write.value) &&
           std::abs(static_cast<std::int64_t>(to_integer(saved->expiry) -
                                              to_integer(write.expiry))) <= kMaxDifferenceMs;
  }

  // A batch needs adjacent blocks and waits for space only once, so a single value may still fit.
  // An overwrite needs space too, so a value that an earlier import has saved is skipped. That
  // holds for all writes from the first refusal on, since a key may occur again.
  static Status save_refused_values(Session& session, std::span<Write> writes) {
    const auto is_saved = [](const Write& write) { return write.result.has_value(); };
    for (Write& write : std::span(std::ranges::find_if_not(writes, is_saved), writes.end())) {
      write.result = has_saved_value(session, write)
                         ? Version{}
                         : session.put(write.key, write.value, {}, write.expiry);
      RACKPOOL_TRY(write.result);
    }
    return {};
  }

  std::uint64_t segment_bytes_ = 0;
  std::atomic<std::uint64_t> value_count_ = 0;
  std::atomic<std::uint64_t> expired_count_ = 0;
  ReservedImport reserved_records_;
  bool is_in_amendments_ = false;
  std::optional<std::string> selected_tenant_;
  std::optional<std::string> new_tenant_;
};

const CommandRegistration<ExportCommand> export_registration(
    "export", CommandGroup::data, "Write a tenant's values, or all values, to a file");
const CommandRegistration<ImportCommand> import_registration("import", CommandGroup::data,
                                                             "Save the values of an export");

}  // namespace
}  // namespace rackpool::cli
