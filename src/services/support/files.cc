#include "services/support/files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>

#include "core/base/errors.h"
#include "core/base/file_descriptor.h"

namespace rackpool::daemon {
namespace {

constexpr std::size_t kMaxFileBytes = 1 << 20;

}  // namespace

Result<std::string> read_descriptor(int descriptor, std::string_view name,
                                    std::size_t limit_bytes) {
  std::string text;
  std::array<char, 65536> buffer;
  while (text.size() <= limit_bytes) {
    const ssize_t count = TEMP_FAILURE_RETRY(::read(descriptor, buffer.data(), buffer.size()));
    if (count < 0) return make_system_error(concatenate("cannot read ", name));
    if (count == 0) break;
    text.append(buffer.data(), count);
  }
  return text;
}

Result<std::string> read_file(const std::filesystem::path& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return make_system_error(concatenate("cannot open ", path.native()));
  RACKPOOL_ASSIGN(text, read_descriptor(file.get(), path.native(), kMaxFileBytes));
  if (text.size() <= kMaxFileBytes) return std::move(text);
  return make_error(ErrorCode::invalid_argument,
                    concatenate(path.native(), " exceeds the limit of ", kMaxFileBytes, " bytes"));
}

Status write_private_file(const std::filesystem::path& path, std::string_view text) {
  const FileDescriptor file(
      ::open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW | O_CLOEXEC, 0600));
  if (file && ::write(file.get(), text.data(), text.size()) == std::ssize(text)) return {};
  return make_system_error(concatenate("cannot write ", path.native()));
}

Result<bool> create_private_directory(const std::filesystem::path& path) {
  const std::filesystem::path directory = path.has_filename() ? path : path.parent_path();
  std::error_code error;
  std::filesystem::create_directories(directory.parent_path(), error);
  if (::mkdir(directory.c_str(), 0700) == 0) return true;
  if (errno == EEXIST && std::filesystem::is_directory(directory, error)) return false;
  return make_system_error(concatenate("cannot create the directory ", path.native()));
}

}  // namespace rackpool::daemon
