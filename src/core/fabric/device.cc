#include "core/fabric/device.h"

#include <algorithm>

#include "core/base/errors.h"
#include "core/fabric/line_copy.h"
#include "core/fabric/memory_model.h"
#include "core/fabric/size_words.h"

namespace rackpool {

Device::Device(std::byte* memory, const Geometry& geometry)
    : memory_(memory),
      control_begin_(geometry.get_control_offset()),
      control_end_(control_begin_ + geometry.control_bytes),
      segments_begin_(geometry.get_segment_offset(SegmentId{0})),
      end_(to_integer(geometry.get_end_offset())),
      geometry_(geometry) {}

PoolOffset Device::load_end_offset() const {
  if (geometry_.size_words != PoolOffset{}) {
    const PoolOffset offset = get_size_word_offset(geometry_, SizeWord::segment_count);
    MemoryModel(geometry_).invalidate_range(get_address(offset), kWordBytes);
    if (const auto count = decode_segment_count(geometry_, get_word(offset).load()))
      end_.raise_to(to_integer(geometry_.get_segment_offset(SegmentId{*count})));
  }
  return PoolOffset{end_.get_value()};
}

tl::unexpected<Error> make_port_conflict_error(NodeId node_id) {
  return make_error(ErrorCode::conflict,
                    concatenate("node id ", to_integer(node_id), " is already attached"));
}

Status Device::check_node_id(NodeId node_id) const {
  if (to_integer(node_id) < geometry_.port_count) return {};
  return make_error(ErrorCode::invalid_argument,
                    concatenate("node id ", to_integer(node_id), " is out of range: the pool has ",
                                geometry_.port_count, " ports"));
}

Result<Incarnation> compute_next_incarnation(NodeId node_id, const PortWord& port) {
  const std::uint64_t count = to_integer(port.incarnation) / kMaxNodeCount + 1;
  const std::uint64_t next = count * kMaxNodeCount + to_integer(node_id);
  if (next > kIncarnationMask) {
    return make_error(ErrorCode::full,
                      concatenate("node ", to_integer(node_id), " has used all its incarnations"));
  }
  return Incarnation{next};
}

Result<Incarnation> Device::get_next_incarnation(NodeId node_id) const {
  RACKPOOL_TRY(check_node_id(node_id));
  return compute_next_incarnation(node_id, load_port(node_id));
}

std::uint64_t Device::load_word(Incarnation issuer, PoolOffset offset) const {
  if (!is_word(offset) || !is_attached(issuer)) return kAllOnes;
  const std::uint64_t value = get_word(offset).load();
  return is_attached(issuer) ? value : kAllOnes;
}

void Device::read_lines(Incarnation issuer, const LineRead& read) const {
  if (is_line_range(read.offset, read.bytes.size()) && is_attached(issuer)) {
    copy_lines(get_address(read.offset), read.bytes.data(), read.bytes.size());
    order_loads();  // The copy, then the port word.
    if (is_attached(issuer)) return;
  }
  std::ranges::fill(read.bytes, std::byte{0xff});
}

}  // namespace rackpool
