#include "core/fabric/mapped/writer_process.h"

#include <sys/mman.h>
#include <sys/shm.h>

#include <cstring>
#include <mutex>

#include "core/base/errors.h"
#include "core/base/runtime.h"
#include "core/fabric/mapped/core_sharing.h"
#include "core/fabric/mapped/writer_launcher.h"

namespace rackpool {
namespace writer {
namespace {

using namespace std::chrono_literals;

// How often a waiting thread checks the process and the port.
constexpr timespec kPollInterval{.tv_sec = 0, .tv_nsec = 10'000'000};
// How long it still waits once the port is no longer attached.
constexpr Duration kDetachedTimeout = 200ms;
// A killed process may be blocked in a page fault, but executes no further instruction.
constexpr Duration kExitTimeout = 2s;
// The renewals of a smaller pool do not need CoreSharing and its thread.
constexpr std::uint64_t kMinCoreSharingPortCount = 128;

// The data slot that the calling thread tries first, in any channel.
constinit thread_local std::size_t preferred_slot_index = 0;

struct SlotIndex {
  std::size_t queue;
  std::size_t slot;
};

struct ChannelUnmapper {
  void operator()(Channel* channel) const {
    if (!origin.is_inherited()) munmap(channel, sizeof(Channel));
  }
  ProcessOrigin origin;
};
using ChannelPointer = std::unique_ptr<Channel, ChannelUnmapper>;

// Linux lets the writer process attach a removed segment, and frees it with its last attachment.
Result<ChannelPointer> create_channel(int& channel_id) {
  const ForkExclusionScope scope;
  channel_id = shmget(IPC_PRIVATE, sizeof(Channel), SHM_NORESERVE | 0600);
  if (channel_id < 0) return make_system_error("cannot start the node's writer process: shmget");
  void* const address = shmat(channel_id, nullptr, 0);
  shmctl(channel_id, IPC_RMID, nullptr);
  if (address == MAP_FAILED)
    return make_system_error("cannot start the node's writer process: shmat");
  madvise(address, sizeof(Channel), MADV_DONTFORK);
  ChannelPointer channel(static_cast<Channel*>(address));
  // A later page fault of a lease thread could wait for the address-space lock.
  for (Slot& slot : channel->queues[kLeaseQueue].slots) slot.state.store(0);
  channel->queues[kLeaseQueue].slots.back().message.back() = {};
  channel->queues[kLeaseQueue].is_boosted.store(0);
  return channel;
}

class WriterProcess final : public PoolWriter {
 public:
  WriterProcess(std::unique_ptr<PoolMapping> mapping, ChannelPointer channel, ProcessHandle process,
                Incarnation incarnation, Duration timeout)
      : mapping_(std::move(mapping)),
        device_(mapping_->get_device()),
        channel_(std::move(channel)),
        process_(std::move(process)),
        incarnation_(incarnation),
        timeout_(timeout) {}

  ~WriterProcess() override {
    if (mapping_->is_in_this_process()) {
      stop_process();
    } else {
      // A child of `fork` cannot join the thread.
      std::ignore = core_sharing_.release();
    }
  }

  [[nodiscard]] PoolMapping& get_mapping() const override { return *mapping_; }
  [[nodiscard]] bool is_in_process() const override { return false; }

  [[nodiscard]] Status prepare_attach() override {
    if (!execute_command(Command::Kind::prepare_for_revocation)) return make_exit_error();
    return {};
  }

  [[nodiscard]] Status attach(std::uint64_t first_record_word) override {
    if (!execute_command(Command::Kind::attach, first_record_word)) {
      return has_failed_.load() ? make_exit_error()
                                : make_port_conflict_error(get_node_id(incarnation_));
    }
    issuer_.store(incarnation_);
    return {};
  }

  void register_thread() override {}

  void reserve_lease_channel() override {
    if (device_.get_geometry().port_count >= kMinCoreSharingPortCount)
      core_sharing_ = std::make_unique<CoreSharing>(process_.get_thread_id(kLeaseQueue));
  }

