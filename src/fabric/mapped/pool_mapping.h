// A shared mapping of the pool file that a signal handler can replace with anonymous zero pages.
//
// SIGURG replaces every mapping of this process whose incarnation is no longer attached. SIGBUS
// replaces the mapping that faulted, because the file was truncated or its file system is full.
// A replaced mapping reads as an unused port, so its owner finds itself detached.
#pragma once

#include <memory>

#include "fabric/device.h"
#include "fabric/mapped/pool_file.h"

namespace rackpool {

// Thread-safe. A child process does not inherit the mapping. Its addresses must never be passed to
// a system call, which could access them after a revocation.
class PoolMapping {
 public:
  // The part of the address space that the page tables let this process write.
  enum class Access {
    all,
    port_words,
    // All words, and the segment ranges that `change_permission` has gained.
    node,
  };

  // Unless `access` is `all`, words are writable only inside Device, if the processor has
  // protection keys.
  [[nodiscard]] static Result<std::unique_ptr<PoolMapping>> create(const PoolFile& file,
                                                                   Access access = Access::all);

  PoolMapping(const PoolMapping&) = delete;
  PoolMapping& operator=(const PoolMapping&) = delete;
  ~PoolMapping();

  [[nodiscard]] const Device& get_device() const { return device_; }
  [[nodiscard]] FaultState& get_fault_state(NodeId node_id) const {
    return reinterpret_cast<FaultState*>(address_ + layout_.fault_states)[to_integer(node_id)];
  }
  [[nodiscard]] LineQueues& get_line_queues() const {
    return *reinterpret_cast<LineQueues*>(address_ + layout_.line_queues);
  }
  [[nodiscard]] ThreadTable& get_thread_table(NodeId node_id) const {
    return reinterpret_cast<ThreadTable*>(address_ + layout_.thread_tables)[to_integer(node_id)];
  }
  // False once the file was truncated, zeroed or reformatted, or the mapping was replaced.
  [[nodiscard]] bool is_intact() const;
  // False in a child process of the one that created the mapping.
  [[nodiscard]] bool is_in_this_process() const;

  // From now on, SIGURG replaces the mapping unless `incarnation` is attached.
  void bind_to(Incarnation incarnation) { incarnation_.store(incarnation); }
  // Executes a compare-exchange of a permission word as the bound incarnation, and makes the page
  // tables follow it. Calls must not overlap.
  void change_permission(WordOperation& operation) const;

 private:
  friend struct MappingRegistry;
  PoolMapping(std::byte* address, MutableBytes store_mapping, int protection_key,
              const Geometry& geometry);

  // Both are async-signal-safe.
  [[nodiscard]] std::array<MutableBytes, 2> list_ranges() const;
  void replace();

  std::byte* address_;
  // A second mapping, from the start of the address space; see fabric/page_protection.h. Empty with
  // Access::all.
  MutableBytes store_mapping_;
  PoolFileLayout layout_;
  Device device_;
  pid_t process_id_;
  std::atomic<Incarnation> incarnation_{Incarnation::none};
  // Set only after the replacement is complete, so a handler that sees it has nothing to wait for.
  std::atomic<bool> is_replaced_{false};
};

}  // namespace rackpool
