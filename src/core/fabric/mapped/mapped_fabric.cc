#include "core/fabric/mapped/mapped_fabric.h"

#include <sys/stat.h>

#include <csignal>

#include "core/base/errors.h"
#include "core/base/parallel.h"
#include "core/base/runtime.h"
#include "core/fabric/cache/emulated_port.h"
#include "core/fabric/mapped/direct_writer.h"
#include "core/fabric/mapped/revocation.h"
#include "core/fabric/mapped/writer_process.h"

namespace rackpool {
namespace {

// The file and a mapping that belongs to no incarnation. Only the latency profile and the last step
// of a direct writer's revocations write through it.
struct SharedPool {
  PoolFile file;
  std::shared_ptr<PoolMapping> mapping;

  // Fails unless the path still names this pool.
  [[nodiscard]] Result<PoolFile> reopen_file() const {
    RACKPOOL_ASSIGN(reopened, PoolFile::open(file.get_path()));
    if (reopened.is_same_file(file) && mapping->is_intact()) return std::move(reopened);
    return make_pool_file_error(file.get_path(), "was replaced or lost its memory");
  }

  // Whether the file still has a name, but the path no longer leads to it.
  [[nodiscard]] bool is_file_moved() const {
    struct stat own_status = {};
    struct stat path_status = {};
    if (fstat(file.get_descriptor(), &own_status) != 0 || own_status.st_nlink == 0) return false;
    if (stat(file.get_path().c_str(), &path_status) != 0) return errno == ENOENT;
    return path_status.st_dev != own_status.st_dev || path_status.st_ino != own_status.st_ino;
  }
};

// Performs steps 2 and 3 of revocation.h for those of `incarnations` that are `revoking`, and marks
// them revoked. Returns false if a live thread could not be signalled.
bool complete_revocations(const SharedPool& pool, PoolWriter& writer,
                          std::span<const Incarnation> incarnations) {
  const Device& device = pool.mapping->get_device();
  std::vector<Incarnation> signalled;
  bool is_complete = true;
  for (const Incarnation incarnation : incarnations) {
    const NodeId node_id = get_node_id(incarnation);
    if (to_integer(node_id) >= device.get_geometry().port_count) continue;
    const PortWord port = device.load_port(node_id);
    if (port.incarnation != incarnation || port.state != PortState::revoking) continue;
    // A refusal is harmless if the node's mapping is gone and another user has reused its pid.
    if (signal_threads(pool.mapping->get_thread_table(node_id), incarnation) ||
        !pool.file.is_incarnation_locked(incarnation)) {
      signalled.push_back(incarnation);
    } else {
      is_complete = false;
    }
  }
  // In a replaced mapping, every port and thread table reads as unused.
  if (!pool.mapping->is_intact()) return false;
  if (signalled.empty()) return is_complete;
  if (!interrupt_running_threads()) return false;
  writer.finish_revocations(signalled);
  return is_complete;
}

class MappedLink final : public Link {
 public:
  MappedLink(std::shared_ptr<SharedPool> pool, std::unique_ptr<PoolWriter> writer,
             Incarnation incarnation, Duration timeout)
      : pool_(std::move(pool)),
        writer_(std::move(writer)),
        mapping_(writer_->get_mapping()),
        device_(mapping_.get_device()),
        faults_(mapping_.get_fault_state(get_node_id(incarnation))),
        incarnation_(incarnation),
        timeout_(timeout) {}

  ~MappedLink() override { close_pool(); }

  [[nodiscard]] Incarnation get_incarnation() const override { return incarnation_; }

  void reserve_lease_channel() override {
    const MappingAccessScope scope(*this);
    if (!is_released_.load()) writer_->reserve_lease_channel();
  }

  void execute(std::span<WordOperation> operations) override {
    const MappingAccessScope scope(*this);
    if (is_released_.load()) {
      for (WordOperation& operation : operations) operation.result = kAllOnes;
      return;
    }
    wait_for_round_trip(operations);
    writer_->execute(operations);
  }

  void read_lines(std::span<const LineRead> reads) override {
    const MappingAccessScope scope(*this);
    if (is_released_.load()) {
      for (const LineRead& read : reads) std::ranges::fill(read.bytes, std::byte{0xff});
      return;
    }
    for (const LineRead& read : reads) {
      __builtin_prefetch(device_.get_address(PoolOffset{0}) + to_integer(read.offset));
    }
    wait_for_round_trip({});
    for (const LineRead& read : reads) {
      // The device could not write the port word for a denied read.
      if (!device_.is_line_range(read.offset, read.bytes.size())) {
        detach();
        std::ranges::fill(read.bytes, std::byte{0xff});
      } else {
        device_.read_lines(incarnation_, read);
      }
    }
  }

