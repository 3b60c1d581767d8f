#include "services/mount/tree_record.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <fstream>

#include "core/base/errors.h"
#include "core/base/file_descriptor.h"

namespace rackpool::mount {
namespace {

// Holds "<format version> <chain id> <tenant's byte count> <tenant>".
constexpr const char* kKeyName = "key";
constexpr std::uint32_t kKeyFormatVersion = 1;

}  // namespace

TreeRecord::TreeRecord(std::filesystem::path path) : path_(std::move(path)) {
  for (const Holder holder : {Holder::command, Holder::snapshotter}) {
    if (::access(get_holder_path(holder).c_str(), F_OK) == 0) holders_.insert(holder);
  }
}

Status TreeRecord::write_key(const TreeKey& key) const {
  if (::mkdir(path_.c_str(), 0700) != 0 ||
      !(std::ofstream(path_ / kKeyName)
        << kKeyFormatVersion << ' ' << key.chain_id.to_string() << ' ' << key.tenant.size() << ' '
        << key.tenant << std::flush)) {
    return make_system_error(concatenate("write ", path_ / kKeyName));
  }
  return {};
}

Result<TreeKey> TreeRecord::read_key() const {
  std::ifstream file(path_ / kKeyName);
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
  RACKPOOL_ASSIGN(chain_id, image::Digest::parse(chain_id_text));
  return TreeKey{std::move(tenant), chain_id};
}

Status TreeRecord::add_holder(Holder holder) {
  if (!std::ofstream(get_holder_path(holder), std::ios::app)) {
    return make_system_error(concatenate("create ", get_holder_path(holder)));
  }
  holders_.insert(holder);
  return {};
}

Status TreeRecord::remove_holder(Holder holder) {
  if (::unlink(get_holder_path(holder).c_str()) != 0 && errno != ENOENT) {
    return make_system_error(concatenate("remove ", get_holder_path(holder)));
  }
  holders_.erase(holder);
  return {};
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
  std::filesystem::remove_all(path_, error);
}

std::filesystem::path TreeRecord::get_holder_path(Holder holder) const {
  RACKPOOL_ASSERT(holder != Holder::container);
  return path_ / (holder == Holder::command ? "command" : "snapshotter");
}

}  // namespace rackpool::mount
