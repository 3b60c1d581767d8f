// The threads of the gateway. test_gateway.py tests its limits and timeouts.
#include "services/gateway/server.h"

#include <sys/socket.h>
#include <sys/un.h>

#include "core/base/errors.h"
#include "core/base/file_descriptor.h"
#include "core/rack_fixture.h"
#include "services/gateway/tokens.h"

namespace rackpool::gateway {
namespace {

using namespace std::chrono_literals;

class ServerTest : public test::RackFixture {
 protected:
  void SetUp() override {
    // No stall of the machine may fence the node.
    create_rack({.renew_deadline = 30s, .lease_duration = 60s});
    node_ = join_node(0);
    Session session = get_or_throw(node_->open_session());
    for (const char* tenant : {"a", "b"}) {
      auth_requests_.push_back(
          concatenate("AUTH ", tenant, " ", get_or_throw(create_token(session, tenant)), "\n"));
    }
    server_ = get_or_throw(Server::start_server(
        *node_, {.addresses = {directory_ / "socket"}, .max_tenant_thread_count = 2}));
  }

  FileDescriptor open_connection() {
    sockaddr_un address{AF_UNIX};
    server_->get_addresses()[0].copy(address.sun_path, sizeof address.sun_path - 1);
    FileDescriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
    EXPECT_EQ(::connect(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof address), 0);
    return socket;
  }
  static void send_requests(const FileDescriptor& socket, const std::string& requests) {
    EXPECT_EQ(::send(socket.get(), requests.data(), requests.size(), MSG_NOSIGNAL),
              std::ssize(requests));
  }
  static void expect_replies(const FileDescriptor& socket, const std::string& expected) {
    std::string replies(expected.size(), '\0');
    EXPECT_EQ(::recv(socket.get(), replies.data(), replies.size(), MSG_WAITALL),
              std::ssize(replies));
    EXPECT_EQ(replies, expected);
  }

  std::optional<Node> node_;
  std::vector<std::string> auth_requests_;
  std::unique_ptr<Server> server_;
};

TEST_F(ServerTest, ConnectionsThatKeepChangingTheirTenantKeepTheirOrder) {
  std::vector<std::jthread> threads;
  threads.reserve(4);
  for (int index = 0; index < 4; ++index) {
    threads.emplace_back([this, index] {
      std::string requests;
      std::string replies;
      for (int count = 0; count < 100; ++count) {
        requests += concatenate(auth_requests_[count % 2], "INCR ", index, "\n");
        replies += concatenate("+OK\r\n:", count / 2 + 1, "\r\n");
      }
      const FileDescriptor socket = open_connection();
      send_requests(socket, requests);
      expect_replies(socket, replies);
    });
  }
  threads.clear();
  EXPECT_TRUE(wait_until([this] { return server_->get_usage().connection_count == 0; }));
}

// The delay keeps the loop busy for longer than two sweeps, however fast the machine is.
TEST_F(ServerTest, SaturatedLoopPassesConnectionsToAnotherInTheMiddleOfTheirPipelines) {
  std::array<FileDescriptor, 4> sockets;
  for (FileDescriptor& socket : sockets) {
    socket = open_connection();
    send_requests(socket, auth_requests_[0]);
    expect_replies(socket, "+OK\r\n");
  }
  Inspector inspector = open_inspector();
  ASSERT_THAT(inspector.inject_fault(NodeId{0}, LinkFault::delay, 5ms), IsOk());
  std::string replies;
  for (std::size_t index = 0; index < sockets.size(); ++index) {
    std::string requests;
    replies.clear();
    for (int count = 1; count <= 200; ++count) {
      requests += concatenate("INCR ", index, "\n");
      replies += concatenate(":", count, "\r\n");
    }
    send_requests(sockets[index], requests);
  }
  EXPECT_TRUE(wait_until([this] { return server_->get_usage().thread_count == 2; }));
  ASSERT_THAT(inspector.inject_fault(NodeId{0}, LinkFault::heal), IsOk());
  for (const FileDescriptor& socket : sockets) expect_replies(socket, replies);
}

TEST_F(ServerTest, DestructorClosesConnectionsAndRemovesTheSocket) {
  const FileDescriptor stranger = open_connection();
  const FileDescriptor socket = open_connection();
  send_requests(socket, auth_requests_[0]);
  expect_replies(socket, "+OK\r\n");
  server_.reset();
  char byte = 0;
  EXPECT_LE(::recv(socket.get(), &byte, 1, 0), 0);
  EXPECT_LE(::recv(stranger.get(), &byte, 1, 0), 0);
  EXPECT_FALSE(exists(directory_ / "socket"));
}

}  // namespace
}  // namespace rackpool::gateway
