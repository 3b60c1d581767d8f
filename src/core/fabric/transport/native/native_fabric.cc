#include "core/fabric/transport/native/native_fabric.h"

#include "core/base/backoff.h"
#include "core/base/errors.h"
#include "core/fabric/transport/native/native_link.h"
#include "core/fabric/transport/native/server_claim.h"

namespace rackpool::native {
namespace {

using namespace std::chrono_literals;
using ring::HostRequest;

constexpr Duration kRequestTimeout = 2s;
constexpr Duration kObservationTimeout = 500ms;

// Whether `incarnation` of the port is revoked and not quarantined.
bool is_released(const PortWord& port, Incarnation incarnation) {
  return port.allows_takeover({incarnation, /*is_writable=*/true});
}

}  // namespace

NativeFabric::NativeFabric(Role role, std::shared_ptr<Host> host, std::unique_ptr<Mapping> mapping)
    : role_(role),
      host_(std::move(host)),
      mapping_(std::move(mapping)),
      layout_(host_->get_geometry()),
      device_(mapping_->file_memory + layout_.address_space, host_->get_geometry()) {}

Result<std::shared_ptr<NativeFabric>> NativeFabric::open_as(Role role, std::shared_ptr<Host> host) {
  RACKPOOL_ASSIGN(mapping, host->map_pool(Incarnation::none));
  const NativeLayout layout(host->get_geometry());
  if (!mapping->set_writable(layout.shared_requests, NativeLayout::kSharedRequestBytes, true)) {
    return make_system_error("cannot map the pool's request lines");
  }
  return std::shared_ptr<NativeFabric>(new NativeFabric(role, std::move(host), std::move(mapping)));
}

template <typename Line>
std::vector<Line> NativeFabric::load_lines(PoolOffset offset, std::size_t count) const {
  static_assert(sizeof(Line) == kLineBytes);
  std::vector<Line> lines(count);
  if (!RACKPOOL_MUTANT(trust_cached_port_lines))
    invalidate_range(device_.get_address(offset), count * kLineBytes);
  load_cached_lines(device_.get_address(offset), std::as_writable_bytes(std::span(lines)));
  return lines;
}

PortLine NativeFabric::load_port_line(NodeId node_id) const {
  return load_lines<PortLine>(Geometry::get_port_offset(node_id), 1).front();
}

std::vector<PortLine> NativeFabric::load_port_lines() const {
  return load_lines<PortLine>(PoolOffset{0}, get_geometry().port_count);
}

// The pool process writes an incarnation's host before its port word, and an incarnation takes its
// lock before it attaches. So both are read after the port word. If the host is already that of a
// successor, the incarnation is released anyway.
bool NativeFabric::is_unmapped(const PortLine& line) const {
  const Incarnation incarnation = line.get_port().incarnation;
  const HostId host = load_port_line(get_node_id(incarnation)).host;
  if (RACKPOOL_MUTANT(confirm_for_other_host)) return !host_->is_locked(incarnation);
  if (RACKPOOL_MUTANT(confirm_while_mapped)) return host_->get_id().can_confirm(host);
  return host_->get_id().can_confirm(host) && !host_->is_locked(incarnation);
}

// The host's record is read after the host, which was registered before it attached.
bool NativeFabric::is_on_fenced_host(const PortLine& line) const {
  const HostId id = load_port_line(get_node_id(line.get_port().incarnation)).host;
  const std::vector<HostEntry> hosts = host_table_.load_hosts();
  const HostEntry* const host = find_host(hosts, id);
  return host != nullptr && host->is_off();
}

Status NativeFabric::check_pool() const {
  if (load_word(offsetof(PoolHeader, geometry.pool_id)) == get_geometry().pool_id) return {};
  return make_error(ErrorCode::corrupt, "the pool was overwritten or has lost its memory");
}

Result<PortLine> NativeFabric::send_request(
    HostRequest request, Duration timeout,
    const std::function<bool(const PortLine&)>& is_done) const {
  Runtime& runtime = get_runtime();
  const TimePoint deadline = runtime.get_time() + timeout;
  Backoff backoff(runtime, 200us, 20ms);
  request.host = host_->get_id();
  bool is_repetition = false;
  do {
    // A new pool in the same memory uses the same incarnations.
    RACKPOOL_TRY(check_pool());
    // A process that waits for a missing pool process has no other thread that does this.
    if (std::exchange(is_repetition, true)) {
      const std::vector<HostEntry> hosts = host_table_.load_hosts();
      host_table_.store_heartbeat(hosts);
      outage_meter_.report_outage(hosts);
    }
    post_host_request(mapping_->file_memory, layout_, MemoryModel(get_geometry()), runtime,
                      request);
    backoff.sleep();
    const PortLine line = load_port_line(request.node_id);
    if (is_done(line)) return line;
  } while (runtime.get_time() < deadline);
  return make_error(ErrorCode::unavailable, "the pool process of the native pool does not answer");
}

Status NativeFabric::send_release(Incarnation incarnation, Duration timeout) const {
  RACKPOOL_TRY(send_request(
      {HostRequest::Kind::release, get_node_id(incarnation), incarnation}, timeout,
      [&](const PortLine& line) { return is_released(line.get_port(), incarnation); }));
  return {};
}

void NativeFabric::flush_incarnations(std::span<const Incarnation> incarnations) const {
  invalidate_lines([&] {
    if (RACKPOOL_MUTANT(confirm_without_flush)) return;
    for (const Incarnation incarnation : incarnations) {
      for (const auto& [position, size] : layout_.list_request_ranges(get_node_id(incarnation)))
        flush_range(mapping_->file_memory + position, size);
    }
  });
}

Status NativeFabric::release_incarnations(std::span<const Incarnation> incarnations) const {
  flush_incarnations(incarnations);
  for (const Incarnation incarnation : incarnations)
    RACKPOOL_TRY(send_release(incarnation, kRequestTimeout));
  return {};
}

void NativeFabric::release_own_incarnation(Incarnation incarnation, bool has_left) {
  const PortWord port = load_port_line(get_node_id(incarnation)).get_port();
  const Departure departure{to_integer(incarnation), has_left ? 1U : 0U};
  if (RACKPOOL_MUTANT(depart_before_flush)) {
    host_table_.store_departure(departure);
    get_runtime().sleep_for(3ms);
  }
  if (!is_released(port, incarnation)) flush_incarnations({&incarnation, 1});
  if (port.incarnation == incarnation) host_table_.store_departure(departure);
  // Only a revocation shows that a pool process has been serving.
  if (!is_released(port, incarnation))
    std::ignore = send_release(incarnation, port.is_quarantined ? kRequestTimeout : 100ms);
}

// It sends no request, because no pool process may be serving. One releases each departed port.
void NativeFabric::record_departure(std::optional<NodeId> own_id) {
  if (!check_pool()) return;
  clear_records_of_dead_services(host_table_.load_hosts());
  // A pool process that serves here checks the other ports at its own stop. Otherwise each of a
  // machine's many nodes would test the file locks of all the others.
  const bool checks_all_ports = !own_id || !host_->is_locked(kServerLock);
  const std::vector<Departure> departures = host_table_.load_departures();
  const std::vector<PortLine> lines = load_port_lines();
  std::vector<Incarnation> incarnations;
  std::vector<Incarnation> dirty_incarnations;
  for (std::uint32_t id = 0; id < lines.size(); ++id) {
    const PortWord port = lines[id].get_port();
    const bool has_departed = departures[id].incarnation == to_integer(port.incarnation);
    if (port.incarnation == Incarnation::none || (has_departed && departures[id].has_left != 0) ||
        (!checks_all_ports && NodeId{id} != own_id) || !is_unmapped(lines[id])) {
      continue;
    }
    incarnations.push_back(port.incarnation);
    if (!has_departed && !port.is_free()) dirty_incarnations.push_back(port.incarnation);
  }
  if (!dirty_incarnations.empty()) flush_incarnations(dirty_incarnations);
  for (const Incarnation incarnation : incarnations) {
    // During the flush, a successor may have stored its own departure.
    if (load_port_line(get_node_id(incarnation)).get_port().incarnation == incarnation)
      host_table_.store_departure({to_integer(incarnation), /*has_left=*/1});
  }
}

// The agent of a process ends with that process.
void NativeFabric::clear_records_of_dead_services(std::span<const HostEntry> hosts) {
  end_dead_claims(*host_, host_table_, hosts);
  for (const HostEntry& host : hosts) {
    if (host.fence_target == 0 || !host_->get_id().can_confirm(host.id)) continue;
    if (const auto lock = host_->map_pool(kFencerLock))
      host_table_.store_field(host.index, &HostRecord::fence_target, 0);
  }
}

// It flushes only the mailboxes that may have dirty lines on this host.
void NativeFabric::release_unmapped_incarnations() const {
  std::vector<Incarnation> clean_incarnations;
  std::vector<Incarnation> dirty_incarnations;
  const std::vector<HostEntry> hosts = host_table_.load_hosts();
  if (RACKPOOL_MUTANT(load_off_mark_before_port)) get_runtime().sleep_for(10ms);
  const std::vector<Departure> departures = host_table_.load_departures();
  const std::vector<PortLine> lines = load_port_lines();
  for (std::size_t id = 0; id < lines.size(); ++id) {
    const PortWord port = lines[id].get_port();
    if (port.is_free()) continue;
    const HostEntry* const host = find_host(hosts, lines[id].host);
    const bool was_host_off = host != nullptr && host->is_off();
    if (departures[id].incarnation == to_integer(port.incarnation) ||
        (was_host_off &&
         (RACKPOOL_MUTANT(load_off_mark_before_port) || is_on_fenced_host(lines[id])))) {
      clean_incarnations.push_back(port.incarnation);
    } else if (port.is_quarantined && is_unmapped(lines[id])) {
      dirty_incarnations.push_back(port.incarnation);
    }
  }
  // The next call repeats what fails.
  for (const Incarnation incarnation : clean_incarnations) {
    if (!send_release(incarnation, kRequestTimeout)) return;
  }
  if (!dirty_incarnations.empty()) std::ignore = release_incarnations(dirty_incarnations);
}

void NativeFabric::maintain_host(bool is_server) {
  if (!check_pool()) return;
  const std::vector<HostEntry> hosts = host_table_.load_hosts();
  host_table_.store_heartbeat(hosts);
  if (is_server) return release_unmapped_incarnations();
  outage_meter_.report_outage(hosts);
  clear_records_of_dead_services(hosts);
  // A pool process on this host releases them itself, and without one nobody can.
  const auto is_other_server = [this](const HostEntry& host) {
    return host.has_claim() && !host_->get_id().can_confirm(host.id);
  };
  if (std::ranges::any_of(hosts, is_other_server)) release_unmapped_incarnations();
}

Status NativeFabric::free_port(const PortLine& line) const {
  const PortWord port = line.get_port();
  if (port.is_free()) return {};
  if (is_unmapped(line) || is_on_fenced_host(line))
    return release_incarnations({&port.incarnation, 1});
  const NodeId node_id = get_node_id(port.incarnation);
  if (!port.is_quarantined) return make_port_conflict_error(node_id);
  return make_error(ErrorCode::conflict,
                    concatenate("node id ", to_integer(node_id),
                                " is quarantined, because its last process may still write to the "
                                "pool. End that process, or cut its host off and run 'rackpool "
                                "fence --node ",
                                to_integer(node_id), "'"));
}

Result<std::unique_ptr<Link>> NativeFabric::attach(const AttachOptions& options) {
  const NodeId node_id = options.node_id;
  RACKPOOL_TRY(device_.check_node_id(node_id));
  // A fenced node has no other thread that shows its host to be alive.
  if (options.predecessor != Incarnation::none && check_pool())
    host_table_.store_heartbeat(host_table_.load_hosts(), /*is_rejoining=*/true);
  RACKPOOL_TRY(FaultState{load_port_line(node_id).faults}.check_attachable(node_id));
  RACKPOOL_ASSIGN(incarnation, device_.get_next_incarnation(node_id));
  RACKPOOL_ASSIGN(mapping, host_->map_pool(incarnation));
  RACKPOOL_ASSIGN(host_index, host_table_.register_host(/*is_service=*/false));
  // An earlier boot may have left a fence target, and this process may end before its first poll.
  clear_records_of_dead_services(host_table_.load_hosts());
  // Read under the lock. An attach that was executed before it might already be confirmed as gone.
  const PortLine previous = load_port_line(node_id);
  if (previous.get_port().incarnation >= incarnation) return make_port_conflict_error(node_id);
  RACKPOOL_TRY(free_port(previous));
  if (FaultState{previous.faults}.has_inherited_delay(node_id, options.predecessor,
                                                      options.node_count))
    RACKPOOL_TRY(inject_fault(node_id, LinkFault::delay, {}));

  // The lease starts here, and must not wait for a page that a preempted process has locked.
  mapping->populate_range(layout_.get_request_area(node_id), NativeLayout::kRequestAreaBytes);
  mapping_->populate_range(layout_.shared_requests, NativeLayout::kSharedRequestBytes);
  mapping_->populate_range(layout_.node_hosts, layout_.departures - layout_.node_hosts);
  RACKPOOL_ASSIGN(first_record_word, options.make_first_record_word());
  RACKPOOL_ASSIGN(line,
                  send_request({HostRequest::Kind::attach, node_id, incarnation, first_record_word},
                               kRequestTimeout, [&](const PortLine& current) {
                                 return current.get_port().incarnation >= incarnation ||
                                        !FaultState{current.faults}.check_attachable(node_id);
                               }));
  if (line.get_port().incarnation < incarnation) {
    RACKPOOL_TRY(FaultState{line.faults}.check_attachable(node_id));
  }
  // Another host may have won. The host is read between two loads of the same incarnation.
  HostId winner = load_port_line(node_id).host;
  if (RACKPOOL_MUTANT(assume_attach_won)) winner = host_->get_id();
  if (winner != host_->get_id() || is_released(load_port_line(node_id).get_port(), incarnation)) {
    return make_port_conflict_error(node_id);
  }
  for (const auto& [position, size] : layout_.list_request_ranges(node_id)) {
    if (!mapping->set_writable(position, size, true))
      return make_system_error("cannot map the node's mailbox");
  }
  if (role_ == Role::node) host_table_.store_node_host(node_id, host_index);
  return std::make_unique<NativeLink>(shared_from_this(), std::move(mapping), incarnation,
                                      options.link_timeout);
}

Result<std::unique_ptr<Link>> NativeFabric::open_inspection_link() {
  std::shared_ptr<Mapping> mapping = mapping_;
  // After SIGBUS has replaced the shared mapping, the pool may still be intact.
  if (!check_pool()) {
    RACKPOOL_ASSIGN(new_mapping, host_->map_pool(Incarnation::none));
    mapping = std::move(new_mapping);
  }
  return std::make_unique<NativeLink>(shared_from_this(), std::move(mapping), Incarnation::none,
                                      Duration::zero());
}

Status NativeFabric::inject_fault(NodeId node_id, LinkFault fault, Duration amount) {
  RACKPOOL_TRY(device_.check_node_id(node_id));
  FaultState faults{load_port_line(node_id).faults};
  RACKPOOL_TRY(faults.apply_fault(fault, amount));
  const std::uint64_t word = faults.word;
  RACKPOOL_TRY(send_request({HostRequest::Kind::set_faults, node_id, Incarnation::none, word},
                            kRequestTimeout,
                            [&](const PortLine& line) { return line.faults == word; }));
  return {};
}

bool NativeFabric::observe_change(std::uint64_t position) const {
  const std::uint64_t initial = load_word(position);
  // The request has no effect, but a pool process logs a round for it.
  return send_request({HostRequest::Kind::attach, NodeId{0}}, kObservationTimeout,
                      [&](const PortLine&) { return load_word(position) != initial; })
      .has_value();
}

// The checks of these three catch an operator's mistake where they can. A paused host passes them.
Status NativeFabric::confirm_host_fence(std::string_view host_name) {
  const std::string name(host_name);
  std::vector<HostEntry> hosts = host_table_.load_hosts();
  std::erase_if(hosts, [&](const HostEntry& host) { return !host.has_name(name); });
  if (hosts.empty()) {
    return make_error(
        ErrorCode::invalid_argument,
        "no host named '" + name + "' has used the pool; 'rackpool status' names them");
  }
  for (const HostEntry& host : hosts) {
    if (host.id.boot == host_->get_id().boot || host_table_.wait_for_heartbeat(host)) {
      return make_error(ErrorCode::conflict, "host " + name + " is still running");
    }
  }
  for (const HostEntry& host : hosts) host_table_.mark_off(host);
  return check_pool();
}

Status NativeFabric::confirm_server_fence() {
  const bool was_stopped = host_->is_pool_stopped();
  RACKPOOL_ASSIGN(mapping, host_->map_pool_for_server());
  Status status = end_server_claims();
  // A file that stays marked as in use would not open after a restart of the host.
  if (was_stopped) RACKPOOL_TRY(mapping->persist());
  return status;
}

Status NativeFabric::end_server_claims() {
  std::vector<HostEntry> hosts = host_table_.load_hosts();
  std::erase_if(hosts, std::not_fn(&HostEntry::has_claim));
  if (observe_change(layout_.log_header))
    return make_error(ErrorCode::conflict, "the pool process is still running");
  RACKPOOL_TRY(host_table_.check_hosts_are_silent(hosts));
  for (const HostEntry& host : hosts)
    host_table_.store_field(host.index, &HostRecord::claim_end_mark, ~host.claim);
  return {};
}

Status NativeFabric::confirm_fence(std::optional<NodeId> node_id) {
  if (!node_id) return confirm_server_fence();
  RACKPOOL_TRY(device_.check_node_id(*node_id));
  const PortWord port = load_port_line(*node_id).get_port();
  if (port.is_free()) return {};
  const std::string name = concatenate("node ", to_integer(*node_id));
  if (!port.is_quarantined &&
      observe_change(layout_.get_position(get_geometry().get_record_offset(*node_id)))) {
    return make_error(ErrorCode::conflict, name + " still renews its lease");
  }
  if (host_->is_locked(port.incarnation)) {
    return make_error(ErrorCode::conflict, name + " still has a process on this host");
  }
  // As in `is_unmapped`, the host is read after the port word, and its records after that.
  const std::uint64_t boot = load_port_line(*node_id).host.boot;
  std::vector<HostEntry> hosts = host_table_.load_hosts();
  std::erase_if(hosts, [&](const HostEntry& host) { return host.id.boot != boot; });
  RACKPOOL_TRY(host_table_.check_hosts_are_silent(hosts));
  return release_incarnations({&port.incarnation, 1});
}

void NativeFabric::add_host_names(PoolStatus& status) const {
  const std::vector<std::uint64_t> node_hosts = host_table_.load_node_hosts();
  for (const HostEntry& host : host_table_.load_hosts()) {
    if (host.has_claim()) status.server_host = host.get_name();
    for (NodeStatus& node : status.nodes) {
      if (node_hosts[to_integer(node.id)] == host.index + 1) node.host = host.get_name();
    }
  }
}

}  // namespace rackpool::native
