#include "services/registry/address_scope.h"

#include "registry/client_fixture.h"

namespace rackpool::registry::testing {
namespace {

// Opens no connection.
TEST(AddressScopeTest, ClassifiesBothFamilies) {
  for (const char* address : {"127.9.0.1", "0.0.0.0", "169.254.1.1", "::1", "[::1]",
                              "::", "fe80::1%eth0", "::ffff:127.0.0.1"})
    EXPECT_EQ(get_address_scope(address), AddressScope::local) << address;
  for (const char* address :
       {"10.0.0.1", "172.31.255.255", "192.168.0.1", "100.64.0.1", "fd12::1", "[::ffff:a00:1]"})
    EXPECT_EQ(get_address_scope(address), AddressScope::private_network) << address;
  for (const char* address :
       {"172.32.0.1", "192.0.2.1", "100.128.0.1", "2001:db8::1", "registry.example", ""})
    EXPECT_EQ(get_address_scope(address), AddressScope::global) << address;
}

using DescriptorUrlTest = ClientFixture;

TEST_F(DescriptorUrlTest, ReachesNoInternalHostEvenOverAnIdleConnection) {
  MockServer service(get_blob_handler());
  MockServer registry([](const MockRequest&) { return MockResponse{404}; });
  // The author of an image is not trusted even if its registry is.
  options_.hosts[registry.get_host()] = {};
  ASSERT_THAT(read_blob(service.get_host()), IsOk());
  const std::string port = service.get_host().substr(service.get_host().find(':'));
  descriptor_.urls = {"http://127.0.0.1" + port, "http://localhost" + port};
  EXPECT_THAT(read_blob(registry.get_host()), FailsWith(ErrorCode::io_error, "internal address"));
  EXPECT_EQ(service.list_requests().size(), 1);
}

TEST_F(DescriptorUrlTest, OutageIsNotHiddenByADenialOfTheRegistry) {
  MockServer storage([](const MockRequest&) { return MockResponse{503}; });
  MockServer registry([](const MockRequest&) { return MockResponse{403}; });
  options_.hosts[storage.get_host()] = {};
  descriptor_.urls = {"http://" + storage.get_host()};
  EXPECT_THAT(read_blob(registry.get_host()), FailsWith(ErrorCode::io_error, "HTTP 503"));
}

}  // namespace
}  // namespace rackpool::registry::testing
