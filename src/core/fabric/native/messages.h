// The lines through which nodes and the pool process communicate, and their positions in the file.
// A native pool keeps them where a simulated one has its line queues and thread tables.
#pragma once

#include <optional>

#include "core/base/hash.h"
#include "core/fabric/instructions.h"
#include "core/fabric/pool_file/pool_file.h"

namespace rackpool::native {

// Hashes that identify whose caches and file locks a process shares.
struct HostId {
  // The same for all boots of one machine.
  std::uint64_t machine = 0;
  std::uint64_t boot = 0;
  // The inode through which the process opened the pool.
  std::uint64_t inode = 0;

  // Whether a process of `other` is gone if this host does not see its file lock, and has no dirty
  // line that this host cannot flush.
  [[nodiscard]] bool can_confirm(const HostId& other) const {
    return boot == other.boot ? inode == other.inode : machine == other.machine;
  }
  // Identifies the host in the pin table. Never zero.
  [[nodiscard]] std::uint64_t get_pin_token() const { return machine | 1; }
  friend bool operator==(const HostId&, const HostId&) = default;
};

// The line of a port word. Only the pool process writes it.
struct PortLine {
  std::uint64_t word;
  // Tells this pool's incarnations from those of a pool that was in the same memory before.
  std::uint64_t pool_id;
  // A FaultState's word.
  std::uint64_t faults;
  // The host of the port's latest incarnation.
  HostId host;
  std::array<std::uint64_t, 2> unused;

  [[nodiscard]] PortWord get_port() const { return PortWord::decode(word); }
};
static_assert(sizeof(PortLine) == kLineBytes);

// The simulator's few threads fill a short ring.
#ifdef RACKPOOL_SIMULATION
inline constexpr std::uint64_t kRingLineCount = 8;
#else
inline constexpr std::uint64_t kRingLineCount = 256;
#endif
inline constexpr std::size_t kOperationsPerLine = 2;
// An operation that only a mailbox accepts. It revokes the incarnation `operand`.
inline constexpr WordOperation::Kind kRevokeKind{4};

// Line `sequence` of an incarnation's request ring, which only that incarnation writes.
struct Request {
  struct Operation {
    std::uint64_t offset : kOffsetBits;
    std::uint64_t kind : 3;
    std::uint64_t is_present : 1;
    // Whether it must take effect after the ring's previous operation.
    std::uint64_t is_ordered : 1;
    // How many more lines the same batch has.
    std::uint64_t following_line_count : 15;
    std::uint64_t operand;
    std::uint64_t expected;
  };

  [[nodiscard]] static std::uint64_t make_tag(Incarnation incarnation, std::uint64_t sequence) {
    return to_integer(incarnation) | sequence << kIncarnationBits;
  }

  std::uint64_t tag;
  std::array<Operation, kOperationsPerLine> operations;
};

struct Response {
  Incarnation incarnation;
  std::uint64_t sequence;
  std::array<std::uint64_t, kOperationsPerLine> results;
};

// A request that needs no port. Any host writes it to any of kHostRequestLineCount lines, where
// another may overwrite it, and repeats it until the port's line shows its effect.
struct HostRequest {
  enum class Kind : std::uint32_t {
    // Attaches `incarnation`, if it is the port's next and the port is free. `operand` is the first
    // word of its record.
    attach,
    // Revokes `incarnation` and ends its quarantine.
    release,
    // Makes `operand` the port's fault word.
    set_faults,
  };

  Kind kind;
  NodeId node_id;
  Incarnation incarnation = Incarnation::none;
  std::uint64_t operand = 0;
  HostId host;
  // The pool process executes a line once for each change of this.
  std::uint64_t nonce = 0;
};
inline constexpr std::uint64_t kHostRequestLineCount = 8;

// Byte offsets in the file.
struct MailboxLayout : PoolFileLayout {
  static constexpr std::uint64_t kRingBytes = kRingLineCount * kLineBytes;
  static constexpr std::uint64_t kPageBytes = 4096;
  static constexpr std::uint64_t kLogBytes = 128 << 10;
  static constexpr std::uint64_t kMaxHostCount = 2048;
  static constexpr std::uint64_t kHostRecordBytes = 256;
  static constexpr std::uint64_t kHeartbeatsOffset = 256 << 10;
  static_assert(kPageBytes + kHeartbeatsOffset + 2 * kMaxNodeCount * kWordBytes +
                    kMaxHostCount * (kWordBytes + kHostRecordBytes) <=
                sizeof(LineQueues));
  static_assert(2 * kRingBytes <= sizeof(ThreadTable));
  static_assert(3 * kPageBytes + kLogBytes <= kHeartbeatsOffset);

  using PoolFileLayout::PoolFileLayout;

  [[nodiscard]] std::uint64_t get_request(NodeId node_id, std::uint64_t sequence) const {
    return thread_tables + to_integer(node_id) * sizeof(ThreadTable) +
           sequence % kRingLineCount * kLineBytes;
  }
  [[nodiscard]] std::uint64_t get_response(NodeId node_id, std::uint64_t sequence) const {
    return get_request(node_id, sequence) + kRingBytes;
  }
  [[nodiscard]] std::uint64_t get_host_record(std::size_t index) const {
    return departures + kMaxNodeCount * kWordBytes + index * kHostRecordBytes;
  }

  std::uint64_t host_requests = round_up(line_queues, kPageBytes);
  std::uint64_t standby_heartbeat = host_requests + kHostRequestLineCount * kLineBytes;
  std::uint64_t server_claim = host_requests + kPageBytes;
  std::uint64_t version_one_claim = server_claim + 2 * kLineBytes;
  std::uint64_t log = server_claim + kPageBytes;
  // Its first word counts the rounds.
  std::uint64_t log_header = log + kLineBytes;
  // See host_table.h.
  std::uint64_t heartbeats = host_requests + kHeartbeatsOffset;
  std::uint64_t node_hosts = heartbeats + kMaxHostCount * kWordBytes;
  std::uint64_t departures = node_hosts + kMaxNodeCount * kWordBytes;
};

// A message is one line that ends with its checksum. The parts of a non-temporal store can arrive
// separately, and a wild store must not pass for a request.
struct alignas(kLineBytes) MessageLine {
  std::array<std::byte, kLineBytes - kWordBytes> payload{};
  std::uint64_t checksum = 0;
};

// A batch is encoded in place: a copy would reload the checksum with a wider load, which stalls.
template <typename Message>
void encode_message(const Message& message, MessageLine& line) {
  static_assert(sizeof message <= sizeof line.payload);
  std::memcpy(line.payload.data(), &message, sizeof message);
  line.checksum = hash_bytes(line.payload);
}

template <typename Message>
[[nodiscard]] MessageLine encode_message(const Message& message) {
  MessageLine line;
  encode_message(message, line);
  return line;
}

// Complete after the calling thread's next fence. A batch is encoded first, because loading a line
// that was just written waits for every earlier non-temporal store.
inline void stream_message(std::byte* address, const MessageLine& line) {
  stream_lines(address, std::as_bytes(std::span(&line, 1)));
}

// Returns nullopt unless the line holds a whole message. It may be a stale one.
template <typename Message>
[[nodiscard]] std::optional<Message> load_cached_message(const std::byte* address) {
  MessageLine line;
  load_cached_lines(address, std::as_writable_bytes(std::span(&line, 1)));
  if (line.checksum != hash_bytes(line.payload)) return std::nullopt;
  Message message{};
  std::memcpy(static_cast<void*>(&message), line.payload.data(), sizeof message);
  return message;
}

}  // namespace rackpool::native
