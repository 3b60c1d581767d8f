// State that a child of `fork` must not use. The child has none of its parent's threads and
// mappings, and any mutex may be locked in it for ever.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <functional>
#include <new>

#include "rackpool/result.h"

namespace rackpool {

// Records which process constructed it.
class ProcessOrigin {
 public:
  // Whether this process is a descendant of that one.
  [[nodiscard]] bool is_inherited() const { return fork_count_ != process_fork_count; }
  // Fails with `fenced` if `is_inherited`.
  [[nodiscard]] Status check_process() const {
    if (!is_inherited()) [[likely]] {
      return {};
    }
    return make_inherited_error();
  }
  [[nodiscard, gnu::cold]] static tl::unexpected<Error> make_inherited_error();

 private:
  friend struct ForkHandlers;

  // Written only by a new child, which has one thread.
  static inline constinit std::uint32_t process_fork_count = 0;
  std::uint32_t fork_count_ = process_fork_count;
};

// The base of the `State` behind a public handle. In a child, `delete` does not run its destructor,
// and each call of the handle must start with `check_process`.
template <typename State>
// NOLINTNEXTLINE(bugprone-crtp-constructor-accessibility): a State may be an aggregate.
struct ProcessLocalState : ProcessOrigin {
  static void* operator new(std::size_t size) {
    return ::operator new(size, std::align_val_t{alignof(State)});
  }
  // Also called if a constructor throws.
  static void operator delete(void* address) {
    ::operator delete(address, std::align_val_t{alignof(State)});
  }
  static void operator delete(ProcessLocalState* base, std::destroying_delete_t /*tag*/) {
    if (base->is_inherited()) return;
    auto* const state = static_cast<State*>(base);
    state->~State();
    operator delete(static_cast<void*>(state));
  }
};

// While one exists, `fork` waits. It covers the time between acquiring a resource and excluding it
// from children. Scopes do not wait for each other, and must not nest.
class ForkExclusionScope {
 public:
  ForkExclusionScope();
  ForkExclusionScope(const ForkExclusionScope&) = delete;
  ~ForkExclusionScope();
};

// Owns a descriptor that is none of 0 to 2, and that is closed in a child of `fork`. The library
// opens every socket, and every file that it writes or locks, through this class.
class ProcessLocalDescriptor {
 public:
  // Both return an empty descriptor and set errno on failure. `create_descriptor` sets FD_CLOEXEC.
  [[nodiscard]] static ProcessLocalDescriptor create(const std::function<int()>& create_descriptor);
  [[nodiscard]] static ProcessLocalDescriptor open(const std::filesystem::path& path, int flags,
                                                   mode_t mode = 0600);

  ProcessLocalDescriptor() = default;
  ProcessLocalDescriptor(ProcessLocalDescriptor&& other) noexcept;
  ProcessLocalDescriptor& operator=(ProcessLocalDescriptor other) noexcept;
  ~ProcessLocalDescriptor();

  explicit operator bool() const { return get() >= 0; }
  [[nodiscard]] int get() const { return origin_.is_inherited() ? -1 : number_; }

 private:
  ProcessOrigin origin_;
  int number_ = -1;
};

}  // namespace rackpool
