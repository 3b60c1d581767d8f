// put_batch and put_atomic. The simulator covers their failures.
#include <deque>
#include <numeric>
#include <random>

#include "core/rack_fixture.h"

namespace rackpool::test {
namespace {

// Writes that own their keys and values.
class WriteList {
 public:
  void add_write(std::string tenant, std::string name, std::string value,
                 std::optional<Version> expected = {}) {
    const Key key{texts_.emplace_back(std::move(tenant)), texts_.emplace_back(std::move(name))};
    writes.push_back({key, to_bytes(texts_.emplace_back(std::move(value))), expected});
  }

  std::vector<Write> writes;

 private:
  std::deque<std::string> texts_;
};

class BatchWriteTest : public RackFixture, public testing::WithParamInterface<CacheMode> {
 protected:
  void SetUp() override {
    create_rack({.index_capacity = 4096});
    for (std::uint32_t id = 0; id < 2; ++id) {
      nodes_.push_back(get_or_throw(
          Node::join({.location = {directory_}, .node_id = NodeId{id}, .cache_mode = GetParam()})));
    }
    writer_ = open_session(0);
    reader_ = open_session(1);
  }

  Session open_session(std::size_t index) { return get_or_throw(nodes_[index % 2].open_session()); }

  void expect_saved(const Write& write) {
    const VersionedValue saved = get_or_throw(reader_->get_versioned(write.key));
    EXPECT_TRUE(std::ranges::equal(to_bytes(saved.value), write.value));
    EXPECT_EQ(saved.version, get_or_throw(write.result));
  }

