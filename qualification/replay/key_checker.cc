#include "qualification/replay/key_checker.h"

#include <array>
#include <bit>

namespace rackpool::replay {
namespace {

// Tickets never wrap: a key stops being sampled after this many writes.
constexpr std::uint32_t kMaxTicket = UINT32_MAX - (1 << 20);

constexpr std::uint32_t get_ticket(std::uint32_t sequence) { return sequence | 1; }

}  // namespace

KeyChecker::KeyChecker(const Tenant& tenant, std::uint32_t writer_count)
    : tenant_hash_(std::hash<std::string>()(tenant.name)),
      initial_key_count_(tenant.initial_key_count),
      stride_shift_(std::bit_width((tenant.key_count - 1) / kHotKeyCount)),
      changed_bits_(tenant.key_count / 64 + 1),
      samples_(kSampleCount),
      completions_(writer_count * kSampleCount) {}

void KeyChecker::mark_changed(std::uint64_t rank) {
  if (!is_changed(rank)) changed_bits_[rank / 64] |= std::uint64_t{1} << rank % 64;
}

std::uint32_t KeyChecker::take_ticket(std::uint64_t rank) {
  if (!is_sampled(rank) || get_sample(rank).floor >= kMaxTicket) return 0;
  return get_sample(rank).take_ticket();
}

std::uint32_t KeyChecker::begin_update(std::uint64_t rank) {
  if (rank >= initial_key_count_) mark_changed(rank);
  return take_ticket(rank);
}

void KeyChecker::begin_updates(std::span<const std::uint64_t> ranks,
                               std::span<std::uint32_t> sequences) {
  std::array<std::uint32_t, kSampleCount> tickets{};
  for (std::size_t index = ranks.size(); index-- > 0;) {
    const std::uint64_t rank = ranks[index];
    std::uint32_t* const ticket = is_sampled(rank) ? &tickets[get_sample_index(rank)] : nullptr;
    if (ticket != nullptr && *ticket != 0) {
      sequences[index] = *ticket - 1;
      continue;
    }
    sequences[index] = begin_update(rank);
    if (ticket != nullptr) *ticket = sequences[index];
  }
}

void KeyChecker::end_update(std::uint64_t rank, WriteId write_id) {
  if (!is_sampled(rank) || get_sample(rank).floor >= kMaxTicket) return;
  Sample& sample = get_sample(rank);
  completions_[write_id.writer * kSampleCount + get_sample_index(rank)] =
      Completion{write_id.sequence, sample.get_horizon()};
  store_maximum(sample.floor, write_id.sequence);
}

std::uint32_t KeyChecker::begin_erase(std::uint64_t rank) {
  if (rank < initial_key_count_) mark_changed(rank);
  if (is_sampled(rank)) ++get_sample(rank).active_erase_count;
  return take_ticket(rank);
}

void KeyChecker::end_erase(std::uint64_t rank, std::uint32_t ticket, bool is_confirmed) {
  if (!is_sampled(rank)) return;
  Sample& sample = get_sample(rank);
  store_maximum(sample.erase_horizon, sample.get_horizon());
  --sample.active_erase_count;
  if (is_confirmed) store_maximum(sample.floor, ticket);
}

bool KeyChecker::is_stale(std::uint64_t rank, std::uint32_t floor, Bytes value) const {
  if (value.size() < kMinIdentifiedValueBytes || floor >= kMaxTicket) return false;
  const WriteId write_id = get_write_id(value);
  if (write_id.sequence >= floor) return false;
  const std::size_t index = write_id.writer * kSampleCount + get_sample_index(rank);
  if (index >= completions_.size()) return true;
  const Completion latest = completions_[index];
  if (latest.sequence < write_id.sequence) return false;
  // A later batch of the same writer began after this write had returned.
  if (latest.sequence > get_ticket(write_id.sequence)) return latest.sequence <= get_ticket(floor);
  return latest.horizon <= get_ticket(floor) || latest.sequence == floor;
}

Verdict KeyChecker::check_absence(std::uint64_t rank, std::uint32_t floor) const {
  if (rank < initial_key_count_ && !is_changed(rank)) return Verdict::missing_value;
  if (floor == 0) return Verdict::correct;
  // In this order, because end_erase raises the horizon before it decrements the count.
  const Sample& sample = get_sample(rank);
  const bool may_be_erased =
      sample.active_erase_count != 0 || sample.erase_horizon > get_ticket(floor);
  return may_be_erased ? Verdict::correct : Verdict::missing_value;
}

}  // namespace rackpool::replay
