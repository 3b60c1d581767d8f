#include "core/fabric/native/native_fabric.h"

#include "core/base/backoff.h"
#include "core/base/errors.h"
#include "core/fabric/native/native_link.h"
#include "core/fabric/native/server_claim.h"

namespace rackpool::native {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRequestTimeout = 2s;
constexpr Duration kObservationTimeout = 500ms;

// Whether `incarnation` of the port is revoked and not quarantined.
bool is_released(const PortWord& port, Incarnation incarnation) {
  return port.allows_takeover({incarnation, /*is_writable=*/true});
}

}  // namespace

NativeFabric::NativeFabric(std::shared_ptr<Host> host, std::unique_ptr<Mapping> mapping)
    : host_(std::move(host)),
      mapping_(std::move(mapping)),
      layout_(host_->get_geometry()),
      device_(mapping_->for_loads + layout_.address_space, host_->get_geometry()) {}

Result<std::shared_ptr<NativeFabric>> NativeFabric::open(std::shared_ptr<Host> host) {
  RACKPOOL_ASSIGN(mapping, host->map_pool(Incarnation::none));
  if (!mapping->set_writable(MailboxLayout(host->get_geometry()).host_requests,
                             MailboxLayout::kPageBytes, true)) {
    return make_system_error("cannot map the pool's request lines");
  }
  return std::shared_ptr<NativeFabric>(new NativeFabric(std::move(host), std::move(mapping)));
}

template <typename Line>
std::vector<Line> NativeFabric::load_lines(PoolOffset offset, std::size_t count) const {
  static_assert(sizeof(Line) == kLineBytes);
  std::vector<Line> lines(count);
  invalidate_range(device_.get_address(offset), count * kLineBytes);
  load_cached_lines(device_.get_address(offset), std::as_writable_bytes(std::span(lines)));
  return lines;
}

PortLine NativeFabric::load_port_line(NodeId node_id) const {
  return load_lines<PortLine>(Geometry::get_port_offset(node_id), 1).front();
}

// The pool process writes an incarnation's host before its port word, and an incarnation takes its
// lock before it attaches. So both are read after the port word. If the host is already that of a
// successor, the incarnation is released anyway.
bool NativeFabric::is_unmapped(const PortLine& line) const {
  const Incarnation incarnation = line.get_port().incarnation;
  const HostId host = load_port_line(get_node_id(incarnation)).host;
  return (host_->get_id().can_confirm(host) || RACKPOOL_MUTANT(confirm_for_other_host)) &&
         (!host_->is_locked(incarnation) || RACKPOOL_MUTANT(confirm_while_mapped));
}

bool NativeFabric::is_served_by_this_host() const {
  return ServerClaim(*mapping_, layout_, host_->get_id()).is_held();
}

Status NativeFabric::check_pool() const {
  const std::byte* const pool_id = mapping_->for_loads + offsetof(PoolHeader, geometry.pool_id);
  invalidate_range(pool_id, kWordBytes);
  if (load_cached_word(pool_id) == get_geometry().pool_id) return {};
  return make_error(ErrorCode::corrupt, "the pool was overwritten or has lost its memory");
}

