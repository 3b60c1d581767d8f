// Checks P2 and P5 on a shadow of the segments. It follows the index words that reach the pool, so
// it knows which lines are linked, and which an open section could hold a reference to: those of
// every committed slot that the section has loaded. Such a line must not be allocated or changed,
// and its segment must not be freed. For P6, a linked line may lie in the fault box of the
// incarnation that first published its object, until it is sealed, and in no other.
#pragma once

#include "core/layout/layout.h"
#include "simulator/checkers/deadline_checker.h"
#include "simulator/checkers/value_checker.h"
#include "simulator/engine/hooks.h"

namespace rackpool::simulation {

class BlockChecker final : public PoolObserver {
 public:
  // A range of lines, numbered from the first line of the first segment.
  struct LineRange {
    std::uint64_t begin;
    std::uint64_t end;
  };

  // Takes only the positions of the index, of the transactions and of `safe_epoch` from `layout`.
  BlockChecker(Scheduler& scheduler, SimulatedPool& pool, Recorder& recorder, const Layout& layout,
               FenceChecker& fences, ValueChecker& values, DeadlineChecker& deadlines);

  void handle_event(std::string_view name, const EventArguments& arguments);
  // Reports a tentative slot that `incarnation` has left behind.
  void check_rolled_back(Incarnation incarnation);
  [[nodiscard]] bool has_tentative_slots() const { return !tentative_slots_.empty(); }
  [[nodiscard]] std::vector<PoolOffset> list_linked_blocks(std::span<const PoolOffset> slots) const;

  void handle_word_load(Incarnation issuer, PoolOffset offset, std::uint64_t word) override;
  void handle_compare_exchange(Incarnation issuer, const WordOperation& operation) override;
  void handle_word_change(Incarnation issuer, const WordOperation& operation,
                          std::uint64_t previous, std::uint64_t current) override;
  void handle_line_change(Incarnation issuer, PoolOffset offset, Bytes line) override;

 private:
  struct Line {
    bool is_linked = false;
    // Since the segment was last free.
    bool is_allocated = false;
    // Likewise: whether a publish, and no cleaner, has started an object in it.
    bool is_new_object = false;
    // The value of that publish, if `is_new_object` is set.
    ValueId added_value = kNoValue;
    // Likewise. A block's padding and a draft's gaps are never written, and keep stale bytes.
    bool is_written = false;
    bool is_damaged = false;
    // The line's offset within its object.
    std::uint32_t object_offset = 0;
    // The value that the line belongs to while it is linked.
    ValueId value = kNoValue;
    // The incarnation that first published the line's object. Moving the object keeps it.
    Incarnation writer = Incarnation::none;
    std::uint32_t hold_count = 0;
    Duration link_time{};
    Duration free_time{};
  };
  struct TaskState {
    Incarnation allocating_incarnation = Incarnation::none;
    bool is_in_section = false;
    std::uint64_t section_epoch = 0;
    // Known once the section has loaded a slot.
    Incarnation incarnation = Incarnation::none;
    // The distinct committed slots that the open section has loaded.
    std::vector<std::uint64_t> held_slots;
    // When the task last loaded each committed slot outside a section.
    std::map<std::uint64_t, Duration> unprotected_load_times;
  };

  TaskState& get_task_state(const Task& task);
  void load_levels();
  [[nodiscard]] bool is_index_word(PoolOffset offset) const;
  [[nodiscard]] LineRange get_range(std::uint64_t offset, std::uint64_t size) const;
  [[nodiscard]] LineRange decode_slot(std::uint64_t word) const;
  [[nodiscard]] std::span<Line> get_lines(LineRange range);
  [[nodiscard]] Permission get_permission(std::uint64_t line) const;
  // `action` completes the sentence "the line was ...".
  void check_unreferenced(LineRange range, const char* action);
  void check_fault_box(LineRange range, Permission permission);
  void change_permission(LineRange segment, Permission previous, Permission current);
  void check_section_epoch(const TaskState& task);
  void allocate_block(LineRange range);
  void end_section(TaskState& task);
  // Follows a word of the index, which may be a marker.
  void change_index_word(Incarnation issuer, PoolOffset slot, std::uint64_t previous,
                         std::uint64_t current);
  void commit_transaction(Incarnation issuer, PoolOffset descriptor);
  // Follows what a slot stands for.
  void change_slot(Incarnation issuer, std::uint64_t previous, std::uint64_t current);

  Scheduler& scheduler_;
  SimulatedPool& pool_;
  Recorder& recorder_;
  FenceChecker& fences_;
  ValueChecker& values_;
  DeadlineChecker& deadlines_;
  // How many levels each incarnation knows, once it has joined.
  std::map<Incarnation, std::uint64_t> known_level_counts_;
  // This checker keeps its levels current.
  const Layout& layout_;
  PoolOffset safe_epoch_;
  PoolRange transactions_;
  std::uint64_t first_offset_;
  std::vector<Line> lines_;
  std::vector<TaskState> tasks_;
  std::map<PoolOffset, Incarnation> tentative_slots_;
  // The slots that hold a marker, and the word that each stands for.
  std::map<PoolOffset, std::uint64_t> marker_meanings_;
  // By slot and marker, the word that replaced it. On several devices, a load is reported when its
  // call returns, which may be after that.
  std::map<std::pair<PoolOffset, std::uint64_t>, std::uint64_t> settled_markers_;
};

}  // namespace rackpool::simulation
