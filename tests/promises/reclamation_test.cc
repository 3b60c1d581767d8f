// P2: no block is reused under a reader. P5: no block is given out twice.

#include <pthread.h>

#include <csignal>

#include "promises/rack_test.h"
#include "qualification/load/random.h"

namespace rackpool::promises {
namespace {

constexpr std::uint64_t kSmallPoolBytes = 8 << 20;

class ReclamationTest : public RackTest {
 protected:
  void start_small_rack(std::uint32_t node_count, PoolOptions options = {}) {
    options.pool_bytes = kSmallPoolBytes;
    options.segment_bytes = 256 << 10;
    start_rack(node_count, options);
  }

  static void publish_first_value(NodeProcess& writer) {
    writer.run_function([](NodeContext& context) {
      get_or_throw(put_value(*context.session, 0, 1, kLargeValueBytes));
    });
  }

  // Replaces key 0, and then writes to every block that the allocator gives out.
  static void reuse_all_free_blocks(NodeProcess& writer) {
    writer.run_function([](NodeContext& context) {
      for (int round = 0; round < 3; ++round) {
        std::this_thread::sleep_for(150ms);
        // Inside a section, an allocation does not wait for the reader.
        const ReadSection section = context.session->begin_read();
        churn_value(*context.session, 0, kLargeValueBytes, kSmallPoolBytes);
      }
    });
  }
};

// Finds key 0, waits for the test, and returns the outcome of loading the first value.
Result<std::uint64_t> load_after_checkpoint(NodeContext& context, Session& session,
                                            const std::function<void()>& before_checkpoint = {}) {
  ReadSection section = session.begin_read();
  const torture::KeyName name(0);
  const Result<ObjectView> view = section.find(name.get_key());
  if (!view) return tl::unexpected(view.error());
  if (before_checkpoint) before_checkpoint();
  context.reach_checkpoint();
  return load_value_id(*view, 0);
}

TEST_P(ReclamationTest, OpenSectionKeepsItsBlockAfterWriterIsKilled) {
  start_small_rack(2, kLongLease);
  publish_first_value(get_node(0));
  get_node(1).start_function([](NodeContext& context) {
    EXPECT_EQ(get_or_throw(load_after_checkpoint(context, *context.session)), 1);
  });
  get_node(1).wait_for_checkpoint();
  get_node(0).kill_process();
  reuse_all_free_blocks(join_node(0));
  get_node(1).pass_checkpoint();
  get_node(1).wait_for_result();
}

TEST_P(ReclamationTest, PausedReaderGetsErrorAndNotReusedBlock) {
  start_small_rack(2);
  publish_first_value(get_node(0));
  get_node(1).start_function([](NodeContext& context) {
    EXPECT_EQ(get_outcome(load_after_checkpoint(context, *context.session)), "fenced");
  });
  get_node(1).wait_for_checkpoint();
  get_node(1).pause_process();
  wait_for_recovery(get_node(1));
  reuse_all_free_blocks(get_node(0));
  get_node(1).pass_checkpoint();
  get_node(1).resume_process();
  get_node(1).wait_for_result();
}

TEST_P(ReclamationTest, EndOfNestedSectionKeepsOuterProtection) {
  start_small_rack(2, kLongLease);
  publish_first_value(get_node(0));
  get_node(1).start_function([](NodeContext& context) {
    const auto run_nested_sections = [&] {
      context.reach_checkpoint();
      EXPECT_GT(get_or_throw(get_value_id(*context.session, 0)), 1);
      const ReadSection inner = context.session->begin_read();
    };
    EXPECT_EQ(get_or_throw(load_after_checkpoint(context, *context.session, run_nested_sections)),
              1);
  });
  for (int checkpoint = 0; checkpoint < 2; ++checkpoint) {
    get_node(1).wait_for_checkpoint();
    reuse_all_free_blocks(get_node(0));
    get_node(1).pass_checkpoint();
  }
  get_node(1).wait_for_result();
}

TEST_P(ReclamationTest, SectionIsCountedInFirstLastAndOnlySlot) {
  struct Case {
    std::size_t node;
    std::size_t session_count;
    std::size_t reading_session;
  };
  PoolOptions options = kLongLease;
  options.application_count = 0;
  start_small_rack(2, options);
  join_node(2);
  for (const Case test_case :
       {Case{0, 1, 0}, Case{2, 1024, 0}, Case{0, 1024, 1023}, Case{2, 65, 64}}) {
    wait_until("free blocks", [&] {
      return get_node(1).run_function([](NodeContext& context) {
        return put_value(*context.session, 0, 1, kLargeValueBytes).has_value();
      }) != 0;
    });
    NodeProcess& reader = get_node(test_case.node);
    reader.start_function([test_case](NodeContext& context) {
      context.session.reset();
      std::vector<Session> sessions;
      while (sessions.size() < test_case.session_count) {
        sessions.push_back(get_or_throw(context.node->open_session()));
      }
      // One other session is busy, and the rest are idle.
      const std::jthread busy_thread([&](const std::stop_token& stop) {
        for (; sessions.size() > 1 && !stop.stop_requested(); std::this_thread::sleep_for(100us)) {
          EXPECT_EQ(get_outcome(get_value_id(sessions[1], 1)), "not_found");
        }
      });
      EXPECT_EQ(get_or_throw(load_after_checkpoint(context, sessions[test_case.reading_session])),
                1);
    });
    reader.wait_for_checkpoint();
    reuse_all_free_blocks(get_node(1));
    reader.pass_checkpoint();
    reader.wait_for_result();
  }
}

// A signal handler delays only the reading thread, at an arbitrary instruction, for longer than a
// grace period. With an empty section in the loop, many delays hit the announcement of the epoch.
TEST_P(ReclamationTest, ReaderThreadMayBeDelayedAtAnyInstruction) {
  start_small_rack(2, {.renew_deadline = 30s, .tick_interval = 1ms, .incoherence_bound = 1});
  publish_first_value(get_node(0));
  get_node(0).start_function([](NodeContext& context) {
    while (!context.shared.is_stop_requested) churn_value(*context.session, 0, 256, 1 << 14);
  });
  get_node(1).run_function([](NodeContext& context) {
    std::signal(SIGUSR1, [](int) { std::this_thread::sleep_for(8ms); });
    std::atomic<bool> is_done = false;
    std::jthread reader([&] {
      while (!is_done) {
        for (int i = 0; i < 100; ++i) std::ignore = context.session->begin_read();
        ASSERT_EQ(get_outcome(get_value_id(*context.session, 0)), "ok");
      }
    });
    for (int i = 0; i < 200; ++i) {
      ::pthread_kill(reader.native_handle(), SIGUSR1);
      std::this_thread::sleep_for(10ms);
    }
    is_done = true;
  });
  shared_->is_stop_requested = true;
  get_node(0).wait_for_result();
}

TEST_P(ReclamationTest, RaceOfReplaceAndEraseFreesEachBlockOnce) {
  start_small_rack(3);
  for (std::uint32_t i = 0; i < 3; ++i) {
    get_node(i).start_function([](NodeContext& context) {
      rackpool::Random random;
      for (const auto end = Clock::now() + 1s; Clock::now() < end;) {
        std::ignore = random.draw_one_in(2) ? put_value(*context.session, 0, 1, 4000).has_value()
                                            : erase_value(*context.session, 0).has_value();
      }
      std::ignore = erase_value(*context.session, 0);
    });
  }
  for (std::uint32_t i = 0; i < 3; ++i) get_node(i).wait_for_result();
  // A block that was freed twice would now hold two values.
  for (std::uint32_t i = 0; i < 3; ++i) {
    get_node(i).run_function([](NodeContext& context) {
      const std::uint32_t count = fill_pool(*context.session, 1, 4000);
      for (std::uint32_t key = 1; key <= count; ++key) {
        ASSERT_EQ(get_or_throw(get_value_id(*context.session, key)), key + 1);
        get_or_throw(erase_value(*context.session, key));
      }
    });
    wait_for_empty_pool();
  }
}

TEST_P(ReclamationTest, FullPoolRefusesAllocationAndKeepsEveryValue) {
  constexpr std::uint32_t kNodeCount = 3;
  start_small_rack(kNodeCount + 1);
  for (std::uint32_t i = 0; i < kNodeCount; ++i) {
    get_node(i).start_function([i](NodeContext& context) {
      return fill_pool(*context.session, i, 3000 << i, kNodeCount);
    });
  }
  std::array<std::uint32_t, kNodeCount> counts{};
  std::uint64_t stored_bytes = 0;
  for (std::uint32_t i = 0; i < kNodeCount; ++i) {
    counts[i] = get_node(i).wait_for_result();
    stored_bytes += counts[i] * (3000 << i);
  }
  EXPECT_GT(stored_bytes, kSmallPoolBytes / 2);

  // Recovery, locks, lookups and erases all work on the full pool.
  get_node(0).kill_process();
  get_node(1).pause_process();
  wait_for_recovery(get_node(1));
  wait_for_recovery(get_node(0));
  expect_consistent(counts[0] + counts[1] + counts[2]);
  get_node(kNodeCount).run_function([counts](NodeContext& context) {
    EXPECT_EQ(get_outcome(context.session->acquire_lock({"tenant", "lock"})), "ok");
    for (std::uint32_t i = 0; i < kNodeCount; ++i) {
      for (std::uint32_t key = i; key < counts[i] * kNodeCount; key += kNodeCount) {
        ASSERT_EQ(get_or_throw(get_value_id(*context.session, key)), key + 1);
        get_or_throw(erase_value(*context.session, key));
      }
    }
  });
  wait_for_empty_pool();
}

TEST_P(ReclamationTest, AllocationAndLockDoNotWaitInsideSection) {
  start_small_rack(2);
  get_node(0).run_function([](NodeContext& context) {
    context.lock = get_or_throw(context.session->acquire_lock({"tenant", "lock"}));
  });
  get_node(1).run_function([](NodeContext& context) {
    const std::uint32_t count = fill_pool(*context.session, 0, kLargeValueBytes);
    {
      const ReadSection section = context.session->begin_read();
      // The only reclaimable block is one that this section protects.
      get_or_throw(erase_value(*context.session, 0));
      EXPECT_EQ(get_outcome(put_value(*context.session, count, 1, kLargeValueBytes)), "full");
      EXPECT_EQ(get_outcome(context.session->acquire_lock({"tenant", "lock"})), "timeout");
    }
    EXPECT_EQ(get_outcome(put_value(*context.session, count, 1, kLargeValueBytes)), "ok");
  });
  EXPECT_FALSE(is_falsely_fenced(get_node(1)));
}

TEST_P(ReclamationTest, FewLargeFreesAreReclaimedWithoutFurtherCalls) {
  start_rack(2, {.segment_bytes = 2 << 20});
  get_node(0).run_function([](NodeContext& context) {
    for (std::uint32_t key = 0; key < 3; ++key) {
      get_or_throw(put_value(*context.session, key, 1, kMaxValueBytes));
    }
  });
  get_node(1).run_function([](NodeContext& context) {
    for (std::uint32_t key = 0; key < 3; ++key) get_or_throw(erase_value(*context.session, key));
  });
  wait_for_empty_pool();
}

TEST_P(ReclamationTest, StuckThreadDoesNotBlockReclamationBeyondLease) {
  start_small_rack(2);
  publish_first_value(get_node(0));
  get_node(1).start_function([](NodeContext& context) {
    EXPECT_EQ(get_outcome(load_after_checkpoint(context, *context.session)), "fenced");
  });
  get_node(1).wait_for_checkpoint();
  wait_for_recovery(get_node(1));
  // The thread is still in its section, and its node has rejoined.
  get_node(0).run_function([](NodeContext& context) {
    for (std::uint64_t id = 1; id * kLargeValueBytes < 3 * kSmallPoolBytes; ++id) {
      get_or_throw(put_value(*context.session, 0, id, kLargeValueBytes));
    }
  });
  get_node(1).pass_checkpoint();
  get_node(1).wait_for_result();
}

RACKPOOL_TEST_ON_EVERY_TRANSPORT(ReclamationTest);

}  // namespace
}  // namespace rackpool::promises
