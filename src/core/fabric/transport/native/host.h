// What the native back end needs from the operating system, so that the simulator can replace it.
#pragma once

#include <filesystem>
#include <memory>

#include "core/base/runtime.h"
#include "core/fabric/pool_file/file_preparer.h"
#include "core/fabric/pool_file/pool_file.h"
#include "core/fabric/transport/native/native_layout.h"

namespace rackpool::native {

// A process's view of the whole pool file. Thread-safe.
class Mapping {
 public:
  virtual ~Mapping() = default;

  // Changes the page tables of whole pages that precede the address space. Returns false if the
  // kernel refuses.
  [[nodiscard]] virtual bool set_writable(std::uint64_t position, std::uint64_t size,
                                          bool is_writable) = 0;
  // Takes the page faults of a range now.
  virtual void populate_range(std::uint64_t /*position*/, std::uint64_t /*size*/) {}
  // Afterwards no store through this mapping reaches the pool, loads return zeros, and the
  // mapping's file lock is free.
  virtual void close() = 0;
  // For the pool process: see WriteSession.
  [[nodiscard]] virtual bool record_progress() { return true; }
  // For the pool process, after its last store: lets a pool in a file survive a restart of the
  // host.
  [[nodiscard]] virtual Status persist() { return {}; }
  // For a pool process that omits `persist`: records the state that its successor needs to open and
  // synchronise a pool file.
  [[nodiscard]] virtual Status prepare_handover() { return {}; }

  // The address of the file's first byte.
  std::byte* file_memory = nullptr;
};

// Thread-safe.
class Host {
 public:
  virtual ~Host() = default;

  [[nodiscard]] virtual const Geometry& get_geometry() const = 0;
  [[nodiscard]] virtual HostId get_id() const = 0;
  [[nodiscard]] virtual std::string get_name() const = 0;
  // Whether `get_name` is that of a container, which may differ from its host's.
  [[nodiscard]] virtual bool has_container_name() const { return false; }
  // A hash of the machine's firmware UUID, which a copy of its disk does not share. It is 0 if the
  // machine has none, or if this process may not read it.
  [[nodiscard]] virtual std::uint64_t get_hardware_id() const { return 0; }
  [[nodiscard]] virtual Runtime& get_runtime() const = 0;
  // Returns a read-only mapping. It holds the file lock of `incarnation`, unless that is none.
  // Fails with `conflict` if a process of this host holds that lock, and with `corrupt` if the pool
  // was replaced or has lost its memory. The result for kFencerLock may have no addresses.
  [[nodiscard]] virtual Result<std::unique_ptr<Mapping>> map_pool(Incarnation incarnation) = 0;
  [[nodiscard]] virtual bool is_locked(Incarnation incarnation) const = 0;
  // Whether the pool is a cleanly stopped file, which `map_pool_for_server` marks as in use.
  [[nodiscard]] virtual bool is_pool_stopped() const { return false; }
  // Returns a writable mapping, which holds kServerLock. Fails with `conflict` while a process of
  // this host has one.
  [[nodiscard]] virtual Result<std::unique_ptr<Mapping>> map_pool_for_server() = 0;
};

// `path` names a native pool in a file or a DAX device. `map_pool_for_server` uses `prepare_file`.
[[nodiscard]] Result<std::shared_ptr<Host>> open_system_host(const std::filesystem::path& path,
                                                             FilePreparer prepare_file = nullptr);

}  // namespace rackpool::native
