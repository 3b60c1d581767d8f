// The mapped-file back end: the contract, and the handling of its file.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <fstream>

#include "core/fabric/pool_file/pool_file.h"
#include "core/fabric/sanitizers.h"
#include "core/fabric/transport/file/executor_presence.h"
#include "fabric/contract_suite.h"
#include "fabric/temporary_pool.h"

namespace rackpool {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

void run_on_mapped_file(const Geometry& geometry, const ContractBackend::Body& body) {
  const TemporaryPool pool(geometry);
  body(*pool.open_pool().value(), get_system_runtime());
}

INSTANTIATE_TEST_SUITE_P(MappedFile, FabricContract,
                         testing::Values(ContractBackend{"mapped_file", run_on_mapped_file}));

class PoolFileTest : public testing::Test {
 protected:
  void overwrite_bytes(std::uint64_t offset, const std::string& bytes) const {
    std::fstream file(path_, std::ios::in | std::ios::out | std::ios::binary);
    file.seekp(static_cast<std::streamoff>(offset)) << bytes;
  }
  void expect_refusal(const char* cause) const {
    const auto fabric = pool_.open_pool();
    ASSERT_TRUE(has_error(fabric, ErrorCode::corrupt));
    EXPECT_THAT(fabric.error().message, HasSubstr(cause));
  }
  // Checks that `lose_memory` detaches a running node instead of serving it zeros or a signal.
  void expect_loss_is_detected(const std::function<void()>& lose_memory) const {
    const auto fabric = pool_.open_pool().value();
    TestPort port(*fabric, runtime_, 0);
    const auto inspection = open_inspection_port(*fabric, runtime_);
    const PoolOffset offset = port.claim_segment(0);
    port.write_through(offset, make_pattern(1, 64));
    lose_memory();
    EXPECT_EQ(port.load_fresh_bytes(offset, 64), std::vector(64, std::byte{0xff}));
    EXPECT_FALSE(port.is_attached());
    EXPECT_FALSE(inspection->is_attached());
    EXPECT_TRUE(has_error(fabric->attach({}), ErrorCode::corrupt));
  }

