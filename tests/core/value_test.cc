#include <random>

#include "core/rack_fixture.h"

namespace rackpool::test {
namespace {

class ValueTest : public RackFixture {
 protected:
  void SetUp() override {
    create_rack();
    nodes_.push_back(join_node(0));
    nodes_.push_back(join_node(1));
    writer_ = get_or_throw(nodes_[0].open_session());
    reader_ = get_or_throw(nodes_[1].open_session());
  }

  static constexpr Key kKey{"tenant", "key"};
  std::vector<Node> nodes_;
  std::optional<Session> writer_;
  std::optional<Session> reader_;
};

TEST_F(ValueTest, EverySizeReadsBackOnAnotherNodeAtEveryKindOfOffset) {
  std::mt19937_64 random(1);
  for (const std::size_t key_size : {std::size_t{1}, std::size_t{29}, kMaxKeyBytes}) {
    const std::string name(key_size, 'k');
    const Key key{"tenant", name};
    for (const std::size_t size :
         {0, 1, 63, 64, 241, 4095, 4096, 4097, 5500, 8192, 70001, 1 << 20}) {
      const std::string value = make_value(size + key_size, size);
      ASSERT_THAT(writer_->put(key, to_bytes(value)), IsOk());
      ASSERT_EQ(get_or_throw(reader_->get_string(key)), value);
      for (int trial = 0; trial < 40; ++trial) {
        const auto draw_up_to = [&](std::size_t limit) {
          const std::size_t position = random() % (limit + 1);
          return random() % 2 == 0 ? position : position / 4096 * 4096;
        };
        const std::size_t offset = draw_up_to(size);
        std::string output(draw_up_to(size - offset), '?');
        ASSERT_EQ(get_or_throw(reader_->get(key, to_mutable_bytes(output), offset)).size, size);
        ASSERT_EQ(output, value.substr(offset, output.size()));

        ReadSection section = reader_->begin_read();
        const Result<ObjectView> view = section.find(key);
        output.assign(output.size(), '?');
        ASSERT_THAT(view->load(offset, to_mutable_bytes(output)), IsOk());
        ASSERT_EQ(output, value.substr(offset, output.size()));
      }
    }
  }
  expect_consistent();
}

TEST_F(ValueTest, ABatchReportsEachLookupSeparately) {
  constexpr std::size_t kCount = 1500;
  std::vector<std::string> names(kCount);
  std::vector<std::string> outputs(kCount, std::string(6000, '?'));
  std::vector<Lookup> lookups(kCount);
  for (std::size_t index = 0; index < kCount; ++index) {
    names[index] = index == 7 ? "" : std::to_string(index);
    lookups[index] = {{"tenant", names[index]}, to_mutable_bytes(outputs[index])};
    if (index % 3 != 0) continue;
    ASSERT_THAT(writer_->put(lookups[index].key, to_bytes(make_value(index, 4 * index))), IsOk());
  }
  ASSERT_THAT(reader_->get_batch(lookups), IsOk());
  for (std::size_t index = 0; index < kCount; ++index) {
    if (index % 3 == 0) {
      ASSERT_EQ(get_or_throw(lookups[index].result).size, 4 * index);
      EXPECT_EQ(outputs[index], make_value(index, 4 * index) + std::string(6000 - 4 * index, '?'));
    } else {
      EXPECT_THAT(lookups[index].result,
                  FailsWith(index == 7 ? ErrorCode::invalid_argument : ErrorCode::not_found));
    }
  }
}

TEST_F(ValueTest, TenantAndNameDoNotRunTogether) {
  ASSERT_THAT(writer_->put({"ab", "c"}, to_bytes("first")), IsOk());
  EXPECT_THAT(reader_->get_string({"a", "bc"}), FailsWith(ErrorCode::not_found));
  EXPECT_THAT(reader_->erase({"other", "c"}), FailsWith(ErrorCode::not_found));
  EXPECT_EQ(get_or_throw(reader_->get_string({"ab", "c"})), "first");
}

TEST_F(ValueTest, ConditionalPublishComparesVersions) {
  const Version first = get_or_throw(writer_->put(kKey, to_bytes("first"), kAbsent));
  EXPECT_THAT(reader_->put(kKey, to_bytes("x"), kAbsent), FailsWith(ErrorCode::conflict));
  const Version second = get_or_throw(reader_->put(kKey, to_bytes("second"), first));
  EXPECT_THAT(writer_->put(kKey, to_bytes("x"), first), FailsWith(ErrorCode::conflict));
  EXPECT_EQ(get_or_throw(writer_->get(kKey, {})).version, second);
  ASSERT_THAT(writer_->erase(kKey), IsOk());
  EXPECT_THAT(writer_->put(kKey, to_bytes("x"), second), FailsWith(ErrorCode::conflict));
}

TEST_F(ValueTest, ADraftIsInvisibleUntilPublishedAndReadsAsZeroWhereUnstored) {
  Draft draft = get_or_throw(writer_->allocate(kKey, 8));
  ASSERT_THAT(draft.store(2, to_bytes("abc")), IsOk());
  EXPECT_THAT(draft.store(6, to_bytes("abc")), FailsWith(ErrorCode::invalid_argument));
  EXPECT_THAT(reader_->get_string(kKey), FailsWith(ErrorCode::not_found));
  ASSERT_THAT(writer_->publish(std::move(draft)), IsOk());
  EXPECT_EQ(get_or_throw(reader_->get_string(kKey)), std::string("\0\0abc\0\0\0", 8));
}

TEST_F(ValueTest, ADraftMayOutliveItsSessionButNotMoveToAnotherNode) {
  Draft published = get_or_throw(writer_->allocate(kKey, 1));
  Draft misplaced = get_or_throw(writer_->allocate(kKey, 2));
  std::optional<Draft> abandoned = get_or_throw(writer_->allocate(kKey, 3));
  writer_ = get_or_throw(nodes_[0].open_session());
  abandoned.reset();
  EXPECT_THAT(reader_->publish(std::move(misplaced)), FailsWith(ErrorCode::invalid_argument));
  ASSERT_THAT(writer_->publish(std::move(published)), IsOk());
  EXPECT_EQ(get_or_throw(reader_->get(kKey, {})).size, 1);
  ASSERT_THAT(reader_->erase(kKey), IsOk());
  expect_all_free();
}

TEST_F(ValueTest, AViewKeepsItsVersionWhileTheKeyIsReplaced) {
  const std::string value = make_value(1, 9000);
  ASSERT_THAT(writer_->put(kKey, to_bytes(value)), IsOk());
  ReadSection section = reader_->begin_read();
  const Result<ObjectView> view = section.find(kKey);
  for (int round = 0; round < 20; ++round) {
    ASSERT_THAT(writer_->put(kKey, to_bytes(make_value(round + 2, 9000))), IsOk());
    std::this_thread::sleep_for(5ms);
  }
  std::string output(value.size(), '?');
  ASSERT_THAT(view->load(0, to_mutable_bytes(output)), IsOk());
  EXPECT_EQ(output, value);
}

TEST_F(ValueTest, OversizedInputIsRefusedAndChangesNothing) {
  ASSERT_THAT(writer_->put(kKey, to_bytes("kept")), IsOk());
  const std::string long_text(kMaxValueBytes + 1, 'x');
  EXPECT_THAT(writer_->put(kKey, to_bytes(long_text)),
              FailsWith(ErrorCode::invalid_argument, "the value has 1048577 bytes"));
  EXPECT_THAT(writer_->put({"tenant", long_text.substr(0, 1025)}, {}),
              FailsWith(ErrorCode::invalid_argument, "the key has 1025 bytes"));
  EXPECT_THAT(writer_->put({"", "key"}, {}),
              FailsWith(ErrorCode::invalid_argument, "the tenant name has 0 bytes"));
  EXPECT_EQ(get_or_throw(reader_->get_string(kKey)), "kept");
}

TEST_F(ValueTest, ConcurrentIncrementsAreNeverLost) {
  constexpr int kThreadCount = 6;
  constexpr int kIncrementCount = 500;
  ASSERT_THAT(writer_->put(kKey, to_bytes("0")), IsOk());
  std::vector<std::jthread> threads;
  threads.reserve(kThreadCount);
  for (int index = 0; index < kThreadCount; ++index) {
    threads.emplace_back([&, index] {
      Session session = get_or_throw(nodes_[index % 2].open_session());
      for (int count = 0; count < kIncrementCount;) {
        std::string text(16, '\0');
        const Version version = get_or_throw(session.get(kKey, to_mutable_bytes(text))).version;
        if (session.put(kKey, to_bytes(std::to_string(std::stoi(text) + 1)), version)) ++count;
      }
    });
  }
  threads.clear();
  EXPECT_EQ(get_or_throw(reader_->get_string(kKey)),
            std::to_string(kThreadCount * kIncrementCount));
  ASSERT_THAT(reader_->erase(kKey), IsOk());
  expect_all_free();
}

TEST_F(ValueTest, ValuesOutliveTheNodeThatWroteThem) {
  ASSERT_THAT(writer_->put(kKey, to_bytes("saved")), IsOk());
  nodes_[0].leave();
  EXPECT_THAT(writer_->get_string(kKey), FailsWith(ErrorCode::fenced));
  EXPECT_THAT(nodes_[0].open_session(), FailsWith(ErrorCode::unavailable));
  EXPECT_EQ(get_status().nodes[0].state, NodeState::absent);
  EXPECT_TRUE(wait_until([this] { return get_status().nodes[1].value_bytes != 0; }));
  EXPECT_EQ(get_or_throw(reader_->get_string(kKey)), "saved");
  ASSERT_THAT(reader_->erase(kKey), IsOk());
  expect_all_free();
}

}  // namespace
}  // namespace rackpool::test
