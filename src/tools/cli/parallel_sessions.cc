#include "tools/cli/parallel_sessions.h"

#include <mutex>
#include <thread>
#include <vector>

#include "core/base/cores.h"
#include "core/base/errors.h"

namespace rackpool::cli {
namespace {

// `corrupt` would say that the thread has finished its part.
Error convert_to_abort(Error error) {
  if (error.code != ErrorCode::corrupt) return error;
  return {ErrorCode::unavailable, "the command was aborted: " + error.describe()};
}

}  // namespace

Status SessionThread::scan_part(ScanOptions options,
                                const std::function<Status(const ScanEntry&)>& visit) {
  options.part_index = thread_index;
  options.part_count = thread_count;
  Status status;
  const Status scan_status = session.scan(options, [&](const ScanEntry& entry) {
    status = visit(entry);
    return status && !stop_token.stop_requested();
  });
  return status ? scan_status : status;
}

Status run_parallel_sessions(Node& node, const std::function<Status(SessionThread&)>& work) {
  // The machine also serves the rack's load.
  constexpr std::uint32_t kMaxThreadCount = 8;
  const std::uint32_t thread_count = std::min(get_core_count(), kMaxThreadCount);
  std::stop_source stop_source;
  Status first_error;
  Status damage_error;
  std::once_flag damage_flag;
  std::vector<std::jthread> threads;
  threads.reserve(thread_count);
  for (std::uint32_t index = 0; index < thread_count; ++index) {
    threads.emplace_back([&, index] {
      Status status =
          node.open_session().map_error(convert_to_abort).and_then([&](Session session) {
            SessionThread thread{std::move(session), index, thread_count, stop_source.get_token()};
            return work(thread);
          });
      if (has_error(status, ErrorCode::corrupt)) {
        std::call_once(damage_flag, [&] { damage_error = status; });
      } else if (!status && stop_source.request_stop()) {
        first_error = std::move(status);
      }
    });
  }
  threads.clear();
  return first_error ? damage_error : first_error;
}

}  // namespace rackpool::cli
