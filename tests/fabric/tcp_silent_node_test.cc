// The id of a TCP node whose host has lost power, while no other node runs to fence it.
#include "core/fabric/link.h"
#include "core/fabric/transport/tcp/credentials.h"
#include "core/rack_fixture.h"
#include "services/pool_process/pool_server.h"

namespace rackpool::test {
namespace {

class TcpSilentNodeTest : public RackFixture {
 protected:
  // Returns a link of node 0, which sends only what the test tells it to.
  std::unique_ptr<Link> attach_first_link(Duration lease_duration) {
    create_rack({.renew_deadline = lease_duration / 2,
                 .lease_duration = lease_duration,
                 .is_remote = true});
    const std::filesystem::path credentials = directory_ / "credentials";
    EXPECT_THAT(create_credentials(credentials), IsOk());
    server_ =
        get_or_throw(tcp::PoolServer::start({directory_ / "pool", "127.0.0.1:0", credentials, 2}));
    fabric_ = get_or_throw(
        open_fabric({.address = server_->get_address(), .credentials_directory = credentials}));
    return get_or_throw(fabric_->attach({}));
  }

  std::unique_ptr<tcp::PoolServer> server_;
  std::shared_ptr<Fabric> fabric_;
};

TEST_F(TcpSilentNodeTest, AttachRevokesASilentHolderOfItsId) {
  const std::unique_ptr<Link> silent_link = attach_first_link(/*lease_duration=*/400ms);
  EXPECT_TRUE(wait_until([&] { return fabric_->attach({}).has_value(); }));
  WordOperation load{.offset = fabric_->get_geometry().get_control_offset()};
  silent_link->execute({&load, 1});
  EXPECT_EQ(load.result, kAllOnes);
}

// Each refused attach directly follows a request.
TEST_F(TcpSilentNodeTest, AttachDoesNotRevokeAHolderThatSendsRequests) {
  const std::unique_ptr<Link> link = attach_first_link(/*lease_duration=*/4s);
  for (int count = 0; count < 8; ++count) {
    std::this_thread::sleep_for(500ms);
    WordOperation load{.offset = fabric_->get_geometry().get_control_offset()};
    link->execute({&load, 1});
    ASSERT_TRUE(has_error(fabric_->attach({}), ErrorCode::conflict));
  }
}

}  // namespace
}  // namespace rackpool::test
