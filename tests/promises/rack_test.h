// The fixture: a pool with the adversarial cache, and node processes that join it.
#pragma once

#include <chrono>
#include <deque>
#include <functional>
#include <thread>

#include "promises/node_process.h"
#include "promises/values.h"
#include "rackpool/pool.h"
#include "services/daemon/settings.h"
#include "support/host_stall_monitor.h"
#include "support/temporary_directory.h"

namespace rackpool::daemon {
void PrintTo(Transport transport, std::ostream* stream);
}

namespace rackpool::promises {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

inline constexpr std::uint64_t kPoolBytes = 32 << 20;
inline constexpr std::size_t kLargeValueBytes = 60'000;
// As large as a real node's cache, so that no stale line is evicted before it can be read.
inline constexpr std::size_t kCacheBytes = 256 << 20;
inline constexpr Duration kLease = 2s;

enum class Failure { kill, pause, stall, cut };

class RackTest : public testing::TestWithParam<daemon::Transport> {
 protected:
  ~RackTest() override;

  // Creates the pool and joins `joined_count` nodes, with the ids from 0. `options.pool_bytes`
  // defaults to kPoolBytes.
  void start_rack(std::uint32_t joined_count, PoolOptions options = {},
                  bool has_sparse_index = false);
  // Joins a further process as `id`.
  NodeProcess& join_node(std::uint32_t id, std::size_t cache_bytes = kCacheBytes);
  NodeProcess& get_node(std::size_t index) { return processes_.at(index); }

  void begin_failure(NodeProcess& node, Failure failure);
  // A killed node stays dead.
  void end_failure(NodeProcess& node, Failure failure);

  // A native pool reuses neither the id nor the open segments of a paused node until its process
  // ends, so this kills it. On the other transports it stays paused.
  static void end_quarantine(NodeProcess& node);

  [[nodiscard]] PoolStatus get_status() { return get_or_throw(inspector_->get_status()); }
  // Whether the node's first incarnation is revoked.
  [[nodiscard]] bool is_revoked(const NodeProcess& node);
  // Whether it is revoked although the virtual machine's host had stopped no core at that time.
  [[nodiscard]] bool is_falsely_fenced(const NodeProcess& node) {
    const FenceTime& fence_time = shared_->fence_times.at(static_cast<std::size_t>(node.get_id()));
    return is_revoked(node) && !stall_monitor_->is_fence_excused(fence_time.get_time());
  }
  // Fails the test if `condition` is false in an evaluation that starts after `deadline`.
  static void wait_until(std::string_view description, const std::function<bool()>& condition,
                         Clock::time_point deadline = Clock::now() + 60s);
  // Waits until `node` is revoked and recovered, which must take less than the lease from now.
  void wait_for_recovery(const NodeProcess& node);
  // Expects a consistent pool with `value_count` values.
  void expect_consistent(std::uint64_t value_count);
  // Waits until every byte of the pool is free.
  void wait_for_empty_pool();

  const TemporaryDirectory temporary_directory_{"/dev/shm"};
  const std::filesystem::path directory_ = temporary_directory_.get_path();
  SharedState* shared_ = nullptr;
  std::optional<Inspector> inspector_;

 private:
  std::deque<NodeProcess> processes_;
  std::size_t joined_count_ = 0;
  std::optional<HostStallMonitor> stall_monitor_;
};

// The options of a test that holds a read section open on purpose, and must not be fenced for it.
inline constexpr PoolOptions kLongLease{.renew_deadline = 60s, .tick_interval = 2ms};

}  // namespace rackpool::promises

#define RACKPOOL_TEST_ON_EVERY_TRANSPORT(Suite)                                                    \
  INSTANTIATE_TEST_SUITE_P(                                                                        \
      , Suite,                                                                                     \
      testing::Values(daemon::Transport::file, daemon::Transport::tcp, daemon::Transport::native), \
      testing::PrintToStringParamName())
#define RACKPOOL_TEST_ON_MAPPED_FILE(Suite)                                   \
  INSTANTIATE_TEST_SUITE_P(, Suite, testing::Values(daemon::Transport::file), \
                           testing::PrintToStringParamName())
