#pragma once

#include "simulator/engine/incoherent_memory.h"

namespace rackpool::simulation {

inline constexpr std::size_t kHostCount = 3;

struct HostedProcess {
  using Body = std::function<void(const std::shared_ptr<native::Host>&)>;

  std::size_t host_index = 0;
  const Task* main_task = nullptr;

  [[nodiscard]] bool is_running() const {
    return main_task != nullptr && !main_task->is_finished && !main_task->process->is_crashed;
  }
};

}  // namespace rackpool::simulation
