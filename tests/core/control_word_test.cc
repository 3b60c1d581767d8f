// Stray stores into the epochs, the leases, the token counters and the lock words.
#include <fcntl.h>
#include <sys/mman.h>

#include "core/fabric/pool_file/pool_file.h"
#include "core/membership/memory_loss.h"
#include "core/node/access.h"
#include "core/node/session_state.h"
#include "core/rack_fixture.h"
#include "core/recovery/rollback.h"

namespace rackpool::test {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr Key kKey{"tenant", "key"};

class ControlWordTest : public RackFixture {
 protected:
  void SetUp() override {
    create_rack({.renew_deadline = 30s, .tick_interval = 1ms});
    const PoolFile file = get_or_throw(PoolFile::open(directory_ / "pool"));
    layout_ = get_or_throw(Layout::parse(file.get_geometry()));
    words_ = static_cast<std::uint64_t*>(mmap(
        nullptr, to_integer(layout_.data_begin), PROT_READ | PROT_WRITE, MAP_SHARED,
        file.get_descriptor(), static_cast<off_t>(PoolFileLayout(layout_.geometry).address_space)));
    ASSERT_NE(words_, MAP_FAILED);
    for (const std::uint32_t id : {0, 1}) {
      nodes_.push_back(join_node(id));
      sessions_.push_back(get_or_throw(nodes_.back().open_session()));
    }
    wait_for_ticks(20);
  }
  void TearDown() override { munmap(words_, to_integer(layout_.data_begin)); }

  std::atomic_ref<std::uint64_t> get_word(PoolOffset offset) {
    return std::atomic_ref(words_[to_integer(offset) / kWordBytes]);
  }
  void store_replica(const ReplicatedCounter& counter, std::size_t replica, std::uint64_t value) {
    get_word(counter.get_offset(replica)) = ReplicatedCounter::encode(replica, value);
  }
  Member& get_member(std::size_t id) {
    return detail::Access::get_state(sessions_[id]).get_member();
  }
  std::uint64_t get_epoch(std::size_t id = 0) {
    return to_integer(get_member(id).membership.get_sections().get_node_epoch());
  }
  void wait_for_ticks(std::uint64_t count) {
    const std::uint64_t end = std::max(get_epoch(0), get_epoch(1)) + count;
    ASSERT_TRUE(wait_until([&] { return std::min(get_epoch(0), get_epoch(1)) >= end; }));
  }
  // Garbage, and values near the true one.
  static std::array<std::uint64_t, 8> list_stray_values(std::uint64_t value) {
    return {0, value - 2, value - 1, value + 1, value + 2, value + 1000, 1ULL << 40, kAllOnes};
  }
  PoolOffset find_lock_word() {
    PoolOffset offset = layout_.locks.offset;
    while (get_word(offset) == 0) offset = offset + kWordBytes;
    return offset;
  }
  std::vector<std::string> list_problems() {
    return get_or_throw(open_inspector().check()).problems;
  }
  void expect_reported(const char* subject) {
    EXPECT_THAT(list_problems(), Contains(HasSubstr(subject)));
    EXPECT_GT(nodes_[0].get_counters().damage_count + nodes_[1].get_counters().damage_count, 0);
    for (const Node& node : nodes_) EXPECT_EQ(node.get_counters().fence_count, 0);
  }

  // Calls `inject` while node 1 has a section open. No grace period may end before that does.
  void expect_section_protected(const std::function<void()>& inject) {
    Membership& membership = get_member(0).membership;
    Epoch epoch{};
    {
      const ReadSection section = sessions_[1].begin_read();
      epoch = membership.load_epoch();
      wait_for_ticks(20);
      inject();
      EXPECT_FALSE(membership.has_grace_period_ended(epoch));
    }
    EXPECT_TRUE(wait_until([&] { return membership.has_grace_period_ended(epoch); }));
  }