  void write_lines(std::span<const LineWrite> writes) override {
    const MappingAccessScope scope(*this);
    if (is_released_.load()) return;
    wait_for_round_trip({});
    writer_->write_lines(writes);
  }

  void revoke(std::span<const Incarnation> incarnations) override {
    const MappingAccessScope scope(*this);
    if (is_released_.load()) return;
    wait_for_round_trip({});
    // The own revocation comes last, because it ends the permission to begin others.
    std::vector<Incarnation> ordered(incarnations.begin(), incarnations.end());
    const bool includes_self = std::erase(ordered, incarnation_) != 0;
    if (includes_self) ordered.push_back(incarnation_);
    writer_->begin_revocations(ordered);
    if (!complete_revocations(*pool_, *writer_, incarnations)) detach();
    if (includes_self) release_file();
  }

  void detach() override {
    const MappingAccessScope scope(*this);
    if (!is_released_.load()) writer_->detach(incarnation_);
  }

  [[nodiscard]] bool try_release_mappings() override {
    is_released_.store(true);
    if (MappingAccessScope::is_mapping_in_use(*this)) return false;
    close_pool();
    return true;
  }

  void detach_if_exited(Incarnation incarnation) override {
    const MappingAccessScope scope(*this);
    if (is_released_.load()) return;
    if (device_.is_attached(incarnation_) && !pool_->file.is_incarnation_locked(incarnation))
      writer_->detach(incarnation);
  }
  void record_progress() override {
    const MappingAccessScope scope(*this);
    if (!is_released_.load()) writer_->record_progress();
  }

  [[nodiscard]] bool try_allocate_range(PoolRange range) override {
    const MappingAccessScope scope(*this);
    return is_released_.load() || mapping_.try_allocate_range(range);
  }

  [[nodiscard]] DirectAccess get_direct_access() override {
    return {&device_, &faults_.word, writer_->is_in_process()};
  }

  void register_thread() override {
    const MappingAccessScope scope(*this);
    if (is_released_.load()) return;
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGBUS);
    pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
    writer_->register_thread();
  }

  [[nodiscard]] std::uint64_t count_busiest_line_atomics() override {
    const MappingAccessScope scope(*this);
    if (is_released_.load()) return 0;
    return pool_->mapping->get_line_queues().count_busiest_line_atomics();
  }

 private:
  void close_pool() {
    if (!writer_ || !mapping_.is_in_this_process()) return;
    writer_->record_progress();
    writer_->detach(incarnation_);
    pool_->file.record_write_errors();
    if (pool_->is_file_moved())
      std::ignore = catch_exceptions([this] { return mark_moved_file(); });
    writer_.reset();
    pool_.reset();
  }

  // Ends this node's use of the file, although sessions may keep the link for long.
  void release_file() {
    const Result<PoolFile> file = pool_->reopen_file();
    // Only the older description learns of errors from before `file` was opened.
    pool_->file.record_write_errors();
    // First, so that of several nodes that leave at once, one finds no writer.
    writer_->release_file();
    // After a failure the file stays marked as in use, which is safe.
    if (file) std::ignore = file->mark_synchronised_if_unused();
  }

  // No rejoin and no later `down` finds the file, so its last writer must mark it.
  Status mark_moved_file() {
    writer_->release_file();
    RACKPOOL_TRY(pool_->mapping->check_intact());
    RACKPOOL_TRY(pool_->file.verify_state());
    return pool_->file.mark_synchronised_if_unused();
  }

  // Waits out injected faults and the latency profile. Returns early once the link is detached.
  void wait_for_round_trip(std::span<const WordOperation> operations) {
    if (faults_.word.load() == 0) return;
    Runtime& runtime = get_system_runtime();
    const TimePoint arrival = mapping_.get_line_queues().reserve_round_trip(
        device_.get_geometry(), operations, runtime.get_time());
    const auto load_faults = [this] {
      return device_.is_attached(incarnation_) ? faults_.word.load() : FaultState::kCut;
    };
    if (!wait_for_faults(runtime, arrival, timeout_, load_faults)) detach();
  }

