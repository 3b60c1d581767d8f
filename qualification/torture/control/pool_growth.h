// Grows the run's own pool beside the load and the faults.
#pragma once

#include <thread>

#include "rackpool/pool.h"

namespace rackpool::torture {

[[nodiscard]] Status grow_node_ids(const PoolLocation& location, std::uint32_t node_count);

// Doubles the pool and multiplies its index by 5, in steps. It cuts off its own node during some of
// them, which it then repeats.
class PoolGrowth {
 public:
  // The steps are spread over `duration`. With `keeps_size`, only the index grows.
  PoolGrowth(PoolLocation location, const PoolOptions& initial, Duration duration, bool keeps_size);

  // Returns once every step is complete.
  [[nodiscard]] Status wait_for_completion();

 private:
  Status status_;
  std::jthread thread_;
};

}  // namespace rackpool::torture
