// Batches and followers see all or none of an atomic publish, although its counts wrap or are lost.
#include <sys/mman.h>

#include <csignal>

#include "core/fabric/pool_file/pool_file.h"
#include "core/index/batch_validator.h"
#include "core/index/transaction_follower.h"
#include "core/node/access.h"
#include "core/node/session_state.h"
#include "core/rack_fixture.h"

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

class ChangeCountTest : public RackFixture {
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

TEST_F(ChangeCountTest, BatchIsAtomicIfItsCountsAreLost) {
  start_nodes(30s);
  for (const Key key : {kFirstKey, kLastKey})
    ASSERT_THAT(sessions_[0].put(key, to_bytes("first")), IsOk());
  const bool is_torn = is_batch_torn([&] {
    write_pool_words(get_member(0).layout.transactions,
                     std::vector<std::uint64_t>(kTransactionBytes / kWordBytes));
  });
  EXPECT_FALSE(is_torn);
}

TEST_F(ChangeCountTest, BatchIsAtomicIfTheLowHalfOfItsCommitCountRecurs) {
  start_nodes(30s);
  publish_both_keys("first");
  ASSERT_FALSE(is_batch_torn([] {}));
  publish_both_keys("first");
  const TransactionTable table(get_member(0).port, get_member(0).layout);
  const std::uint64_t commit_count = table.load_counts().commit_count;
  const bool is_torn = is_batch_torn([&] {
    write_pool_words(table.get_counts_offset(), {commit_count + (std::uint64_t{1} << 32)});
  });
  EXPECT_FALSE(is_torn);
}

TEST_F(ChangeCountTest, FollowerSeesACommitWhoseSerialNumberRecurs) {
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
  EXPECT_EQ(object_count, 2);
}

}  // namespace
}  // namespace rackpool::test
