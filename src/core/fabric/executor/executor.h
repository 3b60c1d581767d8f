// The only code that changes a running pool: port states, write permissions and the confinement of
// atomics. It knows no transport and no keys. The rings, the TCP server and the simulator each
// decode requests, call it, and deliver its results.
#pragma once

#include <atomic>
#include <concepts>
#include <cstring>
#include <mutex>

#include "core/base/errors.h"
#include "core/fabric/device.h"
#include "core/fabric/executor/executor_clock.h"
#include "core/fabric/executor/written_lines.h"
#include "core/fabric/link_faults.h"
#include "core/fabric/port_line.h"

namespace rackpool {

// How an executor's changes reach the pool: at once with DirectMemory, or through a redo log with
// Round. See the latter for each function.
template <typename Memory>
concept ExecutorMemory = requires(Memory memory, PoolOffset offset, LineWrite write) {
  { memory.peek_word(offset) } -> std::same_as<std::uint64_t>;
  { memory.update_word(offset, std::identity{}) } -> std::same_as<std::uint64_t>;
  memory.store_lines(write);
  memory.begin_batch();
  memory.add_barrier();
};

// As thread-safe as `Memory`. No call blocks, but those that advance the time take turns.
//
// `issuer` is the incarnation that issues an operation, or Incarnation::none for an inspection
// link, which only reads. If it is not attached, reads return all-ones and writes are dropped. An
// operation that is denied, damaged, misaligned or out of range detaches it.
template <ExecutorMemory Memory>
class Executor {
 public:
  // `device` must outlive the executor.
  Executor(const Device& device, const ExecutorClock& clock)
      : device_(device),
        memory_(device),
        written_lines_(
            device.get_geometry(), requires { Memory::kHasOneThread; }),
        clock_(clock) {}

  [[nodiscard]] Memory& get_memory() { return memory_; }
  // For an owner with one thread.
  [[nodiscard]] ExecutorClock& get_clock() { return clock_; }
  [[nodiscard]] WrittenLines& get_written_lines() { return written_lines_; }
  [[nodiscard]] PortWord load_port(NodeId node_id) {
    return PortWord::decode(memory_.peek_word(Geometry::get_port_offset(node_id)));
  }
  [[nodiscard]] bool is_attached(Incarnation issuer) {
    return issuer == Incarnation::none ||
           memory_.peek_word(Geometry::get_port_offset(get_node_id(issuer))) ==
               PortWord{issuer, PortState::attached}.encode();
  }
  [[nodiscard]] FaultState load_faults(NodeId node_id) {
    return {memory_.peek_word(PortLine::get_faults_offset(node_id))};
  }

  void execute(Incarnation issuer, WordOperation& operation) {
    operation.result = kAllOnes;
    bool may_execute = is_attached(issuer);
    if (RACKPOOL_MUTANT(serve_revoked_port)) may_execute = true;
    if (!may_execute) return;
    if (!is_allowed(issuer, operation)) return detach(issuer);
    const std::uint64_t previous =
        operation.is_time_advance() && !RACKPOOL_RARE_PATH(execute_without_clock)
            ? advance_time(PoolOffset{to_integer(operation.offset) / kLineBytes * kLineBytes})
            : memory_.update_word(operation.offset,
                                  [&](std::uint64_t word) { return operation.apply_to(word); });
    if (previous == operation.expected && device_.is_permission_change(operation))
      handle_permission_change(operation);
    if (is_attached(issuer)) operation.result = previous;
  }

  // Advances the time without a request, if the clock has a line and the pool has a time. No other
  // call may overlap.
  void refresh_time() {
    const std::optional<PoolOffset> offset = clock_.get_line_offset();
    if (offset && (clock_.is_running() || load_time_line(*offset) != TimeLine{}))
      advance_time(*offset);
  }

