// Revocation on the mapped file, with real processes.
#include <sched.h>

#include <csignal>
#include <list>
#include <thread>

#include "fabric/child_process.h"
#include "fabric/contract_suite.h"
#include "fabric/temporary_pool.h"

namespace rackpool {
namespace {

using namespace std::chrono_literals;

Geometry make_large_rack_geometry() {
  Geometry geometry = make_test_geometry();
  geometry.port_count = 256;
  return geometry;
}

class RevocationTest : public testing::Test {
 protected:
  static constexpr int kThreadCount = 3;

  // Adds to one control word per thread, and writes lines, until the port is detached.
  int store_until_detached() const {
    TestPort port(*pool_.open_pool().value(), runtime_, 1);
    const PoolOffset segment = port.claim_segment(0);
    std::list<std::jthread> threads;
    for (int index = 0; index < kThreadCount; ++index) {
      threads.emplace_back([&, index] {
        port.register_thread();
        std::vector<WordOperation> batch(
            256, {WordOperation::Kind::fetch_add, control_ + index * kLineBytes, 1});
        for (std::array<std::uint64_t, 8> line{}; line[0] != kAllOnes;) {
          port.execute(batch);
          line[0] = port.fetch_add(control_ + index * kLineBytes, 1);
          if (index == 0) port.write_through(segment, std::as_bytes(std::span(line)));
        }
      });
    }
    threads.clear();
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
  int count_late_stores(int trial_count, bool should_stop) {
    int late_count = 0;
    for (int trial = 0; trial < trial_count; ++trial) {
      const auto initial = load_written_words();
      ChildProcess victim([&] { return store_until_detached(); });
      for (int index = 0; index < kThreadCount; ++index) {
        while (load_written_words()[index] < initial[index] + 100)
          std::this_thread::sleep_for(50us);
      }
      if (should_stop) victim.pause_process();
      const Incarnation incarnation = revoker_.load_port_word(1).incarnation;
      revoker_.revoke_one(incarnation);
      const auto at_revocation = load_written_words();
      if (should_stop) victim.resume_process();
      EXPECT_EQ(victim.wait_for_exit(), 0) << "the node must resume and find itself detached";
      late_count += load_written_words() != at_revocation;
      EXPECT_TRUE(revoker_.change_permission(0, {incarnation, true}, {}));
    }
    return late_count;
  }

  const Geometry geometry_ = make_large_rack_geometry();
  const PoolOffset control_ = geometry_.get_control_offset();
  const TemporaryPool pool_{geometry_};
  Runtime& runtime_ = get_system_runtime();
  const std::shared_ptr<Fabric> fabric_ = pool_.open_pool().value();
  TestPort revoker_{*fabric_, runtime_, 0};
};

TEST_F(RevocationTest, StoppedNodeStoresNothingLate) { EXPECT_EQ(count_late_stores(300, true), 0); }

TEST_F(RevocationTest, RunningNodeStoresNothingLate) {
  EXPECT_EQ(count_late_stores(300, false), 0);
}

TEST_F(RevocationTest, StoppedNodeKeepsItsPortAndDeadNodeLosesIt) {
  {
    const ChildProcess holder([&] {
      const TestPort port(*pool_.open_pool().value(), runtime_, 1);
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

TEST_F(RevocationTest, RevokesManyNodesOfOneProcessInOneBatch) {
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

TEST_F(RevocationTest, RevokesANodeInAnotherPidNamespace) {
  ChildProcess outer([&] {
    if (unshare(CLONE_NEWPID) != 0) return 1;
    return ChildProcess([&] {
             const TestPort port(*pool_.open_pool().value(), runtime_, 1);
             while (port.fetch_add(control_, 1) != kAllOnes) {
             }
             return 0;
           })
        .wait_for_exit();
  });
  if (ChildProcess([] { return unshare(CLONE_NEWPID); }).wait_for_exit() != 0)
    GTEST_SKIP() << "creating a pid namespace needs CAP_SYS_ADMIN";
  while (revoker_.load_word(control_) == 0) std::this_thread::sleep_for(1ms);
  revoker_.revoke_one(revoker_.load_port_word(1).incarnation);
  const std::uint64_t count = revoker_.load_word(control_);
  EXPECT_EQ(outer.wait_for_exit(), 0);
  EXPECT_EQ(revoker_.load_word(control_), count);
}

}  // namespace
}  // namespace rackpool
