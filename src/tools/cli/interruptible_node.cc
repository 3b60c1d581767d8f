#include "tools/cli/interruptible_node.h"

#include <pthread.h>

#include <atomic>
#include <csignal>
#include <future>
#include <thread>

#include "core/base/checked_optional.h"
#include "core/base/errors.h"

namespace rackpool::cli {
namespace {

constexpr Duration kJoinTimeout = std::chrono::seconds(2);
// A signal for a process group can arrive twice, so an earlier repetition is discarded.
constexpr Duration kRepetitionDelay = std::chrono::seconds(1);

// The write fails too, which ends the command.
std::atomic<bool> has_broken_pipe{false};

bool is_signal_ignored(int number) {
  struct sigaction action = {};
  return ::sigaction(number, nullptr, &action) == 0 && action.sa_handler == SIG_IGN;
}

}  // namespace

struct InterruptibleNode::State {
  State() {
    ::pthread_sigmask(SIG_BLOCK, nullptr, &original_mask);
    ::sigemptyset(&stop_signals);
    for (const int number : {SIGHUP, SIGINT, SIGTERM}) {
      if (!is_signal_ignored(number) && ::sigismember(&original_mask, number) == 0)
        ::sigaddset(&stop_signals, number);
    }
    // The destructor ends the watcher with SIGPIPE, which the watcher inherits as blocked.
    sigset_t watched_signals = stop_signals;
    ::sigaddset(&watched_signals, SIGPIPE);
    ::pthread_sigmask(SIG_BLOCK, &watched_signals, nullptr);
    watcher = std::thread([this, watched_signals] {
      if (int number = 0; ::sigwait(&watched_signals, &number) == 0 && number != SIGPIPE)
        leave_and_raise(number);
    });
    sigset_t mask;
    ::sigorset(&mask, &original_mask, &stop_signals);
    ::pthread_sigmask(SIG_SETMASK, &mask, nullptr);
    if (!ignores_broken_pipe) ::signal(SIGPIPE, [](int) { has_broken_pipe = true; });
  }

  ~State() {
    if (node) node->leave();
    ::pthread_kill(watcher.native_handle(), SIGPIPE);
    watcher.join();
    ::pthread_sigmask(SIG_SETMASK, &original_mask, nullptr);
    if (!ignores_broken_pipe) ::signal(SIGPIPE, SIG_DFL);
    if (has_broken_pipe) ::raise(SIGPIPE);
  }

  void leave_and_raise(int number) {
    const std::future<void> departure = std::async(std::launch::async, [this] {
      if (join_result.wait_for(kJoinTimeout) == std::future_status::ready && node) node->leave();
    });
    departure.wait_for(kRepetitionDelay);
    for (const timespec no_wait{}; ::sigtimedwait(&stop_signals, nullptr, &no_wait) > 0;) {
    }
    ::pthread_sigmask(SIG_UNBLOCK, &stop_signals, nullptr);
    departure.wait();
    ::raise(number);
  }

  sigset_t original_mask{};
  sigset_t stop_signals{};
  const bool ignores_broken_pipe = is_signal_ignored(SIGPIPE);
  // Fulfilled once `node` is final.
  std::promise<void> join_promise;
  std::future<void> join_result = join_promise.get_future();
  std::optional<Node> node;
  std::thread watcher;
};

Result<InterruptibleNode> InterruptibleNode::join(const std::function<Result<Node>()>& join_rack) {
  InterruptibleNode result;
  Result<Node> node = join_rack();
  if (node) result.state_->node = std::move(*node);
  result.state_->join_promise.set_value();
  RACKPOOL_TRY(node);
  return result;
}

InterruptibleNode::InterruptibleNode() : state_(std::make_unique<State>()) {}
InterruptibleNode::InterruptibleNode(InterruptibleNode&&) noexcept = default;
InterruptibleNode::~InterruptibleNode() = default;

InterruptibleNode::operator Node&() { return get_checked(state_->node); }

}  // namespace rackpool::cli
