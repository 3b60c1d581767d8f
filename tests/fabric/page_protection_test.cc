// The page tables of a node that stores into the mapped file itself.
#include "core/fabric/pool_file/pool_file.h"
#include "core/fabric/protection_key.h"
#include "core/fabric/sanitizers.h"
#include "fabric/contract_suite.h"
#include "fabric/process_mappings.h"
#include "fabric/temporary_pool.h"
#include "fabric/writer_processes.h"

namespace rackpool {
namespace {

class PageProtectionTest : public testing::Test {
 protected:
  [[nodiscard]] int count_writable(PoolOffset offset) const {
    return count_writable_addresses(pool_.get_path(),
                                    PoolFileLayout(geometry_).address_space + to_integer(offset));
  }

  const Geometry geometry_{.pool_id = 1,
                           .port_count = 8,
                           .segment_count = 2048,
                           .segment_shift = 14,
                           .control_bytes = 4096};
  const TemporaryPool pool_{geometry_};
  const std::shared_ptr<Fabric> fabric_ = pool_.open_pool(WriteMode::direct).value();
  TestPort port_{*fabric_, get_system_runtime(), 0};
  const Incarnation self_ = port_.get_incarnation();
};

TEST_F(PageProtectionTest, OnlyTheUnsealedTailIsWritable) {
  const PoolOffset segment = geometry_.get_segment_offset(SegmentId{1});
  const auto list_writable_pages = [&] {
    std::string pages;
    const ProtectionKeyScope scope(get_protection_key());
    for (int page = -1; page <= 4; ++page) {
      pages += std::to_string(count_writable(segment + page * kSealBytes));
    }
    return pages;
  };
  EXPECT_EQ(list_writable_pages(), "000000");
  port_.claim_segment(1);
  EXPECT_EQ(list_writable_pages(), "011110");
  const Permission partly_sealed{self_, true, 0, 3 * kSealBytes};
  EXPECT_TRUE(port_.change_permission(1, {self_, true}, partly_sealed));
  EXPECT_EQ(list_writable_pages(), "000010");
  EXPECT_FALSE(port_.change_permission(1, {}, {self_, true}));
  EXPECT_FALSE(port_.change_permission(1, {self_, true}, {}));
  EXPECT_EQ(list_writable_pages(), "000010");
  EXPECT_TRUE(port_.change_permission(1, partly_sealed, {.label = 1}));
  EXPECT_EQ(list_writable_pages(), "000000");
}

// Sealing waits for the address space's lock, which another thread can hold for seconds.
TEST_F(PageProtectionTest, ProtectionKeyGuardsTheUnsealedTail) {
  const PoolOffset segment = port_.claim_segment(1);
  port_.write_through(segment, make_pattern(1, 64));
  EXPECT_EQ(count_writable(segment), get_protection_key() == kNoProtectionKey ? 1 : 0);
}

TEST_F(PageProtectionTest, HeaderAndItsCopyAreReadOnly) {
  EXPECT_EQ(count_writable_addresses(pool_.get_path(), 0), 0);
  EXPECT_EQ(count_writable_addresses(pool_.get_path(), PoolFileLayout(geometry_).trailer), 0);
}

TEST_F(PageProtectionTest, FaultStatesAndThreadTablesAreReadOnly) {
  ASSERT_TRUE(fabric_->inject_fault(NodeId{1}, LinkFault::cut, {}));
  const PoolFileLayout layout(geometry_);
  for (std::uint64_t position = layout.fault_states; position < layout.address_space;
       position += 16 << 10)
    ASSERT_EQ(count_writable_addresses(pool_.get_path(), position), 0) << position;
}

TEST_F(PageProtectionTest, WordsAreWritableOnlyWithoutProtectionKeys) {
  const int expected_count = get_protection_key() == kNoProtectionKey ? 1 : 0;
  const PoolOffset control = geometry_.get_control_offset();
  EXPECT_EQ(port_.fetch_add(control, 5), 0U);
  EXPECT_EQ(port_.load_word(control), 5U);
  EXPECT_EQ(count_writable(control), expected_count);
  EXPECT_EQ(count_writable(geometry_.get_record_offset(NodeId{1})), expected_count);
  EXPECT_EQ(count_writable(geometry_.get_permission_offset(SegmentId{2000})), expected_count);
}

TEST_F(PageProtectionTest, SealedSegmentsLeaveNoAreas) {
  const std::size_t initial_count = list_mapped_areas(pool_.get_path()).size();
  for (std::uint32_t segment = 0; segment < geometry_.segment_count; segment += 2) {
    port_.write_through(port_.claim_segment(segment), make_pattern(segment, 64));
    ASSERT_TRUE(port_.change_permission(segment, {self_, true}, {self_, true, 0, kSealBytes}));
    ASSERT_TRUE(port_.change_permission(segment, {self_, true, 0, kSealBytes}, {.label = 1}));
  }
  EXPECT_EQ(list_mapped_areas(pool_.get_path()).size(), initial_count);
}

std::uint64_t get_page_table_bytes(pid_t process_id) {
  std::ifstream status(concatenate("/proc/", process_id, "/status"));
  for (std::string word; status >> word && word != "VmPTE:";) {
  }
  std::uint64_t kibibyte_count = 0;
  status >> kibibyte_count;
  return kibibyte_count << 10;
}

class PageTables : public testing::TestWithParam<WriteMode> {};
INSTANTIATE_TEST_SUITE_P(Modes, PageTables,
                         testing::Values(WriteMode::direct, WriteMode::writer_process));

TEST_P(PageTables, DoNotGrowWithTheSegmentsThatANodeHasWritten) {
#ifdef RACKPOOL_THREAD_SANITIZER
  GTEST_SKIP() << "the page tables of the sanitizer's shadow memory grow";
#endif
  const Geometry geometry{
      .pool_id = 1, .port_count = 1, .segment_count = 6144, .segment_shift = 21};
  // A file system on a disk would read ahead at each fault.
  const TemporaryPool pool(geometry, "/dev/shm");
  TestPort port(*pool.open_pool(GetParam()).value(), get_system_runtime(), 0);
  const pid_t writer_id = read_writer_process_id(pool.get_path(), 0);
  const auto write_segments = [&](std::uint32_t begin, std::uint32_t end) {
    for (std::uint32_t segment = begin; segment < end; ++segment) {
      port.write_through(port.claim_segment(segment), make_pattern(segment, 64));
      ASSERT_TRUE(port.change_permission(segment, {port.get_incarnation(), true}, {}));
    }
  };
  const std::size_t area_count = list_mapped_areas(pool.get_path()).size();
  write_segments(0, 2048);
  const std::uint64_t initial_bytes = get_page_table_bytes(writer_id);
  write_segments(2048, 6144);
  write_segments(6000, 6144);
  EXPECT_LT(get_page_table_bytes(writer_id), initial_bytes + (4 << 20));
  EXPECT_EQ(list_mapped_areas(pool.get_path()).size(), area_count);
}

TEST(PermissionWord, HoldsTheLargestFields) {
  const Permission permission{Incarnation{kIncarnationMask}, true, 0xff, std::uint64_t{1} << 30};
  EXPECT_EQ(Permission::decode(permission.encode()), permission);
}

}  // namespace
}  // namespace rackpool
