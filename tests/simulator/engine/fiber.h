// Stacks and context switches. Boost's fiber class unwinds a stack when it is destroyed, which a
// crashed node must never do, so this uses the primitive under it.
#pragma once

#include <boost/context/detail/fcontext.hpp>
#include <cstddef>

namespace rackpool::simulation {

class Fiber {
 public:
  using Entry = void (*)();

  // Stands for the stack of the calling system thread.
  Fiber() = default;
  // The first switch to the fiber calls `entry`, which must not return.
  explicit Fiber(Entry entry);
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;
  // Recycles the stack without unwinding it.
  ~Fiber();

  // Suspends this fiber, which is the running one, until another switches back to it.
  void switch_to(Fiber& target);

 private:
  static void start_entry(boost::context::detail::transfer_t transfer);
  // Runs on the new stack: saves the context of the fiber that was left.
  static void finish_switch(boost::context::detail::transfer_t transfer);

  Entry entry_ = nullptr;
  boost::context::detail::fcontext_t context_ = nullptr;
  Fiber* target_ = nullptr;
  // Where the address sanitizer keeps this fiber's local variables.
  void* fake_stack_ = nullptr;
  const void* stack_bottom_ = nullptr;
  std::size_t stack_bytes_ = 0;
};

}  // namespace rackpool::simulation
