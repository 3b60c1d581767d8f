#include "simulator/engine/simulated_pool.h"

#include <array>
#include <cstring>

#include "core/fabric/cache/emulated_port.h"
#include "simulator/engine/simulated_link.h"

namespace rackpool::simulation {
namespace {

constexpr std::uint32_t kAttachSite = 100'002;

}  // namespace

class SimulatedFabric final : public EmulatedFabric {
 public:
  explicit SimulatedFabric(SimulatedPool& pool) : pool_(pool) {}

  [[nodiscard]] const Geometry& get_geometry() const override { return pool_.get_geometry(); }
  Result<std::unique_ptr<Link>> attach(const AttachOptions& options) override {
    return pool_.attach(options);
  }
  Result<std::unique_ptr<Link>> open_inspection_link() override {
    return std::make_unique<SimulatedLink>(pool_, Incarnation::none, Duration::zero());
  }
  Status inject_fault(NodeId node_id, LinkFault fault, Duration amount) override {
    return pool_.inject_fault(node_id, fault, amount);
  }

 private:
  SimulatedPool& pool_;
};

SimulatedPool::SimulatedPool(Scheduler& scheduler, Recorder& recorder, const Geometry& geometry,
                             std::uint64_t seed, const LinkOptions& options)
    : scheduler_(scheduler),
      recorder_(recorder),
      random_(seed),
      memory_(to_integer(geometry.get_end_offset()) / kWordBytes),
      device_(reinterpret_cast<std::byte*>(memory_.data()), geometry),
      options_(options),
      ports_(geometry.port_count) {}

std::shared_ptr<Fabric> SimulatedPool::open_fabric() {
  if (back_end_ != nullptr) return back_end_->open_fabric();
  return std::make_shared<SimulatedFabric>(*this);
}

Result<std::unique_ptr<Link>> SimulatedPool::attach(const AttachOptions& options) {
  RACKPOOL_TRY(device_.get_next_incarnation(options.node_id));
  RACKPOOL_ASSIGN(first_record_word, options.make_first_record_word());
  scheduler_.take_step(kAttachSite | kRoundTripSite);
  PortConditions& conditions = ports_[to_integer(options.node_id)];
  const auto is_unreachable = [&] { return conditions.is_cut || conditions.is_stalled; };
  const Incarnation previous = device_.load_port(options.node_id).incarnation;
  if (!is_unreachable() && (conditions.link == nullptr || !conditions.link->is_attached() ||
                            previous == options.predecessor)) {
    begin_revocation(previous, Incarnation::none);
    scheduler_.take_step(kAttachSite);
    finish_revocation(previous, Incarnation::none);
    end_quarantine(previous);
  }
  if (is_unreachable()) return make_error(ErrorCode::unavailable, "the link is cut or stalled");
  RACKPOOL_ASSIGN(incarnation, executor_.attach(options.node_id, first_record_word));
  auto link = std::make_unique<SimulatedLink>(*this, incarnation, options.link_timeout);
  conditions.link = link.get();
  if (options_.is_native) hosts_[to_integer(options.node_id)].incarnation = incarnation;
  notify_port_change(incarnation, PortState::attached, Incarnation::none);
  scheduler_.take_step(kAttachSite + 1);
  return link;
}

void SimulatedPool::begin_revocation(Incarnation incarnation, Incarnation actor) {
  if (to_integer(get_node_id(incarnation)) >= ports_.size()) return;
  const PortState previous = device_.load_port(get_node_id(incarnation)).state;
  if (executor_.begin_revocation(incarnation) && previous != PortState::revoking) {
    notify_port_change(incarnation, PortState::revoking, actor);
  }
}

void SimulatedPool::finish_revocation(Incarnation incarnation, Incarnation actor) {
  if (to_integer(get_node_id(incarnation)) >= ports_.size()) return;
  const PortState previous = device_.load_port(get_node_id(incarnation)).state;
  if (previous == PortState::revoking) executor_.finish_revocation(incarnation);
  if (device_.load_port(get_node_id(incarnation)).state != previous) {
    if (options_.is_native) begin_quarantine(incarnation);
    notify_port_change(incarnation, PortState::revoked, actor);
  }
}

void SimulatedPool::notify_port_change(Incarnation incarnation, PortState state,
                                       Incarnation actor) {
  static constexpr std::array kStateNames{"unused", "attached", "detached", "revoking", "revoked"};
  RACKPOOL_TRACE(recorder_, "port: ", format_incarnation(incarnation), " is ",
                 kStateNames[to_integer(state)]);
  scheduler_.wake_all(&ports_[to_integer(get_node_id(incarnation))]);
  for (PoolObserver* observer : observers_) observer->handle_port_change(incarnation, state, actor);
}

void SimulatedPool::notify_denial(Incarnation issuer, PoolOffset offset) {
  RACKPOOL_TRACE(recorder_, "denied: ", describe_offset(offset));
  for (PoolObserver* observer : observers_) observer->handle_denial(issuer, offset);
  notify_port_change(issuer, PortState::detached, issuer);
}

// Executor checks the port and performs the operation in one step. To separate the two, the port
// word reads as attached for the duration of `operation`.
template <typename Operation>
void SimulatedPool::apply_in_flight(Incarnation issuer, PoolOffset offset,
                                    const Operation& operation) {
  if (device_.is_attached(issuer) && !is_request_denied_) {
    operation();
    if (!device_.is_attached(issuer)) notify_denial(issuer, offset);
    return;
  }
  const PortWord port = device_.load_port(get_node_id(issuer));
  if (port.incarnation != issuer || port.state == PortState::revoked) return;
  const auto port_word = device_.get_word(Geometry::get_port_offset(get_node_id(issuer)));
  port_word.store(PortWord{issuer, PortState::attached}.encode());
  operation();
  if (is_request_denied_ && !device_.is_attached(issuer)) {
    is_request_denied_ = true;
    for (PoolObserver* observer : observers_) observer->handle_denial(issuer, offset);
  }
  port_word.store(port.encode());
  if (port.state == PortState::attached) return;
  RACKPOOL_COUNT_CASE("fabric.operation_landed_after_detachment");
}

void SimulatedPool::apply_word_operation(Incarnation issuer, WordOperation& operation) {
  static constexpr std::array kKindNames{"load", "store", "fetch_add", "compare_exchange"};
  const auto load_word = [&] {
    const bool is_port_word = operation.offset < get_geometry().get_permission_offset({});
    return device_.is_word(operation.offset) && !is_port_word
               ? device_.get_word(operation.offset).load()
               : 0;
  };
  if (operation.kind == WordOperation::Kind::compare_exchange) {
    for (PoolObserver* observer : observers_) observer->handle_compare_exchange(issuer, operation);
  }
  const std::uint64_t previous = load_word();
  apply_in_flight(issuer, operation.offset, [&] {
    if (options_.is_native && device_.is_permission_change(operation) &&
        previous == operation.expected && executor_.is_allowed(issuer, operation)) {
      change_page_tables(issuer, operation);
    }
    executor_.execute(issuer, operation);
  });
  const std::uint64_t current = load_word();
  RACKPOOL_TRACE(recorder_, "  ", kKindNames[to_integer(operation.kind)], " ",
                 describe_offset(operation.offset), ": ", format_hex(operation.result),
                 current == previous ? "" : " -> " + format_hex(current));
  if (current != previous) {
    history_hash_ = mix_bits(history_hash_ ^ current) + scheduler_.get_time().count();
    for (PoolObserver* observer : observers_) {
      observer->handle_word_change(issuer, operation, previous, current);
    }
  }
  if (previous != 0 && device_.is_attached(issuer)) {
    for (PoolObserver* observer : observers_) {
      observer->handle_word_load(issuer, operation.offset, previous);
    }
  }
}

void SimulatedPool::apply_line_write(Incarnation issuer, PoolOffset offset, Bytes line) {
  if (is_mapped_writable(issuer, offset)) return store_native_line(issuer, offset, line);
  const auto is_stored = [&] {
    return device_.is_line_range(offset, line.size()) &&
           std::memcmp(device_.get_address(offset), line.data(), line.size()) == 0;
  };
  const bool was_stored = is_stored();
  // As if the executor restarted around each wild store, which only the sealed prefix then stops.
  if (is_store_wild()) executor_.get_written_lines().clear_port(get_node_id(issuer));
  apply_in_flight(issuer, offset, [&] { executor_.write_lines(issuer, {offset, line}); });
  if (is_store_wild()) executor_.get_written_lines().clear_port(get_node_id(issuer));
  if (!was_stored && is_stored()) notify_line_change(issuer, offset, line);
}

void SimulatedPool::notify_line_change(Incarnation issuer, PoolOffset offset, Bytes line) {
  RACKPOOL_TRACE(recorder_, "  write_line ", describe_offset(offset));
  history_hash_ = mix_bits(history_hash_ ^ device_.get_word(offset).load());
  for (PoolObserver* observer : observers_) observer->handle_line_change(issuer, offset, line);
}

Status SimulatedPool::inject_fault(NodeId node_id, LinkFault fault, Duration amount) {
  if (to_integer(node_id) >= ports_.size()) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate("node id ", to_integer(node_id), " is out of range"));
  }
  if (back_end_ != nullptr) back_end_->inject_fault(node_id, fault, amount);
  PortConditions& conditions = ports_[to_integer(node_id)];
  switch (fault) {
    case LinkFault::stall:
      conditions.is_stalled = true;
      break;
    case LinkFault::cut:
      conditions.is_cut = true;
      if (conditions.link != nullptr) conditions.link->detach();
      break;
    case LinkFault::heal:
      conditions = {.link = conditions.link};
      break;
    case LinkFault::delay:
      conditions.delay = amount;
      break;
  }
  scheduler_.wake_all(&conditions);
  return {};
}