  // Once it is set, only `close_pool` uses the next five members.
  std::atomic<bool> is_released_{false};
  std::shared_ptr<SharedPool> pool_;
  std::unique_ptr<PoolWriter> writer_;
  const PoolMapping& mapping_;
  const Device& device_;
  const FaultState& faults_;
  Incarnation incarnation_;
  Duration timeout_;
};

class MappedInspectionLink final : public Link {
 public:
  explicit MappedInspectionLink(std::shared_ptr<PoolMapping> mapping)
      : mapping_(std::move(mapping)) {}

  [[nodiscard]] Incarnation get_incarnation() const override { return Incarnation::none; }

  void execute(std::span<WordOperation> operations) override {
    for (WordOperation& operation : operations) {
      mapping_->get_device().execute(Incarnation::none, operation);
      if (!is_usable()) operation.result = kAllOnes;
    }
  }

  void read_lines(std::span<const LineRead> reads) override {
    for (const LineRead& read : reads) {
      mapping_->get_device().read_lines(Incarnation::none, read);
      if (!is_usable()) std::ranges::fill(read.bytes, std::byte{0xff});
    }
  }

  void write_lines(std::span<const LineWrite> /*writes*/) override {}
  void revoke(std::span<const Incarnation> /*incarnations*/) override {}
  void detach() override { is_detached_.store(true); }

  [[nodiscard]] std::uint64_t count_busiest_line_atomics() override {
    return mapping_->get_line_queues().count_busiest_line_atomics();
  }

 private:
  [[nodiscard]] bool is_usable() const { return !is_detached_.load() && mapping_->is_intact(); }

  std::shared_ptr<PoolMapping> mapping_;
  std::atomic<bool> is_detached_{false};
};

class MappedFabric final : public EmulatedFabric {
 public:
  MappedFabric(std::shared_ptr<SharedPool> pool, FilePreparer prepare_file, WriteMode write_mode)
      : pool_(std::move(pool)),
        device_(pool_->mapping->get_device()),
        prepare_file_(prepare_file),
        write_mode_(write_mode) {}

  [[nodiscard]] const Geometry& get_geometry() const override { return device_.get_geometry(); }

  [[nodiscard]] Result<std::unique_ptr<Link>> attach(const AttachOptions& options) override {
    RACKPOOL_TRY(device_.check_node_id(options.node_id));
    FaultState& faults = pool_->mapping->get_fault_state(options.node_id);
    // Cut-off nodes retry often, and each close of the file scans the locks of all nodes.
    if (const Status status = faults.check_attachable(options.node_id); pool_->mapping->is_intact())
      RACKPOOL_TRY(status);
    // The mapping keeps the description, and with it the locks, after the descriptor is closed.
    // So an incarnation's lock is held for exactly as long as it could reach the pool.
    RACKPOOL_ASSIGN(file, pool_->reopen_file());
    // It may repair the port word.
    RACKPOOL_TRY(file.lock_for_mapped_node(prepare_file_));
    RACKPOOL_TRY(repair_lowered_port(options.node_id));
    RACKPOOL_ASSIGN(incarnation, device_.get_next_incarnation(options.node_id));
    if (!file.try_lock_incarnation(incarnation) ||
        device_.get_next_incarnation(options.node_id).value_or(Incarnation::none) != incarnation ||
        is_port_held(options)) {
      return make_port_conflict_error(options.node_id);
    }
    RACKPOOL_ASSIGN(writer, write_mode_ == WriteMode::direct
                                ? create_direct_writer(file, incarnation, pool_->mapping)
                                : start_writer_process(file, incarnation, options.link_timeout));
    if (const PortWord port = device_.load_port(options.node_id); !port.is_free()) {
      writer->begin_revocations({&port.incarnation, 1});
      if (!complete_revocations(*pool_, *writer, {&port.incarnation, 1}))
        return make_port_conflict_error(options.node_id);
    }
    if (faults.has_inherited_delay(options.node_id, options.predecessor, options.node_count))
      RACKPOOL_TRY(inject_fault(options.node_id, LinkFault::delay, {}));
    RACKPOOL_TRY(writer->prepare_attach());
    if (get_geometry().round_trip_latency_ns != 0) {
      RACKPOOL_TRY(pool_->mapping->modify_switch_state<FaultState>(faults, [](FaultState& state) {
        state.set_latency_profile(true);
        return Status();
      }));
    }
    RACKPOOL_ASSIGN(first_record_word, options.make_first_record_word());
    RACKPOOL_TRY(writer->attach(first_record_word));
    const PoolMapping& own_mapping = writer->get_mapping();
    auto link =
        std::make_unique<MappedLink>(pool_, std::move(writer), incarnation, options.link_timeout);
    // A port word that was stored after a replacement would hide it for ever.
    RACKPOOL_TRY(own_mapping.check_intact());
    RACKPOOL_TRY(pool_->mapping->check_intact());
    return link;
  }

