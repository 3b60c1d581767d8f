// Keeps the images that this node has pinned in the pool (journal/decisions/pinned-images.md).
//
// A pin is a lease of Owner::pin. The keeper holds the chain of each open, so that the Protector
// retains its pages, and reloads the pages that the Protector reports as lost. Reloads have a
// thread of their own, because one can wait minutes for a registry.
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
  // A tenant and a chain id.
  using ChainKey = std::pair<std::string, Digest>;

  struct ReloadState {
    // Context::lost_pin_count before the last complete reload. Nullopt before the first.
    std::optional<std::uint64_t> lost_pin_count;
    TimePoint retry_time;
    Duration retry_delay{};
  };

  // The callers of these two hold `mutex_`.
  [[nodiscard]] Status start_threads();
  [[nodiscard]] Status add_pin(std::string_view tenant, const Image& image);
  // The steps of the two threads.
  void hold_chains();
  void reload_chains();

  Context& context_;
  OutageGrants& grants_;
  Store* store_ = nullptr;
  // Only `reload_thread_` uses it.
  std::map<ChainKey, ReloadState> reload_states_;
  // Orders the additions of pins, and guards the members below.
  std::mutex mutex_;
  std::map<ChainKey, Chain> chains_;
  std::jthread hold_thread_;
  std::jthread reload_thread_;
};

}  // namespace rackpool::image
