// Revocation on the mapped file, with real processes.
#include <sched.h>

#include <csignal>
#include <latch>
#include <list>
#include <thread>

#include "core/fabric/pool_file/pool_mapping.h"
#include "core/fabric/sanitizers.h"
#include "fabric/child_process.h"
#include "fabric/contract_suite.h"
#include "fabric/temporary_pool.h"
#include "fabric/writer_processes.h"

namespace rackpool {
namespace {

using namespace std::chrono_literals;

Geometry make_large_rack_geometry() {
  Geometry geometry = make_test_geometry();
  geometry.port_count = 256;
  return geometry;
}

class RevocationTest : public testing::TestWithParam<WriteMode> {
 protected:
  static constexpr int kThreadCount = 3;
  static constexpr std::size_t kTablePageBytes = 4096;

  // Adds to one control word per thread, and writes lines, until the port is detached.
  int store_until_detached() const {
    // Threads that inherit a blocked signal must be revocable too.
    sigset_t signals;
    sigfillset(&signals);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    TestPort port(*pool_.open_pool(GetParam()).value(), runtime_, 1);
    const PoolOffset segment = port.claim_segment(0);
    // These fill the table, and leave the revocation's signal to the storing threads.
    std::latch registered(static_cast<std::ptrdiff_t>(idle_thread_count_));
    std::latch finished(1);
    std::list<std::jthread> idle_threads;
    while (idle_threads.size() < idle_thread_count_) {
      idle_threads.emplace_back([&] {
        port.register_thread();
        pthread_sigmask(SIG_BLOCK, &signals, nullptr);
        registered.count_down();
        finished.wait();
      });
    }
    registered.wait();
    std::list<std::jthread> threads;
    for (int index = 0; index < kThreadCount; ++index) {
      threads.emplace_back([&, index] {
        port.register_thread();
        // With single operations, a writer process would nearly always be stopped between two.
        std::vector<WordOperation> batch(
            GetParam() == WriteMode::direct ? 0 : 256,
            {WordOperation::Kind::fetch_add, control_ + index * kLineBytes, 1});
        for (std::array<std::uint64_t, 8> line{}; line[0] != kAllOnes;) {
          if (!batch.empty()) port.execute(batch);
          line[0] = port.fetch_add(control_ + index * kLineBytes, 1);
          if (index == 0) port.write_through(segment, std::as_bytes(std::span(line)));
        }
      });
    }
    threads.clear();
    finished.count_down();
    return port.is_attached() ? 1 : 0;
  }

  std::vector<std::uint64_t> load_written_words() {
    std::vector<std::uint64_t> words;
    words.reserve(kThreadCount + 1);
    for (int index = 0; index < kThreadCount; ++index) {
      words.push_back(revoker_.load_word(control_ + index * kLineBytes));
    }
    words.push_back(revoker_.load_word(geometry_.get_segment_offset(SegmentId{0})));
    return words;
  }

  // Returns in how many trials a store landed after `revoke` had returned.
  int count_late_stores(int trial_count, bool should_stop,
                        const std::function<void(Incarnation)>& revoke) {
    int late_count = 0;
    for (int trial = 0; trial < trial_count; ++trial) {
      const auto initial = load_written_words();
      ChildProcess victim([&] { return store_until_detached(); });
      for (int index = 0; index < kThreadCount; ++index) {
        while (load_written_words()[index] < initial[index] + 100)
          std::this_thread::sleep_for(50us);
      }
      const pid_t writer_id = read_writer_process_id(pool_.get_path(), 1);
      if (should_stop) pause_all_threads(writer_id);
      const Incarnation incarnation = revoker_.load_port_word(1).incarnation;
      revoke(incarnation);
      const auto at_revocation = load_written_words();
      if (should_stop) kill(writer_id, SIGCONT);
      EXPECT_EQ(victim.wait_for_exit(), 0) << "the node must resume and find itself detached";
      late_count += load_written_words() != at_revocation;
      EXPECT_TRUE(revoker_.change_permission(0, {incarnation, true}, {}));
    }
    return late_count;
  }

