#include "core/index/index_reader.h"

#include <algorithm>
#include <utility>

#include "core/base/errors.h"
#include "core/base/thread_arena.h"
#include "core/index/bucket_check.h"

namespace rackpool {
namespace {

// Up to this many bytes in a batch, one more copy costs less than a round trip over a network.
constexpr std::size_t kMaxWindowBytes = std::size_t{512} << 10;

// Such a block is loaded whole, and gets a stamp.
bool is_small(Slot slot) { return slot.get_size_class() <= get_size_class(kMaxSmallBlockBytes); }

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

IndexReader::IndexReader(Port& port, const Layout& layout, Runtime& runtime, StampTable& stamps,
                         bool trusts_stamps, const DamageReporter& damage)
    : port_(port),
      layout_(layout),
      stamps_(stamps),
      trusts_stamps_(trusts_stamps),
      damage_(damage),
      ranges_(port),
      budget_(port, layout, runtime) {}

// Reserved memory costs nothing until it is used.
void IndexReader::grow_scratch(std::size_t lookup_count) {
  const std::size_t count = std::bit_ceil(lookup_count);
  if (count <= reserved_count_) return;
  hashes_.resize(count);
  lines_.resize(2 * kMaxLevelCount * count);
  words_.resize(kMaxKeySlotCount * count);
  searches_.resize(count);
  candidates_.resize(count);
  loads_.resize(2 * count);
  static_assert(kMaxBatchSize * kMaxSmallBlockBytes <= kMaxRemoteBatchBytes);
  objects_.reserve(std::min(count * kMaxSmallBlockBytes, kMaxRemoteBatchBytes));
  other_object_.reserve(kMaxSmallBlockBytes);
  windows_.reserve(count);
  window_bytes_.reserve(std::min(kMaxWindowBytes, port_.get_round_trip_bytes()));
  range_requests_.reserve(count);
  range_lookup_indexes_.reserve(count);
  ranges_.reserve_scratch(std::min(count, kMaxRemoteBatchBytes / kChunkBytes));
  reserved_count_ = count;
}

void IndexReader::reserve_remote_scratch(std::size_t lookup_count) {
  // The port and the link list each line of a round trip several times.
  constexpr std::size_t kArenaBytesPerLookup = 1024;
  static_assert(kMaxLevelCount * kMaxRemoteBatchSize <= UINT16_MAX);
  grow_scratch(std::min(lookup_count, kMaxRemoteBatchSize));
  reserve_thread_arena(reserved_count_ * kArenaBytesPerLookup);
}

void IndexReader::record_failure(const Failure& failure, ErrorCode code) {
  failure.lookup->result = make_error(code);
  if (failures_.size() < kMaxFailureCount) failures_.push_back(failure);
}

void IndexReader::describe_failures() {
  for (const auto& [lookup, kind, slot, bucket] : std::exchange(failures_, {})) {
    if (bucket) {
      damage_.report(*bucket, kLineBytes, "index bucket");
      lookup->result = make_loss_error(port_);
    } else if (!slot.is_empty()) {
      lookup->result = damage_.make_error(slot);
    } else {
      lookup->result = tl::unexpected(check_key(kind, lookup->key).error());
    }
  }
}

[[gnu::always_inline]] inline std::size_t IndexReader::get_load_bytes(const Batch& batch,
                                                                      const Candidate& candidate,
                                                                      bool assumes_key) const {
  const std::size_t block_bytes = candidate.slot.get_block_bytes();
  const PoolOffset offset = candidate.slot.get_offset();
  if (offset < layout_.data_begin || !layout_.has_data_until(offset + block_bytes)) [[unlikely]] {
    return 0;
  }
  RACKPOOL_EVENT(block_referenced, to_integer(offset), block_bytes);
  if (block_bytes <= kMaxSmallBlockBytes) [[likely]] {
    return block_bytes;
  }
  if (!assumes_key) return kMaxPrefixBytes;
  const Key& key = batch.lookups[candidate.lookup_index].key;
  return std::min(kMaxPrefixBytes,
                  round_up(sizeof(ObjectHeader) + kWordBytes + key.tenant.size() + key.name.size(),
                           kLineBytes));
}

// The invalidation follows the load of the slot: a line that was filled any earlier may be left
// from the block's previous use.
[[gnu::always_inline]] inline bool IndexReader::plan_invalidation(
    const Candidate& candidate) const {
  if (!is_small(candidate.slot)) [[unlikely]] {
    if (RACKPOOL_MUTANT(skip_lookup_invalidate)) return false;
    return true;
  }
  const StampTable::Stamp& stamp = candidate.stamp;
  const bool is_trusted = trusts_stamps_ && stamps_.is_trusted(stamp);
  if (is_trusted) RACKPOOL_EVENT(stamp_trusted);
  if (RACKPOOL_MUTANT(stamp_before_invalidate)) StampTable::record(stamp);
  if (RACKPOOL_MUTANT(skip_lookup_invalidate)) return false;
  if (RACKPOOL_MUTANT(invalidate_before_slot_load)) return false;
  return !is_trusted;
}

[[gnu::always_inline]] inline bool IndexReader::deliver_object(const Batch& batch,
                                                               const Candidate& candidate,
                                                               Bytes object) {
  const Slot slot = candidate.slot;
  const std::size_t index = candidate.lookup_index;
  Lookup& lookup = batch.lookups[index];
  if (is_small(slot)) StampTable::record(candidate.stamp);
  const ObjectHeader& header = ObjectHeader::get_view(object.data());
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
  if (header.has_expiry) [[unlikely]] {
    lookup.result->expiry = header.get_expiry(object.data());
    has_found_expiry_ = true;
    // A tombstone has the earliest possible time, and always reads as absent.
    if (header.is_atomic && to_integer(lookup.result->expiry) > 1)
      trace_.earliest_expiry = std::min(trace_.earliest_expiry, lookup.result->expiry);
  }
  trace_.digest += identity * header.is_atomic;
  trace_.total_digest += identity;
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
  std::uint64_t checksum = ObjectHeader::compute_checksum(identity, 0, value);
  if (RACKPOOL_MUTANT(skip_checksums)) checksum = header.value_checksum;
  if (checksum != header.value_checksum) [[unlikely]] {
    record_failure({&lookup, batch.kind, slot}, ErrorCode::corrupt);
  } else {
    copy_short_bytes({value.data() + offset, count}, lookup.output.data());
  }
  return true;
}

void IndexReader::read_range(const Batch& batch, std::size_t lookup_index,
                             const RangeReader::Request& request, Bytes object) {
  const auto [begin, end] = find_chunk_range(request);
  const auto found = std::ranges::find_if(windows_, [&](const Window& window) {
    return window.lookup_index == lookup_index && window.slot.get_word() == request.slot.get_word();
  });
  const Window window = found != windows_.end() ? *found : Window{.bytes = object};
  if (object.size() < request.header.get_value_position() || begin < window.position ||
      end > window.position + window.bytes.size()) {
    range_requests_.push_back(request);
    range_lookup_indexes_.push_back(lookup_index);
  } else if (!copy_verified_range(request, object,
                                  window.bytes.subspan(begin - window.position, end - begin))) {
    record_failure({&batch.lookups[lookup_index], batch.kind, request.slot}, ErrorCode::corrupt);
  }
}

void IndexReader::defer_lookup(Lookup& lookup) {
  lookup.result = make_error(ErrorCode::timeout);
  has_deferral_ = true;
}

bool IndexReader::defer_if_over_budget(const Batch& batch, std::size_t lookup_index) {
  if (batch.lookups.size() == 1) return false;
  const bool is_exhausted = budget_.is_exhausted();
  is_exhausted ? defer_lookup(batch.lookups[lookup_index]) : budget_.start_timer();
  return is_exhausted;
}

void IndexReader::search_buckets(const Batch& batch, KeyLines lines, KeyWords words,
                                 const Candidate& loaded, Bytes loaded_object) {
  Lookup& lookup = batch.lookups[loaded.lookup_index];
  if (!is_valid_key(batch.kind, lookup.key))
    return record_failure({&lookup, batch.kind}, ErrorCode::invalid_argument);
  const Probe probe(layout_, batch.kind, lookup.key, hashes_[loaded.lookup_index]);
  PositionMask matches =
      match_key_tag(words, probe.tag) | match_key_tag(words, probe.tag | Slot::kTentativeTag);
  Slot damaged_slot;
  LineAlignedVector<std::byte>& buffer = other_object_;
  for (; matches != 0; matches &= matches - 1) {
    const auto position = static_cast<std::size_t>(std::countr_zero(matches));
    Slot slot(words[position]);
    if (RACKPOOL_MUTANT(skip_marker_in_lookup) && slot.is_marker()) continue;
    if (RACKPOOL_MUTANT(read_tentative_slots) && slot.is_tentative() && !slot.is_marker())
      slot = Slot(probe.tag, slot.get_offset(), get_size_class(kLineBytes));
    while (slot.is_marker()) {
      if (++marker_count_ > TransactionTable::kMaxSectionMarkerCount) return defer_lookup(lookup);
      const PoolOffset offset = get_slot_offset(lines, position);
      bool is_pending = false;
      slot = TransactionTable(port_, layout_).resolve_marker(offset, slot, &is_pending);
      if (is_pending) trace_.pending_slot = offset;
      are_counts_current_ = false;
    }
    if (slot.get_tag() != probe.tag) continue;
    Bytes object = loaded_object;
    // The prefix was loaded for this lookup's key, and may belong to a longer one.
    const bool is_truncated = !object.empty() && !is_small(slot) &&
                              ObjectHeader::get_view(object.data()).get_key_end() > object.size();
    if (slot.get_word() != loaded.slot.get_word() || is_truncated) {
      const Candidate candidate{slot, loaded.lookup_index, stamps_.make_stamp(slot, batch.epoch)};
      buffer.resize(get_load_bytes(batch, candidate, /*assumes_key=*/false));
      object = buffer;
      if (!buffer.empty()) {
        port_.load_batch({{CachedLoad{slot.get_offset(), buffer, plan_invalidation(candidate)}}});
        if (deliver_object(batch, candidate, object)) return;
      }
    }
    RACKPOOL_EVENT(fingerprint_collided);
    if (object.empty() || !identify_object(layout_, slot, object)) damaged_slot = slot;
  }
  if (!damaged_slot.is_empty()) {
    record_failure({&lookup, batch.kind, damaged_slot}, ErrorCode::corrupt);
  } else if (const auto bucket = find_lost_bucket(layout_, batch.kind, lines, words)) {
    record_failure({&lookup, batch.kind, {}, bucket}, ErrorCode::corrupt);
  } else {
    lookup.result = make_error(ErrorCode::not_found);
  }
}

[[gnu::cold]] void IndexReader::search_other_slots(const Batch& batch, const Candidate& candidate,
                                                   Bytes object) {
  if (defer_if_over_budget(batch, candidate.lookup_index)) return;
  const std::size_t index = candidate.lookup_index;
  KeyBuckets buckets(layout_, Probe(layout_, batch.kind, batch.lookups[index].key, hashes_[index]));
  are_counts_current_ = false;
  search_buckets(batch, buckets.get_lines(), buckets.load_words(port_), candidate, object);
}

[[gnu::always_inline]] inline void IndexReader::report_miss(const Batch& batch,
                                                            std::size_t lookup_index,
                                                            std::span<const std::uint16_t> pairs) {
  Lookup& lookup = batch.lookups[lookup_index];
  bool is_settled = is_valid_key(batch.kind, lookup.key);
  for (const std::size_t pair : pairs) {
    const PairWords words(&words_[pair * kPairSlotCount], kPairSlotCount);
    is_settled = is_settled &&
                 is_settled_bucket(layout_, lines_[2 * pair], words.first<kWordsPerLine>()) &&
                 is_settled_bucket(layout_, lines_[2 * pair + 1], words.last<kWordsPerLine>());
  }
  if (is_settled) [[likely]] {
    // Assigning an error costs as much as the rest of a miss.
    if (!has_error(lookup.result, ErrorCode::not_found))
      lookup.result = make_error(ErrorCode::not_found);
    return;
  }
  if (defer_if_over_budget(batch, lookup_index)) return;
  std::array<PoolOffset, 2 * kMaxLevelCount> lines;
  std::array<std::uint64_t, kMaxKeySlotCount> words;
  for (std::size_t level = 0; level < pairs.size(); ++level) {
    std::copy_n(&lines_[std::size_t{2} * pairs[level]], 2, &lines[2 * level]);
    std::copy_n(&words_[pairs[level] * kPairSlotCount], kPairSlotCount,
                &words[level * kPairSlotCount]);
  }
  search_buckets(batch, {lines.data(), 2 * pairs.size()},
                 {words.data(), kPairSlotCount * pairs.size()}, {Slot(), lookup_index}, {});
}

[[gnu::always_inline]] inline void IndexReader::load_buckets(const Batch& batch,
                                                             std::size_t first_line,
                                                             std::size_t line_count) {
  const std::span lines(&lines_[first_line], line_count);
  const std::span words(&words_[first_line * kWordsPerLine], line_count * kWordsPerLine);
  are_counts_current_ = batch.needs_counts && !port_.is_direct() && !port_.has_shards();
  if (are_counts_current_) {
    const std::array counts = port_.load_line_after_lines(
        lines, words, TransactionTable(port_, layout_).get_counts_offset());
    trace_.counts = {counts[0], counts[1]};
  } else {
    port_.load_word_lines(lines, words);
  }
}

[[gnu::noinline]] std::size_t IndexReader::select_prefix(const Batch& batch, std::size_t count,
                                                         std::size_t level_count) {
  const auto [min_count, max_bytes] = *batch.prefix;
  std::size_t total_bytes = 0;
  std::size_t index = 0;
  for (; index < count; ++index) {
    const std::uint32_t tag = Probe::make_tag(layout_, batch.kind, hashes_[index]);
    std::size_t bytes = level_count * 2 * kLineBytes;
    for (std::size_t level = 0; level < level_count; ++level) {
      const PairWords words(&words_[(level * count + index) * kPairSlotCount], kPairSlotCount);
      const std::uint32_t matches = match_tag(words, tag);
      if (matches == 0) continue;
      bytes += std::min<std::size_t>(Slot(words[std::countr_zero(matches)]).get_block_bytes(),
                                     kMaxSmallBlockBytes + batch.lookups[index].output.size());
    }
    if (index >= min_count && total_bytes + bytes > max_bytes) break;
    total_bytes += bytes;
  }
  *batch.prefix = {index, total_bytes};
  return index;
}

[[gnu::always_inline]] inline bool IndexReader::add_candidate(const Batch& batch,
                                                              std::size_t lookup_index,
                                                              PairWords words,
                                                              Candidate*& candidate) {
  const std::uint32_t matches =
      match_tag(words, Probe::make_tag(layout_, batch.kind, hashes_[lookup_index]));
  if (matches == 0) return false;
  const Slot slot(words[std::countr_zero(matches)]);
  *candidate = {slot, lookup_index, stamps_.make_stamp(slot, batch.epoch)};
  // Objects that pass through the processor's cache keep evicting the table.
  __builtin_prefetch(candidate++->stamp.entry);
  return true;
}

// A key stays in its slot, so the levels may be loaded in any order, as the buckets of a pair are.
// In memory it loads one level at a time, first the one with the most recent candidates, and only
// for the lookups that have none yet. A single lookup has no other loads to overlap with, so it
// does that only while one level has three quarters of the keys. Otherwise all levels are loaded at
// once.
[[gnu::noinline]] std::size_t IndexReader::find_candidates_in_levels(const Batch& batch,
                                                                     std::size_t count) {
  const IndexLevels& levels = *layout_.levels;
  const std::size_t level_count = levels.get_level_count();
  std::size_t first_level = level_count - 1;
  for (std::size_t level = first_level; level-- != 0;) {
    if (level_scores_[level] > level_scores_[first_level]) first_level = level;
  }
  const bool loads_one_level = !port_.has_network_latency() && batch.prefix == nullptr &&
                               (count > 1 || 3 * lookup_score_ < 4 * level_scores_[first_level]);
  const std::size_t step_level_count = loads_one_level ? 1 : level_count;
  // The others follow from the largest down.
  const auto get_level = [&](std::size_t rank) {
    const std::size_t level = level_count - rank;
    return rank == 0 ? first_level : level - (level <= first_level ? 1 : 0);
  };
  std::span searches(searches_.data(), count);
  for (std::size_t index = 0; index < count; ++index)
    searches[index].lookup_index = static_cast<std::uint16_t>(index);

  Candidate* candidate = candidates_.data();
  std::size_t pair_count = 0;
  for (std::size_t rank = 0; rank < level_count && !searches.empty(); ++rank) {
    if (loads_one_level || rank == 0) {
      const std::size_t first_pair = pair_count;
      for (std::size_t step = 0; step < step_level_count; ++step) {
        const std::size_t level = get_level(rank + step);
        for (Search& search : searches) {
          const BucketPair pair = select_level_pair(levels, level, hashes_[search.lookup_index]);
          std::ranges::copy(pair.lines, &lines_[2 * pair_count]);
          search.pairs[level] = static_cast<std::uint16_t>(pair_count++);
        }
      }
      load_buckets(batch, 2 * first_pair, 2 * (pair_count - first_pair));
      if (batch.prefix != nullptr)
        searches = searches.first(select_prefix(batch, count, level_count));
    }
    const std::size_t level = get_level(rank);
    std::size_t remaining_count = 0;
    for (const Search& search : searches) {
      const PairWords words(&words_[search.pairs[level] * kPairSlotCount], kPairSlotCount);
      if (!add_candidate(batch, search.lookup_index, words, candidate))
        searches[remaining_count++] = search;
    }
    level_scores_[level] += searches.size() - remaining_count;
    searches = searches.first(remaining_count);
    if (RACKPOOL_MUTANT(look_up_in_one_level)) {
      for (Search& search : searches) search.pairs.fill(search.pairs[level]);
      break;
    }
  }
  lookup_score_ += count;
  if (constexpr std::uint32_t kMaxScore = 1024; lookup_score_ > kMaxScore) {
    lookup_score_ /= 2;
    for (std::uint32_t& score : level_scores_) score /= 2;
  }
  for (const Search& search : searches)
    report_miss(batch, search.lookup_index, {search.pairs.data(), level_count});
  return static_cast<std::size_t>(candidate - candidates_.data());
}

[[gnu::always_inline]] inline std::size_t IndexReader::find_candidates(const Batch& batch,
                                                                       std::size_t count) {
  const BucketArray buckets = layout_.index;
  std::uint64_t* const hashes = hashes_.data();
  PoolOffset* const lines = lines_.data();
  const std::uint64_t* const words = words_.data();
  KeyHasher hasher(layout_, batch.kind);
  for (std::size_t index = 0; index < count; ++index) {
    hashes[index] = hasher.hash_key(batch.lookups[index].key);
    const BucketPair pair = BucketPair::select(buckets, hashes[index]);
    lines[2 * index] = pair.lines[0];
    lines[2 * index + 1] = pair.lines[1];
  }
  if (layout_.levels->has_further_levels()) [[unlikely]] {
    return find_candidates_in_levels(batch, count);
  }
  load_buckets(batch, 0, 2 * count);
  if (batch.prefix != nullptr) count = select_prefix(batch, count, 1);

  Candidate* candidate = candidates_.data();
  for (std::size_t index = 0; index < count; ++index) {
    const PairWords pair(&words[index * kPairSlotCount], kPairSlotCount);
    if (!add_candidate(batch, index, pair, candidate))
      report_miss(batch, index, {{static_cast<std::uint16_t>(index)}});
  }
  return static_cast<std::size_t>(candidate - candidates_.data());
}

[[gnu::always_inline]] inline std::size_t IndexReader::plan_loads(const Batch& batch,
                                                                  std::size_t candidate_count,
                                                                  bool& has_large_block) {
  Candidate* const candidates = candidates_.data();
  CachedLoad* const loads = loads_.data();
  MutableBytes space = objects_;
  for (std::size_t index = 0; index < candidate_count;) {
    Candidate& candidate = candidates[index];
    const std::size_t size = get_load_bytes(batch, candidate, /*assumes_key=*/true);
    if (size - 1 < space.size()) [[likely]] {
      loads[index++] = {candidate.slot.get_offset(), space.first(size),
                        plan_invalidation(candidate)};
      space = space.subspan(size);
      has_large_block |= !is_small(candidate.slot);
    } else if (size == 0) {
      search_other_slots(batch, candidate, {});
      candidate = candidates[--candidate_count];
    } else {
      // The reserved capacity keeps the earlier loads' outputs in place.
      RACKPOOL_ASSERT(objects_.size() + size - space.size() <= objects_.capacity());
      objects_.resize(objects_.size() + size - space.size());
      space = MutableBytes(objects_).last(size);
    }
  }
  return candidate_count;
}

// The header is not known yet, so a prefix grows by the longest checksum table that its block can
// hold, and a window covers its range wherever in that prefix the value begins.
[[gnu::noinline]] std::size_t IndexReader::plan_windows(const Batch& batch,
                                                        std::size_t candidate_count) {
  struct Plan {
    std::size_t prefix_bytes = 0;
    std::size_t begin = 0;
    std::size_t end = 0;
  };
  const auto make_plan = [&](std::size_t index) {
    const Lookup& lookup = batch.lookups[candidates_[index].lookup_index];
    const Slot slot = candidates_[index].slot;
    const std::size_t block_bytes = slot.get_block_bytes();
    if (is_small(slot) || lookup.output.empty() || lookup.offset >= block_bytes) return Plan{};
    const std::size_t prefix_bytes =
        loads_[index].output.size() +
        round_up((block_bytes / kChunkBytes + 1) * kWordBytes, kLineBytes);
    const std::size_t range_end = lookup.offset + std::min(lookup.output.size(), block_bytes);
    return Plan{prefix_bytes, lookup.offset / kChunkBytes * kChunkBytes,
                std::min(block_bytes, prefix_bytes + round_up(range_end, kChunkBytes))};
  };
  std::size_t total_bytes = 0;
  for (std::size_t index = 0; index < candidate_count; ++index) {
    const Plan plan = make_plan(index);
    total_bytes += plan.prefix_bytes + plan.end - plan.begin;
  }
  if (total_bytes > std::min(window_bytes_.capacity(), port_.get_round_trip_bytes()))
    return candidate_count;
  grow_to(window_bytes_, total_bytes);
  MutableBytes space = window_bytes_;
  const auto take_space = [&](std::size_t size) {
    return std::exchange(space, space.subspan(size)).first(size);
  };
  std::size_t load_count = candidate_count;
  for (std::size_t index = 0; index < candidate_count; ++index) {
    const Plan plan = make_plan(index);
    if (plan.prefix_bytes == 0) continue;
    CachedLoad& load = loads_[index];
    load.output = take_space(plan.prefix_bytes);
    const MutableBytes bytes = take_space(plan.end - plan.begin);
    loads_[load_count++] = {load.offset + plan.begin, bytes, load.invalidate_first};
    windows_.push_back(
        {candidates_[index].lookup_index, candidates_[index].slot, plan.begin, bytes});
  }
  return load_count;
}

// Each step takes the whole group, so that the port issues all its loads together. Overlapping the
// steps is slower; see journal/decisions/lookup-and-publish-speed.md.
[[gnu::always_inline]] inline void IndexReader::look_up_group(const Batch& batch,
                                                              std::size_t count) {
  bool has_large_block = false;
  const std::size_t candidate_count =
      plan_loads(batch, find_candidates(batch, count), has_large_block);
  const bool may_have_windows = has_large_block && !port_.is_direct();
  const std::span loads(loads_.data(),
                        may_have_windows ? plan_windows(batch, candidate_count) : candidate_count);
  if (batch.needs_counts && !are_counts_current_ && !port_.is_direct()) {
    // Shards order no loads within a round trip, so the counts follow the slots with the objects.
    const std::array counts =
        port_.load_batch_and_line(loads, TransactionTable(port_, layout_).get_counts_offset());
    trace_.counts = {counts[0], counts[1]};
    are_counts_current_ = true;
  } else if (!loads.empty()) {
    port_.load_batch(loads);
  }
  const Candidate* candidate = candidates_.data();
  for (const CachedLoad& load : loads.first(candidate_count)) {
    if (!deliver_object(batch, *candidate, load.output)) [[unlikely]] {
      search_other_slots(batch, *candidate, load.output);
    }
    ++candidate;
  }
  if (may_have_windows) windows_.clear();
  if (!range_requests_.empty()) [[unlikely]] {
    read_large_values(batch.lookups);
  }
}

[[gnu::always_inline]] inline void IndexReader::look_up_groups(Batch batch) {
  budget_.reset_timer();
  for (std::span<Lookup> remaining = batch.lookups; !remaining.empty();) {
    std::size_t count = remaining.size();
    if (count > kDirectGroupSize) count = std::min({count, reserved_count_, get_group_size()});
    batch.lookups = remaining.first(count);
    look_up_group(batch, count);
    if (count == remaining.size()) return;
    remaining = remaining.subspan(count);
    if (!batch.found.empty()) batch.found = batch.found.subspan(count);
  }
}

void IndexReader::look_up(ObjectKind kind, std::span<Lookup> lookups, Epoch epoch,
                          std::span<FoundObject> found) {
  if (RACKPOOL_MUTANT(invalidate_before_slot_load)) {
    port_.invalidate(layout_.data_begin, layout_.get_data_bytes());
    port_.barrier();
  }
  if (lookups.size() == 1) return look_up_group({kind, lookups, epoch, found}, 1);
  look_up_groups({kind, lookups, epoch, found});
}

void IndexReader::look_up_and_trace(std::span<Lookup> lookups, Epoch epoch) {
  look_up_groups({ObjectKind::value, lookups, epoch, {}, true});
}

// It loads the buckets of only as many lookups as will probably fit.
IndexReader::Prefix IndexReader::look_up_prefix(std::span<Lookup> lookups, Epoch epoch,
                                                std::size_t min_count, std::size_t max_bytes) {
  RACKPOOL_ASSERT(min_count <= std::min(reserved_count_, kMaxBatchSize) &&
                  max_bytes <= kMaxRemoteBatchBytes);
  const std::size_t count = std::min(
      lookups.size(), std::clamp(max_bytes / bytes_per_lookup_, min_count, reserved_count_));
  Prefix prefix{min_count, max_bytes};
  budget_.reset_timer();
  look_up_group({ObjectKind::value, lookups.first(count), epoch, {}, true, &prefix}, count);
  bytes_per_lookup_ = prefix.byte_count / prefix.lookup_count;
  return prefix;
}

void IndexReader::end_trace() {
  if (!are_counts_current_) trace_.counts = TransactionTable(port_, layout_).load_counts();
}

void IndexReader::read_large_values(std::span<Lookup> lookups) {
  ranges_.read(range_requests_);
  for (std::size_t index = 0; index < range_requests_.size(); ++index) {
    if (range_requests_[index].is_intact) continue;
    const Slot slot = range_requests_[index].slot;
    record_failure({&lookups[range_lookup_indexes_[index]], slot.get_kind(), slot},
                   ErrorCode::corrupt);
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