  void execute(std::span<WordOperation> operations) override {
    const auto is_valid_load = [&](const WordOperation& operation) {
      return operation.kind == WordOperation::Kind::load && device_.is_word(operation.offset);
    };
    while (!operations.empty()) {
      if (is_valid_load(operations.front()) || !device_.is_attached(incarnation_)) {
        device_.execute(incarnation_, operations.front());
        operations = operations.subspan(1);
        continue;
      }
      const std::span batch = operations.first(std::min(operations.size(), kMaxCommandCount));
      Request request(*this, is_lease_thread());
      for (const auto& [kind, offset, operand, expected, result] : batch) {
        // An unknown kind becomes a denied operation, and not another command.
        const bool is_known = kind <= WordOperation::Kind::compare_exchange;
        request.add_command(
            is_known ? Command{Command::Kind{to_integer(kind)}, offset, operand, expected}
                     : Command{Command::Kind::load, PoolOffset{kAllOnes}});
      }
      const std::span results = request.execute_commands();
      for (std::size_t index = 0; index < batch.size(); ++index)
        batch[index].result = results[index];
      operations = operations.subspan(batch.size());
    }
  }

  void write_lines(std::span<const LineWrite> writes) override {
    if (writes.empty() || !device_.is_attached(incarnation_)) return;
    Request request(*this, false);
    for (LineWrite write : writes) {
      // Its parts could be valid although the whole is not.
      if (!device_.is_line_range(write.offset, write.bytes.size())) {
        request.execute_commands();
        return detach(incarnation_);
      }
      while (!write.bytes.empty()) {
        if (request.is_full()) request.execute_commands();
        const std::size_t size = request.add_lines(write);
        write = {write.offset + size, write.bytes.subspan(size)};
      }
    }
    request.execute_commands();
  }

  void record_progress() override {
    if (!execute_command(Command::Kind::record_progress)) handle_failure();
  }

  void detach(Incarnation incarnation) override {
    if (device_.is_attached(issuer_.load()))
      execute_command(Command::Kind::detach, to_integer(incarnation));
  }
  void begin_revocations(std::span<const Incarnation> incarnations) override {
    execute_transitions(Command::Kind::begin_revocation, incarnations);
  }
  void finish_revocations(std::span<const Incarnation> incarnations) override {
    execute_transitions(Command::Kind::finish_revocation, incarnations);
  }

  void release_file() override {
    handle_failure();
    if (core_sharing_) core_sharing_->stop_watchdog();
    stop_process();
    mapping_->release_file();
  }

 private:
  // The private part of a slot.
  struct alignas(kLineBytes) SlotOwner {
    PriorityInheritingMutex mutex;
    // That of the last response.
    std::uint32_t state = 0;
    tcp::SpinPolicy spin_policy = make_spin_policy();
  };

  // Holds a slot, and collects commands for it.
  class Request {
   public:
    Request(WriterProcess& writer, bool uses_lease_queue)
        : writer_(writer),
          slot_index_(uses_lease_queue ? writer.lock_lease_slot() : writer.lock_data_slot()),
          lock_(std::adopt_lock, writer.get_owner(slot_index_).mutex) {}

    [[nodiscard]] bool is_full() const {
      return command_count_ == kMaxCommandCount || payload_bytes_ == kPayloadBytes;
    }
    void add_command(const Command& command) { commands_[command_count_++] = command; }
    // Adds a prefix of `write`, and returns its size.
    std::size_t add_lines(const LineWrite& write) {
      const std::size_t size = std::min(write.bytes.size(), kPayloadBytes - payload_bytes_);
      Payload& payload = writer_.channel_->payloads[slot_index_.queue][slot_index_.slot];
      std::memcpy(payload.data() + payload_bytes_, write.bytes.data(), size);
      payload_bytes_ += size;
      add_command({Command::Kind::write_lines, write.offset, size});
      return size;
    }
    // Returns the results, and leaves the request empty.
    std::span<const std::uint64_t> execute_commands() {
      const std::span results = std::span(results_).first(std::exchange(command_count_, 0));
      payload_bytes_ = 0;
      if (writer_.has_failed_.load() ||
          !writer_.exchange_messages(slot_index_, std::span(commands_).first(results.size()),
                                     results)) {
        writer_.handle_failure();
        std::ranges::fill(results, kAllOnes);
      }
      return results;
    }

   private:
    WriterProcess& writer_;
    SlotIndex slot_index_;
    std::scoped_lock<PriorityInheritingMutex> lock_;
    std::size_t command_count_ = 0;
    std::size_t payload_bytes_ = 0;
    std::array<Command, kMaxCommandCount> commands_;
    std::array<std::uint64_t, kMaxCommandCount> results_;
  };

  // Returns whether the command has succeeded.
  bool execute_command(Command::Kind kind, std::uint64_t operand = 0) {
    Request request(*this, true);
    request.add_command({kind, {}, operand});
    return request.execute_commands()[0] != kAllOnes;
  }

