// Over TCP, a page read leaves the update of its segment's usage word to the sealing job.
#include <fstream>

#include "core/fabric/transport/tcp/credentials.h"
#include "core/node/access.h"
#include "core/node/session_state.h"
#include "core/rack_fixture.h"
#include "rackpool/page_cache.h"
#include "services/pool_process/pool_server.h"

namespace rackpool::test {
namespace {

constexpr Key kKey{"tenant", "page"};

class TcpPageHitTest : public RackFixture {
 protected:
  void SetUp() override {
    create_rack({.is_remote = true});
    ASSERT_THAT(create_credentials(directory_ / "credentials"), IsOk());
    server_ = get_or_throw(tcp::PoolServer::start(
        {directory_ / "pool", "127.0.0.1:0", directory_ / "credentials", 2}));
    std::ofstream(directory_ / "pool.address") << server_->get_address();
  }

  std::unique_ptr<tcp::PoolServer> server_;
};

TEST_F(TcpPageHitTest, OnlyTheSealingJobStoresAHit) {
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  detail::SessionState& state = detail::Access::get_state(session);
  Member& member = state.get_member();
  std::string page = make_value(1, 8192);
  ASSERT_THAT(page_cache::insert_page(session, kKey, to_bytes(page)), IsOk());
  Lookup lookup{kKey};
  FoundObject found{};
  ASSERT_THAT(state.look_up(ObjectKind::page, {&lookup, 1}, {&found, 1}), IsOk());
  const SegmentId segment = member.layout.get_segment_id(found.slot.get_offset());
  const auto load_last_use = [&] { return member.segments.load_state(segment).usage.last_use; };
  const auto read_page = [&] {
    get_or_throw(page_cache::read_page(session, kKey, 0, to_mutable_bytes(page)));
  };

  const std::uint64_t insert_word = load_last_use();
  ASSERT_TRUE(wait_until([&] {
    read_page();
    return load_last_use() != insert_word;
  }));

  member.sealing.stop();
  member.page_usage.flush_hits();
  // The rack refreshes the word of a reused segment once for each `renew_deadline`.
  const PoolParameters& parameters = member.layout.parameters;
  const SectionTable& sections = member.membership.get_sections();
  const Epoch refresh_epoch =
      sections.get_node_epoch() + parameters.renew_deadline / parameters.tick_interval;
  ASSERT_TRUE(wait_until([&] { return sections.get_node_epoch() > refresh_epoch; }));
  const std::uint64_t flushed_word = load_last_use();
  read_page();
  EXPECT_EQ(load_last_use(), flushed_word);
  member.sealing.seal_heap(false);
  EXPECT_GT(load_last_use(), flushed_word);
}

}  // namespace
}  // namespace rackpool::test
