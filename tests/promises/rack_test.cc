#include "promises/rack_test.h"

#include <gmock/gmock.h>
#include <sys/mman.h>

#include "core/base/errors.h"
#include "core/node/access.h"
#include "tools/rack/launcher.h"
#include "tools/rack/teardown.h"

namespace rackpool {

void daemon::PrintTo(Transport transport, std::ostream* stream) {
  *stream << std::array{"file", "tcp", "native"}.at(static_cast<std::size_t>(transport));
}

namespace promises {

RackTest::~RackTest() {
  processes_.clear();
  inspector_.reset();
  if (shared_ == nullptr) return;
  ::munmap(shared_, sizeof(SharedState));
  if (GetParam() != daemon::Transport::file) {
    EXPECT_EQ(get_outcome(rack::stop_rack({directory_})), "ok");
  }
}

void RackTest::start_rack(std::uint32_t joined_count, PoolOptions options, bool has_sparse_index) {
  constexpr std::uint32_t kSpareProcessCount = 6;
  void* memory = ::mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE,
                        MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  RACKPOOL_ASSERT(memory != MAP_FAILED);
  shared_ = new (memory) SharedState{};
  const PoolLocation location{.rack_directory = directory_};
  for (std::uint32_t i = 0; i < joined_count + kSpareProcessCount; ++i) {
    processes_.emplace_back(location, *shared_);
  }

  if (options.pool_bytes == 0) options.pool_bytes = kPoolBytes;
  options.node_count = std::max(options.node_count, joined_count + 1);
  if (GetParam() != daemon::Transport::native) options.cache_mode = CacheMode::adversarial;
  if (has_sparse_index) {
    options.is_remote = GetParam() == daemon::Transport::tcp;
    options.is_native = GetParam() == daemon::Transport::native;
    get_or_throw(detail::Access::create_pool(
        directory_ / (GetParam() == daemon::Transport::file ? "pool" : "memory"), options,
        {.empty_slot_word = 0, .is_sparse = true}));
  }
  if (GetParam() != daemon::Transport::file) {
    get_or_throw(rack::start_pool_process({directory_},
                                          {.pool = options,
                                           .pool_file = directory_ / "memory",
                                           .transport = GetParam(),
                                           .listen_address = "127.0.0.1:0",
                                           .pool_thread_count = 2},
                                          rack::StartMode::detached));
  } else if (!has_sparse_index) {
    get_or_throw(create_pool(directory_ / "pool", options));
  }
  inspector_.emplace(get_or_throw(Inspector::open(location)));
  stall_monitor_.emplace(options.renew_deadline);
  for (std::uint32_t id = 0; id < joined_count; ++id) join_node(id);
}

NodeProcess& RackTest::join_node(std::uint32_t id, std::size_t cache_bytes) {
  NodeProcess& node = processes_.at(joined_count_++);
  node.join_rack(NodeId{id}, cache_bytes);
  return node;
}

void RackTest::begin_failure(NodeProcess& node, Failure failure) {
  if (failure == Failure::kill) return node.kill_process();
  if (failure == Failure::pause) return node.pause_process();
  get_or_throw(inspector_->inject_fault(
      node.get_id(), failure == Failure::cut ? LinkFault::cut : LinkFault::stall));
}

void RackTest::end_failure(NodeProcess& node, Failure failure) {
  if (failure == Failure::pause) return node.resume_process();
  get_or_throw(inspector_->inject_fault(node.get_id(), LinkFault::heal));
}

void RackTest::end_quarantine(NodeProcess& node) {
  if (GetParam() == daemon::Transport::native) node.kill_process();
}

bool RackTest::is_revoked(const NodeProcess& node) {
  const NodeStatus status = get_status().nodes.at(static_cast<std::size_t>(node.get_id()));
  return status.is_revoked || status.incarnation != node.get_incarnation();
}

void RackTest::wait_until(std::string_view description, const std::function<bool()>& condition,
                          Clock::time_point deadline) {
  for (;; std::this_thread::sleep_for(2ms)) {
    const bool is_late = Clock::now() > deadline;
    if (condition()) return;
    if (is_late) throw std::runtime_error(concatenate("timed out waiting for ", description));
  }
}

void RackTest::wait_for_recovery(const NodeProcess& node) {
  const Clock::time_point deadline = Clock::now() + kLease;
  wait_until("the revocation", [&] { return is_revoked(node); }, deadline);
  wait_until("the recovery", [&] { return get_status().unrecovered_segment_count == 0; }, deadline);
}

void RackTest::expect_consistent(std::uint64_t value_count) {
  const CheckReport report = get_or_throw(inspector_->check());
  EXPECT_THAT(report.problems, testing::IsEmpty());
  EXPECT_EQ(report.tentative_count, 0);
  EXPECT_EQ(report.value_count, value_count);
}

void RackTest::wait_for_empty_pool() {
  // The byte counts of a node are up to 0.5 s old.
  std::this_thread::sleep_for(600ms);
  wait_until("an empty pool", [&] {
    const PoolStatus status = get_status();
    return status.free_segment_bytes == status.capacity_bytes;
  });
  expect_consistent(0);
}

}  // namespace promises
}  // namespace rackpool
