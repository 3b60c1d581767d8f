// The rules of the pool device, over raw memory: port states, write permissions and the confinement
// of atomics. The mapped file, the pool process and the simulator all apply them through this
// class.
#pragma once

#include <atomic>
#include <cstddef>

#include "core/fabric/geometry.h"
#include "core/fabric/operations.h"
#include "core/fabric/protection_key.h"
#include "rackpool/result.h"

namespace rackpool {

// Orders the calling thread's earlier loads before its later loads.
inline void order_loads() {
#ifdef __x86_64__
  std::atomic_signal_fence(std::memory_order_seq_cst);
#else
  std::atomic_thread_fence(std::memory_order_acquire);
#endif
}

// Orders the calling thread's earlier stores before its later stores.
inline void order_stores() {
#ifdef __x86_64__
  std::atomic_signal_fence(std::memory_order_seq_cst);
#else
  std::atomic_thread_fence(std::memory_order_release);
#endif
}

// Returns whether [offset, offset + size) lies below `limit`, without overflow.
[[nodiscard]] constexpr bool is_range_below(PoolOffset offset, std::uint64_t size,
                                            PoolOffset limit) {
  return offset <= limit && size <= limit - offset;
}

// Returns the error of an attach on a port that another incarnation holds.
[[nodiscard]] tl::unexpected<Error> make_port_conflict_error(NodeId node_id);

// The addresses of offset 0 in mappings of one pool that differ in their page protection.
struct DeviceMemory {
  std::byte* for_loads = nullptr;
  std::byte* for_word_stores = for_loads;
  std::byte* for_line_stores = for_loads;
  // The key of the pages at `for_word_stores` and `for_line_stores`.
  int protection_key = kNoProtectionKey;
};

// A view whose only state is in the memory. Thread-safe; no call blocks or switches threads.
//
// `issuer` is the incarnation that issues an operation, or Incarnation::none for an inspection
// link, which only reads. An operation that passed its attachment check before `begin_revocation`
// may still be running: the back end waits for it or stops it, and then calls `finish_revocation`.
class Device {
 public:
  // `memory` is 8-byte aligned, has `geometry.get_end_offset()` bytes and was zero-filled when the
  // pool was created.
  Device(const DeviceMemory& memory, const Geometry& geometry);
  Device(std::byte* memory, const Geometry& geometry) : Device(DeviceMemory{memory}, geometry) {}

  [[nodiscard]] const Geometry& get_geometry() const { return geometry_; }
  [[nodiscard]] PortWord load_port(NodeId node_id) const {
    return PortWord::decode(get_word(Geometry::get_port_offset(node_id)).load());
  }
  [[nodiscard]] bool is_attached(Incarnation issuer) const {
    return issuer == Incarnation::none ||
           get_word(Geometry::get_port_offset(get_node_id(issuer))).load() ==
               PortWord{issuer, PortState::attached}.encode();
  }

  // Fails with `invalid_argument` if the pool has no such port.
  [[nodiscard]] Status check_node_id(NodeId node_id) const;
  // Returns the incarnation that the next `attach` on `node_id` creates. Fails if the pool has no
  // such port or its count is exhausted.
  [[nodiscard]] Result<Incarnation> get_next_incarnation(NodeId node_id) const;
  // Resets the record and attaches the next incarnation. Fails with `conflict` unless the port is
  // unused or revoked. The caller excludes concurrent attaches on one port.
  [[nodiscard]] Result<Incarnation> attach(NodeId node_id, std::uint64_t first_record_word) const;
  // The three transitions ignore an incarnation that is not its port's latest, or is past them.
  void detach(Incarnation incarnation) const;
  // Returns whether `incarnation` is now in the state `revoking`.
  bool begin_revocation(Incarnation incarnation) const;  // NOLINT(modernize-use-nodiscard)
  void finish_revocation(Incarnation incarnation) const;
  // If its port word names an earlier one, records `incarnation` as revoked. It must have ended.
  void raise_port(Incarnation incarnation) const;

