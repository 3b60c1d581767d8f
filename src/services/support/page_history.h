// The hashes of the page versions that a database's checkpoints have replaced. A disk that loses a
// write leaves such a version, which is valid in itself and passes SQLite's integrity check.
//
// Invariants:
// 1. The history has no page's version as of the checkpoint at `commit_count_`.
// 2. The database file differs from that state only in pages that its log has, until a later
//    checkpoint has completed and raised the count in the file's header.
#pragma once

#include <filesystem>
#include <set>
#include <vector>

#include "core/base/file_descriptor.h"
#include "rackpool/result.h"

namespace rackpool {

// From SQLite's file format.
inline constexpr std::size_t kDatabasePageBytes = 4096;
inline constexpr std::size_t kLogHeaderBytes = 32;
inline constexpr std::size_t kLogFrameBytes = 24 + kDatabasePageBytes;

// Not thread-safe. The descriptors must outlive it.
class PageHistory {
 public:
  // The history follows the first page of `history_file`. A damaged one counts as empty.
  PageHistory(int database_file, int log_file, int history_file);

  // Returns the number of a page that the disk has reverted, or zero.
  [[nodiscard]] Result<std::uint32_t> find_reverted_page() const;
  // Precedes a checkpoint.
  [[nodiscard]] Status begin_checkpoint();
  // Follows a complete one. After an error, the history says nothing until the next success.
  [[nodiscard]] Status end_checkpoint(std::uint32_t commit_count);

 private:
  [[nodiscard]] Result<std::set<std::uint32_t>> list_logged_pages() const;
  // Returns zero for a page after the end of the file.
  [[nodiscard]] Result<std::uint64_t> hash_page(std::uint32_t page_number) const;
  [[nodiscard]] Result<std::uint32_t> read_checkpointed_count() const;

  int database_file_;
  int log_file_;
  int history_file_;
  std::uint32_t commit_count_ = 0;
  // Oldest first.
  std::vector<std::uint64_t> hashes_;
  std::set<std::uint32_t> changing_pages_;
};

}  // namespace rackpool
