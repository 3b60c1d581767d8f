// malloc can wait for the process's mmap lock until the node is fenced, so no call of the library
// allocates inside a read section.
#include <fcntl.h>
#include <gtest/gtest-spi.h>

#include <fstream>
#include <future>
#include <latch>

#include "core/base/parallel.h"
#include "core/fabric/pool_file/pool_file.h"
#include "core/fabric/transport/native/mailbox_server.h"
#include "core/fabric/transport/tcp/credentials.h"
#include "core/node/access.h"
#include "core/node/session_state.h"
#include "core/node/tenant_quotas.h"
#include "core/rack_fixture.h"
#include "rackpool/rackpool.h"
#include "services/pool_process/pool_server.h"

namespace {

constinit thread_local const rackpool::SectionStack* watched_sections = nullptr;
constinit thread_local int allocation_count = 0;
constinit std::atomic<int> lease_thread_allocation_count = 0;
// Only OpenSSL may use malloc's thread cache, which takes no lock.
constinit bool accepts_cached_blocks = false;
// If positive, the call of operator new that decrements it to zero throws.
constinit thread_local int failure_countdown = 0;

// Counts the small blocks that the thread has freed and not allocated again, by size class.
class ThreadCacheModel {
 public:
  // Returns whether the cache had a block for `size`.
  bool record_allocation(void* block, std::size_t size) {
    const std::size_t size_class = (std::max<std::size_t>(size, 9) - 9) / 16;
    if (size_class >= cached_counts_.size()) return false;
    const std::size_t index = allocation_count_++ % blocks_.size();
    blocks_[index] = block;
    size_classes_[index] = size_class;
    if (cached_counts_[size_class] == 0) return false;
    --cached_counts_[size_class];
    return true;
  }

  void record_free(void* block) {
    const std::size_t index = std::ranges::find(blocks_, block) - blocks_.begin();
    if (block == nullptr || index == blocks_.size()) return;
    blocks_[index] = nullptr;
    ++cached_counts_[size_classes_[index]];
  }

 private:
  std::array<int, 4> cached_counts_{};
  // The latest small allocations.
  std::array<void*, 16> blocks_{};
  std::array<std::size_t, 16> size_classes_{};
  std::size_t allocation_count_ = 0;
};
constinit thread_local ThreadCacheModel thread_cache;

void* count_allocation(void* block) {
  if (watched_sections != nullptr && watched_sections->is_open()) ++allocation_count;
  if (rackpool::is_lease_thread()) ++lease_thread_allocation_count;
  return block;
}

}  // namespace

// NOLINTBEGIN: the C library names them.
extern "C" {
void __libc_free(void* block);
void* __libc_malloc(std::size_t size);
void* __libc_memalign(std::size_t alignment, std::size_t size);

void free(void* block) noexcept {
  thread_cache.record_free(block);
  __libc_free(block);
}
void* malloc(std::size_t size) noexcept {
  void* const block = __libc_malloc(size);
  if (accepts_cached_blocks && thread_cache.record_allocation(block, size)) return block;
  return count_allocation(block);
}
void* aligned_alloc(std::size_t alignment, std::size_t size) noexcept {
  return count_allocation(__libc_memalign(alignment, size));
}
int posix_memalign(void** block, std::size_t alignment, std::size_t size) noexcept {
  return (*block = count_allocation(__libc_memalign(alignment, size))) == nullptr ? ENOMEM : 0;
}
}
void* operator new(std::size_t size) {
  if (failure_countdown > 0 && --failure_countdown == 0) throw std::bad_alloc();
  return count_allocation(__libc_malloc(size));
}
// NOLINTEND

