// The pages that hosts have mapped. A mapping outlives its node's incarnation and process.
#pragma once

#include <algorithm>
#include <set>

#include "core/layout/layout.h"
#include "simulator/engine/simulated_pool.h"

namespace rackpool::simulation {

class PinChecker {
 public:
  struct Mapping {
    std::uint64_t host_token;
    std::uint64_t offset;
    std::vector<std::byte> bytes;
  };

  PinChecker(const SimulatedPool& pool, Recorder& recorder, const Layout& layout)
      : pool_(pool), recorder_(recorder), layout_(layout) {}

  void check_bytes() const {
    for (const Mapping& mapping : mappings) {
      const PoolOffset offset{mapping.offset};
      const Device& device = pool_.get_device();
      const PoolOffset word =
          layout_.geometry.get_permission_offset(layout_.get_segment_id(offset));
      const std::uint64_t position = mapping.offset % layout_.geometry.get_segment_bytes();
      if (Permission::decode(device.get_word(word).load()).sealed_bytes <
          position + mapping.bytes.size())
        recorder_.report_violation("pins", "the mapped page at ", format_hex(mapping.offset),
                                   " is unsealed or retired");
      if (!std::equal(mapping.bytes.begin(), mapping.bytes.end(), device.get_address(offset)))
        recorder_.report_violation("pins", "the mapped page at ", format_hex(mapping.offset),
                                   " has changed");
    }
  }

  std::vector<Mapping> mappings;
  // Stands for each process's mutex around pinning and releasing.
  std::set<const Process*> busy_processes;

 private:
  const SimulatedPool& pool_;
  Recorder& recorder_;
  const Layout& layout_;
};

}  // namespace rackpool::simulation
