// Observing and cancelling the downloads from a start index.
#pragma once

#include <functional>
#include <stop_token>

#include "core/base/runtime.h"
#include "rackpool/result.h"

namespace rackpool::image {

struct FetchControl {
  // Called on any thread, whenever bytes have arrived.
  std::function<void()> report_progress;
  std::stop_token stop_token;
};

using ControlledFetch = std::function<Status(const FetchControl&)>;

// Cancels `fetch` once it has reported no progress for between one and two times `timeout`. The
// registry client retries for minutes, whereas an image can do without its index.
[[nodiscard]] Status run_with_stall_timeout(Duration timeout, const FetchControl& control,
                                            const ControlledFetch& fetch);

}  // namespace rackpool::image