namespace rackpool::test {
namespace {

constexpr std::array<std::size_t, 6> kValueSizes{0, 64, 4096, 4097, 100'000, kMaxValueBytes};
constexpr std::size_t kKeyCount = 600;

// On the "linked" port, a round-trip latency sends every access through the link.
class AllocationTest : public RackFixture, public testing::WithParamInterface<std::string> {
 protected:
  void SetUp() override {
    PoolOptions options{.pool_bytes = 256 * kMebibyte,
                        .node_count = 4,
                        .index_capacity = 4096,
                        .round_trip_latency = GetParam() == "linked" ? 1ns : 0ns};
    options.is_remote = GetParam() == "tcp";
    options.is_native = GetParam() == "native";
    ASSERT_THAT(create_pool(directory_ / "pool", options), IsOk());
    if (options.is_native) {
      mailbox_server_ = get_or_throw(
          native::open_system_host(directory_ / "pool").and_then(native::MailboxServer::start));
    }
    if (options.is_remote) {
      ASSERT_THAT(create_credentials(directory_ / "credentials"), IsOk());
      tcp_server_ = get_or_throw(tcp::PoolServer::start(
          {directory_ / "pool", "127.0.0.1:0", directory_ / "credentials", 2}));
      std::ofstream(directory_ / "pool.address") << tcp_server_->get_address();
    }
    accepts_cached_blocks = options.is_remote;
    Session session = get_or_throw(node_.emplace(join_node(0)).open_session());
    for (std::size_t index = 0; index < kKeyCount; ++index) {
      names_.push_back(std::to_string(index) + std::string(index, 'n'));
      outputs_.emplace_back(kValueSizes[index < kValueSizes.size() ? index : index % 4], 'v');
      ASSERT_THAT(session.put(get_key(index), to_bytes(outputs_[index])), IsOk());
    }
    for (std::size_t index = 0; index < kKeyCount; ++index)
      lookups_.push_back({get_key(index), to_mutable_bytes(outputs_[index])});
    lookups_.push_back({{"tenant", "absent"}});
  }

  [[nodiscard]] Key get_key(std::size_t index) const { return {"tenant", names_[index]}; }

  static int count_allocations(Session& session, const std::function<void(Session&)>& call) {
    thread_cache = {};
    allocation_count = 0;
    watched_sections = &detail::Access::get_state(session).get_sections();
    call(session);
    watched_sections = nullptr;
    return allocation_count;
  }
  // On a new thread and a new session, whose scratch has yet to grow.
  int count_allocations(const std::function<void(Session&)>& call) {
    Session session = get_or_throw(node_->open_session());
    int count = 0;
    std::jthread([&] { count = count_allocations(session, call); }).join();
    return count;
  }

  std::unique_ptr<native::MailboxServer> mailbox_server_;
  std::unique_ptr<tcp::PoolServer> tcp_server_;
  std::optional<Node> node_;
  std::vector<std::string> names_;
  std::vector<std::string> outputs_;
  std::vector<Lookup> lookups_;
};

TEST_P(AllocationTest, ApplicationsOwnAllocationIsCounted) {
  EXPECT_GT(count_allocations([&](Session& session) {
              const ReadSection section = session.begin_read();
              names_.emplace_back(1000, 'x');
            }),
            0);
}

TEST_P(AllocationTest, RenewalsAndLeaseScans) {
  Session session = get_or_throw(node_->open_session());
  Membership& membership = detail::Access::get_state(session).get_member().membership;
  ASSERT_TRUE(wait_until([&] { return membership.is_ticker(); }));
  lease_thread_allocation_count = 0;
  const Epoch end_epoch = membership.get_sections().get_node_epoch() + 40;
  ASSERT_TRUE(wait_until([&] { return membership.get_sections().get_node_epoch() >= end_epoch; }));
  EXPECT_EQ(lease_thread_allocation_count, 0);
}

TEST_P(AllocationTest, BoostOfALateSection) {
  Session session = get_or_throw(node_->open_session());
  SectionTable table(Epoch{1}, detail::Access::get_state(session).get_member().port);
  SectionStack sections(table, table.claim_slot());
  const SectionGuard late_section(sections);
  EXPECT_EQ(count_allocations(session,
                              [&](Session&) {
                                watched_sections = &sections;
                                table.boost_sections_before(Epoch{2});
                              }),
            0);
}

TEST_P(AllocationTest, SingleLookups) {
  for (std::size_t index = 0; index < kValueSizes.size(); ++index) {
    EXPECT_EQ(count_allocations([&](Session& session) {
                EXPECT_EQ(get_or_throw(session.get_string(get_key(index))), outputs_[index]);
              }),
              0);
  }
}

// Over TCP, only the first eight threads have opened a connection when they registered.
TEST_P(AllocationTest, ConcurrentLookups) {
  constexpr int kThreadCount = 24;
  std::latch start(kThreadCount);
  std::atomic<int> total_count = 0;
  std::vector<std::jthread> threads(kThreadCount);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      Session reader = get_or_throw(node_->open_session());
      start.arrive_and_wait();
      for (int round = 0; round < 50; ++round) {
        total_count += count_allocations(
            reader, [&](Session& session) { EXPECT_TRUE(session.get_string(get_key(1))); });
      }
    });
  }
  threads.clear();
  EXPECT_EQ(total_count, 0);
}

