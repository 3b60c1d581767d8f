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
#include "core/fabric/geometry.h"
#include "core/fabric/link_faults.h"
#include "core/fabric/pool_file/dax_device.h"
#include "rackpool/result.h"

namespace rackpool {

inline constexpr std::uint64_t kPoolFormatVersion = 3;

// Where the file names the boot of the machine during which it was last written. After a restart,
// a file on a disk holds an arbitrary mix of old and new pages, which must not be served.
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

// A new open file description of a validated pool file. Its locks are released when the descriptor
// is closed and every mapping made from it is gone, and so at the latest when the process exits.
class PoolFile {
 public:
  // Fails with `not_found` if there is no file, and with `corrupt` and the cause if it is foreign,
  // truncated, not of `format_version` or has lost its memory.
  [[nodiscard]] static Result<PoolFile> open(const std::filesystem::path& path,
                                             std::uint64_t format_version = kPoolFormatVersion);
  // Gives a pool that may have lost writes a new `pool_id`, and locks it exclusively. `open`
  // refuses it until `mark_synchronised`. Fails with `conflict` if the pool is in use.
  [[nodiscard]] static Result<PoolFile> begin_restore(const std::filesystem::path& path,
                                                      std::uint64_t pool_id);
  // Returns 0 unless `path` is a regular file that starts with a pool's magic number.
  [[nodiscard]] static std::uint64_t read_format_version(const std::filesystem::path& path);

  [[nodiscard]] const Geometry& get_geometry() const { return geometry_; }
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  // The granularity of its mappings and of their protection.
  [[nodiscard]] std::uint64_t get_page_bytes() const {
    return device_ ? device_->get_page_bytes() : 4096;
  }
  // Whether both are the same file holding the same pool.
  [[nodiscard]] bool is_same_file(const PoolFile& other) const;

  // Claims `incarnation` for this description. Returns false if another one holds it.
  [[nodiscard]] bool try_lock_incarnation(Incarnation incarnation) const;
  [[nodiscard]] bool is_incarnation_locked(Incarnation incarnation) const;
  // Admits a node that maps the file. Revocation signals its threads, so all such nodes must share
  // a user and a pid namespace, and no pool process may serve the file.
  [[nodiscard]] Status lock_for_mapped_node() const;
  // Returns false if a node or a pool process uses the file, and otherwise keeps both out.
  [[nodiscard]] bool try_lock_exclusively() const;
  // Replaces the header and its copy, durably and after all earlier writes. The file keeps its
  // size.
  [[nodiscard]] Status write_header(const PoolHeader& header) const;
  // Admits a pool process as the file's only writer.
  [[nodiscard]] Status lock_for_pool_process() const;
  // Writes the file to its file system, and records that a restart of the machine loses nothing.
  // The caller is the only writer, and writes nothing afterwards.
  [[nodiscard]] Status mark_synchronised() const;

 private:
  // Records, before the first write, that the file's contents depend on this boot of the machine.
  [[nodiscard]] Status mark_in_use() const;

  PoolFile(std::filesystem::path path, FileDescriptor descriptor,
           const std::optional<DaxDevice>& device, const Geometry& geometry);

  std::filesystem::path path_;
  FileDescriptor descriptor_;
  std::optional<DaxDevice> device_;
  Geometry geometry_;
};

}  // namespace rackpool
