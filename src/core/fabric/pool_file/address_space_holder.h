// Lets a successor replace a killed executor in constant time.
//
// Linux frees a process's page tables before it releases its file locks or reports its exit, which
// takes 45 ms for each GiB in pages of 4 KiB. The holder is a child that shares this address space,
// and so frees the page tables instead. It accesses no pool and has no descriptor of one.
//
// Its main thread exits at once, so that it does not have the executor's command line. It survives
// a `pkill -f` of the executor, and `ps` shows it as `pool-unmapper <defunct>`.
#pragma once

#include <sys/types.h>

#include <memory>

#include "core/fabric/pool_file/pool_mapping.h"

namespace rackpool {

// For one thread at a time.
class AddressSpaceHolder {
 public:
  // The page tables of a smaller pool delay a successor by less than 0.1 s.
  static constexpr std::uint64_t kMinPoolBytes = std::uint64_t{2} << 30;

  AddressSpaceHolder();
  AddressSpaceHolder(const AddressSpaceHolder&) = delete;
  // Kills and reaps the child.
  ~AddressSpaceHolder();

  // Starts the child once the pool has kMinPoolBytes. The next call repeats a start that the kernel
  // has refused.
  void start_for_large_pool(const PoolMapping& mapping);

 private:
  struct Context;

  std::unique_ptr<Context> context_;
  ProcessLocalDescriptor child_;
};

}  // namespace rackpool
