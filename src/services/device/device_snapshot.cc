#include "services/device/device_snapshot.h"

#include <sys/sendfile.h>
#include <sys/stat.h>

#include "core/base/errors.h"
#include "core/base/runtime.h"
#include "core/base/units.h"
#include "core/fabric/pool_file/generation_record.h"
#include "services/device/replica_files.h"
#include "services/device/replica_header.h"
#include "services/device/saved_map.h"
#include "services/support/file_replacement.h"
#include "services/support/files.h"

namespace rackpool::device {
namespace {

namespace fs = std::filesystem;

constexpr const char* kSnapshotIdName = "snapshot-id";

Result<uid_t> read_directory_user(const fs::path& directory) {
  const FileDescriptor file(::open(directory.c_str(), O_PATH | O_CLOEXEC));
  if (!file) return make_system_error(concatenate("cannot open ", directory));
  return get_record_user(file.get());
}

// `get_file_name` returns the name that an entry of `directory` has in a device's memory. It skips
// the entries that vanish meanwhile.
Result<std::vector<OpenReplica>> open_replicas(
    const fs::path& directory, std::string (*get_file_name)(const fs::path&) =
                                   [](const fs::path& path) { return path.filename().string(); }) {
  std::vector<OpenReplica> replicas;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error), end; entry != end; entry.increment(error)) {
    std::string file_name = get_file_name(entry->path());
    if (!file_name.starts_with(kReplicaPrefix) ||
        std::ranges::count(replicas, file_name, &OpenReplica::file_name) != 0) {
      continue;
    }
    FileDescriptor file(::open(entry->path().c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
    if (!file && errno != ENOENT)
      return make_system_error(concatenate("cannot open ", entry->path()));
    if (file) replicas.push_back({std::move(file_name), std::move(file)});
  }
  if (!error) return replicas;
  errno = error.value();
  return make_system_error(concatenate("cannot list ", directory));
}

Result<std::vector<OpenReplica>> select_replicas(std::vector<OpenReplica> replicas,
                                                 bool needs_record) {
  std::vector<OpenReplica> selected_replicas;
  for (OpenReplica& replica : replicas) {
    RACKPOOL_ASSIGN(age, read_replica_age(replica.file));
    if (age == ReplicaAge::current || (age == ReplicaAge::unrecorded && !needs_record))
      selected_replicas.push_back(std::move(replica));
  }
  return selected_replicas;
}

// Root may stop another user's rack.
Status set_owner(const fs::path& path, uid_t user_id) {
  if (user_id == ::geteuid() || ::lchown(path.c_str(), user_id, -1) == 0) return {};
  return make_system_error(concatenate("cannot change the owner of ", path));
}

// Keeps the holes.
Status copy_sparse_file(const FileDescriptor& source, const fs::path& destination_path) {
  const FileDescriptor destination(
      ::open(destination_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  bool is_copied =
      destination && ::ftruncate(destination.get(), ::lseek(source.get(), 0, SEEK_END)) == 0;
  for (off_t begin = 0; is_copied;) {
    begin = ::lseek(source.get(), begin, SEEK_DATA);
    if (begin < 0) {
      is_copied = errno == ENXIO;
      break;
    }
    const off_t end = ::lseek(source.get(), begin, SEEK_HOLE);
    is_copied = end >= 0 && ::lseek(destination.get(), begin, SEEK_SET) == begin &&
                ::sendfile(destination.get(), source.get(), &begin, end - begin) > 0;
  }
  if (is_copied && ::fsync(destination.get()) == 0) return {};
  return make_system_error(concatenate("cannot copy a replica to ", destination_path));
}

Status copy_replicas(const std::vector<OpenReplica>& replicas, const fs::path& destination,
                     uid_t user_id) {
  RACKPOOL_TRY(remove_replica_directory(destination));
  RACKPOOL_TRY(daemon::create_private_directory(destination));
  RACKPOOL_TRY(set_owner(destination, user_id));
  for (const auto& [file_name, file] : replicas) {
    RACKPOOL_TRY(copy_sparse_file(file, destination / file_name));
    RACKPOOL_TRY(set_owner(destination / file_name, user_id));
  }
  return {};
}

Status write_owned_file(const fs::path& path, Bytes bytes, uid_t user_id) {
  RACKPOOL_ASSIGN(file, FileReplacement::create(path));
  if (::write(file.get_descriptor(), bytes.data(), bytes.size()) != std::ssize(bytes))
    return make_system_error(concatenate("cannot write ", path));
  RACKPOOL_TRY(set_owner(file.get_temporary_path(), user_id));
  return file.commit(Durability::power_loss);
}

Status write_owned_map(const fs::path& directory, const ShardMap& map, uid_t user_id) {
  return write_map(directory, map, [&](const fs::path& path, Bytes bytes) {
    return write_owned_file(path, bytes, user_id);
  });
}

// `check_source` precedes the map.
Status write_snapshot(const std::vector<OpenReplica>& replicas, const ShardMap& map,
                      const fs::path& directory, uid_t user_id,
                      const std::function<Status()>& check_source) {
  const auto write_files = [&]() -> Status {
    RACKPOOL_TRY(copy_replicas(replicas, directory, user_id));
    const std::string id = std::to_string(get_system_runtime().get_random());
    RACKPOOL_TRY(write_owned_file(directory / kSnapshotIdName, to_bytes(id), user_id));
    RACKPOOL_TRY(check_source());
    return write_owned_map(directory, map, user_id);
  };
  Status status = write_files();
  if (status) return sync_file(directory.parent_path());
  // The removal frees the space, and its failure is the more recent error.
  return remove_replica_directory(directory).and_then([&] { return status; });
}

// Returns nullopt if `directory` has no snapshot.
Result<std::optional<GenerationRecord>> load_snapshot_record(const fs::path& directory) {
  RACKPOOL_ASSIGN(map, read_map(directory));
  if (!map) return std::nullopt;
  const Result<std::string> text = daemon::read_file(directory / kSnapshotIdName);
  if (!has_error(text, ErrorCode::not_found)) RACKPOOL_TRY(text);
  const Result<std::uint64_t> id = parse_integer<std::uint64_t>(text.value_or(""));
  if (!id) return std::nullopt;
  RACKPOOL_ASSIGN(user_id, read_directory_user(directory));
  return load_generation_record(user_id, *id);
}

bool is_unused(const std::optional<GenerationRecord>& record) {
  return record && record->generation != GenerationRecord::kRetiredGeneration;
}

// A snapshot that this rack directory has used is an older state of its own memory. One that a copy
// of the directory has used may be all that remains of the pool.
Status check_not_used_by_copy(const std::optional<GenerationRecord>& record,
                              const fs::path& memory_directory,
                              const fs::path& snapshot_directory) {
  if (std::error_code error; !record || is_unused(record) ||
                             record->pool_path == memory_directory ||
                             fs::equivalent(record->pool_path, memory_directory, error)) {
    return {};
  }
  RACKPOOL_ASSIGN(user_id, read_directory_user(snapshot_directory));
  return make_error(
      ErrorCode::corrupt,
      concatenate("the snapshot ", snapshot_directory, " is stale: the rack in ",
                  record->pool_path.parent_path().parent_path(),
                  " has started from a copy of it. To use it without that rack's later writes, run "
                  "'rackpool down' there, and delete ",
                  get_generation_directory(user_id) / std::to_string(record->instance_id),
                  ". To discard it, run 'rackpool down' here"));
}

}  // namespace

Result<bool> has_unused_snapshot(const fs::path& snapshot_directory) {
  return load_snapshot_record(snapshot_directory).map(is_unused);
}

Status save_snapshot(const fs::path& memory_directory, const fs::path& snapshot_directory) {
  RACKPOOL_ASSIGN(record, load_snapshot_record(snapshot_directory));
  // No device has run since that snapshot, and the copy may have made this memory stale.
  const bool is_used_by_copy = has_error(
      check_not_used_by_copy(record, memory_directory, snapshot_directory), ErrorCode::corrupt);
  if (is_unused(record) || is_used_by_copy) {
    // Its writer may have been killed before these two steps.
    RACKPOOL_TRY(sync_file(snapshot_directory));
    return sync_file(snapshot_directory.parent_path());
  }
  RACKPOOL_ASSIGN(map, read_map(memory_directory));
  if (!map) return {};
  RACKPOOL_ASSIGN(user_id, read_directory_user(memory_directory));
  RACKPOOL_ASSIGN(all_replicas, open_replicas(memory_directory));
  RACKPOOL_ASSIGN(replicas, select_replicas(std::move(all_replicas), /*needs_record=*/true));
  // A logout may have deleted some replicas or records before they were opened.
  return write_snapshot(replicas, *map, snapshot_directory, user_id,
                        [&] { return sync_file(memory_directory / kMapName); });
}

Status consume_snapshot(const fs::path& memory_directory, const fs::path& snapshot_directory) {
  RACKPOOL_TRY(daemon::create_private_directory(memory_directory));
  RACKPOOL_ASSIGN(map, read_map(snapshot_directory));
  if (!map) return remove_replica_directory(snapshot_directory);
  RACKPOOL_ASSIGN(snapshot_record, load_snapshot_record(snapshot_directory));
  RACKPOOL_TRY(check_not_used_by_copy(snapshot_record, memory_directory, snapshot_directory));
  RACKPOOL_ASSIGN(replicas, open_replicas(snapshot_directory));
  RACKPOOL_ASSIGN(memory_map, read_map(memory_directory));
  if (!memory_map) {
    RACKPOOL_TRY(copy_replicas(replicas, memory_directory, ::geteuid()));
    RACKPOOL_TRY(write_owned_map(memory_directory, *map, ::geteuid()));
  }
  if (snapshot_record && is_unused(snapshot_record)) {
    for (const OpenReplica& replica : replicas) {
      const auto record = open_session_record(replica.file);
      if (!has_error(record, ErrorCode::corrupt)) RACKPOOL_TRY(record);
    }
    RACKPOOL_ASSIGN(user_id, read_directory_user(snapshot_directory));
    remove_obsolete_records(user_id);
    RACKPOOL_TRY(store_generation_record(user_id,
                                         {.instance_id = snapshot_record->instance_id,
                                          .generation = GenerationRecord::kRetiredGeneration,
                                          .token_bound = read_clock_token(),
                                          .pool_path = memory_directory},
                                         /*is_durable=*/true));
  }
  return remove_replica_directory(snapshot_directory);
}

// A logout deletes the SessionRecords too, and the device may not have recreated them yet.
Result<std::vector<OpenReplica>> open_process_replicas(const fs::path& process_directory) {
  const auto get_file_name = [](const fs::path& link) {
    std::error_code error;
    const std::string name = fs::read_symlink(link, error).filename();
    return name.substr(0, name.find(" (deleted)"));
  };
  RACKPOOL_ASSIGN(replicas, open_replicas(process_directory / "fd", get_file_name));
  return select_replicas(std::move(replicas), /*needs_record=*/false);
}

Status save_open_replicas(const std::vector<OpenReplica>& replicas, const ShardMap& map,
                          const fs::path& snapshot_directory) {
  return write_snapshot(replicas, map, snapshot_directory, ::geteuid(), [] { return Status{}; });
}

}  // namespace rackpool::device
