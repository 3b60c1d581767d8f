// Failures and background work cost the same in a large pool as in a small one. bench/scale has the
// rates, and the sizes that exceed a test machine.

#include <fstream>
#include <random>

#include "core/base/errors.h"
#include "promises/rack_test.h"

namespace rackpool::promises {
namespace {

// Sums the first `field`, a count of kibibytes, after each `anchor` in a file of /proc/self.
std::uint64_t read_process_bytes(const std::string& file, std::string_view anchor,
                                 std::string_view field) {
  std::ifstream input("/proc/self/" + file);
  std::uint64_t total_bytes = 0;
  bool is_anchored = false;
  for (std::string word; input >> word;) {
    is_anchored |= word == anchor;
    if (word != field || !std::exchange(is_anchored, false)) continue;
    input >> word;
    total_bytes += std::stoull(word) << 10;
  }
  return total_bytes;
}

std::uint64_t get_private_bytes(NodeContext&) {
  return read_process_bytes("status", "Name:", "RssAnon:");
}

void reset_accessed_bytes(NodeContext&) {
  ASSERT_TRUE(std::ofstream("/proc/self/clear_refs") << 1 << std::flush);
}

// Returns the size of the pool's pages that this process has accessed since the reset.
std::uint64_t get_accessed_bytes(NodeContext& context) {
  return read_process_bytes("smaps", (context.location.rack_directory / "pool").native(),
                            "Referenced:");
}

void insert_keys(NodeProcess& node, std::uint32_t key_count, std::size_t value_bytes) {
  // The timeout of run_function detects a hang, and must not depend on the rate of millions of
  // puts.
  constexpr std::uint32_t kKeysPerCall = 250'000;
  for (std::uint32_t first_key = 0; first_key < key_count; first_key += kKeysPerCall) {
    node.run_function([=](NodeContext& context) {
      for (auto key = first_key; key < std::min(first_key + kKeysPerCall, key_count); ++key) {
        get_or_throw(put_value(*context.session, key, key + 1, value_bytes));
      }
    });
  }
}

// Overwrites random keys until the node is fenced or the test ends.
void start_overwriting(NodeProcess& node, std::uint32_t key_count, std::size_t value_bytes) {
  node.start_function([=](NodeContext& context) {
    std::mt19937 random(::getpid());
    for (std::uint64_t count = 1; context.session->check_attached(); ++count) {
      const std::uint32_t key = random() % key_count;
      std::ignore = put_value(*context.session, key, key + 1, value_bytes);
      if (count == 100) context.reach_checkpoint();
      std::this_thread::sleep_for(200us);
    }
  });
  node.wait_for_checkpoint();
  node.pass_checkpoint();
}

class LargePoolTest : public RackTest {
 protected:
  NodeProcess& get_ticking_node() {
    wait_until("a tick", [&] { return get_status().ticking_node.has_value(); });
    return get_node(static_cast<std::size_t>(get_status().ticking_node.value()));
  }
};

// A scan of this sparse index would take many seconds, and allocate its 16 GiB.
TEST_P(LargePoolTest, FourTerabytesAreRolledBackWithinTheLease) {
  constexpr std::uint32_t kNodeCount = 3;
  start_rack(kNodeCount, {.pool_bytes = std::uint64_t{4} << 40, .index_capacity = 1'000'000'000},
             /*has_sparse_index=*/true);
  for (std::uint32_t id = 0; id < kNodeCount; ++id) {
    start_overwriting(get_node(id), 1000, kDefaultValueBytes);
  }
  NodeProcess& victim = get_ticking_node();
  victim.pause_process();
  wait_until("the revocation", [&] { return is_revoked(victim); }, Clock::now() + kLease);
  NodeProcess& recovering_node = get_ticking_node();
  ASSERT_NE(&recovering_node, &victim);
  recovering_node.kill_process();
  wait_for_recovery(recovering_node);
}

class FullPoolTest : public LargePoolTest {
 protected:
  static constexpr std::uint32_t kNodeCount = 3;
  static constexpr std::uint64_t kFullPoolBytes = 64 << 20;
  // A block of 4 KiB.
  static constexpr std::size_t kValueBytes = 3950;
  static constexpr std::uint32_t kKeyCount = kFullPoolBytes / 4096 * 95 / 100;

  FullPoolTest() {
    start_rack(
        kNodeCount,
        {.pool_bytes = kFullPoolBytes, .segment_bytes = 256 << 10, .tenant_quota_percent = 100});
    victim_ = &get_ticking_node();
    insert_keys(*victim_, kKeyCount, kValueBytes);
    start_overwriting(*victim_, kKeyCount, kValueBytes);
  }

  // Each of the others overwrites more of the victim's values than the pool has free space for.
  void expect_others_never_refused() {
    for (std::uint32_t id = 0; id < kNodeCount; ++id) {
      if (&get_node(id) == victim_) continue;
      get_node(id).start_function([id](NodeContext& context) {
        std::mt19937 random(id);
        for (std::uint32_t count = 0; count < kKeyCount / 16; ++count) {
          const std::uint32_t key = random() % kKeyCount;
          get_or_throw(put_value(*context.session, key, key + 1, kValueBytes));
        }
        for (std::uint32_t key = id; key < kKeyCount; key += 16) {
          ASSERT_EQ(get_or_throw(get_value_id(*context.session, key)), key + 1);
        }
      });
    }
    for (std::uint32_t id = 0; id < kNodeCount; ++id) {
      if (&get_node(id) != victim_) get_node(id).wait_for_result();
    }
  }

  NodeProcess* victim_;
};

TEST_P(FullPoolTest, SlowWriterOfEveryValueStopsNoOther) {
  get_or_throw(inspector_->inject_fault(victim_->get_id(), LinkFault::delay, 50ms));
  expect_others_never_refused();
}

TEST_P(FullPoolTest, PausedWriterOfEveryValueStopsNoOther) {
  victim_->pause_process();
  expect_others_never_refused();
}

// These read the page tables of the mapped file.
class BackgroundWorkTest : public RackTest {
 protected:
  static constexpr std::uint32_t kKeyCount = 200'000;
  static constexpr std::uint64_t kIndexBytes = 256 << 20;
  static constexpr std::uint64_t kMaxAccessedBytes = kIndexBytes / 16;

  BackgroundWorkTest() {
    start_rack(1, {.pool_bytes = 128 << 20, .index_capacity = kIndexBytes / 16});
    insert_keys(get_node(0), kKeyCount, torture::kMinValueBytes);
    std::this_thread::sleep_for(1s);
    get_node(0).run_function(&reset_accessed_bytes);
  }

  void expect_few_accesses(Duration duration) {
    std::this_thread::sleep_for(duration);
    const std::uint64_t accessed_bytes = get_node(0).run_function(&get_accessed_bytes);
    EXPECT_GT(accessed_bytes, 0);
    EXPECT_LT(accessed_bytes, kMaxAccessedBytes);
  }
};

TEST_P(BackgroundWorkTest, IdleNodeSweepsNothing) { expect_few_accesses(17s); }

TEST_P(BackgroundWorkTest, CleanLeaveOfWriterCausesNoScan) {
  join_node(1).run_function([](NodeContext& context) {
    get_or_throw(put_value(*context.session, 0, 1));
    context.node->leave();
  });
  expect_few_accesses(3s);
}

using PrivateMemoryTest = RackTest;

TEST_P(PrivateMemoryTest, DoesNotGrowWithTheKeysOrAfterRestart) {
  constexpr std::uint32_t kKeyCount = 4'000'000;
  // 4 bytes for each key. The limit of 64 MiB would need more keys than a test can insert.
  constexpr std::uint64_t kMaxGrowthBytes = 16 << 20;
  start_rack(0, {.pool_bytes = 1 << 30, .index_capacity = kKeyCount});
  NodeProcess& writer = join_node(0, 1 << 20);
  const std::uint64_t max_bytes = writer.run_function(&get_private_bytes) + kMaxGrowthBytes;
  insert_keys(writer, kKeyCount, torture::kMinValueBytes);
  EXPECT_LT(writer.run_function(&get_private_bytes), max_bytes);
  start_overwriting(writer, kKeyCount, torture::kMinValueBytes);
  writer.kill_process();

  NodeProcess& successor = join_node(0, 1 << 20);
  wait_for_recovery(writer);
  for (int count = 0; count < 20; ++count, std::this_thread::sleep_for(100ms)) {
    ASSERT_LT(successor.run_function(&get_private_bytes), max_bytes);
  }
}

INSTANTIATE_TEST_SUITE_P(, LargePoolTest,
                         testing::Values(daemon::Transport::file, daemon::Transport::tcp,
                                         daemon::Transport::native),
                         testing::PrintToStringParamName());
RACKPOOL_TEST_ON_EVERY_TRANSPORT(FullPoolTest);
RACKPOOL_TEST_ON_MAPPED_FILE(BackgroundWorkTest);
RACKPOOL_TEST_ON_MAPPED_FILE(PrivateMemoryTest);

}  // namespace
}  // namespace rackpool::promises
