#include "core/fabric/shard/direct_reader.h"

#include <boost/scope_exit.hpp>

#include "core/fabric/device.h"
#include "core/fabric/line_copy.h"
#include "core/fabric/port_line.h"
#include "core/fabric/sanitizers.h"
#include "core/fabric/shard/shard_state.h"

namespace rackpool::shard {
namespace {

// How many cache misses overlap.
constexpr std::size_t kWindowSize = 64;

std::uint64_t load_word(const std::byte* address) {
  return __atomic_load_n(reinterpret_cast<const std::uint64_t*>(address), __ATOMIC_SEQ_CST);
}

}  // namespace

DirectReader::DirectReader(std::shared_ptr<MapCache> maps, std::unique_ptr<MemberMapper> mapper)
    : maps_(std::move(maps)),
      map_(maps_->get_first_map()),
      end_offset_(map_.geometry.get_end_offset()),
      views_(map_.get_shard_count()),
      mapper_(std::move(mapper)) {
  // A read section should not allocate.
  for (std::uint32_t shard = 0; shard < views_.size(); ++shard) create_view(ShardId{shard});
}

inline bool DirectReader::MemberView::is_current(ShardId shard) const {
  RACKPOOL_SCHEDULE_POINT(term_word_load);
  const std::uint64_t change_count = mapping.device->shards[to_integer(shard)].change_count.load();
  return mapping.words->term_word.load() == term_word &&
         (mapping.words->change_count.load() >= change_count ||
          RACKPOOL_MUTANT(skip_change_count)) &&
         (mapping.device->reset_count.load() == reset_count || RACKPOOL_MUTANT(skip_reset_count));
}

std::optional<DirectReader::MemberView> DirectReader::confirm_member(ShardId shard,
                                                                     const ReplicaChain& chain,
                                                                     const ChainMember& member,
                                                                     bool serves_reads) {
  const std::optional<MemberMapping> mapping = mapper_->map_member(shard, chain, member);
  if (!mapping) return std::nullopt;
  const std::uint64_t reset_count = mapping->device->reset_count.load();
  const MemberView view{
      *mapping, make_term_word(member.replica, chain.term, serves_reads, reset_count), reset_count};
  if (!RACKPOOL_MUTANT(skip_term_confirmation) && !view.is_current(shard)) return std::nullopt;
  return view;
}

std::optional<DirectReader::ShardView> DirectReader::confirm_chain(ShardId shard,
                                                                   const ReplicaChain& chain) {
  if (chain.is_lost || !chain.head.exists()) return std::nullopt;
  // Also for an incomplete tail, which is then mapped before its copy ends.
  if (chain.tail.exists()) {
    const auto tail = confirm_member(shard, chain, chain.tail, /*serves_reads=*/true);
    const auto head = confirm_member(shard, chain, chain.head, /*serves_reads=*/false);
    if (tail && head) return ShardView{*tail, *head};
  }
  if (chain.is_tail_complete) return std::nullopt;
  const auto head = confirm_member(shard, chain, chain.head, /*serves_reads=*/true);
  if (!head) return std::nullopt;
  return ShardView{*head, *head, chain.has_lost_pages};
}

const DirectReader::ShardView* DirectReader::create_view(ShardId shard) {
  if (is_creating_view_.test_and_set()) return nullptr;
  BOOST_SCOPE_EXIT_ALL(this) { is_creating_view_.clear(); };
  const std::optional<ShardView> confirmed_view =
      confirm_chain(shard, maps_->get_map()->get_chain(shard));
  if (!confirmed_view) return nullptr;
  const ShardView* const view = &all_views_.emplace_back(*confirmed_view);
  views_[to_integer(shard)].store(view);
  return view;
}

bool DirectReader::may_be_released(const ShardView& view, PoolOffset offset) const {
  const Geometry& geometry = map_.geometry;
  const PoolOffset segments_begin = geometry.get_segment_offset(SegmentId{0});
  if (offset < segments_begin) return false;
  const SegmentId segment{
      static_cast<std::uint32_t>((offset - segments_begin) >> geometry.segment_shift)};
  const std::byte* const memory = view.loaded.mapping.memory;
  return map_.marks.is_marked(
      Permission::decode(load_word(memory + to_integer(geometry.get_permission_offset(segment)))),
      load_word(memory + to_integer(map_.marks.get_word_offset(segment))));
}

inline bool DirectReader::validate_loads(Incarnation issuer, ShardId shard, const ShardView* view) {
  order_loads();
  bool is_served = true;
  if (issuer != Incarnation::none) {
    const std::byte* const line =
        view->loaded.mapping.memory + to_integer(Geometry::get_port_offset(get_node_id(issuer)));
    is_served = load_word(line + offsetof(PortLine, faults)) == 0 &&
                is_attached_in_shard(PortWord::decode(load_word(line)), issuer, shard);
  }
  if ((RACKPOOL_MUTANT(skip_tail_term_word) || view->loaded.is_current(shard)) &&
      (RACKPOOL_MUTANT(skip_head_term_word) || view->head.is_current(shard))) [[likely]] {
    return is_served;
  }
  RACKPOOL_EVENT(direct_load_rejected);
  views_[to_integer(shard)].compare_exchange_strong(view, nullptr);
  return false;
}

std::size_t DirectReader::load_words(Incarnation issuer, std::span<WordOperation> operations) {
  std::size_t count = 0;
  for (WordOperation& operation : operations) {
    const PoolOffset offset = operation.offset;
    if (!operation.is_intact_load() || offset >= end_offset_ ||
        to_integer(offset) % kWordBytes != 0) {
      break;
    }
    const ShardId shard = map_.find_extent(offset).shard;
    const ShardView* const view = find_view(shard);
    if (view == nullptr) break;
    RACKPOOL_SCHEDULE_POINT(direct_load);
    operation.result = load_word(view->loaded.mapping.memory + to_integer(offset));
    if (!validate_loads(issuer, shard, view)) break;
    ++count;
  }
  return count;
}

std::size_t DirectReader::read_lines(Incarnation issuer, std::span<const LineRead> reads) {
  std::array<Load, kWindowSize> loads;
  std::size_t index = 0;
  // In `reads[index]`.
  std::size_t position = 0;
  for (std::size_t load_count = kWindowSize; load_count == kWindowSize;) {
    for (load_count = 0; load_count < kWindowSize && index < reads.size(); ++load_count) {
      const PoolOffset offset = reads[index].offset + position;
      const MutableBytes rest = reads[index].bytes.subspan(position);
      if (!is_range_below(offset, rest.size(), end_offset_) ||
          (to_integer(offset) | rest.size()) % kLineBytes != 0) {
        break;
      }
      const ShardExtent extent = map_.find_extent(offset);
      const ShardView* const view = find_view(extent.shard);
      if (view == nullptr || (view->has_lost_pages && may_be_released(*view, offset))) break;
      const std::byte* const source = view->loaded.mapping.memory + to_integer(offset);
      const std::size_t size = std::min(rest.size(), extent.end - offset);
      loads[load_count] = {view, extent.shard, source, rest.first(size), index};
      position = size == rest.size() ? 0 : position + size;
      if (position == 0) ++index;
    }
    // The processor overlaps many page walks only in a loop that does nothing else.
    const std::span window(loads.data(), load_count);
    for (const Load& load : window) __builtin_prefetch(load.source);
    for (const Load& load : window) __builtin_prefetch(load.source + load.output.size() - 1);
    for (const Load& load : window) {
      RACKPOOL_SCHEDULE_POINT(direct_load);
      [[maybe_unused]] const IgnoredRaceScope ignored_races;
      load.output.size() == kLineBytes
          ? copy_line<16>(load.source, load.output.data())
          : copy_lines(load.source, load.output.data(), load.output.size());
      if (!validate_loads(issuer, load.shard, load.view)) return load.read_index;
    }
  }
  return index;
}

}  // namespace rackpool::shard
