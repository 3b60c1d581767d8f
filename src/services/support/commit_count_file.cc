#include "services/support/commit_count_file.h"

#include <fcntl.h>

#include <array>

#include "core/base/errors.h"

namespace rackpool {
namespace {

// The count and its complement. They share a sector, so a power loss cannot tear them.
using CountWords = std::array<std::uint32_t, 2>;

}  // namespace

Result<CommitCountFile> CommitCountFile::open_file(const std::filesystem::path& path) {
  CommitCountFile result;
  result.path_ = path;
  result.file_ = FileDescriptor(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!result.file_) return make_system_error("cannot open " + path.native());
  CountWords words{};
  const ssize_t size = ::pread(result.file_.get(), words.data(), sizeof words, 0);
  if (size < 0) return make_system_error("cannot read " + path.native());
  if (size == sizeof words && words[0] == ~words[1]) result.count_ = words[0];
  result.was_damaged_ = size != 0 && !result.count_;
  return result;
}

Status CommitCountFile::write_count(std::uint32_t count) {
  if (count == count_) return {};
  const CountWords words{count, ~count};
  if (::pwrite(file_.get(), words.data(), sizeof words, 0) != sizeof words ||
      ::fdatasync(file_.get()) != 0) {
    return make_system_error("cannot write " + path_.native());
  }
  count_ = count;
  return {};
}

}  // namespace rackpool
