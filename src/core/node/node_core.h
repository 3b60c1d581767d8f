// The implementation of Node: the current incarnation, and the thread that replaces it when it is
// fenced.
#pragma once

#include "core/base/backoff.h"
#include "core/base/parallel.h"
#include "core/base/process_local.h"
#include "core/base/worker.h"
#include "core/node/access.h"
#include "core/node/member.h"

namespace rackpool::detail {

// Thread-safe.
class NodeCore : public ProcessLocalState<NodeCore> {
 public:
  // The node fences itself once `is_pool_replaced` is true of the pool that `open_pool` last
  // opened.
  NodeCore(FabricFactory open_pool, Runtime& runtime, MemberSettings settings,
           std::function<bool()> is_pool_replaced = {});
  // Only an explicit leave can report an error.
  ~NodeCore() { [[maybe_unused]] const Status status = leave_and_stop_pool(); }

  // Attaches the first incarnation.
  [[nodiscard]] Status start();
  // `stop_pool` is called once, after the node has left, also if it never joined.
  void set_pool_stopper(std::function<Status()> stop_pool) { stop_pool_ = std::move(stop_pool); }
  [[nodiscard]] Status leave_and_stop_pool() {
    leave();
    const std::lock_guard lock(leave_mutex_);
    if (stop_pool_) stop_status_ = catch_exceptions(std::exchange(stop_pool_, nullptr));
    return stop_status_;
  }

  // Returns an incarnation that was attached during the call.
  [[nodiscard]] Result<std::shared_ptr<Member>> wait_for_member(Duration timeout);
  // Null between two incarnations.
  [[nodiscard]] std::shared_ptr<Member> get_member();
  [[nodiscard]] NodeId get_id() const { return node_id_; }
  [[nodiscard]] const SharedCounters& get_counters() const { return *settings_.counters; }

 private:
  void leave();
  Status join_and_notify();
  Status join();
  Result<Attachment> attach(Fabric& fabric, const Layout& layout);
  Result<Attachment> attach_application(Fabric& fabric, const Layout& layout);
  Duration run_supervisor();
  void release_fenced_members();

  const FabricFactory open_pool_;
  const std::function<bool()> is_pool_replaced_;
  Runtime& runtime_;
  const MemberSettings settings_;
  std::atomic<NodeId> node_id_{};

  // The joining thread only: first the caller of `start`, then the supervisor.
  std::optional<std::uint64_t> pool_id_;
  Incarnation predecessor_ = Incarnation::none;
  // The latest epoch that an earlier incarnation adopted.
  Epoch seen_epoch_{};
  std::optional<Backoff> rejoin_backoff_;
  // For the next incarnation. A failed attach keeps them.
  std::unique_ptr<MemberResources> resources_;
  // Earlier incarnations that may still have mappings of the pool.
  std::vector<std::weak_ptr<Member>> fenced_members_;

  // Written by the agent of the current incarnation, taken by the supervisor.
  std::atomic<const char*> detachment_reason_{nullptr};

  // It also guards the next two.
  Mutex leave_mutex_;
  std::function<Status()> stop_pool_;
  Status stop_status_;
  Mutex mutex_;
  std::shared_ptr<Member> member_;
  // Why the last rejoin failed.
  std::optional<Error> join_error_;
  bool has_left_ = false;
  EventCount member_changed_;
  Worker supervisor_;
};

}  // namespace rackpool::detail
