#include "core/pool/migration/released_contents.h"

#include <algorithm>
#include <bit>
#include <unordered_set>

#include "core/base/hash.h"
#include "core/pool/migration/released_object.h"
#include "core/pool/migration/released_state.h"

namespace rackpool::migration {
namespace {

constexpr std::uint64_t kSlotsPerBucket = 8;

struct SlotWord {
  std::uint64_t line_number : 38;
  std::uint64_t size_class : 8;
  std::uint64_t is_page : 1;
  std::uint64_t is_tentative : 1;
  // Zero in an empty slot.
  std::uint64_t fingerprint : 16;
};

// The slot of an atomic publish that has not finished.
struct MarkerWord {
  std::uint64_t serial : 25;
  std::uint64_t descriptor_index : 13;
  std::uint64_t entry_index : 6;
  // 0b1011: both high bits of the size class, the kind of a value, and the tentative bit.
  std::uint64_t signature : 4;
  std::uint64_t fingerprint : 16;
};

struct Descriptor {
  enum State : std::uint64_t { free, pending, committed, aborted };
  struct Entry {
    std::uint64_t slot_offset;
    std::uint64_t old_word;
    std::uint64_t new_word;
  };

  std::uint64_t owner : 36;
  std::uint64_t serial : 25;
  std::uint64_t state : 3;
  std::array<std::uint64_t, 7> acknowledgements;
  std::array<Entry, 64> entries;
};

// Multiples of 64 bytes up to 1 KiB, and then 16 steps for each doubling.
std::uint64_t get_block_size(std::uint64_t object_bytes) {
  const std::uint64_t step = std::max<std::uint64_t>(64, std::bit_floor(object_bytes - 1) / 16);
  return (object_bytes + step - 1) / step * step;
}

class ContentsReader {
 public:
  ContentsReader(const ReleasedPool& pool, ScanMode mode)
      : pool_(pool),
        layout_(pool.get_layout()),
        mode_(mode),
        linked_bytes_(layout_.header.segment_count) {
    contents_.attach_counts.resize(layout_.header.port_count);
  }

  Result<ReleasedContents> read_contents() {
    RACKPOOL_TRY(read_index());
    std::ranges::sort(references_, {}, [](const IndexEntry& entry) {
      return std::pair(entry.get_offset(), std::uint64_t{entry.slot_index});
    });
    for (std::span<const IndexEntry> remaining = references_; !remaining.empty();) {
      const std::uint64_t segment = layout_.get_segment_index(remaining[0].get_offset());
      const auto end = std::ranges::find_if(remaining, [&](const IndexEntry& entry) {
        return layout_.get_segment_index(entry.get_offset()) != segment;
      });
      RACKPOOL_TRY(read_segment(segment, {remaining.begin(), end}));
      remaining = {end, remaining.end()};
    }
    if (mode_ == ScanMode::verify) RACKPOOL_TRY(verify_contents());
    contents_.entries.insert(contents_.entries.begin(), damaged_.begin(), damaged_.end());
    RACKPOOL_TRY(read_attach_counts());
    return std::move(contents_);
  }

 private:
  Status read_index() {
    constexpr std::uint64_t kPartSlotCount = 1 << 17;
    const std::uint64_t slot_count = layout_.bucket_count * kSlotsPerBucket;
    for (std::uint64_t first = 0; first < slot_count; first += kPartSlotCount) {
      RACKPOOL_ASSIGN(words, pool_.read_array(get_slot_offset(first),
                                              std::min(kPartSlotCount, slot_count - first)));
      for (std::size_t index = 0; index < words.size(); ++index)
        RACKPOOL_TRY(add_slot(first + index, words[index]));
    }
    return {};
  }

  [[nodiscard]] std::uint64_t get_slot_offset(std::uint64_t slot_index) const {
    return layout_.index_offset + slot_index * 8;
  }

