#include "core/index/value_scanner.h"

#include "core/base/errors.h"
#include "core/index/bucket_check.h"
#include "core/index/transaction_table.h"

namespace rackpool {
namespace {

// A step ends with the bucket in which it reaches one of these limits, and never exceeds
// kMaxStepObjectCount, the bound of `resume_scan`. It then lasts about 100 us on a mapped pool, and
// transfers no more over a network than a batch of lookups.
constexpr std::uint64_t kMaxStepBucketCount = 4096;
constexpr std::size_t kMaxStepObjectCount = 1024;
constexpr std::size_t kMaxStepBytes = std::size_t{256} << 10;
// The first load of an object, which covers the header and most keys.
constexpr std::size_t kFirstLoadBytes = 2 * kLineBytes;

std::size_t get_max_buffer_bytes(const ScanOptions& options) {
  return kMaxPrefixBytes + (options.reads_values ? kChunkBytes + kMaxValueBytes : 0);
}

}  // namespace

ValueScanner::ValueScanner(Port& port, const Layout& layout, const ScanOptions& options)
    : port_(port), layout_(layout), options_(options) {
  skip_to_bucket(0);
  // No step allocates inside its read section. Reserved memory costs nothing until it is used.
  words_.reserve(kMaxStepBucketCount * kWordsPerLine);
  candidates_.reserve(kMaxStepObjectCount);
  loads_.reserve(kMaxStepObjectCount);
  entries_.reserve(kMaxStepObjectCount);
  objects_.reserve(kMaxStepBytes + kWordsPerLine * get_max_buffer_bytes(options));
}

void ValueScanner::skip_to_bucket(std::uint64_t bucket) {
  const IndexLevels& levels = *layout_.levels;
  bucket = std::max(bucket, next_bucket_);
  for (std::size_t level = 0; level < levels.get_level_count(); ++level) {
    const auto get_first_bucket = [&](std::uint64_t part_index) {
      return levels.get_first_bucket(level) +
             static_cast<std::uint64_t>(__uint128_t{levels.get_bucket_count(level)} * part_index /
                                        options_.part_count);
    };
    end_bucket_ = get_first_bucket(options_.part_index + 1);
    next_bucket_ = std::clamp(bucket, get_first_bucket(options_.part_index), end_bucket_);
    if (!is_finished() || RACKPOOL_MUTANT(scan_first_level_only)) return;
  }
}

Status ValueScanner::check_options(const ScanOptions& options) {
  if (options.part_index >= options.part_count) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate("part_index is ", options.part_index,
                                  ", but must be below part_count, which is ", options.part_count));
  }
  if (options.tenant.size() <= kMaxTenantBytes && options.prefix.size() <= kMaxKeyBytes) return {};
  return make_error(ErrorCode::invalid_argument,
                    concatenate("the tenant name has ", options.tenant.size(),
                                " bytes and the prefix ", options.prefix.size(),
                                ", but the limits are ", kMaxTenantBytes, " and ", kMaxKeyBytes));
}

std::span<const ScanEntry> ValueScanner::read_entries() {
  find_candidates();
  load_candidates([](const Candidate&) { return kFirstLoadBytes; });
  load_candidates([this](const Candidate& candidate) { return get_selected_bytes(candidate); });
  entries_.clear();
  for (const Candidate& candidate : candidates_) add_entry(candidate);
  return entries_;
}

bool ValueScanner::resolve_markers(PoolOffset first_slot, std::size_t index,
                                   std::size_t& marker_count) {
  for (const std::size_t end = index + kWordsPerLine; index < end; ++index) {
    while (Slot(words_[index]).is_marker()) [[unlikely]] {
      if (++marker_count > TransactionTable::kMaxSectionMarkerCount) return false;
      words_[index] = TransactionTable(port_, layout_)
                          .resolve_marker(first_slot + index * kWordBytes, Slot(words_[index]))
                          .get_word();
    }
  }
  return true;
}

