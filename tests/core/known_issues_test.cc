// Known issues. The assertion inside each EXPECT_NONFATAL_FAILURE is expected to fail.
#include <gtest/gtest-spi.h>
#include <sys/mman.h>

#include <csignal>

#include "core/fabric/pool_file/pool_file.h"
#include "core/index/batch_validator.h"
#include "core/index/key_reservation.h"
#include "core/index/transaction_follower.h"
#include "core/membership/replicated_counter.h"
#include "core/node/access.h"
#include "core/node/session_state.h"
#include "core/rack_fixture.h"
#include "core/reclamation/write_declarations.h"

namespace rackpool::test {
namespace {

constexpr Key kFirstKey{"tenant", "first"};
constexpr Key kLastKey{"tenant", "last"};

// A page whose first store blocks its thread until `resume_thread`. At most one exists at a time.
class StoreTrap {
 public:
  StoreTrap() {
    is_blocked_ = false;
    is_resumed_ = false;
    struct sigaction action = {};
    action.sa_handler = [](int) {
      is_blocked_ = true;
      while (!is_resumed_) std::this_thread::sleep_for(1ms);
    };
    ::sigaction(SIGSEGV, &action, &previous_action_);
  }
  StoreTrap(const StoreTrap&) = delete;
  StoreTrap& operator=(const StoreTrap&) = delete;
  ~StoreTrap() { ::munmap(page_, kDevicePageBytes); }

  [[nodiscard]] MutableBytes get_bytes() const {
    return {static_cast<std::byte*>(page_), kDevicePageBytes};
  }
  static bool has_blocked_thread() { return is_blocked_; }
  void resume_thread() {
    ::mprotect(page_, kDevicePageBytes, PROT_READ | PROT_WRITE);
    ::sigaction(SIGSEGV, &previous_action_, nullptr);
    is_resumed_ = true;
  }

 private:
  static inline std::atomic<bool> is_blocked_;
  static inline std::atomic<bool> is_resumed_;
  void* page_ = ::mmap(nullptr, kDevicePageBytes, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  struct sigaction previous_action_ = {};
};

class KnownIssueTest : public RackFixture {
 protected:
  void start_nodes(Duration renew_deadline) {
    create_rack({.application_count = 0, .renew_deadline = renew_deadline});
    for (const std::uint32_t id : {0, 1}) {
      nodes_.push_back(join_node(id));
      sessions_.push_back(get_or_throw(nodes_.back().open_session()));
      get_member(id).port.register_thread();
    }
  }

  Member& get_member(std::size_t index) {
    return detail::Access::get_state(sessions_[index]).get_member();
  }

  void publish_both_keys(std::string_view value) {
    std::array<Write, 2> writes{{{kFirstKey, to_bytes(value)}, {kLastKey, to_bytes(value)}}};
    ASSERT_THAT(sessions_[0].put_atomic(writes), IsOk());
  }

  void write_pool_words(PoolOffset offset, const std::vector<std::uint64_t>& words) {
    get_or_throw(get_or_throw(PoolFile::open(directory_ / "pool")).write_words(offset, words));
  }

  // Between a batch's lookups of the two keys, node 0 publishes both and overwrites the last one,
  // and then `change_counts` runs. Returns whether the batch has only one of the earlier values.
  bool is_batch_torn(const std::function<void()>& change_counts) {
    StoreTrap trap;
    std::vector<Lookup> lookups(IndexReader::kMaxBatchSize + 1, {{"tenant", "absent"}});
    lookups.front() = {kFirstKey, trap.get_bytes()};
    lookups.back() = {kLastKey};
    const std::jthread writer([&] {
      EXPECT_TRUE(wait_until(StoreTrap::has_blocked_thread));
      publish_both_keys("second");
      EXPECT_THAT(sessions_[0].put(kLastKey, to_bytes("SECOND")), IsOk());
      change_counts();
      trap.resume_thread();
    });
    get_or_throw(sessions_[1].get_batch(lookups));
    return get_or_throw(lookups.front().result).size != get_or_throw(lookups.back().result).size;
  }

