#include "qualification/torture/control/pool_growth.h"

#include "core/base/errors.h"
#include "core/node/pool_resize.h"

namespace rackpool::torture {
namespace {

using namespace std::chrono_literals;

constexpr int kStepCount = 4;
constexpr Duration kStepTimeout = 60s;

using Step = std::function<Status(Session&, const GrowthObserver&)>;

// With `is_interrupted`, the first attempt loses its port as soon as it has made progress.
Status run_step(const PoolLocation& location, bool is_interrupted, const Step& step) {
  const auto run_attempt = [&]() -> Status {
    RACKPOOL_ASSIGN(node, Node::join({.location = location}));
    RACKPOOL_ASSIGN(session, node.open_session());
    RACKPOOL_ASSIGN(inspector, Inspector::open(location));
    const NodeId node_id = node.get_id();
    return step(session, [&](std::uint64_t, std::uint64_t) {
      if (!std::exchange(is_interrupted, false)) return;
      for (const LinkFault fault : {LinkFault::cut, LinkFault::heal})
        std::ignore = inspector.inject_fault(node_id, fault);
    });
  };
  for (const auto deadline = std::chrono::steady_clock::now() + kStepTimeout;;) {
    Status status = run_attempt();
    if ((!has_error(status, ErrorCode::fenced) && !has_error(status, ErrorCode::unavailable)) ||
        std::chrono::steady_clock::now() >= deadline) {
      return status;
    }
    std::this_thread::sleep_for(50ms);
  }
}

}  // namespace

Status grow_node_ids(const PoolLocation& location, std::uint32_t node_count) {
  return run_step(location, false, [&](Session& session, const GrowthObserver&) {
    return grow_node_count(session, node_count);
  });
}

PoolGrowth::PoolGrowth(PoolLocation location, const PoolOptions& initial, Duration duration,
                       bool keeps_size)
    : thread_([=, this, location = std::move(location)](const std::stop_token& stop_token) {
        for (int index = 1; index <= kStepCount && status_; ++index) {
          const auto step_time = std::chrono::steady_clock::now() + duration / (kStepCount + 2);
          while (!stop_token.stop_requested() && std::chrono::steady_clock::now() < step_time)
            std::this_thread::sleep_for(20ms);
          status_ = run_step(
              location, index % 2 == 1, [&](Session& session, const auto& observer) -> Status {
                const std::uint64_t bytes = initial.pool_bytes * (kStepCount + index) / kStepCount;
                if (!keeps_size) RACKPOOL_TRY(grow_pool_bytes(session, bytes, observer));
                return session.grow_index(initial.index_capacity * (1 + index), observer);
              });
        }
      }) {}

Status PoolGrowth::wait_for_completion() {
  thread_ = {};
  return status_;
}

}  // namespace rackpool::torture
