#include "native_simulator/node_workload.h"

#include <set>

#include "simulator/engine/simulated_pool.h"

namespace rackpool::simulation {
namespace {

using Kind = WordOperation::Kind;

class NodeThread {
 public:
  NodeThread(WorkloadContext& context, Port& port, WriterSlot& slot)
      : context_(context),
        random_(context.random),
        device_(context.device),
        port_(port),
        geometry_(port.get_geometry()),
        slot_(slot) {}

  // Returns whether the port is still attached.
  bool perform_operation() {
    if (random_.draw_percent(context_.revocation_percent)) revoke_random_node();
    const auto operation =
        random_.draw_from({&NodeThread::increment_counters, &NodeThread::increment_counters,
                           &NodeThread::increment_shared_counter, &NodeThread::load_counters,
                           &NodeThread::load_line, &NodeThread::publish_line,
                           &NodeThread::change_permission, &NodeThread::change_permission});
    (this->*operation)();
    const bool is_revoked =
        device_.get_port(get_node_id(slot_.incarnation)).has_revoked(slot_.incarnation);
    const bool is_attached = port_.is_attached();
    if (is_attached && is_revoked)
      report_violation("fencing", "reads as attached after its revocation");
    if (!is_attached && context_.expects_no_detachment)
      report_violation("liveness", "was detached");
    return is_attached;
  }

 private:
  [[noreturn]] void report_violation(const char* checker, const char* text) const {
    context_.recorder.report_violation(checker, format_incarnation(slot_.incarnation), " ", text);
  }

  void revoke_random_node() {
    const NodeId victim{static_cast<std::uint32_t>(random_.draw_below(geometry_.port_count))};
    const Incarnation incarnation = device_.get_port(victim).incarnation;
    if (incarnation == Incarnation::none) return;
    port_.revoke({&incarnation, 1});
    if (!device_.get_port(victim).has_revoked(incarnation) && port_.is_attached()) {
      report_violation("fencing", "returned from a revocation that is not visible");
    }
  }

  void increment_counters() {
    std::vector<WordOperation> batch;
    const std::uint64_t first_value = slot_.issued_count;
    for (std::uint64_t count = random_.draw_from({1, 2, 2, 5}); count > 0; --count) {
      batch.push_back({Kind::fetch_add, slot_.first_counter, 1});
      batch.push_back({Kind::compare_exchange, slot_.second_counter, slot_.issued_count + 1,
                       slot_.issued_count});
      ++slot_.issued_count;
    }
    port_.execute(batch);
    for (std::size_t index = 0; index < batch.size() && batch[index].result != kAllOnes; ++index) {
      if (batch[index].result != first_value + index / 2) {
        report_violation("exactly_once", "got the result of another increment");
      }
      if (device_.get_word(batch[index].offset) <= batch[index].result) {
        report_violation("visibility", "returned from an increment that is not visible");
      }
    }
  }

  void increment_shared_counter() {
    std::vector<WordOperation> batch(random_.draw_from({1, 3}),
                                     {Kind::fetch_add, geometry_.get_control_offset(), 1});
    port_.execute_unordered(batch);
    if (!std::ranges::is_sorted(batch, {}, &WordOperation::result)) {
      report_violation("ordering", "changed one word out of order");
    }
    for (const WordOperation& operation : batch) {
      if (operation.result != kAllOnes &&
          !context_.shared_results.insert(operation.result).second) {
        report_violation("exactly_once", "got a result that another increment got");
      }
    }
  }

  void load_counters() {
    const WriterSlot& slot = device_.get_slots()[random_.draw_below(device_.get_slots().size())];
    const std::uint64_t minimum = device_.get_word(slot.second_counter);
    std::array<WordOperation, 2> loads{
        {{.offset = slot.second_counter}, {.offset = slot.first_counter}}};
    port_.execute(loads);
    if (loads[0].result < minimum) report_violation("visibility", "loaded a stale word");
    if (loads[1].result < loads[0].result)
      report_violation("ordering", "loaded words out of order");
  }

  void load_line() {
    const PoolOffset line = geometry_.get_control_offset();
    const std::uint64_t minimum = device_.get_word(line);
    std::array<std::uint64_t, kWordsPerLine> words{};
    switch (random_.draw_below(5)) {
      case 0:
        port_.load_word_lines({&line, 1}, words);
        break;
      case 1:
        port_.load_words(line, words);
        break;
      case 2:
        port_.invalidate(line, kLineBytes);
        port_.barrier();
        port_.load(line, std::as_writable_bytes(std::span(words)));
        break;
      case 3: {
        WordOperation load{.offset = line};
        port_.execute_unordered({&load, 1});
        words[0] = load.result;
        break;
      }
      default:
        port_.load_batch({{CachedLoad{line, std::as_writable_bytes(std::span(words)), true}}});
    }
    if (words[0] < minimum) report_violation("visibility", "loaded a stale line");
  }

