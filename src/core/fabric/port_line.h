// The line of a port word, which also holds the port's other state. Only the executor writes it.
#pragma once

#include "core/fabric/geometry.h"

namespace rackpool {

// Hashes that identify whose caches and file locks a process shares.
struct HostId {
  // The same for all boots of one machine.
  std::uint64_t machine = 0;
  std::uint64_t boot = 0;
  // The inode through which the process opened the pool.
  std::uint64_t inode = 0;

  // Whether a process of `other` is gone if this host does not see its file lock, and has no dirty
  // line that this host cannot flush.
  [[nodiscard]] bool can_confirm(const HostId& other) const {
    return boot == other.boot ? inode == other.inode : machine == other.machine;
  }
  // Identifies the host in the pin table. Never zero.
  [[nodiscard]] std::uint64_t get_pin_token() const { return machine | 1; }
  friend bool operator==(const HostId&, const HostId&) = default;
};

struct PortLine {
  std::uint64_t word;
  // Tells this pool's incarnations from those of a pool that was in the same memory before.
  std::uint64_t pool_id;
  // A FaultState's word.
  std::uint64_t faults;
  // The host of the port's latest incarnation. A `file` pool has one host, and keeps the node's
  // process id in `host.machine` instead. It is zero over TCP.
  HostId host;
  std::array<std::uint64_t, 2> unused;

  [[nodiscard]] PortWord get_port() const { return PortWord::decode(word); }
  [[nodiscard]] static PoolOffset get_faults_offset(NodeId node_id) {
    return Geometry::get_port_offset(node_id) + offsetof(PortLine, faults);
  }
};
static_assert(sizeof(PortLine) == kLineBytes);

}  // namespace rackpool