TEST_P(AllocationTest, BatchWithAnInvalidKey) {
  lookups_.push_back({{"", "no tenant"}});
  EXPECT_EQ(count_allocations([&](Session& session) { EXPECT_TRUE(session.get_batch(lookups_)); }),
            0);
  EXPECT_THAT(lookups_.back().result, FailsWith(ErrorCode::invalid_argument, "tenant name"));
}

TEST_P(AllocationTest, LookupsInTheApplicationsSection) {
  EXPECT_EQ(count_allocations([&](Session& session) {
              ReadSection section = session.begin_read();
              const Result<ObjectView> view = section.find(get_key(5));
              EXPECT_TRUE(view && view->load(1, to_mutable_bytes(outputs_[4])));
              EXPECT_TRUE(section.get_batch(lookups_));
            }),
            0);
}

TEST_P(AllocationTest, Scan) {
  EXPECT_EQ(count_allocations([](Session& session) {
              EXPECT_TRUE(session.scan({.reads_values = true}, [](const auto&) { return true; }));
            }),
            0);
}

TEST_P(AllocationTest, Writes) {
  std::vector<Write> writes(kKeyCount);
  for (std::size_t index = 0; index < kKeyCount; ++index) writes[index].key = get_key(index);
  EXPECT_EQ(count_allocations([&](Session& session) {
              EXPECT_TRUE(session.erase(get_key(0)));
              EXPECT_TRUE(session.put(get_key(0), {}));
              EXPECT_TRUE(session.put_atomic(std::span(writes).first(kMaxAtomicWriteCount)));
              EXPECT_TRUE(session.put_batch(writes));
            }),
            0);
}

// A known issue: the assertion inside EXPECT_NONFATAL_FAILURE is expected to fail.
TEST_P(AllocationTest, FirstPutOfATenantInTheApplicationsSection) {
  const int count = count_allocations([](Session& session) {
    const ReadSection section = session.begin_read();
    EXPECT_TRUE(session.put({"new tenant", "key"}, {}));
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count, 0), "count");
}

TEST_P(AllocationTest, PutAtTheByteQuotaInTheApplicationsSection) {
  const Key key{"limited", "key"};
  Session owner = get_or_throw(node_->open_session());
  ASSERT_THAT(set_own_quota(owner, key.tenant, /*max_bytes=*/1, /*max_key_count=*/0), IsOk());
  ASSERT_THAT(owner.put(key, {}), FailsWith(ErrorCode::full, "whose quota is 1 bytes"));
  // The next put then lists the account for another flush.
  const TenantAccounts& accounts = detail::Access::get_state(owner).get_member().tenant_accounts;
  ASSERT_TRUE(wait_until([&] { return !accounts.needs_flush(); }));
  EXPECT_EQ(count_allocations([&](Session& session) {
              ReadSection section = session.begin_read();
              EXPECT_TRUE(section.find(get_key(1)));
              EXPECT_TRUE(has_error(session.put(key, {}), ErrorCode::full));
            }),
            0);
}

TEST_P(AllocationTest, DamageIsReportedAfterTheSection) {
  Session reader = get_or_throw(node_->open_session());
  detail::SessionState& state = detail::Access::get_state(reader);
  FoundObject found{};
  ASSERT_THAT(state.look_up(ObjectKind::value, {&lookups_[4], 1}, {&found, 1}), IsOk());
  const FileDescriptor file(::open((directory_ / "pool").c_str(), O_RDWR | O_CLOEXEC));
  const off_t offset = PoolFileLayout(state.get_member().layout.geometry).address_space +
                       to_integer(found.slot.get_offset());
  ASSERT_EQ(::pwrite(file.get(), outputs_[1].data(), 64, offset), 64);
  EXPECT_EQ(count_allocations([&](Session& session) {
              EXPECT_THAT(session.get_string(get_key(4)), FailsWith(ErrorCode::corrupt, "damaged"));
              EXPECT_TRUE(session.put(get_key(4), {}));
            }),
            0);
  EXPECT_GE(node_->get_counters().damage_count, 2);
}

