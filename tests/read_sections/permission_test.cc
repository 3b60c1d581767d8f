// A cleaner retires a segment inside a read section, so that must not wait for another thread's
// mprotect, which can wait for the process's mmap lock until the node is fenced.
#include <sys/syscall.h>
#include <unistd.h>

#include <future>

#include "core/fabric/mapped/mapped_fabric.h"
#include "core/fabric/native/mailbox_server.h"
#include "core/node/access.h"
#include "core/node/session_state.h"
#include "core/rack_fixture.h"

namespace {

constinit thread_local bool blocks_in_mprotect = false;
constinit std::atomic<bool> is_mprotect_blocked = false;

}  // namespace

// NOLINTNEXTLINE: the C library names it.
extern "C" int mprotect(void* address, std::size_t size, int protection) noexcept {
  if (std::exchange(blocks_in_mprotect, false)) {
    is_mprotect_blocked = true;
    is_mprotect_blocked.wait(true);
  }
  return static_cast<int>(::syscall(SYS_mprotect, address, size, protection));
}

namespace rackpool::test {
namespace {

// The parameter is whether the pool is native.
class PermissionTest : public RackFixture, public testing::WithParamInterface<bool> {};

TEST_P(PermissionTest, ReadOnlySegmentChangesOwnerDuringAnotherThreadsMprotect) {
  const std::filesystem::path path = directory_ / "pool";
  ASSERT_THAT(
      create_pool(path, {.pool_bytes = 64 * kMebibyte, .node_count = 1, .is_native = GetParam()}),
      IsOk());
  std::unique_ptr<native::MailboxServer> server;
  if (GetParam())
    server = get_or_throw(native::open_system_host(path).and_then(native::MailboxServer::start));
  // A node with a writer process never calls mprotect.
  const auto open_pool = [&] {
    return GetParam()
               ? open_fabric({directory_})
               : open_mapped_fabric(get_or_throw(PoolFile::open(path)), nullptr, WriteMode::direct);
  };
  Node node = get_or_throw(
      detail::Access::join(open_pool, get_system_runtime(), {.node_id = NodeId{0}}, {}));
  Session session = get_or_throw(node.open_session());
  Member& member = detail::Access::get_state(session).get_member();
  const auto claim_segment = [&member](SegmentId id, bool is_writable) {
    member.port.register_thread();
    blocks_in_mprotect = is_writable;
    const Permission permission{member.port.get_incarnation(), is_writable};
    return member.port.compare_exchange(member.layout.geometry.get_permission_offset(id),
                                        Permission().encode(),
                                        permission.encode()) == Permission().encode();
  };
  auto writer = std::async(std::launch::async, claim_segment, SegmentId{0}, true);
  EXPECT_TRUE(wait_until([] { return is_mprotect_blocked.load(); }));
  auto cleaner = std::async(std::launch::async, claim_segment, SegmentId{1}, false);
  EXPECT_EQ(cleaner.wait_for(10s), std::future_status::ready);
  is_mprotect_blocked = false;
  is_mprotect_blocked.notify_all();
  EXPECT_TRUE(writer.get());
  EXPECT_TRUE(cleaner.get());
}

INSTANTIATE_TEST_SUITE_P(Ports, PermissionTest, testing::Bool());

}  // namespace
}  // namespace rackpool::test
