// The threads of a store's background work, which is kept off the start path.
//
// The disk has its own thread: an fsync can take many seconds, and after about 2 s without a step
// of the protector, a running container's image ranks below the images of finished containers.
#pragma once

#include <thread>

#include "services/image/garbage_collector.h"
#include "services/image/image_list_publisher.h"
#include "services/image/protector.h"
#include "services/image/pull/outage_grants.h"

namespace rackpool::image {

class Maintenance {
 public:
  Maintenance(Context& context, Refetcher& refetcher, FillTable& fills, OpenChainTable& chains,
              ImageListPublisher& publisher, GarbageCollector& collector, OutageGrants& grants)
      : context_(context),
        refetcher_(refetcher),
        fills_(fills),
        chains_(chains),
        publisher_(publisher),
        collector_(collector),
        grants_(grants) {}
  ~Maintenance() { context_.stop_source.request_stop(); }

  [[nodiscard]] Status start();
  // Thread-safe.
  [[nodiscard]] std::uint64_t get_protected_bytes() const {
    return protector_.get_protected_bytes();
  }

 private:
  [[nodiscard]] Status start_steps(std::jthread& thread, void (Maintenance::*run_step)());
  void run_pool_step();
  void run_disk_step();
  void update_protector();

  Context& context_;
  Refetcher& refetcher_;
  FillTable& fills_;
  OpenChainTable& chains_;
  ImageListPublisher& publisher_;
  GarbageCollector& collector_;
  OutageGrants& grants_;
  Protector protector_{context_};
  // The change count of `chains_`, and whether each was idle, when the protector last received
  // them.
  std::pair<std::uint64_t, std::vector<bool>> protector_state_;
  // The sum of Context::confirmed_index_count and Context::pin_change_count at that time.
  std::uint64_t protector_event_count_ = 0;
  std::size_t steps_since_update_ = 0;
  // The number of loads and record changes at the last malloc_trim.
  std::uint64_t trimmed_change_count_ = 0;
  std::uint64_t disk_step_count_ = 0;
  std::uint64_t sync_failure_count_ = 0;
  std::jthread pool_thread_;
  std::jthread disk_thread_;
};

}  // namespace rackpool::image