  const Geometry geometry_ = make_test_geometry();
  const TemporaryPool pool_{geometry_};
  const std::filesystem::path path_ = pool_.get_path();
  const std::uint64_t file_bytes_ = std::filesystem::file_size(path_);
  Runtime& runtime_ = get_system_runtime();
};

TEST_F(PoolFileTest, IsPrivateAndNeverOverwritten) {
  using std::filesystem::perms;
  EXPECT_EQ(std::filesystem::status(path_).permissions(), perms::owner_read | perms::owner_write);
  EXPECT_FALSE(create_pool_file(path_, geometry_));
  EXPECT_TRUE(pool_.open_pool());
}

TEST_F(PoolFileTest, OpensThroughASymbolicLink) {
  std::filesystem::rename(path_, pool_.get_directory() / "memory");
  EXPECT_TRUE(has_error(pool_.open_pool(), ErrorCode::not_found));
  std::filesystem::create_symlink("memory", path_);
  EXPECT_TRUE(TestPort(*pool_.open_pool().value(), runtime_, 0).is_attached());
}

TEST_F(PoolFileTest, RefusesAForeignFile) {
  std::ofstream(path_) << "some text";
  expect_refusal("not a RackPool pool");
}

TEST_F(PoolFileTest, RefusesAnotherFormatVersion) {
  overwrite_bytes(offsetof(PoolHeader, format_version), "\x63");
  expect_refusal("format version 99");
}

TEST_F(PoolFileTest, RefusesADamagedHeader) {
  overwrite_bytes(offsetof(PoolHeader, geometry) + 16, "\x01");
  expect_refusal("damaged header");
}

TEST_F(PoolFileTest, RefusesATruncatedFile) {
  std::filesystem::resize_file(path_, file_bytes_ / 2);
  expect_refusal("truncated");
  std::filesystem::resize_file(path_, file_bytes_);
  expect_refusal("memory was lost");
  std::filesystem::resize_file(path_, 0);
  expect_refusal("empty");
  std::filesystem::resize_file(path_, file_bytes_);
  expect_refusal("memory was lost");
}

TEST_F(PoolFileTest, RefusesAFileThatWasInUseWhenTheMachineRestarted) {
  const TestPort port(*pool_.open_pool().value(), runtime_, 0);
  const PoolFile file = PoolFile::open(path_).value();
  // The executor of the destroyed link ends its session.
  wait_for_unused_executor(file);
  Superblock superblock = read_superblock(file).value();
  superblock.state = PoolFileState::in_use;
  superblock.boot_id = {"another boot"};
  ASSERT_TRUE(write_superblock(file, superblock));
  expect_refusal("machine restarted");
}

TEST_F(PoolFileTest, TruncationDetachesARunningNode) {
  expect_loss_is_detected([&] { std::filesystem::resize_file(path_, 0); });
}

TEST_F(PoolFileTest, ZeroingDetachesARunningNode) {
  expect_loss_is_detected([&] {
    std::filesystem::resize_file(path_, 0);
    std::filesystem::resize_file(path_, file_bytes_);
  });
}

TEST_F(PoolFileTest, RefusesToAttachToAReplacedFile) {
  const auto fabric = pool_.open_pool().value();
  std::filesystem::remove(path_);
  ASSERT_TRUE(create_pool_file(path_, geometry_));
  EXPECT_TRUE(has_error(fabric->attach({}), ErrorCode::corrupt));
}

TEST(PoolGeometry, FourTerabytesAreSparseAndAddressable) {
  const Geometry geometry{.pool_id = 1,
                          .port_count = 1048,
                          .segment_count = 2 << 20,
                          .segment_shift = 21,
                          .control_bytes = std::uint64_t{13} << 30};
  const TemporaryPool pool(geometry);
  const auto fabric = pool.open_pool();
#ifdef RACKPOOL_THREAD_SANITIZER
  GTEST_SKIP() << "the thread sanitizer leaves no 4 TB of address space";
#endif
  TestPort writer(*fabric.value(), get_system_runtime(), 1047);
  TestPort reader(*fabric.value(), get_system_runtime(), 0);
  const PoolOffset last = writer.claim_segment(geometry.segment_count - 1);
  writer.write_through(last, make_pattern(1, 4096));
  EXPECT_EQ(reader.load_bytes(last, 4096), make_pattern(1, 4096));
  EXPECT_EQ(reader.load_bytes(PoolOffset{to_integer(last) % (1ULL << 38)}, 64),
            std::vector<std::byte>(64));
  struct stat file_status = {};
  ASSERT_EQ(stat(pool.get_path().c_str(), &file_status), 0);
  EXPECT_LT(file_status.st_blocks * 512, 256 << 20);
}

TEST(PoolGeometry, RejectsAnUnaddressablePool) {
  Geometry geometry = make_test_geometry();
  geometry.segment_count = 1U << 30;
  EXPECT_TRUE(has_error(validate_geometry(geometry), ErrorCode::invalid_argument));
}

TEST(PermissionWord, HoldsTheLargestFields) {
  const Permission permission{Incarnation{kIncarnationMask}, true, 0xff, std::uint64_t{1} << 30};
  EXPECT_EQ(Permission::decode(permission.encode()), permission);
}

TEST(LatencyProfile, ChargesRoundTripsAndSerialisesAtomics) {
  Geometry geometry = make_test_geometry();
  geometry.round_trip_latency_ns = Duration(4ms).count();
  const TemporaryPool pool(geometry);
  Runtime& runtime = get_system_runtime();
  TestPort port(*pool.open_pool().value(), runtime, 0);
  std::vector<WordOperation> batch(
      21, {WordOperation::Kind::fetch_add, geometry.get_control_offset(), 1});
  const TimePoint start = runtime.get_time();
  port.execute(batch);
  EXPECT_GE(runtime.get_time() - start, 24ms);
  const FabricCounters counters = port.get_counters();
  EXPECT_EQ(counters.round_trip_count, 1U);
  EXPECT_EQ(counters.atomic_count, 21U);
  EXPECT_EQ(counters.busiest_line_atomic_count, 21U);
}

}  // namespace
}  // namespace rackpool
