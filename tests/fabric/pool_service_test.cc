// The locks between a revocation and a direct send from pool memory.
#include "services/pool_process/pool_service.h"

#include <future>

#include "fabric/contract_suite.h"
#include "fabric/temporary_pool.h"
#include "support/wait_until.h"

namespace rackpool::tcp {
namespace {

using namespace std::chrono_literals;

class PoolServiceTest : public testing::Test {
 protected:
  [[nodiscard]] PortState get_sender_state() const {
    return service_->get_device().load_port(get_node_id(sender_)).state;
  }

  // Starts `revoke` during a direct send. A correct service passes under any schedule; the timeout
  // only gives a wrong one the time to finish early.
  void expect_revocation_to_wait(const std::function<void()>& revoke) {
    std::future<void> revocation;
    service_->access_segments(sender_, range_, [&](std::byte* /*lines*/) {
      revocation = std::async(std::launch::async, revoke);
      EXPECT_TRUE(wait_until([&] { return get_sender_state() != PortState::attached; }));
      EXPECT_EQ(revocation.wait_for(100ms), std::future_status::timeout);
      EXPECT_EQ(get_sender_state(), PortState::revoking);
    });
    ASSERT_TRUE(revocation.valid());
    revocation.get();
    EXPECT_TRUE(service_->get_device().load_port(get_node_id(sender_)).has_revoked(sender_));
    service_->access_segments(sender_, range_, [](std::byte* /*lines*/) {
      ADD_FAILURE() << "a revoked incarnation sent from pool memory";
    });
  }

  const Geometry geometry_ = make_test_geometry();
  const PoolRange range_{geometry_.get_segment_offset(SegmentId{0}), kLineBytes};
  const TemporaryPool pool_{geometry_};
  const std::unique_ptr<PoolService> service_ = PoolService::open(pool_.get_path()).value();
  const Incarnation sender_ = service_->attach(NodeId{0}, 0, Incarnation::none).value();
};

TEST_F(PoolServiceTest, RevocationWaitsForADirectSend) {
  const Incarnation revoker = service_->attach(NodeId{1}, 0, Incarnation::none).value();
  expect_revocation_to_wait([&] { service_->revoke(revoker, sender_); });
}

TEST_F(PoolServiceTest, SuccessorWaitsForADirectSend) {
  expect_revocation_to_wait([&] { EXPECT_TRUE(service_->attach(NodeId{0}, 0, sender_)); });
}

}  // namespace
}  // namespace rackpool::tcp
