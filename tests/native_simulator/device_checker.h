// Checks each word that lands in the device against what the workload has issued.
#pragma once

#include "simulator/engine/incoherent_memory.h"

namespace rackpool::simulation {

// Three control lines that only one thread of one incarnation changes. It increments the first and
// the second counter alternately, and publishes a segment line by storing its offset in the
// pointer.
struct WriterSlot {
  static constexpr std::uint64_t kBytes = 3 * kLineBytes;

  Incarnation incarnation;
  PoolOffset first_counter;
  PoolOffset second_counter = first_counter + kLineBytes;
  PoolOffset pointer = second_counter + kLineBytes;
  // The increments that the thread has issued for each counter.
  std::uint64_t issued_count = 0;
  // The words of the line that it has published last.
  std::uint64_t published_word = 0;
};

class DeviceChecker {
 public:
  static constexpr std::size_t kMaxSlotCount = 128;
  // One shared counter precedes the slots.
  static constexpr std::uint64_t kControlBytes = kLineBytes + kMaxSlotCount * WriterSlot::kBytes;

  DeviceChecker(Recorder& recorder, const IncoherentMemory& memory, const Geometry& geometry)
      : recorder_(recorder), memory_(memory), geometry_(geometry), layout_(geometry) {}

  // Returns null if none is left.
  [[nodiscard]] WriterSlot* allocate_slot(Incarnation incarnation);
  [[nodiscard]] const std::deque<WriterSlot>& get_slots() const { return slots_; }
  [[nodiscard]] std::uint64_t get_word(PoolOffset offset) const {
    return memory_.get_word(layout_.get_position(offset));
  }
  [[nodiscard]] PortWord get_port(NodeId node_id) const {
    return PortWord::decode(get_word(Geometry::get_port_offset(node_id)));
  }

  void check_landing(Incarnation writer, std::uint64_t position, std::uint64_t value) const;

 private:
  void check_node_store(Incarnation writer, std::uint64_t position) const;
  void check_line_word(PoolOffset offset) const;
  void check_slot_word(const WriterSlot& slot, PoolOffset offset, std::uint64_t value) const;

  Recorder& recorder_;
  const IncoherentMemory& memory_;
  Geometry geometry_;
  native::NativeLayout layout_;
  std::deque<WriterSlot> slots_;
};

}  // namespace rackpool::simulation
