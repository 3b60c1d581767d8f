#include "core/page_cache/page_locations.h"

#include <algorithm>
#include <memory>
#include <vector>

#include "core/base/errors.h"
#include "core/base/thread_arena.h"
#include "core/node/access.h"
#include "core/node/bulk_call.h"
#include "core/node/session_state.h"

namespace rackpool::page_cache {
namespace {

using detail::Access;

// A link keeps the requests for `transfer_count` lines, ranges or words in the thread's arena.
void prefault_requests(std::size_t transfer_count) {
  prefault_thread_arena((std::size_t{128} << 10) + 256 * transfer_count);
}

// The words that tell which use of some segments is current. It allocates only in its constructor.
class SegmentGenerations {
 public:
  SegmentGenerations(const Member& member, std::size_t max_slot_count) : member_(member) {
    // Unlike `reserve`, this makes the memory resident.
    segments_.resize(max_slot_count);
    segments_.clear();
    loads_.resize(kLoadCount * max_slot_count);
    loads_.clear();
  }

  // `slot` is in bounds.
  void add_slot(Slot slot) {
    segments_.push_back(member_.layout.get_segment_id(slot.get_offset()));
  }

  // Returns the loads for the added slots. Those of one segment must execute in order: a claim
  // stores the permission, the high bits and the summary, and a release zeroes the summary before
  // the permission. So the words of a later use are never followed by those of an earlier one.
  std::span<WordOperation> plan_loads() {
    std::ranges::sort(segments_);
    segments_.erase(std::ranges::unique(segments_).begin(), segments_.end());
    const SegmentTable& table = member_.segments;
    for (const SegmentId id : segments_) {
      loads_.push_back({.offset = member_.layout.geometry.get_permission_offset(id)});
      loads_.push_back({.offset = table.get_word_offset(id, offsetof(SegmentWords, summary))});
      loads_.push_back({.offset = table.get_word_offset(id, offsetof(SegmentWords, auxiliary))});
    }
    return loads_;
  }

  // Returns PageLocation::generation_tag for the segment of an added slot, or nullopt unless it is
  // an open or closed page segment with a unique generation.
  [[nodiscard]] std::optional<std::uint64_t> compute_tag(Slot slot) const {
    const SegmentId id = member_.layout.get_segment_id(slot.get_offset());
    const std::span loads = std::span(loads_).subspan(
        kLoadCount * (std::ranges::lower_bound(segments_, id) - segments_.begin()));
    const SegmentState state{{id, Permission::decode(loads[0].result)},
                             {.auxiliary = loads[2].result, .summary = loads[1].result}};
    const auto is_live = [](std::uint64_t label) {
      if (RACKPOOL_MUTANT(read_location_in_retired_segment)) label &= ~std::uint64_t{kRetiredLabel};
      return (label & ~std::uint64_t{kUntiledLabel}) == kPageLabel;
    };
    if (!is_live(state.permission.label) || !is_live(state.get_summary().label) ||
        !is_unique_generation(state.get_page_generation())) {
      return std::nullopt;
    }
    if (RACKPOOL_MUTANT(read_location_of_any_generation)) return 0;
    return state.get_page_generation() ^ mix_bits(mix_bits(member_.layout.geometry.pool_id) ^
                                                  to_integer(member_.port.get_incarnation()));
  }

 private:
  static constexpr std::size_t kLoadCount = 3;

  const Member& member_;
  std::vector<SegmentId> segments_;
  std::vector<WordOperation> loads_;
};

// The lines of an object that one read loads: its prefix, and the chunks of its range.
struct ObjectLines {
  explicit ObjectLines(LocatedRead& located_read) : read(&located_read) {
    const ObjectHeader header = make_header(read->key, read->page_bytes);
    std::tie(chunks_begin, chunks_end) =
        find_chunk_range({get_slot(), header, 0, read->offset, read->output});
    // A small value begins inside the last line of the key.
    prefix_bytes =
        round_up(header.is_large() ? header.get_value_position() : chunks_end, kLineBytes);
    skipped_bytes = header.is_large() ? chunks_begin - prefix_bytes : 0;
  }

  [[nodiscard]] Slot get_slot() const { return Slot(read->location.slot_word); }
  [[nodiscard]] std::size_t get_loaded_bytes() const {
    return round_up(chunks_end, kLineBytes) - skipped_bytes;
  }
  void add_reads(std::vector<LineRead>& line_reads) const {
    const PoolOffset offset = get_slot().get_offset();
    if (skipped_bytes == 0) return line_reads.push_back({offset, bytes});
    line_reads.push_back({offset, bytes.first(prefix_bytes)});
    line_reads.push_back({offset + chunks_begin, bytes.subspan(prefix_bytes)});
  }

  // Fills the read's output, if the loaded bytes are its page and are intact.
  [[nodiscard]] bool deliver_range(const Layout& layout) const {
    const Probe probe(layout, ObjectKind::page, read->key);
    const Bytes prefix = bytes.first(prefix_bytes);
    const std::optional<ObjectHeader> header = match_object(probe, get_slot(), prefix);
    return header && header->value_size == read->page_bytes && !header->has_expiry &&
           copy_verified_range(
               {get_slot(), *header, header->compute_identity(probe.hash), read->offset,
                read->output},
               prefix, bytes.subspan(chunks_begin - skipped_bytes, chunks_end - chunks_begin));
  }

