#include "core/quota/tenant_recount.h"

#include <map>

#include "core/base/checked_optional.h"
#include "core/base/worker.h"
#include "core/membership/pool_clock.h"
#include "core/quota/quota_record.h"

namespace rackpool {
namespace {

// A step of the scan ends after this duration.
constexpr Duration kScanStepDuration = std::chrono::milliseconds(2);
constexpr std::size_t kCorrectionBatchSize = 256;
// After each step, the scan pauses for this multiple of the step's duration.
constexpr int kStepIdleFactor = 3;
// A deferred recount waits this long for each bucket of the index, or 17 s for a capacity of 2^20.
constexpr Duration kDeferredDelayPerBucket = std::chrono::microseconds(64);
// After this many flush intervals, the table has every change that healthy nodes made in the scan.
constexpr int kFlushWaitCount = 4;

// Returns the value between `first` and `second` that is closest to zero.
std::int64_t select_smallest(std::int64_t first, std::int64_t second) {
  return std::clamp<std::int64_t>(0, std::min(first, second), std::max(first, second));
}

}  // namespace

TenantRecount::TenantRecount(Port& port, const Layout& layout, Runtime& runtime, TenantTable& table,
                             SectionTable& sections, const DamageReporter& damage,
                             Duration flush_interval)
    : port_(port),
      layout_(layout),
      runtime_(runtime),
      table_(table),
      section_table_(sections),
      damage_(damage),
      flush_interval_(flush_interval) {}

Duration TenantRecount::run_step(bool may_begin) {
  if (state_ == State::idle) return may_begin ? try_begin_recount() : Worker::kUntilWoken;
  if (const TimePoint now = runtime_.get_time(); now < next_step_time_)
    return next_step_time_ - now;
  const Duration delay = state_ == State::scanning           ? scan_next_part()
                         : state_ == State::awaiting_changes ? plan_corrections()
                                                             : apply_corrections();
  next_step_time_ = runtime_.get_time() + delay;
  return delay;
}

// A word that names no attached incarnation is damaged, or its node has failed.
bool TenantRecount::is_revoked(Incarnation incarnation) {
  const NodeId node_id = get_node_id(incarnation);
  if (to_integer(node_id) >= layout_.geometry.port_count || incarnation == port_.get_incarnation())
    return true;
  const PortWord port = PortWord::decode(port_.load_word(Geometry::get_port_offset(node_id)));
  return port.incarnation != incarnation || port.has_revoked(incarnation);
}

Duration TenantRecount::try_begin_recount() {
  const PoolParameters& parameters = layout_.parameters;
  RecountWord word = table_.load_recount_word();
  if (word.counter != Incarnation::none) {
    if (!is_revoked(word.counter)) return parameters.renew_deadline;
  } else if (word.need == RecountNeed::none) {
    deferred_time_.reset();
    return Worker::kUntilWoken;
  } else if (word.need == RecountNeed::deferred) {
    const TimePoint now = runtime_.get_time();
    if (!deferred_time_)
      deferred_time_ =
          now + std::max(parameters.lease_duration,
                         kDeferredDelayPerBucket *
                             static_cast<std::int64_t>(layout_.levels->get_total_bucket_count()));
    if (now < *deferred_time_) return std::min(*deferred_time_ - now, parameters.lease_duration);
  }
  if (!table_.change_recount_word(word,
                                  {port_.get_incarnation(), RecountNeed::none, word.serial + 1}) ||
      !port_.confirm_round_trips())
    return parameters.tick_interval;
  RACKPOOL_EVENT(recount_started);
  deferred_time_.reset();
  next_step_time_ = {};
  sections_.emplace(section_table_, section_table_.claim_slot());
  next_bucket_ = 0;
  has_missed_values_ = false;
  initial_counts_ = repair_table(table_.load_entries());
  state_ = State::scanning;
  return Duration::zero();
}

TenantRecount::UsageByTenant TenantRecount::repair_table(
    std::span<const TenantTable::Entry> entries) {
  UsageByTenant counts;
  std::vector<TenantTable::Entry> invalid_entries;
  for (const TenantTable::Entry& entry : entries) {
    const std::uint64_t bucket = (entry.offset - layout_.tenants) / kTenantBucketBytes;
    const bool is_valid =
        !entry.is_damaged &&
        (entry.tenant == TenantId::none ? entry.usage == TenantUsage{}
                                        : get_tenant_bucket(layout_, entry.tenant) == bucket &&
                                              counts.emplace(entry.tenant, entry.usage).second);
    if (!is_valid) invalid_entries.push_back(entry);
  }
  const auto damaged = std::ranges::find_if(invalid_entries, &TenantTable::Entry::is_damaged);
  if (damaged != invalid_entries.end()) damage_.report(damaged->offset, kLineBytes, "tenant count");
  table_.reset_entries(invalid_entries);
  return counts;
}

Duration TenantRecount::scan_next_part() {
  const SectionStack::PacedCall call(get_checked(sections_), Duration::zero());
  const TimePoint start_time = runtime_.get_time();
  const IndexLevels& levels = *layout_.levels;
  do {
    count_buckets(levels.get_extent(next_bucket_, kSectionBucketCount));
  } while (next_bucket_ < levels.get_total_bucket_count() &&
           runtime_.get_time() - start_time < kScanStepDuration);
  if (next_bucket_ < levels.get_total_bucket_count()) {
    return std::min(kStepIdleFactor * (runtime_.get_time() - start_time),
                    layout_.parameters.renew_deadline);
  }
  state_ = State::awaiting_changes;
  return kFlushWaitCount * flush_interval_;
}

void TenantRecount::count_buckets(const BucketArray& buckets) {
  next_bucket_ += buckets.bucket_count;
  const std::span words = std::span(words_).first(buckets.bucket_count * kWordsPerLine);
  prefixes_.resize(words_.size());
  slots_.clear();
  slots_.reserve(words_.size());
  loads_.clear();
  loads_.reserve(words_.size());
  const auto add_load = [this](std::size_t index, std::size_t bytes) {
    const std::size_t size = std::min<std::size_t>(
        {round_up(bytes, kLineBytes), slots_[index].get_block_bytes(), kMaxPrefixBytes});
    loads_.push_back({slots_[index].get_offset(), std::span(prefixes_[index]).first(size), true});
  };
  {
    const SectionGuard section(get_checked(sections_));
    port_.load_words(buckets.offset, words);
    for (const std::uint64_t word : words) {
      has_missed_values_ |= Slot(word).is_marker();
      if (!holds_value(layout_, Slot(word))) continue;
      slots_.emplace_back(word);
      add_load(slots_.size() - 1, kLineBytes);
    }
    if (loads_.empty()) return;
    port_.load_batch(loads_);
    loads_.clear();
    for (std::size_t index = 0; index < slots_.size(); ++index) {
      const ObjectHeader header = ObjectHeader::decode(prefixes_[index].data());
      const bool is_record = header.get_key(prefixes_[index].data()).tenant == kQuotaTenant;
      const std::size_t end = is_record ? header.get_object_bytes() : header.get_key_end();
      if (end > kLineBytes) add_load(index, end);
    }
    if (!loads_.empty()) port_.load_batch(loads_);
  }
  bool has_tombstone = false;
  for (std::size_t index = 0; index < slots_.size(); ++index) {
    // A value with a damaged header counts for no tenant.
    const std::optional<Probe> probe =
        parse_key(layout_, ObjectKind::value, slots_[index].get_offset(), prefixes_[index]);
    if (!probe) continue;
    scanned_[get_tenant_id(layout_, probe->key.tenant)] +=
        TenantUsage::from_slot(layout_, slots_[index]);
    if (probe->key.tenant == kQuotaTenant) restore_quota(buckets, slots_[index], prefixes_[index]);
    const std::byte* const object = prefixes_[index].data();
    has_tombstone |= ObjectHeader::decode(object).get_expiry(object) == PoolClock::kPastTime;
  }
  // Its writer may be the failed node. Without an expiry time, nothing else starts the sweep.
  if (has_tombstone) port_.fetch_add(layout_.get_signal_offset(Signal::expiry), 1);
}

// `set_own_quota` changes the record before the table. So unless the record is still linked after
// the store, that may have replaced a later quota, which the next recount restores.
void TenantRecount::restore_quota(const BucketArray& buckets, Slot slot, Bytes object) {
  const std::optional<IdentifiedObject> record = identify_object(layout_, slot, object);
  if (!record) return;
  const auto& [header, probe] = *record;
  if (header.get_object_bytes() > object.size() ||
      !is_value_intact(header, header.compute_identity(probe.hash), object))
    return;
  const std::optional<OwnQuota> quota =
      decode_quota_record(object.subspan(header.get_value_position(), header.value_size));
  const TenantId tenant = get_tenant_id(layout_, probe.key.name);
  const auto is_linked = [&] {
    const auto index = std::ranges::find(words_, slot.get_word()) - words_.begin();
    return port_.load_word(buckets.offset + index * kWordBytes) == slot.get_word();
  };
  // An intact entry stays, because a command of release 0.3.0 changes only the table.
  if (!quota || table_.load_tenant(tenant).quota != OwnQuota{} || !is_linked() ||
      !table_.try_store_quota(tenant, *quota) || is_linked())
    return;
  if (table_.try_store_quota(tenant, {})) table_.request_recount(RecountNeed::immediate);
}

Duration TenantRecount::plan_corrections() {
  const std::vector<TenantTable::Entry> entries = table_.load_entries();
  UsageByTenant final_counts = repair_table(entries);
  struct Candidate {
    double priority;
    bool has_entry;
    TenantTable::Change correction;
  };
  std::map<std::uint64_t, std::vector<Candidate>> buckets;
  for (const auto& [tenant, usage] : final_counts) scanned_.try_emplace(tenant);
  for (const auto& [tenant, scanned] : scanned_) {
    const bool has_entry = final_counts.contains(tenant);
    const TenantUsage final_count = has_entry ? final_counts[tenant] : TenantUsage{};
    // An entry that was replaced during the scan has lost its initial count.
    const auto initial = initial_counts_.find(tenant);
    const TenantUsage initial_count =
        has_entry && initial != initial_counts_.end() ? initial->second : TenantUsage{};
    TenantUsage addend;
    for (const auto field : TenantUsage::kFields) {
      addend.*field = select_smallest(scanned.*field - initial_count.*field,
                                      scanned.*field - final_count.*field);
    }
    const std::uint64_t bucket = get_tenant_bucket(layout_, tenant);
    const OwnQuota quota = TenantTable::find_quota(
        std::span(entries).subspan(bucket * kTenantsPerBucket, kTenantsPerBucket), tenant);
    buckets[bucket].push_back(
        {table_.compute_priority(final_count + addend, quota), has_entry, {tenant, addend}});
  }

  // Existing entries are corrected first, so that a new one replaces that of the lowest priority.
  std::vector<TenantTable::Change> entry_corrections;
  for (auto& [bucket, candidates] : buckets) {
    std::ranges::sort(candidates, std::greater(), [](const Candidate& candidate) {
      return std::tuple(candidate.priority, candidate.has_entry, candidate.correction.tenant);
    });
    for (std::size_t rank = 0; const Candidate& candidate : candidates) {
      const bool deserves_entry = rank++ < kTenantsPerBucket;
      if (candidate.correction.addend != TenantUsage{} && (candidate.has_entry || deserves_entry))
        (candidate.has_entry ? entry_corrections : corrections_).push_back(candidate.correction);
    }
  }
  corrections_.insert(corrections_.begin(), entry_corrections.begin(), entry_corrections.end());
  if (RACKPOOL_MUTANT(skip_recount_corrections)) corrections_.clear();
  initial_counts_ = {};
  scanned_ = {};
  prefixes_ = decltype(prefixes_)();
  sections_.reset();
  state_ = State::correcting;
  return Duration::zero();
}

Duration TenantRecount::apply_corrections() {
  if (!corrections_.empty()) {
    const std::size_t count = std::min(corrections_.size(), kCorrectionBatchSize);
    RACKPOOL_EVENT(tenant_count_corrected);
    table_.add_usage(std::span(corrections_).first(count));
    corrections_.erase(corrections_.begin(), corrections_.begin() + count);
    return Duration::zero();
  }
  state_ = State::idle;
  if (has_missed_values_) table_.request_recount(RecountNeed::deferred);
  RecountWord word = table_.load_recount_word();
  while (word.counter == port_.get_incarnation()) {
    if (table_.change_recount_word(word, {Incarnation::none, word.need, word.serial + 1}))
      return Duration::zero();
  }
  // The word is damaged, so another node may have applied the same corrections.
  table_.request_recount(RecountNeed::immediate);
  return layout_.parameters.tick_interval;
}

}  // namespace rackpool