  std::vector<Node> nodes_;
  std::optional<Session> writer_;
  std::optional<Session> reader_;
};

TEST_P(BatchWriteTest, BatchInsertsAndReplacesValuesOfEverySizeAndTenant) {
  constexpr std::array<std::size_t, 7> kSizes{0, 8, 64, 100, 2500, 4096, 9000};
  for (std::size_t round = 0; round < 2; ++round) {
    WriteList list;
    for (std::size_t index = 0; index < 3000; ++index) {
      const std::size_t size =
          index == 70 ? kMaxValueBytes : kSizes[(index + round) % kSizes.size()];
      list.add_write(std::to_string(index / 50 % 3), std::to_string(index),
                     make_value(index + round, size));
    }
    ASSERT_THAT(writer_->put_batch(list.writes), IsOk());
    for (const Write& write : list.writes) expect_saved(write);
  }
  expect_consistent();
}

TEST_P(BatchWriteTest, EachWriteOfABatchFailsAloneAndOneKeyIsWrittenInOrder) {
  const Version version = get_or_throw(writer_->put({"t", "a"}, to_bytes("old")));
  WriteList list;
  list.add_write("t", "a", "first", version);
  list.add_write("t", "a", "second", version);
  list.add_write("t", "", "invalid");
  for (const char* value : {"1", "2", "3"}) list.add_write("t", "b", value);
  EXPECT_THAT(writer_->put_batch(list.writes), FailsWith(ErrorCode::conflict));
  expect_saved(list.writes[0]);
  EXPECT_THAT(list.writes[1].result, FailsWith(ErrorCode::conflict));
  EXPECT_THAT(list.writes[2].result, FailsWith(ErrorCode::invalid_argument, "the key has 0 bytes"));
  expect_saved(list.writes.back());

  nodes_[0].leave();
  EXPECT_FALSE(writer_->put_batch(list.writes));
  EXPECT_FALSE(list.writes.back().result);
}

TEST_P(BatchWriteTest, FullPoolRefusesAPartOfABatchButAllOfAnAtomicPublish) {
  WriteList list;
  for (std::size_t index = 0; index < kMaxAtomicWriteCount; ++index) {
    list.add_write("t", std::to_string(index), std::string(kMaxValueBytes, 'x'));
  }
  EXPECT_THAT(writer_->put_atomic(list.writes), FailsWith(ErrorCode::full));
  EXPECT_THAT(reader_->get({"t", "0"}, {}), FailsWith(ErrorCode::not_found));
  expect_all_free();
  EXPECT_THAT(writer_->put_batch(list.writes), FailsWith(ErrorCode::full));
  expect_saved(list.writes[0]);
  EXPECT_THAT(list.writes.back().result, FailsWith(ErrorCode::full));
}

TEST_P(BatchWriteTest, AtomicPublishChangesAllKeysOrNone) {
  get_or_throw(writer_->put({"t", "63"}, to_bytes("old")));
  WriteList list;
  for (std::size_t index = 0; index < kMaxAtomicWriteCount; ++index) {
    list.add_write("t", std::to_string(index), make_value(index, index * 100), kAbsent);
  }
  EXPECT_THAT(writer_->put_atomic(list.writes), FailsWith(ErrorCode::conflict, "write 63"));
  EXPECT_THAT(list.writes[0].result, FailsWith(ErrorCode::conflict));
  EXPECT_THAT(reader_->get({"t", "0"}, {}), FailsWith(ErrorCode::not_found));

  list.writes.back().expected = get_or_throw(reader_->get({"t", "63"}, {})).version;
  ASSERT_THAT(writer_->put_atomic(list.writes), IsOk());
  for (const Write& write : list.writes) expect_saved(write);

  list.add_write("t", "5", "again");
  EXPECT_THAT(writer_->put_atomic(list.writes),
              FailsWith(ErrorCode::invalid_argument, "65 writes"));
  EXPECT_THAT(writer_->put_atomic(std::span(list.writes).subspan(1)),
              FailsWith(ErrorCode::invalid_argument, "writes 4 and 63"));
  expect_consistent();
}

TEST_P(BatchWriteTest, AtomicInsertsFillTheIndexToItsCapacity) {
  for (int first = 0; first < 4096; first += kMaxAtomicWriteCount) {
    WriteList list;
    for (std::size_t index = 0; index < kMaxAtomicWriteCount; ++index) {
      list.add_write("t", std::to_string(first + index), "value");
    }
    ASSERT_THAT(writer_->put_atomic(list.writes), IsOk());
  }
  EXPECT_EQ(get_or_throw(open_inspector().check()).value_count, 4096);
}

// The accounts span several groups of one batch, so the reader must repeat passes and pause
// writers.
TEST_P(BatchWriteTest, EveryBatchSeesTheSameTotalDuringTransfers) {
  constexpr std::size_t kAccountCount = 300;
  std::vector<std::string> names(kAccountCount);
  std::vector<std::int64_t> balances(kAccountCount);
  std::vector<Lookup> lookups(kAccountCount);
  for (std::size_t index = 0; index < kAccountCount; ++index) {
    names[index] = std::to_string(index);
    lookups[index] = {{"bank", names[index]},
                      std::as_writable_bytes(std::span(&balances[index], 1))};
    get_or_throw(writer_->put(lookups[index].key, lookups[index].output));
  }
  std::atomic<int> transfer_count = 0;
  const auto run_transfers = [&](const std::stop_token& stop, std::size_t seed) {
    Session session = open_session(seed);
    std::mt19937_64 random(seed);
    while (!stop.stop_requested()) {
      std::array<std::int64_t, 2> amounts{};
      std::array<Write, 2> writes;
      for (std::size_t side = 0; side < 2; ++side) {
        const Key key{"bank", names[random() % (kAccountCount / 2) * 2 + side]};
        const auto bytes = std::as_writable_bytes(std::span(&amounts[side], 1));
        writes[side] = {key, bytes, get_or_throw(session.get(key, bytes)).version};
        amounts[side] += side == 0 ? 1 : -1;
      }
      const Status status = session.put_atomic(writes);
      ASSERT_TRUE(status || has_error(status, ErrorCode::conflict)) << status.error().describe();
      transfer_count += status ? 1 : 0;
    }
  };
  const std::array threads{std::jthread(run_transfers, 0), std::jthread(run_transfers, 1),
                           std::jthread(run_transfers, 2)};
  for (int batch_count = 0; batch_count < 300 || transfer_count < 20'000; ++batch_count) {
    ASSERT_THAT(reader_->get_batch(lookups), IsOk());
    ASSERT_TRUE(std::ranges::all_of(
        lookups, [](const Lookup& lookup) { return lookup.result.has_value(); }));
    ASSERT_EQ(std::reduce(balances.begin(), balances.end()), 0);
    ASSERT_FALSE(HasFailure());
  }
}

INSTANTIATE_TEST_SUITE_P(CacheModes, BatchWriteTest,
                         testing::Values(CacheMode::fast, CacheMode::adversarial),
                         [](const auto& info) {
                           return info.param == CacheMode::fast ? "fast" : "adversarial";
                         });

}  // namespace
}  // namespace rackpool::test
