#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <climits>
#include <fstream>

#include "core/base/checked_optional.h"
#include "core/base/errors.h"
#include "core/base/worker.h"
#include "core/fabric/pool_file/address_space_holder.h"
#include "core/fabric/pool_file/write_session.h"
#include "core/fabric/transport/native/host.h"

namespace rackpool::native {
namespace {

class SystemMapping final : public Mapping {
 public:
  SystemMapping(PoolFile locked_file, std::unique_ptr<PoolMapping> mapping)
      : locked_file_(std::move(locked_file)), mapping_(std::move(mapping)) {
    file_memory = mapping_->get_file_memory();
  }

  // For the pool process, before its first store.
  [[nodiscard]] Status begin_session(FilePreparer prepare_file) {
    RACKPOOL_ASSIGN(session, WriteSession::begin(get_checked(locked_file_), prepare_file));
    session_ = std::move(session);
    storage_checker_.start("pool-storage", ThreadPriority::normal, [this] {
      address_space_holder_.start_for_large_pool(*mapping_);
      return session_->maintain_storage(*mapping_);
    });
    return {};
  }

  [[nodiscard]] bool set_writable(std::uint64_t position, std::uint64_t size,
                                  bool is_writable) override {
    return mapping_->set_writable(position, size, is_writable);
  }

  // A later change of the protection of a part of a huge page would unmap it.
  void populate_range(std::uint64_t position, std::uint64_t size) override {
    madvise(file_memory + position, size, MADV_NOHUGEPAGE);
    mapping_->populate_range(position, size);
  }

  void close() override {
    if (!mapping_->is_in_this_process()) return;
    const std::scoped_lock lock(mutex_);
    if (locked_file_) mapping_->replace();
    storage_checker_.stop();
    session_.reset();
    locked_file_.reset();
  }

  [[nodiscard]] bool record_progress() override { return session_->record_progress(file_memory); }
  [[nodiscard]] Status persist() override {
    storage_checker_.stop();
    return session_->end();
  }
  // The successor's description would not report an earlier write-back error.
  [[nodiscard]] Status prepare_handover() override {
    std::ignore = session_->check_storage();
    return {};
  }

 private:
  PriorityInheritingMutex mutex_;
  // Nothing maps it: a mapping would keep its locks until the kernel has released a dead process's
  // address space, which can be after its successor has started.
  std::optional<PoolFile> locked_file_;
  std::unique_ptr<PoolMapping> mapping_;
  std::unique_ptr<WriteSession> session_;
  AddressSpaceHolder address_space_holder_;
  Worker storage_checker_{get_system_runtime()};
};

// Holds a file lock, and takes no address space.
class EmptyMapping final : public Mapping {
 public:
  explicit EmptyMapping(PoolFile locked_file) : locked_file_(std::move(locked_file)) {}

  [[nodiscard]] bool set_writable(std::uint64_t, std::uint64_t, bool) override { return false; }
  void close() override {
    const std::scoped_lock lock(mutex_);
    locked_file_.reset();
  }

 private:
  PriorityInheritingMutex mutex_;
  std::optional<PoolFile> locked_file_;
};

std::string read_first_line(const std::filesystem::path& path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line;
}

std::string read_host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  ::gethostname(name.data(), name.size());
  return name.data();
}

bool is_in_initial_uts_namespace() {
  // Linux's UTS_NS_INIT_INO.
  constexpr ino_t kInitialInode = 0xeffffffe;
  struct stat status = {};
  return ::stat("/proc/thread-self/ns/uts", &status) == 0 && status.st_ino == kInitialInode;
}

// Returns the line in `path`, after writing `initial_line` if the file is new. The result is empty
// if this user can neither read nor create the file.
std::string provide_line(const std::filesystem::path& path, const std::string& initial_line) {
  std::error_code error;
  create_directories(path.parent_path(), error);
  const auto file = ProcessLocalDescriptor::open(path, O_WRONLY | O_CREAT | O_SYNC, 0644);
  // The lock keeps a concurrent process from reading the file before its creator has written it.
  if (file && lseek(file.get(), 0, SEEK_END) == 0 && flock(file.get(), LOCK_EX) == 0 &&
      lseek(file.get(), 0, SEEK_END) == 0) {
    dprintf(file.get(), "%s\n", initial_line.c_str());
  }
  return read_first_line(path);
}

// PoolFile admits one boot of one machine to a regular file at a time.
constexpr HostId kRegularFileHost{1, 1, 1};

Result<HostId> identify_host(const std::filesystem::path& path, const PoolFile& file) {
  struct stat status = {};
  if (fstat(file.get_descriptor(), &status) != 0) {
    return make_system_error(concatenate("cannot identify pool file ", path));
  }
  if (!S_ISCHR(status.st_mode)) return kRegularFileHost;
  const std::string boot_id = read_first_line("/proc/sys/kernel/random/boot_id");
  if (boot_id.empty()) return make_system_error("cannot read /proc/sys/kernel/random/boot_id");
  // Machines that were installed from one image can share their name and their machine id, so the
  // token is created on first use. Without one, this host does not recognise its earlier boots.
  const std::string token = provide_line(concatenate(kHostStateDirectory, "/token"),
                                         std::to_string(get_system_runtime().get_random()));
  // Pins outlast a process, so a rename must not change the identity before the next boot. The
  // string is never destroyed, because a node may have static storage duration.
  static const auto* const first_name = new std::string(read_host_name());
  std::string name = provide_line("/run/rackpool-host/name-" + boot_id, *first_name);
  if (name.empty()) name = *first_name;
  return HostId{hash_text((token.empty() ? boot_id : token) + name, 0), hash_text(boot_id, 0),
                mix_bits(status.st_dev) ^ status.st_ino};
}

class SystemHost final : public Host {
 public:
  SystemHost(std::filesystem::path path, PoolFile file, const HostId& id, FilePreparer prepare_file)
      : path_(std::move(path)), file_(std::move(file)), id_(id), prepare_file_(prepare_file) {}

