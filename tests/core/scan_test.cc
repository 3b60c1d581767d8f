// Iteration over keys, and the conditional erase that an expiry thread combines with it.
#include <map>

#include "core/rack_fixture.h"

namespace rackpool::test {
namespace {

// Maps "tenant/name" to the value.
using Values = std::map<std::string, std::string>;

class ScanTest : public RackFixture {
 protected:
  void SetUp() override {
    create_rack({.index_capacity = 20'000});
    nodes_.push_back(join_node(0));
    nodes_.push_back(join_node(1));
    writer_ = get_or_throw(nodes_[0].open_session());
    reader_ = get_or_throw(nodes_[1].open_session());
  }

  static std::string join_key(Key key) {
    return std::string(key.tenant) + "/" + std::string(key.name);
  }

  Values put_values(std::string_view tenant, const std::string& prefix, int count,
                    std::size_t size) {
    Values values;
    for (int index = 0; index < count; ++index) {
      const std::string name = prefix + std::to_string(index);
      const std::string& value = values[join_key({tenant, name})] = make_value(index, size);
      get_or_throw(writer_->put({tenant, name}, to_bytes(value)));
    }
    return values;
  }

  // Scans every part in turn.
  Values scan_values(ScanOptions options) {
    Values values;
    const auto add_entry = [&](const ScanEntry& entry) {
      const std::string value(reinterpret_cast<const char*>(entry.value.data()),
                              entry.value.size());
      EXPECT_TRUE(values.emplace(join_key(entry.key), value).second);
      return true;
    };
    for (options.reads_values = true; options.part_index < options.part_count;
         ++options.part_index) {
      EXPECT_THAT(reader_->scan(options, add_entry), IsOk());
    }
    return values;
  }

  std::vector<Node> nodes_;
  std::optional<Session> writer_;
  std::optional<Session> reader_;
};

TEST_F(ScanTest, VisitsEachSelectedValueOnceInAnyNumberOfParts) {
  const Values large = put_values("a", "large", 5, kMaxValueBytes);
  Values expected = large;
  expected.merge(put_values("a", "small", 3000, 10));
  expected.merge(put_values("a", "empty", 10, 0));
  expected.merge(put_values("a", std::string(kMaxKeyBytes - 3, 'k'), 300, 5000));
  Values other = put_values("ab", "large", 100, 300);
  EXPECT_TRUE(scan_values({.tenant = "a", .prefix = "la"}) == large);
  EXPECT_TRUE(scan_values({.tenant = "a"}) == expected);
  EXPECT_THAT(scan_values({.tenant = "b"}), testing::IsEmpty());
  expected.merge(other);
  for (const std::uint64_t part_count : {1, 7, 6000}) {
    EXPECT_TRUE(scan_values({.part_count = part_count}) == expected) << part_count;
  }
}

TEST_F(ScanTest, VisitorGetsSizesAndVersionsAndMayUseTheSession) {
  put_values("a", std::string(200, 'k'), 2000, 6000);
  const Values other = put_values("b", "key", 100, 1);
  const auto erase_entry = [&](const ScanEntry& entry) {
    EXPECT_EQ(entry.info.size, 6000);
    return reader_->erase(entry.key, entry.info.version).has_value();
  };
  ASSERT_THAT(reader_->scan({.tenant = "a"}, erase_entry), IsOk());
  EXPECT_EQ(scan_values({}), other);
}

TEST_F(ScanTest, ConcurrentUpdatesNeitherHideNorRepeatAKey) {
  const Values expected = put_values("a", "key", 2000, 100);
  const std::jthread updater([this](const std::stop_token& stop) {
    while (!stop.stop_requested()) put_values("a", "key", 2000, 100);
  });
  for (int round = 0; round < 20; ++round) ASSERT_TRUE(scan_values({}) == expected);
}

TEST_F(ScanTest, StopsWhenTheVisitorAsksOrTheNodeIsFenced) {
  put_values("a", "key", 3000, 1);
  int visit_count = 0;
  EXPECT_THAT(reader_->scan({}, [&](const ScanEntry&) { return ++visit_count < 5; }), IsOk());
  EXPECT_EQ(visit_count, 5);
  const auto leave_rack = [&](const ScanEntry&) {
    nodes_[1].leave();
    return true;
  };
  EXPECT_THAT(reader_->scan({.part_index = 2, .part_count = 2}, leave_rack),
              FailsWith(ErrorCode::invalid_argument, "part_index is 2"));
  EXPECT_THAT(reader_->scan({}, leave_rack), FailsWith(ErrorCode::fenced));
}

TEST_F(ScanTest, ConditionalEraseKeepsARenewedValue) {
  const Key key{"tenant", "session"};
  const Version first = get_or_throw(writer_->put(key, to_bytes("expired")));
  const VersionedValue seen = get_or_throw(reader_->get_versioned(key));
  EXPECT_EQ(seen.value, "expired");
  EXPECT_EQ(seen.version, first);
  const Version second = get_or_throw(writer_->put(key, to_bytes("renewed")));
  EXPECT_THAT(reader_->erase(key, first), FailsWith(ErrorCode::conflict));
  EXPECT_THAT(reader_->erase(key, kAbsent), FailsWith(ErrorCode::conflict));
  EXPECT_THAT(reader_->erase(key, second), IsOk());
  EXPECT_THAT(reader_->erase(key, second), FailsWith(ErrorCode::not_found));
}

}  // namespace
}  // namespace rackpool::test