  [[nodiscard]] Result<std::unique_ptr<Link>> open_inspection_link() override {
    RACKPOOL_TRY(pool_->reopen_file());
    return std::make_unique<MappedInspectionLink>(pool_->mapping);
  }

  [[nodiscard]] Status inject_fault(NodeId node_id, LinkFault fault, Duration amount) override {
    RACKPOOL_TRY(device_.check_node_id(node_id));
    RACKPOOL_TRY(pool_->mapping->check_intact());
    // A cut also changes the port word.
    RACKPOOL_ASSIGN(mapping, PoolMapping::create(pool_->file, PoolMapping::Access::port_words));
    RACKPOOL_TRY(mapping->modify_switch_state<FaultState>(
        mapping->get_fault_state(node_id), [&](FaultState& state) {
          // Without a writer no node is left to detach, and the checksum of a stopped file covers
          // the port word. A node that attaches later finds the fault.
          if (!pool_->file.has_writer()) return state.apply_fault(fault, amount);
          return state.inject(mapping->get_device(), node_id, fault, amount);
        }));
    return mapping->check_intact();
  }

 private:
  // The thread table is ahead of the port word after an interrupted attach, and after a stray store
  // of version 0.2.0 or older. Its incarnation must not be used again.
  [[nodiscard]] Status repair_lowered_port(NodeId node_id) const {
    const Incarnation latest =
        get_slot_incarnation(pool_->mapping->get_thread_table(node_id).slots[0].load());
    const PortWord port = device_.load_port(node_id);
    if (get_node_id(latest) != node_id || latest <= port.incarnation) return {};
    // If the table is what was damaged, the port's incarnation may still be running.
    if (!port.is_free() && pool_->file.is_incarnation_locked(port.incarnation))
      return make_port_conflict_error(node_id);
    // The lock proves that `latest` cannot reach the pool, and excludes a concurrent attach.
    RACKPOOL_ASSIGN(file, pool_->reopen_file());
    if (!file.try_lock_incarnation(latest)) return make_port_conflict_error(node_id);
    RACKPOOL_ASSIGN(mapping, PoolMapping::create(file, PoolMapping::Access::port_words));
    mapping->get_device().raise_port(latest);
    return mapping->check_intact();
  }

  [[nodiscard]] bool is_port_held(const AttachOptions& options) const {
    const PortWord port = device_.load_port(options.node_id);
    return port.state == PortState::attached && port.incarnation != options.predecessor &&
           pool_->file.is_incarnation_locked(port.incarnation) &&
           !has_process_exited(pool_->mapping->get_thread_table(options.node_id));
  }

  std::shared_ptr<SharedPool> pool_;
  const Device& device_;
  FilePreparer prepare_file_;
  WriteMode write_mode_;
};

}  // namespace

Result<std::unique_ptr<Port>> open_file_inspection_port(const PoolFile& file) {
  constexpr std::size_t kCacheBytes = std::size_t{64} << 10;
  RACKPOOL_ASSIGN(mapping, PoolMapping::create(file, PoolMapping::Access::none));
  return std::make_unique<EmulatedPort>(std::make_unique<MappedInspectionLink>(std::move(mapping)),
                                        file.get_geometry(), get_system_runtime(), CacheMode::fast,
                                        kCacheBytes);
}

WriteMode choose_write_mode() {
  return get_protection_key() == kNoProtectionKey ? WriteMode::writer_process : WriteMode::direct;
}

Result<std::shared_ptr<Fabric>> open_mapped_fabric(PoolFile file, FilePreparer prepare_file,
                                                   WriteMode write_mode) {
  RACKPOOL_ASSIGN(mapping, PoolMapping::create(file, write_mode == WriteMode::direct
                                                         ? PoolMapping::Access::port_words
                                                         : PoolMapping::Access::read_only));
  return std::make_shared<MappedFabric>(
      std::make_shared<SharedPool>(SharedPool{std::move(file), std::move(mapping)}), prepare_file,
      write_mode);
}

}  // namespace rackpool
