// The redo log of a stopped native pool file, and the changes that are made to such a file.
#include <gtest/gtest.h>

#include "core/fabric/transport/native/mailbox_server.h"
#include "core/membership/replicated_counter.h"
#include "core/pool/attached_nodes.h"
#include "core/pool/open_fabric.h"
#include "core/pool/pool_counters.h"
#include "core/pool/stored_pool.h"
#include "fabric/contract_suite.h"
#include "rackpool/pool.h"
#include "support/temporary_directory.h"

namespace rackpool::native {
namespace {

class NativeStoppedFileTest : public testing::Test {
 protected:
  static PoolFile create_native_pool(const std::filesystem::path& path) {
    PoolOptions options{.pool_bytes = 16 << 20};
    options.is_native = true;
    EXPECT_TRUE(create_pool(path, options));
    return PoolFile::open(path).value();
  }

  void start_server() {
    server_ = open_system_host(path_, raise_tokens_of_stopped_file)
                  .and_then(MailboxServer::start)
                  .value();
  }
  void stop_server() {
    EXPECT_TRUE(server_->shut_down());
    server_.reset();
  }
  [[nodiscard]] std::uint64_t read_word(PoolOffset offset) const {
    std::uint64_t word = 0;
    EXPECT_TRUE(file_.read_words(offset, {&word, 1}));
    return word;
  }
  [[nodiscard]] PoolOffset get_token_offset(std::uint64_t stripe) const {
    return layout_.lock_tokens + stripe * kLineBytes;
  }
  // Every raise gives all stripes this token, so the result does not depend on the clock.
  void store_future_token(std::uint64_t stripe) const {
    for (std::size_t replica = 0; replica < kReplicaCount; ++replica) {
      const std::uint64_t word = ReplicatedCounter::encode(replica, kFutureToken);
      EXPECT_TRUE(file_.write_words(
          get_token_offset(stripe) + replica * layout_.replica_stride_bytes, {&word, 1}));
    }
  }

  static constexpr std::uint64_t kFutureToken = 4'000'000'000'000'000'000;

  const TemporaryDirectory directory_{std::filesystem::temp_directory_path()};
  const std::filesystem::path path_ = directory_.get_path() / "pool";
  const PoolFile file_ = create_native_pool(path_);
  const Layout layout_ = Layout::parse(file_.get_geometry()).value();
  const std::shared_ptr<Fabric> fabric_ = open_local_fabric(path_).value();
  Runtime& runtime_ = get_system_runtime();
  std::unique_ptr<MailboxServer> server_;
};

TEST_F(NativeStoppedFileTest, LastRoundDoesNotOverwriteARaisedToken) {
  start_server();
  TestPort port(*fabric_, runtime_, 0);
  store_future_token(1);
  port.fetch_add(get_token_offset(0), 1);
  stop_server();
  start_server();
  EXPECT_EQ(read_word(get_token_offset(0)), ReplicatedCounter::encode(0, kFutureToken));
}

TEST_F(NativeStoppedFileTest, FenceOfThePoolProcessDoesNotPreventTheRaiseOfTokens) {
  start_server();
  store_future_token(1);
  stop_server();
  EXPECT_TRUE(fabric_->confirm_fence(std::nullopt));
  start_server();
  EXPECT_EQ(read_word(get_token_offset(0)), ReplicatedCounter::encode(0, kFutureToken));
}

TEST_F(NativeStoppedFileTest, LastRoundDoesNotAttachAFencedApplicationAgain) {
  start_server();
  TestPort port(*fabric_, runtime_, 0);
  stop_server();
  EXPECT_TRUE(AttachedNodes(path_).fence_remaining_applications());
  start_server();
  EXPECT_NE(PortWord::decode(read_word(Geometry::get_port_offset(NodeId{0}))).state,
            PortState::attached);
}

TEST_F(NativeStoppedFileTest, InterruptedRoundTakesEffectExactlyOnce) {
  start_server();
  TestPort port(*fabric_, runtime_, 0);
  const PoolOffset offset = layout_.lock_grants;
  const std::uint64_t initial_word = port.fetch_add(offset, 1);
  server_.reset();
  // The state after a kill between the log and the words.
  const std::uint64_t responses = NativeLayout(file_.get_geometry()).response_areas;
  EXPECT_TRUE(
      file_.write_bytes(responses, std::vector<std::byte>(NativeLayout::kResponseAreaBytes)));
  EXPECT_TRUE(file_.write_words(offset, {&initial_word, 1}));
  EXPECT_TRUE(end_interrupted_session(path_));

  // No server runs yet, so only the log can be the source of the word.
  EXPECT_TRUE(open_system_host(path_, raise_tokens_of_stopped_file).value()->map_pool_for_server());
  EXPECT_EQ(read_word(offset), initial_word + 1);
  start_server();
  EXPECT_EQ(port.fetch_add(offset, 1), initial_word + 1);
}

}  // namespace
}  // namespace rackpool::native
