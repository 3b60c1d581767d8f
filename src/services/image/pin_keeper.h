// Keeps the images that this node has pinned in the pool (journal/decisions/pinned-images.md).
//
// A pin is a lease of Owner::pin. The keeper holds the chain of each open, so that the Protector
// retains its pages, and reloads the pages that the Protector reports as lost.
#pragma once

#include <thread>

#include "services/image/pull/outage_grants.h"
#include "services/image/store.h"

namespace rackpool::image {

// Thread-safe. It has no thread until the node has a pin.
class PinKeeper {
 public:
  PinKeeper(Context& context, OutageGrants& grants) : context_(context), grants_(grants) {}
  ~PinKeeper() { context_.stop_source.request_stop(); }

  // Resumes the pins of an earlier process. It precedes the other calls.
  [[nodiscard]] Status start(Store& store);
  // As Store::pin_image.
  [[nodiscard]] Status pin_image(std::string_view tenant, const Image& image);

 private:
  struct KeptImage {
    std::optional<Chain> chain;
    // Context::lost_pin_count before the last complete reload. Nullopt before the first.
    std::optional<std::uint64_t> lost_pin_count;
    TimePoint retry_time;
    Duration retry_delay{};
  };

  // The caller holds `mutex_`.
  [[nodiscard]] Status start_keeping();
  void run_step();
  [[nodiscard]] Status reload_image(const ImageRecord& record, KeptImage& image);

  Context& context_;
  OutageGrants& grants_;
  Store* store_ = nullptr;
  // Orders the changes of pins, and guards `thread_`.
  std::mutex mutex_;
  // By tenant and chain id. Only the thread uses it.
  std::map<std::pair<std::string, Digest>, KeptImage> images_;
  std::jthread thread_;
};

}  // namespace rackpool::image
