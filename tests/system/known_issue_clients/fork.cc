// The scenarios of test_tcp_fork_and_exit.py.
#include <sys/wait.h>

#include <chrono>
#include <csignal>
#include <thread>

#include "scenario.h"

namespace {

constexpr int kChildCount = 4;
constexpr unsigned kJoinTimeoutSeconds = 2;

// Argument: the duration in seconds. Repeatedly joins, and at once forks children that join too.
// Prints "ok" if every child's join has returned within `kJoinTimeoutSeconds`.
void join_in_forked_children(const Arguments& arguments) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(arguments[0]);
  while (std::chrono::steady_clock::now() < deadline) {
    rackpool::Node node = require_value(rackpool::Node::join());
    // Each of a node's first threads opens a connection.
    const std::jthread connecting_thread([&] {
      for (int index = 0; index < kChildCount; ++index)
        std::jthread([&] { require_value(node.open_session()); }).join();
    });
    for (int index = 0; index < kChildCount; ++index) {
      if (fork() != 0) continue;
      alarm(kJoinTimeoutSeconds);
      require_value(rackpool::Node::join()).leave();
      _exit(0);
    }
    bool has_timed_out = false;
    for (int status = 0; wait(&status) > 0;) {
      const bool is_timeout = WIFSIGNALED(status) && WTERMSIG(status) == SIGALRM;
      require_condition(is_timeout || status == 0, "the join of a child");
      has_timed_out |= is_timeout;
    }
    if (has_timed_out) return print_line("the join of a child timed out");
  }
  print_line("ok");
}

}  // namespace

int main(int argument_count, char** words) {
  run_scenario(argument_count, words, {{"join_in_forked_children", join_in_forked_children}});
}