Result<PortLine> NativeFabric::send_request(
    HostRequest request, Duration timeout,
    const std::function<bool(const PortLine&)>& is_done) const {
  Runtime& runtime = get_runtime();
  const TimePoint deadline = runtime.get_time() + timeout;
  Backoff backoff(runtime, 200us, 20ms);
  request.host = host_->get_id();
  do {
    // A new pool in the same memory uses the same incarnations.
    RACKPOOL_TRY(check_pool());
    request.nonce = runtime.get_random();
    {
      const ProtectionKeyScope scope(mapping_->protection_key);
      const std::uint64_t line_index = request.nonce % kHostRequestLineCount;
      stream_message(mapping_->for_stores + layout_.host_requests + line_index * kLineBytes,
                     encode_message(request));
      fence_stores();
    }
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

Status NativeFabric::release_incarnations(std::span<const Incarnation> incarnations,
                                          Duration timeout) const {
  const Geometry& geometry = get_geometry();
  const std::uint64_t segment_bytes = geometry.get_segment_bytes();
  const auto permission_lines = load_lines<std::array<std::uint64_t, kWordsPerLine>>(
      geometry.get_permission_offset(SegmentId{0}),
      round_up(geometry.segment_count, kWordsPerLine) / kWordsPerLine);
  invalidate_lines([&] {
    if (RACKPOOL_MUTANT(confirm_without_flush)) return;
    for (std::uint32_t index = 0; index < geometry.segment_count; ++index) {
      const auto permission =
          Permission::decode(permission_lines[index / kWordsPerLine][index % kWordsPerLine]);
      if (!permission.is_writable || std::ranges::count(incarnations, permission.owner) == 0)
        continue;
      const std::uint64_t size = permission.get_read_only_bytes(permission.owner, segment_bytes);
      flush_range(device_.get_address(geometry.get_segment_offset(SegmentId{index}) + size),
                  segment_bytes - size);
    }
    for (const Incarnation incarnation : incarnations) {
      flush_range(mapping_->for_loads + layout_.get_request(get_node_id(incarnation), 0),
                  MailboxLayout::kRingBytes);
    }
  });
  for (const Incarnation incarnation : incarnations)
    RACKPOOL_TRY(send_release(incarnation, timeout));
  return {};
}

void NativeFabric::release_own_incarnation(Incarnation incarnation) const {
  const PortWord port = load_port_line(get_node_id(incarnation)).get_port();
  if (is_released(port, incarnation)) return;
  // Only a revocation shows that a pool process has been serving.
  std::ignore =
      release_incarnations({&incarnation, 1}, port.is_quarantined ? kRequestTimeout : 100ms);
}

void NativeFabric::release_unmapped_incarnations() const {
  std::vector<Incarnation> incarnations;
  for (const PortLine& line : load_lines<PortLine>(PoolOffset{0}, get_geometry().port_count)) {
    const PortWord port = line.get_port();
    if (port.is_quarantined && is_unmapped(line)) incarnations.push_back(port.incarnation);
  }
  // The next call repeats what fails.
  if (!incarnations.empty()) std::ignore = release_incarnations(incarnations, kRequestTimeout);
}

Status NativeFabric::free_port(const PortLine& line) const {
  const PortWord port = line.get_port();
  if (port.is_free()) return {};
  if (is_unmapped(line)) return release_incarnations({&port.incarnation, 1}, kRequestTimeout);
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
  RACKPOOL_TRY(FaultState{load_port_line(node_id).faults}.check_attachable(node_id));
  RACKPOOL_ASSIGN(incarnation, device_.get_next_incarnation(node_id));
  RACKPOOL_ASSIGN(mapping, host_->map_pool(incarnation));
  // Read under the lock. An attach that was executed before it might already be confirmed as gone.
  const PortLine previous = load_port_line(node_id);
  if (previous.get_port().incarnation >= incarnation) return make_port_conflict_error(node_id);
  RACKPOOL_TRY(free_port(previous));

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
  const HostId winner = load_port_line(node_id).host;
  if ((winner != host_->get_id() && !RACKPOOL_MUTANT(assume_attach_won)) ||
      is_released(load_port_line(node_id).get_port(), incarnation)) {
    return make_port_conflict_error(node_id);
  }
  if (!mapping->set_writable(layout_.get_request(node_id, 0), MailboxLayout::kRingBytes, true)) {
    return make_system_error("cannot map the node's mailbox");
  }
  return std::make_unique<NativeLink>(shared_from_this(), std::move(mapping), incarnation,
                                      options.link_timeout);
}

Result<std::unique_ptr<Link>> NativeFabric::open_inspection_link() {
  RACKPOOL_ASSIGN(mapping, host_->map_pool(Incarnation::none));
  return std::make_unique<NativeLink>(shared_from_this(), std::move(mapping), Incarnation::none,
                                      Duration::zero());
}

Status NativeFabric::inject_fault(NodeId node_id, LinkFault fault, Duration amount) {
  RACKPOOL_TRY(device_.check_node_id(node_id));
  FaultState faults{load_port_line(node_id).faults};
  RACKPOOL_TRY(faults.apply_fault(fault, amount));
  const std::uint64_t word = faults.word.load();
  RACKPOOL_TRY(send_request({HostRequest::Kind::set_faults, node_id, Incarnation::none, word},
                            kRequestTimeout,
                            [&](const PortLine& line) { return line.faults == word; }));
  return {};
}

bool NativeFabric::observe_change(std::uint64_t position) const {
  const auto load_word = [&] {
    invalidate_range(mapping_->for_loads + position, kWordBytes);
    return load_cached_word(mapping_->for_loads + position);
  };
  const std::uint64_t initial = load_word();
  // The request has no effect, but a pool process logs a round for it.
  return send_request({HostRequest::Kind::attach, NodeId{0}}, kObservationTimeout,
                      [&](const PortLine&) { return load_word() != initial; })
      .has_value();
}

// The checks catch an operator's mistake where they can. A paused host passes them.
Status NativeFabric::confirm_fence(std::optional<NodeId> node_id) {
  if (!node_id) {
    RACKPOOL_ASSIGN(mapping, host_->map_pool_for_server());
    if (observe_change(layout_.log_header)) {
      return make_error(ErrorCode::conflict, "the pool process is still running");
    }
    ServerClaim(*mapping, layout_, host_->get_id()).release();
    return {};
  }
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
  return release_incarnations({&port.incarnation, 1}, kRequestTimeout);
}

}  // namespace rackpool::native
