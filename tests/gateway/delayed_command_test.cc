// Commands that another client's command or a reservation delays after they were received.
#include <list>

#include "core/index/key_reservation.h"
#include "core/node/access.h"
#include "core/node/session_state.h"
#include "core/rack_fixture.h"
#include "gateway/socketless_client.h"

namespace rackpool::gateway {
namespace {

using namespace std::chrono_literals;

class DelayedCommandTest : public test::RackFixture {
 protected:
  void SetUp() override {
    // No stall of the machine may fence the node.
    create_rack({.renew_deadline = 30s, .lease_duration = 60s});
    node_ = join_node(0);
    session_ = get_or_throw(node_->open_session());
  }

  // Runs one round in which each of `requests` has a client. A later client's DEL calls `delay`.
  // Returns the replies to `requests`.
  std::string run_round(const std::vector<Arguments>& requests,
                        const std::function<void()>& delay) {
    TenantDirectory directory(100, 16 * test::kMebibyte);
    TenantStore store(*node_, directory, directory.get_tenant("tenant"));
    store.set_progress_handler(delay);
    std::list<Client> clients;
    std::vector<Client*> pointers;
    const auto add_client = [&](Arguments request) {
      Client& client = clients.emplace_back(1, directory.get_tenant("tenant"));
      encode_request(request, client.input);
      client.has_request = true;
      pointers.push_back(&client);
    };
    std::ranges::for_each(requests, add_client);
    add_client(std::array<std::string_view, 2>{"DEL", "other"});
    RequestProcessor processor(store);
    // A stall of the machine may end the round before the DEL.
    while (clients.back().has_request) {
      store.refresh_tokens(std::chrono::steady_clock::now());
      processor.process_requests(pointers, TimePoint());
    }
    clients.pop_back();
    std::string replies;
    for (const Client& client : clients) replies += to_text(client.output.get_bytes());
    return replies;
  }
  ExpiryTime get_expiry(std::string_view name) {
    return get_or_throw(session_->get_versioned({"tenant", name})).expiry;
  }

  std::optional<Node> node_;
  std::optional<Session> session_;
};

TEST_F(DelayedCommandTest, BatchOfARevokedTokenIsNotExecuted) {
  ASSERT_THAT(create_token(*session_, "tenant"), IsOk());
  const std::array<std::string_view, 2> read{"GET", "secret"};
  const std::array<std::string_view, 3> write{"SET", "target", "1"};
  bool was_written = false;
  const auto is_written = [&] { return session_->get_string({"tenant", "target"}).has_value(); };
  const std::string replies = run_round({read, write}, [&] {
    EXPECT_THAT(revoke_tokens(*session_, "tenant", std::nullopt), IsOk());
    was_written = is_written();
    EXPECT_THAT(session_->put({"tenant", "secret"}, to_bytes("later")), IsOk());
  });
  EXPECT_THAT(replies, testing::Not(testing::HasSubstr("later")));
  EXPECT_EQ(is_written(), was_written);
}

TEST_F(DelayedCommandTest, TimeToLiveCountsFromTheExecutionOfTheBatch) {
  const std::array<std::string_view, 5> write{"SET", "a", "1", "EX", "1000"};
  ExpiryTime min_expiry{};
  run_round({write}, [&] {
    std::this_thread::sleep_for(300ms);
    if (!session_->get_string({"tenant", "a"}))
      min_expiry = get_or_throw(session_->compute_expiry(1000s - 100ms));
  });
  // A write that has missed its commit deadline stays in its client's input.
  const Result<VersionedValue> value = session_->get_versioned({"tenant", "a"});
  EXPECT_TRUE(!value || value->expiry >= min_expiry);
}

TEST_F(DelayedCommandTest, TimeToLiveCountsFromTheEndOfAReservation) {
  constexpr std::uint64_t kFilter = kAllOnes >> (64 - KeyFilter::kSummaryBits);
  Member& member = detail::Access::get_state(*session_).get_member();
  member.port.register_thread();
  const auto make_reservation = [&] {
    return KeyReservation(member.port, member.layout, member.membership.get_sections(),
                          member.signals);
  };
  for (const char* command : {"SET a 1 EX 1000", "SETEX a 1000 1"}) {
    SocketlessClient client(*node_, "tenant");
    KeyReservation reservation = make_reservation();
    ASSERT_TRUE(reservation.try_reserve(kFilter, kAllOnes));
    ASSERT_TRUE(wait_until([&] { return make_reservation().has_active_filter(kFilter); }));
    std::jthread thread([&] { EXPECT_EQ(client.run_pipeline({command}), "+OK\r\n"); });
    std::this_thread::sleep_for(500ms);
    const ExpiryTime min_expiry = get_or_throw(session_->compute_expiry(1000s - 200ms));
    reservation.release_keys();
    thread.join();
    EXPECT_GE(get_expiry("a"), min_expiry) << command;
    ASSERT_TRUE(wait_until([&] { return !make_reservation().has_active_filter(kFilter); }));
  }
}

}  // namespace
}  // namespace rackpool::gateway
