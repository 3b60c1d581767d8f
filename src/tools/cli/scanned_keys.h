// Finds the keys that were erased after an export's scan had read them.
#pragma once

#include <filesystem>
#include <vector>

#include "rackpool/node.h"
#include "tools/cli/backup_format.h"

namespace rackpool::cli {

// Holds the first blocks in memory, and the others in an unnamed file in `directory`.
class ScannedKeys {
 public:
  explicit ScannedKeys(const std::filesystem::path& directory)
      : path_(directory / "rackpool-export-XXXXXX") {}

  // Thread-safe. The records of `payload` have empty values.
  void add_block(std::string payload);
  // Looks each key up, and writes a record that erases it to `output` if it is absent. Call it
  // once, after the last `add_block` and before `ScanAmender::finish`.
  [[nodiscard]] Status write_erased_keys(Node& node, BackupWriter& output,
                                         const std::stop_token& stop_token);
  // Fails if the file could not be written, so that its keys were not looked up. The export is
  // still valid, and must not fail for that.
  [[nodiscard]] const Status& get_file_status() const { return file_status_; }

 private:
  void write_file_block(std::string_view payload);

  std::mutex mutex_;
  std::vector<std::string> blocks_;
  std::string path_;
  File file_{nullptr, std::fclose};
  std::unique_ptr<BackupWriter> writer_;
  Status file_status_;
};

}  // namespace rackpool::cli
