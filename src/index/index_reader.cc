#include "index/index_reader.h"

#include <algorithm>

#include "base/errors.h"

namespace rackpool {
namespace {

template <typename T>
void grow_to(std::vector<T>& elements, std::size_t size) {
  if (elements.size() < size) [[unlikely]] {
    elements.resize(std::max(size, 2 * elements.size()));
  }
}

// A block that may hold a small value is loaded whole; of a larger one, only the header and key.
std::size_t get_load_bytes(Slot slot) {
  return slot.get_block_bytes() <= kMaxSmallBlockBytes ? slot.get_block_bytes() : kMaxPrefixBytes;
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

void IndexReader::look_up(ObjectKind kind, std::span<Lookup> lookups, Epoch epoch,
                          std::span<FoundObject> found) {
  for (std::size_t first = 0; first < lookups.size(); first += kMaxBatchSize) {
    const std::size_t count = std::min(kMaxBatchSize, lookups.size() - first);
    look_up_batch(kind, lookups.subspan(first, count), epoch,
                  found.empty() ? found : found.subspan(first, count));
  }
}

void IndexReader::look_up_batch(ObjectKind kind, std::span<Lookup> lookups, Epoch epoch,
                                std::span<FoundObject> found) {
  if (RACKPOOL_MUTANT(invalidate_before_slot_load)) {
    port_.invalidate(layout_.data_begin, layout_.data_end - layout_.data_begin);
    port_.barrier();
  }
  load_buckets(kind, lookups);
  const std::size_t candidate_count = load_candidates(lookups, epoch);

  std::size_t matched_index = lookups.size();
  for (std::size_t index = 0; index < candidate_count; ++index) {
    const auto [slot, lookup_index, needs_stamp] = candidates_[index];
    if (needs_stamp) stamps_->record(slot, epoch);
    // An erase and an insert between the two bucket loads can leave two matches. Either is valid.
    if (lookup_index == matched_index) continue;
    Lookup& lookup = lookups[lookup_index];
    const Probe& probe = probes_[lookup_index];
    const Bytes object = loads_[index].output;
    const std::optional<ObjectHeader> header = match_object(probe, slot, object);
    if (!header) [[unlikely]] {
      RACKPOOL_EVENT(fingerprint_collided);
      const bool is_other_key = identify_object(layout_, slot, object).has_value();
      if (!is_other_key) {
        lookup.result = make_damage_error(slot);
      } else if (lookup.result) {
        lookup.result = make_error(ErrorCode::not_found);
      }
      continue;
    }
    matched_index = lookup_index;

    const std::uint64_t identity = header->compute_identity(probe.hash);
    const std::size_t size = header->value_size;
    const std::size_t count = std::min(lookup.output.size(), size - std::min(lookup.offset, size));
    lookup.result = ValueInfo{size, header->get_version(layout_)};
    if (!found.empty()) found[lookup_index] = {slot, *header, identity};
    if (header->is_large() || header->get_object_bytes() > object.size()) [[unlikely]] {
      if (count == 0) continue;
      range_requests_.push_back(
          {slot, *header, identity, lookup.offset, lookup.output.first(count)});
      range_lookup_indexes_.push_back(lookup_index);
      continue;
    }
    const Bytes value = object.subspan(header->get_key_end(), size);
    if (header->value_checksum != ObjectHeader::compute_checksum(identity, 0, value) &&
        !RACKPOOL_MUTANT(skip_checksums)) [[unlikely]] {
      lookup.result = make_damage_error(slot);
    } else if (count != 0) {
      std::memcpy(lookup.output.data(), value.data() + lookup.offset, count);
    }
  }
  if (!range_requests_.empty()) read_large_values(lookups);
}

void IndexReader::load_buckets(ObjectKind kind, std::span<Lookup> lookups) {
  const std::size_t count = lookups.size();
  grow_to(probes_, count);
  grow_to(lines_, 2 * count);
  grow_to(words_, kPairSlotCount * count);
  for (std::size_t index = 0; index < count; ++index) {
    const Probe& probe = probes_[index] = Probe(layout_, kind, lookups[index].key);
    for (std::size_t bucket = 0; bucket < 2; ++bucket) {
      lines_[2 * index + bucket] = probe.buckets.lines[bucket];
      port_.prefetch(probe.buckets.lines[bucket], kLineBytes);
    }
  }
  port_.load_word_lines({lines_.data(), 2 * count}, {words_.data(), kPairSlotCount * count});
}

// Leaves each lookup that has a candidate with a provisional success, which saves the common case
// from constructing an error and destroying it again.
std::size_t IndexReader::load_candidates(std::span<Lookup> lookups, Epoch epoch) {
  std::size_t count = 0;
  std::size_t total_bytes = 0;
  for (std::uint32_t index = 0; index < lookups.size(); ++index) {
    Lookup& lookup = lookups[index];
    const Probe& probe = probes_[index];
    const PairWords words(&words_[index * kPairSlotCount], kPairSlotCount);
    std::uint32_t matches = match_tag(words, probe.tag);
    if (RACKPOOL_MUTANT(read_tentative_slots)) matches |= match_tag(words, probe.tag | 2);
    if (!is_valid_key(probe.get_kind(), probe.key)) [[unlikely]] {
      lookup.result = tl::unexpected(check_key(probe.get_kind(), probe.key).error());
      continue;
    }
    if (matches == 0) {
      lookup.result = make_error(ErrorCode::not_found);
      continue;
    }
    if (!lookup.result) lookup.result = ValueInfo{};
    grow_to(candidates_, count + kPairSlotCount);
    for (; matches != 0; matches &= matches - 1) {
      const Slot slot(words[std::countr_zero(matches)] & ~Slot::kTentativeBit);
      if (!slot.is_in_bounds(layout_)) [[unlikely]] {
        lookup.result = make_damage_error(slot);
        continue;
      }
      RACKPOOL_EVENT(block_referenced, to_integer(slot.get_offset()), slot.get_block_bytes());
      port_.prefetch(slot.get_offset(), get_load_bytes(slot));
      total_bytes += get_load_bytes(slot);
      candidates_[count++] = {slot, index, false};
    }
  }

  grow_to(loads_, count);
  grow_to(objects_, total_bytes);
  std::byte* position = objects_.data();
  for (std::size_t index = 0; index < count; ++index) {
    Candidate& candidate = candidates_[index];
    const std::size_t size = get_load_bytes(candidate.slot);
    // The invalidation follows the load of the slot: a line that was filled any earlier may be left
    // from the block's previous use.
    const bool is_stampable = stamps_ != nullptr && size == candidate.slot.get_block_bytes();
    const bool is_trusted = is_stampable && stamps_->renew(candidate.slot, epoch);
    if (is_trusted) RACKPOOL_EVENT(stamp_trusted);
    candidate.needs_stamp = is_stampable && !is_trusted;
    if (candidate.needs_stamp && RACKPOOL_MUTANT(stamp_before_invalidate)) {
      stamps_->record(candidate.slot, epoch);
    }
    loads_[index] = {candidate.slot.get_offset(),
                     {position, size},
                     !is_trusted && !RACKPOOL_MUTANT(skip_lookup_invalidate) &&
                         !RACKPOOL_MUTANT(invalidate_before_slot_load)};
    position += size;
  }
  if (count != 0) port_.load_batch({loads_.data(), count});
  return count;
}

void IndexReader::read_large_values(std::span<Lookup> lookups) {
  ranges_.read(range_requests_);
  for (std::size_t index = 0; index < range_requests_.size(); ++index) {
    if (range_requests_[index].is_intact) continue;
    lookups[range_lookup_indexes_[index]].result = make_damage_error(range_requests_[index].slot);
  }
  range_requests_.clear();
  range_lookup_indexes_.clear();
}

Status IndexReader::load(const FoundObject& object, std::size_t offset, MutableBytes output) {
  if (output.empty()) return {};
  RangeReader::Request request{object.slot, object.header, object.identity, offset, output};
  ranges_.read({&request, 1});
  if (!request.is_intact) return make_damage_error(object.slot);
  return {};
}

}  // namespace rackpool