TEST_P(AllocationTest, CInterface) {
  rackpool_node* node = nullptr;
  rackpool_session* session = nullptr;
  ASSERT_EQ(rackpool_join(directory_.c_str(), &node), RACKPOOL_OK);
  ASSERT_EQ(rackpool_open_session(node, -1, &session), RACKPOOL_OK);
  std::vector<rackpool_lookup> lookups(kKeyCount);
  for (std::size_t index = 0; index < kKeyCount; ++index) {
    lookups[index] = {{"tenant", names_[index].data(), names_[index].size()},
                      outputs_[index].data(),
                      outputs_[index].size()};
  }
  // A rackpool_session starts with its Session.
  EXPECT_EQ(count_allocations(*reinterpret_cast<Session*>(session),
                              [&](Session&) {
                                EXPECT_EQ(rackpool_get(session, &lookups[5]), RACKPOOL_OK);
                                EXPECT_EQ(rackpool_get_batch(session, lookups.data(), kKeyCount),
                                          RACKPOOL_OK);
                                EXPECT_EQ(rackpool_erase(session, &lookups[5].key), RACKPOOL_OK);
                              }),
            0);
  rackpool_close_session(session);
  rackpool_leave(node);
}

TEST_P(AllocationTest, AsynchronousPutThatRunsOutOfMemoryCompletesOnce) {
  Session session = get_or_throw(node_->open_session());
  ASSERT_THAT(session.check_attached(), IsOk());
  std::array<PutCompletion, 2> completions;
  session.put_async({{"t", "key"}, to_bytes("value")}, 2);
  // The session's first batch allocates its scratch.
  failure_countdown = 1;
  ASSERT_EQ(session.wait_for_completions(completions), 1);
  EXPECT_EQ(std::exchange(failure_countdown, 0), 0);
  EXPECT_TRUE(has_error(completions[0].result, ErrorCode::outcome_unknown));

  session.put_async({{"t", "key"}, to_bytes("value")}, 3);
  ASSERT_EQ(session.wait_for_completions(completions), 1);
  EXPECT_EQ(completions[0].tag, 3);
  EXPECT_THAT(completions[0].result, IsOk());
}

INSTANTIATE_TEST_SUITE_P(Ports, AllocationTest,
                         testing::Values("direct", "linked", "tcp", "native"),
                         [](const auto& info) { return info.param; });

// A round trip opens no connection, so it would wait forever for one that an exception has leaked.
class ConnectionLeakTest : public AllocationTest {
 protected:
  void SetUp() override {
    AllocationTest::SetUp();
    // The node would fence the links, which renew no lease.
    node_.reset();
    fabric_ = get_or_throw(open_fabric({.address = tcp_server_->get_address(),
                                        .credentials_directory = directory_ / "credentials"}));
    revoker_ = get_or_throw(fabric_->attach({.node_id = NodeId{1}}));
  }

  // Expects that a round trip returns after `operation`. Returns whether `operation` has thrown.
  bool run_on_new_link(const std::function<void(Link&)>& operation) {
    const std::unique_ptr<Link> link = get_or_throw(fabric_->attach({.node_id = NodeId{2}}));
    link->reserve_lease_channel();
    const bool has_thrown = !catch_exceptions([&] { operation(*link); });
    failure_countdown = 0;
    std::array<WordOperation, 1> loads{};
    const auto round_trip = std::async(std::launch::async, [&] { link->execute(loads); });
    EXPECT_EQ(round_trip.wait_for(20s), std::future_status::ready);
    link->detach();
    revoker_->revoke({{link->get_incarnation()}});
    return has_thrown;
  }

  std::shared_ptr<Fabric> fabric_;
  std::unique_ptr<Link> revoker_;
};

TEST_P(ConnectionLeakTest, ExceptionInAHandshake) {
  int failure_index = 0;
  const auto register_thread = [&](Link& link) {
    failure_countdown = ++failure_index;
    link.register_thread();
  };
  while (run_on_new_link(register_thread)) ASSERT_FALSE(HasFailure()) << failure_index;
  EXPECT_GT(failure_index, 1);
}

TEST_P(ConnectionLeakTest, ExceptionInARoundTrip) {
  std::vector<std::byte> output(4 * kMebibyte);
  EXPECT_TRUE(run_on_new_link([&](Link& link) {
    link.stream_lines({{LineRead{PoolOffset{0}, output}}},
                      [](std::size_t) { throw std::bad_alloc(); });
  }));
}

INSTANTIATE_TEST_SUITE_P(Ports, ConnectionLeakTest, testing::Values("tcp"));

}  // namespace
}  // namespace rackpool::test
