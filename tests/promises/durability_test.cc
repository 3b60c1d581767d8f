// P1: a write is saved once publish returns. P4: a crash loses only unpublished writes.

#include "promises/rack_test.h"

namespace rackpool::promises {
namespace {

class DurabilityTest : public RackTest {
 protected:
  // Publishes ids 1, 2, ... on the key `counter` until fenced, and counts each saved one.
  static void start_writer(NodeProcess& node, std::uint32_t counter, std::size_t size) {
    node.start_function([=](NodeContext& context) {
      for (std::uint64_t id = 1;; ++id) {
        const Result<Version> version = put_value(*context.session, counter, id, size);
        if (version) context.shared.counters[counter] = id;
        if (!version && !has_error(version, ErrorCode::full)) return;
        if (!version) --id;
      }
    });
  }

  // The key holds the last saved value, or the one that was being published.
  static void expect_last_saved_value(NodeProcess& reader, std::uint32_t counter) {
    reader.run_function([=](NodeContext& context) {
      const std::uint64_t saved_id = context.shared.counters[counter];
      const std::uint64_t id = get_or_throw(get_value_id(*context.session, counter));
      EXPECT_GE(id, saved_id);
      EXPECT_LE(id, saved_id + 1);
    });
  }
};

TEST_P(DurabilityTest, EveryNodeSeesEachPublishAtEverySize) {
  start_rack(3, {.segment_bytes = 2 << 20});
  char letter = 'a';
  for (const std::size_t size : {0UL, 1UL, 63UL, 64UL, 65UL, 4096UL, 4097UL, kMaxValueBytes}) {
    for (std::size_t writer = 0; writer < 3; ++writer, ++letter) {
      get_node(writer).run_function([=](NodeContext& context) {
        get_or_throw(context.session->put({"tenant", "key"}, to_bytes(std::string(size, letter))));
      });
      for (std::size_t reader = 0; reader < 3; ++reader) {
        get_node(reader).run_function([=](NodeContext& context) {
          EXPECT_TRUE(get_or_throw(context.session->get_string({"tenant", "key"})) ==
                      std::string(size, letter));
        });
      }
    }
  }
}

TEST_P(DurabilityTest, ReaderNeverSeesOldOrTornValueWhileBlocksAreReused) {
  start_rack(2, {.pool_bytes = 8 << 20, .segment_bytes = 256 << 10});
  start_writer(get_node(0), 0, 5000);
  wait_until("the first value", [&] { return shared_->counters[0] > 0; });
  get_node(1).run_function([](NodeContext& context) {
    // The writer goes through the whole pool three times.
    for (std::uint64_t saved_id = 0; saved_id < 5000;) {
      saved_id = context.shared.counters[0];
      ASSERT_GE(get_or_throw(get_value_id(*context.session, 0)), saved_id);
    }
  });
}

TEST_P(DurabilityTest, WriterThatFailsInsidePublishLeavesWholeValue) {
  constexpr std::array kFailures{Failure::kill, Failure::pause, Failure::stall, Failure::cut};
  start_rack(5);
  for (std::uint32_t i = 0; i < kFailures.size(); ++i) {
    start_writer(get_node(i), i, kLargeValueBytes);
    wait_until("some values", [&] { return shared_->counters[i] > 10; });
    begin_failure(get_node(i), kFailures[i]);
    wait_for_recovery(get_node(i));
    expect_last_saved_value(get_node(4), i);
  }
  expect_consistent(kFailures.size());
}

TEST_P(DurabilityTest, CrashLosesDraftAndFreesLockAndSpace) {
  for (const Failure failure : {Failure::kill, Failure::pause}) {
    if (!inspector_) start_rack(3);
    NodeProcess& victim = get_node(failure == Failure::kill ? 0 : 1);
    victim.run_function([](NodeContext& context) {
      get_or_throw(put_value(*context.session, 0, 1));
      context.lock = get_or_throw(context.session->acquire_lock({"tenant", "lock"}));
      context.draft =
          get_or_throw(context.session->allocate(torture::KeyName(0).get_key(), 50'000));
      get_or_throw(context.draft->store(0, to_bytes(std::string(50'000, 'x'))));
    });
    begin_failure(victim, failure);
    wait_for_recovery(victim);
    get_node(2).run_function([](NodeContext& context) {
      EXPECT_EQ(get_outcome(context.session->acquire_lock({"tenant", "lock"}, 0s)), "ok");
      EXPECT_EQ(get_or_throw(get_value_id(*context.session, 0)), 1);
      get_or_throw(erase_value(*context.session, 0));
    });
    end_quarantine(victim);
    wait_for_empty_pool();
  }
}

TEST_P(DurabilityTest, SavedValuesSurviveDeathOfEveryNode) {
  constexpr std::uint32_t kNodeCount = 4;
  constexpr std::uint32_t kKeyEnd = 2000;
  start_rack(kNodeCount);
  for (std::uint32_t i = 0; i < kNodeCount; ++i) {
    get_node(i).run_function([i](NodeContext& context) {
      for (std::uint32_t key = kNodeCount + i; key < kKeyEnd; key += kNodeCount) {
        get_or_throw(put_value(*context.session, key, key, 32 + key));
      }
    });
    start_writer(get_node(i), i, 1000);
    wait_until("some values", [&] { return shared_->counters[i] > 10; });
  }
  for (std::uint32_t i = 0; i < kNodeCount; ++i) get_node(i).kill_process();

  // A node that has an id of its own must fence and recover all the others. It dies too.
  join_node(kNodeCount);
  wait_until("the first revocation", [&] { return is_revoked(get_node(0)); });
  get_node(kNodeCount).kill_process();
  NodeProcess& survivor = join_node(0);
  wait_for_recovery(get_node(kNodeCount));
  for (std::uint32_t i = 0; i < kNodeCount; ++i) expect_last_saved_value(survivor, i);
  survivor.run_function([](NodeContext& context) {
    // New values must not land on the old ones.
    churn_value(*context.session, 0, kLargeValueBytes, 2 * kPoolBytes);
    for (std::uint32_t key = kNodeCount; key < kKeyEnd; ++key) {
      ASSERT_EQ(get_or_throw(get_value_id(*context.session, key)), key);
    }
    for (std::uint32_t key = 0; key < kKeyEnd; ++key)
      get_or_throw(erase_value(*context.session, key));
  });
  wait_for_empty_pool();
}

TEST_P(DurabilityTest, NodeThatDiesDuringRecoveryIsRecoveredItself) {
  start_rack(1, {.node_count = 8});
  get_node(0).run_function([](NodeContext& context) {
    for (std::uint32_t key = 0; key < 200; ++key) {
      get_or_throw(put_value(*context.session, key, key + 1, kLargeValueBytes));
    }
  });
  get_node(0).kill_process();
  // Each round trip of a recovering node is slow, so the kills land at different steps.
  for (std::uint32_t id = 1; id <= 4; ++id) {
    NodeProcess& node = join_node(id);
    get_or_throw(inspector_->inject_fault(node.get_id(), LinkFault::delay, 5ms));
    wait_until("the predecessor's revocation", [&] { return is_revoked(get_node(id - 1)); });
    std::this_thread::sleep_for((id - 1) * 15ms);
    node.kill_process();
  }
  NodeProcess& survivor = join_node(5);
  wait_for_recovery(get_node(4));
  survivor.run_function([](NodeContext& context) {
    churn_value(*context.session, 200, kLargeValueBytes, kPoolBytes);
    for (std::uint32_t key = 0; key < 200; ++key) {
      ASSERT_EQ(get_or_throw(get_value_id(*context.session, key)), key + 1);
    }
    for (std::uint32_t key = 0; key <= 200; ++key) get_or_throw(erase_value(*context.session, key));
  });
  wait_for_empty_pool();
}

RACKPOOL_TEST_ON_EVERY_TRANSPORT(DurabilityTest);

}  // namespace
}  // namespace rackpool::promises
