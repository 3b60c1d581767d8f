// The further statements of docs/promises.md and docs/library.md.

#include <fcntl.h>

#include "promises/rack_test.h"

namespace rackpool::promises {
namespace {

class DocumentedLimitsTest : public RackTest {};

TEST_P(DocumentedLimitsTest, LongestTenantKeyAndValueWorkAndLongerOnesChangeNothing) {
  start_rack(2);
  static const auto make_text = [](std::size_t size) { return std::string(size, 'x'); };
  get_node(0).run_function([](NodeContext& context) {
    const auto put_with_sizes = [&](std::size_t tenant_bytes, std::size_t key_bytes,
                                    std::size_t value_bytes) {
      return get_outcome(context.session->put({make_text(tenant_bytes), make_text(key_bytes)},
                                              to_bytes(make_text(value_bytes))));
    };
    EXPECT_EQ(put_with_sizes(255, 1024, 1 << 20), "ok");
    EXPECT_EQ(put_with_sizes(256, 1024, 1), "invalid_argument");
    EXPECT_EQ(put_with_sizes(255, 1025, 1), "invalid_argument");
    EXPECT_EQ(put_with_sizes(255, 1024, (1 << 20) + 1), "invalid_argument");
    EXPECT_EQ(put_with_sizes(0, 1, 1), "invalid_argument");
    EXPECT_EQ(put_with_sizes(1, 0, 1), "invalid_argument");
  });
  get_node(1).run_function([](NodeContext& context) {
    EXPECT_TRUE(get_or_throw(context.session->get_string({make_text(255), make_text(1024)})) ==
                make_text(1 << 20));
  });
  expect_consistent(1);
}

TEST_P(DocumentedLimitsTest, LockTableHoldsItsCapacityAgainAfterHolderIsKilled) {
  static constexpr std::uint64_t kCapacity = 1024;
  start_rack(3, {.lock_capacity = kCapacity});
  for (std::uint32_t node = 0; node < 3; ++node) {
    get_node(node).start_function([node](NodeContext& context) {
      std::vector<Lock> locks;
      for (;;) {
        const std::string name = std::to_string(node) + "/" + std::to_string(locks.size());
        Result<Lock> lock = context.session->acquire_lock({"tenant", name}, 0s);
        if (has_error(lock, ErrorCode::full)) break;
        locks.push_back(get_or_throw(std::move(lock)));
      }
      EXPECT_GE(locks.size(), kCapacity);
      context.reach_checkpoint();
    });
    get_node(node).wait_for_checkpoint();
    get_node(node).kill_process();
    if (node < 2) wait_for_recovery(get_node(node));
  }
}

TEST_P(DocumentedLimitsTest, NodeHasAnyNumberOfSessions) {
  start_rack(1);
  get_node(0).run_function([](NodeContext& context) {
    get_or_throw(put_value(*context.session, 0, 1));
    context.session.reset();
    std::vector<Session> sessions;
    while (sessions.size() < 5000) sessions.push_back(get_or_throw(context.node->open_session()));
    for (Session& session : sessions) EXPECT_EQ(get_or_throw(get_value_id(session, 0)), 1);
    sessions.pop_back();
    EXPECT_EQ(get_outcome(context.node->open_session()), "ok");
  });
}

TEST_P(DocumentedLimitsTest, RackHasUpTo48Applications) {
  start_rack(1, {.renew_deadline = 60s, .tick_interval = 20ms});
  get_node(0).run_function([](NodeContext& context) {
    get_or_throw(put_value(*context.session, 0, 1));
    const JoinOptions options{.location = context.location};
    std::vector<Node> applications;
    while (applications.size() < 48) applications.push_back(get_or_throw(Node::join(options)));
    EXPECT_EQ(get_outcome(Node::join(options)), "full");
    for (Node& application : applications) {
      Session session = get_or_throw(application.open_session());
      EXPECT_EQ(get_or_throw(get_value_id(session, 0)), 1);
    }
    const NodeId released_id = applications.back().get_id();
    applications.pop_back();
    EXPECT_EQ(get_or_throw(Node::join(options)).get_id(), released_id);
  });
}

TEST_P(DocumentedLimitsTest, NodeThatLeavesHoldsNoLockAndDelaysNoReuse) {
  start_rack(2, kLongLease);
  get_node(0).run_function([](NodeContext& context) {
    get_or_throw(put_value(*context.session, 0, 1));
    context.lock = get_or_throw(context.session->acquire_lock({"tenant", "lock"}));
    const ReadSection section = context.session->begin_read();
    context.node->leave();
    EXPECT_EQ(get_outcome(get_value_id(*context.session, 0)), "fenced");
    EXPECT_EQ(get_outcome(context.node->open_session(0s)), "unavailable");
  });
  EXPECT_TRUE(is_revoked(get_node(0)));
  get_node(1).run_function([](NodeContext& context) {
    EXPECT_EQ(get_outcome(context.session->acquire_lock({"tenant", "lock"}, 0s)), "ok");
    EXPECT_EQ(get_or_throw(get_value_id(*context.session, 0)), 1);
    get_or_throw(erase_value(*context.session, 0));
  });
  wait_for_empty_pool();
}

TEST_P(DocumentedLimitsTest, LostMemoryIsNeverServed) {
  start_rack(2);
  get_node(0).run_function(
      [](NodeContext& context) { get_or_throw(put_value(*context.session, 0, 1)); });
  const FileDescriptor file(::open((directory_ / "pool").c_str(), O_RDWR | O_CLOEXEC));
  const auto file_bytes = static_cast<off_t>(std::filesystem::file_size(directory_ / "pool"));
  ASSERT_EQ(::fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, file_bytes), 0);
  for (std::uint32_t node = 0; node < 2; ++node) {
    get_node(node).run_function([](NodeContext& context) {
      // In particular, the key must not read as absent.
      EXPECT_EQ(get_outcome(get_value_id(*context.session, 0)), "fenced");
      EXPECT_FALSE(context.node->open_session(500ms));
      EXPECT_FALSE(Node::join({.location = context.location}));
    });
  }
}

RACKPOOL_TEST_ON_EVERY_TRANSPORT(DocumentedLimitsTest);

}  // namespace
}  // namespace rackpool::promises
