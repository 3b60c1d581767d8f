// The program of a writer process; see writer_process.h. It is not a part of the library's code:
// the library contains its executable file.
#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/shm.h>
#include <sys/socket.h>

#include <csetjmp>
#include <csignal>
#include <cstring>
#include <latch>
#include <optional>

#include "core/base/priority_boost.h"
#include "core/fabric/device.h"
#include "core/fabric/mapped/revocation.h"
#include "core/fabric/mapped/writer_protocol.h"
#include "core/fabric/page_protection.h"
#include "core/fabric/pool_file/progress_witness.h"

namespace rackpool::writer {
namespace {

constexpr int kSocketDescriptor = 0;
constexpr int kPoolDescriptor = 1;

// Immutable once the threads serve their queues, apart from `issuer`.
struct Context {
  StartRequest request;
  StartResponse response;
  std::optional<Device> device;
  Channel* channel;
  ThreadTable* thread_table;
  std::atomic<std::uint64_t>* witnessed_count;
  // Incarnation::none until the attach.
  std::atomic<Incarnation> issuer;
  std::latch started_threads{kDataQueueCount};
};
Context context;

// Not null while the thread executes a command that a revocation must stop.
constinit thread_local std::atomic<sigjmp_buf*> cancellation_point{nullptr};

[[nodiscard]] const Device& get_device() {
  return *context.device;  // NOLINT(bugprone-unchecked-optional-access): set before any use.
}

void handle_revocation(int /*signal_number*/) {
  sigjmp_buf* const point = cancellation_point.load();
  if (point != nullptr && !get_device().is_attached(context.issuer)) siglongjmp(*point, 1);
}

// Returns whether the node has received it.
bool send_start_response() {
  return send(kSocketDescriptor, &context.response, sizeof context.response, MSG_NOSIGNAL) > 0;
}

// Unless `has_succeeded`, reports errno to the node and exits.
void require_success(bool has_succeeded, const char* operation) {
  if (has_succeeded) return;
  context.response.error_number = errno;
  std::strncpy(context.response.operation.data(), operation, context.response.operation.size() - 1);
  send_start_response();
  _exit(1);
}

std::byte* map_file(int descriptor, std::uint64_t size, std::byte* address = nullptr,
                    std::uint64_t position = 0) {
  void* const result = mmap(address, size, PROT_READ | PROT_WRITE,
                            MAP_SHARED | MAP_NORESERVE | (address != nullptr ? MAP_FIXED : 0),
                            descriptor, static_cast<off_t>(position));
  require_success(result != MAP_FAILED, "mmap");
  return static_cast<std::byte*>(result);
}

// Huge pages need an aligned address.
std::byte* map_pool_file(std::uint64_t size) {
  constexpr std::uint64_t kAlignmentBytes = 2 << 20;
  void* const reserved = mmap(nullptr, size + kAlignmentBytes, PROT_NONE,
                              MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  require_success(reserved != MAP_FAILED, "mmap");
  const std::uint64_t skipped_bytes = -reinterpret_cast<std::uintptr_t>(reserved) % kAlignmentBytes;
  return map_file(kPoolDescriptor, size, static_cast<std::byte*>(reserved) + skipped_bytes);
}

// Maps a segment afresh after its last seal, which frees its page table. Those of all segments of
// 4 TB would take 8 GB, and those that are retained take 8 MiB.
void release_page_table(const WordOperation& operation) {
  constexpr PoolOffset kMaxRetainedOffset{std::uint64_t{4} << 30};
  const Device& device = get_device();
  if (!device.is_permission_change(operation) || operation.result != operation.expected) return;
  const PoolRange lost = AccessChange(device.get_geometry(), context.issuer, operation).lost;
  const std::uint64_t segment_bytes = device.get_geometry().get_segment_bytes();
  const std::uint64_t end = to_integer(lost.offset) + lost.size;
  if (lost.offset < kMaxRetainedOffset || end % std::max(segment_bytes, kSealBytes) != 0) return;
  const PoolOffset segment{end - std::max(segment_bytes, kSealBytes)};
  // See MappingChangeScope.
  const ScopedPriorityBoost boost;
  map_file(kPoolDescriptor, end - to_integer(segment), device.get_address(segment),
           context.request.address_space_position + to_integer(segment));
}

WordOperation to_word_operation(const Command& command, std::uint64_t result = 0) {
  return {static_cast<WordOperation::Kind>(command.kind), command.offset, command.operand,
          command.expected, result};
}

// A revocation may end this function at any instruction, so it holds no resource.
[[gnu::noinline]] std::uint64_t execute_as_issuer(const Command& command, Bytes lines) {
  const Device& device = get_device();
  const Incarnation issuer = context.issuer;
  if (!device.is_attached(issuer)) return kAllOnes;
  if (command.kind <= Command::Kind::compare_exchange) {
    WordOperation operation = to_word_operation(command);
    device.execute(issuer, operation);
    return operation.result;
  }
  if (command.kind == Command::Kind::write_lines) {
    device.write_lines(issuer, {command.offset, lines});
  } else if (command.kind == Command::Kind::detach) {
    device.detach(Incarnation{command.operand});
  } else {
    device.begin_revocation(Incarnation{command.operand});
  }
  return 0;
}

std::uint64_t execute_unless_revoked(const Command& command, Bytes lines) {
  sigjmp_buf point;
  if (sigsetjmp(point, 0) != 0) {
    cancellation_point.store(nullptr);
    return kAllOnes;
  }
  cancellation_point.store(&point, std::memory_order_relaxed);
  std::atomic_signal_fence(std::memory_order_seq_cst);  // The store, then the attachment check.
  const std::uint64_t result = execute_as_issuer(command, lines);
  cancellation_point.store(nullptr, std::memory_order_release);
  return result;
}

bool register_threads() {
  ThreadTable& table = *context.thread_table;
  return prepare_for_revocation(table, context.request.node_process_id) &&
         std::ranges::all_of(context.response.thread_ids, [&](pid_t thread_id) {
           return register_for_revocation(table, context.request.incarnation, thread_id);
         });
}

// Removes the bytes that `command` writes from `payload`.
std::uint64_t execute_command(const Command& command, Bytes& payload) {
  const Device& device = get_device();
  switch (command.kind) {
    case Command::Kind::write_lines: {
      const Bytes lines = payload.first(command.operand);
      payload = payload.subspan(command.operand);
      return execute_unless_revoked(command, lines);
    }
    case Command::Kind::finish_revocation:
      device.finish_revocation(Incarnation{command.operand});
      return 0;
    case Command::Kind::prepare_for_revocation:
      return register_threads() ? 0 : kAllOnes;
    case Command::Kind::attach: {
      const Incarnation incarnation = context.request.incarnation;
      if (device.attach(get_node_id(incarnation), command.operand) != incarnation) return kAllOnes;
      context.issuer.store(incarnation);
      return 0;
    }
    case Command::Kind::record_progress: {
      auto& progress = *reinterpret_cast<PoolProgress*>(
          device.get_address(PoolProgress::get_offset(device.get_geometry())));
      return progress.record_change(*context.witnessed_count) ? 0 : kAllOnes;
    }
    default: {
      const std::uint64_t result = execute_unless_revoked(command, {});
      if (command.kind == Command::Kind::compare_exchange)
        release_page_table(to_word_operation(command, result));
      return result;
    }
  }
}

[[noreturn]] void exit_for_invalid_request() {
  get_device().detach(context.issuer);
  _exit(1);
}

// `state` is that of the slot's previous response.
void serve_request(Slot& slot, Bytes payload, std::uint32_t& state) {
  std::array<Command, kMaxCommandCount> commands;
  std::array<std::uint64_t, kMaxCommandCount> results;
  const std::uint64_t count = std::atomic_ref(slot.command_count).load();
  if (slot.state.load() != ++state || count > kMaxCommandCount) exit_for_invalid_request();
  // The node can still change the slot, so the copy is verified.
  const MutableBytes request = std::as_writable_bytes(std::span(commands).first(count));
  std::memcpy(request.data(), slot.message.data(), request.size());
  if (compute_checksum(request, state) != slot.checksum) exit_for_invalid_request();

  // Overlaps the cache misses, which each atomic instruction would otherwise wait for.
  for (const Command& command : std::span(commands).first(count))
    __builtin_prefetch(get_device().get_address(PoolOffset{0}) + to_integer(command.offset), 1);
  for (std::size_t index = 0; index < count; ++index)
    results[index] = execute_command(commands[index], payload);

  const Bytes response = std::as_bytes(std::span(results).first(count));
  std::memcpy(slot.message.data(), response.data(), response.size());
  slot.checksum = compute_checksum(response, ++state);
  slot.state.store(state);
  if (slot.is_node_sleeping.load() != 0) wake_waiter(slot.state);
}

[[noreturn]] void serve_queue(std::size_t queue_index) {
  Queue& queue = context.channel->queues[queue_index];
  std::array<std::uint32_t, kSlotsPerQueue> states{};
  const auto has_request = [&] {
    return !std::ranges::equal(queue.slots, states, {},
                               [](const Slot& slot) { return slot.state.load(); });
  };
  const auto sleep_until_request = [&] {
    queue.is_writer_sleeping.store(1);
    if (!has_request()) wait_on_word(queue.is_writer_sleeping, 1);
    queue.is_writer_sleeping.store(0);
  };
  for (tcp::SpinPolicy spin_policy = make_spin_policy();;) {
    // At real-time priority, polling would keep the node's threads from the core.
    queue_index == kLeaseQueue ? sleep_until_request()
                               : spin_policy.wait(has_request, sleep_until_request);
    for (std::size_t index = 0; index < kSlotsPerQueue; ++index) {
      if (queue.slots[index].state.load() == states[index]) continue;
      serve_request(queue.slots[index], context.channel->payloads[queue_index][index],
                    states[index]);
    }
    if (queue_index != kLeaseQueue && queue.is_boosted.load() != 0) {
      queue.is_boosted.store(0);
      end_priority_boost(get_current_thread_id(), SCHED_OTHER);
    }
  }
}

void start_data_threads() {
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, 128 << 10);
  const auto run_thread = [](void* argument) -> void* {
    const auto queue_index = reinterpret_cast<std::size_t>(argument);
    context.response.thread_ids[queue_index] = gettid();
    context.started_threads.count_down();
    serve_queue(queue_index);
  };
  for (std::size_t index = 0; index < kDataQueueCount; ++index) {
    pthread_t thread;
    errno = pthread_create(&thread, &attributes, run_thread, reinterpret_cast<void*>(index));
    require_success(errno == 0, "pthread_create");
  }
  context.started_threads.wait();
}

// All other signals stay blocked, so that one to the node's whole cgroup lets the node leave. The
// SIGBUS of a full file system or a truncated file ends the process although it is blocked.
void install_revocation_handler() {
  struct sigaction action = {};
  action.sa_handler = handle_revocation;
  action.sa_flags = SA_RESTART | SA_NODEFER;
  sigaction(SIGURG, &action, nullptr);
  sigset_t signals;
  sigfillset(&signals);
  sigdelset(&signals, SIGURG);
  pthread_sigmask(SIG_SETMASK, &signals, nullptr);
}

[[noreturn]] void run_writer() {
  const StartRequest& request = context.request;
  prctl(PR_SET_NAME, "rackpool-writer");
  // A core dump would hold every tenant's bytes.
  prctl(PR_SET_DUMPABLE, 0);
  if (recv(kSocketDescriptor, &context.request, sizeof request, 0) != sizeof request) _exit(1);
  // When the node's end of the socket closes, the kernel kills this process, even if it is stopped.
  require_success(fcntl(kSocketDescriptor, F_SETOWN, getpid()) == 0 &&
                      fcntl(kSocketDescriptor, F_SETSIG, SIGKILL) == 0 &&
                      fcntl(kSocketDescriptor, F_SETFL, O_ASYNC) == 0,
                  "fcntl");
  context.channel = static_cast<Channel*>(shmat(request.channel_id, nullptr, 0));
  require_success(context.channel != MAP_FAILED, "shmat");
  context.witnessed_count = reinterpret_cast<std::atomic<std::uint64_t>*>(
      map_file(request.witness_descriptor, kWordBytes));
  require_success(dup2(request.pool_descriptor, kPoolDescriptor) >= 0, "dup2");
  closefrom(kPoolDescriptor + 1);
  require_success(chdir("/") == 0, "chdir");

  std::byte* const file =
      map_pool_file(request.address_space_position + to_integer(request.geometry.get_end_offset()));
  madvise(file, request.populated_bytes, MADV_POPULATE_READ);
  context.thread_table = reinterpret_cast<ThreadTable*>(file + request.thread_table_position);
  context.device.emplace(file + request.address_space_position, request.geometry);
  // With several threads, the first registration would wait for an RCU grace period.
  require_success(register_for_membarrier(), "membarrier");
  install_revocation_handler();
  context.response.thread_ids[kLeaseQueue] = gettid();
  start_data_threads();
  if (!send_start_response()) _exit(1);
  serve_queue(kLeaseQueue);
}

}  // namespace
}  // namespace rackpool::writer

int main() { rackpool::writer::run_writer(); }
