// P3: a node that misses its lease is fenced within 2 s, and its calls fail from then on.

#include "promises/rack_test.h"
#include "rackpool/page_cache.h"

namespace rackpool::promises {
namespace {

constexpr Key kLockName{"tenant", "lock"};

void expect_every_call_fails(NodeContext& context) {
  Session& session = *context.session;
  const torture::KeyName name(0);
  std::vector<std::byte> output(200, std::byte{1});
  EXPECT_EQ(get_outcome(session.get(name.get_key(), output)), "fenced");
  EXPECT_TRUE(torture::is_filled_with(output, std::byte{0}));
  EXPECT_EQ(get_outcome(get_value_id(session, 1)), "fenced");
  std::array lookups{Lookup{name.get_key(), output}};
  EXPECT_EQ(get_outcome(session.get_batch(lookups)), "fenced");
  EXPECT_EQ(get_outcome(put_value(session, 0, 3)), "fenced");
  EXPECT_EQ(get_outcome(session.publish(std::move(*context.draft))), "fenced");
  EXPECT_EQ(get_outcome(erase_value(session, 0)), "fenced");
  EXPECT_EQ(get_outcome(session.acquire_lock({"tenant", "other"})), "fenced");
  EXPECT_EQ(get_outcome(context.lock->check_held()), "fenced");
  EXPECT_EQ(get_outcome(context.lock->unlock()), "fenced");
  EXPECT_EQ(get_outcome(page_cache::read_page(session, {"tenant", "page"}, 0, output)), "fenced");
  EXPECT_EQ(get_outcome(page_cache::insert_page(session, {"tenant", "other"}, output)), "fenced");
}

class FencingTest : public RackTest {
 protected:
  // The node has the value in its cache, and holds a lock and a draft.
  static std::uint64_t prepare_victim(NodeProcess& node) {
    return node.run_function([](NodeContext& context) {
      Session& session = *context.session;
      get_or_throw(put_value(session, 0, 1));
      EXPECT_EQ(get_or_throw(get_value_id(session, 0)), 1);
      get_or_throw(page_cache::insert_page(session, {"tenant", "page"}, to_bytes("page")));
      context.draft = get_or_throw(session.allocate(torture::KeyName(0).get_key(), 100));
      context.lock = get_or_throw(session.acquire_lock(kLockName));
      return context.lock->get_fencing_token();
    });
  }