  // An empty slot holds 0, 1, or a constant combined with its offset. Bits 1 to 16 of a bucket's
  // last slot may hold a checksum.
  [[nodiscard]] bool is_empty_word(std::uint64_t slot_index, std::uint64_t word) const {
    constexpr std::uint64_t kConstant = 0x3fed'2c6b'a597;
    const std::uint64_t mask = slot_index % kSlotsPerBucket == 7 ? ~std::uint64_t{0x1fffe} : ~0ULL;
    const std::uint64_t parameter = layout_.parameters.empty_slot_word;
    const std::uint64_t position_bits = get_slot_offset(slot_index) / 8 % (1 << 20) << 17;
    return (parameter <= 1 && (word & mask) == parameter) ||
           (parameter != 0 && ((word ^ kConstant ^ position_bits) & mask) == 0);
  }

  // Returns the word that `marker` stands for, or nullopt if its descriptor does not confirm it.
  Result<std::optional<std::uint64_t>> resolve_marker(std::uint64_t slot_index, MarkerWord marker) {
    if (marker.descriptor_index >= 4 * layout_.header.port_count) return std::nullopt;
    RACKPOOL_ASSIGN(
        descriptors,
        pool_.read_array<Descriptor>(
            layout_.transactions_offset + marker.descriptor_index * sizeof(Descriptor), 1));
    const Descriptor& descriptor = descriptors[0];
    const Descriptor::Entry& entry = descriptor.entries[marker.entry_index];
    if (descriptor.serial != marker.serial || entry.slot_offset != get_slot_offset(slot_index) ||
        entry.new_word == 0 || descriptor.state == Descriptor::free ||
        descriptor.state > Descriptor::aborted) {
      return std::nullopt;
    }
    return descriptor.state == Descriptor::committed ? entry.new_word : entry.old_word;
  }

  Status add_slot(std::uint64_t slot_index, std::uint64_t word) {
    constexpr std::uint64_t kTentativeClass = 191;
    const auto marker = std::bit_cast<MarkerWord>(word);
    IndexEntry entry{.slot_index = slot_index, .fingerprint = marker.fingerprint};
    if (layout_.is_format_3() && marker.fingerprint != 0 && marker.signature == 0b1011) {
      RACKPOOL_ASSIGN(resolved_word, resolve_marker(slot_index, marker));
      if (!resolved_word) return add_damage(entry, IndexEntry::destroyed);
      word = *resolved_word;
    }
    if (is_empty_word(slot_index, word)) return {};
    const auto slot = std::bit_cast<SlotWord>(word);
    entry.line_number = slot.line_number;
    entry.type = slot.is_page != 0 ? IndexEntry::page : IndexEntry::value;
    entry.fingerprint = slot.fingerprint;
    if (slot.fingerprint == 0) return add_damage(entry, IndexEntry::lost);
    if (entry.get_offset() < layout_.data_offset || entry.get_offset() >= layout_.end_offset) {
      const bool is_destroyed = slot.line_number == 0 && slot.size_class == 1;
      if (is_destroyed && slot.is_page != 0) return {};
      return add_damage(entry, is_destroyed ? IndexEntry::destroyed : IndexEntry::lost);
    }
    // In format 3, a saved slot whose tentative bit has flipped still has its own size class.
    if (slot.is_tentative == 0 || (layout_.is_format_3() && slot.size_class != kTentativeClass))
      references_.push_back(entry);
    return {};
  }

  Status add_damage(IndexEntry entry, IndexEntry::Type type) {
    if (mode_ == ScanMode::verify)
      return make_torn_error(
          concatenate("slot ", entry.slot_index, " references no intact object"));
    damaged_.push_back(
        {.type = type, .slot_index = entry.slot_index, .fingerprint = entry.fingerprint});
    return {};
  }

  // The slot references a reused block or a damaged object, and belongs to its fingerprint's key.
  Status add_invalid_reference(const IndexEntry& entry) {
    if (entry.type == IndexEntry::page && mode_ != ScanMode::verify) return {};
    return add_damage(entry, IndexEntry::destroyed);
  }

