#include <list>

#include "core/rack_fixture.h"
#include "services/gateway/request_processor.h"
#include "services/gateway/tokens.h"

namespace rackpool::gateway {
namespace {

using namespace std::chrono_literals;

class RevocationTest : public test::RackFixture {};

TEST_F(RevocationTest, ARoundEndsOnceItsTokensNeedARefresh) {
  create_rack({.renew_deadline = 30s, .lease_duration = 60s});
  Node node = join_node(0);
  TenantDirectory directory(100, 16 * test::kMebibyte);
  TenantStore store(node, directory, directory.get_tenant("tenant"));
  std::list<Client> clients;
  std::vector<Client*> pointers;
  while (clients.size() < 3) {
    Client& client = clients.emplace_back(1, directory.get_tenant("tenant"));
    client.input.append(to_bytes("INCR counter\n"));
    client.has_request = true;
    pointers.push_back(&client);
  }
  store.refresh_tokens(std::chrono::steady_clock::now() - kTokenCacheDuration);
  EXPECT_EQ(RequestProcessor(store).process_requests(pointers, TimePoint::max()), pointers[1]);
  EXPECT_EQ(get_or_throw(get_or_throw(node.open_session()).get_string({"tenant", "counter"})), "1");
}

TEST_F(RevocationTest, RevokingOneTokenWritesNoValue) {
  create_rack({.renew_deadline = 30s, .lease_duration = 60s});
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  const TokenHash revoked = hash_password(get_or_throw(create_token(session, "tenant")));
  const TokenHash kept = hash_password(get_or_throw(create_token(session, "tenant")));
  const auto list_versions = [&] {
    std::vector<std::uint64_t> sequences;
    const auto add_sequence = [&](const ScanEntry& entry) {
      sequences.push_back(entry.info.version.sequence);
      return true;
    };
    EXPECT_THAT(session.scan({}, add_sequence), IsOk());
    return sequences;
  };
  const std::vector<std::uint64_t> earlier_versions = list_versions();
  ASSERT_THAT(revoke_tokens(session, "tenant", format_token_id(revoked)), IsOk());
  EXPECT_THAT(list_versions(), testing::IsSubsetOf(earlier_versions));
  EXPECT_THAT(get_or_throw(load_tokens(session, "tenant")), testing::ElementsAre(kept));
  ASSERT_THAT(revoke_tokens(session, "tenant", std::nullopt), IsOk());
  // The markers of the two tokens remain.
  EXPECT_THAT(list_versions(),
              testing::AllOf(testing::SizeIs(2), testing::IsSubsetOf(earlier_versions)));
}

TEST_F(RevocationTest, AnImportRestoresNoRevokedTokenThatHadNoMarker) {
  create_rack({.renew_deadline = 30s, .lease_duration = 60s});
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  // The values that release 0.3.0 has for three tokens.
  const std::array hashes{hash_password("first"), hash_password("second"), hash_password("third")};
  TokenValues values;
  std::string list;
  for (const TokenHash& hash : hashes) {
    list.append(hash.begin(), hash.end());
    values[std::string(kMaxTenantBytes, '#').append(hash.begin(), hash.end())] = "";
  }
  values["tenant"] = list;
  for (const auto& [name, value] : values)
    get_or_throw(session.put({kTokenTenant, name}, to_bytes(value.value_or(""))));
  const auto import_values = [&] {
    get_or_throw(import_tokens(
        session, values,
        [](std::string_view, const TokenHash&, bool is_revoked) { EXPECT_TRUE(is_revoked); }));
    return get_or_throw(load_tokens(session, "tenant"));
  };

  ASSERT_THAT(revoke_tokens(session, "tenant", format_token_id(hashes[0])), IsOk());
  EXPECT_THAT(import_values(), testing::ElementsAre(hashes[1], hashes[2]));
  ASSERT_THAT(revoke_tokens(session, "tenant", std::nullopt), IsOk());
  EXPECT_THAT(import_values(), testing::IsEmpty());
}

}  // namespace
}  // namespace rackpool::gateway
