// A view of the pool's address space in this process: its regions, and the loads of a port. Only an
// Executor changes that memory.
#pragma once

#include <atomic>
#include <cstddef>
#include <optional>

#include "core/base/monotonic_count.h"
#include "core/fabric/geometry.h"
#include "core/fabric/operations.h"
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

// Returns the incarnation that follows `port` on `node_id`. Fails with `full` if there is none.
[[nodiscard]] Result<Incarnation> compute_next_incarnation(NodeId node_id, const PortWord& port);

// Thread-safe; no call blocks or switches threads. `issuer` is the incarnation that issues an
// operation, or Incarnation::none for an inspection link, which only reads.
class Device {
 public:
  // `memory` is 8-byte aligned, covers as much of the address space as the pool has grown to, and
  // was zero-filled when the pool was created.
  Device(std::byte* memory, const Geometry& geometry);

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
  // Returns the incarnation that the next attach on `node_id` creates. Fails if the pool has no
  // such port or its count is exhausted.
  [[nodiscard]] Result<Incarnation> get_next_incarnation(NodeId node_id) const;
  // Whether `incarnation` is not none, and its node id is in range.
  [[nodiscard]] bool has_port(Incarnation incarnation) const {
    return incarnation != Incarnation::none &&
           to_integer(get_node_id(incarnation)) < geometry_.port_count;
  }

  // Both give all-ones if `issuer` is not attached, or the range is misaligned or out of range.
  [[nodiscard]] std::uint64_t load_word(Incarnation issuer, PoolOffset offset) const;
  void read_lines(Incarnation issuer, const LineRead& read) const;

  // Unchecked access. Only an executor's mapping is writable.
  [[nodiscard]] std::byte* get_address(PoolOffset offset) const {
    return memory_ + to_integer(offset);
  }
  [[nodiscard]] std::atomic_ref<std::uint64_t> get_word(PoolOffset offset) const {
    return std::atomic_ref(*reinterpret_cast<std::uint64_t*>(get_address(offset)));
  }

  // Returns nullopt if `offset`, which lies in the pool, precedes the segments.
  [[nodiscard]] std::optional<SegmentId> find_segment(PoolOffset offset) const {
    if (offset < segments_begin_) return std::nullopt;
    return SegmentId{
        static_cast<std::uint32_t>((offset - segments_begin_) >> geometry_.segment_shift)};
  }
  [[nodiscard]] bool is_word(PoolOffset offset) const {
    return is_in_pool(offset, kWordBytes) && to_integer(offset) % kWordBytes == 0;
  }
  [[nodiscard]] bool is_control_word(PoolOffset offset) const {
    return offset >= control_begin_ && offset < control_end_ &&
           to_integer(offset) % kWordBytes == 0;
  }
  [[nodiscard]] bool is_permission_change(const WordOperation& operation) const {
    const PoolOffset first = geometry_.get_permission_offset(SegmentId{0});
    return operation.kind == WordOperation::Kind::compare_exchange && is_word(operation.offset) &&
           operation.offset >= first &&
           operation.offset - first < geometry_.get_segment_capacity() * kWordBytes &&
           is_word(segments_begin_ +
                   ((operation.offset - first) / kWordBytes << geometry_.segment_shift));
  }
  [[nodiscard]] bool is_line_range(PoolOffset offset, std::uint64_t size) const {
    return is_in_pool(offset, size) && (to_integer(offset) | size) % kLineBytes == 0;
  }

 private:
  [[nodiscard]] bool is_in_pool(PoolOffset offset, std::uint64_t size) const {
    return is_range_below(offset, size, PoolOffset{end_.get_value()}) ||
           is_range_below(offset, size, load_end_offset());
  }
  // Adopts any growth of the pool.
  [[nodiscard, gnu::cold]] PoolOffset load_end_offset() const;

  std::byte* memory_;
  PoolOffset control_begin_;
  PoolOffset control_end_;
  PoolOffset segments_begin_;
  MonotonicCount end_;
  Geometry geometry_;
};

}  // namespace rackpool
