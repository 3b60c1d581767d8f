// The file of `rackpool export`. Integers are little-endian.
//
//   file:    "RackPool export\n" | first block | block of records ... | empty block
//   block:   u64 payload size | u64 checksum | payload
//   first:   u8 format version | the tenant, or nothing in an export of all tenants
//   record:  u8 tenant size | u16 key size | u32 value size | tenant | key | value
//
// A checksum covers the payload and the previous checksum, so a lost or moved block is detected.
#pragma once

#include <cstdio>
#include <mutex>
#include <string>

#include "rackpool/result.h"
#include "rackpool/types.h"

namespace rackpool::cli {

// A payload is complete once it has this size.
inline constexpr std::size_t kBackupBlockBytes = 256 << 10;

struct BackupRecord {
  Key key;
  Bytes value;
};

void append_record(const BackupRecord& record, std::string& payload);
// Removes the first record from `payload`. The result points into the same memory.
[[nodiscard]] Result<BackupRecord> take_record(std::string_view& payload);

// Thread-safe. `name` is for error messages.
class BackupWriter {
 public:
  BackupWriter(std::FILE* file, std::string name) : file_(file), name_(std::move(name)) {}

  [[nodiscard]] Status write_header(std::string_view tenant);
  // An empty `payload` ends the file.
  [[nodiscard]] Status write_block(std::string_view payload);

 private:
  std::FILE* file_;
  std::string name_;
  std::mutex mutex_;
  std::uint64_t checksum_ = 0;
};

// Thread-safe. Fails with `corrupt` on a foreign, truncated or damaged file.
class BackupReader {
 public:
  BackupReader(std::FILE* file, std::string name) : file_(file), name_(std::move(name)) {}

  // Returns the tenant, or an empty string for an export of all tenants.
  [[nodiscard]] Result<std::string> read_header();
  // Returns false at the end of the file. Repeats that result or an error in all later calls.
  [[nodiscard]] Result<bool> read_block(std::string& payload);

 private:
  [[nodiscard]] Status read_bytes(void* output, std::size_t size);
  [[nodiscard]] Result<bool> read_next_block(std::string& payload);

  std::FILE* file_;
  std::string name_;
  std::mutex mutex_;
  std::uint64_t offset_ = 0;
  std::uint64_t checksum_ = 0;
  Result<bool> last_result_ = true;
};

}  // namespace rackpool::cli