  // `references` are ordered by offset.
  Status read_segment(std::uint64_t segment, std::span<const IndexEntry> references) {
    segment_bytes_.resize(layout_.segment_bytes);
    RACKPOOL_TRY(
        pool_.get_storage().read_bytes(layout_.get_segment_position(segment), segment_bytes_));
    std::vector<IndexEntry> objects;
    for (const IndexEntry& reference : references) RACKPOOL_TRY(add_reference(reference, objects));
    if (std::ranges::any_of(objects, [](auto& entry) { return entry.type == IndexEntry::value; }))
      std::erase_if(objects, [](auto& entry) { return entry.type == IndexEntry::page; });
    for (const IndexEntry& entry : objects)
      linked_bytes_[segment] += get_block_size(entry.object_bytes);
    contents_.entries.insert(contents_.entries.end(), objects.begin(), objects.end());
    return {};
  }

  // `objects` are the valid references to lower offsets of the same segment.
  Status add_reference(IndexEntry entry, std::vector<IndexEntry>& objects) {
    const std::uint64_t offset = entry.get_offset();
    const Bytes bytes = Bytes(segment_bytes_).subspan(offset % layout_.segment_bytes);
    const bool is_page = entry.type == IndexEntry::page;
    const auto object = ReleasedObject::parse(layout_, is_page, offset, bytes);
    const auto is_in_bucket = [&](const ReleasedObject& candidate) {
      return std::ranges::count(candidate.bucket_indexes, entry.slot_index / kSlotsPerBucket) != 0;
    };
    if (!object || object->fingerprint != entry.fingerprint || !is_in_bucket(*object)) {
      // A slot that references an object of another key may have replaced the slot of any key. In
      // a torn file it is probably just old, unless the fingerprint or the bucket agrees.
      const auto other =
          object || !is_page ? object : ReleasedObject::parse(layout_, false, offset, bytes);
      const bool is_overwritten = other && (mode_ != ScanMode::torn || is_in_bucket(*other) ||
                                            other->fingerprint == entry.fingerprint);
      return is_overwritten ? add_damage(entry, IndexEntry::lost) : add_invalid_reference(entry);
    }
    if (!objects.empty() && objects.back().get_offset() == offset)
      return mode_ == ScanMode::torn ? Status{} : add_damage(entry, IndexEntry::lost);
    const bool is_overlapping =
        get_block_size(object->bytes.size()) > bytes.size() ||
        (!objects.empty() &&
         offset < objects.back().get_offset() + get_block_size(objects.back().object_bytes));
    // Otherwise a damaged value is copied, and keeps reading as corrupt.
    if (is_overlapping || (mode_ != ScanMode::whole && !object->is_intact()))
      return add_invalid_reference(entry);
    if (mode_ == ScanMode::verify && !key_hashes_.insert(object->key_hash).second)
      return make_torn_error(concatenate("the key of slot ", entry.slot_index, " has two slots"));

    if (object->writer_id < contents_.attach_counts.size()) {
      std::uint64_t& attach_count = contents_.attach_counts[object->writer_id];
      attach_count = std::max(attach_count, object->writer_attach_count);
    }
    entry.object_bytes = object->bytes.size();
    objects.push_back(entry);
    return {};
  }

  // A port's recovery word is a hash of an attach count, and of whether segments are left to it.
  Result<bool> has_pending_rollback() const {
    RACKPOOL_ASSIGN(words,
                    pool_.read_array(layout_.recovery_words_offset, layout_.header.port_count));
    for (std::size_t id = 0; id < words.size(); ++id) {
      const std::uint64_t attach_count = pool_.get_port_lines()[id].port.attach_count;
      if (words[id] != mix_bits(attach_count) && words[id] != mix_bits(attach_count | 1ULL << 32))
        return true;
    }
    return false;
  }

