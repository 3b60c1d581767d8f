// How the public calls treat a key that has a placeholder.
#include "core/base/placeholder.h"

#include "core/node/access.h"
#include "core/node/batch_calls.h"
#include "core/rack_fixture.h"

namespace rackpool::test {
namespace {

constexpr Key kKey{"tenant", "key"};
constexpr Key kOtherKey{"tenant", "other"};

class PlaceholderTest : public RackFixture {
 protected:
  void SetUp() override {
    // No stall of the machine may fence a node.
    create_rack({.index_capacity = 4096, .renew_deadline = 30s, .lease_duration = 60s});
    owner_node_ = join_node(0);
    owner_ = get_or_throw(owner_node_->open_session());
    detail::Access::enable_placeholders(*owner_);
    node_ = join_node(1);
    session_ = get_or_throw(node_->open_session());
  }

  Result<Version> put_placeholder(Duration time_to_live = 1h) {
    return owner_->put(kKey, to_bytes("bytes"), kAbsent,
                       add_placeholder_bit(get_or_throw(owner_->compute_expiry(time_to_live))));
  }
  Version load_stored_version() {
    Lookup lookup{kKey};
    EXPECT_THAT(look_up_with_placeholders(*owner_, {&lookup, 1}), IsOk());
    return lookup.result ? lookup.result->version : kAbsent;
  }

  std::optional<Node> owner_node_;
  std::optional<Node> node_;
  std::optional<Session> owner_;
  std::optional<Session> session_;
};

TEST_F(PlaceholderTest, NoReadSeesOrRemovesIt) {
  const Version version = get_or_throw(put_placeholder());
  std::string output(5, '\0');
  EXPECT_THAT(session_->get(kKey, to_mutable_bytes(output)), FailsWith(ErrorCode::not_found));
  EXPECT_EQ(output, std::string(5, '\0'));
  {
    ReadSection section = session_->begin_read();
    EXPECT_FALSE(section.find(kKey).has_value());
  }
  for (const auto get_values : {&Session::get_batch, &Session::get_snapshot}) {
    for (const std::size_t count : {1, 2}) {
      std::array<Lookup, 2> lookups{{{kKey, to_mutable_bytes(output)}, {kOtherKey}}};
      EXPECT_THAT((*session_.*get_values)({lookups.data(), count}), IsOk());
      EXPECT_THAT(lookups[0].result, FailsWith(ErrorCode::not_found));
      EXPECT_EQ(output, std::string(5, '\0'));
    }
  }
  int entry_count = 0;
  EXPECT_THAT(session_->scan({}, [&](const ScanEntry&) { return ++entry_count != 0; }), IsOk());
  EXPECT_EQ(entry_count, 0);
  EXPECT_EQ(load_stored_version(), version);
  expect_consistent();
}

TEST_F(PlaceholderTest, RefusedWritesKeepIt) {
  const Version other_version = get_or_throw(session_->put(kOtherKey, {}));
  const Version version = get_or_throw(put_placeholder());
  EXPECT_THAT(session_->erase(kKey), FailsWith(ErrorCode::not_found));
  EXPECT_THAT(session_->erase(kKey, other_version), FailsWith(ErrorCode::not_found));
  EXPECT_THAT(session_->put(kKey, {}, other_version), FailsWith(ErrorCode::conflict));
  std::array<Write, 2> writes{{{kKey, {}, kAbsent}, {kOtherKey, {}, kAbsent}}};
  EXPECT_THAT(session_->put_atomic(writes), FailsWith(ErrorCode::conflict));
  EXPECT_THAT(put_placeholder(), FailsWith(ErrorCode::conflict));
  EXPECT_EQ(load_stored_version(), version);
}

TEST_F(PlaceholderTest, AtomicChecksAndErasesOfItsKeyKeepIt) {
  const Version version = get_or_throw(put_placeholder());
  for (const Write& write : {Write{.key = kKey, .expected = kAbsent, .kind = Write::Kind::check},
                             Write{.key = kKey, .expected = kAbsent, .kind = Write::Kind::erase},
                             Write{.key = kKey, .kind = Write::Kind::erase}}) {
    std::array<Write, 2> writes{write, {kOtherKey}};
    ASSERT_THAT(session_->put_atomic(writes), IsOk());
    EXPECT_EQ(load_stored_version(), version);
  }
  expect_consistent();
  ASSERT_THAT(owner_->erase(kKey, version), IsOk());
  ASSERT_THAT(session_->erase(kOtherKey), IsOk());
  owner_.reset();
  session_.reset();
  expect_all_free();
}

TEST_F(PlaceholderTest, EveryInsertReplacesIt) {
  for (const std::optional<Version> expected : {std::optional<Version>(), {kAbsent}}) {
    for (const auto put_values : {&Session::put_batch, &Session::put_atomic}) {
      ASSERT_THAT(put_placeholder(), IsOk());
      Write write{kKey, {}, expected};
      ASSERT_THAT((*session_.*put_values)({&write, 1}), IsOk());
      EXPECT_EQ(load_stored_version(), *write.result);
      ASSERT_THAT(session_->erase(kKey), IsOk());
    }
    ASSERT_THAT(put_placeholder(), IsOk());
    ASSERT_THAT(session_->put(kKey, {}, expected), IsOk());
    ASSERT_THAT(session_->erase(kKey), IsOk());
    EXPECT_EQ(load_stored_version(), kAbsent);
  }
  expect_consistent();
}

TEST_F(PlaceholderTest, AnOrdinarySessionCannotPublishOne) {
  ASSERT_THAT(session_->put(kKey, to_bytes("value"), {}, add_placeholder_bit(ExpiryTime{1})),
              IsOk());
  EXPECT_EQ(get_or_throw(session_->get_string(kKey)), "value");
}

TEST_F(PlaceholderTest, ItSurvivesCleaningAndGrowth) {
  const Version version = get_or_throw(put_placeholder());
  const std::string value = make_value(1, 100'000);
  // Each node overwrites more than the pool holds.
  for (int index = 0; index < 1500; ++index)
    ASSERT_THAT((index % 2 == 0 ? owner_ : session_)->put(kOtherKey, to_bytes(value)), IsOk());
  // Until the cleaning ends, growth can count the overwritten values as live.
  ASSERT_TRUE(wait_until([this] {
    const PoolStatus status = get_status();
    return status.free_segment_bytes > status.capacity_bytes / 2;
  }));
  ASSERT_THAT(session_->grow_index(16'384), IsOk());
  EXPECT_EQ(load_stored_version(), version);
  EXPECT_THAT(session_->get(kKey, {}), FailsWith(ErrorCode::not_found));
  ASSERT_THAT(session_->put(kKey, {}, kAbsent), IsOk());
  ASSERT_THAT(session_->erase(kKey), IsOk());
  EXPECT_EQ(load_stored_version(), kAbsent);
  expect_consistent();
}

TEST_F(PlaceholderTest, TheSweepErasesItAfterItsOwnerHasLeft) {
  ASSERT_THAT(put_placeholder(10ms), IsOk());
  ASSERT_THAT(session_->compute_expiry(10ms), IsOk());
  owner_.reset();
  owner_node_.reset();
  expect_all_free();
}

}  // namespace
}  // namespace rackpool::test