  LocatedRead* read;
  // Positions in the object. `skipped_bytes` lie between the prefix and the chunks.
  std::size_t prefix_bytes = 0;
  std::size_t skipped_bytes = 0;
  std::size_t chunks_begin = 0;
  std::size_t chunks_end = 0;
  MutableBytes bytes;
};

// Whether the object of `read` would fit its location, which may be from a larger pool.
bool is_readable(const Layout& layout, const LocatedRead& read) {
  RACKPOOL_ASSERT(read.offset + read.output.size() <= read.page_bytes);
  const Slot slot(read.location.slot_word);
  return read.location.is_known() && slot.is_in_bounds(layout) && !read.output.empty() &&
         is_valid_key(ObjectKind::page, read.key) && read.page_bytes <= kMaxValueBytes &&
         make_header(read.key, read.page_bytes).get_object_bytes() <= slot.get_block_bytes();
}

}  // namespace

Status locate_pages(Session& session, std::span<const Key> keys,
                    std::span<PageLocation> locations) {
  RACKPOOL_ASSERT(keys.size() == locations.size() && keys.size() <= kMaxLocationBatchSize);
  std::ranges::fill(locations, PageLocation{});
  detail::SessionState& state = Access::get_state(session);
  RACKPOOL_TRY(state.check_process());
  Member& member = state.get_member();
  const Layout& layout = member.layout;
  member.port.register_thread();

  const std::size_t level_count = layout.levels->get_level_count();
  std::vector<std::uint32_t> tags(keys.size());
  std::vector<PoolOffset> lines(keys.size() * 2 * level_count);
  for (std::size_t index = 0; index < keys.size(); ++index) {
    const Probe probe(layout, ObjectKind::page, keys[index]);
    tags[index] = probe.tag;
    list_key_lines(layout, probe, level_count, &lines[index * 2 * level_count]);
  }
  std::vector<std::uint64_t> words(lines.size() * kWordsPerLine);
  std::vector<Slot> slots(keys.size());
  SegmentGenerations generations(member, keys.size());
  prefault_requests(lines.size());

  std::optional<SectionGuard> section(std::in_place, state.get_sections(),
                                      std::source_location::current());
  member.port.load_word_lines(lines, words);
  for (std::size_t index = 0; index < keys.size(); ++index) {
    const std::size_t slot_count = level_count * kPairSlotCount;
    const KeyWords key_words = std::span(words).subspan(index * slot_count, slot_count);
    const PositionMask matches = match_key_tag(key_words, tags[index]);
    const Slot slot(matches == 0 ? 0 : key_words[std::countr_zero(matches)]);
    if (slot.is_committed() && slot.is_in_bounds(layout)) generations.add_slot(slots[index] = slot);
  }
  if (RACKPOOL_MUTANT(locate_generation_outside_section)) section.reset();
  member.port.execute_by_shard(generations.plan_loads());
  section.reset();
  if (!member.port.confirm_round_trips()) return member.make_fenced_error();

  const std::shared_ptr<const ShardMap> map = member.port.get_shard_map();
  for (std::size_t index = 0; index < keys.size(); ++index) {
    const Slot slot = slots[index];
    if (slot.is_empty()) continue;
    if (const std::optional<std::uint64_t> tag = generations.compute_tag(slot)) {
      locations[index] = {slot.get_word(), *tag,
                          map ? find_shard(*map, slot.get_offset()) : kRootShard};
    }
  }
  return {};
}

std::size_t get_max_read_bytes(Session& session) { return get_section_byte_budget(session); }

Status read_located_pages(Session& session, std::span<LocatedRead> reads) {
  for (LocatedRead& read : reads) read.is_hit = false;
  detail::SessionState& state = Access::get_state(session);
  RACKPOOL_TRY(state.check_process());
  Member& member = state.get_member();
  member.port.register_thread();

  SegmentGenerations generations(member, reads.size());
  std::vector<ObjectLines> objects;
  std::size_t total_bytes = 0;
  for (LocatedRead& read : reads) {
    if (!is_readable(member.layout, read)) continue;
    total_bytes += objects.emplace_back(read).get_loaded_bytes();
    generations.add_slot(objects.back().get_slot());
  }
  if (objects.empty()) return {};
  // No byte reaches an output before it is proved to be the page's.
  // Zeroing makes the scratch resident: a page fault can wait until the node is fenced.
  const auto scratch = std::make_unique<std::byte[]>(total_bytes);
  std::vector<LineRead> line_reads;
  for (std::byte* next = scratch.get(); ObjectLines & object : objects) {
    object.bytes = {next, object.get_loaded_bytes()};
    next += object.bytes.size();
    object.add_reads(line_reads);
  }
  const std::span loads = generations.plan_loads();
  prefault_requests(line_reads.size() + loads.size());

  const LoadMonitor::Transfer transfer(member.load_monitor);
  std::optional<SectionGuard> section(std::in_place, state.get_sections(),
                                      std::source_location::current());
  if (RACKPOOL_MUTANT(read_location_outside_section)) section.reset();
  const TimePoint start_time = member.runtime.get_time();
  member.port.load_ranges_and_words(line_reads, loads);
  section.reset();
  // A smaller budget would not have shortened a small section.
  if (total_bytes >= SectionByteBudget::kMinBytes / 2)
    member.section_byte_budget.record_section(total_bytes, start_time, member.runtime.get_time());
  // A revoked node's section protects nothing.
  if (!member.port.confirm_round_trips()) return member.make_fenced_error();

  std::vector<SegmentId> hit_segments;
  for (const ObjectLines& object : objects) {
    LocatedRead& read = *object.read;
    read.is_hit = generations.compute_tag(object.get_slot()) == read.location.generation_tag &&
                  object.deliver_range(member.layout);
    if (read.is_hit && !read.is_speculative)
      hit_segments.push_back(member.layout.get_segment_id(object.get_slot().get_offset()));
  }
  member.page_usage.report_hits(hit_segments);
  member.counters->page_hit_count.fetch_add(hit_segments.size(), std::memory_order_relaxed);
  return {};
}

}  // namespace rackpool::page_cache