  std::vector<Node> nodes_;
  std::vector<Session> sessions_;
};

TEST_F(KnownIssueTest, BatchIsAtomicIfItsCountsAreLost) {
  start_nodes(30s);
  for (const Key key : {kFirstKey, kLastKey})
    ASSERT_THAT(sessions_[0].put(key, to_bytes("first")), IsOk());
  const bool is_torn = is_batch_torn([&] {
    write_pool_words(get_member(0).layout.transactions,
                     std::vector<std::uint64_t>(kTransactionBytes / kWordBytes));
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_torn), "is_torn");
}

TEST_F(KnownIssueTest, BatchIsAtomicIfItsCommitCountRecurs) {
  start_nodes(30s);
  publish_both_keys("first");
  ASSERT_FALSE(is_batch_torn([] {}));
  publish_both_keys("first");
  const TransactionTable table(get_member(0).port, get_member(0).layout);
  const std::uint32_t commit_count = table.load_counts().commit_count;
  // The count has the same value after 2^32 commits.
  const bool is_torn = is_batch_torn([&] {
    const ChangeCounts counts{commit_count, table.load_counts().overwrite_count};
    write_pool_words(table.get_counts_offset(), {std::bit_cast<std::uint64_t>(counts)});
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_torn), "is_torn");
}

TEST_F(KnownIssueTest, FollowerSeesACommitWhoseSerialNumberRecurs) {
  using namespace transaction_format;
  start_nodes(30s);
  Member& member = get_member(1);
  // A writer claims a random descriptor, so all of them get the same status.
  const auto write_statuses = [&](StatusFields status) {
    for (std::uint64_t index = 1; index < get_descriptor_count(member.layout); ++index) {
      write_pool_words(get_status_offset(member.layout, index),
                       {std::bit_cast<std::uint64_t>(status)});
    }
  };
  TransactionFollower follower(member.port, member.layout);
  ASSERT_TRUE(follower.try_register(1));
  const auto count_objects_after_aborts = [&](std::uint64_t abort_count) {
    constexpr std::uint64_t kCommittedSerial = 100;
    write_statuses(
        StatusFields{to_integer(member.port.get_incarnation()), kCommittedSerial, State::free});
    std::ignore = follower.load_published_objects();
    follower.acknowledge_commits();
    write_statuses(StatusFields{0, (kCommittedSerial + abort_count) & kMaxSerial, State::free});
    publish_both_keys("value");
    return follower.load_published_objects().size();
  };
  ASSERT_EQ(count_objects_after_aborts(kMaxSerial - 1), 2);
  const std::size_t object_count = count_objects_after_aborts(kMaxSerial);
  ASSERT_TRUE(follower.is_registered());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(object_count, 2), "object_count");
}

// In release 0.2.0, each signal that the ticking thread handles begins an epoch.
TEST_F(KnownIssueTest, ExtensionLastsIfAPeerAdvancesTheEpochTooFast) {
  start_nodes(4s);
  Lock lock = get_or_throw(sessions_[0].acquire_lock(kFirstKey));
  const TimePoint start_time = std::chrono::steady_clock::now();
  const Duration extension = get_or_throw(lock.extend());
  nodes_[0].leave();
  Member& member = get_member(1);
  const std::jthread ticker([&](const std::stop_token& stop_token) {
    member.port.register_thread();
    const ReplicatedCounter counter(member.layout, member.layout.epoch);
    const WordExecutor execute = make_executor(member.port);
    for (; !stop_token.stop_requested(); std::this_thread::sleep_for(500us)) {
      if (const std::optional<ReplicaValues> epochs = counter.load_stable(execute))
        counter.increment_from(execute, epochs->get_minimum(), epochs->get_minimum());
    }
  });
  ASSERT_THAT(sessions_[1].acquire_lock(kFirstKey), IsOk());
  const Duration elapsed = std::chrono::steady_clock::now() - start_time;
  if (elapsed >= extension) GTEST_SKIP() << "the ticker thread got too little processor time";
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(elapsed, extension), "extension");
}

TEST_F(KnownIssueTest, ReservationOfManyKeysDelaysNoUnrelatedKey) {
  start_nodes(4s);
  const auto make_reservation = [](Member& member) {
    return KeyReservation(member.port, member.layout, member.membership.get_sections(),
                          member.signals);
  };
  KeyReservation reservation = make_reservation(get_member(0));
  std::uint64_t filter = 0;
  for (std::size_t index = 0; index < kMaxAtomicWriteCount; ++index) {
    filter |= reservation.make_key_filter(
        Probe(get_member(0).layout, ObjectKind::value, {"tenant", std::to_string(index)}));
  }
  ASSERT_TRUE(reservation.try_reserve(filter, kAllOnes));
  const auto is_reserved = [&] {
    return make_reservation(get_member(1)).has_active_filter(filter);
  };
  ASSERT_TRUE(wait_until(is_reserved));
  for (int index = 0; index < 16; ++index)
    ASSERT_THAT(sessions_[1].put({"tenant", "unrelated-" + std::to_string(index)}, {}), IsOk());
  // The puts have waited until the reservation expired.
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_reserved()), "is_reserved");
}

TEST_F(KnownIssueTest, PendingWritesOfFourTenantsAreChargedToNoOther) {
  start_nodes(30s);
  const Layout& layout = get_member(0).layout;
  BytesByTenant pending_bytes;
  for (int index = 0; index < 4; ++index) {
    pending_bytes[hash_tenant(layout, "writer-" + std::to_string(index))] =
        2 * layout.geometry.get_segment_bytes();
  }
  OwnDeclaration(get_member(0).port, layout).declare_writes(pending_bytes);
  std::atomic<std::uint64_t> idle_count = 0;
  const PeerDeclarations declarations(get_member(1).port, layout, idle_count);
  // The shared word's filter matches at least 1% of all tenants.
  std::uint64_t charged_bytes = 0;
  for (int index = 0; index < 10'000; ++index)
    charged_bytes += declarations.sum_bytes(hash_tenant(layout, std::to_string(index)));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(charged_bytes, 0), "charged_bytes");
}

}  // namespace
}  // namespace rackpool::test
