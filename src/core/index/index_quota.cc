#include "core/index/index_quota.h"

#include <algorithm>
#include <unordered_map>

#include "core/index/index_sample.h"
#include "core/index/tenant_hashes.h"

namespace rackpool {
namespace {

// At a quota of 25%, the sample holds over 1,000 keys of the tenant, and the standard error is 3%.
constexpr std::uint64_t kSampleRowCount = 1;
// All nodes together insert about 1 / kOvershootDivisor of a quota on outdated samples, at most.
constexpr std::uint64_t kOvershootDivisor = 8;
// The first of `exhausted_hashes_` until a sample has been stored.
constexpr std::uint64_t kNoSampleHash = UINT64_MAX;

// The index holds about 5/4 of its capacity. With 9/8 as the base, the sampling error seldom
// refuses a tenant below its share, and the default quota lets one tenant reach the capacity.
std::uint64_t compute_max_key_count(const PoolParameters& parameters) {
  return round_up(parameters.index_capacity * 9 * parameters.tenant_quota_percent, 800) / 800;
}

}  // namespace

IndexQuota::IndexQuota(Port& port, const Layout& layout)
    : port_(port),
      layout_(layout),
      max_key_count_(compute_max_key_count(layout.parameters)),
      sample_interval_(max_key_count_ / (kOvershootDivisor * layout.geometry.port_count) + 1),
      is_enabled_(layout.parameters.tenant_quota_percent != 100),
      needs_sample_(is_enabled_.load()),
      exhausted_hashes_{kNoSampleHash} {}

bool IndexQuota::admit_insert(const Probe& probe, Slot object) {
  if (!is_enabled_.load(std::memory_order_relaxed)) return true;
  for (const std::atomic<std::uint64_t>& entry : exhausted_hashes_) {
    const std::uint64_t hash = entry.load(std::memory_order_relaxed);
    if (hash == 0) break;
    if (hash == hash_tenant(layout_, probe.key.tenant)) return false;
  }
  // A hash replaces a counter that all of the node's threads would write. It covers the block's
  // offset, or a tenant could learn which keys to avoid.
  if (reduce_to_range(mix_bits(probe.hash ^ object.get_word()), sample_interval_) == 0)
    needs_sample_.store(true);
  return true;
}

void IndexQuota::update_sample() {
  // Until the first sample is stored, each writing thread must take its own.
  const bool is_first_sample = exhausted_hashes_.front().load() == kNoSampleHash;
  if (!is_first_sample) needs_sample_.store(false);
  const auto sample = std::make_shared<Sample>();
  load_sample_rows(port_, layout_, 0, kSampleRowCount, sample->words);
  const std::uint64_t total_bucket_count = layout_.index.bucket_count;
  const std::uint64_t bucket_count = sample->words.size() / kWordsPerLine;
  const auto max_count = static_cast<std::ptrdiff_t>(
      round_up(max_key_count_ * bucket_count, total_bucket_count) / total_bucket_count);
  const auto is_value = [this](std::uint64_t word) { return holds_value(layout_, Slot(word)); };
  if (std::ranges::count_if(sample->words, is_value) >= max_count) load_tenants(*sample);

  std::unordered_map<std::uint64_t, std::ptrdiff_t> key_counts;
  std::vector<std::uint64_t> exhausted_hashes;
  for (const std::uint64_t hash : sample->tenant_hashes) {
    if (hash != 0 && ++key_counts[hash] == max_count) exhausted_hashes.push_back(hash);
  }
  exhausted_hashes.push_back(0);
  const std::lock_guard lock(mutex_);
  for (std::size_t index = 0; index < exhausted_hashes.size(); ++index)
    exhausted_hashes_.at(index).store(exhausted_hashes[index], std::memory_order_relaxed);
  if (is_first_sample) needs_sample_.store(false);
  if (!sample->tenant_hashes.empty()) previous_sample_ = sample;
}

void IndexQuota::load_tenants(Sample& sample) {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<const Sample> previous = previous_sample_;
  lock.unlock();
  sample.tenant_hashes.resize(sample.words.size());
  std::vector<std::size_t> positions;
  std::vector<Slot> slots;
  for (std::size_t position = 0; position < sample.words.size(); ++position) {
    if (previous && previous->words[position] == sample.words[position]) {
      sample.tenant_hashes[position] = previous->tenant_hashes[position];
    } else if (holds_value(layout_, Slot(sample.words[position]))) {
      slots.emplace_back(sample.words[position]);
      positions.push_back(position);
    }
  }
  const std::vector<std::uint64_t> hashes = load_tenant_hashes(port_, layout_, slots);
  for (std::size_t index = 0; index < positions.size(); ++index)
    sample.tenant_hashes[positions[index]] = hashes[index];
}

}  // namespace rackpool
