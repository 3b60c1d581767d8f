#include "core/fabric/transport/file/file_link.h"

#include "core/base/errors.h"
#include "core/base/parallel.h"
#include "core/fabric/mapping_access.h"
#include "core/fabric/transport/file/local_time.h"
#include "core/fabric/transport/ring/mailbox.h"

namespace rackpool {
namespace {

// A thread that has started an executor returns to its request after at most this long.
constexpr Duration kRestartTimeout = std::chrono::milliseconds(100);

// With the latency profile, every access goes through the link.
constinit const std::atomic<std::uint64_t> kLatencyProfileWord{1};

class FileLink final : public Link {
 public:
  FileLink(std::shared_ptr<FilePool> pool, PoolFile locked_file,
           std::unique_ptr<PoolMapping> mapping, Incarnation incarnation, Duration timeout)
      : pool_(std::move(pool)),
        locked_file_(std::move(locked_file)),
        mapping_(std::move(mapping)),
        device_(mapping_->get_device()),
        incarnation_(incarnation),
        timeout_(timeout),
        mailbox_(device_, {.file_memory = mapping_->get_file_memory(),
                           .layout = pool_->get_layout(),
                           .model = MemoryModel(device_.get_geometry()),
                           .runtime = get_system_runtime(),
                           .incarnation = incarnation,
                           .timeout = timeout,
                           .is_attached = [this] { return is_attached(); },
                           .on_late_response = [this] { replace_dead_executor(); }}) {}

  ~FileLink() override { close_pool(); }

  [[nodiscard]] Incarnation get_incarnation() const override { return incarnation_; }

  void execute(std::span<WordOperation> operations) override {
    const MappingAccessScope scope(*this);
    for (WordOperation& operation : operations) operation.result = kAllOnes;
    if (!begin_round_trip(operations)) return;
    while (!operations.empty() && operations.front().is_intact_load() &&
           device_.is_word(operations.front().offset)) {
      operations.front().result = device_.load_word(incarnation_, operations.front().offset);
      operations = operations.subspan(1);
    }
    if (operations.empty()) return;
    if (!mailbox_.execute_request({.operations = operations})) return detach();
    if (WordOperation& first = operations.front(); first.is_time_advance() && first.result == 0)
      first.result = compute_time_locally(get_system_runtime(), first.offset, *this);
  }

  void read_lines(std::span<const LineRead> reads) override {
    const MappingAccessScope scope(*this);
    for (const LineRead& read : reads)
      __builtin_prefetch(device_.get_address(PoolOffset{0}) + to_integer(read.offset));
    const bool may_read = begin_round_trip();
    for (const LineRead& read : reads) {
      if (!device_.is_line_range(read.offset, read.bytes.size())) detach();
      if (may_read) {
        device_.read_lines(incarnation_, read);
      } else {
        std::ranges::fill(read.bytes, std::byte{0xff});
      }
    }
  }

  void write_lines(std::span<const LineWrite> writes) override {
    const MappingAccessScope scope(*this);
    if (begin_round_trip() && !mailbox_.execute_request({.writes = writes})) detach();
  }

  void commit(std::span<const LineWrite> writes, std::span<WordOperation> operations) override {
    const MappingAccessScope scope(*this);
    for (WordOperation& operation : operations) operation.result = kAllOnes;
    if (begin_round_trip(operations) &&
        !mailbox_.execute_request({writes, operations, /*is_ordered=*/false}))
      detach();
  }

  [[nodiscard]] std::size_t get_max_commit_bytes() const override {
    return ring::kPayloadRingBytes;
  }

  void revoke(std::span<const Incarnation> incarnations) override {
    const MappingAccessScope scope(*this);
    if (!begin_round_trip()) return;
    if (!mailbox_.revoke_incarnations(incarnations)) detach();
    // Sessions may keep the link for long.
    if (std::ranges::count(incarnations, incarnation_) != 0) release_file();
  }

  void detach() override {
    const MappingAccessScope scope(*this);
    if (!is_released_.load()) end_attachment();
  }

  [[nodiscard]] bool try_release_mappings() override {
    is_released_.store(true);
    if (MappingAccessScope::is_mapping_in_use(*this)) return false;
    close_pool();
    return true;
  }

  void detach_if_exited(Incarnation incarnation) override {
    const MappingAccessScope scope(*this);
    if (is_released_.load() || !is_attached() || !device_.is_attached(incarnation) ||
        pool_->get_file().is_incarnation_locked(incarnation)) {
      return;
    }
    if (!mailbox_.detach_incarnation(incarnation)) detach();
  }

  [[nodiscard]] DirectAccess get_direct_access() override {
    if (has_latency_profile()) return {&device_, &kLatencyProfileWord};
    return {&device_, reinterpret_cast<const std::atomic<std::uint64_t>*>(
                          device_.get_address(faults_offset_))};
  }

  void register_thread() override { GuardedRegion::register_thread(); }

  [[nodiscard]] std::uint64_t count_busiest_line_atomics() override {
    const MappingAccessScope scope(*this);
    if (is_released_.load()) return 0;
    return pool_->get_mapping()->get_line_queues().count_busiest_line_atomics();
  }

