#include "core/fabric/device.h"

#include <algorithm>

#include "core/base/errors.h"
#include "core/base/simulation.h"
#include "core/fabric/line_copy.h"
#include "core/fabric/sanitizers.h"

namespace rackpool {
namespace {

// Loads from each page that begins in `range`. Linux maps 16 pages of a file on the fault of a
// load, and only one on that of a store.
void map_pages(const volatile std::byte* memory, PoolRange range) {
  constexpr std::uint64_t kPageBytes = 4096;
  [[maybe_unused]] const IgnoredRaceScope ignored_races;
  const std::uint64_t begin = to_integer(range.offset);
  for (std::uint64_t page = round_up(begin, kPageBytes); page < begin + range.size;
       page += kPageBytes) {
    [[maybe_unused]] const std::byte first_byte = memory[page];
  }
}

}  // namespace

Device::Device(const DeviceMemory& memory, const Geometry& geometry)
    : memory_(memory),
      control_begin_(geometry.get_control_offset()),
      control_end_(control_begin_ + geometry.control_bytes),
      segments_begin_(geometry.get_segment_offset(SegmentId{0})),
      end_(geometry.get_end_offset()),
      geometry_(geometry) {}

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

Result<Incarnation> Device::get_next_incarnation(NodeId node_id) const {
  RACKPOOL_TRY(check_node_id(node_id));
  const std::uint64_t count = to_integer(load_port(node_id).incarnation) / kMaxNodeCount + 1;
  const std::uint64_t next = count * kMaxNodeCount + to_integer(node_id);
  if (next > kIncarnationMask) {
    return make_error(ErrorCode::full,
                      concatenate("node ", to_integer(node_id), " has used all its incarnations"));
  }
  return Incarnation{next};
}

Result<Incarnation> Device::attach(NodeId node_id, std::uint64_t first_record_word) const {
  RACKPOOL_ASSIGN(incarnation, get_next_incarnation(node_id));
  if (!load_port(node_id).is_free()) return make_port_conflict_error(node_id);
  const auto store_word = [this](PoolOffset offset, std::uint64_t value) {
    modify_word(offset, [value](auto word) { word.store(value); });
  };
  const PoolOffset record = geometry_.get_record_offset(node_id);
  for (std::uint64_t index = 0; index < kRecordBytes; index += kWordBytes) {
    store_word(record + index, index == 0 ? first_record_word : 0);
  }
  store_word(Geometry::get_port_offset(node_id),
             PortWord{incarnation, PortState::attached}.encode());
  return incarnation;
}

bool Device::has_port(Incarnation incarnation) const {
  return incarnation != Incarnation::none &&
         to_integer(get_node_id(incarnation)) < geometry_.port_count;
}

void Device::advance_port(Incarnation incarnation, PortState earliest, PortState state) const {
  if (!has_port(incarnation)) return;
  modify_word(Geometry::get_port_offset(get_node_id(incarnation)), [&](auto word) {
    for (std::uint64_t current = word.load();;) {
      const PortWord port = PortWord::decode(current);
      if (port.incarnation != incarnation || port.state < earliest || port.state >= state) return;
      if (word.compare_exchange_strong(current, PortWord{incarnation, state}.encode())) return;
    }
  });
}

void Device::detach(Incarnation incarnation) const {
  advance_port(incarnation, PortState::attached, PortState::detached);
}

bool Device::begin_revocation(Incarnation incarnation) const {
  if (!has_port(incarnation)) return false;
  advance_port(incarnation, PortState::attached, PortState::revoking);
  const PortWord port = load_port(get_node_id(incarnation));
  return port.incarnation == incarnation && port.state == PortState::revoking;
}

void Device::finish_revocation(Incarnation incarnation) const {
  advance_port(incarnation, PortState::revoking, PortState::revoked);
}

void Device::raise_port(Incarnation incarnation) const {
  modify_word(Geometry::get_port_offset(get_node_id(incarnation)), [&](auto word) {
    const std::uint64_t revoked = PortWord{incarnation, PortState::revoked}.encode();
    for (std::uint64_t current = word.load();
         PortWord::decode(current).incarnation < incarnation;) {
      if (word.compare_exchange_strong(current, revoked)) return;
    }
  });
}

bool Device::can_change_permission(Incarnation issuer, const WordOperation& operation) const {
  if (!is_permission_change(operation)) return false;
  const Incarnation next = Permission::decode(operation.operand).owner;
  if (next != Incarnation::none && next != issuer) return false;
  const Permission previous = Permission::decode(operation.expected);
  // After a stray store, the word may name an owner that has never existed.
  if (previous.owner == issuer || !has_port(previous.owner)) return true;
  const PortWord port = load_port(get_node_id(previous.owner));
  return previous.owner != port.incarnation || port.allows_takeover(previous);
}

bool Device::is_allowed(Incarnation issuer, const WordOperation& operation) const {
  if (!is_word(operation.offset)) return false;
  if (operation.kind == WordOperation::Kind::load) return true;
  if (issuer == Incarnation::none) return false;
  switch (operation.kind) {
    case WordOperation::Kind::store: {
      if (RACKPOOL_MUTANT(device_allows_any_word_store)) return true;
      const PoolOffset record = geometry_.get_record_offset(get_node_id(issuer));
      return operation.offset >= record && operation.offset - record < kRecordBytes;
    }
    case WordOperation::Kind::fetch_add:
      return is_control_word(operation.offset);
    case WordOperation::Kind::compare_exchange:
      return is_control_word(operation.offset) || can_change_permission(issuer, operation);
    default:
      return false;
  }
}

void Device::execute(Incarnation issuer, WordOperation& operation) const {
  operation.result = kAllOnes;
  if (!is_attached(issuer)) return;
  if (!is_allowed(issuer, operation)) return detach(issuer);
  const std::uint64_t previous = apply_operation(operation);
  if (is_attached(issuer)) operation.result = previous;
}

void Device::read_lines(Incarnation issuer, const LineRead& read) const {
  if (!is_line_range(read.offset, read.bytes.size())) {
    detach(issuer);
  } else if (is_attached(issuer)) {
    copy_lines(get_address(read.offset), read.bytes.data(), read.bytes.size());
    order_loads();  // The copy, then the port word.
    if (is_attached(issuer)) return;
  }
  std::ranges::fill(read.bytes, std::byte{0xff});
}

bool Device::can_write_segment(Incarnation issuer, PoolOffset offset) const {
  if (issuer == Incarnation::none || offset < segments_begin_) return false;
  if (RACKPOOL_MUTANT(device_allows_any_segment_write)) return true;
  const SegmentId segment{
      static_cast<std::uint32_t>((offset - segments_begin_) >> geometry_.segment_shift)};
  const auto permission =
      Permission::decode(get_word(geometry_.get_permission_offset(segment)).load());
  const std::uint64_t segment_bytes = geometry_.get_segment_bytes();
  return (to_integer(offset) & (segment_bytes - 1)) >=
         permission.get_read_only_bytes(issuer, segment_bytes);
}

bool Device::can_write_lines(Incarnation issuer, const LineWrite& write) const {
  if (!is_line_range(write.offset, write.bytes.size())) return false;
  for (PoolOffset offset = write.offset; offset < write.offset + write.bytes.size();
       offset = PoolOffset{(to_integer(offset) | (geometry_.get_segment_bytes() - 1)) + 1}) {
    if (!can_write_segment(issuer, offset)) return false;
  }
  return true;
}

void Device::write_lines(Incarnation issuer, const LineWrite& write) const {
  if (!is_line_range(write.offset, write.bytes.size())) return detach(issuer);
  const std::uint64_t segment_bytes = geometry_.get_segment_bytes();
  for (std::uint64_t done = 0; done < write.bytes.size() && is_attached(issuer);) {
    const PoolOffset offset = write.offset + done;
    if (!can_write_segment(issuer, offset)) return detach(issuer);
    const std::uint64_t size = std::min(write.bytes.size() - done,
                                        segment_bytes - (to_integer(offset) & (segment_bytes - 1)));
    const ProtectionKeyScope scope(memory_.protection_key);
    map_pages(memory_.for_line_stores, {offset, size});
    copy_lines(write.bytes.data() + done, memory_.for_line_stores + to_integer(offset), size);
    done += size;
  }
}

}  // namespace rackpool
