// What a node's stray stores can reach on the back ends that map the pool.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <random>
#include <set>

#include "core/fabric/sanitizers.h"
#include "core/fabric/transport/native/mailbox_server.h"
#include "fabric/child_process.h"
#include "fabric/contract_suite.h"
#include "fabric/process_mappings.h"
#include "fabric/temporary_pool.h"
#include "support/wait_until.h"

namespace rackpool {
namespace {

using namespace std::chrono_literals;
using native::NativeLayout;

constexpr std::uint64_t kPageBytes = NativeLayout::kPageBytes;

// Returns every mapping of this process that is writable and that another process can see.
std::vector<std::span<std::uint64_t>> list_shared_writable_areas() {
  std::vector<std::span<std::uint64_t>> areas;
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    if (line.find(" rw-s ") == std::string::npos) continue;
    std::uintptr_t begin = 0;
    std::uintptr_t end = 0;
    char separator = 0;
    std::istringstream(line) >> std::hex >> begin >> separator >> end;
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    areas.emplace_back(reinterpret_cast<std::uint64_t*>(begin), (end - begin) / kWordBytes);
  }
  return areas;
}

// The parameter is whether the pool is native.
class WritableMappingsTest : public testing::TestWithParam<bool> {
 protected:
  static Geometry make_geometry() {
    Geometry geometry = make_test_geometry();
    geometry.is_native = GetParam() ? 1 : 0;
    return geometry;
  }

  // In a process of its own, because its mapping is writable.
  [[nodiscard]] std::unique_ptr<ChildProcess> start_native_server() const {
    if (!GetParam()) return nullptr;
    return std::make_unique<ChildProcess>([this] {
      const auto server =
          native::open_system_host(pool_.get_path()).and_then(native::MailboxServer::start);
      return server ? pause() : 1;
    });
  }

