// A thread changes a pool mapping at real-time priority, because the lease threads of all nodes on
// its host can wait for the kernel locks that it then holds.
#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/syscall.h>

#include "core/base/priority_boost.h"
#include "core/fabric/pool_file/pool_mapping.h"
#include "core/fabric/sanitizers.h"
#include "core/membership/section_table.h"
#include "fabric/child_process.h"
#include "fabric/contract_suite.h"
#include "fabric/temporary_pool.h"

namespace rackpool {
namespace {

constexpr int kNoSystemCall = 100;

// At the calling thread's next system call `number`, the process exits with the scheduling policy
// of that thread.
void exit_at_system_call(std::uint32_t number) {
  std::ignore =
      std::signal(SIGSYS, [](int) { syscall(SYS_exit_group, syscall(SYS_sched_getscheduler, 0)); });
  std::array<sock_filter, 4> filter{{BPF_STMT(BPF_LD | BPF_ABS, offsetof(seccomp_data, nr)),
                                     BPF_JUMP(BPF_JMP | BPF_JEQ, number, 0, 1),
                                     BPF_STMT(BPF_RET, SECCOMP_RET_TRAP),
                                     BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)}};
  const sock_fprog program{filter.size(), filter.data()};
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program);
}

bool set_scheduling_policy(int policy, int priority = 0) {
  const sched_param parameters{.sched_priority = priority};
  return sched_setscheduler(0, policy, &parameters) == 0;
}

// The parameter is the application thread's scheduling policy.
class MappingPriorityTest : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    if (!set_scheduling_policy(SCHED_RR, 1)) GTEST_SKIP() << "needs CAP_SYS_NICE";
    ASSERT_TRUE(set_scheduling_policy(GetParam()));
  }
  void TearDown() override { set_scheduling_policy(SCHED_OTHER); }

  static int get_boosted_policy() { return SCHED_RR | (GetParam() & SCHED_RESET_ON_FORK); }

  [[nodiscard]] std::unique_ptr<PoolMapping> map_pool() const {
    return PoolMapping::create(file_, PoolMapping::Access::read_only).value();
  }

  // Returns the scheduling policy, without flags, at the first system call `number` of `change`.
  int get_policy_at(std::uint32_t number, const std::function<void()>& change) {
    ChildProcess child([&] {
      // The fork has cleared SCHED_RESET_ON_FORK.
      set_scheduling_policy(GetParam());
      file_ = PoolFile::open(pool_.get_path()).value();
      mapping_ = map_pool();
      exit_at_system_call(number);
      change();
      return kNoSystemCall;
    });
    return child.wait_for_exit();
  }

  TemporaryPool pool_{make_test_geometry()};
  PoolFile file_ = PoolFile::open(pool_.get_path()).value();
  std::unique_ptr<PoolMapping> mapping_;
};

TEST_P(MappingPriorityTest, EachChangeHasRealTimePriority) {
  EXPECT_EQ(get_policy_at(SYS_munlock, [&] { std::ignore = map_pool(); }), SCHED_RR);
  EXPECT_EQ(
      get_policy_at(SYS_mprotect, [&] { std::ignore = mapping_->set_writable(0, 4096, true); }),
      SCHED_RR);
#ifndef RACKPOOL_THREAD_SANITIZER  // It calls munmap under a lock that its signal handler takes.
  EXPECT_EQ(get_policy_at(SYS_munmap, [&] { mapping_.reset(); }), SCHED_RR);
#endif
}

TEST_P(MappingPriorityTest, OriginalPolicyIsRestored) {
  EXPECT_TRUE(map_pool()->set_writable(0, 4096, true));
  EXPECT_EQ(sched_getscheduler(0), GetParam());
}

// A thread that is boosted right after a mapping change has read its priority ends both boosts.
TEST_P(MappingPriorityTest, LateSectionIsBoostedAgainAfterItsThreadEndedTheBoost) {
  const std::shared_ptr<Fabric> fabric = pool_.open_pool().value();
  const std::unique_ptr<Port> port = open_inspection_port(*fabric, get_system_runtime());
  SectionTable sections(Epoch{1}, *port);
  SectionTable::Slot& slot = sections.claim_slot();
  std::ignore = sections.enter(slot);
  sections.boost_sections_before(Epoch{2});
  end_priority_boost(gettid(), GetParam());

  sections.boost_sections_before(Epoch{2});
  EXPECT_EQ(sched_getscheduler(0), get_boosted_policy());
  SectionTable::leave(slot);
  EXPECT_EQ(sched_getscheduler(0), GetParam());
  sections.boost_sections_before(Epoch{2});
  EXPECT_EQ(sched_getscheduler(0), GetParam());
}

// SCHED_IDLE is omitted, because it would starve the test on a busy machine.
INSTANTIATE_TEST_SUITE_P(Policies, MappingPriorityTest,
                         testing::Values(SCHED_OTHER, SCHED_BATCH,
                                         SCHED_OTHER | SCHED_RESET_ON_FORK));

}  // namespace
}  // namespace rackpool
