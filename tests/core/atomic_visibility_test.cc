// Batches and amended scans, while atomic publishes, plain puts and erases hit the same keys.
#include <future>
#include <map>
#include <random>

#include "core/index/transaction_follower.h"
#include "core/node/access.h"
#include "core/node/scan_amender.h"
#include "core/node/session_state.h"
#include "core/rack_fixture.h"

namespace rackpool::test {
namespace {

constexpr std::size_t kKeyCount = 200;
constexpr std::string_view kToken = "token";

class AtomicVisibilityTest : public RackFixture {
 protected:
  void SetUp() override {
    create_rack({.application_count = 0, .index_capacity = 4096});
    for (std::uint32_t id = 0; id < 2; ++id) nodes_.push_back(join_node(id));
    for (std::size_t index = 0; index < kKeyCount; ++index) names_.push_back(std::to_string(index));
    writer_ = get_or_throw(nodes_[0].open_session());
    reader_ = get_or_throw(nodes_[1].open_session());
    get_or_throw(writer_->put(get_key(0), to_bytes(kToken)));
  }

  [[nodiscard]] Key get_key(std::size_t index) const { return {"tenant", names_[index]}; }

  // Afterwards, no key has an atomic version.
  void move_token() {
    const Key source = get_key(token_index_);
    token_index_ = (token_index_ + 1 + random_() % (kKeyCount - 1)) % kKeyCount;
    std::array<Write, 2> writes{{{source, {}}, {get_key(token_index_), to_bytes(kToken)}}};
    ASSERT_THAT(writer_->put_atomic(writes), IsOk());
    ASSERT_TRUE(random_() % 2 == 0 ? writer_->erase(source).has_value()
                                   : writer_->put(source, {}).has_value());
    ASSERT_THAT(writer_->put(writes[1].key, writes[1].value), IsOk());
    ++move_count_;
  }

  [[nodiscard]] std::jthread start_moves() {
    return std::jthread([this](const std::stop_token& stop) {
      while (!stop.stop_requested() && !HasFailure()) move_token();
    });
  }

  // A large publish can outlast `renew_deadline`, and only a poll advances the amender's section.
  // The polls end with the first that finds the commit, which amends one batch, as `finish` would.
  [[nodiscard]] Status publish_while_polling(ScanAmender& amender, std::span<Write> writes) {
    auto publish = std::async(std::launch::async, [&] { return writer_->put_atomic(writes); });
    while (publish.wait_for(1ms) != std::future_status::ready) {
      RACKPOOL_ASSIGN(has_commits, amender.poll());
      if (has_commits) break;
    }
    return publish.get().map([](auto...) {});
  }

