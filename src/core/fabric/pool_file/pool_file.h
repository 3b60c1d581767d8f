// The pool file, which all back ends share. That of a native pool may be a DAX device.
#pragma once

#include <filesystem>
#include <optional>

#include "core/base/file_descriptor.h"
#include "core/base/process_local.h"
#include "core/fabric/geometry.h"
#include "core/fabric/link_faults.h"
#include "core/fabric/pool_file/dax_device.h"
#include "core/fabric/pool_file/file_preparer.h"
#include "core/fabric/pool_file/format_version.h"
#include "core/fabric/pool_file/lockable_file.h"
#include "core/fabric/pool_file/pool_file_layout.h"
#include "rackpool/result.h"

namespace rackpool {

// The position of the use mark in the header's page and in that of its copy; see use_mark.cc.
inline constexpr std::uint64_t kBootIdOffset = 2048;

struct PoolHeader {
  // "RackPool" in little-endian byte order.
  static constexpr std::uint64_t kMagic = 0x6c6f6f506b636152;

  std::uint64_t magic = kMagic;
  std::uint64_t format_version = kPoolFormatVersion;
  Geometry geometry;
  // XXH3 of the fields above.
  std::uint64_t checksum = 0;
};

// Returns the `corrupt` error "pool file PATH PROBLEM".
[[nodiscard]] tl::unexpected<Error> make_pool_file_error(const std::filesystem::path& path,
                                                         std::string_view problem);
// The same for a problem that `restore_pool` repairs.
[[nodiscard]] tl::unexpected<Error> make_restorable_error(const std::filesystem::path& path,
                                                          std::string_view problem);

// Formats the existing file or DAX device `descriptor` as `create_pool_file` does, but keeps the
// bytes of the segments, the file's size and the migration's claim. The caller has locked and
// allocated it. The format version is written last, after all else is durable, so an interrupted
// call can be repeated. If `needs_restore`, only `restore_pool` accepts the result.
[[nodiscard]] Status overwrite_pool_file(const std::filesystem::path& path, int descriptor,
                                         const Geometry& geometry, std::span<const WordFill> fills,
                                         bool needs_restore);

// A new open file description of a validated pool file. Its locks are released when the descriptor
// is closed and every mapping made from it is gone, and so at the latest when the process exits.
// A child of `fork` inherits neither.
class PoolFile : public LockableFile {
 public:
  // Fails with `not_found` if there is no file, and with `corrupt` and the cause if it is foreign,
  // truncated, of another format version or stale, or may have lost writes.
  [[nodiscard]] static Result<PoolFile> open(const std::filesystem::path& path);
  // Validates only the header and the size, for a caller that verifies or repairs the contents.
  [[nodiscard]] static Result<PoolFile> open_unverified(
      const std::filesystem::path& path, std::uint64_t format_version = kPoolFormatVersion);
  // Whether the file or DAX device at `path` starts like a pool of any format version.
  [[nodiscard]] static bool has_magic_number(const std::filesystem::path& path);
  // Returns 0 unless `path` is a regular file that starts with a pool's magic number.
  [[nodiscard]] static std::uint64_t read_format_version(const std::filesystem::path& path);

  [[nodiscard]] const Geometry& get_geometry() const { return geometry_; }
  // The granularity of its mappings and of their protection.
  [[nodiscard]] std::uint64_t get_page_bytes() const {
    return device_ ? device_->get_page_bytes() : 4096;
  }
  // Whether both are the same file holding the same pool.
  [[nodiscard]] bool is_same_file(const PoolFile& other) const;
  // Whether `get_path` leads to another file by now.
  [[nodiscard]] bool is_replaced() const;

  // System calls instead of a mapping: they leave holes unallocated, and report a full file system.
  // A DAX device supports neither.
  [[nodiscard]] Status read_bytes(std::uint64_t position, MutableBytes output) const;
  [[nodiscard]] Status write_bytes(std::uint64_t position, Bytes bytes) const;
  [[nodiscard]] Status read_words(PoolOffset offset, std::span<std::uint64_t> words) const;
  [[nodiscard]] Status write_words(PoolOffset offset, std::span<const std::uint64_t> words) const;

  // Replaces the header and its copy, durably and after all earlier writes. The file keeps its
  // size.
  [[nodiscard]] Status write_header(const PoolHeader& header) const;
  [[nodiscard]] Status set_pool_id(std::uint64_t pool_id);
  // Each takes its lock (see LockableFile), and marks the file as in use.
  [[nodiscard]] Status lock_for_mapped_node(FilePreparer prepare_file) const;
  [[nodiscard]] Status lock_for_pool_process(FilePreparer prepare_file) const;

  // The checks of `open` that `open_unverified` omits. Their cost is constant.
  [[nodiscard]] Status verify_state() const;
  // Fails with `corrupt` if the words before the segments differ from those that
  // `mark_synchronised` saw. It reads them only after a restart of the machine, a copy or a move.
  // After a write error, it compares the whole pool with its state at the last stop.
  [[nodiscard]] Status verify_checksum() const;
  // Whether the file has the synchronised mark and passes `verify_checksum`.
  [[nodiscard]] bool is_stopped_cleanly() const;
  // Writes the file to its file system. A failure is recorded as in `record_write_errors`.
  [[nodiscard]] Status synchronise() const;
  // If a write-back has failed since this description was opened, the file cannot be marked as
  // synchronised until it is restored. A writer calls it before it closes its oldest description.
  void record_write_errors() const;
  // Writes the file to its file system, and records that it is complete, on any boot of any
  // machine. The caller is the only writer, and writes nothing afterwards.
  [[nodiscard]] Status mark_synchronised() const;
  // The same for a caller without a lock. Does nothing if the file has a writer or is so marked.
  [[nodiscard]] Status mark_synchronised_if_unused() const;
  // Locks the file exclusively. `open` refuses it from now until `mark_synchronised`.
  [[nodiscard]] Status mark_restoring() const;

 private:
  // A new writer waits for it. `mark_synchronised_if_unused` holds it exclusively for a few writes.
  static constexpr off_t kMarkLock = off_t{1} << 42;

  [[nodiscard]] Status verify_trailer() const;
  [[nodiscard]] Status verify_mark() const;
  // Records, before the first write, that the file's contents depend on the kernel's page cache.
  [[nodiscard]] Status mark_in_use(FilePreparer prepare_file) const;

  PoolFile(std::filesystem::path path, ProcessLocalDescriptor descriptor,
           const std::optional<DaxDevice>& device, const Geometry& geometry);

  std::optional<DaxDevice> device_;
  Geometry geometry_;
};

}  // namespace rackpool
