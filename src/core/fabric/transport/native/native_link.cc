#include "core/fabric/transport/native/native_link.h"

namespace rackpool::native {

NativeLink::NativeLink(std::shared_ptr<NativeFabric> fabric, std::shared_ptr<Mapping> mapping,
                       Incarnation incarnation, Duration timeout)
    : fabric_(std::move(fabric)),
      mapping_(std::move(mapping)),
      layout_(fabric_->get_layout()),
      incarnation_(incarnation),
      port_word_(mapping_->file_memory + offsetof(PoolHeader, magic)),
      pool_id_word_(mapping_->file_memory + offsetof(PoolHeader, geometry.pool_id)),
      // A native pool has no latency profile.
      fault_word_(mapping_->file_memory + offsetof(PoolHeader, geometry.round_trip_latency_ns)),
      device_(mapping_->file_memory + layout_.address_space, fabric_->get_geometry()),
      timeout_(timeout),
      mailbox_(device_, {.file_memory = mapping_->file_memory,
                         .layout = layout_,
                         .model = MemoryModel(fabric_->get_geometry()),
                         .runtime = fabric_->get_runtime(),
                         .incarnation = incarnation,
                         .timeout = timeout,
                         .is_attached = [this] { return is_attached(); }}),
      host_monitor_(fabric_->get_runtime()) {
  if (incarnation == Incarnation::none) return;
  port_word_ = device_.get_address(Geometry::get_port_offset(get_node_id(incarnation)));
  attached_word_ = PortWord{incarnation, PortState::attached}.encode();
  pool_id_word_ = port_word_ + offsetof(PortLine, pool_id);
  fault_word_ = port_word_ + offsetof(PortLine, faults);
  const Duration interval = timeout > Duration::zero()
                                ? std::min(timeout / 8, kMaxHeartbeatInterval)
                                : kMaxHeartbeatInterval;
  host_monitor_.start("pool-host", ThreadPriority::recovery, [this, interval] {
    fabric_->maintain_host(/*is_server=*/false);
    return interval;
  });
}

NativeLink::~NativeLink() {
  if (mapping_) release_port(/*has_left=*/false);
}

bool NativeLink::try_release_mappings() {
  // A simulated host has no address space to regain.
#ifndef RACKPOOL_SIMULATION
  is_mapped_.store(false);
  if (MappingAccessScope::is_mapping_in_use(*this)) return false;
  if (mapping_) release_port(/*has_left=*/false);
  host_monitor_.stop();
  mapping_.reset();
  fabric_.reset();
#endif
  return true;
}

void NativeLink::release_port(bool has_left) {
  if (incarnation_ == Incarnation::none) return;
  mapping_->close();
  if (!is_released_.exchange(true)) fabric_->release_own_incarnation(incarnation_, has_left);
}

void NativeLink::detach() {
  if (incarnation_ == Incarnation::none) return is_mapped_.store(false);
  const MappingAccessScope access_scope(*this);
  if (is_mapped()) mapping_->close();
}

void NativeLink::wait_for_faulty_link() {
  Runtime& runtime = fabric_->get_runtime();
  const auto load_faults = [this] {
    return is_attached() ? load_cached_word(fault_word_) : FaultState::kCut;
  };
  if (!wait_for_faults(runtime, runtime.get_time(), timeout_, load_faults)) detach();
}

void NativeLink::execute_request(const ring::Request& request) {
  const std::span operations = request.operations;
  const MappingAccessScope access_scope(*this);
  wait_for_link();
  bool has_change = !request.writes.empty();
  for (WordOperation& operation : operations) {
    operation.result = kAllOnes;
    has_change |= !operation.is_intact_load();
    if (!device_.is_word(operation.offset)) detach();
  }
  if (!appears_attached()) return;
  if (!has_change) return execute_loads(operations, request.is_ordered);
  if (incarnation_ == Incarnation::none) return;
  // From a denied operation on, the pool process answers with all-ones.
  if (!mailbox_.execute_request(request) ||
      (!operations.empty() && operations.back().result == kAllOnes && !is_attached())) {
    detach();
  }
}

// In order, each flush follows the previous load. Otherwise a line could be filled before that
// load.
void NativeLink::execute_loads(std::span<WordOperation> operations, bool is_ordered) {
  if (RACKPOOL_MUTANT(flush_ordered_loads_at_once)) is_ordered = false;
  if (!is_ordered) {
    invalidate_lines([&] {
      for (const WordOperation& load : operations)
        if (!RACKPOOL_MUTANT(skip_unordered_load_flush))
          flush_line(device_.get_address(load.offset));
    });
  }
  for (WordOperation& operation : operations) {
    if (is_ordered && !RACKPOOL_MUTANT(skip_ordered_load_flush))
      invalidate_range(device_.get_address(operation.offset), kWordBytes);
    const std::uint64_t value = load_cached_word(device_.get_address(operation.offset));
    if (!appears_attached()) return;
    operation.result = value;
  }
}

void NativeLink::read_lines(std::span<const LineRead> reads) {
  const MappingAccessScope access_scope(*this);
  wait_for_link();
  for (const LineRead& read : reads) {
    if (is_mapped() && device_.is_line_range(read.offset, read.bytes.size())) {
      if (!RACKPOOL_MUTANT(skip_line_read_flush))
        invalidate_range(device_.get_address(read.offset), read.bytes.size());
      load_cached_lines(device_.get_address(read.offset), read.bytes);
    } else {
      detach();
    }
    if (!appears_attached()) std::ranges::fill(read.bytes, std::byte{0xff});
  }
}

void NativeLink::write_lines(std::span<const LineWrite> writes) {
  const MappingAccessScope access_scope(*this);
  if (incarnation_ == Incarnation::none || !appears_attached()) return;
  if (!mailbox_.execute_request({.writes = writes})) return detach();
  // A node loads its own stores without an invalidation, and another host has stored these lines.
  if (RACKPOOL_MUTANT(keep_written_lines_cached)) return;
  invalidate_lines([&] {
    for (const LineWrite& write : writes)
      flush_range(device_.get_address(write.offset), write.bytes.size());
  });
}

void NativeLink::revoke(std::span<const Incarnation> incarnations) {
  const MappingAccessScope access_scope(*this);
  if (!is_mapped()) return;
  wait_for_link();
  if (incarnation_ == Incarnation::none) return;
  if (appears_attached() && (!mailbox_.revoke_incarnations(incarnations) || !is_attached()))
    detach();
  if (std::ranges::count(incarnations, incarnation_) != 0) release_port(/*has_left=*/true);
}

}  // namespace rackpool::native
