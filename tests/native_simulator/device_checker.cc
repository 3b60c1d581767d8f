#include "native_simulator/device_checker.h"

#include "simulator/engine/simulated_pool.h"

namespace rackpool::simulation {

WriterSlot* DeviceChecker::allocate_slot(Incarnation incarnation) {
  if (slots_.size() == kMaxSlotCount) return nullptr;
  return &slots_.emplace_back(WriterSlot{incarnation, geometry_.get_control_offset() + kLineBytes +
                                                          slots_.size() * WriterSlot::kBytes});
}

void DeviceChecker::check_landing(Incarnation writer, std::uint64_t position,
                                  std::uint64_t value) const {
  if (writer != Incarnation::none) return check_node_store(writer, position);
  const std::uint64_t control = layout_.get_position(geometry_.get_control_offset());
  if (position < control) return;
  const PoolOffset offset{position - layout_.address_space};
  if (offset >= geometry_.get_segment_offset(SegmentId{0})) return check_line_word(offset);
  if (position > control) {
    return check_slot_word(slots_.at((position - control - kLineBytes) / WriterSlot::kBytes),
                           offset, value);
  }
  if (value < get_word(offset))
    recorder_.report_violation("ordering", "the shared counter decreased");
}

void DeviceChecker::check_node_store(Incarnation writer, std::uint64_t position) const {
  const PortWord port = get_port(get_node_id(writer));
  if (port.has_revoked(writer)) RACKPOOL_COUNT_CASE("native.store_landed_after_revocation");
  if (port.allows_takeover({writer, /*is_writable=*/true})) {
    recorder_.report_violation("quarantine", "a store of ", format_incarnation(writer),
                               " landed after its quarantine, at ", format_hex(position));
  }
}

void DeviceChecker::check_line_word(PoolOffset offset) const {
  const std::uint64_t segment_bytes = geometry_.get_segment_bytes();
  const auto segment =
      static_cast<SegmentId>((offset - geometry_.get_segment_offset(SegmentId{0})) / segment_bytes);
  const auto permission = Permission::decode(get_word(geometry_.get_permission_offset(segment)));
  if (to_integer(offset) % segment_bytes <
      permission.get_read_only_bytes(permission.owner, segment_bytes)) {
    recorder_.report_violation("fault_box", "a line landed outside every unsealed tail, at ",
                               format_hex(to_integer(offset)));
  }
  if (get_port(get_node_id(permission.owner)).has_revoked(permission.owner)) {
    recorder_.report_violation("fencing", "a line of ", format_incarnation(permission.owner),
                               " landed after its revocation");
  }
}

void DeviceChecker::check_slot_word(const WriterSlot& slot, PoolOffset offset,
                                    std::uint64_t value) const {
  const std::string writer = format_incarnation(slot.incarnation);
  if (get_port(get_node_id(slot.incarnation)).has_revoked(slot.incarnation)) {
    recorder_.report_violation("fencing", "an atomic of ", writer, " landed after its revocation");
  }
  if (offset == slot.pointer) {
    for (std::uint64_t position = 0; position < kLineBytes; position += kWordBytes) {
      if (get_word(PoolOffset{value} + position) == slot.published_word) continue;
      recorder_.report_violation("ordering", writer, " published a line before it had landed");
    }
  } else if (value > slot.issued_count) {
    recorder_.report_violation("exactly_once", "an increment of ", writer, " was repeated");
  } else if (value < get_word(offset) ||
             (offset == slot.second_counter && value > get_word(slot.first_counter))) {
    recorder_.report_violation("ordering", "the increments of ", writer, " landed out of order");
  }
}

}  // namespace rackpool::simulation
