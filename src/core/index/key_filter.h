// The writes that a KeyReservation delays.
//
// Its summary fits in the reservation word: small Bloom filters of the keys and of their tenants.
// Dozens of keys saturate the first, so its words hold a large one.
#pragma once

#include "core/index/tenant_signature.h"
#include "core/layout/reservation_words.h"

namespace rackpool {

// Beside 64 keys, it contains about 1 in 100,000 of their tenant's other keys.
class KeyFilter {
 public:
  // The last is a check of the others and of the summary.
  using Words = std::array<std::uint64_t, kKeyFilterWordCount>;

  // A summary with this bit also contains each erase of its tenants' values.
  static constexpr std::uint64_t kAllErasesBit = std::uint64_t{1} << 31;
  static constexpr int kTenantShift = 32;
  static constexpr int kSummaryBits = kTenantShift + kTenantFilterBits;

  void add_key(const Layout& layout, const Probe& probe) {
    add_tenant(TenantSignature(layout, probe.key.tenant));
    summary_ |= make_summary_bits(probe);
    for (int index = 0; index < kBitsPerKey; ++index) {
      const std::size_t bit = select_bit(probe, index);
      words_[bit / 64] |= std::uint64_t{1} << bit % 64;
    }
  }
  void add_erases(const TenantSignature& tenant) {
    add_tenant(tenant);
    summary_ |= kAllErasesBit;
  }

  [[nodiscard]] bool is_empty() const { return summary_ == 0; }
  [[nodiscard]] std::uint64_t get_summary() const { return summary_; }
  [[nodiscard]] Words make_words() const {
    Words words = words_;
    words.back() = compute_check(words, summary_);
    return words;
  }

  // A summary that names no tenant applies to all.
  [[nodiscard]] static TenantFilter get_tenants(std::uint64_t summary) {
    const TenantFilter tenants = summary >> kTenantShift & kAllTenants;
    return tenants == 0 && summary != 0 ? kAllTenants : tenants;
  }
  [[nodiscard]] static bool matches_summary(const Words& words, std::uint64_t summary) {
    return words.back() == compute_check(words, summary);
  }
  // Neither checks the key's tenant.
  [[nodiscard]] static bool contains_key(std::uint64_t summary, const Probe& probe) {
    return (make_summary_bits(probe) & ~summary) == 0;
  }
  [[nodiscard]] static bool contains_key(const Words& words, const Probe& probe) {
    for (int index = 0; index < kBitsPerKey; ++index) {
      const std::size_t bit = select_bit(probe, index);
      if ((words[bit / 64] >> bit % 64 & 1) == 0) return false;
    }
    return true;
  }

 private:
  static constexpr int kBitsPerKey = 8;

  void add_tenant(const TenantSignature& tenant) {
    summary_ |= std::uint64_t{tenant.get_bits()} << kTenantShift;
  }
  [[nodiscard]] static std::uint64_t make_summary_bits(const Probe& probe) {
    std::uint64_t bits = 0;
    for (int shift = 16; shift < 36; shift += 5)
      bits |= std::uint64_t{1} << (probe.hash >> shift) % std::countr_zero(kAllErasesBit);
    return bits;
  }
  [[nodiscard]] static std::size_t select_bit(const Probe& probe, int index) {
    return mix_bits(probe.hash + static_cast<std::uint64_t>(index)) %
           (64 * (std::tuple_size_v<Words> - 1));
  }
  [[nodiscard]] static std::uint64_t compute_check(const Words& words, std::uint64_t summary) {
    std::uint64_t check = summary;
    for (const std::uint64_t word : std::span(words).first(words.size() - 1))
      check = mix_bits(check + 1) + word;
    return check;
  }

  std::uint64_t summary_ = 0;
  Words words_{};
};

}  // namespace rackpool
