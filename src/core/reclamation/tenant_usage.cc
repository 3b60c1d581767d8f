#include "core/reclamation/tenant_usage.h"

#include <algorithm>

#include "core/index/index_sample.h"
#include "core/index/tenant_hashes.h"

namespace rackpool {
namespace {

constexpr std::uint64_t kMaxLoadRowCount = 65536 / kSampleRowBucketCount;

struct IndexSample {
  struct Entry {
    Slot slot;
    // The slot is sampled while `step_bytes` is below this, so in proportion to its block's size.
    double max_step_bytes;
  };

  std::vector<Entry> entries;
  // A smaller block is sampled only with a probability, and then stands for this many bytes.
  double step_bytes = 0;
  // The estimate for all values of the pool.
  double total_bytes = 0;
};

IndexSample load_index_sample(Port& port, const Layout& layout, std::uint64_t error_divisor,
                              std::uint64_t max_bucket_count) {
  const auto pool_bytes = static_cast<double>(layout.data_end - layout.data_begin);
  const double max_error_bytes = pool_bytes / error_divisor;
  const double max_entry_count = static_cast<double>(error_divisor * error_divisor) / 2;
  IndexSample sample;
  double sum = 0;
  // The next bucket may hold a value of the maximum size, even if none has so far.
  double square_sum = static_cast<double>(kMaxValueBytes) * kMaxValueBytes;
  std::vector<std::uint64_t> words;
  for (std::uint64_t bucket_count = 0, row_count = 0;;) {
    const std::uint64_t first_position = bucket_count * kWordsPerLine;
    const std::uint64_t load_row_count = std::clamp<std::uint64_t>(row_count, 1, kMaxLoadRowCount);
    load_sample_rows(port, layout, row_count, load_row_count, words);
    row_count += load_row_count;
    bucket_count += words.size() / kWordsPerLine;
    for (std::size_t index = 0; index < words.size(); ++index) {
      const Slot slot(words[index]);
      if (!holds_value(layout, slot)) continue;
      const double block_bytes = slot.get_block_bytes();
      sum += block_bytes;
      square_sum += block_bytes * block_bytes;
      const auto random = static_cast<double>(mix_bits(first_position + index + 1) | 1);
      sample.entries.push_back({slot, block_bytes * 0x1p64 / random});
    }
    const double scale = static_cast<double>(layout.index.bucket_count) / bucket_count;
    sample.step_bytes = pool_bytes / scale / max_entry_count;
    sample.total_bytes = sum * scale;
    std::erase_if(sample.entries, [&](const IndexSample::Entry& entry) {
      return entry.max_step_bytes <= sample.step_bytes;
    });
    // This is the variance of `total_bytes`. It is zero once the whole index has been read.
    if (square_sum * scale * (scale - 1) <= max_error_bytes * max_error_bytes ||
        bucket_count >= max_bucket_count)
      return sample;
  }
}

}  // namespace

std::unordered_map<std::uint64_t, TenantBytes> estimate_tenant_bytes(
    Port& port, const Layout& layout, std::uint64_t error_divisor, std::uint64_t max_bucket_count) {
  const IndexSample sample = load_index_sample(port, layout, error_divisor, max_bucket_count);
  const auto get_weight = [&](Slot slot) {
    return std::max<double>(slot.get_block_bytes(), sample.step_bytes);
  };
  std::vector<Slot> slots;
  double total_weight = 0;
  for (const IndexSample::Entry& entry : sample.entries) {
    slots.push_back(entry.slot);
    total_weight += get_weight(entry.slot);
  }
  const std::vector<std::uint64_t> hashes = load_tenant_hashes(port, layout, slots);
  std::unordered_map<std::uint64_t, TenantBytes> usage;
  for (std::size_t index = 0; index < slots.size(); ++index) {
    const double bytes = sample.total_bytes * get_weight(slots[index]) / total_weight;
    TenantBytes& tenant = usage[hashes[index]];
    tenant.block_bytes += bytes;
    tenant.tail_bytes += bytes / get_packing_ratio(layout, slots[index].get_block_bytes()) - bytes;
  }
  return usage;
}

}  // namespace rackpool
