#include "core/fabric/tcp/openssl_scope.h"

#include <openssl/crypto.h>

#include <atomic>
#include <thread>

namespace rackpool::tcp {
namespace {

constinit std::atomic<int> scope_count{0};
constinit std::atomic<bool> has_cleanup_begun{false};

void begin_cleanup() {
  has_cleanup_begun.store(true);
  while (scope_count.load() != 0) std::this_thread::sleep_for(std::chrono::microseconds(50));
}

// A node's threads run during `exit`, so OpenSSL should not free its state then. Only the first
// initialisation of a process decides that.
[[gnu::constructor]] void disable_cleanup_at_exit() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  OPENSSL_atexit(begin_cleanup);
}

// Frees a thread's state before OpenSSL's own destructor would, outside any scope.
struct ThreadStateOwner {
  ~ThreadStateOwner() {
    if (const OpenSslScope scope; scope.is_usable()) OPENSSL_thread_stop();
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
