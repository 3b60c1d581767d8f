// A put_batch with writes of several tenants, one of which is at its quota.
#include "core/rack_fixture.h"

namespace rackpool::test {
namespace {

using BatchQuotaTest = RackFixture;

// The overwrites exceed the pool's size, so some of them must wait for cleaning.
TEST_F(BatchQuotaTest, WritesAfterAQuotaRefusalStillWaitForSpace) {
  create_rack({.pool_bytes = 16 * kMebibyte, .tenant_quota_percent = 25, .renew_deadline = 60s});
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  const std::string value(16'000, 'v');
  for (int index = 0; session.put({"full", std::to_string(index)}, to_bytes(value));) ++index;

  const std::string large_value(kMaxValueBytes, 'v');
  std::vector<Write> writes(2000, {{"active", "key"}, to_bytes(value)});
  writes.front() = {{"full", "large"}, to_bytes(large_value)};
  EXPECT_THAT(session.put_batch(writes), FailsWith(ErrorCode::full));
  EXPECT_THAT(writes.front().result, FailsWith(ErrorCode::full));
  EXPECT_EQ(std::ranges::count_if(writes, [](const Write& write) { return !write.result; }), 1);
}

}  // namespace
}  // namespace rackpool::test
