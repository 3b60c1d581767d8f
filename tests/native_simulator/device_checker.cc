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
  const std::uint64_t first = layout_.get_position(geometry_.get_segment_offset(SegmentId{0}));
  if (position < first) return;
  const std::uint64_t segment_bytes = geometry_.get_segment_bytes();
  const auto permission = Permission::decode(
      get_word(geometry_.get_permission_offset(SegmentId((position - first) / segment_bytes))));
  if (position % segment_bytes < permission.get_read_only_bytes(writer, segment_bytes)) {
    recorder_.report_violation("fault_box", "a store of ", format_incarnation(writer),
                               " landed outside its unsealed tails, at ", format_hex(position));
  }
}

void DeviceChecker::check_slot_word(const WriterSlot& slot, PoolOffset offset,
                                    std::uint64_t value) const {
  const std::string writer = format_incarnation(slot.incarnation);
  if (get_port(get_node_id(slot.incarnation)).has_revoked(slot.incarnation)) {
    recorder_.report_violation("fencing", "an atomic of ", writer, " landed after its revocation");
  }
  if (offset == slot.pointer) {
    for (std::uint64_t position = 0; position < kLineBytes && !has_wild_stores_;
         position += kWordBytes) {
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
