#include "page_cache/evictor.h"

#include <algorithm>
#include <tuple>

#include "base/hash.h"
#include "index/index_scan.h"

namespace rackpool {
namespace {

// The usage word is the epoch of the last reported use, under these flags.
constexpr std::uint64_t kMarkedBit = std::uint64_t{1} << 63;
constexpr std::uint64_t kReusedBit = std::uint64_t{1} << 62;

}  // namespace

std::unique_ptr<PageService> make_page_service(Member& member) {
  return std::make_unique<Evictor>(member);
}

Evictor::Evictor(Member& member)
    : member_(member),
      refresh_interval_epochs_(member.layout.parameters.renew_deadline /
                               member.layout.parameters.tick_interval),
      correlation_epochs_(std::max<std::uint64_t>(refresh_interval_epochs_ / 10, 2)) {}

template <typename Update>
void Evictor::update_word(PoolOffset offset, Update update) {
  WordOperation load{.offset = offset, .result = member_.port.load_word(offset)};
  update_words({&load, 1}, update);
}

template <typename Update>
void Evictor::update_words(std::span<WordOperation> operations, Update update) {
  constexpr auto kCompareExchange = WordOperation::Kind::compare_exchange;
  for (;;) {
    std::size_t change_count = 0;
    for (const WordOperation& operation : operations) {
      const std::uint64_t word = operation.result;
      const bool has_succeeded = operation.kind == kCompareExchange && word == operation.expected;
      if (has_succeeded || word == kAllOnes || update(word) == word) continue;
      operations[change_count++] = {.kind = kCompareExchange,
                                    .offset = operation.offset,
                                    .operand = update(word),
                                    .expected = word};
    }
    if (change_count == 0) return;
    operations = operations.first(change_count);
    member_.port.execute(operations);
  }
}

void Evictor::initialize_segment(SegmentId segment) {
  const std::uint64_t epoch = get_epoch();
  member_.port.fetch_add(member_.layout.load_history, 1);
  update_word(get_usage_offset(segment), [epoch](std::uint64_t) { return epoch; });
  update_word(get_usage_offset(segment) + kWordBytes, [](std::uint64_t) { return 0ULL; });
}

// The load history is lossy and direct-mapped. An entry is a fingerprint under the clock, which
// counts the page segments that the rack has claimed. Every load consults it, in the round trip
// that loads the usage word.
void Evictor::report_insert(const Block& block, std::uint64_t key_hash) {
  const Layout& layout = member_.layout;
  const std::uint64_t entry_index = reduce_to_range(key_hash, layout.load_history_entry_count);
  std::array<WordOperation, 3> loads{
      {{.offset = get_usage_offset(layout.get_segment_id(block.offset))},
       {.offset = layout.load_history},
       {.offset = layout.load_history + kLineBytes + entry_index * kWordBytes}}};
  member_.port.execute(loads);
  auto& [usage, clock, previous_entry] = loads;
  const std::uint64_t entry = clock.result << 32 | static_cast<std::uint32_t>(key_hash);
  if (is_history_sample(block)) {
    static_cast<void>(
        member_.port.compare_exchange(previous_entry.offset, previous_entry.result, entry));
  }
  const std::uint64_t reused_bit = is_reload(previous_entry.result, entry) ? kReusedBit : 0;
  const std::uint64_t epoch = get_epoch();
  update_words({&usage, 1}, [=](std::uint64_t word) {
    return (word & (kMarkedBit | kReusedBit)) | reused_bit | std::max(epoch, word & kEpochMask);
  });
}

// Samples are evenly spaced in the pool, so that the entries span twice its size and every segment
// has at least two. A sample by key hash would leave the same pages out of every pass.
bool Evictor::is_history_sample(const Block& block) const {
  const Layout& layout = member_.layout;
  const std::uint64_t interval_bytes =
      2 * (layout.data_end - layout.data_begin) / layout.load_history_entry_count;
  const std::uint64_t begin = to_integer(block.offset);
  return round_up(begin, interval_bytes) < begin + get_block_bytes(block.size_class);
}

bool Evictor::is_reload(std::uint64_t previous_entry, std::uint64_t entry) const {
  const std::uint64_t difference = entry - previous_entry;
  return member_.tuning.eviction_policy == EvictionPolicy::segmented_lru_with_history &&
         static_cast<std::uint32_t>(difference) == 0 &&
         difference >> 32 < page_segment_count_.load(std::memory_order_relaxed);
}

void Evictor::report_hit(SegmentId segment) {
  const std::uint64_t epoch = get_epoch();
  const std::uint64_t report = (epoch / correlation_epochs_ + 1) << 24 | to_integer(segment);
  std::atomic<std::uint64_t>& last_report = reports_[to_integer(segment) % reports_.size()];
  if (last_report.load(std::memory_order_relaxed) == report) return;
  last_report.store(report, std::memory_order_relaxed);
  update_word(get_usage_offset(segment), [&](std::uint64_t word) {
    const std::uint64_t interval =
        (word & kReusedBit) != 0 ? refresh_interval_epochs_ : correlation_epochs_;
    return epoch < (word & kEpochMask) + interval ? word : (word & kMarkedBit) | kReusedBit | epoch;
  });
}

void Evictor::record_first_pass(std::uint64_t position_hash) {
  first_passes_[mix_bits(position_hash) % first_passes_.size()].store(position_hash,
                                                                      std::memory_order_relaxed);
}

bool Evictor::take_first_pass(std::uint64_t position_hash) {
  auto& entry = first_passes_[mix_bits(position_hash) % first_passes_.size()];
  if (entry.load(std::memory_order_relaxed) != position_hash) return false;
  entry.store(0, std::memory_order_relaxed);
  return true;
}

void Evictor::protect_segment(SegmentId segment, Duration duration) {
  const std::uint64_t end_epoch =
      get_epoch() + std::max(duration, Duration{}) / member_.layout.parameters.tick_interval;
  update_word(get_usage_offset(segment) + kWordBytes,
              [end_epoch](std::uint64_t word) { return std::max(word, end_epoch); });
}

void Evictor::request_eviction(bool is_waiting) {
  // Eviction takes a grace period, so it runs ahead of demand: of one node that loads at the
  // registry's rate, and of many nodes that each claim a segment at the same time.
  const std::uint64_t segment_count = member_.layout.geometry.segment_count;
  std::uint64_t target_count =
      std::max(segment_count / 32 + 1,
               std::min(member_.layout.parameters.node_count / 2, segment_count / 8));
  if (member_.segments.has_segments_without(kValueLabel | kPageLabel, target_count)) return;
  std::uint64_t free_count = 0;
  std::vector<Candidate> candidates = list_candidates(free_count);
  page_segment_count_.store(candidates.size(), std::memory_order_relaxed);
  // Where values leave little space, keeping that many free would evict every page.
  const std::uint64_t available_count = free_count + candidates.size();
  target_count = std::min(target_count, is_waiting ? available_count / 2 + 1 : available_count / 3);
  free_count += std::erase_if(
      candidates, [](const Candidate& candidate) { return (candidate.usage & kMarkedBit) != 0; });
  if (free_count >= target_count) return;
  rank_candidates(candidates);
  mark_segments(
      std::span(candidates).first(std::min(candidates.size(), target_count - free_count)));
}

void Evictor::rank_candidates(std::span<Candidate> candidates) const {
  const auto sort_by_rank = [](std::span<Candidate> range, std::uint64_t ignored_bits) {
    std::ranges::sort(range, {}, [ignored_bits](const Candidate& candidate) {
      return std::tuple(candidate.is_protected, candidate.usage & ~ignored_bits, candidate.segment);
    });
  };
  // At least a quarter of the segments compete by age alone, so that new pages last long enough to
  // be reused.
  const std::span coldest = candidates.first(member_.tuning.eviction_policy == EvictionPolicy::lru
                                                 ? candidates.size()
                                                 : candidates.size() / 4);
  sort_by_rank(candidates, 0);
  sort_by_rank(coldest, kReusedBit);
}

void Evictor::mark_all_segments() {
  std::uint64_t free_count = 0;
  mark_segments(list_candidates(free_count));
}

bool Evictor::evict_marked_segments(Reclaimer& reclaimer) {
  std::vector<SegmentSummary> segments = member_.heap.list_segments(ObjectKind::page);
  std::erase_if(segments, [](const SegmentSummary& segment) { return segment.is_draining; });
  std::vector<WordOperation> loads;
  loads.reserve(segments.size());
  for (const SegmentSummary& segment : segments)
    loads.push_back({.offset = get_usage_offset(segment.id)});
  member_.port.execute(loads);

  bool is_pending = false;
  std::vector<PublishedBlock> blocks;
  for (std::size_t index = 0; index < segments.size(); ++index) {
    const SegmentSummary& segment = segments[index];
    if ((loads[index].result & kMarkedBit) == 0) continue;
    if (!member_.heap.begin_drain(segment.id)) {
      is_pending = true;
      continue;
    }
    RACKPOOL_EVENT(eviction_started, to_integer(segment.id));
    std::ranges::copy(member_.heap.list_published_blocks(segment.id), std::back_inserter(blocks));
    member_.counters->evicted_bytes.fetch_add(segment.used_bytes, std::memory_order_relaxed);
  }
  unlink_pages(blocks);
  reclaimer.retire_unlinked(blocks);
  return is_pending;
}

void Evictor::unlink_pages(std::span<const PublishedBlock> blocks) {
  std::vector<WordOperation> slots;
  slots.reserve(blocks.size());
  for (const PublishedBlock& block : blocks) slots.push_back({.offset = block.slot});
  member_.port.execute(slots);
  std::vector<WordOperation> clears;
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    if (Slot(slots[index].result).get_offset() == blocks[index].block.offset ||
        RACKPOOL_MUTANT(evict_reused_slot)) {
      clears.push_back(make_slot_clear(slots[index].offset, slots[index].result,
                                       member_.layout.get_empty_word(slots[index].offset)));
    }
  }
  member_.port.execute(clears);
}

