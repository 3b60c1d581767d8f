#include "core/index/key_reservation.h"

#include <algorithm>
#include <bit>

namespace rackpool {
namespace {

using Kind = WordOperation::Kind;

constexpr int kLastEpochBits = 64 - KeyFilter::kSummaryBits;
constexpr std::uint64_t kLastEpochMask = (std::uint64_t{1} << kLastEpochBits) - 1;
static_assert(kMaxLagEpochs < kLastEpochMask / 2);

struct Fields {
  std::uint64_t filter : KeyFilter::kSummaryBits;
  std::uint64_t last_epoch : kLastEpochBits;
};

Fields decode_word(std::uint64_t word) { return std::bit_cast<Fields>(word); }

bool has_all_erases(std::uint64_t filter) { return (filter & KeyFilter::kAllErasesBit) != 0; }

// Returns nullopt for a filter of several tenants, which may belong to any group.
std::optional<std::size_t> find_erase_group(std::uint64_t filter) {
  return find_tenant_group(KeyFilter::get_tenants(filter), OverwriteStripes::kEraseGroupCount);
}

// Other tenants' erases can avoid the stripes of only one tenant in each group.
bool are_exclusive(std::uint64_t first, std::uint64_t second) {
  const TenantFilter first_tenants = KeyFilter::get_tenants(first);
  const TenantFilter second_tenants = KeyFilter::get_tenants(second);
  const std::optional<std::size_t> first_group = find_erase_group(first);
  const std::optional<std::size_t> second_group = find_erase_group(second);
  return !first_group || !second_group || first_tenants == second_tenants ||
         (first_group == second_group && has_all_erases(first) && has_all_erases(second));
}

}  // namespace

// After a race, two holders may exclude each other. Neither then waits.
void KeyReservation::list_foreign_filters() {
  foreign_filters_.clear();
  for (std::size_t index = 0; index < kReservationSlotCount; ++index) {
    const std::uint64_t word = signals_.get_reservation_word(index);
    if (word == 0 || word == own_word_) continue;
    if (!is_active(word)) {
      clear_expired_word(index, word);
    } else if (!is_held() ||
               !are_exclusive(decode_word(word).filter, decode_word(own_word_).filter)) {
      foreign_filters_.push_back(decode_word(word).filter);
    }
  }
}

// Only a reservation with all erases depends on the stripes, so it takes precedence.
AvoidedTenants KeyReservation::list_reserved_tenants() const {
  AvoidedTenants tenants{};
  for (const bool has_erases : {false, true}) {
    for (const std::uint64_t filter : foreign_filters_) {
      if (has_all_erases(filter) != has_erases) continue;
      if (const std::optional<std::size_t> group_index = find_erase_group(filter)) {
        tenants[*group_index] = KeyFilter::get_tenants(filter);
      } else {
        tenants.fill(KeyFilter::get_tenants(filter));
      }
    }
  }
  return tenants;
}

bool KeyReservation::contains_commit(std::uint64_t filter, const Commit& commit) {
  const bool has_tenant = TenantSignature(layout_, commit.probe.key.tenant)
                              .is_in_filter(KeyFilter::get_tenants(filter));
  // A reader of release 0.3.0 stores no words, and needs the erases of all tenants to wait.
  if (has_all_erases(filter) && commit.is_value_erase()) {
    return has_tenant || (decode_word(signals_.get_reservation_word(0)).filter == filter &&
                          !load_filter(filter).matches_summary);
  }
  if (!has_tenant || !KeyFilter::contains_key(filter, commit.probe)) return false;
  const LoadedFilter& loaded = load_filter(filter);
  return !loaded.matches_summary || KeyFilter::contains_key(loaded.words, commit.probe);
}

bool KeyReservation::has_active_filter(std::uint64_t filter) const {
  const std::uint64_t word = signals_.get_reservation_word(find_slot(filter));
  return is_active(word) && decode_word(word).filter == filter;
}

std::size_t KeyReservation::find_slot(std::uint64_t filter) const {
  for (std::size_t index = 0; index < kReservationSlotCount; ++index) {
    const std::uint64_t word = signals_.get_reservation_word(index);
    if (decode_word(word).filter == filter && is_active(word)) return index;
  }
  return 0;
}

const KeyReservation::LoadedFilter& KeyReservation::load_filter(std::uint64_t filter) {
  const std::size_t slot_index = find_slot(filter);
  LoadedFilter& loaded = loaded_filters_[slot_index == 0 ? 0 : 1];
  if (const std::uint64_t word = signals_.get_reservation_word(slot_index);
      std::exchange(loaded.reservation_word, word) != word) {
    port_.load_words(get_key_filter_offset(layout_, slot_index), loaded.words);
    loaded.matches_summary = KeyFilter::matches_summary(loaded.words, filter);
  }
  return loaded;
}

// Slot 0 costs the other nodes no loads. Beyond it, the writers of one tenant race for one slot,
// and those of different tenants seldom do.
std::optional<KeyReservation::FreeSlot> KeyReservation::find_free_slot(std::uint64_t filter) {
  std::array<WordOperation, kReservationSlotCount> loads;
  for (std::size_t index = 0; index < loads.size(); ++index)
    loads[index] = {.offset = get_reservation_offset(layout_, index)};
  port_.execute(loads);
  for (const WordOperation& load : loads) {
    if (is_active(load.result) && are_exclusive(filter, decode_word(load.result).filter))
      return std::nullopt;
  }
  constexpr std::size_t kFurtherCount = kReservationSlotCount - 1;
  const std::size_t first_index = mix_bits(KeyFilter::get_tenants(filter)) % kFurtherCount;
  for (std::size_t count = 0; count < kReservationSlotCount; ++count) {
    const std::size_t index = count == 0 ? 0 : 1 + (first_index + count) % kFurtherCount;
    if (!is_active(loads[index].result)) return FreeSlot{index, loads[index].result};
  }
  return std::nullopt;
}

bool KeyReservation::try_claim_slot(const FreeSlot& slot, std::uint64_t filter,
                                    std::uint64_t tick_count,
                                    std::span<const std::uint64_t> filter_words) {
  // This thread's expired reservation may be in another slot.
  if (own_slot_index_ != slot.index) release_keys();
  const PoolOffset filter_offset = get_key_filter_offset(layout_, slot.index);
  KeyFilter::Words previous_words;
  if (!filter_words.empty()) port_.load_words(filter_offset, previous_words);
  const Epoch last_epoch = sections_.get_node_epoch() + std::min(tick_count, max_tick_count_);
  const auto word =
      std::bit_cast<std::uint64_t>(Fields{filter, to_integer(last_epoch) & kLastEpochMask});
  boost::container::static_vector<WordOperation, kKeyFilterWordCount + 2> operations{
      {Kind::compare_exchange, get_reservation_offset(layout_, slot.index), word, slot.word}};
  // They are chained, so that a writer that loses the race leaves the winner's words intact.
  for (std::size_t index = 0; index < filter_words.size(); ++index) {
    operations.push_back({Kind::chained_compare_exchange, filter_offset + index * kWordBytes,
                          filter_words[index], previous_words[index]});
  }
  if (slot.index != 0)
    operations.push_back(make_event_increment(layout_, RareEvent::further_reservation));
  port_.execute({operations.data(), operations.size()});
  if (operations[0].result != slot.word) return false;
  own_word_ = word;
  own_slot_index_ = slot.index;
  is_released_ = false;
  return true;
}

bool KeyReservation::try_reserve(const KeyFilter& filter, std::uint64_t tick_count) {
  const std::optional<FreeSlot> slot = find_free_slot(filter.get_summary());
  if (!slot) return false;
  const KeyFilter::Words words = filter.make_words();
  if (!try_claim_slot(*slot, filter.get_summary(), tick_count, words)) return false;
  own_check_ = has_all_erases(filter.get_summary()) ? words.back() : 0;
  return true;
}

bool KeyReservation::try_reserve(std::uint64_t filter, std::uint64_t tick_count) {
  const std::optional<FreeSlot> slot = find_free_slot(filter);
  return slot && try_claim_slot(*slot, filter, tick_count, {});
}

void KeyReservation::release_slot() {
  is_released_ = true;
  // The words must not match a later reservation of release 0.3.0 that has the same summary.
  if (const std::uint64_t check = std::exchange(own_check_, 0); check != 0) {
    std::ignore = port_.compare_exchange(
        get_key_filter_offset(layout_, own_slot_index_) + (kKeyFilterWordCount - 1) * kWordBytes,
        check, 0);
  }
  std::ignore =
      port_.compare_exchange(get_reservation_offset(layout_, own_slot_index_), own_word_, 0);
}

std::uint64_t KeyReservation::count_remaining_ticks(std::uint64_t word) const {
  return (decode_word(word).last_epoch - to_integer(sections_.get_node_epoch())) & kLastEpochMask;
}

// The word of a dead writer would otherwise apply again each time the epoch's low bits wrap. One
// that is only ahead of a lagging node stays.
void KeyReservation::clear_expired_word(std::size_t slot_index, std::uint64_t word) {
  if (count_remaining_ticks(word) > kMaxLagEpochs &&
      std::exchange(cleared_words_[slot_index], word) != word)
    std::ignore = port_.compare_exchange(get_reservation_offset(layout_, slot_index), word, 0);
}

}  // namespace rackpool
