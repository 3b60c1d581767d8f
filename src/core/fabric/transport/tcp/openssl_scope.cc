#include "core/fabric/transport/tcp/openssl_scope.h"

#include <openssl/crypto.h>

#include <atomic>
#include <cstdlib>
#include <thread>

namespace rackpool::tcp {
namespace {

// An explicit call of OPENSSL_cleanup does not report its end, so a thread waits at most this long.
constexpr auto kCleanupTimeout = std::chrono::seconds(3);

constinit std::atomic<int> scope_count{0};
constinit std::atomic<bool> has_cleanup_begun{false};
constinit std::atomic<bool> has_cleanup_ended{false};
constinit thread_local bool is_cleanup_thread = false;

void begin_cleanup() {
  is_cleanup_thread = true;
  // During `exit`, a new handler runs directly after the current one, which is the cleanup.
  std::ignore = std::atexit([] { has_cleanup_ended.store(true); });
  has_cleanup_begun.store(true);
  while (scope_count.load() != 0) std::this_thread::sleep_for(std::chrono::microseconds(50));
}

// A node's threads run during `exit`, so OpenSSL should not free its state then. Only the first
// initialisation of a process decides that.
[[gnu::constructor]] void disable_cleanup_at_exit() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  OPENSSL_atexit(begin_cleanup);
}

void wait_for_cleanup() {
  const auto deadline = std::chrono::steady_clock::now() + kCleanupTimeout;
  while (!has_cleanup_ended.load() && std::chrono::steady_clock::now() < deadline)
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  has_cleanup_ended.store(true);
}

// Frees a thread's state before OpenSSL's own destructor would, outside any scope. The cleanup
// frees that state too, and only then removes the destructor, so no thread may end in between.
struct ThreadStateOwner {
  ~ThreadStateOwner() {
    if (const OpenSslScope scope; scope.is_usable()) {
      OPENSSL_thread_stop();
      return;
    }
    if (!is_cleanup_thread) wait_for_cleanup();
  }
};
constinit thread_local bool has_thread_state_owner = false;

}  // namespace

OpenSslScope::OpenSslScope() {
  if (!std::exchange(has_thread_state_owner, true)) {
    thread_local const ThreadStateOwner owner;
  }
  ++scope_count;
  is_usable_ = !has_cleanup_begun.load();
}

OpenSslScope::~OpenSslScope() { --scope_count; }

}  // namespace rackpool::tcp
