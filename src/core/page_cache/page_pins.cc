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
  std::vector<std::byte> bytes(expected.size());
  member.port.load_batch({{CachedLoad{offset, bytes, true}}});
  RACKPOOL_TRY(member.check_attached());
  if (std::ranges::equal(bytes, expected)) return {};
  return make_error(ErrorCode::not_found, "a page is damaged");
}

}  // namespace

// The first lookup finds the segment, and the second proves that the pin came in time. Only then is
// the sealed prefix that of the segment's current use. The third verifies the sealed bytes.
Result<std::uint64_t> PagePinner::pin_page(Key key, MutableBytes output) {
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
    const std::uint64_t offset = to_integer(block + found.header.get_value_position());
    const std::uint64_t end =
        block - layout.get_segment_offset(segment) + found.slot.get_block_bytes();
    const auto load_sealed_bytes = [&] {
      return member.segments.load_state(segment).permission.sealed_bytes;
    };
    if (!sealed_bytes_.contains(to_integer(segment))) {
      const bool skips_lookup =
          RACKPOOL_MUTANT(skip_lookup_after_pin) && end <= load_sealed_bytes();
      RACKPOOL_TRY(pin_segment(to_integer(segment)));
      if (skips_lookup) return offset;
      continue;
    }
    std::uint64_t& sealed_bytes = sealed_bytes_[to_integer(segment)];
    if (end <= sealed_bytes || RACKPOOL_MUTANT(pin_unsealed_page)) {
      if (found.slot.get_block_bytes() <= kMaxSmallBlockBytes)
        RACKPOOL_TRY(compare_with_pool(member, PoolOffset{offset}, output));
      return offset;
    }
    sealed_bytes = load_sealed_bytes();
    if (end > sealed_bytes) member.runtime.sleep_for(layout.parameters.tick_interval);
  } while (member.runtime.get_time() < deadline);
  RACKPOOL_TRY(member.check_attached());
  return make_error(ErrorCode::timeout, "a page was not sealed within the lease duration");
}

// The limit is checked after the pin, so that nodes cannot exceed it by pinning at the same time.
Status PagePinner::pin_segment(std::uint32_t segment_index) {
  Member& member = Access::get_state(session_).get_member();
  const PinTable pins(member.port, member.layout);
  const NodeId node = member.get_id();
  if (!pins.can_pin(node))
    return make_error(ErrorCode::invalid_argument, "only a node of a native pool can pin pages");
  const PoolOffset host_offset = pins.get_host_offset(node);
  if (const std::uint64_t host = member.port.load_word(host_offset);
      host != host_token_ && pins.list_pins(node).empty()) {
    std::ignore = member.port.compare_exchange(host_offset, host, host_token_);
  }
  if (member.port.load_word(host_offset) != host_token_) {
    RACKPOOL_TRY(member.check_attached());
    return make_error(ErrorCode::conflict,
                      concatenate("another host has this node's pins. Cut it off and run "
                                  "'rackpool fence --node ",
                                  to_integer(node), "'"));
  }
  const SegmentId segment{segment_index};
  const bool was_pinned = pins.is_pinned(segment);
  pins.add_pin(segment);
  const bool is_permitted = was_pinned || member.estimate_space().permits_pins();
  RACKPOOL_TRY(member.check_attached());
  if (!is_permitted)
    return make_error(ErrorCode::full, "half of the segments without values are pinned");
  sealed_bytes_[segment_index] = 0;
  return {};
}

Status release_pins(Session& session, std::optional<std::uint64_t> host_token,
                    std::span<const std::uint64_t> retained_offsets) {
  RACKPOOL_TRY(session.check_attached());
  Member& member = Access::get_state(session).get_member();
  const PinTable pins(member.port, member.layout);
  if (!pins.can_pin(member.get_id())) return {};
  const PoolOffset host_offset = pins.get_host_offset(member.get_id());
  const std::uint64_t host = member.port.load_word(host_offset);
  if (host != host_token.value_or(host) && !RACKPOOL_MUTANT(release_pins_of_other_host))
    return member.check_attached();

  std::set<SegmentId> retained;
  for (const std::uint64_t offset : retained_offsets)
    retained.insert(member.layout.get_segment_id(PoolOffset{offset}));
  for (const SegmentId segment : pins.list_pins(member.get_id())) {
    if (retained.contains(segment)) continue;
    pins.remove_pin(segment);
    member.cleaning.enqueue_segments({&segment, 1});
  }
  if (retained.empty()) std::ignore = member.port.compare_exchange(host_offset, host, 0);
  return member.check_attached();
}

}  // namespace rackpool::page_cache
