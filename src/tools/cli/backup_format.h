// The file of `rackpool export`. Integers are little-endian.
//
//   file:    "RackPool export\n" | first block | scanned section | amendment section
//   section: block of records ... | empty block
//   block:   u64 payload size | u64 checksum | payload
//   first:   u8 format version | the tenant, or nothing in an export of all tenants
//   record:  u8 tenant size | u16 key size | u32 value size | u64 expiry | tenant | key | value
//
// Only a value that expires has the expiry, a Unix time in milliseconds, and bit 15 set in its key
// size. Versions 1 and 2 have no such values.
//
// The amendments override the scanned records, in order; see core/node/scan_amender.h. One with a
// value size of 2^32 - 1 erases its key. Version 1 has no amendment section.
//
// The records of the tenants of reserved_records.h hold tokens and quotas.
//
// A checksum covers the payload and the previous checksum, so a lost or moved block is detected.
#pragma once

#include <cstdio>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <stop_token>
#include <string>
#include <utility>

#include "rackpool/result.h"
#include "rackpool/types.h"

namespace rackpool::cli {

using File = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

// `path` ends with XXXXXX, and receives the name that the file had.
[[nodiscard]] Status create_unnamed_file(std::string& path, File& file);

// A payload is complete once it has this size.
inline constexpr std::size_t kBackupBlockBytes = 256 << 10;

struct BackupRecord {
  Key key;
  // Without one, the record erases the key.
  std::optional<Bytes> value;
  // In Unix milliseconds, or 0 if the value never expires.
  std::uint64_t expiry_time = 0;
};

void append_record(const BackupRecord& record, std::string& payload);
// Removes the first record from `payload`. The result points into the same memory.
[[nodiscard]] Result<BackupRecord> take_record(std::string_view& payload);

// Thread-safe. `name` is for error messages.
class BackupWriter {
 public:
  BackupWriter(std::FILE* file, std::string name) : file_(file), name_(std::move(name)) {}

  // The header is written with the next block, so an export without values writes nothing.
  void set_header(std::string_view tenant);
  // An empty `payload` ends a section.
  [[nodiscard]] Status write_block(std::string_view payload);
  // Waits for the disk of a file or block device, whose write errors only this reports.
  [[nodiscard]] Status synchronise_file();
  // Of the last block. It must not run while another thread writes.
  [[nodiscard]] std::uint64_t get_checksum() const { return checksum_; }

 private:
  [[nodiscard]] Status append_block(std::string_view payload);

  std::FILE* file_;
  std::string name_;
  std::mutex mutex_;
  std::string pending_header_;
  std::uint64_t checksum_ = 0;
};

// Thread-safe. Fails with `corrupt` on a foreign, truncated or damaged file.
class BackupReader {
 public:
  // What a reader needs to read one block again.
  struct Position {
    std::uint64_t offset;
    std::uint64_t previous_checksum;
  };

  BackupReader(std::FILE* file, std::string name) : file_(file), name_(std::move(name)) {}

  // Returns the tenant, or an empty string for an export of all tenants.
  [[nodiscard]] Result<std::string> read_header();
  // Visits the remaining payloads of the current section, until `visit` fails or `stop_token` is
  // requested. Concurrent calls share them.
  [[nodiscard]] Status read_section(const std::function<Status(std::string_view)>& visit,
                                    const std::stop_token& stop_token = {});
  // Call it at the end of the scanned section, while no other thread reads.
  void begin_amendments() { last_result_ = std::exchange(has_next_section_, false); }

  // Neither may run while another thread reads. The first returns the position of the next block.
  [[nodiscard]] Position get_position() const { return {offset_, checksum_}; }
  // Makes `blocks` of a seekable file the current section. They must outlive its reading.
  void select_blocks(std::span<const Position> blocks) {
    selected_blocks_ = blocks;
    last_result_ = true;
  }

 private:
  [[nodiscard]] Status read_bytes(void* output, std::size_t size);
  // Returns false at the end of a section. Repeats that result or an error in all later calls.
  [[nodiscard]] Result<bool> read_block(std::string& payload);
  [[nodiscard]] Result<bool> read_next_block(std::string& payload);

  std::FILE* file_;
  std::string name_;
  std::mutex mutex_;
  std::uint64_t offset_ = 0;
  std::uint64_t checksum_ = 0;
  bool has_next_section_ = false;
  // Those that remain to be read.
  std::optional<std::span<const Position>> selected_blocks_;
  Result<bool> last_result_ = true;
};

}  // namespace rackpool::cli
