#include "services/image/fill/fetch_control.h"

#include "core/base/parallel.h"
#include "core/base/units.h"
#include "core/base/waiting.h"
#include "services/image/storage/pool_access.h"

namespace rackpool::image {

Status run_with_stall_timeout(Duration timeout, const FetchControl& control,
                              const ControlledFetch& fetch) {
  CombinedStopSource stop_source(control.stop_token, {});
  std::atomic<bool> has_progress{false};
  std::jthread watchdog;
  RACKPOOL_TRY(start_thread(watchdog, [&](const std::stop_token& stop_token) {
    do {
      sleep_unless_stopped(timeout, stop_token);
    } while (!stop_token.stop_requested() && has_progress.exchange(false));
    stop_source.request_stop();
  }));
  const auto report_progress = [&] {
    has_progress = true;
    control.report_progress();
  };
  Status status = fetch({report_progress, stop_source.get_token()});
  if (status || control.stop_token.stop_requested() || !stop_source.get_token().stop_requested())
    return status;
  return make_error(ErrorCode::io_error,
                    "the registry sent nothing for " + format_duration(timeout));
}

}  // namespace rackpool::image
