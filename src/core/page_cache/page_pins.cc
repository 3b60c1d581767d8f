#include "core/page_cache/page_pins.h"

#include <set>

#include "core/base/errors.h"
#include "core/heap/pin_table.h"
#include "core/node/access.h"
#include "core/node/session_state.h"

namespace rackpool::page_cache {

using detail::Access;

namespace {

// A lookup may have taken a small page from this node's cache, from before its writer damaged it.
Status compare_with_pool(Member& member, PoolOffset offset, Bytes expected) {
  if (RACKPOOL_MUTANT(verify_pin_from_cache)) return {};
  std::vector<std::byte> bytes(expected.size());
  member.port.load_batch({{CachedLoad{offset, bytes, true}}});
  RACKPOOL_TRY(member.check_attached());
  if (std::ranges::equal(bytes, expected)) return {};
  return make_error(ErrorCode::not_found, "a page is damaged");
}

}  // namespace

// The first lookup finds the segment, and the second proves that the pin came in time. Only then is
// the sealed prefix that of the segment's current use. The third verifies the sealed bytes.
Result<SealedRange> PagePinner::pin_page(Key key, MutableBytes output) {
  detail::SessionState& state = Access::get_state(session_);
  Member& member = state.get_member();
  const Layout& layout = member.layout;
  const TimePoint deadline = member.runtime.get_time() + layout.parameters.lease_duration;
  do {
    Lookup lookup{key, output};
    FoundObject found{};
    RACKPOOL_TRY(state.look_up(ObjectKind::page, {&lookup, 1}, {&found, 1}));
    // This erases a damaged page, which might otherwise have no reader and never be replaced.
    if (has_error(lookup.result, ErrorCode::corrupt))
      std::ignore = read_page(session_, key, 0, output);
    if (!lookup.result || lookup.result->size < output.size())
      return make_error(ErrorCode::not_found, "a page is not in the pool");
    const PoolOffset block = found.slot.get_offset();
    const SegmentId segment = layout.get_segment_id(block);
    SealedRange range{to_integer(block + found.header.get_value_position()),
                      static_cast<std::uint32_t>(output.size()), to_integer(segment)};
    const std::uint64_t end =
        block - layout.get_segment_offset(segment) + found.slot.get_block_bytes();
    const auto load_prefix = [&] {
      const SegmentState current = member.segments.load_state(segment);
      return SealedRange{.size = static_cast<std::uint32_t>(current.permission.sealed_bytes),
                         .generation = current.get_page_generation()};
    };
    if (RACKPOOL_MUTANT(skip_lookup_after_pin) && end <= load_prefix().size) {
      range.generation = load_prefix().generation;
      return pin_segments({&range, 1}).map([&] { return range; });
    }
    if (!sealed_prefixes_.contains(range.segment_index)) {
      RACKPOOL_TRY(pin_segments({&range, 1}));
      sealed_prefixes_[range.segment_index] = {};
      continue;
    }
    SealedRange& prefix = sealed_prefixes_[range.segment_index];
    range.generation = prefix.generation;
    if (RACKPOOL_MUTANT(pin_unsealed_page)) return range;
    if (end <= prefix.size) {
      if (found.slot.get_block_bytes() <= kMaxSmallBlockBytes)
        RACKPOOL_TRY(compare_with_pool(member, PoolOffset{range.offset}, output));
      return range;
    }
    prefix = load_prefix();
    if (end > prefix.size) member.runtime.sleep_for(layout.parameters.tick_interval);
  } while (member.runtime.get_time() < deadline);
  RACKPOOL_TRY(member.check_attached());
  return make_error(ErrorCode::timeout, "a page was not sealed within the lease duration");
}

// A witness that is linked after the pin proves that the pin came in time. A cleaner's claim does
// not: one that overtakes another and gives up clears it. Only then is the generation stable.
Status PagePinner::pin_ranges(std::span<const SealedRange> ranges, std::span<const Key> witnesses) {
  RACKPOOL_ASSERT(ranges.size() == witnesses.size());
  detail::SessionState& state = Access::get_state(session_);
  Member& member = state.get_member();
  const auto has_generation = [&](const SealedRange& range) {
    if (RACKPOOL_MUTANT(skip_generation_check)) return true;
    return is_unique_generation(range.generation) &&
           member.segments.load_state(SegmentId{range.segment_index}).get_page_generation() ==
               range.generation;
  };
  const auto find_witness = [&](std::size_t index) -> Result<bool> {
    Lookup lookup{witnesses[index]};
    FoundObject found{};
    RACKPOOL_TRY(state.look_up(ObjectKind::page, {&lookup, 1}, {&found, 1}));
    return lookup.result && member.layout.get_segment_id(found.slot.get_offset()) ==
                                SegmentId{ranges[index].segment_index};
  };
  RACKPOOL_TRY(pin_segments(ranges));
  if (RACKPOOL_MUTANT(skip_witness_lookup) && std::ranges::all_of(ranges, has_generation))
    return member.check_attached();
  if (RACKPOOL_MUTANT(load_generation_before_lookup) && has_generation(ranges[0])) {
    for (int attempt = 0; attempt < 100; ++attempt) {
      if (find_witness(0).value_or(false)) return member.check_attached();
      member.runtime.sleep_for(member.layout.parameters.renew_deadline / 4);
    }
  }
  for (std::size_t index = 0; index < ranges.size(); ++index) {
    RACKPOOL_ASSIGN(has_witness, find_witness(index));
    if (!has_witness || !has_generation(ranges[index])) {
      RACKPOOL_TRY(member.check_attached());
      return make_error(ErrorCode::not_found, "a verified page is no longer in the pool");
    }
  }
  return member.check_attached();
}

// The limit is checked after the pins too, so that nodes cannot exceed it by pinning together.
Status PagePinner::pin_segments(std::span<const SealedRange> ranges) {
  Member& member = Access::get_state(session_).get_member();
  const PinTable pins(member.port, member.layout);
  const NodeId node = member.get_id();
  if (!pins.can_pin(node))
    return make_error(ErrorCode::invalid_argument, "only a node of a native pool can pin pages");
  if (pins.load_host_token(node) == host_token_ || pins.list_pins(node).empty())
    pins.store_host_token(host_token_);
  if (pins.load_host_token(node) != host_token_) {
    RACKPOOL_TRY(member.check_attached());
    return make_error(ErrorCode::conflict,
                      concatenate("another host has this node's pins. Cut it off and run "
                                  "'rackpool fence --node ",
                                  to_integer(node), "'"));
  }
  std::set<SegmentId> segments;
  for (const SealedRange& range : ranges) segments.insert(SegmentId{range.segment_index});
  const auto count_unpinned = [&] {
    return std::ranges::count_if(segments, [&](SegmentId id) { return !pins.is_pinned(id); });
  };
  const auto new_count = count_unpinned();
  bool is_permitted = new_count == 0;
  if (!is_permitted) {
    const SpaceEstimate estimate = member.estimate_space();
    // A segment that another thread has just pinned is in both `new_count` and `estimate`.
    is_permitted = estimate.permits_pins(new_count) || estimate.permits_pins(count_unpinned());
  }
  if (is_permitted) {
    pins.add_pins(std::vector(segments.begin(), segments.end()));
    is_permitted = new_count == 0 || member.estimate_space().permits_pins(0);
  }
  RACKPOOL_TRY(member.check_attached());
  if (!is_permitted)
    return make_error(ErrorCode::full, "half of the segments without values are pinned");
  return {};
}

std::uint64_t get_pool_id(Session& session) {
  return Access::get_state(session).get_member().layout.geometry.pool_id;
}

Status release_pins(Session& session, std::optional<std::uint64_t> host_token,
                    std::span<const std::uint64_t> retained_offsets) {
  RACKPOOL_TRY(session.check_attached());
  Member& member = Access::get_state(session).get_member();
  const PinTable pins(member.port, member.layout);
  if (!pins.can_pin(member.get_id())) return {};
  // Only one host at a time maps pages under a node id.
  if (host_token && !retained_offsets.empty() &&
      pins.load_host_token(member.get_id()) == PinTable::kLostHostToken)
    pins.store_host_token(*host_token);
  const std::uint64_t host = pins.load_host_token(member.get_id());
  if (host != host_token.value_or(host) && !RACKPOOL_MUTANT(release_pins_of_other_host))
    return member.check_attached();

  std::set<SegmentId> retained;
  for (const std::uint64_t offset : retained_offsets)
    retained.insert(member.layout.get_segment_id(PoolOffset{offset}));
  std::vector<SegmentId> segments = pins.list_pins(member.get_id());
  std::erase_if(segments, [&](SegmentId segment) { return retained.contains(segment); });
  // Loads through a mapping report no use, so the eviction policy would take these pages first.
  for (const SegmentId segment : segments) member.page_usage.report_hits({&segment, 1});
  pins.remove_pins(segments);
  member.cleaning.enqueue_segments(segments);
  if (retained.empty()) pins.store_host_token(0);
  return member.check_attached();
}

}  // namespace rackpool::page_cache
