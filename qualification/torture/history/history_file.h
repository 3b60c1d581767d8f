// A machine's history is a directory: `control.history`, and one `node-<id>.history` per node.
// Records reach the kernel before and after each call, so they survive SIGKILL.
#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <vector>

#include "core/base/file_descriptor.h"
#include "qualification/torture/history/record.h"

namespace rackpool::torture {

inline constexpr std::string_view kHistoryExtension = ".history";

[[nodiscard]] std::filesystem::path get_control_history_path(
    const std::filesystem::path& directory);
[[nodiscard]] std::filesystem::path get_node_history_path(const std::filesystem::path& directory,
                                                          std::uint32_t node);

// Appends to a history file. Thread-safe; several processes may append to one file.
class HistoryWriter {
 public:
  [[nodiscard]] static Result<HistoryWriter> open(const std::filesystem::path& path);

  // Aborts the process if the write fails: a history with a gap would report false violations.
  void append(std::span<const Record> records) const;
  void append(const Record& record) const { append({&record, 1}); }
  // Appends `record` with the current time as its start and its end.
  void append_event(Record record) const;

 private:
  explicit HistoryWriter(FileDescriptor file) : file_(std::move(file)) {}
  FileDescriptor file_;
};

// Reads a history file in order, possibly while it grows.
class HistoryCursor {
 public:
  // With `retained_bytes`, it frees the storage of the records that it read before the last
  // `retained_bytes` of them.
  [[nodiscard]] static Result<HistoryCursor> open(const std::filesystem::path& path,
                                                  std::optional<off_t> retained_bytes = {});

  // Returns the next record, or nullptr at the current end of the file.
  [[nodiscard]] Result<const Record*> peek_record();
  void skip_record() { ++index_; }

 private:
  HistoryCursor() = default;

  std::filesystem::path path_;
  FileDescriptor file_;
  std::optional<off_t> retained_bytes_;
  std::vector<Record> buffer_;
  std::size_t index_ = 0;
  off_t offset_ = 0;
  off_t discarded_bytes_ = 0;
};

// Returns every record of the file at `path`.
[[nodiscard]] Result<std::vector<Record>> read_history_file(const std::filesystem::path& path);

}  // namespace rackpool::torture
