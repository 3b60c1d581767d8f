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
#include "core/fabric/pool_file/superblock.h"
#include "core/fabric/size_words.h"
#include "rackpool/result.h"

namespace rackpool {

struct PoolHeader {
  // "RackPool" in little-endian byte order.
  static constexpr std::uint64_t kMagic = 0x6c6f6f506b636152;

  std::uint64_t magic = kMagic;
  std::uint64_t format_version = kPoolFormatVersion;
  Geometry geometry;
  // XXH3 of the fields above.
  std::uint64_t checksum = 0;
  // Zero, or a SizeWord::segment_count that replaces the count in `geometry`. One store changes it,
  // so neither a reader nor a power failure finds the header torn. The trailer's is unused.
  std::uint64_t grown_segment_count_word = 0;
};

// Returns `geometry` with the size in a header's `grown_segment_count_word`.
[[nodiscard]] inline Geometry apply_growth(const Geometry& geometry, std::uint64_t word) {
  return geometry.with_segment_count(
      decode_segment_count(geometry, word).value_or(geometry.segment_count));
}

// The last word of the port lines holds kPortCanary. A port word is validly zero, so only this word
// reveals that the page of the port words was lost while no node ran.
inline constexpr std::uint64_t kPortCanary = PoolHeader::kMagic;
[[nodiscard]] inline PoolOffset get_port_canary_offset(const Geometry& geometry) {
  return PoolOffset{geometry.port_count * kLineBytes - kWordBytes};
}

// Returns the `corrupt` error "pool file PATH PROBLEM".
[[nodiscard]] tl::unexpected<Error> make_pool_file_error(const std::filesystem::path& path,
                                                         std::string_view problem);
// The same for a problem that `restore_pool` repairs.
[[nodiscard]] tl::unexpected<Error> make_restorable_error(const std::filesystem::path& path,
                                                          std::string_view problem);

// Gives a file of O_TMPFILE the name `path`, after its contents are durable.
[[nodiscard]] Status link_file(int descriptor, const std::filesystem::path& path);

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
  [[nodiscard]] static Result<PoolFile> open_unverified(const std::filesystem::path& path);
  // As `open`, for a caller that neither writes nor locks the file.
  [[nodiscard]] static Result<PoolFile> open_read_only(const std::filesystem::path& path);
  // Fails with `io_error` if `path` cannot be opened because its file system is read-only.
  [[nodiscard]] static Status check_file_system(const std::filesystem::path& path);
  // Whether the file or DAX device at `path` starts like a pool of any format version.
  [[nodiscard]] static bool has_magic_number(const std::filesystem::path& path);

  [[nodiscard]] const Geometry& get_geometry() const { return geometry_; }
  // Reads the current size, which may exceed that of `get_geometry`.
  [[nodiscard]] Result<Geometry> load_geometry() const;
  // The granularity of its mappings and of their protection.
  [[nodiscard]] std::uint64_t get_page_bytes() const {
    return device_ ? device_->get_page_bytes() : 4096;
  }
  [[nodiscard]] bool is_device() const { return device_.has_value(); }
  // Whether it is a regular file on tmpfs.
  [[nodiscard]] bool is_in_memory() const;
  // Returns the path that the file has now, or had before its deletion, without symbolic links.
  [[nodiscard]] std::filesystem::path get_real_path() const;
  // Whether both are the same file holding the same pool.
  [[nodiscard]] bool is_same_file(const PoolFile& other) const;
  // Whether `get_path` leads to another file by now.
  [[nodiscard]] bool is_replaced() const;

  // System calls instead of a mapping: they leave holes unallocated, and report a full file system.
  // A DAX device supports only the reads.
  [[nodiscard]] Status read_bytes(std::uint64_t position, MutableBytes output) const;
  [[nodiscard]] Status write_bytes(std::uint64_t position, Bytes bytes) const;
  [[nodiscard]] Status read_words(PoolOffset offset, std::span<std::uint64_t> words) const;
  [[nodiscard]] Status write_words(PoolOffset offset, std::span<const std::uint64_t> words) const;

  // Replaces the header and its copy, durably and after all earlier writes.
  [[nodiscard]] Status set_pool_id(std::uint64_t pool_id);

  // Copies the trailer behind `segment_count` segments, and then changes the header, both durably.
  // The caller is the file's writer, and has allocated the space.
  [[nodiscard]] Status commit_segment_count(std::uint64_t segment_count) const;

  // The checks of `open` that `open_unverified` omits. Their cost is constant.
  [[nodiscard]] Status verify_state() const;
  // Fails with `corrupt` if the file is clean, and the words before its segments differ from those
  // at the end of its last session. After a write error, it compares the whole pool instead.
  [[nodiscard]] Status verify_checksum() const;
  // Whether the file is clean and passes `verify_checksum`.
  [[nodiscard]] bool is_stopped_cleanly() const;
  [[nodiscard]] Result<bool> is_port_canary_lost() const;
  // Writes the file to its file system. After a failure, `check_write_errors` fails too.
  [[nodiscard]] Status synchronise() const;
  // Fails with `io_error` if a write-back of the file has failed since it was last clean. It
  // records any error that this description is the first to see.
  [[nodiscard]] Status check_write_errors() const;

 private:
  [[nodiscard]] static Result<PoolFile> read_header(const std::filesystem::path& path,
                                                    ProcessLocalDescriptor descriptor);
  [[nodiscard]] Status verify_trailer() const;

  PoolFile(std::filesystem::path path, ProcessLocalDescriptor descriptor,
           const std::optional<DaxDevice>& device, const Geometry& geometry);

  std::optional<DaxDevice> device_;
  Geometry geometry_;
};

}  // namespace rackpool
