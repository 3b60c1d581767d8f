// A shared mapping of the pool file that can be replaced with anonymous zero pages.
//
// SIGBUS does that too. A replaced mapping reads as an unused port, so its owner finds itself
// detached. It has room for the largest size that the file can grow to. Under an address-space
// limit, it has the file's size instead, and grows in place.
#pragma once

#include <memory>

#include "core/base/runtime.h"
#include "core/fabric/device.h"
#include "core/fabric/link_faults.h"
#include "core/fabric/pool_file/guarded_region.h"
#include "core/fabric/pool_file/pool_file.h"
#include "core/fabric/port_line.h"

namespace rackpool {

// Thread-safe. A child process does not inherit the mapping. It keeps the open file description of
// `file`, and with it any lock, until the kernel has released the process's address space.
class PoolMapping {
 public:
  // Only an executor uses `read_write`.
  enum class Access { read_only, read_write };

  [[nodiscard]] static Result<std::unique_ptr<PoolMapping>> create(const PoolFile& file,
                                                                   Access access);

  PoolMapping(const PoolMapping&) = delete;
  ~PoolMapping();

  // Returns whether all of this process's mappings of the pool now cover `geometry`.
  [[nodiscard]] static bool try_grow_mappings(const Geometry& geometry);

  [[nodiscard]] std::uint64_t get_mapped_bytes() const {
    return std::max(memory_.size(), grown_bytes_.get_value());
  }
  // The address of the file's first byte.
  [[nodiscard]] std::byte* get_file_memory() const { return memory_.data(); }
  [[nodiscard]] const Device& get_device() const { return device_; }
  // With the size that the header has now.
  [[nodiscard]] Geometry load_geometry() const;
  [[nodiscard]] PortLine load_port_line(NodeId node_id) const;
  [[nodiscard]] LineQueues& get_line_queues() const {
    return *reinterpret_cast<LineQueues*>(memory_.data() + layout_.line_queues);
  }
  // False once the file was truncated, zeroed or reformatted, or the mapping was replaced.
  [[nodiscard]] bool is_intact() const;
  // Fails with `io_error` unless `is_intact`. It follows any access that must not be lost silently.
  [[nodiscard]] Status check_intact() const;
  // False in a child process of the one that created the mapping.
  [[nodiscard]] bool is_in_this_process() const { return region_->is_in_this_process(); }

  // Changes every page that holds a part of the range, which precedes the address space. Returns
  // false if the kernel refuses.
  [[nodiscard]] bool set_writable(std::uint64_t position, std::uint64_t size, bool is_writable);
  // Takes the page faults of a range of the file now.
  void populate_range(std::uint64_t position, std::uint64_t size) const;
  // The same for as much of the file as its huge pages make cheap.
  void populate_huge_pages() const { populate_range(0, populated_bytes_); }
  // Replaces the mapping with anonymous zero pages, unless that has happened.
  void replace();

 private:
  PoolMapping(std::unique_ptr<GuardedRegion> region, MutableBytes memory, const PoolFile& file);

  [[nodiscard]] bool try_grow(std::uint64_t file_bytes) const;
  [[nodiscard]] PoolHeader& get_header(std::uint64_t position) const {
    return *reinterpret_cast<PoolHeader*>(memory_.data() + position);
  }

  std::unique_ptr<GuardedRegion> region_;
  // As of the creation.
  MutableBytes memory_;
  bool is_limited_ = false;
  mutable Mutex growth_mutex_;
  MonotonicCount grown_bytes_;
  std::uint64_t page_bytes_;
  std::uint64_t populated_bytes_;
  PoolFileLayout layout_;
  // As of the last call of `is_intact`.
  MonotonicCount trailer_position_{layout_.trailer};
  Device device_;
  std::atomic<bool> is_replaced_{false};
};

}  // namespace rackpool