  Layout layout_{};
  std::uint64_t* words_ = nullptr;
  std::vector<Node> nodes_;
  std::vector<Session> sessions_;
};

class ReplicaTest : public ControlWordTest, public testing::WithParamInterface<std::size_t> {};
INSTANTIATE_TEST_SUITE_P(EachReplica, ReplicaTest, testing::Range<std::size_t>(0, kReplicaCount));

TEST_P(ReplicaTest, StraySafeEpochEndsNoGracePeriod) {
  expect_section_protected([&] {
    for (const std::uint64_t value : list_stray_values(get_epoch())) {
      store_replica({layout_, layout_.safe_epoch}, GetParam(), value);
      wait_for_ticks(5);
    }
  });
  expect_reported("safe_epoch");
}

TEST_P(ReplicaTest, StrayEpochMovesTimeInNeitherDirection) {
  for (std::size_t index = 0; index < list_stray_values(0).size(); ++index) {
    const std::uint64_t epoch = get_epoch(1);
    const TimePoint start = std::chrono::steady_clock::now();
    const std::uint64_t pool_epoch = get_word(layout_.epoch);
    store_replica({layout_, layout_.epoch}, GetParam(), list_stray_values(epoch)[index]);
    EXPECT_GE(to_integer(get_member(0).membership.load_epoch()), epoch);
    wait_for_ticks(5);
    const std::uint64_t final_epoch = get_epoch();
    EXPECT_LE(final_epoch, pool_epoch + 4 + (std::chrono::steady_clock::now() - start) / 500us);
  }
  expect_reported("damaged epoch");
}

TEST_P(ReplicaTest, StrayTokenCounterRepeatsNoToken) {
  const auto take_token = [&](std::size_t id) {
    return get_or_throw(sessions_[id].acquire_lock(kKey)).get_fencing_token();
  };
  const ReplicatedCounter counter =
      make_token_counter(layout_, get_member(0).locks.hash_name(kKey));
  for (std::size_t index = 0; index < list_stray_values(0).size(); ++index) {
    const std::uint64_t token = take_token(0);
    store_replica(counter, GetParam(), list_stray_values(token)[index]);
    EXPECT_EQ(take_token(1), token + 1);
  }
  expect_reported("token counter");
}

TEST_P(ReplicaTest, CheckFindsDamageThatNoNodeHasRepaired) {
  for (Node& node : nodes_) node.leave();
  for (const PoolOffset offset : {layout_.epoch, layout_.safe_epoch, layout_.lock_tokens}) {
    const auto word = get_word(ReplicatedCounter(layout_, offset).get_offset(GetParam()));
    const std::uint64_t original = word.exchange(1ULL << 40);
    EXPECT_THAT(list_problems(), Contains(HasSubstr("replica")));
    word = original;
    expect_consistent();
  }
}

TEST_F(ControlWordTest, TokenCounterWithoutAMajorityIsRefused) {
  const ReplicatedCounter counter =
      make_token_counter(layout_, get_member(0).locks.hash_name(kKey));
  for (std::size_t replica = 0; replica < kReplicaCount; ++replica)
    get_word(counter.get_offset(replica)) = 7;
  EXPECT_TRUE(has_error(sessions_[0].acquire_lock(kKey), ErrorCode::corrupt));
  expect_reported("token counter");
}

TEST_P(ReplicaTest, TwoLostReplicasDoNotResetTokenCounter) {
  const ReplicatedCounter counter =
      make_token_counter(layout_, get_member(0).locks.hash_name(kKey));
  for (std::size_t replica = 0; replica < kReplicaCount; ++replica) {
    if (replica != GetParam()) store_replica(counter, replica, 0);
  }
  EXPECT_TRUE(has_error(sessions_[0].acquire_lock(kKey), ErrorCode::corrupt));
  expect_reported("token counter");
}

TEST_F(ControlWordTest, PoolThatLostEveryEpochReplicaWhileUnusedIsRefused) {
  for (Node& node : nodes_) node.leave();
  for (std::size_t replica = 0; replica < kReplicaCount; ++replica)
    store_replica({layout_, layout_.epoch}, replica, 0);
  EXPECT_TRUE(has_error(Node::join({.location = {directory_}}), ErrorCode::corrupt));
}

// No open of a DAX device verifies its port canary, so only this check protects it.
TEST_F(ControlWordTest, LostPortWordsAreDetectedWithoutRecordsOrLineage) {
  for (Node& node : nodes_) node.leave();
  const WordExecutor execute = [&](std::span<WordOperation> loads) {
    for (WordOperation& load : loads) load.result = get_word(load.offset);
  };
  const auto zero_range = [&](PoolOffset begin, PoolOffset end) {
    for (; begin < end; begin = begin + kWordBytes) get_word(begin) = 0;
  };
  EXPECT_FALSE(is_port_word_lost(execute, layout_, NodeId{0}));
  zero_range(PoolOffset{0}, layout_.epoch);
  zero_range(layout_.recovery_words, layout_.transactions);
  EXPECT_TRUE(is_port_word_lost(execute, layout_, NodeId{0}));
  zero_range(layout_.epoch, layout_.lock_grants);
  EXPECT_TRUE(is_port_word_lost(execute, layout_, NodeId{0}));
}

TEST_F(ControlWordTest, LossOfEveryReplicaDoesNotResetTokenCounter) {
  const ReplicatedCounter counter =
      make_token_counter(layout_, get_member(0).locks.hash_name(kKey));
  for (std::size_t replica = 0; replica < kReplicaCount; ++replica)
    store_replica(counter, replica, 0);
  EXPECT_TRUE(has_error(sessions_[0].acquire_lock(kKey), ErrorCode::corrupt));
}

TEST_F(ControlWordTest, RecoveryKeepsAttachCountOfLostPortWord) {
  nodes_[1].leave();
  for (int index = 0; index < 2; ++index) join_node(1).leave();
  get_word(Geometry::get_port_offset(NodeId{1})) = 0;
  Port& port = get_member(0).port;
  std::ignore = RecoveryState(port, layout_)
                    .record_progress(PendingRecoveryWork::unknown, PendingRecoveryWork::none);
  EXPECT_EQ(load_minimum_attach_count(make_executor(port), layout_, NodeId{1}), 3);
}

TEST_F(ControlWordTest, RecoveryWordShowsAttachCountOfLostRecord) {
  for (Node& node : nodes_) node.leave();
  for (int index = 0; index < 2; ++index) join_node(1).leave();
  const WordExecutor execute = [&](std::span<WordOperation> loads) {
    for (WordOperation& load : loads) load.result = get_word(load.offset);
  };
  get_word(layout_.geometry.get_record_offset(NodeId{1}) + offsetof(NodeRecord, lease_replica)) = 0;
  EXPECT_EQ(load_minimum_attach_count(execute, layout_, NodeId{1}), 3);
  get_word(layout_.recovery_words + kWordBytes) = kAllOnes;
  EXPECT_EQ(load_minimum_attach_count(execute, layout_, NodeId{1}), 0);
}

TEST_F(ControlWordTest, ForgedLeaseEndsNoGracePeriod) {
  for (const std::size_t position :
       {offsetof(NodeRecord, lease), offsetof(NodeRecord, lease_replica)}) {
    expect_section_protected([&] {
      // The node overwrites the word on each tick.
      for (const std::uint64_t end = get_epoch() + 50; get_epoch() < end;) {
        get_word(layout_.geometry.get_record_offset(NodeId{1}) + position) =
            encode_lease(NodeId{1}, Epoch{get_epoch()});
      }
    });
  }
}

TEST_F(ControlWordTest, StrayLockWordOrGrantGivesNoLockTwice) {
  for (const PoolOffset table : {layout_.locks.offset, layout_.lock_grants}) {
    for (std::size_t index = 0; index < 7; ++index) {
      Lock lock = get_or_throw(sessions_[0].acquire_lock(kKey, 0s));
      const PoolOffset slot = find_lock_word();
      const auto word = get_word(table + (slot - layout_.locks.offset));
      // Free, garbage, tentative, of another name, and of an earlier and a later incarnation.
      word = std::array<std::uint64_t, 7>{0,
                                          1ULL << 40,
                                          kAllOnes,
                                          word | Slot::kTentativeBit,
                                          word ^ 1ULL << 63,
                                          word - kMaxNodeCount,
                                          word + kMaxNodeCount}[index];
      for (Session& session : sessions_) {
        EXPECT_TRUE(has_error(session.acquire_lock(kKey, 0s), ErrorCode::timeout)) << index;
      }
      EXPECT_THAT(lock.check_held(), IsOk());
      EXPECT_THAT(lock.unlock(), IsOk());
      EXPECT_TRUE(sessions_[1].acquire_lock(kKey, 0s)) << index;
      word = 0;
    }
  }
  expect_reported("lock word");
}

TEST_F(ControlWordTest, CheckFindsAnErasedLockWord) {
  const Lock lock = get_or_throw(sessions_[0].acquire_lock(kKey));
  expect_consistent();
  get_word(find_lock_word()) = 0;
  EXPECT_THAT(list_problems(), Contains(HasSubstr("lock word")));
}

TEST_F(ControlWordTest, PoolWhoseEpochWentBackRefusesEveryNode) {
  const ReplicatedCounter counter(layout_, layout_.epoch);
  ASSERT_TRUE(wait_until([&] {
    if (!sessions_[0].check_attached() && !sessions_[1].check_attached()) return true;
    for (std::size_t replica = 0; replica < kReplicaCount; ++replica)
      store_replica(counter, replica, 5);
    return false;
  }));
  for (Node& node : nodes_) EXPECT_TRUE(has_error(node.open_session(), ErrorCode::corrupt));
  EXPECT_TRUE(has_error(Node::join({.location = {directory_}}), ErrorCode::corrupt));
  EXPECT_THAT(list_problems(), Contains(HasSubstr("is stale")));
}

}  // namespace
}  // namespace rackpool::test
