#include "qualification/replay/node_process.h"

#include <sys/prctl.h>

#include <latch>

#include "core/base/errors.h"
#include "qualification/replay/index_worker.h"
#include "qualification/replay/start_runner.h"
#include "rackpool/page_cache.h"

namespace rackpool::replay {
namespace {

using namespace std::chrono_literals;

// A cut link refuses the attach, and a killed predecessor holds the port until it is gone.
Result<Node> join_rack(Context& context, std::uint32_t node_index) {
  NodeRecord& record = context.state.nodes[node_index];
  const JoinOptions options{.location = context.location,
                            .node_id = NodeId{node_index},
                            .cache_bytes = context.options.cache_bytes,
                            .on_event = [&context, &record, node_index](const NodeEvent& event) {
                              // No fault of a workload damages the pool.
                              if (event.kind == NodeEvent::Kind::damage_detected) {
                                context.state.report_violation(concatenate(
                                    "node ", node_index, ": checksum mismatch: ", event.reason));
                              }
                              if (event.kind == NodeEvent::Kind::joined)
                                record.available_since = Clock::now();
                            }};
  while (true) {
    Result<Node> node = Node::join(options);
    if (node) record.available_since = Clock::now();
    const bool is_transient = has_error(node, ErrorCode::unavailable) ||
                              has_error(node, ErrorCode::conflict) ||
                              has_error(node, ErrorCode::fenced);
    if (!is_transient || context.state.get_phase() < Phase::run) return node;
    std::this_thread::sleep_for(10ms);
  }
}

// Adds the frees during the index loads to the node's record, often enough to survive a kill.
void count_frees(Context& context, const Node& node, NodeRecord& record) {
  const SharedState& state = context.state;
  Duration begin_time = context.workload.duration;
  Duration end_time{};
  for (const IndexLoad& load : context.workload.index_loads) {
    begin_time = std::min(begin_time, load.time);
    end_time = std::max(end_time, load.end_time);
  }
  state.wait_for_phase(Phase::stop, state.get_origin() + begin_time);
  const std::uint64_t correction = record.freed_block_count - node.get_counters().freed_block_count;
  const TimePoint deadline = state.get_origin() + end_time;
  while (Clock::now() < deadline) {
    std::this_thread::sleep_until(std::min(deadline, Clock::now() + 250ms));
    record.freed_block_count = node.get_counters().freed_block_count + correction;
  }
}

void run_workload(Context& context, Node& node, std::size_t first_start_index) {
  SharedState& state = context.state;
  const auto node_index = static_cast<std::uint32_t>(node.get_id());
  NodeRecord& record = state.nodes[node_index];
  const bool is_first_process = state.get_phase() < Phase::run;
  const std::uint32_t writer_count = context.get_writer_count(node_index);
  std::latch inserted_latch(writer_count);
  std::vector<std::jthread> index_threads;
  index_threads.reserve(writer_count);
  for (std::uint32_t thread_index = 0; thread_index < writer_count; ++thread_index) {
    index_threads.emplace_back([&, thread_index] {
      ::prctl(PR_SET_NAME, "index");
      IndexWorker worker(context, node, thread_index);
      if (is_first_process) worker.insert_initial_keys();
      inserted_latch.count_down();
      state.wait_for_phase(Phase::run);
      worker.run_loads();
    });
  }
  const StartRunner start_runner(context, node, first_start_index);
  inserted_latch.wait();
  record.completed_phase = Phase::insert_keys;
  state.wait_for_phase(Phase::run);
  count_frees(context, node, record);
  state.wait_for_phase(Phase::stop);
}

// Repeats `operation` until no fence interrupts it.
template <typename Function>
Status run_across_fences(CheckedSession& checked_session, const Function& operation) {
  while (true) {
    Session* const session = checked_session.begin_operation();
    if (session == nullptr) continue;
    Status status = operation(*session);
    if (checked_session.end_operation(status)) return status;
  }
}

// Erases this node's share of every tenant's keys. Node 0 also has every page evicted.
Status erase_all(Context& context, Node& node) {
  const Workload& workload = context.workload;
  const auto node_index = static_cast<std::uint64_t>(node.get_id());
  CheckedSession checked_session(context, node);
  for (std::size_t tenant_index = 0; tenant_index < workload.tenants.size(); ++tenant_index) {
    const Tenant& tenant = workload.tenants[tenant_index];
    const std::uint64_t end = tenant.key_count * (node_index + 1) / workload.node_count;
    for (std::uint64_t rank = tenant.key_count * node_index / workload.node_count; rank < end;
         ++rank) {
      if (!context.state.key_checkers[tenant_index].may_exist(rank)) continue;
      const Status status = run_across_fences(
          checked_session, [&](Session& session) { return session.erase(make_key(tenant, rank)); });
      if (!status && !has_error(status, ErrorCode::not_found)) return status;
    }
  }
  return node_index == 0 ? run_across_fences(checked_session, page_cache::evict_all_pages)
                         : Status();
}

}  // namespace

Status run_node_process(Context& context, std::uint32_t node_index, std::size_t first_start_index) {
  SharedState& state = context.state;
  NodeRecord& record = state.nodes[node_index];
  RACKPOOL_ASSIGN(node, join_rack(context, node_index));
  record.completed_phase = Phase::join;
  state.wait_for_phase(Phase::insert_keys);
  run_workload(context, node, first_start_index);
  record.completed_phase = Phase::stop;
  state.wait_for_phase(Phase::erase_all);
  RACKPOOL_TRY(erase_all(context, node));
  record.completed_phase = Phase::erase_all;
  // The node reclaims in the background until the coordinator kills the process.
  while (true) ::pause();
}

}  // namespace rackpool::replay
