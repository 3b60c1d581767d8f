// A put that has failed leaves no object, which an old slot of a torn file could reference.
#include "core/fabric/pool_file/pool_file.h"
#include "core/index/object_reader.h"
#include "core/rack_fixture.h"

namespace rackpool::test {
namespace {

constexpr Key kKey{"tenant", "key"};
constexpr Key kOtherKey{"tenant", "other"};

class RefusedPutTest : public RackFixture {
 protected:
  void SetUp() override { create_rack({.pool_bytes = 16 * kMebibyte, .renew_deadline = 30s}); }

  // Counts the objects with an intact header, linked or not, whose value is `value`.
  int count_objects(std::string_view value) {
    const PoolFile file = get_or_throw(PoolFile::open(directory_ / "pool"));
    const Layout layout = get_or_throw(Layout::parse(file.get_geometry()));
    std::vector<std::byte> bytes(layout.get_data_bytes());
    get_or_throw(
        file.read_bytes(PoolFileLayout(layout.geometry).get_position(layout.data_begin), bytes));
    int count = 0;
    for (std::size_t position = 0; position < bytes.size(); position += kLineBytes) {
      const Bytes object = Bytes(bytes).subspan(position);
      if (!parse_key(layout, ObjectKind::value, layout.data_begin + position, object)) continue;
      const ObjectHeader header = ObjectHeader::decode(object.data());
      count += std::ranges::equal(object.subspan(header.get_value_position(), header.value_size),
                                  to_bytes(value))
                   ? 1
                   : 0;
    }
    return count;
  }
};

TEST_F(RefusedPutTest, FailedConditionWritesNoObject) {
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  const Version outdated = get_or_throw(session.put(kKey, to_bytes("saved")));
  get_or_throw(session.put(kKey, to_bytes("saved")));
  const Bytes value = to_bytes("refused");
  EXPECT_THAT(session.put(kKey, value, outdated), FailsWith(ErrorCode::conflict));
  EXPECT_THAT(session.put(kKey, value, kAbsent), FailsWith(ErrorCode::conflict));
  EXPECT_THAT(session.put(kOtherKey, value, outdated), FailsWith(ErrorCode::conflict));
  std::array<Write, 2> writes{{{kKey, value, outdated}, {kOtherKey, value}}};
  EXPECT_THAT(session.put_atomic(writes), FailsWith(ErrorCode::conflict));
  writes[1].value = to_bytes("saved");
  EXPECT_THAT(session.put_batch(writes), FailsWith(ErrorCode::conflict));
  EXPECT_THAT(writes[0].result, FailsWith(ErrorCode::conflict));
  EXPECT_THAT(writes[1].result, IsOk());
  EXPECT_EQ(count_objects("refused"), 0);
  EXPECT_EQ(count_objects("saved"), 3);
}

// The first write of each batch invalidates the condition of the second.
TEST_F(RefusedPutTest, ConditionThatFailsAtTheCommitErasesItsObject) {
  constexpr int kBatchCount = 200;
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  Version version = get_or_throw(session.put(kKey, to_bytes("saved")));
  for (int count = 0; count < kBatchCount; ++count) {
    std::array<Write, 2> writes{{{kKey, to_bytes("saved")}, {kKey, to_bytes("refused"), version}}};
    ASSERT_THAT(session.put_batch(writes), FailsWith(ErrorCode::conflict));
    version = get_or_throw(std::move(writes[0].result));
  }
  EXPECT_EQ(count_objects("refused"), 0);
  EXPECT_THAT(session.erase(kKey, version), IsOk());
  expect_all_free();
  EXPECT_EQ(node.get_counters().damage_count, 0);
}

}  // namespace
}  // namespace rackpool::test
