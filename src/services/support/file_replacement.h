// Replacing a file so that a reader, or a restart after a crash, finds all of one version.
#pragma once

#include <filesystem>

#include "core/base/file_descriptor.h"
#include "rackpool/result.h"

namespace rackpool {

// The failure that a committed replacement survives.
enum class Durability { process_crash, power_loss };

// A temporary file of mode 0600 beside `path`. The destructor deletes it unless it was committed.
class FileReplacement {
 public:
  [[nodiscard]] static Result<FileReplacement> create(const std::filesystem::path& path);
  // Whether `path` names such a file, which a crash can leave behind.
  [[nodiscard]] static bool is_temporary_path(const std::filesystem::path& path);

  FileReplacement(FileReplacement&&) = default;
  ~FileReplacement();

  [[nodiscard]] int get_descriptor() const { return file_.get(); }
  [[nodiscard]] const std::string& get_temporary_path() const { return temporary_path_; }
  // Renames the file to `path`, and closes it.
  [[nodiscard]] Status commit(Durability durability);

 private:
  explicit FileReplacement(const std::filesystem::path& path);

  std::filesystem::path path_;
  std::string temporary_path_;
  FileDescriptor file_;
};

[[nodiscard]] Status replace_file(const std::filesystem::path& path, std::string_view bytes,
                                  Durability durability);
// Replaces a small file unless it already holds `bytes`. On a full disk, it overwrites the file in
// place if that has enough blocks, and otherwise fails without changing it.
[[nodiscard]] Status update_file(const std::filesystem::path& path, std::string_view bytes);
// Makes a file's bytes, or a directory's entries, survive a power loss.
[[nodiscard]] Status sync_file(const std::filesystem::path& path);

}  // namespace rackpool