  void test_failure(Failure failure) {
    start_rack(3);
    const std::uint64_t old_token = prepare_victim(get_node(0));
    begin_failure(get_node(0), failure);
    wait_for_recovery(get_node(0));
    get_node(1).run_function([old_token](NodeContext& context) {
      context.lock = get_or_throw(context.session->acquire_lock(kLockName, 0s));
      EXPECT_GT(context.lock->get_fencing_token(), old_token);
      get_or_throw(put_value(*context.session, 0, 2));
    });

    end_failure(get_node(0), failure);
    get_node(0).run_function([](NodeContext& context) {
      expect_every_call_fails(context);
      // The node rejoins unaided, and its old session stays fenced.
      Session old_session = std::move(*context.session);
      context.reopen_session();
      EXPECT_NE(context.session->get_incarnation(), old_session.get_incarnation());
      EXPECT_EQ(get_or_throw(get_value_id(*context.session, 0)), 2);
      EXPECT_EQ(get_outcome(get_value_id(old_session, 0)), "fenced");
      // The late unlock did not affect the new holder.
      EXPECT_EQ(get_outcome(context.session->acquire_lock(kLockName, 0s)), "timeout");
    });
    get_node(1).run_function([](NodeContext& context) { get_or_throw(context.lock->unlock()); });
    EXPECT_FALSE(is_falsely_fenced(get_node(1)));
    EXPECT_FALSE(is_falsely_fenced(get_node(2)));
  }
};

TEST_P(FencingTest, PausedLockHolderIsFencedAndFailsEveryCall) { test_failure(Failure::pause); }

TEST_P(FencingTest, StalledLockHolderIsFencedAndFailsEveryCall) { test_failure(Failure::stall); }

TEST_P(FencingTest, CutLockHolderIsFencedAndFailsEveryCall) { test_failure(Failure::cut); }

TEST_P(FencingTest, SuccessorOfKilledNodeDoesNotInheritItsLock) {
  start_rack(2);
  const std::uint64_t old_token = prepare_victim(get_node(0));
  get_node(0).kill_process();
  NodeProcess& successor = join_node(0);
  EXPECT_NE(successor.get_incarnation(), get_node(0).get_incarnation());
  get_node(1).run_function([old_token](NodeContext& context) {
    context.lock = get_or_throw(context.session->acquire_lock(kLockName, 0s));
    EXPECT_GT(context.lock->get_fencing_token(), old_token);
  });
  successor.run_function([](NodeContext& context) {
    EXPECT_EQ(get_outcome(context.session->acquire_lock(kLockName, 0s)), "timeout");
  });
}

// The threads are stopped at arbitrary instructions, most of them inside a call.
TEST_P(FencingTest, CallThatWasPausedAfterItsLeaseCheckHasNoEffect) {
  constexpr std::uint32_t kThreadCount = 4;
  constexpr std::uint32_t kVictimCount = 3;
  start_rack(kVictimCount + 1);
  for (std::uint32_t victim = 0; victim < kVictimCount; ++victim) {
    get_node(victim).start_function([victim](NodeContext& context) {
      std::vector<std::jthread> threads;
      for (std::uint32_t key = victim * kThreadCount; threads.size() < kThreadCount; ++key) {
        Session session = get_or_throw(context.node->open_session());
        EXPECT_EQ(session.get_incarnation(), context.session->get_incarnation());
        threads.emplace_back([&context, key, session = std::move(session)]() mutable {
          while (session.check_attached()) {
            std::ignore = put_value(session, key, 1, 2000);
            EXPECT_NE(get_value_id(session, key).value_or(1), 2);
            std::ignore = erase_value(session, key);
            ++context.shared.counters[key];
          }
        });
      }
    });
    // A session that was opened after the pause would belong to the next incarnation.
    for (std::uint32_t key = victim * kThreadCount; key < (victim + 1) * kThreadCount; ++key) {
      wait_until("the threads", [&] { return shared_->counters[key] > 50; });
    }
    get_node(victim).pause_process();
  }
  for (std::uint32_t victim = 0; victim < kVictimCount; ++victim)
    wait_for_recovery(get_node(victim));
  NodeProcess& survivor = get_node(kVictimCount);
  const std::uint64_t filled_count = survivor.run_function([](NodeContext& context) {
    for (std::uint32_t key = 0; key < kThreadCount * kVictimCount; ++key) {
      get_or_throw(put_value(*context.session, key, 2));
    }
    // These values take over the blocks that the victims were writing.
    return fill_pool(*context.session, 100, kLargeValueBytes);
  });
  for (std::uint32_t victim = 0; victim < kVictimCount; ++victim) {
    get_node(victim).resume_process();
    get_node(victim).wait_for_result();
  }
  survivor.run_function([](NodeContext& context) {
    for (std::uint32_t key = 0; key < kThreadCount * kVictimCount; ++key) {
      EXPECT_EQ(get_or_throw(get_value_id(*context.session, key)), 2);
    }
  });
  expect_consistent((kThreadCount * kVictimCount) + filled_count);
}

TEST_P(FencingTest, TickingNodeThatStallsAndWakesFencesNoHealthyNode) {
  constexpr std::uint32_t kNodeCount = 4;
  start_rack(kNodeCount);
  std::array<bool, kNodeCount> was_paused{};
  for (const Duration pause : {1100ms, 2200ms}) {
    std::optional<NodeId> ticking_node;
    wait_until("a ticking node",
               [&] { return (ticking_node = get_status().ticking_node).has_value(); });
    const auto index = static_cast<std::size_t>(*ticking_node);
    was_paused.at(index) = true;
    get_node(index).pause_process();
    std::this_thread::sleep_for(pause);
    get_node(index).resume_process();
    std::this_thread::sleep_for(300ms);
  }
  for (std::size_t i = 0; i < kNodeCount; ++i)
    EXPECT_TRUE(was_paused[i] || !is_revoked(get_node(i)));
}

TEST_P(FencingTest, StallOfWholeMachineShorterThanLeaseFencesNoNode) {
  constexpr std::uint32_t kNodeCount = 4;
  start_rack(kNodeCount, {.renew_deadline = 1s, .lease_duration = 30s});
  for (std::uint32_t i = 0; i < kNodeCount; ++i) get_node(i).pause_process();
  std::this_thread::sleep_for(1500ms);
  for (std::uint32_t i = 0; i < kNodeCount; ++i) get_node(i).resume_process();
  std::this_thread::sleep_for(1200ms);
  for (std::uint32_t i = 0; i < kNodeCount; ++i) EXPECT_FALSE(is_falsely_fenced(get_node(i)));
}

TEST_P(FencingTest, StallOfWholeMachineLongerThanLeaseFencesNoNode) {
  constexpr std::uint32_t kNodeCount = 4;
  start_rack(kNodeCount, {.renew_deadline = 1s, .lease_duration = 2s});
  for (std::uint32_t i = 0; i < kNodeCount; ++i) get_node(i).pause_process();
  std::this_thread::sleep_for(2500ms);
  for (std::uint32_t i = 0; i < kNodeCount; ++i) get_node(i).resume_process();
  std::this_thread::sleep_for(1200ms);
  for (std::uint32_t i = 0; i < kNodeCount; ++i) EXPECT_FALSE(is_falsely_fenced(get_node(i)));
}

TEST_P(FencingTest, OnlyNodeFencesItself) {
  start_rack(1);
  prepare_victim(get_node(0));
  begin_failure(get_node(0), Failure::stall);
  std::this_thread::sleep_for(kLease);
  // The link is still stalled, so these calls return only if the node has detached itself.
  get_node(0).run_function([](NodeContext& context) { expect_every_call_fails(context); });
}

TEST_P(FencingTest, OnlyNodeFencesItselfAfterPauseLongerThanLease) {
  start_rack(1);
  prepare_victim(get_node(0));
  get_node(0).pause_process();
  std::this_thread::sleep_for(kLease + 200ms);
  get_node(0).resume_process();
  wait_for_recovery(get_node(0));
  get_node(0).run_function([](NodeContext& context) { expect_every_call_fails(context); });
}

TEST_P(FencingTest, AllNodesRejoinAfterEveryLinkFails) {
  constexpr std::uint32_t kNodeCount = 4;
  start_rack(kNodeCount);
  for (const Failure failure : {Failure::cut, Failure::stall}) {
    const std::uint64_t id = failure == Failure::cut ? 1 : 2;
    for (std::uint32_t i = 0; i < kNodeCount; ++i) {
      get_node(i).run_function(
          [=](NodeContext& context) { get_or_throw(put_value(*context.session, i, id)); });
    }
    for (std::uint32_t i = 0; i < kNodeCount; ++i) begin_failure(get_node(i), failure);
    std::this_thread::sleep_for(kLease + 500ms);
    for (std::uint32_t i = 0; i < kNodeCount; ++i) end_failure(get_node(i), failure);
    for (std::uint32_t i = 0; i < kNodeCount; ++i) {
      get_node(i).run_function([id](NodeContext& context) {
        EXPECT_EQ(get_outcome(context.session->check_attached()), "fenced");
        context.reopen_session();
        for (std::uint32_t key = 0; key < kNodeCount; ++key) {
          EXPECT_EQ(get_or_throw(get_value_id(*context.session, key)), id);
        }
      });
    }
  }
  expect_consistent(kNodeCount);
}

RACKPOOL_TEST_ON_EVERY_TRANSPORT(FencingTest);

}  // namespace
}  // namespace rackpool::promises