  const Geometry geometry_ = make_geometry();
  const NativeLayout layout_{geometry_};
  const PoolOffset control_ = geometry_.get_control_offset();
  const TemporaryPool pool_{geometry_};
  const std::unique_ptr<ChildProcess> server_ = start_native_server();
  Runtime& runtime_ = get_system_runtime();
  const std::shared_ptr<Fabric> fabric_ = pool_.open_pool().value();
};

INSTANTIATE_TEST_SUITE_P(, WritableMappingsTest, testing::Bool());

TEST_P(WritableMappingsTest, OnlyTheOwnRequestAreaAndTheSharedHintsAreWritable) {
  TestPort port(*fabric_, runtime_, 2);
  port.write_through(port.claim_segment(3), make_pattern(1, 64));
  ASSERT_TRUE(fabric_->inject_fault(NodeId{1}, LinkFault::cut, {}));

  std::set<std::uint64_t> expected;
  const auto add_pages = [&](std::uint64_t position, std::uint64_t size) {
    for (; size != 0; size -= kPageBytes) expected.insert(position + size - kPageBytes);
  };
  add_pages(layout_.get_request_area(NodeId{2}), NativeLayout::kRequestAreaBytes);
  add_pages(layout_.shared_requests, NativeLayout::kSharedRequestBytes);
  std::set<std::uint64_t> pages;
  for (std::uint64_t page = 0; page < layout_.file_bytes; page += kPageBytes) {
    if (count_writable_addresses(pool_.get_path(), page) != 0) pages.insert(page);
  }
  EXPECT_EQ(pages, expected);
}

// A known issue: continuous stray stores can damage every repetition of a request. A device with 2
// MiB pages makes a whole page writable. On `file`, a process keeps its mapping until it notices
// its revocation.
TEST_P(WritableMappingsTest, NoOtherIncarnationCanStoreIntoARequestArea) {
  const std::uint64_t area = layout_.get_request_area(NodeId{1});
  if (GetParam()) {
    const std::uint64_t other_area = layout_.get_request_area(NodeId{0});
    EXPECT_NONFATAL_FAILURE(EXPECT_NE(area / kHugePageBytes, other_area / kHugePageBytes),
                            "other_area");
    return;
  }
  const TestPort fencer(*fabric_, runtime_, 0);
  const TestPort revoked(*fabric_, runtime_, 1);
  fencer->revoke({{revoked.get_incarnation()}});
  const TestPort successor(*fabric_, runtime_, 1);
  const int mapping_count = count_writable_addresses(pool_.get_path(), area);
  ASSERT_GE(mapping_count, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(mapping_count, 1), "mapping_count");
}

// The stored word is random or one that the same address has held, so old requests are replayed.
// Such stores may also come from a neighbour or a revoked predecessor, so they detach no port.
TEST_P(WritableMappingsTest, StrayStoresNeitherForgeNorRepeatNorChangeNorLoseARequest) {
  const std::unique_ptr<Port> inspection = open_inspection_port(*fabric_, runtime_);
  const PoolOffset segment = geometry_.get_segment_offset(SegmentId{0});
  std::mt19937_64 generator(1);
  for (int trial = 0; trial < 20; ++trial) {
    std::uint64_t confirmed_count = inspection->load_word(control_);
    TestPort port(*fabric_, runtime_, 0);
    const auto previous =
        Permission::decode(port.load_word(geometry_.get_permission_offset(SegmentId{0})));
    ASSERT_TRUE(port.change_permission(0, previous, {port.get_incarnation(), true}));
    std::atomic<int> stray_round_count = 0;
    std::jthread stray_thread(
        [&, areas = list_shared_writable_areas()](const std::stop_token& stop_token) {
          [[maybe_unused]] const IgnoredRaceScope ignored_races;
          std::vector<std::uint64_t> earlier_words;
          for (; !stop_token.stop_requested(); ++stray_round_count) {
            const std::span area = areas[generator() % areas.size()];
            earlier_words.assign(area.begin(), area.end());
            std::this_thread::sleep_for(10us);
            const std::size_t first = generator() % area.size();
            const bool is_replay = generator() % 2 == 0;
            for (std::size_t index = first; index < area.size(); index += 1 + generator() % 4)
              area[index] = is_replay ? earlier_words[index] : generator();
          }
        });
    const auto make_lines = [](std::uint64_t count) { return make_pattern(count, 1024); };
    for (int request_count = 0; request_count < 5 || stray_round_count < 200; ++request_count) {
      port.write_through(segment + confirmed_count % 2 * 1024, make_lines(confirmed_count));
      const std::uint64_t result = port.fetch_add(control_, 1);
      ASSERT_EQ(result, confirmed_count++);
      std::vector<std::byte> lines(1024);
      inspection->load_batch({{CachedLoad{segment + result % 2 * 1024, lines, true}}});
      ASSERT_TRUE(lines == make_lines(result));
    }
    stray_thread = {};
    EXPECT_TRUE(port.is_attached());
    ASSERT_EQ(inspection->load_word(control_), confirmed_count);
  }
  std::vector<std::uint64_t> words(geometry_.control_bytes / kWordBytes - 1);
  inspection->load_words(control_ + kWordBytes, words);
  EXPECT_THAT(words, testing::Each(0));
}

TEST_P(WritableMappingsTest, NodeThatOverwritesAllItsSharedMemoryDetachesNoOther) {
  // The fork precedes this process's threads, because the thread sanitizer requires that.
  const ChildProcess offender([&] {
    const TestPort own_port(*pool_.open_pool().value(), runtime_, 1);
    if (!wait_until([&] { return own_port.load_word(control_ + 2 * kLineBytes) == 1; })) return 1;
    own_port.fetch_add(control_ + kLineBytes, 1);
    std::mt19937_64 generator(1);
    for (const auto areas = list_shared_writable_areas(); !areas.empty();) {
      for (const std::span area : areas) {
        const std::uint64_t word =
            std::array{std::uint64_t{0}, kAllOnes, generator()}[generator() % 3];
        for (std::uint64_t& target : area)
          std::atomic_ref(target).store(word, std::memory_order_relaxed);
      }
    }
    return 1;
  });
  TestPort port(*fabric_, runtime_, 0, {.link_timeout = 10s});
  const PoolOffset segment = port.claim_segment(0);
  port.fetch_add(control_ + 2 * kLineBytes, 1);
  ASSERT_TRUE(wait_until([&] { return port.load_word(control_ + kLineBytes) == 1; }));
  for (std::uint64_t count = 0; count < 100; ++count) {
    // Lets the executor fall asleep, so that each request needs its doorbell.
    std::this_thread::sleep_for(1ms);
    port.write_through(segment, make_pattern(count, 128));
    ASSERT_EQ(port.fetch_add(control_, 1), count);
    ASSERT_EQ(port.load_fresh_bytes(segment, 128), make_pattern(count, 128));
  }
  for (std::uint32_t node_id = 0; node_id < geometry_.port_count; ++node_id)
    EXPECT_EQ(port.load_word(PortLine::get_faults_offset(NodeId{node_id})), 0U);
}

}  // namespace
}  // namespace rackpool