  // If `issuer` is not attached, reads return all-ones and writes are dropped. An operation that
  // is denied, misaligned or out of range detaches `issuer`.
  void execute(Incarnation issuer, WordOperation& operation) const;
  void read_lines(Incarnation issuer, const LineRead& read) const;
  void write_lines(Incarnation issuer, const LineWrite& write) const;
  // The checks of `execute` and `write_lines` alone, apart from the attachment.
  [[nodiscard]] bool is_allowed(Incarnation issuer, const WordOperation& operation) const;
  [[nodiscard]] bool can_write_lines(Incarnation issuer, const LineWrite& write) const;

  // Unchecked access, for the direct paths of Port and of the back ends.
  [[nodiscard]] std::byte* get_address(PoolOffset offset) const {
    return memory_.for_loads + to_integer(offset);
  }
  [[nodiscard]] const std::byte* get_line_store_address(PoolOffset offset) const {
    return memory_.for_line_stores + to_integer(offset);
  }
  [[nodiscard]] std::atomic_ref<std::uint64_t> get_word(PoolOffset offset) const {
    return std::atomic_ref(*reinterpret_cast<std::uint64_t*>(get_address(offset)));
  }
  // Returns the result of `modify`, which receives a writable std::atomic_ref of the word.
  template <typename Modifier>
  auto modify_word(PoolOffset offset, Modifier modify) const {
    const ProtectionKeyScope scope(memory_.protection_key);
    return modify(std::atomic_ref(
        *reinterpret_cast<std::uint64_t*>(memory_.for_word_stores + to_integer(offset))));
  }
  // Returns the word's previous value.
  [[nodiscard]] std::uint64_t apply_operation(const WordOperation& operation) const {
    if (operation.kind == WordOperation::Kind::load) return get_word(operation.offset).load();
    return modify_word(operation.offset, [&](auto word) {
      if (operation.kind == WordOperation::Kind::store) return word.exchange(operation.operand);
      if (operation.kind == WordOperation::Kind::fetch_add)
        return word.fetch_add(operation.operand);
      std::uint64_t expected = operation.expected;
      word.compare_exchange_strong(expected, operation.operand);
      return expected;
    });
  }
  [[nodiscard]] bool is_word(PoolOffset offset) const {
    return offset < end_ && to_integer(offset) % kWordBytes == 0;
  }
  [[nodiscard]] bool is_control_word(PoolOffset offset) const {
    return offset >= control_begin_ && offset < control_end_ &&
           to_integer(offset) % kWordBytes == 0;
  }
  [[nodiscard]] bool is_permission_change(const WordOperation& operation) const {
    const PoolOffset first = geometry_.get_permission_offset(SegmentId{0});
    return operation.kind == WordOperation::Kind::compare_exchange && is_word(operation.offset) &&
           operation.offset >= first &&
           operation.offset - first < geometry_.segment_count * kWordBytes;
  }
  // Whether `operation` may need a change of the page tables, which can take seconds. No other
  // operation may wait for one, since a cleaner retires a segment inside a read section.
  [[nodiscard]] bool is_access_change(const WordOperation& operation) const {
    return is_permission_change(operation) && (Permission::decode(operation.expected).is_writable ||
                                               Permission::decode(operation.operand).is_writable);
  }
  [[nodiscard]] bool is_line_range(PoolOffset offset, std::uint64_t size) const {
    return is_range_below(offset, size, end_) && (to_integer(offset) | size) % kLineBytes == 0;
  }

 private:
  [[nodiscard]] bool has_port(Incarnation incarnation) const;
  [[nodiscard]] bool can_change_permission(Incarnation issuer,
                                           const WordOperation& operation) const;
  [[nodiscard]] bool can_write_segment(Incarnation issuer, PoolOffset offset) const;
  // Moves `incarnation` forward to `state` from any state in [`earliest`, `state`).
  void advance_port(Incarnation incarnation, PortState earliest, PortState state) const;

  DeviceMemory memory_;
  PoolOffset control_begin_;
  PoolOffset control_end_;
  PoolOffset segments_begin_;
  PoolOffset end_;
  Geometry geometry_;
};

}  // namespace rackpool
