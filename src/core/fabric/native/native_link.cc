#include "core/fabric/native/native_link.h"

#include "core/fabric/page_protection.h"

namespace rackpool::native {

NativeLink::NativeLink(std::shared_ptr<NativeFabric> fabric, std::shared_ptr<Mapping> mapping,
                       Incarnation incarnation, Duration timeout)
    : fabric_(std::move(fabric)),
      mapping_(std::move(mapping)),
      layout_(fabric_->get_layout()),
      incarnation_(incarnation),
      port_word_(mapping_->for_loads + offsetof(PoolHeader, magic)),
      pool_id_word_(mapping_->for_loads + offsetof(PoolHeader, geometry.pool_id)),
      // A native pool leaves the fault states zero.
      fault_word_(mapping_->for_loads + layout_.fault_states),
      device_(mapping_->for_loads + layout_.address_space, fabric_->get_geometry()),
      timeout_(timeout),
      mailbox_(*mapping_, layout_, fabric_->get_runtime(), incarnation, timeout,
               [this] { return is_attached(); }),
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

void NativeLink::execute_batch(std::span<WordOperation> operations, bool is_ordered) {
  const MappingAccessScope access_scope(*this);
  wait_for_link();
  bool has_change = false;
  for (WordOperation& operation : operations) {
    operation.result = kAllOnes;
    has_change |= operation.kind != WordOperation::Kind::load;
    if (!device_.is_word(operation.offset)) detach();
  }
  if (!appears_attached()) return;
  if (!has_change) return execute_loads(operations, is_ordered);
  while (!operations.empty()) {
    const auto change = std::ranges::find_if(operations, [this](const WordOperation& operation) {
      return device_.is_permission_change(operation);
    });
    execute_in_pool_process({operations.begin(), change}, is_ordered);
    if (change == operations.end()) return;
    change_permission(*change);
    operations = {change + 1, operations.end()};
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

void NativeLink::execute_in_pool_process(std::span<WordOperation> operations, bool is_ordered) {
  if (operations.empty() || incarnation_ == Incarnation::none || !appears_attached()) return;
  // From a denied operation on, the pool process answers with all-ones.
  if (!mailbox_.execute(operations, is_ordered) ||
      (operations.back().result == kAllOnes && !is_attached())) {
    detach();
  }
}

void NativeLink::change_permission(WordOperation& operation) {
  std::unique_lock lock(permission_mutex_, std::defer_lock);
  if (device_.is_access_change(operation)) lock.lock();
  const AccessChange change(device_.get_geometry(), incarnation_, operation);
  const auto set_writable = [this](PoolRange range, bool is_writable) {
    if (!mapping_->set_writable(layout_.get_position(range.offset), range.size, is_writable)) {
      detach();
    }
  };
  // While the word names this incarnation, this host's copy of it is current.
  const std::byte* const word = device_.get_address(operation.offset);
  const bool loses_access = change.lost.size != 0 && load_cached_word(word) == operation.expected;
  // A line that a wild store has made dirty must land before the range is verified or reused.
  const auto remove_access = [&] {
    set_writable(change.lost, false);
    if (!RACKPOOL_MUTANT(seal_without_flush)) {
      invalidate_range(device_.get_address(change.lost.offset), change.lost.size);
    }
  };
  if (RACKPOOL_MUTANT(protect_after_seal) && loses_access) {
    execute_in_pool_process({&operation, 1});
    remove_access();
    return invalidate_range(word, kWordBytes);
  }
  if (loses_access) remove_access();
  execute_in_pool_process({&operation, 1});
  if (!RACKPOOL_MUTANT(trust_cached_permission)) invalidate_range(word, kWordBytes);
  if (operation.result == operation.expected) set_writable(change.gained, true);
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

bool NativeLink::check_writable(const LineWrite& write) {
  if (device_.can_write_lines(incarnation_, write)) return true;
  if (incarnation_ != Incarnation::none) detach();
  return false;
}

void NativeLink::write_lines(std::span<const LineWrite> writes) {
  const MappingAccessScope access_scope(*this);
  if (!is_mapped()) return;
  const ProtectionKeyScope scope(mapping_->protection_key);
  for (const LineWrite& write : writes) {
    if (!appears_attached() || !check_writable(write)) break;
    native::stream_lines(mapping_->for_stores + layout_.get_position(write.offset), write.bytes);
  }
  // The request that publishes the lines is a later store.
  if (!RACKPOOL_MUTANT(skip_fence_after_stores)) fence_stores();
}

void NativeLink::store_wild_line(const LineWrite& write) {
  const MappingAccessScope access_scope(*this);
  if (!is_mapped()) return;
  const std::scoped_lock lock(permission_mutex_);
  const ProtectionKeyScope scope(mapping_->protection_key);
  if (check_writable(write)) {
    store_cached_lines(mapping_->for_stores + layout_.get_position(write.offset), write.bytes);
  }
}

void NativeLink::revoke(std::span<const Incarnation> incarnations) {
  const MappingAccessScope access_scope(*this);
  if (!is_mapped()) return;
  wait_for_link();
  std::vector<WordOperation> operations;
  for (const Incarnation incarnation : incarnations) {
    operations.push_back({.kind = kRevokeKind, .operand = to_integer(incarnation)});
  }
  // The pool process refuses whatever follows this link's own revocation.
  const bool includes_self = !std::ranges::partition(operations, [this](const auto& operation) {
                                return operation.operand != to_integer(incarnation_);
                              }).empty();
  execute_in_pool_process(operations);
  if (includes_self && incarnation_ != Incarnation::none) release_port(/*has_left=*/true);
}

}  // namespace rackpool::native
