// Erases and checks in put_atomic, ordered batches, and resumed scans. tests/gateway and the
// simulator's order_test.cc interleave them with other nodes.
#include <map>

#include "core/rack_fixture.h"

namespace rackpool::test {
namespace {

using Kind = Write::Kind;

constexpr Key kFirst{"tenant", "first"};
constexpr Key kSecond{"tenant", "second"};
constexpr Key kThird{"tenant", "third"};

class WriteKindTest : public RackFixture {
 protected:
  void SetUp() override {
    create_rack({.index_capacity = 8192});
    node_ = join_node(0);
    session_ = get_or_throw(node_->open_session());
  }

  std::optional<Node> node_;
  std::optional<Session> session_;
};

TEST_F(WriteKindTest, AtomicPublishErasesAndChecks) {
  const Version first = get_or_throw(session_->put(kFirst, to_bytes("1")));
  const Version second = get_or_throw(session_->put(kSecond, to_bytes("2")));
  std::array<Write, 5> writes{{{.key = kFirst, .expected = first, .kind = Kind::check},
                               {.key = kSecond, .expected = second, .kind = Kind::erase},
                               {.key = {"tenant", "a"}, .expected = kAbsent, .kind = Kind::check},
                               {.key = {"tenant", "b"}, .kind = Kind::erase},
                               {.key = kThird, .value = to_bytes("3")}}};
  ASSERT_THAT(session_->put_atomic(writes), IsOk());
  // No read has had the chance to remove a tombstone.
  EXPECT_EQ(get_or_throw(open_inspector().check()).value_count, 2U);
  EXPECT_EQ(get_or_throw(session_->get_versioned(kFirst)).version, first);
  EXPECT_EQ(get_or_throw(session_->get_versioned(kThird)).version, get_or_throw(writes[4].result));
  EXPECT_THAT(session_->get_string(kSecond), FailsWith(ErrorCode::not_found));
  EXPECT_EQ(get_or_throw(writes[1].result), kAbsent);

  ASSERT_THAT(session_->put_atomic(std::span(writes).first(1)), IsOk());
  ASSERT_THAT(session_->erase(kFirst), IsOk());
  ASSERT_THAT(session_->erase(kThird), IsOk());
  expect_consistent();
  expect_all_free();
}

TEST_F(WriteKindTest, FailedCheckPublishesNothingAndNamesItsWrite) {
  const Version old_version = get_or_throw(session_->put(kFirst, to_bytes("1")));
  ASSERT_THAT(session_->put(kFirst, to_bytes("2")), IsOk());
  for (const auto& [key, expected] :
       {std::pair(kFirst, old_version), {kFirst, kAbsent}, {kSecond, old_version}}) {
    std::array<Write, 2> writes{
        {{.key = key, .expected = expected, .kind = Kind::check}, {kThird, to_bytes("3")}}};
    const Status status = session_->put_atomic(writes);
    ASSERT_THAT(status, FailsWith(ErrorCode::conflict));
    EXPECT_THAT(status.error().message, testing::HasSubstr("write 0 "));
    EXPECT_THAT(session_->get_string(kThird), FailsWith(ErrorCode::not_found));
  }
}

TEST_F(WriteKindTest, MisplacedKindsAreRefused) {
  Write check{.key = kFirst, .kind = Kind::check};
  EXPECT_THAT(session_->put_atomic({&check, 1}), FailsWith(ErrorCode::invalid_argument));
  Write erase{.key = kFirst, .kind = Kind::erase};
  EXPECT_THAT(session_->put_batch({&erase, 1}), FailsWith(ErrorCode::invalid_argument));
}

TEST_F(WriteKindTest, OrderedBatchAppliesRepeatedKeysAndConditionsInOrder) {
  std::vector<std::string> texts(1000);
  for (std::size_t index = 0; index < texts.size(); ++index) texts[index] = std::to_string(index);
  std::vector<Write> writes;
  std::map<std::string_view, std::string_view> expected_values;
  for (std::size_t index = 0; index < texts.size(); ++index) {
    const std::string_view name = texts[index * index % 101];
    Write& write = writes.emplace_back(Write{{"tenant", name}, to_bytes(texts[index])});
    write.follows_previous = index % 16 != 0;
    if (index % 37 == 0) write.expected = kAbsent;
    if (!write.expected || !expected_values.contains(name)) expected_values[name] = texts[index];
  }
  EXPECT_THAT(session_->put_batch(writes), FailsWith(ErrorCode::conflict));
  for (const Write& write : writes) EXPECT_TRUE(write.result || write.expected);
  for (const auto& [name, value] : expected_values) {
    EXPECT_EQ(get_or_throw(session_->get_string({"tenant", name})), value);
    ASSERT_THAT(session_->erase({"tenant", name}), IsOk());
  }
  expect_consistent();
  expect_all_free();
}

TEST_F(WriteKindTest, ScanResumesOnAnotherNodeAndVisitsEachKeyOnce) {
  std::map<std::string, int> visit_counts;
  for (int index = 0; index < 2000; ++index) {
    ASSERT_THAT(session_->put({index % 2 == 0 ? "tenant" : "other", std::to_string(index)}, {}),
                IsOk());
  }
  Node other_node = join_node(1);
  std::array sessions{std::move(*session_), get_or_throw(other_node.open_session())};
  const auto count_visit = [&](const ScanEntry& entry) {
    ++visit_counts[std::string(entry.key.name)];
    return false;
  };
  std::size_t call_count = 0;
  for (std::uint64_t cursor = 0; call_count == 0 || cursor != 0; ++call_count) {
    cursor = get_or_throw(
        sessions[call_count % 2].resume_scan({.tenant = "tenant"}, cursor, count_visit));
  }
  EXPECT_GT(call_count, 10U);
  EXPECT_THAT(visit_counts,
              testing::AllOf(testing::SizeIs(1000), testing::Each(testing::Pair(testing::_, 1))));
  EXPECT_EQ(get_or_throw(sessions[0].resume_scan({}, UINT64_MAX - 1, count_visit)), 0U);
}

}  // namespace
}  // namespace rackpool::test
