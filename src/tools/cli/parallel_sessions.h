// The commands that touch every key join the rack as an application, so that they neither occupy a
// node process nor pass values through its socket.
#pragma once

#include <functional>
#include <stop_token>

#include "rackpool/node.h"

namespace rackpool::cli {

// One of the threads of `run_parallel_sessions`.
struct SessionThread {
  // Visits this thread's part of the values that `options` selects, until `visit` fails.
  [[nodiscard]] Status scan_part(ScanOptions options,
                                 const std::function<Status(const ScanEntry&)>& visit);

  Session session;
  std::uint32_t thread_index;
  std::uint32_t thread_count;
  // Requested when another thread has failed.
  std::stop_token stop_token;
};

// Runs `work` on several threads, and returns the first error. `corrupt` comes only from
// `work`, stops no other thread, and is returned only if none has another error.
[[nodiscard]] Status run_parallel_sessions(Node& node,
                                           const std::function<Status(SessionThread&)>& work);

}  // namespace rackpool::cli
