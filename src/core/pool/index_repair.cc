#include "core/pool/index_repair.h"

#include <set>

#include "core/base/errors.h"
#include "core/fabric/transport/file/file_fabric.h"
#include "core/index/bucket_check.h"
#include "core/index/index_scan.h"
#include "core/index/object_reader.h"
#include "core/index/transaction_table.h"

namespace rackpool {
namespace {

class IndexRepair {
 public:
  IndexRepair(const PoolFile& file, Port& port, const Layout& layout)
      : file_(file), port_(port), layout_(layout), value_bytes_(layout.get_segment_count()) {
    for (std::uint64_t index = 0; index < layout.levels->get_segment_count(); ++index)
      value_bytes_[to_integer(layout.levels->get_segment(index))] = kIndexSegment;
  }

  Result<IndexContents> repair_slots() {
    RACKPOOL_TRY(update_slots(std::bind_front(&IndexRepair::verify_slot, this)));
    RACKPOOL_TRY(update_slots([this](PoolOffset offset, Slot slot) {
      if (is_superseded(offset, slot)) return Slot();
      if (slot.get_kind() == ObjectKind::value && !slot.is_destroyed()) {
        values_.push_back({offset, slot});
        value_bytes_[get_segment_index(slot)] += slot.get_block_bytes();
      }
      return slot;
    }));
    if (std::ranges::count(value_bytes_, 0) == 0) RACKPOOL_TRY(evacuate_one_segment());

    IndexContents contents;
    contents.segment_kinds.resize(value_bytes_.size());
    contents.writers.resize(kMaxNodeCount);
    RACKPOOL_TRY(update_slots([&](PoolOffset offset, Slot slot) {
      PrefixBuffer buffer;
      const std::optional<IdentifiedObject> object = load_identity(port_, layout_, slot, buffer);
      if (!object) return obsolete_slots_.contains(offset) ? Slot() : slot;
      const std::size_t segment = get_segment_index(slot);
      if (slot.get_kind() == ObjectKind::page && value_bytes_[segment] != 0) return Slot();
      contents.segment_kinds[segment] = slot.get_kind();
      contents.tenants.add_value(layout_, slot, object->probe.key.tenant);
      const Incarnation writer{object->header.incarnation};
      Incarnation& latest = contents.writers[to_integer(get_node_id(writer))];
      latest = std::max(latest, writer);
      return slot;
    }));
    return contents;
  }

 private:
  // In `value_bytes_`: the segment belongs to a level of the index.
  static constexpr std::uint64_t kIndexSegment = UINT64_MAX;

  struct Reference {
    PoolOffset slot_offset;
    Slot slot;
  };

  [[nodiscard]] std::size_t get_segment_index(Slot slot) const {
    return to_integer(layout_.get_segment_id(slot.get_offset()));
  }

  // Replaces each slot that has a fingerprint with `update(offset, slot)`.
  template <typename Update>
  Status update_slots(Update update) {
    Status status;
    scan_index(
        port_, layout_, [](std::uint64_t word) { return Slot(word).get_fingerprint() != 0; },
        [&](PoolOffset offset, std::uint64_t word) {
          const Slot slot = update(offset, Slot(word));
          if (status && slot != Slot(word)) status = store_slot(offset, slot);
        });
    return status ? check_readable() : status;
  }

  // After a read error every object looks damaged.
  Status check_readable() {
    if (port_.is_attached()) return {};
    return make_error(ErrorCode::io_error, concatenate("cannot read pool file ", file_.get_path()));
  }

  Status store_slot(PoolOffset offset, Slot slot) {
    RACKPOOL_TRY(check_readable());
    const std::uint64_t word = slot == Slot() ? layout_.get_empty_word(offset) : slot.get_word();
    return file_.write_words(offset, {&word, 1});
  }

  MutableBytes load_block(Slot slot) {
    block_.resize(slot.get_block_bytes());
    port_.load_batch({{CachedLoad{slot.get_offset(), block_, true}}});
    return block_;
  }

  // A torn file has only words that a writer has stored in that slot, although their blocks may be
  // reused. Any other word may have replaced the slot of any key of its bucket.
  bool is_overwritten(PoolOffset offset, Slot slot) {
    if (!is_well_formed_slot(layout_, offset, slot.get_word())) return true;
    if (slot.is_tentative() || slot.is_destroyed()) return false;
    PrefixBuffer buffer;
    const Bytes prefix = load_prefix(port_, slot, buffer);
    const auto probe = parse_key(layout_, ObjectKind::value, slot.get_offset(), prefix);
    if (!probe || !is_slot_of_key(layout_, *probe, offset))
      return probe && probe->tag == slot.get_tag();
    const SizeClass size_class =
        get_size_class(ObjectHeader::decode(prefix.data()).get_object_bytes());
    return probe->tag != slot.get_tag() && size_class == slot.get_size_class() &&
           !try_mark_key(*probe);
  }

