// A node in a child process, which runs the lambdas that the test sends it.
#pragma once

#include <gtest/gtest.h>

#include <array>
#include <atomic>
#include <bit>
#include <optional>

#include "core/base/file_descriptor.h"
#include "rackpool/node.h"
#include "support/get_or_throw.h"
#include "support/host_stall_monitor.h"

namespace rackpool::promises {

// Memory that the test and all its nodes share.
struct SharedState {
  std::atomic<bool> is_stop_requested;
  std::array<std::atomic<std::uint64_t>, 64> counters;
  // By node id, for its latest process.
  std::array<FenceTime, 64> fence_times;
};

// What a lambda can use in the child. It persists from one lambda to the next.
struct NodeContext {
  // Reports this point of the lambda to the test, and waits for NodeProcess::pass_checkpoint.
  void reach_checkpoint() const;
  // Replaces `session` by one on the current incarnation.
  void reopen_session();

  int socket;
  SharedState& shared;
  PoolLocation location;
  std::optional<Node> node;
  std::optional<Session> session;
  std::optional<Draft> draft;
  std::optional<Lock> lock;
};

class NodeProcess {
 public:
  // Forks. The test must not have started a thread yet.
  NodeProcess(const PoolLocation& location, SharedState& shared);
  NodeProcess(const NodeProcess&) = delete;
  NodeProcess& operator=(const NodeProcess&) = delete;
  ~NodeProcess() { kill_process(); }

  // Starts `function(NodeContext&)` in the child. It may capture only trivial values, by copy. It
  // returns nothing or an integer, and its failed expectations fail the test.
  template <typename Function>
  void start_function(Function function) {
    static_assert(std::is_trivially_copyable_v<Function> && sizeof(Function) <= kMaxCaptureBytes);
    Request request{[](const std::byte* captures, NodeContext& context) -> std::uint64_t {
      const Function& copy = *reinterpret_cast<const Function*>(captures);
      if constexpr (std::is_void_v<std::invoke_result_t<Function, NodeContext&>>) {
        copy(context);
        return 0;
      } else {
        return static_cast<std::uint64_t>(copy(context));
      }
    }};
    new (request.captures.data()) Function(function);
    send_request(request);
  }
  std::uint64_t wait_for_result();
  template <typename Function>
  std::uint64_t run_function(Function function) {
    start_function(function);
    return wait_for_result();
  }
  void wait_for_checkpoint();
  void pass_checkpoint();

  void join_rack(NodeId id, std::size_t cache_bytes);
  [[nodiscard]] NodeId get_id() const { return id_; }
  // The incarnation of the first session.
  [[nodiscard]] Incarnation get_incarnation() const { return incarnation_; }

  // Each returns when the signal has taken effect.
  void pause_process() const;
  void resume_process() const;
  void kill_process();

 private:
  static constexpr std::size_t kMaxCaptureBytes = 128;
  // The child is a fork, so the address of `invoke` is valid in it.
  struct Request {
    std::uint64_t (*invoke)(const std::byte* captures, NodeContext& context);
    alignas(16) std::array<std::byte, kMaxCaptureBytes> captures;
  };
  [[noreturn]] static void serve_requests(NodeContext& context);
  void send_request(const Request& request);
  std::uint64_t receive_reply(bool is_checkpoint);

  FileDescriptor socket_;
  pid_t pid_ = 0;
  NodeId id_{};
  Incarnation incarnation_ = Incarnation::none;
};

// Returns "ok" or the name of the error code, so that a failed expectation shows it.
template <typename T>
std::string_view get_outcome(const Result<T>& result) {
  return result ? "ok" : to_string(result.error().code);
}

}  // namespace rackpool::promises
