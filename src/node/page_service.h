// What a node needs from the page cache, which is the layer below and implements it.
#pragma once

#include <memory>

#include "fabric/geometry.h"
#include "recovery/reclaimer.h"

namespace rackpool {

struct Member;

// One incarnation's part in eviction. Thread-safe unless stated.
class PageService {
 public:
  virtual ~PageService() = default;

  // This node has claimed `segment` for pages and has not stored into it yet.
  virtual void initialize_segment(SegmentId segment) = 0;
  // Marks the rack's coldest page segments for eviction if few segments are free.
  // `is_waiting`: the caller found none.
  virtual void request_eviction(bool is_waiting) = 0;
  // Evicts this node's marked segments, and returns whether it should be called again on the next
  // tick. Reclaimer's thread only.
  virtual bool evict_marked_segments(Reclaimer& reclaimer) = 0;
  // Waits for any threads of the service. The port is detached.
  virtual void stop() {}
};

[[nodiscard]] std::unique_ptr<PageService> make_page_service(Member& member);

}  // namespace rackpool
