// The scans of a Session: those of ValueScanner, without placeholders and expired values.
#include <deque>

#include "core/base/errors.h"
#include "core/base/placeholder.h"
#include "core/index/value_scanner.h"
#include "core/node/member.h"
#include "core/node/session_state.h"

namespace rackpool {
namespace {

class SessionScanner {
 public:
  SessionScanner(Session& session, detail::SessionState& state, const ScanOptions& options)
      : session_(session),
        state_(state),
        member_(state.get_member()),
        reads_values_(options.reads_values),
        scanner_(member_.port, member_.layout, options) {}

  [[nodiscard]] ValueScanner& get_scanner() { return scanner_; }
  [[nodiscard]] std::uint64_t get_damaged_count() const {
    return scanner_.get_damaged_count() + corrupt_lookup_count_;
  }

  // The result is valid until the next call.
  [[nodiscard]] Result<std::span<const ScanEntry>> read_step() {
    std::span<const ScanEntry> entries;
    {
      const SectionGuard section(state_.get_sections());
      entries = scanner_.read_entries();
    }
    if (!member_.port.confirm_round_trips()) return member_.make_fenced_error();
    if (std::ranges::all_of(
            entries, [](const ScanEntry& entry) { return entry.info.expiry == ExpiryTime::never; }))
      return entries;
    const auto get_expiry = [](const ScanEntry& entry) {
      return remove_placeholder_bit(entry.info.expiry);
    };
    RACKPOOL_ASSIGN(time, member_.clock.confirm_expiries(entries, get_expiry));
    entries_.clear();
    values_.clear();
    std::vector<Key> expired_keys;
    for (const ScanEntry& entry : entries) {
      if (get_expiry(entry) != ExpiryTime::never && get_expiry(entry) <= time) {
        expired_keys.push_back(entry.key);
      } else if (!is_placeholder(entry.info.expiry)) {
        entries_.push_back(entry);
      }
    }
    if (!expired_keys.empty()) RACKPOOL_TRY(resolve_expired_keys(expired_keys));
    return entries_;
  }

 private:
  // A conditional write that began before a value's expiry may replace it after that. Its key has
  // then existed throughout, so only a lookup after the erase shows whether it is absent.
  // Damage is only counted, because `corrupt` means that a scan has finished.
  [[nodiscard]] Status resolve_expired_keys(std::span<const Key> keys) {
    RACKPOOL_TRY(state_.erase_expired_keys(keys));
    std::vector<Lookup> lookups;
    lookups.reserve(keys.size());
    for (const Key& key : keys) lookups.push_back({key});
    RACKPOOL_TRY(state_.look_up(ObjectKind::value, lookups));
    for (const Lookup& lookup : lookups) {
      const Status status = lookup.result.and_then(
          [&](const ValueInfo& info) { return add_replaced_entry(lookup.key, info); });
      if (has_error(status, ErrorCode::corrupt)) {
        ++corrupt_lookup_count_;
      } else if (!has_error(status, ErrorCode::not_found)) {
        RACKPOOL_TRY(status);
      }
    }
    return {};
  }

  [[nodiscard]] Status add_replaced_entry(Key key, const ValueInfo& info) {
    if (!reads_values_) {
      entries_.push_back({key, info});
      return {};
    }
    RACKPOOL_ASSIGN(read, session_.get_versioned(key));
    const std::string& value = values_.emplace_back(std::move(read.value));
    entries_.push_back(
        {key, {value.size(), read.version, read.expiry}, std::as_bytes(std::span(value))});
    return {};
  }

  Session& session_;
  detail::SessionState& state_;
  Member& member_;
  bool reads_values_;
  ValueScanner scanner_;
  std::uint64_t corrupt_lookup_count_ = 0;
  // Of the last step, if it had a value with an expiry. `values_` are those of replaced entries.
  std::vector<ScanEntry> entries_;
  std::deque<std::string> values_;
};

tl::unexpected<Error> make_scan_error(const Port& port, std::string_view damaged_count) {
  if (const Error* const loss = port.get_shard_loss()) return tl::unexpected(*loss);
  return make_error(ErrorCode::corrupt,
                    concatenate("the scan found ", damaged_count,
                                " damaged values or index buckets; `rackpool check` lists them"));
}

// A cursor is twice the next bucket. Once damage has been found, it is odd, and has a check of that
// bucket in its high bits, so that an invented cursor reports none. JavaScript clients keep only 53
// bits.
constexpr std::uint64_t kMinDamageCheck = std::uint64_t{1} << 40;
constexpr std::uint64_t kDamageCheckCount = 4096;

std::uint64_t make_damage_cursor(std::uint64_t bucket) {
  return (kDamageCheckCount + mix_bits(bucket) % kDamageCheckCount) * kMinDamageCheck + 2 * bucket +
         1;
}

}  // namespace

Status Session::scan(const ScanOptions& options,
                     const std::function<bool(const ScanEntry&)>& visit) {
  RACKPOOL_TRY(ValueScanner::check_options(options));
  RACKPOOL_TRY(check_attached());
  SessionScanner scan(*this, *state_, options);
  while (!scan.get_scanner().is_finished()) {
    RACKPOOL_ASSIGN(entries, scan.read_step());
    if (!std::ranges::all_of(entries, std::cref(visit))) return {};
    RACKPOOL_TRY(state_->check_process());
  }
  if (scan.get_damaged_count() == 0) return {};
  return make_scan_error(state_->get_member().port, std::to_string(scan.get_damaged_count()));
}

Result<std::uint64_t> Session::resume_scan(const ScanOptions& options, std::uint64_t cursor,
                                           const std::function<bool(const ScanEntry&)>& visit) {
  constexpr int kMaxStepCount = 32;
  RACKPOOL_TRY(ValueScanner::check_options(options));
  RACKPOOL_TRY(check_attached());
  SessionScanner scan(*this, *state_, options);
  ValueScanner& scanner = scan.get_scanner();
  const std::uint64_t damage_bucket = cursor % kMinDamageCheck / 2;
  const bool had_damage = cursor == make_damage_cursor(damage_bucket);
  scanner.skip_to_bucket(had_damage ? damage_bucket : cursor / 2);
  if (scanner.is_finished() && had_damage)
    return make_scan_error(state_->get_member().port, "some");
  bool should_continue = true;
  for (int step = 0; step < kMaxStepCount && should_continue && !scanner.is_finished(); ++step) {
    RACKPOOL_ASSIGN(entries, scan.read_step());
    for (const ScanEntry& entry : entries) should_continue &= visit(entry);
    RACKPOOL_TRY(state_->check_process());
  }
  if (had_damage || scan.get_damaged_count() != 0)
    return make_damage_cursor(scanner.get_next_bucket());
  return scanner.is_finished() ? 0 : 2 * scanner.get_next_bucket();
}

}  // namespace rackpool
