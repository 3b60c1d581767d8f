// A process that closes its standard streams, or forks, cannot damage the pool or its node.

#include <fcntl.h>
#include <gmock/gmock.h>

#include <fstream>
#include <set>

#include "core/fabric/sanitizers.h"
#include "fabric/child_process.h"
#include "promises/rack_test.h"
#include "rackpool/page_cache.h"
#include "support/result_matchers.h"

namespace rackpool::promises {
namespace {

namespace fs = std::filesystem;

constexpr Key kKey{"tenant", "key"};
constexpr Key kLockName{"tenant", "lock"};

// The files, sockets and mappings through which this process could reach a pool in /dev/shm.
std::multiset<std::string> list_pool_resources() {
  std::multiset<std::string> resources;
  for (const fs::directory_entry& entry : fs::directory_iterator("/proc/self/fd")) {
    std::error_code error;
    const std::string target = fs::read_symlink(entry, error);
    if (target.starts_with("/dev/shm/") || target.starts_with("socket:") ||
        target.starts_with("anon_inode:[event"))
      resources.insert(target);
  }
  std::ifstream mappings("/proc/self/maps");
  for (std::string line; std::getline(mappings, line);) {
    if (line.find("/dev/shm/") != std::string::npos) resources.insert(line);
  }
  return resources;
}

class HostProcessTest : public RackTest {
 protected:
  void SetUp() override {
    start_rack(0, {.renew_deadline = 30s});
    inspector_.reset();
  }

  Node join_application() { return get_or_throw(Node::join({.location = {directory_}})); }

