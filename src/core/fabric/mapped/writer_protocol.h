// The messages between a node and its writer process; see writer_process.h.
//
// The channel is shared memory, so the node's stray stores reach it. A slot's state therefore never
// repeats, and each message has a checksum that depends on that state. Either side that finds an
// invalid slot ends the writer process. Payloads have no checksum: they are lines of the node's
// unsaved objects, which are equally exposed in its cache.
#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <chrono>
#include <span>

#include "core/base/hash.h"
#include "core/fabric/operations.h"
#include "core/fabric/tcp/spin_policy.h"

namespace rackpool::writer {

// Each queue has one thread in the writer process.
inline constexpr std::size_t kDataQueueCount = 4;
// For lease threads and port transitions, which must not wait for a page fault in a segment.
inline constexpr std::size_t kLeaseQueue = kDataQueueCount;
inline constexpr std::size_t kQueueCount = kDataQueueCount + 1;
inline constexpr std::size_t kSlotsPerQueue = 16;
inline constexpr std::size_t kMaxCommandCount = 64;
inline constexpr std::size_t kPayloadBytes = 64 << 10;

// The first message on the socket, which is the writer process's standard input.
struct StartRequest {
  Geometry geometry;
  Incarnation incarnation;
  pid_t node_process_id;
  int pool_descriptor;
  int witness_descriptor;
  // Of System V shared memory, which unlike a file is not subject to RLIMIT_FSIZE.
  int channel_id;
  // The size of the file's prefix that is mapped in advance.
  std::uint64_t populated_bytes;
  // Byte positions in the pool file.
  std::uint64_t thread_table_position;
  std::uint64_t address_space_position;
};

// The only other message on the socket.
struct StartResponse {
  // An errno value, or 0.
  int error_number = 0;
  // The name of the function that failed.
  std::array<char, 32> operation{};
  // By queue. The last one is also the process id.
  std::array<pid_t, kQueueCount> thread_ids{};
};

// Each command has a result of one word. It is kAllOnes if the command was dropped or failed.
struct Command {
  enum class Kind : std::uint64_t {
    // The first four equal those of WordOperation.
    load,
    store,
    fetch_add,
    compare_exchange,
    // Writes the next `operand` bytes of the payload to `offset`.
    write_lines,
    // `operand` is an incarnation.
    detach,
    begin_revocation,
    // A revocation stops only the commands above.
    finish_revocation,
    prepare_for_revocation,
    // `operand` is the first word of the record.
    attach,
    record_progress,
  };
  Kind kind;
  PoolOffset offset;
  std::uint64_t operand;
  std::uint64_t expected;
};
static_assert(to_integer(Command::Kind::compare_exchange) ==
              to_integer(WordOperation::Kind::compare_exchange));

// A request of one command, and its response, fit in the first line.
struct alignas(kLineBytes) Slot {
  // The node raises it to an odd value after a request, and the writer process to an even one after
  // the response.
  std::atomic<std::uint32_t> state;
  // Written by the node while it waits on `state`.
  std::atomic<std::uint32_t> is_node_sleeping;
  std::uint64_t checksum;
  std::uint64_t command_count;
  // The commands, and then their results.
  std::array<std::byte, kMaxCommandCount * sizeof(Command)> message;
};

struct Queue {
  // Set by the queue's thread before it waits on this word, and cleared by whoever wakes it.
  std::atomic<std::uint32_t> is_writer_sleeping;
  // Set by the node after it has boosted the queue's thread, which clears it and ends the boost.
  std::atomic<std::uint32_t> is_boosted;
  std::array<Slot, kSlotsPerQueue> slots;
};

using Payload = std::array<std::byte, kPayloadBytes>;

// Starts as zeros.
struct Channel {
  std::array<Queue, kQueueCount> queues;
  alignas(4096) std::array<std::array<Payload, kSlotsPerQueue>, kQueueCount> payloads;
};

[[nodiscard]] inline std::uint64_t compute_checksum(Bytes message, std::uint32_t state) {
  return XXH3_64bits_withSeed(message.data(), message.size(), state);
}

// For both sides of a data queue.
[[nodiscard]] inline tcp::SpinPolicy make_spin_policy() {
  return tcp::SpinPolicy(std::chrono::microseconds(100), /*should_yield=*/false);
}

// Blocks while `word` equals `expected`. May return early. Returns false after `timeout`.
inline bool wait_on_word(const std::atomic<std::uint32_t>& word, std::uint32_t expected,
                         const timespec* timeout = nullptr) {
  return syscall(SYS_futex, &word, FUTEX_WAIT, expected, timeout) == 0 || errno != ETIMEDOUT;
}

inline void wake_waiter(const std::atomic<std::uint32_t>& word) {
  syscall(SYS_futex, &word, FUTEX_WAKE, 1);
}

}  // namespace rackpool::writer
