// The parts of SimulatedPool that stand for hosts on a native device, which checks no line store.
#include <cstring>

#include "simulator/engine/access_change.h"
#include "simulator/engine/simulated_link.h"

namespace rackpool::simulation {

bool SimulatedPool::is_mapped_writable(Incarnation issuer, PoolOffset offset) const {
  const HostState& host = hosts_[to_integer(get_node_id(issuer))];
  const std::uint64_t segment_bytes = get_geometry().get_segment_bytes();
  const auto tail = host.writable_tails.find(to_integer(offset) / segment_bytes);
  return host.incarnation == issuer && tail != host.writable_tails.end() && offset >= tail->second;
}

void SimulatedPool::change_page_tables(Incarnation issuer, const WordOperation& operation) {
  const AccessChange change(get_geometry(), issuer, operation);
  HostState& host = hosts_[to_integer(get_node_id(issuer))];
  const std::uint64_t segment_bytes = get_geometry().get_segment_bytes();
  if (change.gained.size != 0) {
    host.writable_tails[to_integer(change.gained.offset) / segment_bytes] = change.gained.offset;
  } else if (change.lost.size != 0) {
    flush_late_lines(host, change.lost);
    host.writable_tails[to_integer(change.lost.offset) / segment_bytes] =
        change.lost.offset + change.lost.size;
  }
}

void SimulatedPool::store_native_line(Incarnation issuer, PoolOffset offset, Bytes line) {
  flush_late_lines(hosts_[to_integer(get_node_id(issuer))], {offset, kLineBytes});
  if (is_store_wild() && random_.draw_percent(50)) return add_late_line(issuer, {offset, line});
  if (device_.load_port(get_node_id(issuer)).has_revoked(issuer)) {
    RACKPOOL_COUNT_CASE("fabric.line_landed_after_revocation");
  }
  land_line(issuer, offset, line);
}

void SimulatedPool::land_line(Incarnation issuer, PoolOffset offset, Bytes line) {
  if (std::memcmp(device_.get_address(offset), line.data(), line.size()) == 0) return;
  std::memcpy(device_.get_address(offset), line.data(), line.size());
  notify_line_change(issuer, offset, line);
}

void SimulatedPool::add_late_line(Incarnation issuer, const LineWrite& write) {
  if (!is_mapped_writable(issuer, write.offset)) return;
  HostState& host = hosts_[to_integer(get_node_id(issuer))];
  host.late_lines[write.offset] = {{write.bytes.begin(), write.bytes.end()}, is_store_wild()};
  run_on_host_later(
      [this, &host, offset = write.offset] { flush_late_lines(host, {offset, kLineBytes}); });
}

void SimulatedPool::flush_late_lines(HostState& host, PoolRange range) {
  auto line = host.late_lines.lower_bound(range.offset);
  for (; line != host.late_lines.end() && line->first - range.offset < range.size;
       line = host.late_lines.erase(line)) {
    if (device_.load_port(get_node_id(host.incarnation)).has_revoked(host.incarnation)) {
      RACKPOOL_COUNT_CASE("fabric.line_landed_after_revocation");
    }
    is_landing_line_wild_ = line->second.is_wild;
    land_line(host.incarnation, line->first, line->second.bytes);
    is_landing_line_wild_.reset();
  }
}

void SimulatedPool::run_on_host_later(std::function<void()> action) {
  const Duration delay =
      random_.draw_logarithmic(options_.max_host_delay / 256, options_.max_host_delay);
  scheduler_.start_task(host_process_, "host", [this, delay, action = std::move(action)] {
    scheduler_.sleep_for(delay);
    action();
  });
}

void SimulatedPool::begin_quarantine(Incarnation incarnation) {
  const NodeId node_id = get_node_id(incarnation);
  device_.get_word(Geometry::get_port_offset(node_id))
      .store(PortWord{incarnation, PortState::revoked, /*is_quarantined=*/true}.encode());
  if (const SimulatedLink* link = ports_[to_integer(node_id)].link) {
    for (const LineWrite& write : link->list_dirty_lines()) add_late_line(incarnation, write);
  }
  confirm_when_unmapped(incarnation);
}

void SimulatedPool::confirm_when_unmapped(Incarnation incarnation) {
  run_on_host_later([this, incarnation] {
    const SimulatedLink* link = ports_[to_integer(get_node_id(incarnation))].link;
    const bool is_mapped =
        link != nullptr && link->get_incarnation() == incarnation && link->can_load();
    is_mapped ? confirm_when_unmapped(incarnation) : end_quarantine(incarnation);
  });
}

void SimulatedPool::end_quarantine(Incarnation incarnation) {
  const NodeId node_id = get_node_id(incarnation);
  HostState& host = hosts_[to_integer(node_id)];
  if (host.incarnation != incarnation || !device_.load_port(node_id).is_quarantined) return;
  flush_late_lines(host, {PoolOffset{0}, kAllOnes});
  host = {};
  RACKPOOL_TRACE(recorder_, "port: ", format_incarnation(incarnation), " leaves its quarantine");
  device_.get_word(Geometry::get_port_offset(node_id))
      .store(PortWord{incarnation, PortState::revoked}.encode());
}

}  // namespace rackpool::simulation
