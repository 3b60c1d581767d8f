#include "core/heap/segment_table.h"

#include <algorithm>
#include <numeric>

#include "core/heap/pin_table.h"
#include "core/layout/level_directory.h"

namespace rackpool {
namespace {

using Kind = WordOperation::Kind;

constexpr std::size_t kGarbageField = offsetof(SegmentWords, garbage);
constexpr std::size_t kAuxiliaryField = offsetof(SegmentWords, auxiliary);
constexpr std::size_t kSummaryField = offsetof(SegmentWords, summary);

// The garbage word is kNoGarbageWord + count * kGarbageMultiplier. The count has the lines of
// values in its low half and those of pages in its high half, so that a late report about the
// values that a segment used to hold does not evict the pages that it holds now. In a value
// segment, the high half has the uncertain lines instead.
constexpr std::uint64_t kNoGarbageWord = 0x5bd1e9955bd1e995;
constexpr std::uint64_t kGarbageMultiplier = 0x9e3779b97f4a7c15;
constexpr std::uint64_t kGarbageInverse = 0xf1de83e19937733d;
static_assert(kGarbageMultiplier * kGarbageInverse == 1);

void decode_garbage(std::uint64_t word, SegmentState& state) {
  const std::uint64_t count =
      state.permission.holds_index() ? 0 : (word - kNoGarbageWord) * kGarbageInverse;
  const std::uint64_t low_bytes = static_cast<std::uint32_t>(count) * kLineBytes;
  const std::uint64_t high_bytes = (count >> 32) * kLineBytes;
  const bool is_page = state.get_kind() == ObjectKind::page;
  state.garbage_bytes = std::min(is_page ? high_bytes : low_bytes, state.permission.sealed_bytes);
  state.uncertain_bytes = is_page ? 0 : high_bytes;
}

// `words` and `usage` point to the segment's SegmentWords and UsageWords.
SegmentState decode_state(SegmentId id, std::uint64_t permission_word, const std::uint64_t* words,
                          const std::uint64_t* usage) {
  SegmentState state{{id, Permission::decode(permission_word)}};
  std::memcpy(&state.words, words, sizeof state.words);
  std::memcpy(&state.usage, usage, sizeof state.usage);
  decode_garbage(state.words.garbage, state);
  return state;
}

static_assert(sizeof(SegmentWords) == kSegmentWordCount * kWordBytes);
static_assert(sizeof(UsageWords) == kUsageWordCount * kWordBytes);

}  // namespace

std::vector<Segment> SegmentTable::load_owned() {
  // A failed node may have known of more segments.
  layout_.refresh_size();
  std::vector<std::uint64_t> words(layout_.get_segment_count());
  if (RACKPOOL_MUTANT(recover_only_initial_segments))
    words.resize(layout_.parameters.initial_segment_count);
  port_.load_words(layout_.geometry.get_permission_offset(SegmentId{0}), words);
  std::vector<Segment> segments;
  for (std::uint32_t id = 0; id < words.size(); ++id) {
    const Segment segment{SegmentId{id}, Permission::decode(words[id])};
    if (!segment.is_free() && !segment.is_closed() &&
        segment.permission != make_index_permission(layout_.geometry))
      segments.push_back(segment);
  }
  return segments;
}

SegmentState SegmentTable::load_state(SegmentId id) {
  constexpr std::size_t kUsageIndex = 1 + kSegmentWordCount;
  std::array<WordOperation, kUsageIndex + kUsageWordCount> loads{
      {{.offset = layout_.geometry.get_permission_offset(id)}}};
  for (std::size_t index = 1; index < loads.size(); ++index) {
    loads[index].offset = index < kUsageIndex
                              ? get_word_offset(id, (index - 1) * kWordBytes)
                              : layout_.get_usage_offset(id) + (index - kUsageIndex) * kWordBytes;
  }
  port_.execute(loads);
  std::array<std::uint64_t, loads.size()> words{};
  std::ranges::transform(loads, words.begin(), &WordOperation::result);
  SegmentState state = decode_state(id, words[0], &words[1], &words[kUsageIndex]);
  state.is_pinned = state.get_kind() == ObjectKind::page && PinTable(port_, layout_).is_pinned(id);
  return state;
}

SegmentSample SegmentTable::load_groups(std::span<const std::uint64_t> groups,
                                        std::pmr::memory_resource* memory) {
  std::pmr::vector<PoolOffset> lines(memory);
  const PinTable pin_table(port_, layout_);
  const std::uint64_t plane_count = layout_.get_pin_plane_count();
  for (const std::uint64_t group : groups) {
    const SegmentId first{static_cast<std::uint32_t>(group * kWordsPerLine)};
    lines.push_back(layout_.geometry.get_permission_offset(first));
    for (std::size_t index = 0; index < kSegmentWordCount; ++index)
      lines.push_back(get_word_offset(first, index * kLineBytes));
    for (std::size_t index = 0; index < kUsageWordCount; ++index)
      lines.push_back(layout_.get_usage_offset(first) + index * kLineBytes);
    for (std::uint64_t plane = 0; plane < plane_count; ++plane)
      lines.push_back(pin_table.get_word_offset(plane, first));
  }
  std::pmr::vector<std::uint64_t> words(lines.size() * kWordsPerLine, memory);
  port_.load_word_lines(lines, words);

  SegmentSample states(memory);
  states.reserve(groups.size() * kWordsPerLine);
  std::pmr::vector<std::optional<std::uint64_t>> pinning_nodes(plane_count, memory);
  const std::uint64_t* permissions = words.data();
  for (const std::uint64_t group : groups) {
    const std::uint64_t* segment_words = permissions + kWordsPerLine;
    const std::uint64_t* usage = segment_words + kSegmentWordCount * kWordsPerLine;
    const std::uint64_t* pins = usage + kUsageWordCount * kWordsPerLine;
    for (std::size_t index = 0; index < kWordsPerLine; ++index) {
      const auto id = static_cast<std::uint32_t>(group * kWordsPerLine + index);
      if (id >= layout_.get_segment_count()) break;
      states.push_back(decode_state(SegmentId{id}, permissions[index],
                                    segment_words + index * kSegmentWordCount,
                                    usage + index * kUsageWordCount));
      SegmentState& state = states.back();
      for (std::uint64_t plane = 0; plane < plane_count && state.get_kind() == ObjectKind::page;
           ++plane) {
        const std::uint64_t bits = ~pins[plane * kWordsPerLine + index];
        if (bits == 0) continue;
        std::optional<std::uint64_t>& nodes = pinning_nodes[plane];
        if (!nodes) nodes = pin_table.load_pinning_nodes(plane);
        state.is_pinned |= (bits & *nodes) != 0;
      }
    }
    permissions = pins + plane_count * kWordsPerLine;
  }
  return states;
}

SegmentSample SegmentTable::load_sample(std::uint64_t seed, std::pmr::memory_resource* memory) {
  const std::uint64_t group_count = (layout_.get_segment_count() - 1) / kWordsPerLine + 1;
  std::pmr::vector<std::uint64_t> groups(std::min(group_count, kSampleSize / kWordsPerLine),
                                         memory);
  for (std::size_t index = 0; index < groups.size(); ++index) {
    const std::uint64_t begin = index * group_count / groups.size();
    const std::uint64_t end = (index + 1) * group_count / groups.size();
    groups[index] = begin + reduce_to_range(mix_bits(seed + index), end - begin);
  }
  return load_groups(groups, memory);
}

void SegmentTable::visit_all(const std::function<void(const SegmentState&)>& visit) {
  constexpr std::uint64_t kBatchSize = 1024;
  layout_.refresh_size();
  const std::uint64_t group_count = (layout_.get_segment_count() - 1) / kWordsPerLine + 1;
  for (std::uint64_t first = 0; first < group_count; first += kBatchSize) {
    std::vector<std::uint64_t> groups(std::min(kBatchSize, group_count - first));
    std::iota(groups.begin(), groups.end(), first);
    for (const SegmentState& state : load_groups(groups, std::pmr::get_default_resource()))
      visit(state);
  }
}

std::optional<Segment> SegmentTable::open_segment(std::span<SegmentState> sample,
                                                  std::uint8_t label, std::uint64_t min_bytes,
                                                  bool may_claim_free, bool is_single_copy,
                                                  TimePoint deadline) {
  const std::uint64_t long_tail_bytes = get_long_tail_bytes(layout_.geometry);
  std::optional<Segment> segment =
      reopen_any(sample, label, std::max(min_bytes, long_tail_bytes), is_single_copy, deadline);
  if (!segment && may_claim_free) segment = claim_free(sample, label, is_single_copy, deadline);
  return segment ? segment : reopen_any(sample, label, min_bytes, is_single_copy, deadline);
}

// Each round of a race gives most segments a winner, so the losers' round trips grow only with the
// logarithm of the number of segments.
void SegmentTable::exclude_taken_segments(std::span<SegmentState> sample, TimePoint deadline) {
  std::vector<PoolOffset> lines;
  // Each with the index of its permission word among the words of `lines`.
  std::vector<std::pair<SegmentState*, std::size_t>> candidates;
  for (SegmentState& state : sample) {
    if (!state.is_free() && state.get_tail_bytes(layout_.geometry.get_segment_bytes()) == 0)
      continue;
    const std::uint32_t position = to_integer(state.id) % kWordsPerLine;
    const PoolOffset line =
        layout_.geometry.get_permission_offset(SegmentId{to_integer(state.id) - position});
    if (lines.empty() || lines.back() != line) lines.push_back(line);
    candidates.emplace_back(&state, (lines.size() - 1) * kWordsPerLine + position);
  }
  std::vector<std::uint64_t> words(lines.size() * kWordsPerLine);
  const bool may_continue = !lines.empty() && runtime_.get_time() < deadline;
  if (may_continue) port_.load_word_lines(lines, words);
  for (const auto& [state, index] : candidates) {
    const Segment current{state->id, Permission::decode(words[index])};
    if (!may_continue || !(state->is_free() ? current.is_free() : current.is_closed()))
      state->permission.is_writable = true;
  }
}

// Each node first searches its own part of the table, so that it reuses the segments whose memory
// is already mapped. After a lost race it chooses at random, since other nodes then choose alike.
std::optional<Segment> SegmentTable::claim_free(std::span<SegmentState> sample, std::uint8_t label,
                                                bool is_single_copy, TimePoint deadline) {
  constexpr std::uint64_t kMaxSearchCount = 4096;
  std::vector<SegmentState*> candidates;
  for (SegmentState& state : sample) {
    if (state.is_free()) candidates.push_back(&state);
  }
  const std::uint64_t segment_count = layout_.get_segment_count();
  std::uint64_t first = to_integer(get_node_id(port_.get_incarnation())) * segment_count /
                        layout_.get_node_count() % segment_count;
  // In a pool that is nearly full, every segment has been used. On several devices, random segments
  // spread a layer's pages over all of them.
  const bool prefers_own_part = candidates.size() > sample.size() / 8 && !port_.has_shards();
  std::vector<std::uint64_t> words;
  for (std::uint64_t count = 256; prefers_own_part && count <= kMaxSearchCount; count *= 4) {
    words.resize(std::min(count, segment_count - first));
    port_.load_words(layout_.geometry.get_permission_offset(SegmentId(first)), words);
    const auto free_word = std::ranges::find(words, 0);
    if (free_word != words.end()) {
      if (auto segment = try_claim(SegmentId(first + (free_word - words.begin())), label).segment)
        return segment;
      break;
    }
    first = (first + words.size()) % segment_count;
  }
  while (!candidates.empty()) {
    std::swap(candidates.back(), candidates[runtime_.get_random() % candidates.size()]);
    SegmentState& candidate = *candidates.back();
    candidates.pop_back();
    const Claim claim = try_claim(candidate.id, label, is_single_copy);
    if (!claim.lacks_memory) {
      candidate.permission = {port_.get_incarnation(), true, label};
      if (claim.segment) return claim.segment;
      exclude_taken_segments(sample, deadline);
      std::erase_if(candidates, std::not_fn(&SegmentState::is_free));
      continue;
    }
    const std::shared_ptr<const ShardMap> map = port_.get_shard_map();
    const auto get_shard = [&](const SegmentState* state) {
      return find_shard(*map, layout_.get_segment_offset(state->id));
    };
    std::erase_if(candidates, [&, shard = get_shard(&candidate)](const SegmentState* state) {
      return get_shard(state) == shard;
    });
  }
  return std::nullopt;
}

SegmentTable::Claim SegmentTable::try_claim(SegmentId id, std::uint8_t label, bool is_single_copy) {
  Segment segment{id, {}};
  if (return_to_index(segment)) return {};
  // The label of values makes a shard's head allocate the second copy, or refuse the claim.
  const bool changes_label = label == kPageLabel && !is_single_copy && port_.has_shards();
  const Permission claimed{port_.get_incarnation(), true, changes_label ? kValueLabel : label};
  WordOperation change = make_change(segment, claimed);
  port_.execute({&change, 1});
  if (change.result != change.expected)
    return {.lacks_memory = change.result == change.operand && port_.has_shards()};
  segment.permission = claimed;
  std::array<std::uint64_t, kSegmentWordCount> previous{};
  port_.load_words(get_word_offset(id, 0), previous);
  if (std::bit_cast<SegmentWords>(previous).summary != 0) {
    // The permission word was lost. Pins protect only a page segment, and the audit cannot restore
    // that label if no page is linked.
    if (PinTable(port_, layout_).is_pinned(id))
      change_permission(segment, {port_.get_incarnation(), true, kPageLabel});
    request_audit({&segment, 1});
    return {};
  }
  std::uint64_t generation = runtime_.get_random();
  if (is_single_copy) {
    generation = (generation & ~SingleCopyMarks::kMask) | SingleCopyMarks::kMark;
  } else if ((generation & SingleCopyMarks::kMask) == SingleCopyMarks::kMark) {
    generation = ~generation;
  }
  const SegmentSummary summary{label, 0, to_integer(get_node_id(port_.get_incarnation())),
                               generation % (1 << 25)};
  // The zero in `cleaner` ends every claim on what the segment held before.
  const auto desired = std::bit_cast<decltype(previous)>(
      SegmentWords{.garbage = kNoGarbageWord,
                   .auxiliary = (label & kPageLabel) != 0 ? generation ^ summary.generation : 0,
                   .summary = std::bit_cast<std::uint64_t>(summary)});
  std::array<WordOperation, kSegmentWordCount + 1> changes;
  for (std::size_t index = 0; index < kSegmentWordCount; ++index) {
    changes[index] = {Kind::fetch_add, get_word_offset(id, index * kWordBytes),
                      desired[index] - previous[index]};
  }
  // After the resets, because the words may still have the mark of the previous use.
  const Permission permission{port_.get_incarnation(), true, label};
  changes.back() = make_change(segment, permission);
  port_.execute(std::span(changes).first(kSegmentWordCount + (changes_label ? 1 : 0)));
  if (changes_label && changes.back().result != changes.back().expected) port_.detach();
  return {Segment{id, permission}};
}

std::optional<Segment> SegmentTable::reopen_any(std::span<SegmentState> sample, std::uint8_t label,
                                                std::uint64_t min_tail_bytes, bool is_single_copy,
                                                TimePoint deadline) {
  const std::size_t first = runtime_.get_random() % sample.size();
  for (std::size_t index = first; index < first + sample.size(); ++index) {
    SegmentState& state = sample[index < sample.size() ? index : index - sample.size()];
    if ((state.permission.label & label) == 0 || state.is_single_copy() != is_single_copy ||
        state.get_tail_bytes(layout_.geometry.get_segment_bytes()) < min_tail_bytes)
      continue;
    state.permission.is_writable = true;
    if (auto segment = reopen_segment(state.id, label, min_tail_bytes, is_single_copy))
      return segment;
    exclude_taken_segments(sample, deadline);
  }
  return std::nullopt;
}

std::optional<Segment> SegmentTable::reopen_segment(SegmentId id, std::uint8_t label,
                                                    std::uint64_t min_tail_bytes,
                                                    bool is_single_copy) {
  const SegmentState state = load_state(id);
  Segment segment{id, state.permission};
  Permission desired{port_.get_incarnation(), true, label, state.permission.sealed_bytes};
  if (RACKPOOL_MUTANT(reopen_sealed_prefix)) desired.sealed_bytes = 0;
  if ((state.permission.label & label) == 0 || state.is_single_copy() != is_single_copy ||
      state.get_tail_bytes(layout_.geometry.get_segment_bytes()) < min_tail_bytes ||
      !confirm_summary(state) || !change_permission(segment, desired)) {
    return std::nullopt;
  }
  RACKPOOL_EVENT(segment_reopened, to_integer(id));
  if (has_label(segment.permission, kCopyLabel)) {
    WordOperation addition = make_summary_addition(id, {.label = kCopyLabel});
    port_.execute({&addition, 1});
  }
  return segment;
}

WordOperation SegmentTable::make_change(const Segment& segment, Permission desired) const {
  return {.kind = Kind::compare_exchange,
          .offset = layout_.geometry.get_permission_offset(segment.id),
          .operand = desired.encode(),
          .expected = segment.permission.encode()};
}

bool SegmentTable::change_permission(Segment& segment, Permission desired) {
  WordOperation change = make_change(segment, desired);
  port_.execute({&change, 1});
  if (change.result != change.expected) return false;
  segment.permission = desired;
  return true;
}

void SegmentTable::execute_owned(std::span<WordOperation> operations) {
  port_.execute_by_shard(operations);
  for (const WordOperation& operation : operations) {
    if (operation.kind == Kind::compare_exchange && operation.result != operation.expected)
      port_.detach();
  }
}

WordOperation SegmentTable::make_summary_addition(SegmentId id, SegmentSummary addend) const {
  return {Kind::fetch_add, get_word_offset(id, kSummaryField),
          std::bit_cast<std::uint64_t>(addend)};
}

std::vector<WordOperation> SegmentTable::load_fields(std::span<const Segment> segments,
                                                     std::size_t field_position) {
  std::vector<WordOperation> loads;
  loads.reserve(2 * segments.size());
  for (const Segment& segment : segments)
    loads.push_back({.offset = get_word_offset(segment.id, field_position)});
  port_.execute_by_shard(loads);
  return loads;
}

std::vector<WordOperation> SegmentTable::make_stores(
    std::span<const Segment> segments, std::size_t field_position,
    const std::function<std::uint64_t(const Segment&, std::uint64_t)>& get_word) {
  std::vector<WordOperation> operations = load_fields(segments, field_position);
  for (std::size_t index = 0; index < segments.size(); ++index) {
    const std::uint64_t word = operations[index].result;
    operations[index] = {Kind::fetch_add, operations[index].offset,
                         get_word(segments[index], word) - word};
  }
  return operations;
}

std::vector<Segment> SegmentTable::take_ownership(
    std::span<const Segment> segments, const std::function<Permission(Permission)>& change) {
  std::vector<WordOperation> changes;
  changes.reserve(segments.size());
  for (const Segment& segment : segments) {
    const Permission next = change(segment.permission);
    changes.push_back(
        make_change(segment, {port_.get_incarnation(), false, next.label, next.sealed_bytes}));
  }
  port_.execute_by_shard(changes);
  std::vector<Segment> taken;
  for (std::size_t index = 0; index < segments.size(); ++index) {
    if (changes[index].result == changes[index].expected)
      taken.push_back({segments[index].id, Permission::decode(changes[index].operand)});
  }
  return taken;
}

void SegmentTable::close_segments(std::span<const Segment> segments) {
  const auto get_closed_label = [](const Segment& segment) {
    return get_label(segment.get_kind(),
                     has_label(segment.permission, kUnscannedLabel) ? kUntiledLabel : 0);
  };
  auto changes =
      make_stores(segments, kSummaryField, [&](const Segment& segment, std::uint64_t word) {
        return std::bit_cast<std::uint64_t>(
            SegmentSummary{get_closed_label(segment), segment.permission.sealed_bytes / kSealBytes,
                           to_integer(get_node_id(port_.get_incarnation())),
                           std::bit_cast<SegmentSummary>(word).generation});
      });
  for (const Segment& segment : segments) {
    changes.push_back(make_change(segment, {Incarnation::none, false, get_closed_label(segment),
                                            segment.permission.sealed_bytes}));
  }
  execute_owned(changes);
}

void SegmentTable::seal_copies(Segment& segment, std::uint64_t bytes) {
  Permission sealed = segment.permission;
  sealed.sealed_bytes += bytes;
  std::array changes{make_change(segment, sealed),
                     make_summary_addition(segment.id, {.sealed_count = bytes / kSealBytes})};
  execute_owned(changes);
  segment.permission = sealed;
}

void SegmentTable::store_victim(SegmentId destination, std::optional<SegmentId> victim) {
  auto stores =
      make_stores({{Segment{destination}}}, kAuxiliaryField, [&](const Segment&, std::uint64_t) {
        return victim ? std::uint64_t{to_integer(*victim)} + 1 : 0;
      });
  port_.execute(stores);
}

std::optional<SegmentId> SegmentTable::load_victim(SegmentId destination) {
  const std::uint64_t id = port_.load_word(get_word_offset(destination, kAuxiliaryField)) - 1;
  const bool is_segment = id < layout_.geometry.get_segment_capacity() &&
                          layout_.has_data_until(layout_.get_segment_offset(SegmentId(id + 1)));
  return is_segment ? std::optional(SegmentId(id)) : std::nullopt;
}

bool SegmentTable::retire_segment(Segment& segment) {
  if (!change_permission(
          segment, {port_.get_incarnation(), false, get_label(segment.get_kind(), kRetiredLabel)}))
    return false;
  WordOperation addition = make_summary_addition(segment.id, {.label = kRetiredLabel});
  port_.execute({&addition, 1});
  return true;
}

void SegmentTable::free_segment(const Segment& segment) {
  RACKPOOL_EVENT(segment_freed, to_integer(segment.id));
  auto changes =
      make_stores({&segment, 1}, kSummaryField, [](const Segment&, std::uint64_t) { return 0; });
  changes.push_back(make_change(segment, {}));
  execute_owned(changes);
}

void SegmentTable::seal_for_index(Segment& segment) {
  const Permission sealed = make_index_permission(layout_.geometry, port_.get_incarnation());
  WordOperation change = make_change(segment, sealed);
  execute_owned({&change, 1});
  segment.permission = sealed;
}

void SegmentTable::release_to_index(std::span<const Segment> segments) {
  std::vector<WordOperation> changes;
  for (const Segment& segment : segments)
    changes.push_back(make_change(segment, make_index_permission(layout_.geometry)));
  execute_owned(changes);
}

bool SegmentTable::return_to_index(Segment segment) {
  if (RACKPOOL_MUTANT(recover_published_level) || !layout_.levels->has_segment(segment.id))
    return false;
  RACKPOOL_EVENT(segment_returned_to_index, to_integer(segment.id));
  change_permission(segment, make_index_permission(layout_.geometry));
  return true;
}

void SegmentTable::repair_index_permissions() {
  const IndexLevels& levels = *layout_.levels;
  std::vector<WordOperation> loads(levels.get_segment_count());
  for (std::size_t index = 0; index < loads.size(); ++index)
    loads[index].offset = layout_.geometry.get_permission_offset(levels.get_segment(index));
  port_.execute_by_shard(loads);
  for (std::size_t index = 0; index < loads.size(); ++index) {
    const Permission permission = Permission::decode(loads[index].result);
    if (!permission.holds_index()) return_to_index({levels.get_segment(index), permission});
  }
}

bool SegmentTable::confirm_summary(const SegmentState& state) {
  const SegmentSummary summary = state.get_summary();
  if (summary.label == (state.permission.label & ~kVictimLabel) &&
      summary.sealed_count * kSealBytes == state.permission.sealed_bytes &&
      state.permission.sealed_bytes <= layout_.geometry.get_segment_bytes()) {
    return true;
  }
  // If the summary is merely newer, the permission has changed too, and this does nothing.
  request_audit({{Segment{state}}});
  return false;
}

// A cleaner links copies only after its summary includes them, so the prefix may be the longer. A
// destination without a prefix may be about to be bound.
std::vector<Segment> SegmentTable::take_over_orphans(std::span<const Segment> orphans) {
  // A revoked grower may have published its level after this node's agent last looked.
  if (std::ranges::any_of(orphans, &Permission::holds_index, &Segment::permission) &&
      !RACKPOOL_MUTANT(recover_level_without_refresh) && !LevelDirectory(layout_).refresh(port_))
    port_.detach();
  const std::vector<WordOperation> summaries = load_fields(orphans, kSummaryField);
  const std::vector<WordOperation> bindings = load_fields(orphans, kAuxiliaryField);
  std::vector<Segment> unscanned;
  std::vector<Segment> intact;
  for (std::size_t index = 0; index < orphans.size(); ++index) {
    const Segment& segment = orphans[index];
    const Permission& permission = segment.permission;
    const auto summary = std::bit_cast<SegmentSummary>(summaries[index].result);
    const bool is_bound = (bindings[index].result != 0 || permission.sealed_bytes == 0) &&
                          !RACKPOOL_MUTANT(close_bound_destination);
    const bool is_copy = permission.is_writable && has_label(permission, kCopyLabel) && !is_bound &&
                         summary.sealed_count * kSealBytes <= permission.sealed_bytes;
    const bool is_intact = (is_copy || segment.is_retired()) &&
                           (summary.label & ~kUntiledLabel) == permission.label &&
                           !segment.is_malformed(layout_.geometry);
    (is_intact ? intact : unscanned).push_back(segment);
  }
  request_audit(unscanned);
  return take_ownership(intact, [](Permission permission) { return permission; });
}

void SegmentTable::request_audit(std::span<const Segment> segments) {
  std::vector<Segment> others;
  for (const Segment& segment : segments) {
    if (!return_to_index(segment)) others.push_back(segment);
  }
  const std::vector<Segment> taken = take_ownership(others, [this](Permission permission) {
    return Permission{.label = get_label(get_kind(permission), kUnscannedLabel),
                      .sealed_bytes = layout_.geometry.get_segment_bytes()};
  });
  if (taken.empty()) return;
  RACKPOOL_EVENT(audit_requested, to_integer(taken[0].id), taken.size());
  const std::lock_guard lock(unscanned_mutex_);
  unscanned_.insert(unscanned_.end(), taken.begin(), taken.end());
  has_unscanned_.store(true);
}

std::vector<Segment> SegmentTable::take_unscanned() {
  const std::lock_guard lock(unscanned_mutex_);
  has_unscanned_.store(false);
  return std::exchange(unscanned_, {});
}

// The addition precedes the load of the permission word, and a node that closes a segment loads the
// count afterwards. One of the two therefore sees that the segment is due.
std::vector<SegmentId> SegmentTable::add_garbage(std::span<const Garbage> garbage) {
  std::vector<WordOperation> operations;
  operations.reserve(2 * garbage.size());
  for (const Garbage& entry : garbage) {
    const std::uint64_t count = entry.bytes / kLineBytes << (entry.is_page != 0 ? 32 : 0);
    operations.push_back({Kind::fetch_add, get_word_offset(entry.segment, kGarbageField),
                          count * kGarbageMultiplier});
  }
  for (const Garbage& entry : garbage)
    operations.push_back({.offset = layout_.geometry.get_permission_offset(entry.segment)});
  // In memory, a second round trip costs less than a fence after each addition.
  if (port_.has_network_latency()) {
    port_.execute_by_shard(operations);
  } else {
    port_.execute_unordered(std::span(operations).first(garbage.size()));
    port_.execute_unordered(std::span(operations).last(garbage.size()));
  }

  const std::uint64_t segment_bytes = layout_.geometry.get_segment_bytes();
  std::vector<SegmentId> due;
  for (std::size_t index = 0; index < garbage.size(); ++index) {
    const WordOperation& addition = operations[index];
    SegmentState state{
        {garbage[index].segment, Permission::decode(operations[garbage.size() + index].result)}};
    decode_garbage(addition.result, state);
    const bool was_due = state.is_due(segment_bytes);
    decode_garbage(addition.result + addition.operand, state);
    // An empty segment is reported again, because its cleaning needs no free space.
    if (state.is_due(segment_bytes) && (!was_due || state.may_be_empty())) due.push_back(state.id);
  }
  return due;
}

std::vector<SegmentId> SegmentTable::add_uncertain_bytes(std::vector<Garbage> entries) {
  for (Garbage& entry : entries) entry.is_page = 1;  // Selects the high half of the count.
  return add_garbage(entries);
}

void SegmentTable::reset_garbage(std::span<const Segment> segments) {
  auto resets = make_stores(segments, kGarbageField,
                            [](const Segment&, std::uint64_t) { return kNoGarbageWord; });
  port_.execute_by_shard(resets);
}

}  // namespace rackpool