  [[nodiscard]] const Geometry& get_geometry() const override { return file_.get_geometry(); }
  [[nodiscard]] HostId get_id() const override { return id_; }
  [[nodiscard]] std::string get_name() const override { return read_host_name(); }
  [[nodiscard]] bool has_container_name() const override {
    return id_ != kRegularFileHost && !is_in_initial_uts_namespace();
  }
  [[nodiscard]] std::uint64_t get_hardware_id() const override {
    if (id_ == kRegularFileHost) return 0;
    const std::string uuid = read_first_line("/sys/class/dmi/id/product_uuid");
    return uuid.empty() ? 0 : hash_text(uuid, 0) | 1;
  }
  [[nodiscard]] Runtime& get_runtime() const override { return get_system_runtime(); }

  [[nodiscard]] Result<std::unique_ptr<Mapping>> map_pool(Incarnation incarnation) override {
    RACKPOOL_ASSIGN(locked_file, reopen_file());
    if (incarnation != Incarnation::none && !locked_file.try_lock_incarnation(incarnation)) {
      return make_port_conflict_error(get_node_id(incarnation));
    }
    if (incarnation == kFencerLock) return std::make_unique<EmptyMapping>(std::move(locked_file));
    RACKPOOL_ASSIGN(mapping, PoolMapping::create(file_, PoolMapping::Access::read_only));
    if (incarnation != Incarnation::none) mapping->populate_huge_pages();
    return std::make_unique<SystemMapping>(std::move(locked_file), std::move(mapping));
  }

  [[nodiscard]] bool is_locked(Incarnation incarnation) const override {
    return file_.is_incarnation_locked(incarnation);
  }

  [[nodiscard]] bool is_pool_stopped() const override { return file_.is_stopped_cleanly(); }

  [[nodiscard]] Result<std::unique_ptr<Mapping>> map_pool_for_server() override {
    RACKPOOL_ASSIGN(locked_file, reopen_file());
    RACKPOOL_TRY(locked_file.lock_as_writer());
    // A standby's older description also sees the write errors of a predecessor that was killed.
    std::ignore = file_.check_write_errors();
    if (!locked_file.try_lock_incarnation(kServerLock))
      return make_system_error(concatenate("cannot lock pool file ", path_));
    RACKPOOL_ASSIGN(pool_mapping, PoolMapping::create(file_, PoolMapping::Access::read_write));
    auto mapping = std::make_unique<SystemMapping>(std::move(locked_file), std::move(pool_mapping));
    RACKPOOL_TRY(mapping->begin_session(prepare_file_));
    return mapping;
  }

 private:
  [[nodiscard]] Result<PoolFile> reopen_file() const {
    RACKPOOL_ASSIGN(file, PoolFile::open(path_));
    if (file.is_same_file(file_)) return std::move(file);
    return make_error(ErrorCode::corrupt, concatenate("pool file ", path_, " was replaced"));
  }

  std::filesystem::path path_;
  PoolFile file_;
  HostId id_;
  FilePreparer prepare_file_;
};

}  // namespace

Result<std::shared_ptr<Host>> open_system_host(const std::filesystem::path& path,
                                               FilePreparer prepare_file) {
  if (!__builtin_cpu_supports("clflushopt")) {
    return make_error(ErrorCode::invalid_argument,
                      "a native pool needs the instruction CLFLUSHOPT, which this processor lacks");
  }
  RACKPOOL_ASSIGN(file, PoolFile::open(path));
  RACKPOOL_ASSIGN(id, identify_host(path, file));
  return std::make_shared<SystemHost>(path, std::move(file), id, prepare_file);
}

}  // namespace rackpool::native
