#include "simulator/engine/fiber.h"

#include <sanitizer/asan_interface.h>
#include <sys/mman.h>

#include <vector>

#include "core/base/errors.h"

#if __has_feature(address_sanitizer) || defined(__SANITIZE_ADDRESS__)
#define RACKPOOL_IF_ADDRESS_SANITIZER(statement) statement
#else
#define RACKPOOL_IF_ADDRESS_SANITIZER(statement) static_cast<void>(0)
#endif

namespace rackpool::simulation {
namespace {

constexpr std::size_t kStackBytes = std::size_t{512} << 10;
constexpr std::size_t kGuardBytes = std::size_t{64} << 10;

std::vector<const void*>& get_free_stacks() {
  static auto* const stacks = new std::vector<const void*>;
  return *stacks;
}

const void* allocate_stack() {
  if (auto& stacks = get_free_stacks(); !stacks.empty()) {
    const void* stack = stacks.back();
    stacks.pop_back();
    return stack;
  }
  void* mapping = mmap(nullptr, kGuardBytes + kStackBytes, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_STACK, -1, 0);
  RACKPOOL_ASSERT(mapping != MAP_FAILED && mprotect(mapping, kGuardBytes, PROT_NONE) == 0);
  return static_cast<char*>(mapping) + kGuardBytes;
}

}  // namespace

Fiber::Fiber(Entry entry)
    : entry_(entry), stack_bottom_(allocate_stack()), stack_bytes_(kStackBytes) {
  char* top = static_cast<char*>(const_cast<void*>(stack_bottom_)) + stack_bytes_;
  context_ = boost::context::detail::make_fcontext(top, stack_bytes_, &start_entry);
}

Fiber::~Fiber() {
  if (entry_ == nullptr) return;
  ASAN_UNPOISON_MEMORY_REGION(stack_bottom_, stack_bytes_);
  get_free_stacks().push_back(stack_bottom_);
}

void Fiber::switch_to(Fiber& target) {
  target_ = &target;
  RACKPOOL_IF_ADDRESS_SANITIZER(
      __sanitizer_start_switch_fiber(&fake_stack_, target.stack_bottom_, target.stack_bytes_));
  finish_switch(boost::context::detail::jump_fcontext(target.context_, this));
}

void Fiber::start_entry(boost::context::detail::transfer_t transfer) {
  finish_switch(transfer);
  static_cast<Fiber*>(transfer.data)->target_->entry_();
}

void Fiber::finish_switch(boost::context::detail::transfer_t transfer) {
  auto* previous = static_cast<Fiber*>(transfer.data);
  previous->context_ = transfer.fctx;
  RACKPOOL_IF_ADDRESS_SANITIZER(__sanitizer_finish_switch_fiber(
      previous->target_->fake_stack_, &previous->stack_bottom_, &previous->stack_bytes_));
}

}  // namespace rackpool::simulation