  // Returns whether the expectations of `body` hold in a child process.
  static bool run_in_child(const std::function<void()>& body) {
    ChildProcess child([&] {
      alarm(60);
      body();
      return static_cast<int>(HasFailure());
    });
    return child.wait_for_exit() == 0;
  }
};

TEST_P(HostProcessTest, ClosedStandardStreamsStayUnusableWhileAnotherThreadLogs) {
#ifdef RACKPOOL_THREAD_SANITIZER
  GTEST_SKIP() << "the thread sanitizer reports the use of a closed descriptor as a race";
#elif defined(__has_feature)
#if __has_feature(undefined_behavior_sanitizer)
  GTEST_SKIP() << "the sanitizer's type check opens a pipe, which takes the descriptors 0 and 1";
#endif
#endif
  EXPECT_TRUE(run_in_child([&] {
    for (int round = 0; round < 5; ++round) {
      for (int number = 0; number <= 2; ++number) ::close(number);
      const std::jthread logger([](const std::stop_token& stop_token) {
        do {
          for (int number = 0; number <= 2; ++number) {
            if (::write(number, "log line", 8) != -1 || errno != EBADF) ::_exit(1);
          }
        } while (!stop_token.stop_requested());
      });
      Node node = join_application();
      EXPECT_THAT(get_or_throw(node.open_session()).put(kKey, to_bytes("saved")), IsOk());
    }
  }));
  Node node = join_application();
  EXPECT_EQ(get_or_throw(node.open_session()).get_string(kKey).value_or(""), "saved");
}

TEST_P(HostProcessTest, ChildCanNeitherUseNorReleaseItsParentsHandles) {
  const std::multiset<std::string> initial_resources = list_pool_resources();
  std::optional inspector = get_or_throw(Inspector::open({directory_}));
  std::optional node = join_application();
  std::optional session = get_or_throw(node->open_session());
  ASSERT_THAT(session->put(kKey, to_bytes("parent")), IsOk());
  std::optional lock = get_or_throw(session->acquire_lock(kLockName));
  std::optional draft = get_or_throw(session->allocate(kKey, 1));
  std::optional load_lock = get_or_throw(page_cache::acquire_load_lock(*session, kLockName, {}));
  std::string buffer(6, 'x');
  const MutableBytes output = std::as_writable_bytes(std::span(buffer));
  const PageSource source{kKey, 100, [](std::uint64_t, MutableBytes) { return Status{}; }};
  std::optional<PageReader> reader(source);
  ASSERT_THAT(reader->read(*session, 0, output), IsOk());

  EXPECT_TRUE(run_in_child([&] {
    EXPECT_EQ(list_pool_resources(), initial_resources);
    const auto is_refused = FailsWith(ErrorCode::fenced, "fork");
    EXPECT_THAT(node->open_session(), is_refused);
    EXPECT_THAT(session->check_attached(), is_refused);
    buffer.assign(6, 'x');
    EXPECT_THAT(session->get(kKey, output), is_refused);
    EXPECT_EQ(buffer, std::string(6, '\0'));
    std::array<Lookup, 2> lookups{Lookup{kKey}, Lookup{kLockName}};
    EXPECT_THAT(session->get_batch(lookups), is_refused);
    EXPECT_THAT(lookups[1].result, is_refused);
    {
      ReadSection section = session->begin_read();
      EXPECT_THAT(section.find(kKey).error().code, ErrorCode::fenced);
      EXPECT_THAT(section.get(kKey, output), is_refused);
      EXPECT_THAT(section.get_batch(lookups), is_refused);
    }
    EXPECT_THAT(session->scan({}, [](const ScanEntry&) { return true; }), is_refused);
    std::array<Write, 1> writes{Write{kKey, to_bytes("child")}};
    EXPECT_THAT(session->put(kKey, to_bytes("child")), is_refused);
    EXPECT_THAT(session->put_batch(writes), is_refused);
    EXPECT_THAT(session->put_atomic(writes), is_refused);
    EXPECT_THAT(writes[0].result, is_refused);
    EXPECT_THAT(session->erase(kKey), is_refused);
    EXPECT_THAT(session->allocate(kKey, 1), is_refused);
    EXPECT_THAT(draft->store(0, to_bytes("c")), is_refused);
    EXPECT_THAT(session->publish(std::move(*draft)), is_refused);
    EXPECT_THAT(session->acquire_lock(kKey), is_refused);
    EXPECT_THAT(lock->check_held(), is_refused);
    EXPECT_THAT(lock->extend(), is_refused);
    EXPECT_THAT(lock->unlock(), is_refused);
    EXPECT_THAT(reader->read(*session, 0, output), is_refused);
    EXPECT_THAT(page_cache::read(*session, source, 0, output), is_refused);
    EXPECT_THAT(page_cache::read_page(*session, kKey, 0, output), is_refused);
    EXPECT_THAT(page_cache::insert_page(*session, kKey, output), is_refused);
    EXPECT_THAT(page_cache::erase_page(*session, kKey), is_refused);
    EXPECT_THAT(page_cache::protect_pages(*session, {&kKey, 1}, 1s), is_refused);
    EXPECT_THAT(page_cache::acquire_load_lock(*session, kKey, {}), is_refused);
    EXPECT_THAT(LoadLockWaiter(kKey, 1s).try_acquire(*session), is_refused);
    EXPECT_THAT(page_cache::evict_all_pages(*session), is_refused);
    EXPECT_THAT(page_cache::list_attached_nodes(*session), is_refused);
    EXPECT_THAT(inspector->get_status(), is_refused);
    EXPECT_THAT(inspector->inject_fault(node->get_id(), LinkFault::cut), is_refused);
    inspector.reset();
    node->leave();
    reader.reset();
    load_lock.reset();
    lock.reset();
    session.reset();
    node.reset();
  }));

  EXPECT_THAT(lock->check_held(), IsOk());
  EXPECT_EQ(session->get_string(kKey).value_or(""), "parent");
  EXPECT_THAT(page_cache::acquire_load_lock(*session, kLockName, {.timeout = 0s}),
              FailsWith(ErrorCode::timeout));
}

TEST_P(HostProcessTest, ChildReplacesInheritedHandlesWithItsOwn) {
#ifdef RACKPOOL_THREAD_SANITIZER
  GTEST_SKIP() << "the thread sanitizer allows no thread in the child of a process with threads";
#endif
  Node node = join_application();
  Session session = get_or_throw(node.open_session());
  EXPECT_TRUE(run_in_child([&] {
    node = join_application();
    session = get_or_throw(node.open_session());
    EXPECT_THAT(session.put(kKey, to_bytes("child")), IsOk());
    node.leave();
  }));
  EXPECT_EQ(session.get_string(kKey).value_or(""), "child");
}

RACKPOOL_TEST_ON_EVERY_TRANSPORT(HostProcessTest);

}  // namespace
}  // namespace rackpool::promises
