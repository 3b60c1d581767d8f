#include "core/pool/level_recovery.h"

#include "core/fabric/transport/file/file_fabric.h"
#include "core/index/bucket_check.h"
#include "core/index/index_scan.h"
#include "core/index/object_reader.h"
#include "core/index/transaction_table.h"
#include "core/pool/stored_layout.h"

namespace rackpool {
namespace {

class LevelRecovery {
 public:
  LevelRecovery(const PoolFile& file, Port& port, const Layout& layout)
      : file_(file), port_(port), layout_(layout), is_segment_used_(layout.get_segment_count()) {}

  Result<std::optional<std::uint64_t>> recover_values() {
    is_directory_damaged_ = !directory_.refresh(port_);
    RACKPOOL_TRY(find_lost_slots());
    RACKPOOL_TRY(check_readable());
    // The words of the next level must not change while the state includes it.
    LevelState state = levels_.get_state();
    state.is_pending = false;
    RACKPOOL_TRY(store_state(state));
    if (is_directory_damaged_ || !slots_.empty()) RACKPOOL_TRY(add_level());
    for (const Slot slot : slots_) RACKPOOL_TRY(link_value(slot));
    RACKPOOL_TRY(check_readable());
    return has_damaged_slots_ || lost_count_ != 0 ? std::optional(lost_count_) : std::nullopt;
  }

 private:
  // After a read error every word looks damaged.
  [[nodiscard]] Status check_readable() const {
    if (port_.is_attached()) return {};
    return make_error(ErrorCode::io_error, concatenate("cannot read pool file ", file_.get_path()));
  }

  [[nodiscard]] Status store_state(LevelState state) const {
    const std::uint64_t word = LevelDirectory::encode(state);
    for (const PoolOffset offset : layout_.level_directories)
      RACKPOOL_TRY(file_.write_words(offset, {&word, 1}));
    return {};
  }

  // Returns the slot of the value that the word at `offset` references, and protects its segment.
  std::optional<Slot> find_value_slot(PoolOffset offset, std::uint64_t word) {
    Slot slot(word);
    if (slot.is_marker()) slot = TransactionTable(port_, layout_).resolve_marker(offset, slot);
    if (!slot.is_committed() || slot.get_kind() != ObjectKind::value) return std::nullopt;
    if (slot.is_in_bounds(layout_))
      is_segment_used_[to_integer(layout_.get_segment_id(slot.get_offset()))] = true;
    return slot;
  }

  Status find_lost_slots() {
    for (std::uint64_t index = 0; index < levels_.get_segment_count(); ++index)
      is_segment_used_[to_integer(levels_.get_segment(index))] = true;
    std::vector<std::uint64_t> permissions(layout_.get_segment_count());
    RACKPOOL_TRY(
        file_.read_words(layout_.geometry.get_permission_offset(SegmentId{0}), permissions));
    std::vector<SegmentId> segments;
    for (std::uint32_t id = 0; id < permissions.size(); ++id) {
      if (is_segment_used_[id] || !Permission::decode(permissions[id]).holds_index()) continue;
      segments.push_back(SegmentId{id});
      is_segment_used_[id] = true;
    }
    lost_segment_count_ = segments.size();
    for (const SegmentId id : segments) RACKPOOL_TRY(read_lost_segment(id));
    return {};
  }

  Status read_lost_segment(SegmentId id) {
    std::vector<std::uint64_t> words(layout_.geometry.get_segment_bytes() / kWordBytes);
    const PoolOffset begin = layout_.get_segment_offset(id);
    RACKPOOL_TRY(file_.read_words(begin, words));
    const auto is_well_formed = [&](const std::uint64_t& word) {
      return Slot(word).is_marker() ||
             is_well_formed_slot(layout_, begin + (&word - words.data()) * kWordBytes, word);
    };
    const std::size_t well_formed_count = std::ranges::count_if(words, is_well_formed);
    // Then it is more likely that the label is damaged, or newer than the segment's bytes.
    if (!is_directory_damaged_ && well_formed_count < words.size() * 7 / 8) return {};
    has_damaged_slots_ |= well_formed_count != words.size();
    for (std::size_t index = 0; index < words.size(); ++index) {
      if (!is_well_formed(words[index])) continue;
      if (const auto slot = find_value_slot(begin + index * kWordBytes, words[index]))
        slots_.push_back(*slot);
    }
    return {};
  }

