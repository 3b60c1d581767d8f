#pragma once

#include <optional>
#include <vector>

#include "core/base/checked_optional.h"
#include "qualification/load/zipf.h"
#include "qualification/replay/memcpy_peer.h"
#include "qualification/replay/replay.h"
#include "qualification/replay/shared_state.h"
#include "rackpool/node.h"

namespace rackpool::replay {

// All that a replay's processes have in common. The coordinator builds it before the first fork.
struct Context {
  Context(const Workload& workload, const ReplayOptions& options, PoolLocation location);

  [[nodiscard]] std::uint32_t get_writer_count(std::uint32_t node_index) const {
    return first_writers[node_index + 1] - first_writers[node_index];
  }

  const Workload& workload;
  const ReplayOptions& options;
  const PoolLocation location;
  // The writer number of each node's first index thread, and then the total count.
  const std::vector<std::uint32_t> first_writers;
  // Indexed by index load.
  std::vector<ZipfSampler> samplers;
  SharedState state;
  std::optional<MemcpyPeer> memcpy_peer;
};

// One thread's session, which is replaced after a fence.
class CheckedSession {
 public:
  CheckedSession(Context& context, Node& node)
      : state_(context.state),
        node_(node),
        record_(state_.nodes[static_cast<std::size_t>(node.get_id())]) {}

  // Returns the session for one operation, or nullptr if the node has not rejoined within a short
  // timeout.
  [[nodiscard]] Session* begin_operation() {
    if (!session_ && !open_session()) return nullptr;
    was_revoked_ = record_.revoked_incarnation == incarnation_;
    return &get_checked(session_);
  }

  // Returns false if the operation failed because of a fence. Otherwise reports a violation if
  // the incarnation was revoked before the operation began.
  template <typename T>
  [[nodiscard]] bool end_operation(const Result<T>& result) {
    if (has_error(result, ErrorCode::fenced) || has_error(result, ErrorCode::outcome_unknown)) {
      session_.reset();
      return false;
    }
    if (was_revoked_ && (result || has_error(result, ErrorCode::not_found))) {
      report_success_after_fence();
    }
    return true;
  }

 private:
  bool open_session();
  void report_success_after_fence();

  SharedState& state_;
  Node& node_;
  const NodeRecord& record_;
  std::optional<Session> session_;
  Incarnation incarnation_ = Incarnation::none;
  bool was_revoked_ = false;
};

}  // namespace rackpool::replay