  std::vector<Node> nodes_;
  std::vector<std::string> names_;
  std::optional<Session> writer_;
  std::optional<Session> reader_;
  std::mt19937_64 random_{1};
  std::size_t token_index_ = 0;
  std::atomic<int> move_count_ = 0;
};

TEST_F(AtomicVisibilityTest, EveryBatchFindsAMovingValueUnderOneKey) {
  std::vector<Lookup> lookups(kKeyCount);
  for (std::size_t index = 0; index < kKeyCount; ++index) lookups[index].key = get_key(index);
  const auto has_token = [](const Lookup& lookup) { return lookup.result && lookup.result->size; };
  const std::jthread thread = start_moves();
  for (int count = 0; (count < 1000 || move_count_ < 10'000) && !HasFailure(); ++count) {
    ASSERT_THAT(reader_->get_batch(lookups), IsOk());
    ASSERT_EQ(std::ranges::count_if(lookups, has_token), 1);
  }
}

TEST_F(AtomicVisibilityTest, EveryAmendedScanFindsAMovingValueUnderOneKey) {
  const std::jthread thread = start_moves();
  for (int count = 0; (count < 200 || move_count_ < 2000) && !HasFailure(); ++count) {
    std::map<std::string, std::size_t> sizes;
    ScanAmender amender(*reader_, "tenant", [&](Key key, std::optional<Bytes> value, ExpiryTime) {
      sizes[std::string(key.name)] = value.value_or(Bytes()).size();
      return Status();
    });
    ASSERT_THAT(amender.start(), IsOk());
    const auto visit = [&](const ScanEntry& entry) {
      // A key that the scan visits twice has an amendment.
      sizes.try_emplace(std::string(entry.key.name), entry.info.size);
      return amender.poll().has_value();
    };
    ASSERT_THAT(reader_->scan({}, visit), IsOk());
    ASSERT_THAT(amender.finish(), IsOk());
    ASSERT_EQ(std::ranges::count_if(sizes, [](const auto& entry) { return entry.second != 0; }), 1);
  }
}

TEST_F(AtomicVisibilityTest, StalledAmenderIsFencedAndReleasesTheWriters) {
  ScanAmender amender(*reader_, "", [](Key, std::optional<Bytes>, ExpiryTime) { return Status(); });
  ASSERT_THAT(amender.start(), IsOk());
  while (move_count_ < 100) ASSERT_NO_FATAL_FAILURE(move_token());
  EXPECT_THAT(amender.finish(), FailsWith(ErrorCode::fenced));
}

TEST_F(AtomicVisibilityTest, SlowAmenderFailsInsteadOfAnAtomicPublish) {
  // Each amendment takes one section of 200 ms, and all of them exceed the writer's timeout.
  ScanAmender amender(*reader_, "", [](Key, std::optional<Bytes>, ExpiryTime) {
    std::this_thread::sleep_for(200ms);
    return Status();
  });
  const std::string value(600'000, 'v');
  std::vector<Write> writes(16, {{}, to_bytes(value)});
  for (std::size_t index = 0; index < writes.size(); ++index)
    writes[index].key = {"other", names_[index]};
  ASSERT_THAT(amender.start(), IsOk());
  ASSERT_THAT(publish_while_polling(amender, writes), IsOk());
  const std::jthread thread = start_moves();
  EXPECT_THAT(amender.finish(), FailsWith(ErrorCode::unavailable, "could not keep up"));
}

TEST_F(AtomicVisibilityTest, VisitorThatBecomesSlowDuringALargeBatchIsNotFenced) {
  std::size_t visit_count = 0;
  ScanAmender amender(*reader_, "", [&](Key, std::optional<Bytes>, ExpiryTime) {
    if (++visit_count > 32) std::this_thread::sleep_for(50ms);
    return Status();
  });
  const std::string value(200'000, 'v');
  std::vector<Write> writes(kMaxAtomicWriteCount, {{}, to_bytes(value)});
  for (std::size_t index = 0; index < writes.size(); ++index)
    writes[index].key = {"other", names_.at(index)};
  ASSERT_THAT(amender.start(), IsOk());
  ASSERT_THAT(publish_while_polling(amender, writes), IsOk());
  EXPECT_THAT(amender.finish(), IsOk());
  EXPECT_EQ(visit_count, writes.size());
}

TEST_F(AtomicVisibilityTest, RemovedFollowerLeavesItsSuccessorRegistered) {
  Member& member = detail::Access::get_state(*reader_).get_member();
  member.port.register_thread();
  TransactionFollower removed(member.port, member.layout);
  TransactionFollower successor(member.port, member.layout);
  ASSERT_TRUE(removed.try_register(1));
  while (move_count_ < 100) ASSERT_NO_FATAL_FAILURE(move_token());
  ASSERT_TRUE(successor.try_register(2));
  EXPECT_FALSE(removed.is_registered());
  removed.unregister();
  TransactionTable(member.port, member.layout).remove_revoked_followers();
  EXPECT_TRUE(successor.is_registered());
}

TEST_F(AtomicVisibilityTest, AmendmentsHoldTheLatestValuesOfTheSelectedTenant) {
  std::map<std::string, std::optional<std::size_t>> sizes;
  ScanAmender amender(*reader_, "tenant", [&](Key key, std::optional<Bytes> value, ExpiryTime) {
    sizes[std::string(key.name)] = value ? std::optional(value->size()) : std::nullopt;
    return Status();
  });
  ASSERT_THAT(amender.start(), IsOk());
  const std::string value(10'000, 'v');
  std::array<Write, 4> writes{
      {{get_key(1), to_bytes(value)}, {get_key(2), {}}, {get_key(3), {}}, {{"other", "4"}, {}}}};
  ASSERT_THAT(writer_->put_atomic(writes), IsOk());
  ASSERT_THAT(writer_->put(get_key(2), to_bytes(value)), IsOk());
  ASSERT_THAT(writer_->erase(get_key(3)), IsOk());
  ASSERT_THAT(amender.finish(), IsOk());
  EXPECT_EQ(sizes, (decltype(sizes){{"1", 10'000}, {"2", 10'000}, {"3", std::nullopt}}));
}

}  // namespace
}  // namespace rackpool::test
