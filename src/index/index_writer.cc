#include "index/index_writer.h"

#include "index/bucket_check.h"
#include "index/tentative_insert.h"

namespace rackpool {
namespace {

using Outcome = Commit::Outcome;

// Bit masks over the positions of one bucket of a pair.
struct BucketOccupancy {
  BucketOccupancy(const Layout& layout, const BucketPair& buckets, PairWords words,
                  std::size_t bucket) {
    for (std::size_t index = 0; index < kWordsPerLine; ++index) {
      const std::size_t position = bucket * kWordsPerLine + index;
      const Slot slot(words[position]);
      if (is_free_slot(layout, buckets.get_slot_offset(position), slot.get_word()))
        empty |= 1U << position;
      if (slot.is_committed() && slot.get_kind() == ObjectKind::page && slot.is_in_bounds(layout))
        pages |= 1U << position;
    }
  }

  // Pages can always be loaded again, so a value may take their slots too.
  [[nodiscard]] int count_usable() const { return std::popcount(empty | pages); }

  std::uint32_t empty = 0;
  std::uint32_t pages = 0;
};

}  // namespace

Commit IndexWriter::try_publish(const Probe& probe, Slot object,
                                const std::optional<Version>& expected) {
  std::array<std::uint64_t, kPairSlotCount> words;
  port_.load_word_lines(probe.buckets.lines, words);
  const std::optional<Occupant> occupant = find_occupant(probe, words);
  if (expected) {
    if (const auto failure = check_condition(probe, words, occupant, *expected)) return {*failure};
  }
  return occupant ? replace(probe, *occupant, object, !expected) : insert(probe, words, object);
}

Commit IndexWriter::try_erase(const Probe& probe, const std::optional<Version>& expected) {
  std::array<std::uint64_t, kPairSlotCount> words;
  port_.load_word_lines(probe.buckets.lines, words);
  const std::optional<Occupant> occupant = find_occupant(probe, words);
  if (!occupant) {
    return {may_be_lost(port_, layout_, probe, words) ? Outcome::lost : Outcome::not_found};
  }
  if (expected) {
    if (const auto failure = check_condition(probe, words, occupant, *expected)) return {*failure};
  }
  const PoolOffset slot = probe.buckets.get_slot_offset(occupant->position);
  const Commit commit = replace(probe, *occupant, Slot(layout_.get_empty_word(slot)), false);
  if (commit.outcome == Outcome::committed) {
    update_bucket_checksum(port_, layout_, slot, occupant->slot);
  }
  return commit;
}

std::optional<Outcome> IndexWriter::check_condition(const Probe& probe, PairWords words,
                                                    const std::optional<Occupant>& occupant,
                                                    Version expected) {
  if (RACKPOOL_MUTANT(skip_version_comparison)) return std::nullopt;
  if (occupant && !occupant->header)
    return expected == kAbsent ? Outcome::conflict : Outcome::corrupt;
  if (!occupant && may_be_lost(port_, layout_, probe, words)) return Outcome::lost;
  if (expected == (occupant ? occupant->header->get_version(layout_) : kAbsent))
    return std::nullopt;
  return Outcome::conflict;
}

std::optional<IndexWriter::Occupant> IndexWriter::find_occupant(const Probe& probe,
                                                                PairWords words) {
  std::optional<Occupant> damaged;
  for (std::uint32_t matches = match_tag(words, probe.tag); matches != 0; matches &= matches - 1) {
    const auto position = static_cast<std::size_t>(std::countr_zero(matches));
    std::optional<Occupant> occupant = examine_slot(probe, Slot(words[position]));
    if (!occupant) continue;
    occupant->position = position;
    if (occupant->header) return occupant;
    damaged = occupant;
  }
  return damaged;
}

std::optional<IndexWriter::Occupant> IndexWriter::examine_slot(const Probe& probe, Slot slot) {
  if (slot.is_in_bounds(layout_)) {
    const std::size_t size = round_up(make_header(probe.key, 0).get_key_end(), kLineBytes);
    const Bytes object = load_prefix(port_, slot, std::span(prefix_).first(size));
    if (const auto header = match_object(probe, slot, object)) return Occupant{0, slot, header};
  }
  if (load_identity(port_, layout_, slot, prefix_)) return std::nullopt;
  damage_.report(slot);
  return Occupant{0, slot, std::nullopt};
}

Commit IndexWriter::replace(const Probe& probe, const Occupant& occupant, Slot object,
                            bool is_unconditional) {
  const PoolOffset slot = probe.buckets.get_slot_offset(occupant.position);
  const Slot seen(port_.compare_exchange(slot, occupant.slot.get_word(), object.get_word()));
  if (seen.get_word() == occupant.slot.get_word()) return {Outcome::committed, slot, occupant.slot};
  if (seen.get_word() == kAllOnes) return {Outcome::unknown};

  // A hot key costs each writer at most one compare-exchange. The winner committed during this call
  // unless it has the old version, which means that it is an evacuated copy. A conditional winner
  // has asserted its predecessor, so nothing can be ordered before it.
  if (absorbs_writes_ && is_unconditional && seen.get_tag() == probe.tag && occupant.header) {
    const std::optional<Occupant> winner = examine_slot(probe, seen);
    if (winner && winner->header &&
        (winner->header->is_unconditional || RACKPOOL_MUTANT(absorb_into_conditional_write)) &&
        (winner->header->get_version(layout_) != occupant.header->get_version(layout_) ||
         RACKPOOL_MUTANT(absorb_into_evacuation))) {
      RACKPOOL_EVENT(write_absorbed);
      return {Outcome::absorbed};
    }
  }
  return {Outcome::retry};
}

Commit IndexWriter::insert(const Probe& probe, PairWords words, Slot object) {
  const auto is_rival = [&](std::uint64_t word) { return Slot(word).get_tag() == probe.tag; };
  if (yield_to_tentative_rival(port_, layout_.index, probe.buckets, words, is_rival))
    return {Outcome::retry};
  const BucketOccupancy first(layout_, probe.buckets, words, 0);
  const BucketOccupancy second(layout_, probe.buckets, words, 1);
  const bool is_value = probe.get_kind() == ObjectKind::value;
  const auto get_rank = [is_value](const BucketOccupancy& occupancy) {
    const int empty_count = std::popcount(occupancy.empty);
    return is_value ? std::pair(occupancy.count_usable(), empty_count)
                    : std::pair(empty_count, occupancy.count_usable());
  };
  const BucketOccupancy& bucket = get_rank(second) > get_rank(first) ? second : first;

  // The last slot of each bucket is kept from the tenant that holds most of the pair. One tenant
  // therefore cannot fill the index against the others, and no counter is involved.
  if (bucket.count_usable() == 0 ||
      (bucket.count_usable() == 1 && is_value && is_majority_tenant(probe, words))) {
    return {may_be_lost(port_, layout_, probe, words) ? Outcome::lost : Outcome::index_full};
  }
  if (bucket.empty == 0) return displace_page(probe, words, bucket.pages);

  const auto position = static_cast<std::size_t>(std::countr_zero(bucket.empty));
  const InsertOutcome outcome = insert_tentatively(
      port_, layout_.index, probe.buckets, position,
      {words[position], object.to_tentative().get_word(), object.get_word()}, is_rival,
      [&](std::uint64_t word) { return examine_slot(probe, Slot(word)).has_value(); });
  if (outcome == InsertOutcome::committed) {
    const PoolOffset slot = probe.buckets.get_slot_offset(position);
    update_bucket_checksum(port_, layout_, slot, object);
    return {Outcome::committed, slot};
  }
  return {outcome == InsertOutcome::retry ? Outcome::retry : Outcome::unknown};
}

Commit IndexWriter::displace_page(const Probe& probe, PairWords words,
                                  std::uint32_t page_positions) {
  for (auto skipped = runtime_.get_random() % std::popcount(page_positions); skipped > 0;
       --skipped) {
    page_positions &= page_positions - 1;
  }
  const auto position = static_cast<std::size_t>(std::countr_zero(page_positions));
  const std::uint64_t page = words[position];
  const PoolOffset slot = probe.buckets.get_slot_offset(position);
  const bool is_unlinked = port_.compare_exchange(slot, page, layout_.get_empty_word(slot)) == page;
  RACKPOOL_EVENT(page_displaced);
  return {.outcome = Outcome::retry, .unlinked = Slot(is_unlinked ? page : 0)};
}

bool IndexWriter::is_majority_tenant(const Probe& probe, PairWords words) {
  if (layout_.parameters.tenant_quota_percent == 100) return false;
  std::size_t count = 0;
  for (const std::uint64_t word : words) {
    const Slot slot(word);
    if (!slot.is_committed() || slot.get_kind() != ObjectKind::value) continue;
    const std::optional<IdentifiedObject> object = load_identity(port_, layout_, slot, prefix_);
    if (!object) damage_.report(slot);
    if (object && object->probe.key.tenant == probe.key.tenant) ++count;
  }
  return count > kPairSlotCount / 2;
}

}  // namespace rackpool