  void write_lines(Incarnation issuer, const LineWrite& write) {
    if (!device_.is_line_range(write.offset, write.bytes.size())) return detach(issuer);
    const std::uint64_t segment_bytes = device_.get_geometry().get_segment_bytes();
    for (std::uint64_t done = 0; done < write.bytes.size() && is_attached(issuer);) {
      const PoolOffset offset = write.offset + done;
      const std::uint64_t size = std::min(
          write.bytes.size() - done, segment_bytes - (to_integer(offset) & (segment_bytes - 1)));
      const LineWrite part{offset, write.bytes.subspan(done, size)};
      if (!admit_write(issuer, part)) return detach(issuer);
      memory_.store_lines(part);
      done += size;
    }
  }

  // Marks lines that another executor has written. Returns false, and marks none, unless `range`
  // consists of lines of one writable, write-once segment.
  bool inherit_lines(PoolRange range) {
    if (range.size == 0 || !device_.is_line_range(range.offset, range.size)) return false;
    const std::optional<SegmentId> segment = device_.find_segment(range.offset);
    if (!segment || device_.find_segment(range.offset + (range.size - 1)) != segment) return false;
    const auto permission = Permission::decode(
        memory_.peek_word(device_.get_geometry().get_permission_offset(*segment)));
    if (!permission.is_writable || !permission.is_write_once() ||
        !device_.has_port(permission.owner))
      return false;
    std::vector<PoolOffset> repeated_lines;
    written_lines_.mark_lines(get_node_id(permission.owner), *segment, range, repeated_lines);
    return true;
  }
  // Follows the successful compare-exchange of a permission word, by this executor or another.
  void handle_permission_change(const WordOperation& operation) {
    const auto previous = Permission::decode(operation.expected);
    const auto next = Permission::decode(operation.operand);
    if (keeps_written_lines(previous, next)) return;
    for (const Incarnation owner : {previous.owner, next.owner}) {
      if (device_.has_port(owner)) {
        written_lines_.clear_segment(
            get_node_id(owner), get_permission_segment(device_.get_geometry(), operation.offset));
      }
    }
  }

  // For a transport whose nodes do not map the pool.
  void read_lines(Incarnation issuer, const LineRead& read) {
    if (!device_.is_line_range(read.offset, read.bytes.size())) detach(issuer);
    device_.read_lines(issuer, read);
  }

  // The checks of `execute` alone, apart from the attachment.
  [[nodiscard]] bool is_allowed(Incarnation issuer, const WordOperation& operation) {
    if (!device_.is_word(operation.offset) || operation.checksum != operation.compute_checksum())
      return false;
    if (operation.kind == WordOperation::Kind::load) return true;
    if (issuer == Incarnation::none) return false;
    switch (operation.kind) {
      case WordOperation::Kind::store: {
        if (RACKPOOL_MUTANT(device_allows_any_word_store)) return true;
        const PoolOffset record = device_.get_geometry().get_record_offset(get_node_id(issuer));
        return operation.offset >= record && operation.offset - record < kRecordBytes;
      }
      case WordOperation::Kind::fetch_add:
        return device_.is_control_word(operation.offset);
      case WordOperation::Kind::compare_exchange:
        return device_.is_control_word(operation.offset) || is_index_word(operation.offset) ||
               can_change_permission(issuer, operation);
      default:
        return false;
    }
  }

