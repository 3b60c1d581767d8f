// P7: no tenant receives another tenant's bytes.

#include "promises/rack_test.h"
#include "rackpool/page_cache.h"

namespace rackpool::promises {
namespace {

class TenantTest : public RackTest {};

TEST_P(TenantTest, ValuesPagesAndLocksOfEqualNamesAreSeparate) {
  using namespace std::string_view_literals;
  static constexpr std::array<Key, 5> kKeys{
      {{"a", "bc"}, {"ab", "c"}, {"b", "bc"}, {"a\0"sv, "bc"}, {"a", "\0bc"sv}}};
  start_rack(2);
  get_node(0).run_function([](NodeContext& context) {
    for (std::size_t i = 0; i < kKeys.size(); ++i) {
      get_or_throw(context.session->put(kKeys[i], to_bytes("value" + std::to_string(i)), kAbsent));
      EXPECT_TRUE(get_or_throw(
          page_cache::insert_page(*context.session, kKeys[i], to_bytes(std::to_string(i)))));
    }
    context.lock = get_or_throw(context.session->acquire_lock(kKeys[0]));
  });
  get_node(1).run_function([](NodeContext& context) {
    std::array<char, 1> page{};
    const MutableBytes output = std::as_writable_bytes(std::span(page));
    for (std::size_t i = 0; i < kKeys.size(); ++i) {
      EXPECT_EQ(get_or_throw(context.session->get_string(kKeys[i])), "value" + std::to_string(i));
      EXPECT_EQ(get_or_throw(page_cache::read_page(*context.session, kKeys[i], 0, output)), 1);
      EXPECT_EQ(page[0], '0' + i);
      EXPECT_EQ(get_outcome(context.session->acquire_lock(kKeys[i], 0s)),
                i == 0 ? "timeout" : "ok");
    }
    EXPECT_EQ(get_outcome(context.session->get_string({"c", "bc"})), "not_found");
    EXPECT_EQ(
        get_outcome(page_cache::read_page(*context.session, {kSharedNamespace, "bc"}, 0, output)),
        "not_found");
  });
}

TEST_P(TenantTest, ReusedBlockShowsNoByteOfItsPreviousTenant) {
  constexpr std::size_t kSize = 20'001;
  constexpr std::uint32_t kValueCount = 200;
  start_rack(3, {.pool_bytes = 8 << 20, .segment_bytes = 256 << 10});
  // Tenant "a" fills every block, and the later reader caches as much of that as it can.
  const auto count = static_cast<std::uint32_t>(get_node(0).run_function([](NodeContext& context) {
    std::uint32_t key = 0;
    while (context.session->put({"a", std::to_string(key)}, to_bytes(std::string(kSize, 'a'))))
      ++key;
    return key;
  }));
  get_node(2).run_function([count](NodeContext& context) {
    for (std::uint32_t key = 0; key < count; ++key) {
      get_or_throw(context.session->get_string({"a", std::to_string(key)}));
      get_or_throw(context.session->erase({"a", std::to_string(key)}));
    }
  });
  get_node(0).kill_process();
  wait_for_empty_pool();

  get_node(1).run_function([](NodeContext& context) {
    for (std::uint32_t key = 0; key < kValueCount; ++key) {
      Draft draft =
          get_or_throw(context.session->allocate({"b", std::to_string(key)}, kSize - key));
      get_or_throw(draft.store(key * 67, to_bytes("b")));
      get_or_throw(context.session->publish(std::move(draft)));
    }
  });
  get_node(2).run_function([](NodeContext& context) {
    for (std::uint32_t key = 0; key < kValueCount; ++key) {
      // The output is longer than the value, so it would also show the block's padding.
      std::string output(2 * kSize, '\0');
      const ValueInfo info = get_or_throw(context.session->get(
          {"b", std::to_string(key)}, std::as_writable_bytes(std::span(output))));
      EXPECT_EQ(info.size, kSize - key);
      std::string expected(2 * kSize, '\0');
      expected[key * 67] = 'b';
      ASSERT_TRUE(output == expected) << "key " << key;

      ReadSection section = context.session->begin_read();
      const std::string name = std::to_string(key);
      const Result<ObjectView> view = section.find({"b", name});
      std::array<std::byte, 2> bytes{};
      EXPECT_EQ(get_outcome(view->load(info.size - 1, bytes)), "invalid_argument");
      EXPECT_EQ(get_outcome(view->load(SIZE_MAX, bytes)), "invalid_argument");
    }
  });
}

RACKPOOL_TEST_ON_EVERY_TRANSPORT(TenantTest);

}  // namespace
}  // namespace rackpool::promises
