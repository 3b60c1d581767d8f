// Expiry in real time. The simulator's expiry_test.cc checks its instants, with faults.
#include "core/index/object_format.h"
#include "core/rack_fixture.h"

namespace rackpool::test {
namespace {

constexpr Key kKey{"tenant", "key"};
// Every pool's time has passed it.
constexpr ExpiryTime kPastTime{1};

class ExpiryTest : public RackFixture {
 protected:
  void start_rack(PoolOptions options = {}) {
    create_rack(options);
    node_.emplace(join_node(0));
    session_.emplace(get_or_throw(node_->open_session()));
    future_time_ = get_or_throw(session_->compute_expiry(1h));
  }

  Version put_value(Key key, ExpiryTime expiry, std::string_view value = "value") {
    return get_or_throw(session_->put(key, to_bytes(value), {}, expiry));
  }

  std::optional<Node> node_;
  std::optional<Session> session_;
  ExpiryTime future_time_{};
};

TEST_F(ExpiryTest, EveryReadReturnsTheExpiryWithTheValue) {
  start_rack();
  for (const std::size_t name_size : {1, 18, 19, 26, 27, 1024}) {
    for (const std::size_t value_size : {0, 1, 4096, 4097, 1 << 20}) {
      const std::string name(name_size, 'n');
      const std::string value = make_value(name_size, value_size);
      const Key key{"tenant", name};
      const Version version = put_value(key, future_time_, value);
      const VersionedValue read = get_or_throw(session_->get_versioned(key));
      EXPECT_TRUE(read.value == value);
      EXPECT_EQ(read.expiry, future_time_);
      EXPECT_THAT(session_->put(key, to_bytes(value), version, read.expiry), IsOk());
    }
  }
  std::vector<ExpiryTime> expiries;
  ASSERT_THAT(session_->scan({.reads_values = true},
                             [&](const ScanEntry& entry) {
                               expiries.push_back(entry.info.expiry);
                               return true;
                             }),
              IsOk());
  EXPECT_EQ(expiries, std::vector(6, future_time_));
  EXPECT_LE(session_->get_time_to_live(future_time_), 1h);
  EXPECT_GT(session_->get_time_to_live(future_time_), 50min);
  expect_consistent();
}

TEST_F(ExpiryTest, AWriteWithoutAnExpiryRemovesIt) {
  start_rack();
  put_value(kKey, future_time_);
  put_value(kKey, ExpiryTime::never);
  EXPECT_EQ(get_or_throw(session_->get(kKey, {})).expiry, ExpiryTime::never);
  EXPECT_EQ(session_->get_time_to_live(ExpiryTime::never), Duration::max());
}

TEST_F(ExpiryTest, AnExpiredKeyIsAbsentForEveryCall) {
  start_rack();
  const Bytes value = to_bytes("new");
  std::string output(5, '\0');
  put_value(kKey, kPastTime);
  EXPECT_THAT(session_->get(kKey, to_mutable_bytes(output)), FailsWith(ErrorCode::not_found));
  EXPECT_EQ(output, std::string(5, '\0'));
  put_value(kKey, kPastTime);
  {
    ReadSection section = session_->begin_read();
    EXPECT_FALSE(section.find(kKey).has_value());
  }
  put_value(kKey, kPastTime);
  EXPECT_THAT(session_->erase(kKey), FailsWith(ErrorCode::not_found));
  EXPECT_THAT(session_->put(kKey, value, put_value(kKey, kPastTime)),
              FailsWith(ErrorCode::conflict));
  put_value(kKey, kPastTime);
  EXPECT_THAT(session_->put(kKey, value, kAbsent), IsOk());
  for (const auto put_values : {&Session::put_batch, &Session::put_atomic}) {
    std::array<Write, 2> writes{{{kKey, value, kAbsent}, {{"tenant", "other"}, value, kAbsent}}};
    for (const Write& write : writes) put_value(write.key, kPastTime);
    EXPECT_THAT((*session_.*put_values)(writes), IsOk());
    EXPECT_EQ(get_or_throw(session_->get_string(kKey)), "new");
  }
  put_value(kKey, kPastTime);
  session_->put_async({kKey, value, kAbsent, {}, future_time_});
  PutCompletion completion;
  ASSERT_EQ(session_->wait_for_completions({&completion, 1}), 1);
  EXPECT_THAT(completion.result, IsOk());
  EXPECT_EQ(get_or_throw(session_->get(kKey, {})).expiry, future_time_);
  expect_consistent();
}

TEST_F(ExpiryTest, AValueExpiresNoEarlierThanItsTimeToLiveOnAnotherNode) {
  start_rack();
  Node other_node = join_node(1);
  Session other_session = get_or_throw(other_node.open_session());
  const auto start_time = std::chrono::steady_clock::now();
  put_value(kKey, get_or_throw(session_->compute_expiry(200ms)));
  ASSERT_TRUE(wait_until([&] { return !other_session.get(kKey, {}); }));
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, 200ms);
  EXPECT_THAT(session_->get(kKey, {}), FailsWith(ErrorCode::not_found));
}

TEST_F(ExpiryTest, UnreadValuesFreeTheirSpaceAndQuota) {
  start_rack({.index_capacity = 4096, .tenant_quota_percent = 50});
  const std::string value = make_value(1, 1000);
  // The keys of all rounds are five times the quota.
  for (int index = 0; index < 10'000; ++index) {
    const std::string name = std::to_string(index);
    const ExpiryTime expiry = get_or_throw(session_->compute_expiry(10ms));
    ASSERT_TRUE(wait_until(
        [&] { return session_->put({"tenant", name}, to_bytes(value), {}, expiry).has_value(); }));
  }
  expect_all_free();
  expect_consistent();
}

TEST_F(ExpiryTest, TheTimeToLiveMustBePositiveAndMayBeHuge) {
  start_rack();
  EXPECT_THAT(session_->compute_expiry(0s), FailsWith(ErrorCode::invalid_argument, "time_to_live"));
  for (const ExpiryTime expiry :
       {get_or_throw(session_->compute_expiry(Duration::max())), ExpiryTime{UINT64_MAX}}) {
    put_value(kKey, expiry);
    EXPECT_GT(session_->get_time_to_live(get_or_throw(session_->get(kKey, {})).expiry),
              290 * 365 * 24h);
  }
}

TEST(ExpiryFormatTest, AnyChangedBitOfTheExpiryWordIsDamage) {
  constexpr ExpiryTime kExpiry{1'800'000'000'000};
  ObjectHeader header{};
  header.set_expiry(kExpiry);
  for (int bit = -1; bit < 64; ++bit) {
    std::array<std::uint64_t, kWordsPerLine> words{};
    words[4] = ObjectHeader::encode_expiry(kExpiry) ^ (bit < 0 ? 0 : std::uint64_t{1} << bit);
    EXPECT_EQ(header.is_expiry_intact(std::as_bytes(std::span(words)).data()), bit < 0) << bit;
  }
}

}  // namespace
}  // namespace rackpool::test