  // An old page of the index references intact objects, but lacks the newer ones. Those are then
  // neither linked nor counted as garbage, which otherwise happens only before a rollback.
  Status verify_contents() const {
    struct SegmentWords {
      std::uint64_t garbage;
      std::uint64_t cleaner;
      std::array<std::uint64_t, 2> unused;
    };
    constexpr std::uint64_t kValueLabel = 1;
    constexpr std::uint64_t kUntiledLabel = 8;
    const std::uint64_t count = layout_.header.segment_count;
    if (!layout_.is_format_3()) return {};
    RACKPOOL_ASSIGN(permissions,
                    pool_.read_array<ReleasedPermission>(layout_.permissions_offset, count));
    RACKPOOL_ASSIGN(words, pool_.read_array<SegmentWords>(layout_.segment_words_offset, count));
    RACKPOOL_ASSIGN(is_rollback_pending, has_pending_rollback());
    for (std::size_t id = 0; id < count; ++id) {
      const ReleasedPermission permission = permissions[id];
      const std::uint64_t sealed_bytes = std::uint64_t{permission.sealed_count} * 4096;
      const std::uint64_t garbage_bytes =
          std::uint64_t{64} *
          static_cast<std::uint32_t>((words[id].garbage - 0x5bd1e9955bd1e995) * 0xf1de83e19937733d);
      const bool has_exact_count = !is_rollback_pending && permission.owner == 0 &&
                                   (permission.label & ~kUntiledLabel) == kValueLabel &&
                                   words[id].cleaner == 0;
      if ((has_exact_count && linked_bytes_[id] + garbage_bytes < sealed_bytes) ||
          (permission.is_writable == 0 && linked_bytes_[id] > sealed_bytes)) {
        return make_torn_error(concatenate("segment ", id, " has ", sealed_bytes, " bytes with ",
                                           std::min(garbage_bytes, sealed_bytes),
                                           " of garbage, but the index references ",
                                           linked_bytes_[id]));
      }
    }
    return {};
  }

  // The objects give only a lower bound, since a version may have been erased. If a port word is
  // damaged or old, the count therefore skips more attaches than a rack is likely to have made.
  Status read_attach_counts() {
    constexpr std::uint64_t kSkippedCount = 1 << 20;
    constexpr std::uint64_t kMaxCount = (1 << 25) - 1;
    using Record = std::array<std::uint64_t, 32>;
    const std::span lines = pool_.get_port_lines();
    RACKPOOL_ASSIGN(records, pool_.read_array<Record>(layout_.records_offset, lines.size()));
    const bool are_all_lost =
        !contents_.entries.empty() &&
        std::ranges::none_of(lines, [](auto& line) { return line.port.attach_count != 0; });
    for (std::size_t id = 0; id < lines.size(); ++id) {
      const ReleasedPort port = lines[id].port;
      std::uint64_t& count = contents_.attach_counts[id];
      if (std::bit_cast<std::uint64_t>(port) == 0 && count == 0 && records[id] == Record{} &&
          !are_all_lost) {
        continue;
      }
      const bool is_valid = port.node_id == id && port.attach_count != 0 &&
                            port.state != ReleasedPort::unused &&
                            port.state <= ReleasedPort::revoked;
      const bool is_exact = is_valid && port.attach_count >= count && mode_ != ScanMode::torn;
      if (is_valid) count = std::max<std::uint64_t>(count, port.attach_count);
      if (!is_exact) count = std::min(count + kSkippedCount, kMaxCount);
    }
    return {};
  }

  [[nodiscard]] tl::unexpected<Error> make_torn_error(const std::string& problem) const {
    return make_restore_error(pool_.get_storage(), "is torn: " + problem);
  }

  const ReleasedPool& pool_;
  const ReleasedLayout& layout_;
  const ScanMode mode_;
  ReleasedContents contents_;
  // The slots whose objects are not verified yet.
  std::vector<IndexEntry> references_;
  // The entries without an object.
  std::vector<IndexEntry> damaged_;
  std::vector<std::byte> segment_bytes_;
  // By segment index.
  std::vector<std::uint64_t> linked_bytes_;
  // Only for ScanMode::verify.
  std::unordered_set<std::uint64_t> key_hashes_;
};

}  // namespace

Result<ReleasedContents> read_released_contents(const ReleasedPool& pool, ScanMode mode) {
  return ContentsReader(pool, mode).read_contents();
}

}  // namespace rackpool::migration