void ValueScanner::find_candidates() {
  const auto get_buffer_bytes = [this](Slot slot) {
    return std::min<std::size_t>(slot.get_block_bytes(), get_max_buffer_bytes(options_));
  };
  const BucketArray extent = layout_.levels->get_extent(
      next_bucket_, std::min(step_bucket_count_, end_bucket_ - next_bucket_));
  const PoolOffset first_slot = extent.offset;
  words_.resize(extent.bucket_count * kWordsPerLine);
  port_.load_words(first_slot, words_);
  candidates_.clear();
  std::size_t total_bytes = 0;
  std::size_t index = 0;
  std::size_t marker_count = 0;
  while (index < words_.size() && candidates_.size() + kWordsPerLine <= kMaxStepObjectCount &&
         total_bytes < kMaxStepBytes) {
    bool is_damaged = is_bucket_damaged(layout_, first_slot + index * kWordBytes,
                                        BucketWords(&words_[index], kWordsPerLine));
    if (!resolve_markers(first_slot, index, marker_count)) break;
    for (const std::size_t end = index + kWordsPerLine; index < end; ++index) {
      const Slot slot(words_[index]);
      if (!slot.is_committed() || slot.get_kind() != ObjectKind::value) continue;
      if (slot.is_in_bounds(layout_)) {
        candidates_.push_back({slot, first_slot + index * kWordBytes});
        total_bytes += get_buffer_bytes(slot);
      } else {
        is_damaged = true;
      }
    }
    damaged_count_ += is_damaged ? 1 : 0;
  }
  last_range_ = {first_slot, index * kWordBytes};
  skip_to_bucket(next_bucket_ + index / kWordsPerLine);
  const bool is_sparse = index == words_.size() && 8 * candidates_.size() <= kMaxStepObjectCount &&
                         8 * total_bytes <= kMaxStepBytes;
  const std::uint64_t bucket_count = index / kWordsPerLine;
  step_bucket_count_ =
      std::min(is_sparse ? 4 * bucket_count : bucket_count * 5 / 4 + 1, kMaxStepBucketCount);

  if (objects_.size() < total_bytes) objects_.resize(total_bytes);
  std::byte* buffer = objects_.data();
  for (Candidate& candidate : candidates_) {
    candidate.buffer = {buffer, get_buffer_bytes(candidate.slot)};
    buffer += candidate.buffer.size();
  }
}

template <typename SizeFunction>
void ValueScanner::load_candidates(SizeFunction get_needed_bytes) {
  loads_.clear();
  for (Candidate& candidate : candidates_) {
    const std::size_t begin = candidate.loaded_bytes;
    const std::size_t end =
        std::min(round_up(get_needed_bytes(candidate), kLineBytes), candidate.buffer.size());
    if (end <= begin) continue;
    loads_.push_back(
        {candidate.slot.get_offset() + begin, candidate.buffer.subspan(begin, end - begin), true});
    candidate.loaded_bytes = end;
  }
  if (!loads_.empty()) port_.load_batch(loads_);
}

// The header is not verified yet, so the result only decides how much is loaded.
std::size_t ValueScanner::get_selected_bytes(const Candidate& candidate) const {
  const ObjectHeader header = ObjectHeader::decode(candidate.buffer.data());
  const bool needs_value =
      options_.reads_values && (header.get_key_end() > candidate.loaded_bytes ||
                                is_selected(header.get_key(candidate.buffer.data())));
  return needs_value ? header.get_object_bytes() : header.get_key_end();
}

bool ValueScanner::is_selected(Key key) const {
  return (options_.tenant.empty() || key.tenant == options_.tenant) &&
         key.name.starts_with(options_.prefix);
}

void ValueScanner::add_entry(const Candidate& candidate) {
  const Bytes bytes = candidate.buffer.first(candidate.loaded_bytes);
  const std::optional<IdentifiedObject> object = identify_object(layout_, candidate.slot, bytes);
  if (!object || !is_slot_of_key(layout_, object->probe, candidate.slot_offset)) {
    ++damaged_count_;
    return;
  }
  const auto& [header, probe] = *object;
  if (!is_selected(probe.key)) return;
  Bytes value;
  if (options_.reads_values) {
    if (header.get_object_bytes() > bytes.size() ||
        !is_value_intact(header, header.compute_identity(probe.hash), bytes)) {
      ++damaged_count_;
      return;
    }
    value = bytes.subspan(header.get_value_position(), header.value_size);
  }
  entries_.push_back(
      {probe.key,
       {header.value_size, header.get_version(layout_), header.get_expiry(bytes.data())},
       value});
}

}  // namespace rackpool