void SimulatedPool::release_links(const Process& process) {
  if (back_end_ != nullptr) return back_end_->release_links(process);
  for (PortConditions& conditions : ports_) {
    if (conditions.link == nullptr || &conditions.link->get_process() != &process) continue;
    std::exchange(conditions.link, nullptr)->write_back_random_lines();
  }
}

bool SimulatedPool::holds_words(PoolOffset offset) const {
  const std::optional<SegmentId> segment = device_.find_segment(offset);
  return !segment ||
         (device_.is_word(offset) &&
          Permission::decode(device_.get_word(get_geometry().get_permission_offset(*segment)))
              .holds_index());
}

std::string SimulatedPool::describe_offset(PoolOffset offset) const {
  const Geometry& geometry = get_geometry();
  const std::array<std::tuple<const char*, PoolOffset, std::uint64_t>, 5> regions{{
      {"segment", geometry.get_segment_offset({}), geometry.get_segment_bytes()},
      {"control_line", geometry.get_control_offset(), kLineBytes},
      {"record", geometry.get_record_offset({}), kRecordBytes},
      {"permission", geometry.get_permission_offset({}), kWordBytes},
      {"port", PoolOffset{}, kLineBytes},
  }};
  const auto& [name, start, unit_bytes] = *std::ranges::find_if(
      regions, [&](const auto& region) { return offset >= std::get<PoolOffset>(region); });
  return concatenate(name, "[", (offset - start) / unit_bytes, "]+", (offset - start) % unit_bytes,
                     " (", format_hex(to_integer(offset)), ")");
}

std::string format_incarnation(Incarnation incarnation) {
  return concatenate("node ", to_integer(get_node_id(incarnation)), ".",
                     to_integer(incarnation) / kMaxNodeCount);
}

}  // namespace rackpool::simulation
