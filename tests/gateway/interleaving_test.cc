// Another node acts at each round trip of a command in turn, or the command's node is cut off
// there.
#include "core/base/errors.h"
#include "core/fabric/cache/emulated_port.h"
#include "core/fabric/executor/exchange_chain.h"
#include "core/node/access.h"
#include "core/node/member.h"
#include "core/rack_fixture.h"
#include "gateway/socketless_client.h"

namespace rackpool::gateway {
namespace {

using testing::AnyOf;
using testing::AnyOfArray;
using testing::StartsWith;

// Calls `action` once, before the step that `remaining_step_count` selects. Only the steps of the
// thread that owns it count. A step is one word operation or one line.
struct Interruption {
  int remaining_step_count = 0;
  std::function<void(Link&)> action;
  // If set, only the word operations that it accepts are steps.
  std::function<bool(const WordOperation&)> filter;
  // False for an executor of release 0.3.0.
  bool has_clock = true;
};
thread_local Interruption interruption;

class InterruptedLink final : public Link {
 public:
  explicit InterruptedLink(std::unique_ptr<Link> link) : link_(std::move(link)) {}

  [[nodiscard]] Incarnation get_incarnation() const override { return link_->get_incarnation(); }
  void execute(std::span<WordOperation> operations) override {
    ExchangeChain chain;
    for (WordOperation& operation : operations) {
      if (!interruption.filter || interruption.filter(operation)) take_step();
      if (!interruption.has_clock && operation.is_time_advance()) {
        operation.result = 0;
        continue;
      }
      chain.execute_operation(operation,
                              [&](WordOperation& plain) { link_->execute({&plain, 1}); });
    }
  }
  // It reads them backwards, except for the last one.
  void read_lines(std::span<const LineRead> reads) override {
    for (std::size_t index = 1; index <= reads.size(); ++index) {
      if (!interruption.filter) take_step();
      link_->read_lines(
          reads.subspan(index == reads.size() ? index - 1 : reads.size() - 1 - index, 1));
    }
  }
  void write_lines(std::span<const LineWrite> writes) override { link_->write_lines(writes); }
  void revoke(std::span<const Incarnation> incarnations) override { link_->revoke(incarnations); }
  void detach() override { link_->detach(); }
  void register_thread() override { link_->register_thread(); }

 private:
  void take_step() {
    if (!interruption.action) return;
    if (interruption.remaining_step_count-- == 0) std::exchange(interruption.action, {})(*link_);
  }

  std::unique_ptr<Link> link_;
};

class InterruptedFabric final : public EmulatedFabric {
 public:
  explicit InterruptedFabric(std::shared_ptr<Fabric> fabric) : fabric_(std::move(fabric)) {}

  [[nodiscard]] const Geometry& get_geometry() const override { return fabric_->get_geometry(); }
  Result<std::unique_ptr<Link>> attach(const AttachOptions& options) override {
    RACKPOOL_ASSIGN(link, fabric_->attach(options));
    return std::make_unique<InterruptedLink>(std::move(link));
  }
  Result<std::unique_ptr<Link>> open_inspection_link() override {
    return fabric_->open_inspection_link();
  }
  Status inject_fault(NodeId node_id, LinkFault fault, Duration amount) override {
    return fabric_->inject_fault(node_id, fault, amount);
  }

