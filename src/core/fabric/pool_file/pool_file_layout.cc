#include "core/fabric/pool_file/pool_file_layout.h"

#include "core/base/errors.h"
#include "core/fabric/link.h"
#include "core/fabric/link_faults.h"

namespace rackpool {
namespace {

// The largest pages that may map the pool.
std::uint64_t get_page_bytes(const Geometry& geometry) {
  return geometry.is_native != 0 ? kHugePageBytes : kHeaderPageBytes;
}

}  // namespace

PoolFileLayout::PoolFileLayout(const Geometry& geometry)
    : shared_requests(get_page_bytes(geometry)),
      request_areas(shared_requests + kSharedRequestBytes),
      log(round_up(request_areas + geometry.port_count * kRequestAreaBytes,
                   get_page_bytes(geometry))),
      line_queues(log + kLogBytes),
      response_areas(round_up(line_queues + sizeof(LineQueues), kHeaderPageBytes)),
      address_space(
          round_up(response_areas + geometry.port_count * kResponseAreaBytes, kHugePageBytes)),
      trailer(address_space + round_up(to_integer(geometry.get_end_offset()), kHeaderPageBytes)),
      // A DAX device is mapped in whole huge pages.
      file_bytes(
          round_up(trailer + kHeaderPageBytes, geometry.is_native != 0 ? kHugePageBytes : 1)) {}

Status validate_geometry(const Geometry& geometry) {
  // The last 4 KiB frame has no cache tag.
  constexpr std::uint64_t kMaxBytes = (std::uint64_t{1} << kOffsetBits) - 2 * kHeaderPageBytes;
  const bool is_valid =
      geometry.pool_id != 0 && geometry.port_count >= 1 && geometry.port_count <= kMaxNodeCount &&
      geometry.segment_shift >= 6 && geometry.segment_shift <= 31 && geometry.segment_count >= 1 &&
      geometry.segment_count < std::uint64_t{1} << 32 && geometry.control_bytes < kMaxBytes &&
      geometry.spare_segment_count < (std::uint64_t{1} << 32) - geometry.segment_count &&
      to_integer(geometry.get_capacity_end_offset()) <= kMaxBytes &&
      to_integer(geometry.size_words) % kLineBytes == 0 &&
      geometry.size_words < geometry.get_control_offset() + geometry.control_bytes;
  if (is_valid) return {};
  return make_error(
      ErrorCode::invalid_argument,
      concatenate("invalid pool geometry: port_count ", geometry.port_count, " (1 to ",
                  kMaxNodeCount, "), segment_count ", geometry.segment_count, ", segment_shift ",
                  geometry.segment_shift, ", control_bytes ", geometry.control_bytes,
                  " (less than 16 TiB in total)"));
}

}  // namespace rackpool
