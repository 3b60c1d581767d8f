// A shared mapping of the pool file that a signal handler can replace with anonymous zero pages.
//
// SIGURG replaces every mapping of this process whose incarnation is no longer attached. SIGBUS
// replaces the mapping that faulted, because the file was truncated or its file system is full.
// A replaced mapping reads as an unused port, so its owner finds itself detached.
#pragma once

#include <functional>
#include <memory>
#include <set>

#include "core/base/priority_inheriting_mutex.h"
#include "core/fabric/device.h"
#include "core/fabric/pool_file/pool_file.h"
#include "core/fabric/pool_file/progress_witness.h"

namespace rackpool {

// Thread-safe. A child process does not inherit the mapping. Its addresses must never be passed to
// a system call that accesses their contents, which it could do after a revocation.
class PoolMapping {
 public:
  // The part of the file that the page tables let this process write.
  enum class Access {
    all,
    port_words,
    // All words, and the segment ranges that `change_permission` has gained.
    node,
    // Only what `set_writable` allows.
    none,
    // The same, for a node of a native pool.
    native_node,
    // The same, but only in the part of the file that precedes the address space.
    native_host,
    // Nothing, and there is no second mapping.
    read_only,
    // The same, for a node with a writer process.
    read_only_node,
  };

  // Unless `access` is `all`, words and segments are writable only inside Device, if the processor
  // has protection keys.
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
  // Calls `modify` while `object`, a fault state or a thread table, is writable. At any other time
  // no stray store can reach those. It is not for Access::all.
  template <typename T>
  [[nodiscard]] Status modify_switch_state(T& object, const std::function<Status(T&)>& modify) {
    return modify_range({reinterpret_cast<std::byte*>(&object), sizeof object},
                        [&] { return modify(object); });
  }
  // False once the file was truncated, zeroed or reformatted, or the mapping was replaced.
  [[nodiscard]] bool is_intact() const;
  // Fails with `io_error` unless `is_intact`. It follows any access that must not be lost silently.
  [[nodiscard]] Status check_intact() const;
  // False in a child process of the one that created the mapping.
  [[nodiscard]] bool is_in_this_process() const;

  // Makes every earlier copy of the file recognisable as older. If the file has lost writes,
  // it replaces the mapping instead. It needs Access::all or Access::node.
  void record_progress();
  // It needs write access to the port words, and a ProtectionKeyScope.
  [[nodiscard]] PoolProgress& get_writable_progress() const;

  // From now on, SIGURG replaces the mapping unless `incarnation` is attached.
  void bind_to(Incarnation incarnation) { incarnation_.store(incarnation); }
  // Also true before `bind_to`.
  [[nodiscard]] bool is_bound_port_attached() const { return device_.is_attached(incarnation_); }
  // Executes a compare-exchange of a permission word as the bound incarnation, and makes the page
  // tables follow it. Calls must not overlap.
  void change_permission(WordOperation& operation);
  // The addresses of the file's first byte.
  [[nodiscard]] DeviceMemory get_file_memory() const { return get_memory(0); }
  // Changes the page tables of `for_line_stores` for a range of the file. A page that holds the end
  // of the range stays or becomes writable. Returns false if the kernel refuses. Calls must not
  // overlap.
  [[nodiscard]] bool set_writable(std::uint64_t position, std::uint64_t size, bool is_writable);
  // See Port.
  [[nodiscard]] bool try_allocate_range(PoolRange range) const;
  // Replaces the mapping with anonymous zero pages. Async-signal-safe.
  void replace();
  void replace_once() {
    if (!is_replaced_.load()) replace();
  }
  // Replaces the mapping, and releases the file locks of the description that it was made from.
  void release_file();

 private:
  friend struct MappingRegistry;
  PoolMapping(std::byte* address, MutableBytes store_mapping, int protection_key,
              const PoolFile& file);

  [[nodiscard]] Status modify_range(MutableBytes range, const std::function<Status()>& modify);
  [[nodiscard]] Status open_witness(const PoolFile& file, Access access);
  [[nodiscard]] DeviceMemory get_memory(std::uint64_t position) const;
  // Maps a range of `store_mapping_` afresh and read-only, which frees its page tables.
  [[nodiscard]] bool remap_range(std::uint64_t position, std::uint64_t size) const;
  // Async-signal-safe.
  [[nodiscard]] std::array<MutableBytes, 2> list_ranges() const;

  std::byte* address_;
  // A second mapping, from the start of the file; see core/fabric/page_protection.h. Empty with
  // Access::all and the read-only kinds.
  MutableBytes store_mapping_;
  ProcessLocalDescriptor descriptor_;
  // The ends of the segments whose page tables `store_mapping_` keeps for their next use.
  std::set<std::uint64_t> retained_segments_;
  PriorityInheritingMutex switch_state_mutex_;
  int protection_key_;
  std::uint64_t page_bytes_;
  PoolFileLayout layout_;
  Device device_;
  ProcessOrigin origin_;
  std::unique_ptr<ProgressWitness> witness_;
  std::atomic<Incarnation> incarnation_{Incarnation::none};
  // Set only after the replacement is complete, so a handler that sees it has nothing to wait for.
  std::atomic<bool> is_replaced_{false};
};

// Returns the size of the prefix of `file` that a node maps in advance.
[[nodiscard]] std::uint64_t get_populated_bytes(const PoolFile& file);

}  // namespace rackpool
