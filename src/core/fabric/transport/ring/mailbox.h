// A port's rings to one executor. A link to several executors has one mailbox for each.
#pragma once

#include "core/fabric/transport/ring/request_ring.h"

namespace rackpool::ring {

// Thread-safe. A call returns false if its request is invalid or its response did not come. The
// request may or may not have taken effect, and the caller must detach its link.
class Mailbox {
 public:
  // `device` is the pool's address space in `options.file_memory`.
  Mailbox(const Device& device, RingOptions options);

  [[nodiscard]] bool execute_request(const Request& request);
  [[nodiscard]] bool revoke_incarnations(std::span<const Incarnation> incarnations);
  [[nodiscard]] bool detach_incarnation(Incarnation incarnation);

  static inline constinit thread_local std::uint64_t thread_round_trip_count = 0;

 private:
  [[nodiscard]] bool is_valid_request(const Request& request) const;
  [[nodiscard]] static bool execute_in_ring(RequestRing& ring, const Request& request);

  const Device& device_;
  RingOptions options_;
  RequestRing lease_ring_{options_, RingKind::lease};
  RequestRing data_ring_{options_, RingKind::data};
};

// Stores `request` once, with a new nonce. The shared requests of `file_memory` are writable.
void post_host_request(std::byte* file_memory, const RingLayout& layout, const MemoryModel& model,
                       Runtime& runtime, HostRequest request);

}  // namespace rackpool::ring
