// What the successor of an executor accepts in the open segments that it inherits.
#pragma once

#include "fabric/contract_suite.h"

namespace rackpool {

// The pool has `make_test_geometry`.
inline void check_written_lines_across_failovers(Fabric& fabric, Runtime& runtime,
                                                 const std::function<void()>& replace_executor) {
  constexpr std::uint64_t kBlockBytes = 3 * kLineBytes;
  constexpr std::uint64_t kBlockCount = 100;
  TestPort owner(fabric, runtime, 0);
  TestPort reader(fabric, runtime, 1);
  const PoolOffset segment = fabric.get_geometry().get_segment_offset(SegmentId{0});
  const Permission open{owner.get_incarnation(), true, 1};
  const Permission sealed{open.owner, true, 1, kSealBytes};
  const auto get_block_offset = [&](std::uint64_t index) {
    return segment + kSealBytes + index * kBlockBytes;
  };
  const auto write_blocks = [&](std::uint64_t first_index, std::uint64_t seed) {
    for (std::uint64_t index = first_index; index < kBlockCount; index += 2)
      owner.write_through(get_block_offset(index), make_pattern(seed, kBlockBytes));
  };

  // The lines of the segment's earlier use do not count.
  ASSERT_TRUE(owner.change_permission(0, {}, open));
  write_blocks(1, 1);
  ASSERT_TRUE(owner.change_permission(0, open, {}));
  ASSERT_TRUE(owner.change_permission(0, {}, open));
  owner.write_through(segment, make_pattern(2, kSealBytes));
  write_blocks(0, 2);
  ASSERT_TRUE(owner.change_permission(0, open, sealed));

  replace_executor();
  write_blocks(1, 3);
  write_blocks(0, 2);
  ASSERT_TRUE(owner.is_attached());

  replace_executor();
  // The first block adjoins the lines that are now sealed.
  owner.write_through(get_block_offset(0) + kLineBytes, make_pattern(4, kLineBytes));
  EXPECT_FALSE(owner.is_attached());
  EXPECT_EQ(reader.load_fresh_bytes(get_block_offset(0), kBlockBytes),
            make_pattern(2, kBlockBytes));
}

}  // namespace rackpool
