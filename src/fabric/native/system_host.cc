#include <sys/stat.h>

#include <fstream>

#include "base/errors.h"
#include "fabric/mapped/pool_mapping.h"
#include "fabric/native/host.h"

namespace rackpool::native {
namespace {

// The lock has a file description of its own. A mapping would keep it until the kernel has released
// a dead process's address space, which can be after its successor has started.
class SystemMapping final : public Mapping {
 public:
  SystemMapping(PoolFile locked_file, std::unique_ptr<PoolMapping> mapping)
      : locked_file_(std::move(locked_file)), mapping_(std::move(mapping)) {
    const DeviceMemory memory = mapping_->get_file_memory();
    for_loads = memory.for_loads;
    for_stores = memory.for_line_stores;
    protection_key = memory.protection_key;
  }

  [[nodiscard]] bool set_writable(std::uint64_t position, std::uint64_t size,
                                  bool is_writable) override {
    return mapping_->set_writable(position, size, is_writable);
  }

  void close() override {
    if (!mapping_->is_in_this_process()) return;
    const std::scoped_lock lock(mutex_);
    if (locked_file_) mapping_->replace();
    locked_file_.reset();
  }

  void record_progress() override { mapping_->record_progress(); }

  [[nodiscard]] Status persist() override {
    return locked_file_ ? locked_file_->mark_synchronised() : Status{};
  }

 private:
  PriorityInheritingMutex mutex_;
  std::optional<PoolFile> locked_file_;
  std::unique_ptr<PoolMapping> mapping_;
};

std::uint64_t hash_first_line(const char* path, std::uint64_t seed) {
  std::string line;
  std::ifstream file(path);
  std::getline(file, line);
  return hash_text(line, seed);
}

class SystemHost final : public Host {
 public:
  SystemHost(std::filesystem::path path, PoolFile file, const HostId& id)
      : path_(std::move(path)), file_(std::move(file)), id_(id) {}

  [[nodiscard]] const Geometry& get_geometry() const override { return file_.get_geometry(); }
  [[nodiscard]] HostId get_id() const override { return id_; }
  [[nodiscard]] Runtime& get_runtime() const override { return get_system_runtime(); }

  [[nodiscard]] Result<std::unique_ptr<Mapping>> map_pool(Incarnation incarnation) override {
    RACKPOOL_ASSIGN(locked_file, reopen_file());
    if (incarnation != Incarnation::none && !locked_file.try_lock_incarnation(incarnation)) {
      return make_port_conflict_error(get_node_id(incarnation));
    }
    return map_file(std::move(locked_file), PoolMapping::Access::none);
  }

  [[nodiscard]] bool is_locked(Incarnation incarnation) const override {
    return file_.is_incarnation_locked(incarnation);
  }

  [[nodiscard]] Result<std::unique_ptr<Mapping>> map_pool_for_server() override {
    RACKPOOL_ASSIGN(locked_file, reopen_file());
    RACKPOOL_TRY(locked_file.lock_for_pool_process());
    return map_file(std::move(locked_file), PoolMapping::Access::all);
  }

 private:
  [[nodiscard]] Result<PoolFile> reopen_file() const {
    RACKPOOL_ASSIGN(file, PoolFile::open(path_));
    if (file.is_same_file(file_)) return std::move(file);
    return make_error(ErrorCode::corrupt, concatenate("pool file ", path_, " was replaced"));
  }

  [[nodiscard]] Result<std::unique_ptr<Mapping>> map_file(PoolFile locked_file,
                                                          PoolMapping::Access access) const {
    RACKPOOL_ASSIGN(mapping, PoolMapping::create(file_, access));
    return std::make_unique<SystemMapping>(std::move(locked_file), std::move(mapping));
  }

  std::filesystem::path path_;
  PoolFile file_;
  HostId id_;
};

}  // namespace

Result<std::shared_ptr<Host>> open_system_host(const std::filesystem::path& path) {
  if (!__builtin_cpu_supports("clflushopt")) {
    return make_error(ErrorCode::invalid_argument,
                      "a native pool needs the instruction CLFLUSHOPT, which this processor lacks");
  }
  RACKPOOL_ASSIGN(file, PoolFile::open(path));
  struct stat file_status = {};
  if (fstat(file.get_descriptor(), &file_status) != 0) {
    return make_system_error(concatenate("cannot identify pool file ", path));
  }
  const HostId id{
      hash_first_line("/etc/machine-id", hash_first_line("/proc/sys/kernel/hostname", 0)),
      hash_first_line("/proc/sys/kernel/random/boot_id", 0),
      mix_bits(file_status.st_dev) ^ file_status.st_ino};
  return std::make_shared<SystemHost>(path, std::move(file), id);
}

}  // namespace rackpool::native
