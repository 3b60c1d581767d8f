#include "core/base/process_local.h"

#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>

#include <atomic>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

#include "core/base/standard_descriptors.h"

namespace rackpool {
namespace {

// Held by the forking thread, together with `is_forking`.
constinit std::mutex fork_mutex;
constinit std::atomic<bool> is_forking{false};
constinit std::atomic<int> exclusion_count{0};

// Locked only inside a ForkExclusionScope, so it is free in a child.
constinit std::mutex registry_mutex;
// Indexed by descriptor. Never destroyed, because a node may have static storage duration.
constinit std::vector<bool>* registry = nullptr;

void set_registered(std::size_t number, bool is_registered) {
  const std::scoped_lock lock(registry_mutex);
  if (registry == nullptr) registry = new std::vector<bool>;
  if (number >= registry->size()) registry->resize(number + 1);
  (*registry)[number] = is_registered;
}

}  // namespace

struct ForkHandlers {
  static void begin_fork() {
    fork_mutex.lock();
    is_forking.store(true);
    while (exclusion_count.load() != 0) std::this_thread::sleep_for(std::chrono::microseconds(50));
  }

  static void end_fork() {
    is_forking.store(false);
    fork_mutex.unlock();
  }

  static void end_fork_in_child() {
    ++ProcessOrigin::process_fork_count;
    for (int number = 0; registry != nullptr && number < std::ssize(*registry); ++number) {
      if ((*registry)[number]) ::close(number);
      (*registry)[number] = false;
    }
    // A thread of the parent may have been about to withdraw its increment.
    exclusion_count.store(0);
    end_fork();
  }
};

// Before the static constructors of the program, which may join and fork.
[[gnu::constructor(101)]] static void register_fork_handlers() {
  pthread_atfork(ForkHandlers::begin_fork, ForkHandlers::end_fork, ForkHandlers::end_fork_in_child);
}

tl::unexpected<Error> ProcessOrigin::make_inherited_error() {
  return make_error(
      ErrorCode::fenced,
      "the handle was inherited through fork; a child must join as a node of its own");
}

ForkExclusionScope::ForkExclusionScope() {
  for (++exclusion_count; is_forking.load(); ++exclusion_count) {
    --exclusion_count;
    const std::scoped_lock wait_for_fork(fork_mutex);
  }
}

ForkExclusionScope::~ForkExclusionScope() { --exclusion_count; }

ProcessLocalDescriptor ProcessLocalDescriptor::create(
    const std::function<int()>& create_descriptor) {
  ProcessLocalDescriptor descriptor;
  if (!reserve_standard_descriptors()) return descriptor;
  const ForkExclusionScope scope;
  const int number = create_descriptor();
  if (number >= 0) set_registered(number, true);
  descriptor.number_ = number;
  return descriptor;
}

ProcessLocalDescriptor ProcessLocalDescriptor::open(const std::filesystem::path& path, int flags,
                                                    mode_t mode) {
  return create([&] { return ::open(path.c_str(), flags | O_CLOEXEC, mode); });
}

ProcessLocalDescriptor::ProcessLocalDescriptor(ProcessLocalDescriptor&& other) noexcept
    : origin_(other.origin_), number_(std::exchange(other.number_, -1)) {}

ProcessLocalDescriptor& ProcessLocalDescriptor::operator=(ProcessLocalDescriptor other) noexcept {
  std::swap(origin_, other.origin_);
  std::swap(number_, other.number_);
  return *this;
}

ProcessLocalDescriptor::~ProcessLocalDescriptor() {
  if (!*this) return;
  const ForkExclusionScope scope;
  set_registered(number_, false);
  ::close(number_);
}

}  // namespace rackpool