  void publish_line() {
    if (!permission_.is_writable) return;
    const PoolOffset line = geometry_.get_segment_offset(segment_) + permission_.sealed_bytes +
                            random_.draw_below(kSealBytes / kLineBytes) * kLineBytes;
    if (permission_.is_write_once() && !written_lines_.insert(line).second) return;
    std::array<std::uint64_t, kWordsPerLine> words{};
    words.fill(slot_.published_word = random_.draw_bits());
    // Earlier contents fill the payload ring, and the load leaves an old copy in this host's cache.
    const std::array<std::uint64_t, kWordsPerLine> earlier_words{random_.draw_bits()};
    std::vector writes(permission_.is_write_once() ? 0 : random_.draw_from({0, 0, 0, 5}),
                       LineWrite{line, std::as_bytes(std::span(earlier_words))});
    writes.push_back({line, std::as_bytes(std::span(words))});
    std::array<std::uint64_t, kWordsPerLine> loaded{};
    port_.load(line, std::as_writable_bytes(std::span(loaded)));
    port_.store_and_flush(writes);
    port_.barrier();
    port_.load(line, std::as_writable_bytes(std::span(loaded)));
    if (loaded != words && port_.is_attached())
      report_violation("visibility", "did not load its own store");
    std::ignore =
        port_.compare_exchange(slot_.pointer, device_.get_word(slot_.pointer), to_integer(line));
    if (permission_.is_write_once() && !context_.expects_no_detachment && random_.draw_percent(25))
      overwrite_line(line);
  }

  // Any successor of the executor that has written `line` must deny it.
  void overwrite_line(PoolOffset line) {
    const std::array<std::uint64_t, kWordsPerLine> words{random_.draw_bits()};
    port_.store_and_flush({{LineWrite{line, std::as_bytes(std::span(words))}}});
    port_.barrier();
    if (device_.get_word(line) == words[0]) report_violation("fault_box", "overwrote a line");
  }

  // Claims a segment or takes one over, seals a part of it, or releases it.
  void change_permission() {
    Permission expected = permission_;
    Permission desired{slot_.incarnation, true, expected.label, expected.sealed_bytes + kSealBytes};
    if (!permission_.is_writable) {
      segment_ = SegmentId(random_.draw_below(geometry_.segment_count));
      expected = Permission::decode(port_.load_word(geometry_.get_permission_offset(segment_)));
      const PoolOffset owner_port = Geometry::get_port_offset(get_node_id(expected.owner));
      if (expected != Permission{} &&
          !PortWord::decode(port_.load_word(owner_port)).allows_takeover(expected)) {
        return;
      }
      if (expected != Permission{}) RACKPOOL_COUNT_CASE("native.segment_taken_over");
      desired.sealed_bytes = 0;
      desired.label = random_.draw_percent(30) ? 1 : 0;
      written_lines_.clear();
    } else if (desired.sealed_bytes == geometry_.get_segment_bytes() || random_.draw_percent(20)) {
      desired = {};
    }
    if (port_.compare_exchange(geometry_.get_permission_offset(segment_), expected.encode(),
                               desired.encode()) == expected.encode()) {
      permission_ = desired;
    }
  }

  WorkloadContext& context_;
  Random& random_;
  const DeviceChecker& device_;
  Port& port_;
  const Geometry& geometry_;
  WriterSlot& slot_;
  SegmentId segment_{};
  // That of `segment_` while this thread owns it.
  Permission permission_;
  // If that is write-once.
  std::set<PoolOffset> written_lines_;
};

}  // namespace

void run_node_thread(WorkloadContext& context, Port& port, std::uint64_t operation_count) {
  WriterSlot* const slot = context.device.allocate_slot(port.get_incarnation());
  if (slot == nullptr) return;
  NodeThread thread(context, port, *slot);
  for (; operation_count > 0 && thread.perform_operation(); --operation_count) {
    RACKPOOL_COUNT_CASE("native.operation");
    Scheduler::get_instance()->sleep_for(context.random.draw_duration(context.max_pause));
  }
}

}  // namespace rackpool::simulation
