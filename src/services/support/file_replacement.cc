#include "services/support/file_replacement.h"

#include <fcntl.h>

#include "core/base/errors.h"
#include "services/support/files.h"

namespace rackpool {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kTemporaryExtension = ".partial-";

}  // namespace

FileReplacement::FileReplacement(const fs::path& path)
    : path_(path),
      temporary_path_(concatenate(path.native(), kTemporaryExtension, "XXXXXX")),
      file_(::mkostemp(temporary_path_.data(), O_CLOEXEC)) {}

FileReplacement::~FileReplacement() {
  if (file_) ::unlink(temporary_path_.c_str());
}

Result<FileReplacement> FileReplacement::create(const fs::path& path) {
  FileReplacement replacement(path);
  if (!replacement.file_) return make_system_error("cannot create " + path.native());
  return replacement;
}

bool FileReplacement::is_temporary_path(const fs::path& path) {
  return path.extension().native().starts_with(kTemporaryExtension);
}

Status FileReplacement::commit(Durability durability) {
  const bool needs_sync = durability == Durability::power_loss;
  if ((needs_sync && ::fdatasync(file_.get()) != 0) ||
      ::rename(temporary_path_.c_str(), path_.c_str()) != 0) {
    return make_system_error("cannot write " + path_.native());
  }
  file_ = FileDescriptor();
  return needs_sync ? sync_file(path_.parent_path() / ".") : Status{};
}

Status replace_file(const fs::path& path, std::string_view bytes, Durability durability) {
  RACKPOOL_ASSIGN(file, FileReplacement::create(path));
  while (!bytes.empty()) {
    const ssize_t size = ::write(file.get_descriptor(), bytes.data(), bytes.size());
    if (size < 0) return make_system_error("cannot write " + path.native());
    bytes.remove_prefix(size);
  }
  return file.commit(durability);
}

Status update_file(const fs::path& path, std::string_view bytes) {
  if (const Result<std::string> current = daemon::read_file(path); current && *current == bytes)
    return {};
  Status status = replace_file(path, bytes, Durability::process_crash);
  if (status) return {};
  // The file's own blocks are never released, so no other process can take them.
  const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_NOFOLLOW | O_CLOEXEC));
  const auto size = std::ssize(bytes);
  const bool is_written = file && ::fallocate(file.get(), FALLOC_FL_KEEP_SIZE, 0, size) == 0 &&
                          ::write(file.get(), bytes.data(), bytes.size()) == size &&
                          ::ftruncate(file.get(), size) == 0;
  return is_written ? Status{} : status;
}

Status sync_file(const fs::path& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file && ::fsync(file.get()) == 0) return {};
  return make_system_error("cannot synchronise " + path.native());
}

}  // namespace rackpool
