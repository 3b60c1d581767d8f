// Session::put_async. The simulator covers its failures.
#include <thread>

#include "core/rack_fixture.h"

namespace rackpool::test {
namespace {

class AsyncPutTest : public RackFixture, public testing::WithParamInterface<CacheMode> {
 protected:
  void SetUp() override {
    create_rack({.index_capacity = 4096});
    for (std::uint32_t id = 0; id < 2; ++id) {
      nodes_.push_back(get_or_throw(
          Node::join({.location = {directory_}, .node_id = NodeId{id}, .cache_mode = GetParam()})));
    }
    writer_ = get_or_throw(nodes_[0].open_session());
    reader_ = get_or_throw(nodes_[1].open_session());
  }

  std::vector<PutCompletion> wait_for_all_completions() {
    std::vector<PutCompletion> completions(writer_->get_pending_put_count());
    EXPECT_EQ(writer_->wait_for_completions(completions), completions.size());
    EXPECT_EQ(writer_->get_pending_put_count(), 0);
    return completions;
  }

  std::vector<Node> nodes_;
  std::optional<Session> writer_;
  std::optional<Session> reader_;
};

TEST_P(AsyncPutTest, SavesCopiesOfEverySizeAndCompletesInOrder) {
  constexpr std::array<std::size_t, 7> kSizes{0, 8, 64, 100, 2500, 4096, 9000};
  constexpr std::size_t kPutCount = 2000;
  for (std::size_t round = 0; round < 2; ++round) {
    const auto make_indexed_value = [&](std::size_t index) {
      return make_value(index + round,
                        index == 70 ? kMaxValueBytes : kSizes[(index + round) % kSizes.size()]);
    };
    for (std::size_t index = 0; index < kPutCount; ++index)
      writer_->put_async({{"t", std::to_string(index)}, to_bytes(make_indexed_value(index))},
                         index);
    const std::vector<PutCompletion> completions = wait_for_all_completions();
    ASSERT_EQ(completions.size(), kPutCount);
    for (std::size_t index = 0; index < kPutCount; ++index) {
      const VersionedValue saved =
          get_or_throw(reader_->get_versioned({"t", std::to_string(index)}));
      EXPECT_EQ(completions[index].tag, index);
      EXPECT_EQ(get_or_throw(completions[index].result), saved.version);
      EXPECT_EQ(saved.value, make_indexed_value(index));
    }
  }
}

TEST_P(AsyncPutTest, PutsToOneKeyTakeEffectInOrder) {
  for (int index = 0; index < 1000; ++index)
    writer_->put_async({{"t", std::to_string(index % 3)}, to_bytes(std::to_string(index))});
  for (const PutCompletion& completion : wait_for_all_completions()) EXPECT_TRUE(completion.result);
  for (int index = 997; index < 1000; ++index) {
    EXPECT_EQ(get_or_throw(reader_->get_string({"t", std::to_string(index % 3)})),
              std::to_string(index));
  }
}

TEST_P(AsyncPutTest, CompletionReportsEachFailure) {
  writer_->put_async({{"t", "k"}, to_bytes("first"), kAbsent});
  writer_->put_async({{"t", "k"}, to_bytes("second"), kAbsent});
  writer_->put_async({{"t", ""}, to_bytes("third")});
  writer_->put_async({{"t", "other"}, to_bytes("fourth")});
  const std::vector<PutCompletion> completions = wait_for_all_completions();
  EXPECT_TRUE(completions[0].result);
  EXPECT_TRUE(has_error(completions[1].result, ErrorCode::conflict));
  EXPECT_TRUE(has_error(completions[2].result, ErrorCode::invalid_argument));
  EXPECT_TRUE(completions[3].result);
  EXPECT_EQ(get_or_throw(reader_->get_string({"t", "k"})), "first");
}

TEST_P(AsyncPutTest, PollingAloneCompletesAPut) {
  writer_->put_async({{"t", "k"}, to_bytes("value")}, 7);
  PutCompletion completion;
  while (writer_->poll_completions({&completion, 1}) == 0) std::this_thread::yield();
  EXPECT_EQ(completion.tag, 7);
  EXPECT_EQ(get_or_throw(reader_->get_string({"t", "k"})), "value");
}

TEST_P(AsyncPutTest, OtherWritesAndTheDestructorFinishPendingPuts) {
  writer_->put_async({{"t", "erased"}, to_bytes("value")});
  EXPECT_TRUE(writer_->erase({"t", "erased"}));
  writer_->put_async({{"t", "kept"}, to_bytes("value")});
  writer_.reset();
  EXPECT_TRUE(has_error(reader_->get_string({"t", "erased"}), ErrorCode::not_found));
  EXPECT_EQ(get_or_throw(reader_->get_string({"t", "kept"})), "value");
}

INSTANTIATE_TEST_SUITE_P(CacheModes, AsyncPutTest,
                         testing::Values(CacheMode::fast, CacheMode::adversarial));

}  // namespace
}  // namespace rackpool::test