  void execute_transitions(Command::Kind kind, std::span<const Incarnation> incarnations) {
    Request request(*this, true);
    for (const Incarnation incarnation : incarnations) {
      if (request.is_full()) request.execute_commands();
      request.add_command({kind, {}, to_integer(incarnation)});
    }
    request.execute_commands();
  }

  SlotOwner& get_owner(SlotIndex index) { return owners_[index.queue][index.slot]; }

  SlotIndex lock_lease_slot() {
    for (SlotIndex index{kLeaseQueue, 0}; index.slot < kSlotsPerQueue; ++index.slot) {
      if (get_owner(index).mutex.try_lock()) return index;
    }
    const SlotIndex index{kLeaseQueue, get_current_thread_id() % kSlotsPerQueue};
    get_owner(index).mutex.lock();
    return index;
  }

  // Threads that write at the same time move to different queues, and all others share the first.
  SlotIndex lock_data_slot() {
    constexpr std::size_t kSlotCount = kDataQueueCount * kSlotsPerQueue;
    const auto to_slot_index = [](std::size_t number) {
      return SlotIndex{number % kDataQueueCount, number % kSlotCount / kDataQueueCount};
    };
    for (std::size_t attempt = 0; attempt < kSlotCount; ++attempt, ++preferred_slot_index) {
      const SlotIndex index = to_slot_index(preferred_slot_index);
      if (get_owner(index).mutex.try_lock()) return index;
    }
    const SlotIndex index = to_slot_index(get_current_thread_id());
    get_owner(index).mutex.lock();
    return index;
  }

  // Returns false if the process has failed, or if a stray store has hit the slot.
  [[nodiscard]] bool exchange_messages(SlotIndex index, std::span<const Command> commands,
                                       std::span<std::uint64_t> results) {
    Queue& queue = channel_->queues[index.queue];
    Slot& slot = queue.slots[index.slot];
    SlotOwner& owner = get_owner(index);
    const Bytes request = std::as_bytes(commands);
    const std::uint32_t request_state = ++owner.state;
    const std::uint64_t checksum = compute_checksum(request, request_state);
    std::memcpy(slot.message.data(), request.data(), request.size());
    slot.command_count = commands.size();
    slot.checksum = checksum;
    slot.state.store(request_state);
    if (queue.is_writer_sleeping.load() != 0) wake_writer_for_request(index);

    const auto has_response = [&] { return slot.state.load() != request_state; };
    const auto sleep_until_response = [&] { wait_for_response(index, request_state); };
    index.queue == kLeaseQueue ? sleep_until_response()
                               : owner.spin_policy.wait(has_response, sleep_until_response);
    if (slot.state.load() != ++owner.state) return false;
    const MutableBytes response = std::as_writable_bytes(results);
    std::memcpy(response.data(), slot.message.data(), response.size());
    return compute_checksum(response, owner.state) == slot.checksum;
  }

  static void wake_writer(Queue& queue) {
    queue.is_writer_sleeping.store(0);
    wake_waiter(queue.is_writer_sleeping);
  }

  void wake_writer_for_request(SlotIndex index) {
    Queue& queue = channel_->queues[index.queue];
    // The mutex of slot 0 also serialises the uses of `core_sharing_`.
    if (core_sharing_ && index.queue == kLeaseQueue && index.slot == 0 && is_lease_thread() &&
        has_real_time_priority()) {
      core_sharing_->run_on_current_core([&] { wake_writer(queue); });
    } else {
      wake_writer(queue);
    }
  }

  // Returns when the slot's state has changed, or when no response can be expected. The durations
  // count completed polls, and so not a pause of this process.
  void wait_for_response(SlotIndex index, std::uint32_t request_state) {
    Queue& queue = channel_->queues[index.queue];
    Slot& slot = queue.slots[index.slot];
    if (slot.state.load() != request_state) return;
    const bool is_lease_queue = index.queue == kLeaseQueue;
    if (!is_lease_queue && has_real_time_priority()) boost_writer(index.queue);
    slot.is_node_sleeping.store(1);
    Runtime& runtime = get_system_runtime();
    TimePoint last_check_time = runtime.get_time();
    for (Duration total_duration{}, detached_duration{}; slot.state.load() == request_state;) {
      // Each signal handler ends the wait early, so periodic signals can prevent every timeout.
      if (wait_on_word(slot.state, request_state, &kPollInterval) &&
          (slot.state.load() != request_state ||
           runtime.get_time() - last_check_time < Duration(kPollInterval.tv_nsec))) {
        continue;
      }
      last_check_time = runtime.get_time();
      total_duration += Duration(kPollInterval.tv_nsec);
      if (!device_.is_attached(issuer_.load()))
        detached_duration += Duration(kPollInterval.tv_nsec);
      // Like a thread of the node, a data thread may wait for a disk for any time.
      const Duration timeout =
          issuer_.load() == Incarnation::none ? std::max(timeout_, kStartTimeout) : timeout_;
      const bool has_timed_out = is_lease_queue && timeout > 0s && total_duration >= timeout;
      if (has_timed_out || detached_duration >= kDetachedTimeout || has_failed_.load() ||
          process_.wait_for_exit({})) {
        break;
      }
      // This thread may have inherited a priority, and a stray store may have hidden the sleeper.
      is_lease_queue ? wake_writer(queue) : boost_writer(index.queue);
    }
    slot.is_node_sleeping.store(0, std::memory_order_relaxed);
  }

