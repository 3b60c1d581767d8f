#include "core/node/access.h"
#include "page_cache/page_fixture.h"

namespace rackpool::test {
namespace {

// A process that uses `used_share` of a core and could get `available_share`. Its sleeping threads
// wake only `lateness` late, as under a scheduler that favours them.
class SharedCoreRuntime : public Runtime {
 public:
  SharedCoreRuntime(double used_share, double available_share, Duration lateness)
      : used_share_(used_share), available_share_(available_share), lateness_(lateness) {}

  Duration get_processor_time() override {
    return std::chrono::duration_cast<Duration>(get_time().time_since_epoch() * used_share_);
  }
  double measure_processor_share(Duration /*duration*/) override { return available_share_; }
  void wait(const std::atomic<std::uint32_t>& word, std::uint32_t expected,
            Duration timeout) override {
    system_.wait(word, expected, std::clamp<Duration>(timeout, 5ms, 1h) + lateness_);
  }

  TimePoint get_time() override { return system_.get_time(); }
  std::uint64_t get_random() override { return system_.get_random(); }
  std::unique_ptr<Thread> start_thread(const char* name, ThreadPriority priority,
                                       std::function<void()> body) override {
    return system_.start_thread(name, priority, std::move(body));
  }
  void wake_all(const std::atomic<std::uint32_t>& word) override { system_.wake_all(word); }
  void sleep_for(Duration duration) override { system_.sleep_for(duration); }

 private:
  Runtime& system_ = get_system_runtime();
  const double used_share_;
  const double available_share_;
  const Duration lateness_;
};

class StarvedLoaderTest : public RackFixture {
 protected:
  // The holder can get a third of a core. Returns whether the waiter gets its lock.
  bool is_taken_over(double waiter_share, Duration timeout) {
    create_rack({});
    SharedCoreRuntime holder_runtime(1.0 / 3, 1.0 / 3, 1ms);
    // With a used share of 1 and early wake-ups, this machine's load costs the waiter no credit.
    SharedCoreRuntime waiter_runtime(1, waiter_share, -4ms);
    Node holder = join_with_runtime(0, holder_runtime);
    Node waiter = join_with_runtime(1, waiter_runtime);
    Session holder_session = get_or_throw(holder.open_session());
    Session waiter_session = get_or_throw(waiter.open_session());
    const auto lock =
        get_or_throw(page_cache::acquire_load_lock(holder_session, {"t", "layer"}, {}));
    return page_cache::acquire_load_lock(waiter_session, {"t", "layer"},
                                         {.timeout = timeout, .stall_timeout = 1h})
        .has_value();
  }

  Node join_with_runtime(std::uint32_t id, Runtime& runtime) {
    return get_or_throw(detail::Access::join([this] { return open_fabric({directory_}); }, runtime,
                                             {.node_id = NodeId{id}}));
  }
};

TEST_F(StarvedLoaderTest, WaiterWithIdleCoresTakesOver) { EXPECT_TRUE(is_taken_over(1, 20s)); }

TEST_F(StarvedLoaderTest, WaiterWithTwiceItsShareDoesNot) {
  EXPECT_FALSE(is_taken_over(0.66, 1500ms));
}

}  // namespace
}  // namespace rackpool::test
