#include "page_cache/evictor.h"

#include <algorithm>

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
      report_interval_epochs_(member.layout.parameters.renew_deadline /
                              member.layout.parameters.tick_interval) {}

template <typename Update>
void Evictor::update_word(PoolOffset offset, Update update) {
  std::uint64_t word = member_.port.load_word(offset);
  while (word != kAllOnes && update(word) != word) {
    const std::uint64_t seen = member_.port.compare_exchange(offset, word, update(word));
    if (std::exchange(word, seen) == seen) return;
  }
}

void Evictor::initialize_segment(SegmentId segment) {
  const std::uint64_t epoch = get_epoch();
  update_word(get_usage_offset(segment), [epoch](std::uint64_t) { return epoch; });
  update_word(get_usage_offset(segment) + kWordBytes, [](std::uint64_t) { return 0ULL; });
}

void Evictor::report_hit(SegmentId segment) {
  const std::uint64_t epoch = get_epoch();
  const std::uint64_t report = (epoch / report_interval_epochs_ + 1) << 24 | to_integer(segment);
  std::atomic<std::uint64_t>& last_report = reports_[to_integer(segment) % reports_.size()];
  if (last_report.load(std::memory_order_relaxed) == report) return;
  last_report.store(report, std::memory_order_relaxed);
  update_word(get_usage_offset(segment), [epoch](std::uint64_t word) {
    return (word & kMarkedBit) | kReusedBit | std::max(epoch, word & kEpochMask);
  });
}

void Evictor::protect(SegmentId segment, Duration duration) {
  const std::uint64_t end_epoch =
      get_epoch() + std::max(duration, Duration{}) / member_.layout.parameters.tick_interval;
  update_word(get_usage_offset(segment) + kWordBytes,
              [end_epoch](std::uint64_t word) { return std::max(word, end_epoch); });
}

void Evictor::request_eviction() {
  // Eviction takes a grace period, so it starts while a few segments are still free.
  const std::uint64_t target_count = member_.layout.geometry.segment_count / 64 + 1;
  if (member_.segments.has_segments_without(kValueLabel | kPageLabel, target_count)) return;
  std::uint64_t free_count = 0;
  std::vector<Candidate> candidates = list_candidates(free_count);
  free_count += std::erase_if(
      candidates, [](const Candidate& candidate) { return (candidate.usage & kMarkedBit) != 0; });
  if (free_count >= target_count) return;

  // Segmented LRU: segments without a hit go first, so a scan evicts only itself. At most three
  // quarters count as reused, so that a new working set can displace an old one.
  const auto get_rank = [](const Candidate& candidate) {
    return std::pair(candidate.is_protected, candidate.usage);
  };
  std::ranges::sort(candidates, {}, get_rank);
  for (Candidate& candidate : std::span(candidates).first(candidates.size() / 4)) {
    candidate.usage &= ~kReusedBit;
  }
  std::ranges::stable_sort(candidates, {}, get_rank);
  mark(std::span(candidates).first(std::min(candidates.size(), target_count - free_count)));
}

void Evictor::mark_all_segments() {
  std::uint64_t free_count = 0;
  mark(list_candidates(free_count));
}

bool Evictor::evict_marked_segments(Reclaimer& reclaimer) {
  const std::vector<SegmentSummary> segments = member_.heap.list_segments(ObjectKind::page);
  std::vector<WordOperation> loads;
  loads.reserve(segments.size());
  for (const SegmentSummary& segment : segments)
    loads.push_back({.offset = get_usage_offset(segment.id)});
  if (!loads.empty()) member_.port.execute(loads);

  bool is_pending = false;
  for (std::size_t index = 0; index < segments.size(); ++index) {
    const SegmentSummary& segment = segments[index];
    if (segment.is_draining || (loads[index].result & kMarkedBit) == 0) continue;
    if (!member_.heap.begin_drain(segment.id)) {
      is_pending = true;
      continue;
    }
    RACKPOOL_EVENT(eviction_started, to_integer(segment.id));
    const std::vector<PublishedBlock> blocks = member_.heap.list_published_blocks(segment.id);
    std::vector<WordOperation> slots;
    slots.reserve(blocks.size());
    for (const PublishedBlock& block : blocks) slots.push_back({.offset = block.slot});
    if (!slots.empty()) member_.port.execute(slots);
    std::vector<WordOperation> clears;
    for (std::size_t position = 0; position < blocks.size(); ++position) {
      if (Slot(slots[position].result).get_offset() != blocks[position].block.offset) continue;
      clears.push_back({.kind = WordOperation::Kind::compare_exchange,
                        .offset = slots[position].offset,
                        .expected = slots[position].result});
    }
    if (!clears.empty()) member_.port.execute(clears);
    reclaimer.retire_unlinked(blocks);
    member_.counters->evicted_bytes.fetch_add(segment.used_bytes, std::memory_order_relaxed);
    member_.signals.raise_once_per_tick(Signal::relief);
  }
  return is_pending;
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

void Evictor::mark(std::span<const Candidate> victims) {
  for (const Candidate& victim : victims) {
    update_word(get_usage_offset(victim.segment),
                [](std::uint64_t word) { return word | kMarkedBit; });
  }
  if (!victims.empty()) member_.signals.raise(Signal::eviction);
}

}  // namespace rackpool
