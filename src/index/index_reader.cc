#include "index/index_reader.h"

#include <algorithm>

#include "base/errors.h"
#include "index/bucket_check.h"

namespace rackpool {
namespace {

template <typename T>
void grow_to(std::vector<T>& elements, std::size_t size) {
  if (elements.size() < size) [[unlikely]] {
    elements.resize(std::max(size, 2 * elements.size()));
  }
}

// Up to this many bytes in a batch, one more copy costs less than a round trip over a network.
constexpr std::size_t kMaxWholeBlockBytes = std::size_t{192} << 10;

// A block that may hold a small value is loaded whole; of a larger one, only the header and key.
std::size_t get_min_load_bytes(Slot slot) {
  return slot.get_block_bytes() <= kMaxSmallBlockBytes ? slot.get_block_bytes() : kMaxPrefixBytes;
}

tl::unexpected<Error> make_miss_error(Port& port, const Layout& layout, const Probe& probe,
                                      PairWords words) {
  return may_be_lost(port, layout, probe, words) ? make_loss_error()
                                                 : make_error(ErrorCode::not_found);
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
    : port_(port),
      layout_(layout),
      stamps_(stamps),
      damage_(damage),
      ranges_(port),
      probes_(1),
      candidates_(kPairSlotCount),
      objects_(kMaxSmallBlockBytes / kLineBytes) {}

// Leaves a lookup that has a candidate with a provisional success, which saves the common case
// from constructing an error and destroying it again.
[[gnu::always_inline]] inline void IndexReader::add_candidates(Lookup& lookup, std::size_t index,
                                                               const Probe& probe,
                                                               PairWords words) {
  std::uint32_t matches = match_tag(words, probe.tag);
  if (RACKPOOL_MUTANT(read_tentative_slots)) matches |= match_tag(words, probe.tag | 2);
  if (!is_valid_key(probe.get_kind(), probe.key)) [[unlikely]] {
    lookup.result = tl::unexpected(check_key(probe.get_kind(), probe.key).error());
    return;
  }
  if (matches == 0) [[unlikely]] {
    lookup.result = make_miss_error(port_, layout_, probe, words);
    return;
  }
  if (!lookup.result) [[unlikely]]
    lookup.result = ValueInfo{};
  do {
    Slot slot(words[std::countr_zero(matches)]);
    if (RACKPOOL_MUTANT(read_tentative_slots) && slot.is_tentative()) {
      slot = Slot(probe.tag, slot.get_offset(), get_size_class(kLineBytes));
    }
    matches &= matches - 1;
    if (!slot.is_in_bounds(layout_)) [[unlikely]] {
      lookup.result = damage_.make_error(slot);
      continue;
    }
    RACKPOOL_EVENT(block_referenced, to_integer(slot.get_offset()), slot.get_block_bytes());
    port_.prefetch_cached(slot.get_offset(), get_min_load_bytes(slot));
    if (stamps_ != nullptr) stamps_->prefetch(slot);
    candidates_[candidate_count_++] = {slot, index};
  } while (matches != 0);
}

[[gnu::always_inline]] inline std::size_t IndexReader::get_load_bytes(
    const Batch& batch, const Candidate& candidate) const {
  const std::size_t block_bytes = candidate.slot.get_block_bytes();
  if (block_bytes <= kMaxSmallBlockBytes) [[likely]] {
    return block_bytes;
  }
  const bool is_loaded_whole =
      port_.is_remote() && block_bytes * batch.lookups.size() <= kMaxWholeBlockBytes &&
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
                                                               const Probe& probe, Bytes object) {
  const Slot slot = candidate.slot;
  Lookup& lookup = batch.lookups[candidate.lookup_index];
  if (is_stampable(slot)) stamps_->record(slot, batch.epoch);
  const std::optional<ObjectHeader> header = match_object(probe, slot, object);
  if (!header) [[unlikely]] {
    report_mismatch(lookup, probe, slot, object);
    return false;
  }
  const std::uint64_t identity = header->compute_identity(probe.hash);
  const std::size_t size = header->value_size;
  const std::size_t count = std::min(lookup.output.size(), size - std::min(lookup.offset, size));
  lookup.result = ValueInfo{size, header->get_version(layout_)};
  if (!batch.found.empty()) [[unlikely]]
    batch.found[candidate.lookup_index] = {slot, *header, identity};
  if (header->is_large() || header->get_key_end() + size > object.size()) [[unlikely]] {
    if (count != 0) {
      read_range(batch, candidate.lookup_index,
                 {slot, *header, identity, lookup.offset, lookup.output.first(count)}, object);
    }
    return true;
  }
  const Bytes value = object.subspan(header->get_key_end(), size);
  if (header->value_checksum != ObjectHeader::compute_checksum(identity, 0, value) &&
      !RACKPOOL_MUTANT(skip_checksums)) [[unlikely]] {
    lookup.result = damage_.make_error(slot);
  } else if (count != 0) {
    std::memcpy(lookup.output.data(), value.data() + lookup.offset, count);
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

void IndexReader::report_mismatch(Lookup& lookup, const Probe& probe, Slot slot, Bytes object) {
  RACKPOOL_EVENT(fingerprint_collided);
  if (!identify_object(layout_, slot, object)) {
    lookup.result = damage_.make_error(slot);
  } else if (lookup.result) {
    // A lost slot stays zero, so this rare case can load the buckets again.
    std::array<std::uint64_t, kPairSlotCount> words;
    port_.load_word_lines(probe.buckets.lines, words);
    lookup.result = make_miss_error(port_, layout_, probe, words);
  }
}

// The same steps as a batch's, with the intermediate values in registers.
[[gnu::always_inline]] inline void IndexReader::look_up_one(const Batch& batch) {
  const Probe probe(layout_, batch.kind, batch.lookups[0].key);
  std::array<std::uint64_t, kPairSlotCount> words;
  port_.load_word_lines(probe.buckets.lines, words);
  candidate_count_ = 0;
  add_candidates(batch.lookups[0], 0, probe, words);
  const Candidate candidate{candidates_[0].slot, 0};
  const std::size_t size = candidate_count_ == 1 ? get_load_bytes(batch, candidate) : SIZE_MAX;
  if (size <= kMaxSmallBlockBytes) [[likely]] {
    const CachedLoad load = plan_load(candidate.slot, batch.epoch,
                                      {reinterpret_cast<std::byte*>(objects_.data()), size});
    port_.load_batch({&load, 1});
    deliver_object(batch, candidate, probe, load.output);
  } else {
    probes_[0] = probe;
    read_candidates(batch, 0, candidate_count_);
  }
  if (!range_requests_.empty()) [[unlikely]]
    read_large_values(batch.lookups);
}

void IndexReader::look_up(ObjectKind kind, std::span<Lookup> lookups, Epoch epoch,
                          std::span<FoundObject> found) {
  if (RACKPOOL_MUTANT(invalidate_before_slot_load)) {
    port_.invalidate(layout_.data_begin, layout_.data_end - layout_.data_begin);
    port_.barrier();
  }
  if (lookups.size() == 1) return look_up_one({kind, lookups, epoch, found});
  for (std::size_t first = 0; first < lookups.size(); first += kMaxBatchSize) {
    const std::size_t count = std::min(kMaxBatchSize, lookups.size() - first);
    look_up_many({kind, lookups.subspan(first, count), epoch,
                  found.empty() ? found : found.subspan(first, count)});
  }
}

// Where a round trip has a cost of its own, each stage takes the whole batch. With direct loads the
// stages overlap instead, a group apart, so that the processor verifies one group's objects while
// it waits for the objects of the next and the buckets of the one after.
void IndexReader::look_up_many(const Batch& batch) {
  constexpr std::size_t kPipelineGroupSize = 8;
  const std::size_t count = batch.lookups.size();
  const std::size_t group_size = port_.has_direct_loads() ? kPipelineGroupSize : count;
  grow_to(probes_, count);
  grow_to(lines_, 2 * count);
  grow_to(words_, kPairSlotCount * group_size);
  candidate_count_ = 0;
  std::size_t read_count = 0;
  hash_keys(batch, 0, std::min(2 * group_size, count));
  for (std::size_t begin = 0; begin < count; begin += group_size) {
    const std::size_t previous_count = candidate_count_;
    find_candidates(batch, begin, std::min(begin + group_size, count));
    hash_keys(batch, begin + 2 * group_size, std::min(begin + 3 * group_size, count));
    read_candidates(batch, std::exchange(read_count, previous_count), previous_count);
  }
  read_candidates(batch, read_count, candidate_count_);
  if (!range_requests_.empty()) read_large_values(batch.lookups);
}

void IndexReader::hash_keys(const Batch& batch, std::size_t begin, std::size_t end) {
  std::string_view tenant;
  std::uint64_t tenant_hash = 0;
  for (std::size_t index = begin; index < end; ++index) {
    const Key& key = batch.lookups[index].key;
    if (index == begin || key.tenant.data() != tenant.data() ||
        key.tenant.size() != tenant.size()) {
      tenant = key.tenant;
      tenant_hash = Probe::hash_tenant(layout_, batch.kind, tenant);
    }
    // Constructed in place: a copy would reload its fields with wider loads, which stalls.
    const Probe& probe = *new (&probes_[index]) Probe(layout_, batch.kind, key, tenant_hash);
    for (std::size_t bucket = 0; bucket < 2; ++bucket) {
      lines_[2 * index + bucket] = probe.buckets.lines[bucket];
      port_.prefetch_line(probe.buckets.lines[bucket]);
    }
  }
}

void IndexReader::find_candidates(const Batch& batch, std::size_t begin, std::size_t end) {
  const std::size_t count = end - begin;
  port_.load_word_lines({&lines_[2 * begin], 2 * count}, {words_.data(), kPairSlotCount * count});
  for (std::size_t index = begin; index < end; ++index) {
    grow_to(candidates_, candidate_count_ + kPairSlotCount);
    add_candidates(batch.lookups[index], index, probes_[index],
                   PairWords(&words_[(index - begin) * kPairSlotCount], kPairSlotCount));
  }
}

void IndexReader::read_candidates(const Batch& batch, std::size_t begin, std::size_t end) {
  if (begin == end) return;
  const std::span candidates(&candidates_[begin], end - begin);
  std::size_t total_bytes = 0;
  for (const Candidate& candidate : candidates) total_bytes += get_load_bytes(batch, candidate);
  grow_to(objects_, total_bytes / kLineBytes);
  grow_to(loads_, candidates.size());
  const std::span loads(loads_.data(), candidates.size());
  auto* output = reinterpret_cast<std::byte*>(objects_.data());
  for (std::size_t index = 0; index < loads.size(); ++index) {
    loads[index] = plan_load(candidates[index].slot, batch.epoch,
                             {output, get_load_bytes(batch, candidates[index])});
    output += loads[index].output.size();
  }
  port_.load_batch(loads);

  // An erase and an insert between the two bucket loads can leave two matches. Either is valid.
  std::size_t matched_index = batch.lookups.size();
  for (std::size_t index = 0; index < loads.size(); ++index) {
    const Candidate& candidate = candidates[index];
    if (candidate.lookup_index != matched_index &&
        deliver_object(batch, candidate, probes_[candidate.lookup_index], loads[index].output)) {
      matched_index = candidate.lookup_index;
    }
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
