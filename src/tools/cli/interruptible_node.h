#pragma once

#include <functional>
#include <memory>

#include "rackpool/node.h"

namespace rackpool::cli {

// The node of a command. It leaves the rack before SIGHUP, SIGINT, SIGTERM or SIGPIPE ends the
// process, since a stopped rack's pool file would otherwise stay marked as in use. A signal that is
// repeated after a second does not wait for that.
class InterruptibleNode {
 public:
  // The process has no other thread, and no other InterruptibleNode.
  [[nodiscard]] static Result<InterruptibleNode> join(
      const std::function<Result<Node>()>& join_rack);

  InterruptibleNode(InterruptibleNode&&) noexcept;
  // Does not return if one of the signals has arrived.
  ~InterruptibleNode();

  operator Node&();  // NOLINT(google-explicit-constructor): commands use it as their Node.

 private:
  struct State;
  InterruptibleNode();

  std::unique_ptr<State> state_;
};

}  // namespace rackpool::cli
