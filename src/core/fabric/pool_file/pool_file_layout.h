// The regions of a pool file.
//
//   header | fault states | line queues | thread tables | pool address space | copy of the header
//
// The parts before the address space stand for state of the switch, so no port can address them.
// The address space starts at a multiple of 2 MiB, so that huge pages can back it.
#pragma once

#include <array>
#include <atomic>

#include "core/fabric/geometry.h"
#include "rackpool/result.h"

namespace rackpool {

// The size of the header's page, and of the page of its copy at `PoolFileLayout::trailer`.
inline constexpr std::uint64_t kHeaderPageBytes = 4096;
inline constexpr std::uint64_t kHugePageBytes = std::uint64_t{2} << 20;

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

}  // namespace rackpool