 private:
  std::shared_ptr<Fabric> fabric_;
};

// Returns the words of `replies`, without the sizes of bulk strings and arrays.
std::string summarize_replies(const std::string& replies) {
  std::istringstream lines(replies);
  std::string summary;
  for (std::string line; std::getline(lines, line, '\r'); lines.ignore()) {
    if (line == "$-1" || line == "*-1") line = "nil";
    if (line[0] != '$' && line[0] != '*') summary += (summary.empty() ? "" : " ") + line;
  }
  return summary;
}

class InterleavingTest : public test::RackFixture {
 protected:
  void SetUp() override {
    // No stall of the machine may fence a node.
    create_rack(
        {.renew_deadline = std::chrono::seconds(30), .lease_duration = std::chrono::seconds(60)});
    const auto open_pool = [this]() -> Result<std::shared_ptr<Fabric>> {
      RACKPOOL_ASSIGN(fabric, open_fabric({directory_}));
      return std::make_shared<InterruptedFabric>(std::move(fabric));
    };
    node_ =
        get_or_throw(detail::Access::join(open_pool, get_system_runtime(), {.node_id = NodeId{0}}));
    other_node_ = join_node(1);
  }

  // Runs `commands` once for each of their steps, after `setup`, with `interrupt` before that step.
  // `check` receives their replies.
  void run_at_each_step(const std::vector<std::string>& setup,
                        const std::vector<std::string>& commands,
                        const std::function<void(Link&)>& interrupt,
                        const std::function<void(const std::string&)>& check) {
    for (int step = 0;; ++step) {
      SCOPED_TRACE(step);
      other_client_.emplace(*other_node_, std::to_string(++tenant_count_));
      run_on_other_node(setup);
      SocketlessClient client(*node_, std::to_string(tenant_count_));
      ASSERT_TRUE(wait_until([&] { return client.run_pipeline({"GET none"}) == "$-1\r\n"; }));
      client.run_pipeline(initial_commands_);
      bool was_interrupted = false;
      const auto run_action = [&](Link& link) {
        was_interrupted = true;
        interrupt(link);
      };
      interruption = {step, run_action, step_filter_};
      const std::string replies = summarize_replies(client.run_pipeline(commands));
      interruption = {};
      if (!was_interrupted) return;
      check(replies);
    }
  }
  std::string run_on_other_node(const std::vector<std::string>& commands) {
    return summarize_replies(other_client_->run_pipeline(commands));
  }

