#include <list>

#include "core/rack_fixture.h"
#include "services/gateway/request_processor.h"

namespace rackpool::gateway {
namespace {

using test::kMebibyte;

class BufferShareTest : public test::RackFixture {};

// The event loop frees memory only between two calls.
TEST_F(BufferShareTest, OneCallExceedsTheShareByAtMostOneReply) {
  create_rack(
      {.renew_deadline = std::chrono::seconds(30), .lease_duration = std::chrono::seconds(60)});
  Node node = join_node(0);
  ASSERT_THAT(
      get_or_throw(node.open_session()).put({"tenant", "a"}, to_bytes(std::string(kMebibyte, 'v'))),
      IsOk());
  for (const char* request : {"*2\r\n$3\r\nGET\r\n$1\r\na\r\n", "MGET a a\n"}) {
    TenantDirectory directory(100, 16 * kMebibyte);
    TenantStore store(node, directory, directory.get_tenant("tenant"));
    std::list<Client> clients;
    std::vector<Client*> pointers;
    while (clients.size() < 50) {
      Client& client = clients.emplace_back(1, directory.get_tenant("tenant"));
      client.input.append(to_bytes(request));
      client.has_request = true;
      pointers.push_back(&client);
    }
    store.refresh_tokens(std::chrono::steady_clock::now() + std::chrono::hours(1));
    RequestProcessor(store).process_requests(pointers, TimePoint::max());
    std::size_t total_bytes = 0;
    for (const Client& client : clients) total_bytes += client.output.get_size();
    EXPECT_THAT(total_bytes, testing::AllOf(testing::Gt(kMebibyte), testing::Le(11 * kMebibyte)));
  }
}

}  // namespace
}  // namespace rackpool::gateway