  // Resets the record and attaches the next incarnation. Fails with `conflict` unless the port is
  // free, and with `unavailable` while its link is cut or stalled. The caller excludes concurrent
  // attaches on one port.
  [[nodiscard]] Result<Incarnation> attach(NodeId node_id, std::uint64_t first_record_word,
                                           const HostId& host = {}) {
    RACKPOOL_TRY(device_.check_node_id(node_id));
    const PortWord port = load_port(node_id);
    RACKPOOL_ASSIGN(incarnation, compute_next_incarnation(node_id, port));
    if (!port.is_free()) return make_port_conflict_error(node_id);
    has_attached_port_.store(true);
    RACKPOOL_TRY(load_faults(node_id).check_attachable(node_id));
    written_lines_.clear_port(node_id);
    // The host changes only while the port reads as free.
    memory_.add_barrier();
    const Geometry& geometry = device_.get_geometry();
    for (std::uint64_t position = 0; position < kRecordBytes; position += kWordBytes) {
      store_word(geometry.get_record_offset(node_id) + position,
                 position == 0 ? first_record_word : 0);
    }
    const PoolOffset line = Geometry::get_port_offset(node_id);
    store_word(line + offsetof(PortLine, pool_id), geometry.pool_id);
    store_word(line + offsetof(PortLine, host.machine), host.machine);
    store_word(line + offsetof(PortLine, host.boot), host.boot);
    store_word(line + offsetof(PortLine, host.inode), host.inode);
    update_port(node_id, [&](PortWord) { return PortWord{incarnation, PortState::attached}; });
    return incarnation;
  }

  // The transitions ignore an incarnation that is not its port's latest, or is past them.
  void detach(Incarnation incarnation) { advance_port({incarnation, PortState::detached}); }
  // An operation that another thread has begun may still take effect. The transport waits for it,
  // and then calls `finish_revocation`. Returns whether `incarnation` is now `revoking`.
  bool begin_revocation(Incarnation incarnation) {
    if (!device_.has_port(incarnation)) return false;
    advance_port({incarnation, PortState::revoking});
    const PortWord port = load_port(get_node_id(incarnation));
    return port.incarnation == incarnation && port.state == PortState::revoking;
  }
  // A transport with one thread needs no `begin_revocation`.
  void finish_revocation(Incarnation incarnation, bool should_quarantine = false) {
    if (RACKPOOL_MUTANT(revoke_without_quarantine)) should_quarantine = false;
    advance_port({incarnation, PortState::revoked, should_quarantine});
  }
  // As `finish_revocation`, and also ends a quarantine.
  void release_port(Incarnation incarnation) {
    if (!device_.has_port(incarnation)) return;
    update_port(get_node_id(incarnation), [&](PortWord port) {
      return port.incarnation == incarnation ? PortWord{incarnation, PortState::revoked} : port;
    });
  }

  // A cut also detaches the port. `node_id` is in range.
  void set_faults(NodeId node_id, FaultState faults) {
    if (faults.is_cut()) detach(load_port(node_id).incarnation);
    store_word(PortLine::get_faults_offset(node_id), faults.word);
  }

 private:
  [[nodiscard]] TimeLine load_time_line(PoolOffset offset) {
    return TimeLine::load_words(offset,
                                [this](PoolOffset word) { return memory_.peek_word(word); });
  }
  // Whether a node of an earlier executor has neither left nor been revoked. It is false after the
  // first `attach`.
  [[nodiscard]] bool has_inherited_nodes() {
    if (has_attached_port_.load()) return false;
    for (std::uint32_t id = 0; id < device_.get_geometry().port_count; ++id) {
      const PortState state = load_port(NodeId{id}).state;
      if (state == PortState::attached || state == PortState::detached) return true;
    }
    return false;
  }
  // A line needs no redo log, and is visible before any result.
  std::uint64_t advance_time(PoolOffset offset) {
    const std::scoped_lock lock(clock_mutex_);
    const TimeLine stored = clock_.is_running() ? TimeLine{} : load_time_line(offset);
    // In a rolling upgrade, the wall offset is that of a node's host.
    if (stored.is_written_by_node() && has_inherited_nodes()) clock_.ignore_wall_offset();
    const TimeLine& line = clock_.advance_time(stored);
    memory_.store_lines({offset, line.get_bytes()});
    return static_cast<std::uint64_t>(line.time.count());
  }

  [[nodiscard]] bool is_index_word(PoolOffset offset) {
    const std::optional<SegmentId> segment = device_.find_segment(offset);
    return segment && Permission::decode(
                          memory_.peek_word(device_.get_geometry().get_permission_offset(*segment)))
                          .holds_index();
  }

