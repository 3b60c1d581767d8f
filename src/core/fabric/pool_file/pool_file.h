// The pool file, which all back ends share. That of a native pool may be a DAX device.
//
//   header | fault states | line queues | thread tables | pool address space | copy of the header
//
// The parts before the address space stand for state of the switch, so no port can address them.
// The address space starts at a multiple of 2 MiB, so that huge pages can back it.
#pragma once

#include <filesystem>
#include <optional>

#include "core/base/file_descriptor.h"
#include "core/base/process_local.h"
#include "core/fabric/geometry.h"
#include "core/fabric/link_faults.h"
#include "core/fabric/pool_file/dax_device.h"
#include "core/fabric/pool_file/file_preparer.h"
#include "rackpool/result.h"

namespace rackpool {

inline constexpr std::uint64_t kPoolFormatVersion = 3;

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

// The threads that use a port, so that a revoker can signal each of them.
struct ThreadTable {
  static constexpr std::size_t kSlotCount = 4095;

  // Written by attach, before the port reads as attached.
  std::atomic<std::uint64_t> process_id;
  // Each holds an incarnation and a thread id; see revocation.cc.
  std::array<std::atomic<std::uint64_t>, kSlotCount> slots;
};

// Byte offsets in the file.
struct PoolFileLayout {
  explicit PoolFileLayout(const Geometry& geometry);

  [[nodiscard]] std::uint64_t get_position(PoolOffset offset) const {
    return address_space + to_integer(offset);
  }

  std::uint64_t fault_states;
  std::uint64_t line_queues;
  std::uint64_t thread_tables;
  std::uint64_t address_space;
  std::uint64_t trailer;
  std::uint64_t file_bytes;
};

// Fails with `invalid_argument` unless every offset of `geometry` can be computed and addressed.
[[nodiscard]] Status validate_geometry(const Geometry& geometry);

// Returns the `corrupt` error "pool file PATH PROBLEM".
[[nodiscard]] tl::unexpected<Error> make_pool_file_error(const std::filesystem::path& path,
                                                         std::string_view problem);
// The same for a problem that `restore_pool` repairs.
[[nodiscard]] tl::unexpected<Error> make_restorable_error(const std::filesystem::path& path,
                                                          std::string_view problem);

// A new open file description of a validated pool file. Its locks are released when the descriptor
// is closed and every mapping made from it is gone, and so at the latest when the process exits.
// A child of `fork` inherits neither.
class PoolFile {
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

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] const Geometry& get_geometry() const { return geometry_; }
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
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

  // Claims `incarnation` for this description. Returns false if another one holds it.
  [[nodiscard]] bool try_lock_incarnation(Incarnation incarnation) const;
  [[nodiscard]] bool is_incarnation_locked(Incarnation incarnation) const;
  // Admits a node that maps the file. Revocation signals its threads, so all such nodes must share
  // a user and a pid namespace, and no pool process may serve the file.
  [[nodiscard]] Status lock_for_mapped_node(FilePreparer prepare_file) const;
  // Keeps every node and pool process out, on any back end. Fails with `conflict` if one exists.
  [[nodiscard]] Status lock_exclusively() const;
  // Replaces the header and its copy, durably and after all earlier writes. The file keeps its
  // size.
  [[nodiscard]] Status write_header(const PoolHeader& header) const;
  [[nodiscard]] Status set_pool_id(std::uint64_t pool_id);
  // Admits a pool process as the file's only writer.
  [[nodiscard]] Status lock_for_pool_process(FilePreparer prepare_file) const;
  // Whether another description belongs to a pool process or to a node that maps the file.
  [[nodiscard]] bool has_writer() const {
    return is_range_locked(kNamespaceLocks, kNamespaceLockCount);
  }
  // Fails with `conflict` if `has_writer`.
  [[nodiscard]] Status check_has_no_writer() const;

  // The checks of `open` that `open_unverified` omits. Their cost is constant.
  [[nodiscard]] Status verify_state() const;
  // Fails with `corrupt` if the words before the segments differ from those that
  // `mark_synchronised` saw. It reads them only after a restart of the machine, a copy or a move.
  // After a write error, it compares the whole pool with its state at the last stop.
  [[nodiscard]] Status verify_checksum() const;
  // Whether `verify_state` fails only because version 0.1.0 did not mark the file when its last
  // node left. The machine may have lost power before it wrote the file, which may thus be torn.
  [[nodiscard]] bool is_stopped_without_mark() const;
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
  [[nodiscard]] Status copy_mark_from(const PoolFile& source) const;

 private:
  // Lock ranges are names, not file contents. Byte `i` below kIncarnationMask stands for
  // incarnation `i`, and byte kNamespaceLocks + `n` for the pid namespace with inode number `n`.
  static constexpr off_t kNamespaceLocks = off_t{1} << 40;
  static constexpr off_t kNamespaceLockCount = off_t{1} << 33;
  // A new writer waits for it. `mark_synchronised_if_unused` holds it exclusively for a few writes.
  static constexpr off_t kMarkLock = off_t{1} << 42;

  [[nodiscard]] bool try_lock_range(short type, off_t start, off_t length) const;
  [[nodiscard]] bool is_range_locked(off_t start, off_t length) const;
  [[nodiscard]] Status verify_trailer() const;
  [[nodiscard]] Status verify_mark() const;
  // Records, before the first write, that the file's contents depend on the kernel's page cache.
  [[nodiscard]] Status mark_in_use(FilePreparer prepare_file) const;

  PoolFile(std::filesystem::path path, ProcessLocalDescriptor descriptor,
           const std::optional<DaxDevice>& device, const Geometry& geometry);

  std::filesystem::path path_;
  ProcessLocalDescriptor descriptor_;
  std::optional<DaxDevice> device_;
  Geometry geometry_;
};

}  // namespace rackpool
