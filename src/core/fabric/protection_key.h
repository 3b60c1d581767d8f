// The memory protection key that guards a node's writable mapping of the pool's words against
// stores through invalid pointers.
#pragma once

#include <sys/mman.h>

namespace rackpool {

inline constexpr int kNoProtectionKey = -1;

// Returns this process's key, to which no thread has access by default, or kNoProtectionKey if the
// processor has none left.
[[nodiscard]] inline int get_protection_key() {
  static const int key = pkey_alloc(0, PKEY_DISABLE_ACCESS);
  return key;
}

// Gives the calling thread access to the pages of `key` while it exists. Async-signal-safe.
class ProtectionKeyScope {
 public:
  explicit ProtectionKeyScope(int key) : key_(key) {
    if (key_ != kNoProtectionKey) pkey_set(key_, 0);
  }
  ProtectionKeyScope(const ProtectionKeyScope&) = delete;
  ProtectionKeyScope& operator=(const ProtectionKeyScope&) = delete;
  ~ProtectionKeyScope() {
    if (key_ != kNoProtectionKey) pkey_set(key_, PKEY_DISABLE_ACCESS);
  }

 private:
  int key_;
};

}  // namespace rackpool