  [[nodiscard]] bool can_change_permission(Incarnation issuer, const WordOperation& operation) {
    if (!device_.is_permission_change(operation)) return false;
    const Incarnation next = Permission::decode(operation.operand).owner;
    if (next != Incarnation::none && next != issuer) return false;
    const Permission previous = Permission::decode(operation.expected);
    // A damaged word may name an owner that has never existed.
    if (previous.owner == issuer || !device_.has_port(previous.owner)) return true;
    const PortWord port = load_port(get_node_id(previous.owner));
    return previous.owner != port.incarnation || port.allows_takeover(previous);
  }

  // Returns whether `write`, which crosses no segment's boundary, is allowed, and records it.
  [[nodiscard]] bool admit_write(Incarnation issuer, const LineWrite& write) {
    const std::optional<SegmentId> segment = device_.find_segment(write.offset);
    if (issuer == Incarnation::none || !segment) return false;
    if (RACKPOOL_MUTANT(device_allows_any_segment_write)) return true;
    const Geometry& geometry = device_.get_geometry();
    const auto permission =
        Permission::decode(memory_.peek_word(geometry.get_permission_offset(*segment)));
    const std::uint64_t segment_bytes = geometry.get_segment_bytes();
    if (permission.owner != issuer || !permission.is_writable) return false;
    const std::uint64_t position = to_integer(write.offset) & (segment_bytes - 1);
    const std::uint64_t sealed_bytes = permission.get_read_only_bytes(issuer, segment_bytes);
    for (std::uint64_t done = 0; done < write.bytes.size() && position + done < sealed_bytes;
         done += kLineBytes) {
      if (!has_overwrite_key(write.offset + done, write.bytes.subspan(done))) return false;
    }
    if (!permission.is_write_once()) return true;
    std::vector<PoolOffset> repeated_lines;
    written_lines_.mark_lines(get_node_id(issuer), *segment, {write.offset, write.bytes.size()},
                              repeated_lines);
    return std::ranges::all_of(repeated_lines, [&](PoolOffset line) {
      return can_overwrite(line, write.bytes.subspan(line - write.offset, kLineBytes));
    });
  }

  // A node's cache may write the same contents back twice.
  [[nodiscard]] bool can_overwrite(PoolOffset line, Bytes contents) {
    std::array<std::uint64_t, kWordsPerLine> words{};
    std::memcpy(words.data(), contents.data(), kLineBytes);
    if (has_overwrite_key(line, contents)) return true;
    for (std::size_t index = 0; index < kWordsPerLine; ++index) {
      if (memory_.peek_word(line + index * kWordBytes) != words[index]) return false;
    }
    return true;
  }

  // It is ordered only by barriers.
  void store_word(PoolOffset offset, std::uint64_t value) {
    memory_.begin_batch();
    memory_.update_word(offset, [value](std::uint64_t) { return value; });
  }

  // Whoever sees the new state sees all that the port did before, and its record.
  template <typename Modifier>
  void update_port(NodeId node_id, Modifier modify) {
    RACKPOOL_MUTANT(change_port_without_barrier) ? memory_.begin_batch() : memory_.add_barrier();
    memory_.update_word(Geometry::get_port_offset(node_id), [&](std::uint64_t word) {
      return modify(PortWord::decode(word)).encode();
    });
    memory_.add_barrier();
  }

  void advance_port(const PortWord& target) {
    if (!device_.has_port(target.incarnation)) return;
    update_port(get_node_id(target.incarnation), [&](PortWord port) {
      const bool is_behind = port.incarnation == target.incarnation &&
                             port.state >= PortState::attached && port.state < target.state;
      return is_behind ? target : port;
    });
  }

  const Device& device_;
  Memory memory_;
  WrittenLines written_lines_;
  std::atomic<bool> has_attached_port_{false};
  std::mutex clock_mutex_;
  ExecutorClock clock_;
};

}  // namespace rackpool
