// One incarnation's link to a native pool. Loads go straight to the memory, and every change
// goes to the pool process.
#pragma once

#include "core/base/worker.h"
#include "core/fabric/mapping_access.h"
#include "core/fabric/transport/native/native_fabric.h"
#include "core/fabric/transport/ring/mailbox.h"

namespace rackpool::native {

// Nothing stops a revoked link from loading. It returns what the pool holds until this host next
// reads the port's line from the device, and all-ones from then on.
class NativeLink final : public Link {
 public:
  // With Incarnation::none it is an inspection link, which never closes `mapping`.
  NativeLink(std::shared_ptr<NativeFabric> fabric, std::shared_ptr<Mapping> mapping,
             Incarnation incarnation, Duration timeout);
  ~NativeLink() override;

  [[nodiscard]] Incarnation get_incarnation() const override { return incarnation_; }
  void execute(std::span<WordOperation> operations) override {
    execute_request({.operations = operations});
  }
  void read_lines(std::span<const LineRead> reads) override;
  void write_lines(std::span<const LineWrite> writes) override;
  void commit(std::span<const LineWrite> writes, std::span<WordOperation> operations) override {
    execute_request({writes, operations, /*is_ordered=*/false});
  }
  [[nodiscard]] std::size_t get_max_commit_bytes() const override {
    return ring::kPayloadRingBytes;
  }
  void revoke(std::span<const Incarnation> incarnations) override;
  void detach() override;
  [[nodiscard]] bool try_release_mappings() override;

  // The rest is for NativePort.
  void execute_request(const ring::Request& request);
  [[nodiscard]] bool is_mapped() const { return is_mapped_.load(std::memory_order_relaxed); }
  [[nodiscard]] const Device& get_device() const { return device_; }
  // The next three need a MappingAccessScope.
  // Waits out injected faults. It precedes each access.
  void wait_for_link() {
    if (is_mapped() && load_cached_word(fault_word_) != 0) [[unlikely]] {
      wait_for_faulty_link();
    }
  }
  // As of when this host last read the port's line. A load ends with this check, because a
  // detachment replaces the mapping with zeros.
  [[nodiscard]] bool appears_attached() const {
    order_loads();
    return is_mapped() && load_cached_word(port_word_) == attached_word_ &&
           load_cached_word(pool_id_word_) == device_.get_geometry().pool_id;
  }
  // Reads the port's line from the device, after every earlier access of the calling thread.
  [[nodiscard]] bool is_attached() const {
    if (!is_mapped()) return false;
    if (!RACKPOOL_MUTANT(trust_cached_port_word)) invalidate_range(port_word_, kWordBytes);
    return appears_attached();
  }

 private:
  void release_port(bool has_left);
  void wait_for_faulty_link();
  void execute_loads(std::span<WordOperation> operations, bool is_ordered);

  std::shared_ptr<NativeFabric> fabric_;
  std::shared_ptr<Mapping> mapping_;
  const NativeLayout& layout_;
  Incarnation incarnation_;
  // An inspection link has no port, and checks words of the pool's header instead.
  const std::byte* port_word_;
  std::uint64_t attached_word_ = PoolHeader::kMagic;
  const std::byte* pool_id_word_;
  const std::byte* fault_word_;
  Device device_;
  Duration timeout_;
  std::atomic<bool> is_released_{false};
  std::atomic<bool> is_mapped_{true};
  ring::Mailbox mailbox_;
  Worker host_monitor_;
};

}  // namespace rackpool::native