  // For an object that a slot of its bucket references under another tag. Either that tag is
  // damaged, or the slot is old. Unless the object's key has a slot, it gets a destroyed one.
  bool try_mark_key(const Probe& probe) {
    KeyBuckets buckets(layout_, probe);
    const KeyWords words = buckets.load_words(port_);
    if (match_key_tag(words, probe.tag) != 0) return true;
    for (std::size_t position = 0; position < words.size(); ++position) {
      const PoolOffset offset = buckets.get_slot_offset(position);
      if (words[position] == layout_.get_empty_word(offset))
        return store_slot(offset, Slot(probe.tag, {}, {}).to_destroyed()).has_value();
    }
    return false;
  }

  Slot verify_slot(PoolOffset offset, Slot slot) {
    if (slot.is_marker()) slot = TransactionTable(port_, layout_).resolve_marker(offset, slot);
    if (is_overwritten(offset, slot)) return kLostSlot;
    if (!slot.is_committed()) return {};
    const Slot lost = slot.get_kind() == ObjectKind::value ? slot.to_destroyed() : Slot();
    if (!slot.is_in_bounds(layout_) || value_bytes_[get_segment_index(slot)] == kIndexSegment)
      return lost;
    const Bytes block = load_block(slot);
    const std::optional<IdentifiedObject> object = identify_object(layout_, slot, block);
    if (!object || !is_slot_of_key(layout_, object->probe, offset)) return lost;
    const auto& [header, probe] = *object;
    if (!is_value_intact(header, header.compute_identity(probe.hash), block)) return lost;
    // The slot may be that of a larger version, which had the same address.
    return {slot.get_tag(), slot.get_offset(), get_size_class(header.get_object_bytes())};
  }

  // Whether another slot has a later intact version of the key. Versions of different nodes have
  // no order, so the choice between those is arbitrary.
  bool is_superseded(PoolOffset offset, Slot slot) {
    std::array<PrefixBuffer, 2> buffers;
    const std::optional<IdentifiedObject> object = load_identity(port_, layout_, slot, buffers[0]);
    if (!object) return false;
    const auto& [header, probe] = *object;
    KeyBuckets buckets(layout_, probe);
    const KeyWords words = buckets.load_words(port_);
    for (std::size_t position = 0; position < words.size(); ++position) {
      const Slot other(words[position]);
      const PoolOffset other_offset = buckets.get_slot_offset(position);
      if (other.get_tag() != probe.tag || other_offset == offset) continue;
      if (other.is_destroyed()) {
        obsolete_slots_.insert(other_offset);
        continue;
      }
      const std::optional<ObjectHeader> duplicate =
          match_object(probe, other, load_prefix(port_, other, buffers[1]));
      if (duplicate && get_order(*duplicate) >= get_order(header)) return true;
    }
    return false;
  }

  static std::pair<std::uint64_t, std::uint64_t> get_order(const ObjectHeader& header) {
    return {header.incarnation, header.sequence};
  }

  // Old slots can reference every segment that was free, and cleaning needs one as a destination.
  // Moves the values of the emptiest segment into the gaps around the other values.
  Status evacuate_one_segment() {
    const std::size_t source = std::ranges::min_element(value_bytes_) - value_bytes_.begin();
    std::ranges::sort(values_, {}, [&](const Reference& value) {
      return std::pair(get_segment_index(value.slot) == source, value.slot.get_offset());
    });
    PoolOffset gap{};
    // Of the segment that `gap` is in.
    PoolOffset segment_end{};
    for (std::size_t index = 0; value_bytes_[source] != 0;) {
      const Slot next = values_[index].slot;
      const bool is_last_gap = get_segment_index(next) == source;
      const auto [slot_offset, slot] = values_.back();
      if (gap + slot.get_block_bytes() >
          (is_last_gap ? segment_end : std::min(segment_end, next.get_offset()))) {
        if (is_last_gap) break;
        if (next.get_offset() >= segment_end) {
          gap = layout_.get_segment_offset(layout_.get_segment_id(next.get_offset()));
          segment_end = gap + layout_.geometry.get_segment_bytes();
          continue;
        }
        gap = std::max(gap, next.get_offset() + next.get_block_bytes());
        ++index;
        continue;
      }
      const MutableBytes block = load_block(slot);
      relocate_object(block, slot.get_offset(), gap);
      RACKPOOL_TRY(file_.write_bytes(PoolFileLayout(layout_.geometry).get_position(gap), block));
      RACKPOOL_TRY(store_slot(slot_offset, {slot.get_tag(), gap, slot.get_size_class()}));
      value_bytes_[source] -= block.size();
      gap = gap + block.size();
      values_.pop_back();
    }
    return {};
  }

  const PoolFile& file_;
  Port& port_;
  const Layout& layout_;
  std::vector<std::byte> block_;
  std::vector<Reference> values_;
  // Destroyed slots whose key also has an intact version.
  std::set<PoolOffset> obsolete_slots_;
  // By segment id.
  std::vector<std::uint64_t> value_bytes_;
};

}  // namespace

Result<IndexContents> repair_index(const PoolFile& file, const Layout& layout) {
  RACKPOOL_ASSIGN(port, open_file_inspection_port(file));
  return IndexRepair(file, *port, layout).repair_slots();
}

}  // namespace rackpool
