#include "simulator/checkers/block_checker.h"

#include "core/layout/level_directory.h"

namespace rackpool::simulation {
namespace {

// The format of a slot, as docs/formats.md gives it.
bool is_tentative(std::uint64_t word) { return (word >> 47 & 1) != 0; }
bool is_marker(std::uint64_t word) { return (word >> 44 & 0xf) == 0xb; }
std::uint64_t decode_offset(std::uint64_t word) { return (word & 0x3f'ffff'ffff) * kLineBytes; }
// Offset 0 stands for a value whose block is destroyed.
bool is_committed(std::uint64_t word) {
  return word >> 48 != 0 && !is_tentative(word) && decode_offset(word) != 0;
}

std::uint64_t decode_block_bytes(std::uint64_t word) {
  const std::uint64_t size_class = word >> 38 & 0xff;
  if (size_class <= 32) return size_class * kLineBytes;
  return (16 + size_class % 16) * kLineBytes << (size_class / 16 - 1);
}

}  // namespace

BlockChecker::BlockChecker(Scheduler& scheduler, SimulatedPool& pool, Recorder& recorder,
                           const Layout& layout, FenceChecker& fences, ValueChecker& values,
                           DeadlineChecker& deadlines)
    : scheduler_(scheduler),
      pool_(pool),
      recorder_(recorder),
      fences_(fences),
      values_(values),
      deadlines_(deadlines),
      layout_(layout),
      safe_epoch_(layout.safe_epoch),
      transactions_{layout.transactions, layout.get_transaction_count() * kTransactionBytes},
      first_offset_(to_integer(pool.get_geometry().get_segment_offset({}))),
      lines_((to_integer(pool.get_geometry().get_end_offset()) - first_offset_) / kLineBytes) {
  pool.add_observer(*this);
}

BlockChecker::TaskState& BlockChecker::get_task_state(const Task& task) {
  if (task.id >= tasks_.size()) tasks_.resize(task.id + 1);
  return tasks_[task.id];
}

bool BlockChecker::is_index_word(PoolOffset offset) const {
  const IndexLevels& levels = *layout_.levels;
  for (std::uint64_t bucket = 0; bucket < levels.get_total_bucket_count();) {
    const BucketArray extent = levels.get_extent(bucket);
    if (offset - extent.offset < extent.bucket_count * kLineBytes) return true;
    bucket += extent.bucket_count;
  }
  return false;
}

void BlockChecker::load_levels() {
  const Status status =
      LevelDirectory(layout_).refresh([this](PoolOffset offset, std::span<std::uint64_t> words) {
        std::memcpy(words.data(), pool_.get_device().get_address(offset), words.size_bytes());
      });
  if (!status) recorder_.report_violation("consistency", status.error().message);
}

BlockChecker::LineRange BlockChecker::get_range(std::uint64_t offset, std::uint64_t size) const {
  const std::uint64_t begin = (offset - first_offset_) / kLineBytes;
  if (begin >= lines_.size() || size == 0 || begin + size / kLineBytes > lines_.size()) {
    recorder_.report_violation("overlap", "the block of ", size, " bytes at ", format_hex(offset),
                               " is outside the segments");
  }
  return {begin, begin + size / kLineBytes};
}

BlockChecker::LineRange BlockChecker::decode_slot(std::uint64_t word) const {
  return get_range(decode_offset(word), decode_block_bytes(word));
}

std::span<BlockChecker::Line> BlockChecker::get_lines(LineRange range) {
  return std::span(lines_).subspan(range.begin, range.end - range.begin);
}

Permission BlockChecker::get_permission(std::uint64_t line) const {
  const Geometry& geometry = pool_.get_geometry();
  const SegmentId segment{static_cast<std::uint32_t>(line * kLineBytes >> geometry.segment_shift)};
  return Permission::decode(pool_.get_device().get_word(geometry.get_permission_offset(segment)));
}

void BlockChecker::check_unreferenced(LineRange range, const char* action) {
  for (std::uint64_t line = range.begin; line < range.end; ++line) {
    const auto describe = [&] {
      return concatenate("the line at ", format_hex(first_offset_ + line * kLineBytes), " was ",
                         action);
    };
    if (lines_[line].is_linked) {
      recorder_.report_violation("overlap", describe(), " while the index references it");
    }
    if (lines_[line].hold_count == 0) continue;
    for (const TaskState& task : tasks_) {
      const bool is_held = std::ranges::any_of(task.held_slots, [&](std::uint64_t word) {
        return line >= decode_slot(word).begin && line < decode_slot(word).end;
      });
      if (is_held && !fences_.is_revoked(task.incarnation)) {
        recorder_.report_violation("reuse", describe(), " while an open section of the unrevoked ",
                                   format_incarnation(task.incarnation), " holds its block");
      }
    }
    RACKPOOL_COUNT_CASE("reuse.block_of_revoked_section");
  }
}

// `permission` is that of the segment that holds `range`.
void BlockChecker::check_fault_box(LineRange range, Permission permission) {
  for (const Line& line : get_lines(range)) {
    if (!line.is_linked || line.writer == permission.owner) continue;
    const std::uint64_t position =
        (&line - lines_.data()) * kLineBytes % pool_.get_geometry().get_segment_bytes();
    if (!permission.is_writable || position < permission.sealed_bytes) {
      RACKPOOL_COUNT_CASE("fault_box.sealed_foreign_object");
      continue;
    }
    recorder_.report_violation("fault_box", "an object of ", format_incarnation(line.writer),
                               " lies in a writable segment of ",
                               format_incarnation(permission.owner));
  }
}

void BlockChecker::handle_event(std::string_view name, const EventArguments& arguments) {
  if (name == "replica_line_zeroed") {
    const std::uint64_t line_index = get_range(arguments[0], kLineBytes).begin;
    const Line& line = lines_[line_index];
    // Every line that a grower has written needs two copies.
    if (is_index_word(PoolOffset{arguments[0]}) ||
        (line.is_written && get_permission(line_index).holds_index())) {
      recorder_.report_violation("replication", "the index line at ", format_hex(arguments[0]),
                                 " is zero in a complete replica");
    }
    // Only a page in a marked segment may have a single copy.
    const bool is_marked = arguments[1] != 0;
    if (!line.is_linked || !line.is_written || (is_marked && line.value == kNoValue)) return;
    recorder_.report_violation("replication", "the linked line at ", format_hex(arguments[0]),
                               " is zero in a complete replica; its value is ", line.value,
                               ", and its segment is ", is_marked ? "marked" : "unmarked");
  }
  values_.handle_event(name, arguments);
  TaskState& task = get_task_state(scheduler_.get_current_task());
  if (name == "section_opened") {
    task.is_in_section = true;
    task.section_epoch = arguments[0];
  } else if (name == "levels_loaded" && Incarnation{arguments[0]} != Incarnation::none) {
    known_level_counts_[Incarnation{arguments[0]}] = arguments[1];
  } else if (name == "level_activated") {
    for (const auto& [incarnation, level_count] : known_level_counts_) {
      if (level_count > arguments[0] || fences_.is_revoked(incarnation)) continue;
      recorder_.report_violation("grace_period", "the unrevoked ", format_incarnation(incarnation),
                                 " does not know the insertable level ", arguments[0]);
    }
  } else if (name == "section_closed") {
    end_section(task);
  } else if (name == "marker_resolved" || name == "marker_settled" ||
             name == "transaction_recovered") {
    // Only a section ends a stall before the serial number wraps around.
    if (!task.is_in_section) recorder_.report_violation("reuse", name, " outside a read section");
  } else if (name == "object_added" && fences_.is_attached(task.allocating_incarnation)) {
    Line& line = lines_[get_range(arguments[1], kLineBytes).begin];
    line.is_new_object = true;
    line.added_value = values_.get_pending_value(arguments[1]);
  } else if (name == "block_allocated") {
    const auto [offset, size, incarnation] = arguments;
    task.allocating_incarnation = Incarnation{incarnation};
    // A detached incarnation's heap runs on for a while, without any effect.
    if (!fences_.is_attached(Incarnation{incarnation})) return;
    const LineRange range = get_range(offset, size);
    if (get_permission(range.begin).owner != Incarnation{incarnation}) {
      recorder_.report_violation("overlap", name, " at ", format_hex(offset), " by ",
                                 format_incarnation(Incarnation{incarnation}), ", not its owner");
    }
    allocate_block(range);
  }
}

// A section's epoch decides which cached lines it trusts, so the grace period must not pass it.
void BlockChecker::check_section_epoch(const TaskState& task) {
  const std::uint64_t safe_epoch = pool_.get_device().get_word(safe_epoch_);
  if (task.held_slots.empty() || task.section_epoch >= safe_epoch ||
      fences_.is_revoked(task.incarnation))
    return;
  recorder_.report_violation("grace_period", "safe_epoch is ", safe_epoch, ", but the unrevoked ",
                             format_incarnation(task.incarnation),
                             " has an open section with epoch ", task.section_epoch);
}

void BlockChecker::allocate_block(LineRange range) {
  RACKPOOL_COUNT_CASE("overlap.checked_allocation");
  check_unreferenced(range, "allocated");
  for (Line& line : get_lines(range)) {
    if (!std::exchange(line.is_allocated, true)) continue;
    recorder_.report_violation("overlap", "the block at ",
                               format_hex(first_offset_ + range.begin * kLineBytes),
                               " overlaps a block that is still allocated");
  }
}

void BlockChecker::end_section(TaskState& task) {
  task.is_in_section = false;
  for (const std::uint64_t word : task.held_slots) {
    const std::span<Line> lines = get_lines(decode_slot(word));
    if (!lines[0].is_linked) RACKPOOL_COUNT_CASE("reuse.section_held_unlinked_block");
    for (Line& line : lines) --line.hold_count;
  }
  task.held_slots.clear();
}

void BlockChecker::handle_word_load(Incarnation issuer, PoolOffset offset, std::uint64_t word) {
  if (!is_index_word(offset)) return;
  if (const auto settled = settled_markers_.find({offset, word});
      settled != settled_markers_.end() && pool_.get_device().get_word(offset).load() != word) {
    word = settled->second;
  } else if (is_marker(word) && marker_meanings_.contains(offset)) {
    word = marker_meanings_.at(offset);
  }
  if (!is_committed(word)) return;
  TaskState& task = get_task_state(scheduler_.get_current_task());
  if (!task.is_in_section) task.unprotected_load_times[word] = scheduler_.get_time();
  if (!task.is_in_section || std::ranges::count(task.held_slots, word) != 0) return;
  task.incarnation = issuer;
  task.held_slots.push_back(word);
  check_section_epoch(task);
  for (Line& line : get_lines(decode_slot(word))) ++line.hold_count;
}

// The precondition of ABA: the expected block has been freed since the task loaded the slot.
void BlockChecker::handle_compare_exchange(Incarnation issuer, const WordOperation& operation) {
  if (!is_index_word(operation.offset) || !is_committed(operation.expected) ||
      !fences_.is_attached(issuer))
    return;
  TaskState& task = get_task_state(scheduler_.get_current_task());
  if (std::ranges::count(task.held_slots, operation.expected) != 0 ||
      lines_[decode_slot(operation.expected).begin].free_time <=
          task.unprotected_load_times[operation.expected])
    return;
  recorder_.report_violation("reuse", format_incarnation(issuer), " expects the block at ",
                             format_hex(decode_offset(operation.expected)),
                             " in a slot, but it was freed since the slot's load");
}

void BlockChecker::handle_word_change(Incarnation issuer, const WordOperation& operation,
                                      std::uint64_t previous, std::uint64_t current) {
  if (is_index_word(operation.offset))
    return change_index_word(issuer, operation.offset, previous, current);
  if (const std::uint64_t position = operation.offset - transactions_.offset;
      position < transactions_.size && position % kTransactionBytes == 0 && current >> 61 == 2) {
    return commit_transaction(issuer, operation.offset);
  }
  if (std::ranges::count(layout_.level_directories, operation.offset) != 0) load_levels();
  if (operation.offset == safe_epoch_) {
    for (const TaskState& task : tasks_) check_section_epoch(task);
  }
  const Geometry& geometry = pool_.get_geometry();
  const std::uint64_t segment =
      (operation.offset - geometry.get_permission_offset({})) / kWordBytes;
  if (segment >= geometry.segment_count) return;
  const std::uint64_t line_count = geometry.get_segment_bytes() / kLineBytes;
  change_permission({segment * line_count, (segment + 1) * line_count},
                    Permission::decode(previous), Permission::decode(current));
}

void BlockChecker::change_permission(LineRange segment, Permission previous, Permission current) {
  check_fault_box(segment, current);
  if (current.holds_index()) check_unreferenced(segment, "given to the index");
  if (!current.holds_index() &&
      is_index_word(PoolOffset{first_offset_ + segment.begin * kLineBytes}))
    recorder_.report_violation("overlap", "a segment of a published level has left the index");
  if (current == Permission{}) check_unreferenced(segment, "returned to the pool");
  std::uint64_t position = 0;
  for (Line& line : get_lines(segment)) {
    const bool was_writable = previous.is_writable && position >= previous.sealed_bytes;
    const bool is_writable = current.is_writable && position >= current.sealed_bytes;
    position += kLineBytes;
    if (current == Permission{}) {
      line.is_allocated = false;
      line.is_new_object = false;
      line.is_written = false;
      line.free_time = scheduler_.get_time();
    } else if (line.is_linked && was_writable && !is_writable) {
      deadlines_.check_sealed(previous.owner, line.link_time);
    } else if (line.is_linked && !was_writable && is_writable) {
      recorder_.report_violation("fault_box", "a sealed object became writable again for ",
                                 format_incarnation(current.owner));
    }
  }
}

void BlockChecker::change_index_word(Incarnation issuer, PoolOffset slot, std::uint64_t previous,
                                     std::uint64_t current) {
  tentative_slots_.erase(slot);
  if (is_tentative(current)) tentative_slots_[slot] = issuer;
  if (is_marker(previous)) {
    if (pool_.has_back_end()) settled_markers_[{slot, previous}] = current;
    if (marker_meanings_.extract(slot).mapped() == current) return;
    recorder_.report_violation("atomicity", format_incarnation(issuer), " replaced the marker at ",
                               format_hex(to_integer(slot)),
                               " by a word that it does not stand for");
  }
  if (!is_marker(current)) return change_slot(issuer, previous, current);
  marker_meanings_[slot] = previous;
}

void BlockChecker::commit_transaction(Incarnation issuer, PoolOffset descriptor) {
  RACKPOOL_COUNT_CASE("atomicity.commit");
  const Device& device = pool_.get_device();
  for (auto& [slot, meaning] : marker_meanings_) {
    const std::uint64_t marker = device.get_word(slot);
    if (transactions_.offset + (marker >> 25 & 0x1fff) * kTransactionBytes != descriptor) continue;
    const std::uint64_t word =
        device.get_word(descriptor + kLineBytes + ((marker >> 38 & 0x3f) * 3 + 2) * kWordBytes);
    // A check leaves its slot unchanged.
    if (word != meaning) change_slot(issuer, std::exchange(meaning, word), word);
  }
}

void BlockChecker::change_slot(Incarnation issuer, std::uint64_t previous, std::uint64_t current) {
  // A task that is not publishing a value moves the one that the slot referenced.
  ValueId value = values_.get_pending_value(decode_offset(current));
  Incarnation writer = issuer;
  if (is_committed(previous)) {
    const std::span<Line> lines = get_lines(decode_slot(previous));
    // On several devices, a detached node's commit may take effect after its call has returned.
    const bool is_new = is_committed(current) && lines_[decode_slot(current).begin].is_new_object;
    if (value == kNoValue && !is_new && (!pool_.has_back_end() || fences_.is_attached(issuer))) {
      value = lines[0].value;
      writer = lines[0].writer;
    }
    for (Line& line : lines) line.is_linked = false;
  }
  if (!is_committed(current)) return;
  const LineRange range = decode_slot(current);
  if (get_permission(range.begin).owner != issuer) {
    recorder_.report_violation("overlap", format_incarnation(issuer), " linked the block at ",
                               format_hex(decode_offset(current)), ", which it does not own");
  }
  check_unreferenced(range, "linked");
  // A commit that takes effect after its call has returned has no pending value.
  if (value == kNoValue && lines_[range.begin].is_new_object && !fences_.is_attached(issuer))
    value = lines_[range.begin].added_value;
  for (Line& line : get_lines(range)) {
    line.is_linked = true;
    line.object_offset = (&line - &lines_[range.begin]) * kLineBytes;
    line.link_time = scheduler_.get_time();
    line.value = value;
    line.writer = writer;
    if (line.is_damaged && writer == issuer) values_.mark_damaged(value, line.object_offset);
  }
  if (writer != issuer) RACKPOOL_COUNT_CASE("fault_box.moved_foreign_value");
  check_fault_box(range, get_permission(range.begin));
}

void BlockChecker::handle_line_change(Incarnation issuer, PoolOffset offset, Bytes) {
  const LineRange range = get_range(to_integer(offset), kLineBytes);
  Line& line = lines_[range.begin];
  line.is_written = true;
  line.is_damaged = fences_.is_task_wild();
  if (!line.is_damaged) return check_unreferenced(range, "overwritten");
  RACKPOOL_COUNT_CASE("fault_box.damaged_line");
  // An unlinked version may still have readers. Only its writer's wild stores excuse `corrupt`.
  if (line.writer == issuer) values_.mark_damaged(line.value, line.object_offset);
}

void BlockChecker::check_rolled_back(Incarnation incarnation) {
  RACKPOOL_COUNT_CASE("deadlines.rollback");
  for (const auto& [slot, issuer] : tentative_slots_) {
    if (issuer != incarnation) continue;
    recorder_.report_violation("deadlines", "the tentative slot of ", format_incarnation(issuer),
                               " at ", format_hex(to_integer(slot)), " is not rolled back");
  }
}

std::vector<PoolOffset> BlockChecker::list_linked_blocks(std::span<const PoolOffset> slots) const {
  std::vector<PoolOffset> blocks;
  for (const PoolOffset slot : slots) {
    const std::uint64_t word = pool_.get_device().get_word(slot);
    if (is_committed(word)) blocks.push_back(PoolOffset{decode_offset(word)});
  }
  return blocks;
}

}  // namespace rackpool::simulation