  std::optional<Node> node_;
  std::optional<Node> other_node_;
  std::optional<SocketlessClient> other_client_;
  int tenant_count_ = 0;
  // The interrupted client runs them first.
  std::vector<std::string> initial_commands_;
  std::function<bool(const WordOperation&)> step_filter_;
};

TEST_F(InterleavingTest, PipelinedGetsTakeEffectInOrder) {
  run_at_each_step(
      {"SET a 0", "SET c 0"}, {"GET a", "GET b", "GET c"},
      [&](Link&) { run_on_other_node({"SET c 11", "SET b 1", "SET a 1"}); },
      [](const std::string& replies) {
        EXPECT_THAT(replies, AnyOf("0 nil 0", "0 nil 11", "0 1 11", "1 1 11"));
      });
}

// Whoever reads the new `begun`, and then no `lock`, must read the new `finished`.
TEST_F(InterleavingTest, PipelinedGetsNoticeAKeyThatIsInsertedAndErased) {
  const std::vector<std::string> reads{"GET begun", "GET lock", "GET finished", "GET none"};
  // They load the stripes.
  initial_commands_ = reads;
  for (int gap = 0; gap < 16; ++gap) {
    run_at_each_step(
        {"SET begun 0", "SET finished 0"}, reads,
        [&](Link&) {
          run_on_other_node({"SET lock 1", "SET begun 1"});
          interruption = {gap, [&](Link&) { run_on_other_node({"SET finished 1", "DEL lock"}); }};
        },
        [](const std::string& replies) { EXPECT_NE(replies, "1 nil 0 nil"); });
  }
}

TEST_F(InterleavingTest, MgetSeesOneInstantOfSingleWrites) {
  run_at_each_step(
      {"SET a 0", "SET c 0"}, {"MGET a b c"},
      [&](Link&) { run_on_other_node({"SET c 1", "SET b 1", "DEL a"}); },
      [](const std::string& replies) { EXPECT_THAT(replies, AnyOf("0 nil 0", "nil 1 1")); });
}

TEST_F(InterleavingTest, PipelinedSetsTakeEffectInOrder) {
  const std::vector<std::string> states{"0 nil 0", "1 nil 0", "1 1 0", "2 1 0", "2 1 1"};
  run_at_each_step(
      {"SET a 0", "SET c 0"}, {"SET a 1", "SET b 1", "SET a 2", "SET c 1"},
      [&](Link&) { EXPECT_THAT(run_on_other_node({"MGET a b c"}), AnyOfArray(states)); },
      [&](const std::string&) { EXPECT_EQ(run_on_other_node({"MGET a b c"}), states.back()); });
}

TEST_F(InterleavingTest, SetThatLosesARaceIsNotOvertaken) {
  run_at_each_step(
      {"SET a 0", "SET b 0"}, {"SET a 1", "SET b 1"},
      [&](Link&) {
        // It changes the version, but not the value.
        run_on_other_node({"INCRBY a 0"});
        interruption = {1, [&](Link&) { EXPECT_NE(run_on_other_node({"MGET a b"}), "0 1"); }};
      },
      [](const std::string& replies) { EXPECT_EQ(replies, "+OK +OK"); });
}

TEST_F(InterleavingTest, TransactionIsSeenWhole) {
  run_at_each_step(
      {"SET a 1", "SET c 1"}, {"MULTI", "DEL a", "SET b 1", "INCR c", "EXEC"},
      [&](Link&) { EXPECT_THAT(run_on_other_node({"MGET a b c"}), AnyOf("1 nil 1", "nil 1 2")); },
      [&](const std::string&) { EXPECT_EQ(run_on_other_node({"MGET a b c"}), "nil 1 2"); });
}

// Each reads the key that the other writes, so one of them must see the other's write.
TEST_F(InterleavingTest, TransactionsThatOnlyReadEachOthersKeysAreSerialized) {
  for (const std::vector<std::string>& setup : {std::vector<std::string>{}, {"MSET a 0 b 0"}}) {
    std::string other_replies;
    run_at_each_step(
        setup, {"MULTI", "GET a", "SET b 1", "EXEC"},
        [&](Link&) { other_replies = run_on_other_node({"MULTI", "GET b", "SET a 1", "EXEC"}); },
        [&](const std::string& replies) {
          EXPECT_NE(replies.ends_with("1 +OK"), other_replies.ends_with("1 +OK")) << replies;
        });
  }
}

// The other node increments `b` while it holds the key `lock`.
TEST_F(InterleavingTest, WatchOfAnAbsentKeyLosesNoUpdate) {
  std::set<std::string> outcomes;
  run_at_each_step(
      {"SET b 0"}, {"WATCH lock", "GET b", "MULTI", "SET b 10", "EXEC"},
      [&](Link&) { run_on_other_node({"SET lock 1", "INCR b", "DEL lock"}); },
      [&](const std::string& replies) {
        outcomes.insert(replies + ", " + run_on_other_node({"GET b"}));
      });
  EXPECT_THAT(outcomes, testing::UnorderedElementsAre(
                            "+OK 1 +OK +QUEUED +OK, 10", "+OK 0 +OK +QUEUED +OK, 11",
                            "+OK 0 +OK +QUEUED nil, 1", "+OK 1 +OK +QUEUED nil, 1"));
}

TEST_F(InterleavingTest, WatchesOfOneAbsentKeyDoNotAbortEachOther) {
  run_at_each_step(
      {}, {"WATCH a", "MULTI", "SET b 1", "EXEC"},
      [&](Link&) { run_on_other_node({"WATCH a", "UNWATCH", "WATCH a"}); },
      [&](const std::string& replies) {
        EXPECT_EQ(replies, "+OK +OK +QUEUED +OK");
        EXPECT_EQ(run_on_other_node({"MULTI", "SET c 1", "EXEC"}), "+OK +QUEUED +OK");
      });
}

TEST_F(InterleavingTest, ConcurrentIncrementsAreAllCounted) {
  run_at_each_step(
      {}, {"INCR a", "INCR a"}, [&](Link&) { run_on_other_node({"INCRBY a 10"}); },
      [&](const std::string& replies) {
        EXPECT_THAT(replies, AnyOf(":1 :2", ":11 :12"));
        EXPECT_EQ(run_on_other_node({"GET a"}), "12");
      });
}

TEST_F(InterleavingTest, FencedWriteSaysWhetherItMayHaveTakenEffect) {
  // The number of other steps depends on the heap's state, so counting those could skip a commit.
  step_filter_ = [layout =
                      detail::Access::get_member(*node_)->layout](const WordOperation& operation) {
    const std::uint64_t table_bytes = layout.get_transaction_count() * kTransactionBytes;
    return operation.is_atomic() &&
           (operation.offset - layout.index.offset < layout.index.bucket_count * kLineBytes ||
            operation.offset - layout.transactions < table_bytes);
  };
  for (const char* command : {"SET a 1", "INCR a", "MSET a 1 b 1"}) {
    std::set<std::string> codes;
    run_at_each_step({"SET a 0"}, {command}, &Link::detach, [&](const std::string& reply) {
      const std::string code = *codes.insert(reply.substr(0, reply.find(' '))).first;
      EXPECT_THAT(code, AnyOf("+OK", ":1", "-TRYAGAIN", "-UNKNOWN"));
      if (code == "-UNKNOWN") return;
      EXPECT_EQ(run_on_other_node({"GET a"}), code == "-TRYAGAIN" ? "0" : "1");
    });
    EXPECT_TRUE(codes.contains("-UNKNOWN")) << command;
  }
}

TEST_F(InterleavingTest, FencedDelThatHasErasedKeysDoesNotInviteARetry) {
  SocketlessClient client(*node_, "tenant");
  std::string command = "DEL";
  for (int index = 0; index < 300; ++index) {
    ASSERT_EQ(client.run_pipeline({concatenate("SET ", index, " 1")}), "+OK\r\n");
    command += concatenate(" ", index);
  }
  const BucketArray index = detail::Access::get_member(*node_)->layout.index;
  // The fence follows the 256th erase, at a load for the next.
  interruption = {255, [](Link&) { interruption = {2, &Link::detach}; },
                  [&](const WordOperation& operation) {
                    return operation.is_atomic() &&
                           operation.offset - index.offset < index.bucket_count * kLineBytes;
                  }};
  const std::string reply = client.run_pipeline({command});
  interruption = {};
  EXPECT_THAT(reply, testing::AllOf(StartsWith("-UNKNOWN"), testing::HasSubstr("256 keys")));
}

TEST_F(InterleavingTest, MissingClockFailsOnlyTheSetsWithATimeToLive) {
  SocketlessClient client(*node_, "tenant");
  interruption = {.has_clock = false};
  const std::string replies =
      client.run_pipeline({"SET a 1 EX 100", "SET b 1", "SET b 2 EX 100", "SET c 3", "MGET a b c"});
  interruption = {};
  EXPECT_THAT(summarize_replies(replies),
              testing::MatchesRegex("-[^+]*0.3.0[^+]* \\+OK -[^+]*0.3.0[^+]* \\+OK nil 1 3"));
}

TEST_F(InterleavingTest, FencedReadReturnsNoStaleValue) {
  const auto fence_and_write = [&](Link& link) {
    link.detach();
    run_on_other_node({"MSET a 1 b 1"});
  };
  run_at_each_step(
      {"MSET a 0 b 0"}, {"GET a", "GET b"}, fence_and_write,
      [](const std::string& replies) { EXPECT_THAT(replies, StartsWith("-TRYAGAIN")); });
}

}  // namespace
}  // namespace rackpool::gateway