  // Acts on the table of node 1.
  void zero_thread_table_page(std::size_t page_index) const {
    const auto mapping = PoolMapping::create(PoolFile::open(pool_.get_path()).value()).value();
    auto* const table = reinterpret_cast<std::byte*>(&mapping->get_thread_table(NodeId{1}));
    std::fill_n(table + page_index * kTablePageBytes, kTablePageBytes, std::byte{0});
  }

  std::size_t idle_thread_count_ = 0;
  const Geometry geometry_ = make_large_rack_geometry();
  const PoolOffset control_ = geometry_.get_control_offset();
  const TemporaryPool pool_{geometry_};
  Runtime& runtime_ = get_system_runtime();
  const std::shared_ptr<Fabric> fabric_ = pool_.open_pool(GetParam()).value();
  TestPort revoker_{*fabric_, runtime_, 0};
};

INSTANTIATE_TEST_SUITE_P(Modes, RevocationTest,
                         testing::Values(WriteMode::direct, WriteMode::writer_process));

TEST_P(RevocationTest, StoppedNodeStoresNothingLate) {
  EXPECT_EQ(count_late_stores(300, true, [&](Incarnation victim) { revoker_.revoke_one(victim); }),
            0);
}

TEST_P(RevocationTest, RunningNodeStoresNothingLate) {
  EXPECT_EQ(count_late_stores(300, false, [&](Incarnation victim) { revoker_.revoke_one(victim); }),
            0);
}

TEST_P(RevocationTest, ThreadBeyondAFullThreadTableIsStopped) {
#ifdef RACKPOOL_THREAD_SANITIZER
  GTEST_SKIP() << "4,095 sanitized threads need too much memory";
#endif
  if (GetParam() != WriteMode::direct) GTEST_SKIP() << "the node's threads do not register";
  idle_thread_count_ = ThreadTable::kSlotCount;
  EXPECT_EQ(count_late_stores(3, true, [&](Incarnation victim) { revoker_.revoke_one(victim); }),
            0);
}

TEST_P(RevocationTest, LostThreadTableDelaysTheRevocationUntilTheNodeHasEnded) {
  ChildProcess victim([&] { return store_until_detached(); });
  for (int index = 0; index < kThreadCount; ++index) {
    while (load_written_words()[index] == 0) std::this_thread::sleep_for(50us);
  }
  const pid_t writer_id = read_writer_process_id(pool_.get_path(), 1);
  pause_all_threads(writer_id);
  const Incarnation incarnation = revoker_.load_port_word(1).incarnation;
  zero_thread_table_page(0);
  TestPort(*fabric_, runtime_, 2).revoke_one(incarnation);
  EXPECT_FALSE(revoker_.load_port_word(1).has_revoked(incarnation));
  kill(writer_id, SIGCONT);
  EXPECT_EQ(victim.wait_for_exit(), 0);
  // The kernel may release the lock after the exit.
  const PoolFile file = PoolFile::open(pool_.get_path()).value();
  while (file.is_incarnation_locked(incarnation)) std::this_thread::sleep_for(1ms);
  revoker_.revoke_one(incarnation);
  EXPECT_TRUE(revoker_.load_port_word(1).has_revoked(incarnation));
}

TEST_P(RevocationTest, ThreadInALostPageOfTheThreadTableIsStopped) {
#ifdef RACKPOOL_THREAD_SANITIZER
  GTEST_SKIP() << "512 sanitized threads need too much memory";
#endif
  if (GetParam() != WriteMode::direct) GTEST_SKIP() << "the node's threads do not register";
  idle_thread_count_ = kTablePageBytes / kWordBytes;
  const auto revoke_after_loss = [&](Incarnation victim) {
    zero_thread_table_page(1);
    revoker_.revoke_one(victim);
  };
  EXPECT_EQ(count_late_stores(20, true, revoke_after_loss), 0);
}

// Shows that the trials can detect a late store.
TEST_P(RevocationTest, FlagAloneLetsAStoppedNodeStoreLate) {
  const auto mapping = PoolMapping::create(PoolFile::open(pool_.get_path()).value()).value();
  const auto set_flag_only = [&](Incarnation victim) {
    mapping->get_device().begin_revocation(victim);
    mapping->get_device().finish_revocation(victim);
  };
  int late_count = 0;
  for (int round = 0; round < 100 && late_count == 0; ++round) {
    late_count += count_late_stores(20, true, set_flag_only);
  }
  EXPECT_GT(late_count, 0);
}

TEST_P(RevocationTest, AnotherNodeFinishesAnAbandonedRevocation) {
  TestPort victim(*fabric_, runtime_, 1);
  const auto mapping = PoolMapping::create(PoolFile::open(pool_.get_path()).value()).value();
  mapping->get_device().begin_revocation(victim.get_incarnation());
  EXPECT_FALSE(revoker_.load_port_word(1).has_revoked(victim.get_incarnation()));
  revoker_.revoke_one(victim.get_incarnation());
  EXPECT_TRUE(revoker_.load_port_word(1).has_revoked(victim.get_incarnation()));
}

TEST_P(RevocationTest, StoppedNodeKeepsItsPortAndDeadNodeLosesIt) {
  {
    const ChildProcess holder([&] {
      const TestPort port(*pool_.open_pool(GetParam()).value(), runtime_, 1);
      // The kernel releases the address space of a multi-threaded process later.
      const std::jthread thread(pause);
      while (true) pause();
      return 0;
    });
    while (revoker_.load_port_word(1).state != PortState::attached)
      std::this_thread::sleep_for(1ms);
    holder.pause_process();
    EXPECT_TRUE(has_error(fabric_->attach({.node_id = NodeId{1}}), ErrorCode::conflict));
  }
  EXPECT_TRUE(fabric_->attach({.node_id = NodeId{1}}));
}

TEST_P(RevocationTest, RevokesManyNodesOfOneProcessInOneBatch) {
  std::list<TestPort> victims;
  std::vector<Incarnation> incarnations;
  for (std::uint32_t node_id = 1; node_id <= 250; ++node_id) {
    incarnations.push_back(victims.emplace_back(*fabric_, runtime_, node_id).get_incarnation());
  }
  revoker_.revoke(incarnations);
  for (TestPort& victim : victims) {
    EXPECT_EQ(victim.fetch_add(control_, 1), kAllOnes);
    EXPECT_EQ(revoker_.load_port_word(to_integer(get_node_id(victim.get_incarnation()))).state,
              PortState::revoked);
  }
  EXPECT_EQ(revoker_.load_word(control_), 0U);
}

TEST_P(RevocationTest, ExitedThreadsDoNotFillTheThreadTable) {
  for (std::size_t index = 0; index < ThreadTable::kSlotCount + 100; ++index) {
    std::jthread([&] { revoker_.register_thread(); }).join();
  }
  EXPECT_TRUE(revoker_.is_attached());
}

TEST_P(RevocationTest, RefusesANodeInAnotherPidNamespace) {
  constexpr int kNoPermission = 77;
  ChildProcess outer([&] {
    if (unshare(CLONE_NEWPID) != 0) return kNoPermission;
    return ChildProcess([&] {
             const auto link = pool_.open_pool(GetParam()).value()->attach({.node_id = NodeId{1}});
             return has_error(link, ErrorCode::access_denied) ? 0 : 1;
           })
        .wait_for_exit();
  });
  const int exit_code = outer.wait_for_exit();
  if (exit_code == kNoPermission) GTEST_SKIP() << "creating a pid namespace needs CAP_SYS_ADMIN";
  EXPECT_EQ(exit_code, 0);
}

}  // namespace
}  // namespace rackpool
