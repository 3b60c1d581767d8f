#include "services/support/page_history.h"

#include <endian.h>

#include <algorithm>
#include <array>

#include "core/base/errors.h"
#include "core/base/hash.h"

namespace rackpool {
namespace {

constexpr off_t kHistoryOffset = 4096;
// It covers the previous version of each page of 16 full logs.
constexpr std::size_t kMaxHashCount = 16384;
// Of `application_id`, in the database's header.
constexpr off_t kCommitCountOffset = 68;

// The stored form is a checksum of the rest, these words, and the hashes.
enum HeaderWord { kChecksumWord, kCommitCountWord, kHashCountWord, kHeaderWordCount };

std::uint64_t compute_checksum(std::span<const std::uint64_t> words) {
  return hash_bytes(std::as_bytes(words.subspan(kCommitCountWord)));
}

// Returns zero after the end of the file.
Result<std::uint32_t> read_big_endian(int file, off_t offset) {
  std::uint32_t value = 0;
  if (::pread(file, &value, sizeof value, offset) < 0) return make_system_error("cannot read it");
  return be32toh(value);
}

}  // namespace

PageHistory::PageHistory(int database_file, int log_file, int history_file)
    : database_file_(database_file), log_file_(log_file), history_file_(history_file) {
  std::vector<std::uint64_t> words(kHeaderWordCount + kMaxHashCount);
  if (::pread(history_file, words.data(), std::span(words).size_bytes(), kHistoryOffset) <= 0)
    return;
  words.resize(kHeaderWordCount + std::min<std::uint64_t>(words[kHashCountWord], kMaxHashCount));
  if (words[kChecksumWord] != compute_checksum(words)) return;
  commit_count_ = words[kCommitCountWord];
  hashes_.assign(words.begin() + kHeaderWordCount, words.end());
}

Result<std::uint32_t> PageHistory::read_checkpointed_count() const {
  return read_big_endian(database_file_, kCommitCountOffset);
}

// Includes the frames that SQLite ignores, which only exempts more pages.
Result<std::set<std::uint32_t>> PageHistory::list_logged_pages() const {
  std::set<std::uint32_t> page_numbers;
  const off_t log_bytes = ::lseek(log_file_, 0, SEEK_END);
  for (off_t offset = kLogHeaderBytes; offset < log_bytes; offset += kLogFrameBytes) {
    RACKPOOL_ASSIGN(page_number, read_big_endian(log_file_, offset));
    if (page_number != 0) page_numbers.insert(page_number);
  }
  return page_numbers;
}

Result<std::uint64_t> PageHistory::hash_page(std::uint32_t page_number) const {
  std::array<char, kDatabasePageBytes> page{};
  const ssize_t size = ::pread(database_file_, page.data(), page.size(),
                               static_cast<off_t>((page_number - 1) * page.size()));
  if (size < 0) return make_system_error(concatenate("cannot read page ", page_number));
  return size == 0 ? 0 : hash_text({page.data(), page.size()}, page_number) | 1;
}

Result<std::uint32_t> PageHistory::find_reverted_page() const {
  RACKPOOL_ASSIGN(count, read_checkpointed_count());
  if (hashes_.empty() || static_cast<std::int32_t>(count - commit_count_) > 0) return 0;
  RACKPOOL_ASSIGN(logged_pages, list_logged_pages());
  const std::set replaced(hashes_.begin(), hashes_.end());
  const off_t page_count = ::lseek(database_file_, 0, SEEK_END) / off_t{kDatabasePageBytes};
  for (std::uint32_t page_number = 1; page_number <= page_count; ++page_number) {
    // An unreadable page fails only the records in it.
    if (!logged_pages.contains(page_number) &&
        replaced.contains(hash_page(page_number).value_or(0))) {
      return page_number;
    }
  }
  return 0;
}

Status PageHistory::begin_checkpoint() {
  changing_pages_.clear();
  // A checkpoint that the history has missed may have brought an earlier version back.
  if (read_checkpointed_count() != commit_count_) hashes_.clear();
  RACKPOOL_ASSIGN(page_numbers, list_logged_pages());
  for (const std::uint32_t page_number : page_numbers) {
    RACKPOOL_ASSIGN(hash, hash_page(page_number));
    if (hash != 0) hashes_.push_back(hash);
  }
  changing_pages_ = std::move(page_numbers);
  return {};
}

Status PageHistory::end_checkpoint(std::uint32_t commit_count) {
  std::set<std::uint64_t> current_hashes;
  for (const std::uint32_t page_number : changing_pages_) {
    RACKPOOL_ASSIGN(hash, hash_page(page_number));
    current_hashes.insert(hash);
  }
  std::erase_if(hashes_, [&](std::uint64_t hash) { return current_hashes.contains(hash); });
  if (hashes_.size() > kMaxHashCount)
    hashes_.erase(hashes_.begin(), hashes_.end() - std::ptrdiff_t{kMaxHashCount});
  commit_count_ = commit_count;
  std::vector<std::uint64_t> words{0, commit_count, hashes_.size()};
  words.insert(words.end(), hashes_.begin(), hashes_.end());
  words[kChecksumWord] = compute_checksum(words);
  const auto size = static_cast<ssize_t>(std::span(words).size_bytes());
  if (::pwrite(history_file_, words.data(), size, kHistoryOffset) != size)
    return make_system_error("cannot write its page history");
  return {};
}

}  // namespace rackpool