  // A late read section must not wait for a writer that gets no processor time.
  void boost_writer(std::size_t queue_index) {
    Queue& queue = channel_->queues[queue_index];
    if (!process_.wait_for_exit({}))
      begin_priority_boost(process_.get_thread_id(queue_index), SCHED_OTHER);
    queue.is_boosted.store(1);
    wake_writer(queue);
  }

  // Every thread that loses a request does this itself, so that it finds the port detached.
  void handle_failure() {
    has_failed_.store(true);
    process_.kill_process();
    mapping_->replace_once();
  }

  void stop_process() {
    process_.kill_process();
    std::ignore = process_.wait_for_exit(kExitTimeout);
  }

  std::unique_ptr<PoolMapping> mapping_;
  const Device& device_;
  ChannelPointer channel_;
  ProcessHandle process_;
  Incarnation incarnation_;
  Duration timeout_;
  // Incarnation::none until the attach.
  std::atomic<Incarnation> issuer_{Incarnation::none};
  std::atomic<bool> has_failed_{false};
  std::array<std::array<SlotOwner, kSlotsPerQueue>, kQueueCount> owners_;
  std::unique_ptr<CoreSharing> core_sharing_;
};

// The witness is named after the lineage, which the first node of a new pool chooses.
Status initialize_lineage(const PoolFile& file, const PoolMapping& mapping) {
  const PoolOffset offset = PoolProgress::get_offset(file.get_geometry());
  if (mapping.get_device().get_word(offset).load() != 0) return {};
  RACKPOOL_ASSIGN(port_mapping, PoolMapping::create(file, PoolMapping::Access::port_words));
  const ProtectionKeyScope scope(get_protection_key());
  RACKPOOL_TRY(ProgressWitness::open(file, port_mapping->get_writable_progress()));
  return port_mapping->check_intact();
}

}  // namespace
}  // namespace writer

Result<std::unique_ptr<PoolWriter>> start_writer_process(const PoolFile& file,
                                                         Incarnation incarnation,
                                                         Duration timeout) {
  using namespace writer;
  const PoolFileLayout layout(file.get_geometry());
  RACKPOOL_ASSIGN(mapping, PoolMapping::create(file, PoolMapping::Access::read_only_node));
  RACKPOOL_TRY(initialize_lineage(file, *mapping));
  RACKPOOL_ASSIGN(witness, ProgressWitness::open_descriptor(file));
  int channel_id = 0;
  RACKPOOL_ASSIGN(channel, create_channel(channel_id));
  RACKPOOL_ASSIGN(
      process,
      ProcessHandle::launch_process({
          .geometry = file.get_geometry(),
          .incarnation = incarnation,
          .node_process_id = getpid(),
          .pool_descriptor = file.get_descriptor(),
          .witness_descriptor = witness.get(),
          .channel_id = channel_id,
          .populated_bytes = std::min(get_populated_bytes(file), layout.trailer),
          .thread_table_position =
              layout.thread_tables + to_integer(get_node_id(incarnation)) * sizeof(ThreadTable),
          .address_space_position = layout.address_space,
      }));
  auto pool_writer = std::make_unique<WriterProcess>(std::move(mapping), std::move(channel),
                                                     std::move(process), incarnation, timeout);
  const bool is_first_writer = ProgressWitness::is_unchanged_since_persisted(file);
  pool_writer->record_progress();
  if (is_first_writer) RACKPOOL_TRY(ProgressWitness::persist_progress(file));
  if (!pool_writer->get_mapping().is_intact()) return make_exit_error();
  return pool_writer;
}

}  // namespace rackpool
