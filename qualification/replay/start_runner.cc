#include "qualification/replay/start_runner.h"

#include <sys/prctl.h>

#include "core/base/errors.h"
#include "qualification/replay/layer_reader.h"

namespace rackpool::replay {
namespace {

// Starts beyond a node's share of this many wait for a thread, and that wait counts as latency.
constexpr std::size_t kRackThreadLimit = 4096;

// Calls `read_part(offset, output)` for each part of `read`, until one fails.
template <typename Function>
Status read_in_parts(const LayerRead& read, MutableBytes buffer, const Function& read_part) {
  const std::uint64_t end = read.offset + read.length;
  for (std::uint64_t offset = read.offset; offset < end;) {
    const std::uint64_t size = end - offset <= kMaxRequestBytes
                                   ? end - offset
                                   : kMaxRequestBytes - offset % kMaxRequestBytes;
    RACKPOOL_TRY(read_part(offset, buffer.first(size)));
    offset += size;
  }
  return {};
}

}  // namespace

StartRunner::StartRunner(Context& context, Node& node, std::size_t first_start_index)
    : context_(context),
      state_(context.state),
      node_(node),
      node_index_(static_cast<std::uint32_t>(node.get_id())),
      max_thread_count_(
          std::clamp<std::size_t>(kRackThreadLimit / context.workload.node_count, 4, 128)) {
  const std::vector<Start>& starts = context.workload.starts;
  for (std::size_t index = first_start_index; index < starts.size(); ++index) {
    if (starts[index].node_index != node_index_) continue;
    tasks_.push_back({starts[index].time, index, false});
    if (context.memcpy_peer) tasks_.push_back({starts[index].time + kMemcpyPeerDelay, index, true});
  }
  std::ranges::sort(tasks_, {},
                    [](const Task& task) { return std::pair(task.time, task.start_index); });
  const std::lock_guard lock(leader_mutex_);
  if (!tasks_.empty()) add_thread();
}

StartRunner::~StartRunner() {
  std::unique_lock lock(leader_mutex_);
  // No thread is added after this, so `threads_` can be destroyed without the lock.
  next_task_index_ = tasks_.size();
  lock.unlock();
  threads_.clear();
}

void StartRunner::add_thread() {
  ++idle_count_;
  threads_.emplace_back([this] { run_tasks(); });
}

const StartRunner::Task* StartRunner::wait_for_task() {
  const std::lock_guard lock(leader_mutex_);
  if (next_task_index_ == tasks_.size()) return nullptr;
  state_.wait_for_phase(Phase::run);
  const Task& task = tasks_[next_task_index_++];
  if (state_.wait_for_phase(Phase::stop, state_.get_origin() + task.time)) return nullptr;
  if (--idle_count_ == 0 && next_task_index_ < tasks_.size() &&
      threads_.size() < max_thread_count_) {
    add_thread();
  }
  return &task;
}

void StartRunner::run_tasks() {
  ::prctl(PR_SET_NAME, "start");
  struct alignas(4096) Buffer {
    std::array<std::byte, kMaxRequestBytes> bytes;
  };
  const auto buffer = std::make_unique_for_overwrite<Buffer>();
  CheckedSession session(context_, node_);
  while (const Task* task = wait_for_task()) {
    const Start& start = context_.workload.starts[task->start_index];
    StartRecord& record = (task->is_peer ? state_.peer_starts : state_.starts)[task->start_index];
    const Result<bool> waited_for_load = task->is_peer
                                             ? run_peer_start(start, record, buffer->bytes)
                                             : run_start(start, record, session, buffer->bytes);
    record.end_time = Clock::now();
    record.waited_for_load = waited_for_load.value_or(false);
    record.outcome = waited_for_load ? StartOutcome::completed : StartOutcome::failed;
    if (!waited_for_load) {
      state_.report_error(concatenate("node ", node_index_, ": start ", task->start_index,
                                      " failed: ", waited_for_load.error().describe()));
    }
    ++idle_count_;
  }
}

Result<bool> StartRunner::run_start(const Start& start, StartRecord& record,
                                    CheckedSession& checked_session, MutableBytes buffer) {
  bool waited_for_load = false;
  LayerReader reader(state_);
  for (const LayerRead& read : start.reads) {
    reader.begin_read(context_.workload.layers[read.layer_index], read.offset, read.length);
    RACKPOOL_TRY(
        read_in_parts(read, buffer, [&](std::uint64_t offset, MutableBytes output) -> Status {
          while (state_.get_phase() < Phase::stop) {
            Session* const session = checked_session.begin_operation();
            if (session == nullptr) continue;
            const Result<bool> has_waited = reader.read_part(*session, offset, output);
            if (!checked_session.end_operation(has_waited)) continue;
            if (!has_waited) return tl::unexpected(has_waited.error());
            waited_for_load |= *has_waited;
            check_bytes(read, offset, output, record);
            return {};
          }
          return make_error(ErrorCode::timeout, "no start made progress after the workload's end");
        }));
  }
  return waited_for_load;
}

Result<bool> StartRunner::run_peer_start(const Start& start, StartRecord& record,
                                         MutableBytes buffer) {
  for (const LayerRead& read : start.reads) {
    RACKPOOL_TRY(read_in_parts(read, buffer, [&](std::uint64_t offset, MutableBytes output) {
      context_.memcpy_peer->copy_bytes(read.layer_index, offset, output);
      check_bytes(read, offset, output, record);
      return Status();
    }));
  }
  return false;
}

void StartRunner::check_bytes(const LayerRead& read, std::uint64_t offset, Bytes bytes,
                              StartRecord& record) {
  const Layer& layer = context_.workload.layers[read.layer_index];
  if (!matches_pattern(layer.seed, offset, bytes)) {
    state_.report_violation(concatenate("node ", node_index_, ", layer ", layer.id,
                                        ": the read of ", bytes.size(), " bytes at ", offset,
                                        " returned wrong bytes"));
  }
  record.read_bytes += bytes.size();
}

}  // namespace rackpool::replay
