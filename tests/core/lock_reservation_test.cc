// A node that retakes a lock in a loop, beside another node's waiter.
#include <future>

#include "core/rack_fixture.h"

namespace rackpool::test {
namespace {

constexpr Key kLockName{"tenant", "job"};

class LockReservationTest : public RackFixture {
 protected:
  // A waiter reserves the lock after 250 ms, and the holder then defers to it for up to 750 ms.
  LockReservationTest() { create_rack({.renew_deadline = 4s, .tick_interval = 10ms}); }

  static std::future<Status> start_waiter(Node& node, const std::stop_token& stop_token = {}) {
    return std::async(std::launch::async, [&node, stop_token] {
      Session session = get_or_throw(node.open_session());
      return session.acquire_lock(kLockName, 60s, stop_token).and_then(&Lock::unlock);
    });
  }
};

TEST_F(LockReservationTest, WaiterGetsALockThatAnotherNodeRetakesInALoop) {
  Node holder_node = join_node(0);
  Node waiter_node = join_node(1);
  Session session = get_or_throw(holder_node.open_session());
  Lock lock = get_or_throw(session.acquire_lock(kLockName));
  for (int round = 0; round < 4; ++round) {
    std::future<Status> waiter = start_waiter(waiter_node);
    int release_count = 0;
    for (; waiter.wait_for(300ms) != std::future_status::ready; ++release_count) {
      ASSERT_THAT(lock.unlock(), IsOk());
      lock = get_or_throw(session.acquire_lock(kLockName));
    }
    EXPECT_THAT(waiter.get(), IsOk());
    EXPECT_LE(release_count, 10);
  }
}

TEST_F(LockReservationTest, ReservationOfAStalledWaiterFailsNoAcquisition) {
  Node holder_node = join_node(0);
  Node waiter_node = join_node(1);
  Session session = get_or_throw(holder_node.open_session());
  Lock lock = get_or_throw(session.acquire_lock(kLockName));
  std::stop_source stop_source;
  const std::future<Status> waiter = start_waiter(waiter_node, stop_source.get_token());
  std::this_thread::sleep_for(500ms);
  ASSERT_THAT(open_inspector().inject_fault(NodeId{1}, LinkFault::stall), IsOk());
  // An attempt that was under way has then ended or stalled.
  std::this_thread::sleep_for(100ms);
  for (const Duration timeout : {Duration{}, Duration(50ms)}) {
    EXPECT_THAT(lock.unlock(), IsOk());
    Result<Lock> next = session.acquire_lock(kLockName, timeout);
    EXPECT_THAT(next, IsOk());
    if (next) lock = std::move(*next);
  }
  stop_source.request_stop();
  ASSERT_THAT(open_inspector().inject_fault(NodeId{1}, LinkFault::heal), IsOk());
  waiter.wait();
}

}  // namespace
}  // namespace rackpool::test
