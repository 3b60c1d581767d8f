// Faults and fences leave a cleanly stopped pool file usable on another machine.
#include <gtest/gtest.h>

#include "core/fabric/pool_file/pool_file.h"
#include "core/fabric/transport/native/mailbox_server.h"
#include "core/pool/open_fabric.h"
#include "fabric/child_process.h"
#include "rackpool/node.h"
#include "rackpool/pool.h"
#include "support/temporary_directory.h"
#include "support/wait_until.h"

namespace rackpool {
namespace {

class StoppedFileCommandsTest : public testing::Test {
 protected:
  // Such a file does not open after a restart of the machine.
  [[nodiscard]] bool has_in_use_mark() const {
    return read_superblock(PoolFile::open(path_).value())->is_in_use();
  }

  [[nodiscard]] Status verify_copy() const {
    const std::filesystem::path copy_path = directory_.get_path() / "copy";
    std::filesystem::copy_file(path_, copy_path);
    return PoolFile::open(copy_path).and_then(&PoolFile::verify_checksum);
  }

  void start_native_server() {
    PoolOptions options{.pool_bytes = 16 << 20};
    options.is_native = true;
    ASSERT_TRUE(create_pool(path_, options));
    server_ = native::open_system_host(path_).and_then(native::MailboxServer::start).value();
  }

  const TemporaryDirectory directory_{std::filesystem::temp_directory_path()};
  const std::filesystem::path path_ = directory_.get_path() / "pool";
  std::unique_ptr<native::MailboxServer> server_;
};

TEST_F(StoppedFileCommandsTest, CutOfAKilledNodeKeepsTheChecksumValid) {
  ASSERT_TRUE(
      create_pool(path_, {.pool_bytes = 16 << 20, .renew_deadline = std::chrono::seconds(60)}));
  ChildProcess victim([this] {
    const Result<Node> node =
        Node::join({.location = {directory_.get_path()}, .node_id = NodeId{0}});
    return node ? ::raise(SIGKILL) : 1;
  });
  ASSERT_EQ(victim.wait_for_exit(), -1);
  const PoolFile file = PoolFile::open(path_).value();
  // The executor exits after the node.
  ASSERT_TRUE(wait_until([&] { return !file.has_writer(); }));
  EXPECT_TRUE(open_local_fabric(path_).value()->inject_fault(NodeId{0}, LinkFault::cut, {}));
  EXPECT_FALSE(has_in_use_mark());
  EXPECT_TRUE(verify_copy());
}

TEST_F(StoppedFileCommandsTest, FenceOfThePoolProcessKeepsTheFileStopped) {
  start_native_server();
  ASSERT_TRUE(server_->shut_down());
  server_.reset();
  EXPECT_TRUE(open_local_fabric(path_).value()->confirm_fence(std::nullopt));
  EXPECT_FALSE(has_in_use_mark());
  EXPECT_TRUE(verify_copy());
}

TEST_F(StoppedFileCommandsTest, FenceOfAKilledPoolProcessKeepsTheFileInUse) {
  start_native_server();
  server_.reset();
  EXPECT_TRUE(open_local_fabric(path_).value()->confirm_fence(std::nullopt));
  EXPECT_TRUE(has_in_use_mark());
}

}  // namespace
}  // namespace rackpool
