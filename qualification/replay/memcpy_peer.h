#pragma once

#include <vector>

#include "core/base/file_descriptor.h"
#include "qualification/replay/workload.h"

namespace rackpool::replay {

// The peer of the page cache: every byte that the workload reads, in coherent shared memory.
class MemcpyPeer {
 public:
  // Returns the size of the file that the peer needs.
  [[nodiscard]] static std::uint64_t get_required_bytes(const Workload& workload);

  // Overwrites `file`, an open file in memory of at least get_required_bytes.
  MemcpyPeer(const Workload& workload, const FileDescriptor& file);
  MemcpyPeer(const MemcpyPeer&) = delete;
  MemcpyPeer& operator=(const MemcpyPeer&) = delete;
  ~MemcpyPeer();

  // The range must lie inside one of the workload's reads.
  void copy_bytes(std::uint32_t layer_index, std::uint64_t offset, MutableBytes output) const;

 private:
  std::vector<Extent> extents_;
  // The first byte of each extent.
  std::vector<std::byte*> addresses_;
  MutableBytes mapping_;
};

}  // namespace rackpool::replay
