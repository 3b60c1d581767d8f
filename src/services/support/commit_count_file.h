// The number of a database's commits that are known to be durable, in a file of its own. SQLite
// takes a damaged frame for the end of its log, so only this number shows that commits are missing.
#pragma once

#include <filesystem>
#include <optional>

#include "core/base/file_descriptor.h"
#include "rackpool/result.h"

namespace rackpool {

// Not thread-safe. The count is modulo 2^32.
class CommitCountFile {
 public:
  // Creates the file with mode 0600 if it is absent.
  [[nodiscard]] static Result<CommitCountFile> open_file(const std::filesystem::path& path);

  // Returns nullopt if the file is new or damaged.
  [[nodiscard]] std::optional<std::uint32_t> get_count() const { return count_; }
  [[nodiscard]] bool was_damaged() const { return was_damaged_; }
  // The count is durable on success. Only the first call needs free disk space.
  [[nodiscard]] Status write_count(std::uint32_t count);
  // The count is in its first page.
  [[nodiscard]] int get_descriptor() const { return file_.get(); }
  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
  FileDescriptor file_;
  std::optional<std::uint32_t> count_;
  // When it was opened.
  bool was_damaged_ = false;
};

}  // namespace rackpool
