// A pause of the node's own process is no silence of its link.
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <csignal>
#include <fstream>

#include "core/fabric/transport/tcp/credentials.h"
#include "fabric/contract_suite.h"
#include "fabric/temporary_pool.h"
#include "services/pool_process/pool_server.h"

namespace rackpool::tcp {
namespace {

using namespace std::chrono_literals;

struct alignas(4096) RequestPage {
  WordOperation operation;
};
RequestPage request_page;

// Blocks the thread that first reads `request_page` for longer than the link's timeout.
void pause_at_page_fault(int /*signal*/) {
  ::sleep(2);
  ::mprotect(&request_page, sizeof request_page, PROT_READ | PROT_WRITE);
}

TEST(TcpPauseTest, PauseBeforeARequestIsSentDoesNotCountTowardsItsTimeout) {
  const Geometry geometry = make_test_geometry();
  const TemporaryPool pool(geometry);
  const std::filesystem::path credentials = pool.get_directory() / "credentials";
  ASSERT_TRUE(create_credentials(credentials));
  const auto server = PoolServer::start({pool.get_path(), "127.0.0.1:0", credentials, 1}).value();
  std::ofstream(pool.get_directory() / "pool.address") << server->get_address();
  const auto fabric = pool.open_pool().value();
  const auto link = fabric->attach({.node_id = NodeId{0}, .link_timeout = 1500ms}).value();
  // The response then arrives after the node has stopped spinning for it.
  ASSERT_TRUE(fabric->inject_fault(NodeId{0}, LinkFault::delay, 50ms));

  request_page.operation = {.offset = Geometry::get_port_offset(NodeId{1})};
  const auto previous_handler = std::signal(SIGSEGV, pause_at_page_fault);
  ASSERT_EQ(::mprotect(&request_page, sizeof request_page, PROT_NONE), 0);
  link->execute({&request_page.operation, 1});
  std::signal(SIGSEGV, previous_handler);
  EXPECT_EQ(request_page.operation.result, 0) << "a detached link returns all ones";
}

}  // namespace
}  // namespace rackpool::tcp
