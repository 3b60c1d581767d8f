#pragma once

#include "core/fabric/operations.h"

namespace rackpool {

// What a successful compare-exchange of a permission word does to the issuer's write access. At
// most one of the ranges is not empty.
struct AccessChange {
  // Must be read-only before the word changes, because another node may own it right afterwards.
  PoolRange lost;
  // Must stay read-only until the word has changed.
  PoolRange gained;

  // `operation` is on a permission word.
  AccessChange(const Geometry& geometry, Incarnation issuer, const WordOperation& operation) {
    const SegmentId segment{static_cast<std::uint32_t>(
        (operation.offset - geometry.get_permission_offset(SegmentId{0})) / kWordBytes)};
    const auto get_writable_offset = [&](std::uint64_t word) {
      return geometry.get_segment_offset(segment) +
             Permission::decode(word).get_read_only_bytes(issuer, geometry.get_segment_bytes());
    };
    const PoolOffset before = get_writable_offset(operation.expected);
    const PoolOffset after = get_writable_offset(operation.operand);
    if (before < after) lost = {before, after - before};
    if (after < before) gained = {after, before - after};
  }
};

}  // namespace rackpool
