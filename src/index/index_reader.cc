#include "index/index_reader.h"

#include <algorithm>

#include "base/errors.h"
#include "index/bucket_check.h"

namespace rackpool {
namespace {

// Where round trips cost nothing, a batch is split into groups whose scratch fits the processor's
// first-level cache.
constexpr std::size_t kDirectGroupSize = 64;

// Up to this many bytes in a batch, one more copy costs less than a round trip over a network.
constexpr std::size_t kMaxWholeBlockBytes = std::size_t{192} << 10;

// Most values are short enough to save the call of memcpy.
[[gnu::always_inline]] inline void copy_value(const std::byte* source, std::size_t size,
                                              std::byte* output) {
  const auto copy_both_ends = [&]<std::size_t kCount>() {
    std::memcpy(output, source, kCount);
    std::memcpy(output + size - kCount, source + size - kCount, kCount);
  };
  if (size > 32 && size <= 64) return copy_both_ends.operator()<32>();
  if (size >= 8 && size <= 16) return copy_both_ends.operator()<8>();
  std::copy_n(source, size, output);
}

}  // namespace

Status check_key(ObjectKind kind, Key key) {
  if (is_valid_key(kind, key)) return {};
  const bool is_name_valid = is_valid_key(kind, {"tenant", key.name});
  return make_error(ErrorCode::invalid_argument,
                    concatenate(is_name_valid ? "the tenant name has " : "the key has ",
                                (is_name_valid ? key.tenant : key.name).size(),
                                " bytes, but must have from 1 to ",
                                is_name_valid ? kMaxTenantBytes : kMaxKeyBytes));
}

IndexReader::IndexReader(Port& port, const Layout& layout, StampTable* stamps,
                         const DamageReporter& damage)
    : port_(port), layout_(layout), stamps_(stamps), damage_(damage), ranges_(port) {}

[[gnu::always_inline]] inline std::size_t IndexReader::get_load_bytes(
    const Batch& batch, const Candidate& candidate) const {
  const std::size_t block_bytes = candidate.slot.get_block_bytes();
  if (block_bytes <= kMaxSmallBlockBytes) [[likely]] {
    return block_bytes;
  }
  const bool is_loaded_whole =
      block_bytes * batch.lookups.size() <=
          std::min(kMaxWholeBlockBytes, port_.get_round_trip_bytes()) &&
      batch.lookups[candidate.lookup_index].output.size() >= block_bytes / 2;
  return is_loaded_whole ? block_bytes : kMaxPrefixBytes;
}

// The invalidation follows the load of the slot: a line that was filled any earlier may be left
// from the block's previous use.
[[gnu::always_inline]] inline CachedLoad IndexReader::plan_load(Slot slot, Epoch epoch,
                                                                MutableBytes output) {
  const bool is_trusted = is_stampable(slot) && stamps_->is_trusted(slot, epoch);
  if (is_trusted) RACKPOOL_EVENT(stamp_trusted);
  if (is_stampable(slot) && RACKPOOL_MUTANT(stamp_before_invalidate)) stamps_->record(slot, epoch);
  return {slot.get_offset(), output,
          !is_trusted && !RACKPOOL_MUTANT(skip_lookup_invalidate) &&
              !RACKPOOL_MUTANT(invalidate_before_slot_load)};
}

[[gnu::always_inline]] inline bool IndexReader::deliver_object(const Batch& batch,
                                                               const Candidate& candidate,
                                                               Bytes object) {
  const auto [slot, index] = candidate;
  Lookup& lookup = batch.lookups[index];
  if (is_stampable(slot)) stamps_->record(slot, batch.epoch);
  // The buffer is private and aligned, so the header needs no copy.
  const auto& header = *reinterpret_cast<const ObjectHeader*>(object.data());
  const std::uint64_t identity = header.compute_identity(hashes_[index]);
  if (!is_object_of_key(lookup.key, header, identity, slot, object)) [[unlikely]] {
    return false;
  }
  const std::size_t size = header.value_size;
  const std::size_t offset = std::min(lookup.offset, size);
  const std::size_t count = std::min(lookup.output.size(), size - offset);
  if (!lookup.result) [[unlikely]] {
    lookup.result.emplace();
  }
  *lookup.result = {size, header.get_version(layout_)};
  if (!batch.found.empty()) [[unlikely]] {
    batch.found[index] = {slot, header, identity};
  }
  if (header.is_large() || header.get_key_end() + size > object.size()) [[unlikely]] {
    if (count != 0) {
      read_range(batch, index, {slot, header, identity, offset, lookup.output.first(count)},
                 object);
    }
    return true;
  }
  const Bytes value(object.data() + header.get_key_end(), size);
  if (header.value_checksum != ObjectHeader::compute_checksum(identity, 0, value) &&
      !RACKPOOL_MUTANT(skip_checksums)) [[unlikely]] {
    lookup.result = damage_.make_error(slot);
  } else {
    copy_value(value.data() + offset, count, lookup.output.data());
  }
  return true;
}

void IndexReader::read_range(const Batch& batch, std::size_t lookup_index,
                             const RangeReader::Request& request, Bytes object) {
  if (request.header.get_object_bytes() > object.size()) {
    range_requests_.push_back(request);
    range_lookup_indexes_.push_back(lookup_index);
  } else if (!copy_verified_range(request, object)) {
    batch.lookups[lookup_index].result = damage_.make_error(request.slot);
  }
}

[[gnu::noinline]] void IndexReader::search_buckets(const Batch& batch, std::size_t lookup_index,
                                                   Bytes object) {
  Lookup& lookup = batch.lookups[lookup_index];
  if (!is_valid_key(batch.kind, lookup.key)) {
    lookup.result = tl::unexpected(check_key(batch.kind, lookup.key).error());
    return;
  }
  const Probe probe(layout_, batch.kind, lookup.key);
  const PairWords words = get_words(lookup_index);
  std::uint32_t matches = match_tag(words, probe.tag);
  if (RACKPOOL_MUTANT(read_tentative_slots) && matches == 0)
    matches = match_tag(words, probe.tag | 2);
  Slot damaged_slot;
  std::vector<std::byte> buffer;
  for (; matches != 0; matches &= matches - 1, object = {}) {
    Slot slot(words[std::countr_zero(matches)]);
    if (RACKPOOL_MUTANT(read_tentative_slots) && slot.is_tentative()) {
      slot = Slot(probe.tag, slot.get_offset(), get_size_class(kLineBytes));
    }
    if (object.empty() && slot.is_in_bounds(layout_)) {
      RACKPOOL_EVENT(block_referenced, to_integer(slot.get_offset()), slot.get_block_bytes());
      buffer.resize(get_load_bytes(batch, {slot, lookup_index}));
      port_.load_batch({{plan_load(slot, batch.epoch, buffer)}});
      object = buffer;
      if (deliver_object(batch, {slot, lookup_index}, object)) return;
    }
    RACKPOOL_EVENT(fingerprint_collided);
    if (object.empty() || !identify_object(layout_, slot, object)) damaged_slot = slot;
  }
  if (!damaged_slot.is_empty()) {
    lookup.result = damage_.make_error(damaged_slot);
  } else {
    lookup.result = may_be_lost(port_, layout_, probe, words) ? make_loss_error()
                                                              : make_error(ErrorCode::not_found);
  }
}

[[gnu::always_inline]] inline void IndexReader::hash_keys(const Batch& batch, std::size_t count) {
  KeyHasher hasher(layout_, batch.kind);
  const BucketArray buckets = layout_.index;
  for (std::size_t index = 0; index < count; ++index) {
    const std::uint64_t hash = hashes_[index] = hasher.hash_key(batch.lookups[index].key);
    const BucketPair pair = BucketPair::select(buckets, hash);
    lines_[2 * index] = pair.lines[0];
    lines_[2 * index + 1] = pair.lines[1];
  }
}

[[gnu::always_inline]] inline std::size_t IndexReader::find_candidates(const Batch& batch,
                                                                       std::size_t count) {
  std::size_t candidate_count = 0;
  std::size_t total_bytes = 0;
  for (std::size_t index = 0; index < count; ++index) {
    Lookup& lookup = batch.lookups[index];
    const PairWords words = get_words(index);
    const std::uint32_t matches =
        match_tag(words, Probe::make_tag(layout_, batch.kind, hashes_[index]));
    const Slot slot(matches == 0 ? 0 : words[std::countr_zero(matches)]);
    if (slot.is_in_bounds(layout_)) [[likely]] {
      RACKPOOL_EVENT(block_referenced, to_integer(slot.get_offset()), slot.get_block_bytes());
      if (stamps_ != nullptr) stamps_->prefetch(slot);
      candidates_[candidate_count++] = {slot, index};
      total_bytes += get_load_bytes(batch, {slot, index});
    } else if (matches == 0 && is_valid_key(batch.kind, lookup.key) &&
               has_valid_checksum(layout_, lines_[2 * index], words.first<kWordsPerLine>()) &&
               has_valid_checksum(layout_, lines_[2 * index + 1], words.last<kWordsPerLine>()) &&
               !RACKPOOL_MUTANT(read_tentative_slots)) {
      // Assigning an error costs as much as the rest of a miss.
      if (!has_error(lookup.result, ErrorCode::not_found))
        lookup.result = make_error(ErrorCode::not_found);
    } else {
      search_buckets(batch, index, {});
    }
  }
  grow_to(objects_, total_bytes);
  std::byte* output = objects_.data();
  for (std::size_t index = 0; index < candidate_count; ++index) {
    const std::size_t size = get_load_bytes(batch, candidates_[index]);
    loads_[index] = plan_load(candidates_[index].slot, batch.epoch, {output, size});
    output += size;
  }
  return candidate_count;
}

// Each step takes the whole group, so that the port issues all its loads together. Overlapping the
// steps is slower; see journal/lookup-and-publish-speed.md.
[[gnu::always_inline]] inline void IndexReader::look_up_group(const Batch& batch,
                                                              std::size_t count) {
  if (hashes_.size() < count) [[unlikely]] {
    hashes_.resize(count);
    lines_.resize(2 * count);
    words_.resize(kPairSlotCount * count);
    candidates_.resize(count);
    loads_.resize(count);
  }
  hash_keys(batch, count);
  port_.load_word_lines({lines_.data(), 2 * count}, {words_.data(), kPairSlotCount * count});
  const std::size_t candidate_count = find_candidates(batch, count);
  if (candidate_count != 0) port_.load_batch({loads_.data(), candidate_count});
  for (std::size_t index = 0; index < candidate_count; ++index) {
    if (!deliver_object(batch, candidates_[index], loads_[index].output)) [[unlikely]] {
      search_buckets(batch, candidates_[index].lookup_index, loads_[index].output);
    }
  }
  if (!range_requests_.empty()) [[unlikely]] {
    read_large_values(batch.lookups);
  }
}

void IndexReader::look_up(ObjectKind kind, std::span<Lookup> lookups, Epoch epoch,
                          std::span<FoundObject> found) {
  if (RACKPOOL_MUTANT(invalidate_before_slot_load)) {
    port_.invalidate(layout_.data_begin, layout_.data_end - layout_.data_begin);
    port_.barrier();
  }
  if (lookups.size() == 1) return look_up_group({kind, lookups, epoch, found}, 1);
  const std::size_t group_size =
      port_.get_round_trip_bytes() == 0 ? kDirectGroupSize : kMaxBatchSize;
  for (std::size_t first = 0; first < lookups.size(); first += group_size) {
    const std::size_t count = std::min(group_size, lookups.size() - first);
    look_up_group({kind, lookups.subspan(first, count), epoch,
                   found.empty() ? found : found.subspan(first, count)},
                  count);
  }
}

void IndexReader::read_large_values(std::span<Lookup> lookups) {
  ranges_.read(range_requests_);
  for (std::size_t index = 0; index < range_requests_.size(); ++index) {
    if (range_requests_[index].is_intact) continue;
    lookups[range_lookup_indexes_[index]].result = damage_.make_error(range_requests_[index].slot);
  }
  range_requests_.clear();
  range_lookup_indexes_.clear();
}

Status IndexReader::load(const FoundObject& object, std::size_t offset, MutableBytes output) {
  if (output.empty()) return {};
  RangeReader::Request request{object.slot, object.header, object.identity, offset, output};
  ranges_.read({&request, 1});
  if (!request.is_intact) return damage_.make_error(object.slot);
  return {};
}

}  // namespace rackpool
