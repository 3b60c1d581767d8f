#include "core/quota/tenant_table.h"

#include <map>
#include <numeric>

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
  for (const PoolOffset line : lines)
    entries.push_back(decode_entry(line, &words[entries.size() * kWordsPerLine]));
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

TenantUsage TenantTable::load_usage(TenantId tenant) {
  ArenaVector<Entry> bucket = load_buckets({{get_tenant_bucket(layout_, tenant)}});
  RecountNeed need = RecountNeed::none;
  const Entry* const entry = find_entry(bucket, tenant, need);
  request_recount(need);
  return entry != nullptr ? entry->usage : TenantUsage{};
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
  };
  constexpr std::size_t kOperationCount = TenantUsage::kFields.size() + 2;
  ArenaVector<Attempt> attempts;
  ArenaVector<WordOperation> operations;
  for (Change* change : changes) {
    const std::span<Entry> bucket = std::span(entries).subspan(
        bucket_indexes[get_tenant_bucket(layout_, change->tenant)] * kTenantsPerBucket,
        kTenantsPerBucket);
    Entry* entry = find_entry(bucket, change->tenant, need);
    if (change->addend == TenantUsage{}) {
      if (entry != nullptr) change->total = entry->usage;
      continue;
    }
    if (entry != nullptr) {
      attempts.push_back({change, *entry, change->addend});
      operations.push_back({.offset = entry->offset});
    } else {
      if (std::ranges::any_of(bucket, &Entry::is_damaged)) continue;
      entry = &*std::ranges::min_element(bucket, {}, [this](const Entry& candidate) {
        return candidate.tenant == TenantId::none ? -1 : candidate.usage.get_share(layout_);
      });
      attempts.push_back({change, *entry, change->addend - entry->usage});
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
  for (std::span results(operations); const auto& [change, previous, addend] : attempts) {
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
      need = std::min(need, record_replacement(previous));
    }
  }
  if (!reversals.empty()) port_.execute(reversals);
  return repeated;
}

RecountNeed TenantTable::record_replacement(const Entry& replaced) {
  if (replaced.usage == TenantUsage{}) return RecountNeed::none;
  RACKPOOL_EVENT(tenant_replaced);
  const double share = replaced.usage.get_share(layout_);
  if (replaced_share_.fetch_add(share) + share < kMaxReplacedShare) return RecountNeed::deferred;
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
    operation = {Kind::fetch_add, operation.offset,
                 get_unused_word(operation.offset) - operation.result};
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
