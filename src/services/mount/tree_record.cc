#include "services/mount/tree_record.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <fstream>

#include "core/base/errors.h"
#include "services/support/file_replacement.h"

namespace rackpool::mount {
namespace {

// Holds "<format version> <chain id> <tenant's byte count> <tenant>".
constexpr const char* kKeyName = "key";
constexpr std::uint32_t kKeyFormatVersion = 1;
// Has a line for each layer, which starts with "<number> <identity>".
constexpr const char* kLayerListName = "layers";
constexpr const char* kSnapshotMarkerName = "snapshotter";
constexpr const char* kCurrentMarkerName = "current";

std::string encode_key(const TreeKey& key) {
  return concatenate(kKeyFormatVersion, ' ', key.chain_id.to_string(), ' ', key.tenant.size(), ' ',
                     key.tenant);
}

Status set_file_exists(const std::filesystem::path& path, bool exists) {
  if (exists ? !std::ofstream(path) : ::unlink(path.c_str()) != 0 && errno != ENOENT) {
    return make_system_error(concatenate(exists ? "create " : "remove ", path));
  }
  return {};
}

}  // namespace

TreeRecord::TreeRecord(std::filesystem::path path)
    : path_(std::move(path)),
      has_snapshot_(::access((path_ / kSnapshotMarkerName).c_str(), F_OK) == 0) {}

Status TreeRecord::write_key(const TreeKey& key) const {
  if (::mkdir(path_.c_str(), 0700) != 0 || !set_is_current(true) ||
      !(std::ofstream(path_ / kKeyName) << encode_key(key) << std::flush)) {
    return make_system_error(concatenate("write ", path_ / kKeyName));
  }
  return {};
}

Status TreeRecord::sync_key(const TreeKey& key) const {
  // After a failed write-back, an fsync of the old file would succeed without writing it.
  RACKPOOL_TRY(replace_file(path_ / kKeyName, encode_key(key), Durability::power_loss));
  // The first attach creates the mount directory, so its own entry may be new too.
  const std::filesystem::path mount_directory = path_.parent_path().parent_path();
  for (const std::filesystem::path& path :
       {path_.parent_path(), mount_directory, mount_directory / ".."}) {
    RACKPOOL_TRY(sync_file(path));
  }
  return {};
}

Result<TreeKey> TreeRecord::read_key() const {
  std::ifstream file(path_ / kKeyName);
  if (!file) return make_system_error(concatenate("open ", path_ / kKeyName));
  std::uint32_t format_version = 0;
  std::string chain_id_text;
  std::size_t tenant_bytes = 0;
  (file >> format_version >> chain_id_text >> tenant_bytes).ignore();
  std::string tenant(std::istreambuf_iterator<char>(file), {});
  if (!file || format_version != kKeyFormatVersion || tenant.size() != tenant_bytes) {
    return make_error(
        ErrorCode::corrupt,
        concatenate(path_ / kKeyName, " is incomplete or has another format version"));
  }
  RACKPOOL_ASSIGN(chain_id, registry::Digest::parse(chain_id_text));
  return TreeKey{std::move(tenant), chain_id};
}

Status TreeRecord::write_layers(std::span<const LayerEntry> layers) const {
  std::string text;
  for (const LayerEntry& layer : layers)
    text += concatenate(layer.number, ' ', layer.identity, '\n');
  return replace_file(path_ / kLayerListName, text, Durability::process_crash);
}

Result<std::vector<LayerEntry>> TreeRecord::read_layers() const {
  std::ifstream file(path_ / kLayerListName);
  if (!file && errno != ENOENT)
    return make_system_error(concatenate("open ", path_ / kLayerListName));
  std::vector<LayerEntry> layers;
  std::string rest_of_line;
  for (LayerEntry layer; std::getline(file >> layer.number >> layer.identity, rest_of_line);) {
    layers.push_back(layer);
  }
  return layers;
}

Status TreeRecord::set_has_snapshot(bool has_snapshot) {
  if (has_snapshot == has_snapshot_) return {};
  RACKPOOL_TRY(set_file_exists(path_ / kSnapshotMarkerName, has_snapshot));
  has_snapshot_ = has_snapshot;
  return {};
}

Status TreeRecord::set_is_current(bool is_current) const {
  return set_file_exists(path_ / kCurrentMarkerName, is_current);
}

bool TreeRecord::is_current() const {
  return ::access((path_ / kCurrentMarkerName).c_str(), F_OK) == 0;
}

std::optional<FileDescriptor> TreeRecord::try_exclude_containers() const {
  FileDescriptor directory(::open(path_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (directory ? ::flock(directory.get(), LOCK_EX | LOCK_NB) != 0 : errno != ENOENT) {
    return std::nullopt;
  }
  return directory;
}

void TreeRecord::remove() const {
  std::error_code error;
  // The start tracer can replace its list of paths in the directory meanwhile.
  do {
    std::filesystem::remove_all(path_, error);
  } while (error == std::errc::directory_not_empty ||
           error == std::errc::no_such_file_or_directory);
}

}  // namespace rackpool::mount
