#include "core/quota/tenant_table.h"

#include <map>
#include <numeric>

#include "core/membership/signal_board.h"

namespace rackpool {
namespace {

using namespace tenant_format;
using Kind = WordOperation::Kind;

constexpr int kMaxAttemptCount = 4;
// A node requests an immediate recount once it has overwritten this share of the pool or the index.
constexpr double kMaxReplacedShare = 1.0 / 256;

TenantTable::Entry decode_entry(PoolOffset offset, const std::uint64_t* words) {
  const std::optional<TenantId> tenant = decode_id(offset, words[0]);
  TenantTable::Entry entry{offset, tenant.value_or(TenantId::none), {}, !tenant};
  for (std::size_t index = 1; const auto field : TenantUsage::kFields) {
    const std::optional<std::int64_t> count =
        decode_count(offset + index * kWordBytes, words[index]);
    entry.usage.*field = count.value_or(0);
    entry.is_damaged |= !count;
    ++index;
  }
  if (entry.is_damaged) entry.usage = {};
  return entry;
}

void decode_quota(const std::uint64_t* words, TenantTable::Entry& entry) {
  const auto decode_word = [&](std::size_t index) {
    return decode_count(entry.offset + index * kWordBytes, words[index]).value_or(-1);
  };
  constexpr std::size_t kIndex = TenantTable::kQuotaOwnerIndex;
  const std::int64_t owner = decode_word(kIndex);
  const OwnQuota quota{decode_word(kIndex + 1), decode_word(kIndex + 2)};
  if (std::min({owner, quota.max_bytes, quota.max_key_count}) < 0) {
    entry.is_damaged = true;
    entry.usage = {};
  } else if (owner != 0) {
    entry.quota_owner = owner;
    entry.quota = quota;
  }
}

// It is positive, since an id is odd.
std::int64_t get_quota_owner(TenantId tenant) {
  return static_cast<std::int64_t>(to_integer(tenant) % kMaxCount);
}

// Appends one operation for each field. It is a load if the field's addend is zero.
void append_additions(PoolOffset entry, const TenantUsage& addend,
                      ArenaVector<WordOperation>& operations) {
  for (std::size_t index = 1; const auto field : TenantUsage::kFields) {
    operations.push_back({addend.*field == 0 ? Kind::load : Kind::fetch_add,
                          entry + index++ * kWordBytes, encode_change(addend.*field)});
  }
}

}  // namespace

ArenaVector<TenantTable::Entry> TenantTable::load_buckets(std::span<const std::uint64_t> buckets) {
  ArenaVector<PoolOffset> lines;
  for (const std::uint64_t bucket : buckets) {
    for (std::uint64_t index = 0; index < kTenantsPerBucket; ++index)
      lines.push_back(layout_.tenants + bucket * kTenantBucketBytes + index * kLineBytes);
  }
  ArenaVector<std::uint64_t> words(lines.size() * kWordsPerLine);
  port_.load_word_lines(lines, words);
  ArenaVector<Entry> entries;
  entries.reserve(lines.size());
  for (const PoolOffset line : lines) {
    const std::uint64_t* const line_words = &words[entries.size() * kWordsPerLine];
    decode_quota(line_words, entries.emplace_back(decode_entry(line, line_words)));
  }
  return entries;
}

std::vector<TenantTable::Entry> TenantTable::load_entries() {
  ArenaVector<std::uint64_t> buckets(layout_.tenant_bucket_count);
  std::iota(buckets.begin(), buckets.end(), 0);
  const ArenaVector<Entry> entries = load_buckets(buckets);
  return {entries.begin(), entries.end()};
}

TenantTable::Entry* TenantTable::find_entry(std::span<Entry> bucket, TenantId tenant,
                                            RecountNeed& need) {
  Entry* found = nullptr;
  for (Entry& entry : bucket) {
    // Two nodes may have chosen different entries for one new tenant.
    if (entry.is_damaged || (entry.tenant == tenant && found != nullptr)) {
      need = RecountNeed::immediate;
    } else if (entry.tenant == tenant) {
      found = &entry;
    }
  }
  return found;
}

OwnQuota TenantTable::find_quota(std::span<const Entry> bucket, TenantId tenant) {
  const auto entry = std::ranges::find(bucket, get_quota_owner(tenant), &Entry::quota_owner);
  return entry != bucket.end() ? entry->quota : OwnQuota{};
}

// The pool shares of a bucket's tenants sum to at most 1. So a count with an own quota is replaced
// only if no tenant without one has an entry and less than 1 / kTenantsPerBucket of the pool.
double TenantTable::compute_priority(const TenantUsage& usage, const OwnQuota& quota) const {
  const double pool_share = usage.get_share(layout_);
  if (quota == OwnQuota{} || usage == TenantUsage{}) return pool_share;
  const auto compute_share = [](std::int64_t count, std::int64_t limit) {
    return limit == 0 ? 0 : static_cast<double>(count) / static_cast<double>(limit);
  };
  return 1.0 / kTenantsPerBucket +
         std::max({pool_share, compute_share(usage.block_bytes, quota.max_bytes),
                   compute_share(usage.key_count, quota.max_key_count)});
}

void TenantTable::announce_quota(std::span<const Entry> bucket) {
  WordOperation increment = make_event_increment(layout_, RareEvent::quota_change);
  port_.execute({&increment, 1});
  // In a full bucket, the tenant's count may have been replaced while it had no own quota.
  if (std::ranges::count(bucket, TenantId::none, &Entry::tenant) == 0)
    request_recount(RecountNeed::immediate);
}

// It repeats until a load shows the quota. A reader in between may see the entry's previous limits.
bool TenantTable::try_store_quota(TenantId tenant, const OwnQuota& quota) {
  const std::int64_t owner = get_quota_owner(tenant);
  const std::int64_t new_owner = quota == OwnQuota{} ? 0 : owner;
  while (port_.is_attached()) {
    const ArenaVector<Entry> bucket = load_buckets({{get_tenant_bucket(layout_, tenant)}});
    auto entry = std::ranges::find(bucket, owner, &Entry::quota_owner);
    if (entry != bucket.end() ? entry->quota == quota && new_owner != 0 : new_owner == 0) {
      announce_quota(bucket);
      return port_.is_attached();
    }
    if (entry == bucket.end()) entry = std::ranges::find(bucket, 0, &Entry::quota_owner);
    if (entry == bucket.end()) return false;
    std::array<std::uint64_t, kWordsPerLine> words{};
    port_.load_words(entry->offset, words);
    Entry current{entry->offset};
    decode_quota(words.data(), current);
    if (current.quota_owner != entry->quota_owner) continue;
    const std::array<std::int64_t, 3> counts{new_owner, quota.max_bytes, quota.max_key_count};
    std::array<WordOperation, counts.size()> changes;
    for (std::size_t index = 0; index < counts.size(); ++index) {
      const PoolOffset offset = entry->offset + (kQuotaOwnerIndex + index) * kWordBytes;
      changes[index] = {index == 0 ? Kind::compare_exchange : Kind::chained_compare_exchange,
                        offset, encode_count(offset, counts[index]),
                        words[kQuotaOwnerIndex + index]};
    }
    port_.execute(changes);
  }
  return false;
}

TenantTable::Change TenantTable::load_tenant(TenantId tenant) {
  ArenaVector<Entry> bucket = load_buckets({{get_tenant_bucket(layout_, tenant)}});
  RecountNeed need = RecountNeed::none;
  const Entry* const entry = find_entry(bucket, tenant, need);
  request_recount(need);
  return {tenant, {}, entry != nullptr ? entry->usage : TenantUsage{}, find_quota(bucket, tenant)};
}

void TenantTable::add_usage(std::span<Change> changes) {
  ArenaVector<Change*> remaining;
  for (Change& change : changes) {
    change.total = change.addend;
    remaining.push_back(&change);
  }
  RecountNeed need = RecountNeed::none;
  for (int count = 0; count < kMaxAttemptCount && !remaining.empty(); ++count)
    remaining = try_add_usage(remaining, need);
  request_recount(remaining.empty() ? need : RecountNeed::immediate);
}

ArenaVector<TenantTable::Change*> TenantTable::try_add_usage(std::span<Change* const> changes,
                                                             RecountNeed& need) {
  std::pmr::map<std::uint64_t, std::size_t> bucket_indexes(get_thread_arena());
  ArenaVector<std::uint64_t> buckets;
  for (const Change* change : changes) {
    if (bucket_indexes.emplace(get_tenant_bucket(layout_, change->tenant), buckets.size()).second)
      buckets.push_back(get_tenant_bucket(layout_, change->tenant));
  }
  ArenaVector<Entry> entries = load_buckets(buckets);

  // Its operations are a claim or a load of the id word, the additions, and another load of that.
  struct Attempt {
    Change* change;
    Entry previous;
    TenantUsage addend;
    // Of `previous`, if the change replaces it.
    double replaced_priority = 0;
  };
  constexpr std::size_t kOperationCount = TenantUsage::kFields.size() + 2;
  ArenaVector<Attempt> attempts;
  ArenaVector<WordOperation> operations;
  for (Change* change : changes) {
    const std::span<Entry> bucket = std::span(entries).subspan(
        bucket_indexes[get_tenant_bucket(layout_, change->tenant)] * kTenantsPerBucket,
        kTenantsPerBucket);
    Entry* entry = find_entry(bucket, change->tenant, need);
    change->quota = find_quota(bucket, change->tenant);
    if (change->addend == TenantUsage{}) {
      if (entry != nullptr) change->total = entry->usage;
      continue;
    }
    if (entry != nullptr) {
      attempts.push_back({change, *entry, change->addend});
      operations.push_back({.offset = entry->offset});
    } else {
      if (std::ranges::any_of(bucket, &Entry::is_damaged)) continue;
      const auto get_priority = [&](const Entry& candidate) {
        return candidate.tenant == TenantId::none
                   ? -1
                   : compute_priority(candidate.usage, find_quota(bucket, candidate.tenant));
      };
      entry = &*std::ranges::min_element(bucket, {}, get_priority);
      attempts.push_back({change, *entry, change->addend - entry->usage, get_priority(*entry)});
      operations.push_back({Kind::compare_exchange, entry->offset,
                            encode_id(entry->offset, change->tenant),
                            encode_id(entry->offset, entry->tenant)});
    }
    append_additions(entry->offset, attempts.back().addend, operations);
    operations.push_back({.offset = entry->offset});
    // Later changes of this call see the entry as it will be.
    entry->tenant = change->tenant;
    entry->usage += attempts.back().addend;
  }
  if (!operations.empty()) port_.execute(operations);

  ArenaVector<Change*> repeated;
  ArenaVector<WordOperation> reversals;
  for (std::span results(operations); const auto& [change, previous, addend, priority] : attempts) {
    std::array<std::uint64_t, kOperationCount> words{};
    std::ranges::transform(results.first(kOperationCount), words.begin(), &WordOperation::result);
    results = results.subspan(kOperationCount);
    const Entry found = decode_entry(previous.offset, words.data());
    const bool is_claim = previous.tenant != change->tenant;
    if (found.is_damaged) {
      need = RecountNeed::immediate;
    } else if (found.tenant != previous.tenant ||
               words.back() != encode_id(previous.offset, change->tenant)) {
      append_additions(previous.offset, TenantUsage{} - addend, reversals);
      repeated.push_back(change);
    } else {
      change->total = found.usage + addend;
      if (!is_claim) continue;
      // The previous tenant may have added since the load, and this one may be missing a count.
      if ((previous.tenant != TenantId::none && found.usage != previous.usage) ||
          change->addend.block_bytes < 0 || change->addend.pending_bytes < 0)
        need = std::min(need, RecountNeed::deferred);
      need = std::min(need, record_replacement(priority));
    }
  }
  if (!reversals.empty()) port_.execute(reversals);
  return repeated;
}

RecountNeed TenantTable::record_replacement(double priority) {
  if (priority <= 0) return RecountNeed::none;
  RACKPOOL_EVENT(tenant_replaced);
  if (replaced_share_.fetch_add(priority) + priority < kMaxReplacedShare)
    return RecountNeed::deferred;
  replaced_share_.store(0);
  return RecountNeed::immediate;
}

void TenantTable::reset_entries(std::span<const Entry> entries) {
  if (entries.empty()) return;
  std::vector<WordOperation> operations;
  for (const Entry& entry : entries) {
    // The id word comes last, so that no tenant claims an entry whose counts are still invalid.
    for (std::uint64_t index = kWordsPerLine; index-- > 0;)
      operations.push_back({.offset = entry.offset + index * kWordBytes});
  }
  port_.execute(operations);
  for (WordOperation& operation : operations) {
    const bool is_kept =
        to_integer(operation.offset) % kLineBytes / kWordBytes >= kQuotaOwnerIndex &&
        decode_count(operation.offset, operation.result) >= 0;
    operation = {Kind::fetch_add, operation.offset,
                 is_kept ? 0 : get_unused_word(operation.offset) - operation.result};
  }
  port_.execute(operations);
}

bool TenantTable::change_recount_word(RecountWord& expected, RecountWord desired) {
  const std::uint64_t previous =
      port_.compare_exchange(get_recount_offset(), expected.encode(), desired.encode());
  if (previous == expected.encode()) return true;
  expected = RecountWord::decode(previous);
  return false;
}

// On a detached port every result is all-ones, so the second attempt ends the loop.
void TenantTable::request_recount(RecountNeed need) {
  if (need == RecountNeed::none) return;
  for (RecountWord word = load_recount_word(); word.need > need;) {
    if (change_recount_word(word, {word.counter, need, word.serial})) return;
  }
}

}  // namespace rackpool