PoolOffset Evictor::get_usage_offset(SegmentId segment) const {
  return member_.layout.segment_usage + to_integer(segment) * 2 * kWordBytes;
}

std::uint64_t Evictor::get_epoch() const {
  return to_integer(member_.membership.get_sections().get_node_epoch()) & kEpochMask;
}

std::vector<Evictor::Candidate> Evictor::list_candidates(std::uint64_t& free_count) {
  const std::vector<Permission> permissions = member_.segments.load_all();
  std::vector<std::uint64_t> words(2 * permissions.size());
  member_.port.load_words(member_.layout.segment_usage, words);
  const std::uint64_t epoch = get_epoch();
  std::vector<Candidate> candidates;
  for (std::uint32_t id = 0; id < permissions.size(); ++id) {
    if (permissions[id] == Permission{}) ++free_count;
    if (get_kind(permissions[id]) != ObjectKind::page) continue;
    candidates.push_back({SegmentId{id}, words[2 * id], words[2 * id + 1] > epoch});
  }
  return candidates;
}

void Evictor::mark_segments(std::span<const Candidate> victims) {
  std::vector<WordOperation> usage_loads;
  std::vector<PoolOffset> first_blocks;
  for (const Candidate& victim : victims) {
    usage_loads.push_back({.offset = get_usage_offset(victim.segment), .result = victim.usage});
    first_blocks.push_back(member_.layout.get_segment_offset(victim.segment));
  }
  update_words(usage_loads, [](std::uint64_t word) { return word | kMarkedBit; });
  // Only the owners learn of it, so an eviction costs the other nodes of the rack nothing.
  HintSender(member_.port, member_.layout).send(first_blocks);
}

}  // namespace rackpool
