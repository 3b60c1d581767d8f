// Finds and pauses the process that makes a node's changes to a mapped pool.
#pragma once

#include <csignal>
#include <fstream>
#include <thread>

#include "core/base/errors.h"
#include "core/fabric/pool_file/pool_file.h"

namespace rackpool {

// With WriteMode::direct, that is the node's own process.
inline pid_t read_writer_process_id(const std::filesystem::path& pool_path, std::uint32_t node_id) {
  const PoolFile file = PoolFile::open(pool_path).value();
  pid_t process_id = 0;
  const Status status = file.read_bytes(
      PoolFileLayout(file.get_geometry()).thread_tables + node_id * sizeof(ThreadTable),
      std::as_writable_bytes(std::span(&process_id, 1)));
  RACKPOOL_ASSERT(status && process_id > 0);
  return process_id;
}

// Returns once all threads of the process, which need not be a child, have stopped.
inline void pause_all_threads(pid_t process_id) {
  kill(process_id, SIGSTOP);
  for (const auto& task :
       std::filesystem::directory_iterator(concatenate("/proc/", process_id, "/task"))) {
    for (std::string line; std::getline(std::ifstream(task.path() / "stat"), line) &&
                           line.find(") T ") == std::string::npos;) {
      std::this_thread::sleep_for(std::chrono::microseconds(50));
    }
  }
}

}  // namespace rackpool