  // It is as large as the lost ones, if the pool has that many segments without a value.
  Status add_level() {
    std::uint64_t value_count = slots_.size();
    scan_index(
        port_, layout_, [](std::uint64_t word) { return Slot(word).get_fingerprint() != 0; },
        [&](PoolOffset offset, std::uint64_t word) {
          value_count += find_value_slot(offset, word) ? 1 : 0;
        });
    RACKPOOL_TRY(check_readable());
    std::vector<SegmentId> segments;
    for (std::uint32_t id = 0; id < is_segment_used_.size(); ++id) {
      if (!is_segment_used_[id] && segments.size() < lost_segment_count_)
        segments.push_back(SegmentId{id});
    }
    // An interrupted recovery may have added the level already.
    const bool has_room = value_count <= levels_.get_total_bucket_count() * kKeysPerBucket;
    if ((has_room && !is_directory_damaged_) || segments.empty() ||
        levels_.get_level_count() == kMaxLevelCount)
      return {};

    std::vector<std::uint64_t> words(layout_.geometry.get_segment_bytes() / kWordBytes);
    for (const SegmentId id : segments) {
      const PoolOffset begin = layout_.get_segment_offset(id);
      for (std::size_t index = 0; index < words.size(); ++index)
        words[index] = layout_.get_empty_word(begin + index * kWordBytes);
      RACKPOOL_TRY(file_.write_words(begin, words));
    }
    const std::uint64_t bucket_count = segments.size() * words.size() / kWordsPerLine;
    for (const auto& [offset, word] : directory_.list_level_words(bucket_count, segments))
      RACKPOOL_TRY(file_.write_words(offset, {&word, 1}));
    RACKPOOL_TRY(file_.synchronise());
    RACKPOOL_TRY(store_state({levels_.get_level_count() + 1, false,
                              (levels_.get_total_bucket_count() + bucket_count) * kKeysPerBucket}));
    return directory_.refresh(port_);
  }

  // Stores `slot` in the emptiest bucket of its key, unless one has it.
  Status link_value(Slot slot) {
    PrefixBuffer buffer;
    const std::optional<IdentifiedObject> object =
        slot.is_in_bounds(layout_) ? load_identity(port_, layout_, slot, buffer) : std::nullopt;
    std::optional<PoolOffset> target;
    if (object) {
      KeyBuckets buckets(layout_, object->probe);
      const KeyWords words = buckets.load_words(port_);
      if (std::ranges::count(words, slot.get_word()) != 0) return {};
      std::size_t max_empty_count = 0;
      for (std::size_t position = 0, empty_count = 0; position < words.size(); ++position) {
        if (position % kWordsPerLine == 0) empty_count = 0;
        const PoolOffset offset = buckets.get_slot_offset(position);
        if (words[position] != layout_.get_empty_word(offset) || ++empty_count <= max_empty_count)
          continue;
        max_empty_count = empty_count;
        target = offset;
      }
    }
    lost_count_ += target ? 0 : 1;
    const std::uint64_t word = slot.get_word();
    return target ? file_.write_words(*target, {&word, 1}) : Status();
  }

  const PoolFile& file_;
  Port& port_;
  const Layout& layout_;
  const IndexLevels& levels_ = *layout_.levels;
  const LevelDirectory directory_{layout_};
  bool is_directory_damaged_ = false;
  // Whether a segment holds a value, or a known or lost level.
  std::vector<bool> is_segment_used_;
  std::size_t lost_segment_count_ = 0;
  // Of the values that the lost levels reference.
  std::vector<Slot> slots_;
  bool has_damaged_slots_ = false;
  std::uint64_t lost_count_ = 0;
};

}  // namespace

Result<std::optional<std::uint64_t>> recover_lost_levels(const PoolFile& file) {
  RACKPOOL_ASSIGN(layout, load_stored_layout(file));
  RACKPOOL_ASSIGN(port, open_file_inspection_port(file));
  RACKPOOL_ASSIGN(lost_count, LevelRecovery(file, *port, layout).recover_values());
  // The next steps of a restore free the lost levels' segments.
  RACKPOOL_TRY(file.synchronise());
  return lost_count;
}

}  // namespace rackpool
