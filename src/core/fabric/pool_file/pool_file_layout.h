// The regions of a pool file.
//
//   header | shared requests | request areas | redo log | line queues | response areas |
//   pool address space | copy of the header
//
// The parts before the address space belong to the transport, so no port can address them. Nodes
// write only the shared requests and the request areas. In a native pool those have 2 MiB pages of
// their own, because a DAX device may have no smaller ones. The address space starts at a multiple
// of 2 MiB, so that huge pages can back it.
#pragma once

#include "core/fabric/geometry.h"
#include "rackpool/result.h"

namespace rackpool {

// The size of the header's page, and of the page of its copy at `PoolFileLayout::trailer`.
inline constexpr std::uint64_t kHeaderPageBytes = 4096;
inline constexpr std::uint64_t kHugePageBytes = std::uint64_t{2} << 20;

// Byte offsets in the file. transport/ring/messages.h describes the contents of the areas.
struct PoolFileLayout {
  static constexpr std::uint64_t kSharedRequestBytes = 20 << 10;
  static constexpr std::uint64_t kLogBytes = 128 << 10;
  // Each port has one area of each kind.
  static constexpr std::uint64_t kRequestAreaBytes = 76 << 10;
  static constexpr std::uint64_t kResponseAreaBytes = 12 << 10;

  explicit PoolFileLayout(const Geometry& geometry);

  [[nodiscard]] std::uint64_t get_position(PoolOffset offset) const {
    return address_space + to_integer(offset);
  }

  std::uint64_t shared_requests;
  std::uint64_t request_areas;
  std::uint64_t log;
  // A native pool has no latency profile, and keeps its host table here.
  std::uint64_t line_queues;
  std::uint64_t response_areas;
  std::uint64_t address_space;
  std::uint64_t trailer;
  std::uint64_t file_bytes;
};

// Fails with `invalid_argument` unless every offset of `geometry` can be computed and addressed.
[[nodiscard]] Status validate_geometry(const Geometry& geometry);

}  // namespace rackpool
