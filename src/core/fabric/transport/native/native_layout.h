// The positions of a native pool's host table; see host_table.h.
#pragma once

#include "core/fabric/link_faults.h"
#include "core/fabric/transport/ring/messages.h"

namespace rackpool::native {

// Byte offsets in the file.
struct NativeLayout : ring::RingLayout {
  static constexpr std::uint64_t kMaxHostCount = 2048;
  static constexpr std::uint64_t kHostRecordBytes = 256;
  static_assert(kPageBytes + 2 * kMaxNodeCount * kWordBytes + kMaxHostCount * kHostRecordBytes <=
                sizeof(LineQueues));
  static_assert(kPageBytes + kMaxHostCount * kWordBytes <= kSharedRequestBytes);

  using RingLayout::RingLayout;

  [[nodiscard]] std::uint64_t get_host_record(std::size_t index) const {
    return departures + kMaxNodeCount * kWordBytes + index * kHostRecordBytes;
  }

  // The position and size of each ring in the request area of `node_id`.
  [[nodiscard]] std::array<std::pair<std::uint64_t, std::uint64_t>, 3> list_request_ranges(
      NodeId node_id) const {
    return {
        {{get_request({node_id, ring::RingKind::lease}, 0), ring::kLeaseRingLineCount * kLineBytes},
         {get_request({node_id, ring::RingKind::data}, 0), ring::kDataRingLineCount * kLineBytes},
         {get_payload_ring(node_id), ring::kPayloadRingBytes}}};
  }

  std::uint64_t standby_heartbeat = sleep_word + kLineBytes;
  // A native pool has no doorbells.
  std::uint64_t heartbeats = doorbells;
  // See device_alias.h.
  std::uint64_t spare_page = line_queues;
  // A word of the log's first line: the PoolOffset of the time line, or zero.
  std::uint64_t time_line_offset = log + kWordBytes;
  // The next word: a hash of the kernel's boot id of the latest pool process, or zero.
  std::uint64_t server_boot = time_line_offset + kWordBytes;
  std::uint64_t node_hosts = spare_page + kPageBytes;
  std::uint64_t departures = node_hosts + kMaxNodeCount * kWordBytes;
};

}  // namespace rackpool::native
