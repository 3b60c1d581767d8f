#include "core/reclamation/page_usage.h"

#include <algorithm>
#include <tuple>

namespace rackpool {
namespace {

// The word of last use is an epoch under this flag and kMarkedBit.
constexpr std::uint64_t kReusedBit = std::uint64_t{1} << 62;
constexpr std::uint64_t kFlagMask = kMarkedBit | kReusedBit;
// A segment that is protected but was never used ranks this much older than its last insert, and so
// below a running container's image, whose last use is 2 to 3 s old.
constexpr Duration kUnusedSegmentAge = std::chrono::seconds(5);

// The protection word is the epoch at which it ends, with the check of a lease.
std::uint64_t encode_protection(std::uint64_t epoch) { return encode_lease({}, Epoch{epoch}); }
std::uint64_t decode_protection(std::uint64_t word) {
  return to_integer(decode_lease({}, word).value_or(Epoch{0}));
}

// The protection word of a retained segment has the check of this node's lease instead.
constexpr NodeId kRetentionCheck{1};
std::uint64_t decode_retention(std::uint64_t word) {
  return to_integer(decode_lease(kRetentionCheck, word).value_or(Epoch{0}));
}

}  // namespace

PageUsage::PageUsage(Port& port, const Layout& layout, Runtime& runtime,
                     const SectionTable& sections, std::function<void()> request_flush)
    : port_(port),
      layout_(layout),
      runtime_(runtime),
      sections_(sections),
      timeline_(layout.parameters.tick_interval),
      refresh_interval_epochs_(layout.parameters.renew_deadline / layout.parameters.tick_interval),
      correlation_epochs_(std::max<std::uint64_t>(refresh_interval_epochs_ / 10, 2)),
      request_flush_(std::move(request_flush)) {}

template <typename Update>
void PageUsage::update_word(PoolOffset offset, std::uint64_t word, Update update) {
  // Each failure is another node's success, with an update of the same kind.
  constexpr int kMaxAttemptCount = 16;
  if (port_.get_shard_loss() != nullptr) return;
  for (int attempt = 0; attempt < kMaxAttemptCount && update(word) != word; ++attempt) {
    const std::uint64_t seen = port_.compare_exchange(offset, word, update(word));
    if (std::exchange(word, seen) == seen) return;
  }
}

template <typename Update>
void PageUsage::update_words(std::span<const SegmentId> segments, std::size_t word_index,
                             Update update) {
  if (segments.empty() || port_.get_shard_loss() != nullptr) return;
  const auto get_offset = [&](SegmentId segment) {
    return layout_.get_usage_offset(segment) + word_index * kWordBytes;
  };
  ArenaVector<PoolOffset> lines;
  for (const SegmentId segment : segments)
    lines.push_back(PoolOffset{to_integer(get_offset(segment)) / kLineBytes * kLineBytes});
  ArenaVector<std::uint64_t> words(lines.size() * kWordsPerLine);
  port_.load_word_lines(lines, words);
  ArenaVector<WordOperation> changes;
  for (std::size_t index = 0; index < segments.size(); ++index) {
    const PoolOffset offset = get_offset(segments[index]);
    const std::uint64_t word = words[index * kWordsPerLine + (offset - lines[index]) / kWordBytes];
    if (const std::uint64_t next = update(word); next != word)
      changes.push_back({WordOperation::Kind::compare_exchange, offset, next, word});
  }
  if (!changes.empty()) port_.execute_unordered(changes);
  for (const WordOperation& change : changes) {
    if (change.result != change.expected) update_word(change.offset, change.result, update);
  }
}

void PageUsage::initialize_segment(SegmentId segment, std::uint64_t page_segment_count) {
  page_segment_count_.store(page_segment_count, std::memory_order_relaxed);
  const PoolOffset offset = layout_.get_usage_offset(segment);
  std::array<std::uint64_t, 2> words{};
  port_.load_words(offset, words);
  constexpr auto kAdd = WordOperation::Kind::fetch_add;
  constexpr auto kExchange = WordOperation::Kind::compare_exchange;
  std::array<WordOperation, 3> changes{{{kAdd, layout_.load_history, 1},
                                        {kExchange, offset, get_epoch(), words[0]},
                                        {kExchange, offset + kWordBytes, 0, words[1]}}};
  port_.execute(changes);
}

// The load history is lossy and direct-mapped. An entry is a fingerprint under the clock, which
// counts the page segments that the rack has claimed. Every load consults it, in the round trip
// that loads the usage words.
void PageUsage::report_inserts(std::span<const Insert> inserts) {
  const auto get_usage_offset = [&](const Insert& insert) {
    return layout_.get_usage_offset(layout_.get_segment_id(insert.block.offset));
  };
  // Each segment's usage word, the clock, and each page's entry.
  ArenaVector<WordOperation> loads;
  for (const Insert& insert : inserts) {
    if (std::ranges::count(loads, get_usage_offset(insert), &WordOperation::offset) == 0)
      loads.push_back({.offset = get_usage_offset(insert)});
  }
  const std::size_t segment_count = loads.size();
  loads.push_back({.offset = layout_.load_history});
  for (const Insert& insert : inserts) {
    const std::uint64_t entry_index = reduce_to_range(
        insert.key_hash, layout_.get_segment_count() * layout_.load_history_entries_per_segment);
    loads.push_back({.offset = layout_.load_history + kLineBytes + entry_index * kWordBytes});
  }
  port_.execute_by_shard(loads);

  ArenaVector<WordOperation> entry_changes;
  ArenaVector<PoolOffset> reused_offsets;
  for (std::size_t index = 0; index < inserts.size(); ++index) {
    const Insert& insert = inserts[index];
    const WordOperation& previous_entry = loads[segment_count + 1 + index];
    const std::uint64_t entry =
        loads[segment_count].result << 32 | static_cast<std::uint32_t>(insert.key_hash);
    if (is_history_sample(insert.block)) {
      entry_changes.push_back({WordOperation::Kind::compare_exchange, previous_entry.offset, entry,
                               previous_entry.result});
    }
    if (is_reload(previous_entry.result, entry)) reused_offsets.push_back(get_usage_offset(insert));
  }
  if (!entry_changes.empty()) port_.execute(entry_changes);
  for (const WordOperation& usage : std::span(loads).first(segment_count)) {
    const std::uint64_t reused_bit =
        std::ranges::count(reused_offsets, usage.offset) != 0 ? kReusedBit : 0;
    update_word(usage.offset, usage.result, [&, epoch = get_epoch()](std::uint64_t word) {
      return (word & kFlagMask) | reused_bit | std::max(epoch, get_use_epoch(word));
    });
  }
}

// Samples are evenly spaced in the pool, so that the entries span twice its size and every segment
// has at least two. A sample by key hash would leave the same pages out of every pass.
bool PageUsage::is_history_sample(PoolRange block) const {
  const std::uint64_t interval_bytes =
      2 * layout_.geometry.get_segment_bytes() / layout_.load_history_entries_per_segment;
  const std::uint64_t begin = to_integer(block.offset);
  return round_up(begin, interval_bytes) < begin + block.size;
}

bool PageUsage::is_reload(std::uint64_t previous_entry, std::uint64_t entry) const {
  const std::uint64_t difference = entry - previous_entry;
  return static_cast<std::uint32_t>(difference) == 0 &&
         difference >> 32 < page_segment_count_.load(std::memory_order_relaxed);
}

void PageUsage::report_hits(std::span<const SegmentId> segments) {
  const std::uint64_t epoch = get_epoch();
  ArenaVector<SegmentId> due_segments;
  for (const SegmentId segment : segments) {
    const std::uint64_t report = (epoch / correlation_epochs_ + 1) << 24 | to_integer(segment);
    std::atomic<std::uint64_t>& last_report = reports_[to_integer(segment) % reports_.size()];
    if (last_report.load(std::memory_order_relaxed) == report) continue;
    last_report.store(report, std::memory_order_relaxed);
    due_segments.push_back(segment);
  }
  if (due_segments.empty()) return;
  if (!port_.has_network_latency() || !try_defer_hits(due_segments, epoch))
    store_hits(due_segments, epoch);
}

bool PageUsage::try_defer_hits(std::span<const SegmentId> segments, std::uint64_t epoch) {
  constexpr std::size_t kMaxPendingHitCount = 4096;
  std::unique_lock lock(pending_mutex_);
  if (pending_hits_.size() + segments.size() > kMaxPendingHitCount) return false;
  const bool is_first = pending_hits_.empty();
  if (is_first) pending_epoch_ = epoch;
  pending_hits_.insert(pending_hits_.end(), segments.begin(), segments.end());
  lock.unlock();
  if (is_first) request_flush_();
  return true;
}

bool PageUsage::has_pending_hits() const {
  const std::scoped_lock lock(pending_mutex_);
  return !pending_hits_.empty();
}

void PageUsage::flush_hits() {
  std::unique_lock lock(pending_mutex_);
  std::vector<SegmentId> segments = std::exchange(pending_hits_, {});
  const std::uint64_t epoch = pending_epoch_;
  lock.unlock();
  std::ranges::sort(segments);
  segments.erase(std::ranges::unique(segments).begin(), segments.end());
  store_hits(segments, epoch);
}

void PageUsage::store_hits(std::span<const SegmentId> segments, std::uint64_t epoch) {
  update_words(segments, 0, [&](std::uint64_t word) {
    const std::uint64_t interval =
        (word & kReusedBit) != 0 ? refresh_interval_epochs_ : correlation_epochs_;
    return epoch < get_use_epoch(word) + interval ? word : (word & kMarkedBit) | kReusedBit | epoch;
  });
}

void PageUsage::record_first_pass(std::uint64_t position_hash) {
  first_passes_[mix_bits(position_hash) % first_passes_.size()].store(position_hash,
                                                                      std::memory_order_relaxed);
}

bool PageUsage::take_first_pass(std::uint64_t position_hash) {
  auto& entry = first_passes_[mix_bits(position_hash) % first_passes_.size()];
  if (entry.load(std::memory_order_relaxed) != position_hash) return false;
  entry.store(0, std::memory_order_relaxed);
  return true;
}

void PageUsage::protect_segments(std::span<const SegmentId> segments, Duration duration,
                                 std::optional<Duration> use_age) {
  const std::uint64_t tick_count =
      std::max(duration, Duration{}) / layout_.parameters.tick_interval;
  const std::uint64_t epoch = get_epoch();
  const std::uint64_t end_epoch = std::min(epoch + tick_count, kEpochMask);
  update_words(segments, 1, [epoch, end_epoch](std::uint64_t word) {
    if (decode_retention(word) > epoch) return word;
    return encode_protection(std::max(decode_protection(word), end_epoch));
  });
  if (!use_age) return;
  update_words(segments, 0, [&](std::uint64_t word) {
    // Marking a new segment as reused would rank it at its last insert instead of at `use_age`.
    // For an unmarked segment, choose_coldest adds kUnusedSegmentAge to the stored age.
    const bool is_reused = (word & kReusedBit) != 0 || *use_age < kUnusedSegmentAge;
    const Duration stored_age = is_reused ? *use_age : *use_age - kUnusedSegmentAge;
    const std::uint64_t use_epoch =
        timeline_.estimate_past_epoch(runtime_.get_time(), epoch, stored_age);
    return (word & kFlagMask) | (is_reused ? kReusedBit : 0) |
           std::max(use_epoch, get_use_epoch(word));
  });
}

void PageUsage::retain_segments(std::span<const SegmentId> segments, Duration duration) {
  const Epoch end_epoch{
      std::min(get_epoch() + duration / layout_.parameters.tick_interval, kEpochMask)};
  update_words(segments, 1,
               [end_epoch](std::uint64_t) { return encode_lease(kRetentionCheck, end_epoch); });
}

bool PageUsage::is_retained(const SegmentState& state) const {
  return decode_retention(state.usage.protection) > get_epoch();
}

void PageUsage::mark_segment(SegmentId segment) {
  update_word(layout_.get_usage_offset(segment),
              [](std::uint64_t word) { return word | kMarkedBit; });
}

const SegmentState* PageUsage::choose_coldest(std::span<const SegmentState*> candidates) const {
  const std::uint64_t epoch = get_epoch();
  const std::uint64_t unused_age_epochs = kUnusedSegmentAge / layout_.parameters.tick_interval;
  const auto is_reused = [](const SegmentState* state) {
    return (state->usage.last_use & kReusedBit) != 0;
  };
  const auto is_protected = [epoch](const SegmentState* state) {
    return decode_protection(state->usage.protection) > epoch;
  };
  const auto get_age_rank = [&](const SegmentState* state) {
    const bool is_unused = is_protected(state) && !is_reused(state);
    return std::pair(get_use_epoch(state->usage.last_use) + (is_unused ? 0 : unused_age_epochs),
                     state->id);
  };
  const auto retained = std::ranges::partition(
      candidates, [this](const SegmentState* state) { return !is_retained(*state); });
  if (retained.size() < candidates.size())
    candidates = candidates.first(candidates.size() - retained.size());
  // At least a quarter of the segments compete by age alone, so that new pages last long enough to
  // be reused.
  const std::span coldest = candidates.first(std::max<std::size_t>(candidates.size() / 4, 1));
  std::ranges::nth_element(candidates, coldest.end() - 1, {}, [&](const SegmentState* state) {
    return std::pair(is_reused(state) || is_protected(state), get_age_rank(state));
  });
  return std::ranges::min(coldest, {}, get_age_rank);
}

std::uint64_t PageUsage::get_epoch() const {
  return to_integer(sections_.get_node_epoch()) & kEpochMask;
}

// No attached node is more than two `renew_deadline`s ahead of this one.
std::uint64_t PageUsage::get_use_epoch(std::uint64_t word) const {
  const std::uint64_t epoch = word & ~kFlagMask;
  return epoch <= get_epoch() + 2 * refresh_interval_epochs_ ? epoch : 0;
}

}  // namespace rackpool
