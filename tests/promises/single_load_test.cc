// P8: a source is loaded once per rack, unless it is evicted or its loader fails.

#include "promises/rack_test.h"
#include "rackpool/page_cache.h"

namespace rackpool::promises {
namespace {

constexpr std::uint64_t kSourceBytes = (4 << 20) + 123;

// Reads and verifies the first `size` bytes of a source. Counter 0 sums the loaded bytes.
Status read_source(NodeContext& context, std::uint64_t size,
                   const std::function<Status()>& before_load = {}) {
  constexpr std::uint64_t kReadBytes = 100'000;
  const torture::SourceContent content(0);
  const auto load_range = [&](std::uint64_t offset, MutableBytes output) -> Status {
    if (const Status status = before_load ? before_load() : Status(); !status) return status;
    content.fill_range(offset, output);
    context.shared.counters[0] += output.size();
    return {};
  };
  for (std::uint64_t offset = 0; offset < size; offset += kReadBytes) {
    std::vector<std::byte> output(std::min(kReadBytes, size - offset));
    const auto result =
        page_cache::read(*context.session, {content.get_key(), size, load_range}, offset, output);
    if (!result) return tl::unexpected(result.error());
    EXPECT_EQ(content.verify_range(offset, output), torture::Outcome::ok);
  }
  return {};
}

class SingleLoadTest : public RackTest {
 protected:
  void start_readers(std::uint32_t first, std::uint32_t end) {
    for (std::uint32_t i = first; i < end; ++i) {
      get_node(i).start_function(
          [](NodeContext& context) { get_or_throw(read_source(context, kSourceBytes)); });
    }
  }

  // Node 0 is inside its loader, which will fail, and nodes 1 to 3 wait for it.
  void start_waiters_behind_loader() {
    start_rack(4);
    get_node(0).start_function([](NodeContext& context) {
      EXPECT_FALSE(read_source(context, kSourceBytes, [&]() -> Status {
        context.reach_checkpoint();
        return make_error(ErrorCode::access_denied);
      }));
    });
    get_node(0).wait_for_checkpoint();
    start_readers(1, 4);
    std::this_thread::sleep_for(100ms);
  }

  void expect_one_load(std::uint32_t first, std::uint32_t end) {
    for (std::uint32_t i = first; i < end; ++i) get_node(i).wait_for_result();
    EXPECT_EQ(shared_->counters[0], kSourceBytes);
  }
};

TEST_P(SingleLoadTest, NodesThatReadColdSourceTogetherLoadItOnce) {
  start_rack(8, {.pool_bytes = 128 << 20});
  start_readers(0, 8);
  expect_one_load(0, 8);
}

TEST_P(SingleLoadTest, PagesOutliveNodeThatLoadedThem) {
  start_rack(2);
  start_readers(0, 1);
  expect_one_load(0, 1);
  get_node(0).kill_process();
  wait_for_recovery(get_node(0));
  start_readers(1, 2);
  expect_one_load(1, 2);
}

TEST_P(SingleLoadTest, OneWaiterTakesOverFromKilledLoader) {
  start_waiters_behind_loader();
  get_node(0).kill_process();
  expect_one_load(1, 4);
}

TEST_P(SingleLoadTest, OneWaiterTakesOverFromPausedLoader) {
  start_waiters_behind_loader();
  get_node(0).pause_process();
  expect_one_load(1, 4);
}

TEST_P(SingleLoadTest, WaitersDoNotInheritLoadersError) {
  start_waiters_behind_loader();
  get_node(0).pass_checkpoint();
  get_node(0).wait_for_result();
  expect_one_load(1, 4);
}

TEST_P(SingleLoadTest, SourceLargerThanPoolReadsCorrectlyBesideValues) {
  start_rack(2, {.pool_bytes = 8 << 20, .segment_bytes = 256 << 10});
  const std::uint64_t value_count = get_node(0).run_function([](NodeContext& context) {
    get_or_throw(read_source(context, 20 << 20));
    return fill_pool(*context.session, 0, kLargeValueBytes);
  });
  get_node(1).run_function(
      [](NodeContext& context) { get_or_throw(read_source(context, 20 << 20)); });
  EXPECT_GT(value_count * kLargeValueBytes, 4 << 20);
  expect_consistent(value_count);
}

RACKPOOL_TEST_ON_EVERY_TRANSPORT(SingleLoadTest);

}  // namespace
}  // namespace rackpool::promises