 private:
  [[nodiscard]] bool is_attached() const { return device_.is_attached(incarnation_); }
  [[nodiscard]] bool has_latency_profile() const {
    return device_.get_geometry().round_trip_latency_ns != 0;
  }

  // Waits out injected faults and the latency profile. Returns whether the link is still attached.
  [[nodiscard]] bool begin_round_trip(std::span<const WordOperation> operations = {}) {
    if (is_released_.load()) return false;
    if (device_.get_word(faults_offset_).load() == 0 && !has_latency_profile()) [[likely]] {
      return is_attached();
    }
    Runtime& runtime = get_system_runtime();
    const TimePoint arrival = mapping_->get_line_queues().reserve_round_trip(
        device_.get_geometry(), operations, runtime.get_time());
    const auto load_faults = [this] {
      return is_attached() ? device_.get_word(faults_offset_).load() : FaultState::kCut;
    };
    if (!wait_for_faults(runtime, arrival, timeout_, load_faults)) detach();
    return is_attached();
  }

  // Another node may be able to start one, unless the file itself is refused.
  void replace_dead_executor() {
    const Status status =
        catch_exceptions([this] { return pool_->start_missing_executor(kRestartTimeout); });
    if (has_error(status, ErrorCode::corrupt)) detach();
  }

  // If the request is lost, the port stays attached until its lease expires or its lock is free.
  void end_attachment() {
    const bool was_attached = is_attached();
    mapping_->replace();
    if (was_attached)
      pool_->post_request(
          {ring::HostRequest::Kind::detach, get_node_id(incarnation_), incarnation_});
  }

  void release_file() {
    if (is_file_released_.exchange(true)) return;
    end_attachment();
    locked_file_.reset();
    std::ignore = catch_exceptions([this] { pool_->wait_for_executor_exit(); });
  }

  void close_pool() {
    if (!mapping_ || !mapping_->is_in_this_process()) return;
    release_file();
    mapping_.reset();
    pool_.reset();
  }

  // Once it is set, only `close_pool` uses `pool_`, `mapping_` and their contents.
  std::atomic<bool> is_released_{false};
  std::shared_ptr<FilePool> pool_;
  // Whoever sets the flag resets the file.
  std::atomic<bool> is_file_released_{false};
  std::optional<PoolFile> locked_file_;
  std::unique_ptr<PoolMapping> mapping_;
  // A copy, because its geometry is still needed after `close_pool`.
  const Device device_;
  Incarnation incarnation_;
  PoolOffset faults_offset_ = PortLine::get_faults_offset(get_node_id(incarnation_));
  Duration timeout_;
  ring::Mailbox mailbox_;
};

class FileInspectionLink final : public Link {
 public:
  explicit FileInspectionLink(std::shared_ptr<PoolMapping> mapping)
      : mapping_(std::move(mapping)) {}

  [[nodiscard]] Incarnation get_incarnation() const override { return Incarnation::none; }

  void execute(std::span<WordOperation> operations) override {
    for (WordOperation& operation : operations) {
      operation.result = mapping_->get_device().load_word(Incarnation::none, operation.offset);
      if (operation.kind != WordOperation::Kind::load || !is_usable()) operation.result = kAllOnes;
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

}  // namespace

Result<std::unique_ptr<PoolMapping>> map_pool_for_link(const FilePool& pool, NodeId node_id) {
  using ring::RingLayout;
  const RingLayout& layout = pool.get_layout();
  RACKPOOL_ASSIGN(mapping, PoolMapping::create(pool.get_file(), PoolMapping::Access::read_only));
  const std::uint64_t request_area = layout.get_request_area(node_id);
  if (!mapping->set_writable(layout.shared_requests, RingLayout::kSharedRequestBytes, true) ||
      !mapping->set_writable(request_area, RingLayout::kRequestAreaBytes, true) ||
      (pool.get_file().get_geometry().round_trip_latency_ns != 0 &&
       !mapping->set_writable(layout.line_queues, sizeof(LineQueues), true))) {
    return make_system_error("cannot map the node's mailbox");
  }
  mapping->populate_huge_pages();
  // A later page fault of a lease thread could wait for the address-space lock.
  mapping->populate_range(layout.shared_requests, RingLayout::kSharedRequestBytes);
  mapping->populate_range(request_area, RingLayout::kPageBytes);
  mapping->populate_range(layout.get_response({node_id, ring::RingKind::lease}, 0),
                          RingLayout::kPageBytes);
  return std::move(mapping);
}

std::unique_ptr<Link> create_file_link(std::shared_ptr<FilePool> pool, PoolFile locked_file,
                                       std::unique_ptr<PoolMapping> mapping,
                                       Incarnation incarnation, Duration timeout) {
  return std::make_unique<FileLink>(std::move(pool), std::move(locked_file), std::move(mapping),
                                    incarnation, timeout);
}

std::unique_ptr<Link> create_file_inspection_link(std::shared_ptr<PoolMapping> mapping) {
  return std::make_unique<FileInspectionLink>(std::move(mapping));
}

}  // namespace rackpool
