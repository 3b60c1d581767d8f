// The lines through which nodes that map the pool and its executor communicate, and their positions
// in the file.
//
// A node can write only its own request area and the shared requests. A stray store there makes no
// valid request: every line has a checksum, and a request line also names its incarnation and its
// position. Users' bytes travel in a separate payload ring, so they are never parsed as a request.
#pragma once

#include <optional>

#include "core/base/hash.h"
#include "core/fabric/memory_model.h"
#include "core/fabric/pool_file/pool_file_layout.h"
#include "core/fabric/port_line.h"

namespace rackpool::ring {

// Each port has a ring of each kind. Lease renewals and revocations never queue behind data.
enum class RingKind : std::uint64_t { lease, data };
inline constexpr std::size_t kRingKindCount = 2;

struct RingId {
  NodeId node_id;
  RingKind kind;

  [[nodiscard]] static RingId from_index(std::size_t index) {
    return {NodeId{static_cast<std::uint32_t>(index / kRingKindCount)},
            RingKind{index % kRingKindCount}};
  }
  [[nodiscard]] std::size_t get_index() const {
    return to_integer(node_id) * kRingKindCount + to_integer(kind);
  }
};

// The simulator's few threads fill short rings. All are powers of two.
#ifdef RACKPOOL_SIMULATION
inline constexpr std::uint64_t kLeaseRingLineCount = 4;
inline constexpr std::uint64_t kDataRingLineCount = 8;
inline constexpr std::uint64_t kPayloadRingBytes = 4 * kLineBytes;
#else
inline constexpr std::uint64_t kLeaseRingLineCount = 32;
inline constexpr std::uint64_t kDataRingLineCount = 128;
inline constexpr std::uint64_t kPayloadRingBytes = 64 << 10;
#endif
// A node fills one part of its payload ring while the executor copies the others.
inline constexpr std::uint64_t kMaxWriteBytes = kPayloadRingBytes / 4;
inline constexpr std::size_t kCommandsPerLine = 2;

[[nodiscard]] constexpr std::uint64_t get_line_count(RingKind kind) {
  return kind == RingKind::lease ? kLeaseRingLineCount : kDataRingLineCount;
}

// The kinds that only a ring accepts, in addition to those of WordOperation.
// These two revoke and detach the incarnation `operand`.
inline constexpr WordOperation::Kind kRevokeKind{5};
inline constexpr WordOperation::Kind kDetachKind{6};
// Writes lines to `offset`. `operand` is their PayloadRange, and `expected` their `hash_bytes`.
inline constexpr WordOperation::Kind kWriteKind{7};

// A part of the payload ring. It does not wrap.
struct PayloadRange {
  std::uint32_t position;
  std::uint32_t size;
};

struct Command {
  std::uint64_t offset : kOffsetBits;
  std::uint64_t kind : 3;
  std::uint64_t is_present : 1;
  // Whether it must take effect after the ring's previous command.
  std::uint64_t is_ordered : 1;
  // How many more lines the same batch has.
  std::uint64_t following_line_count : 15;
  std::uint64_t operand;
  std::uint64_t expected;

  [[nodiscard]] WordOperation get_operation() const {
    return {static_cast<WordOperation::Kind>(kind), PoolOffset{offset}, operand, expected};
  }
};

// Line `sequence` of an incarnation's request ring.
struct alignas(kLineBytes) RequestLine {
  using CommandChecksums = std::array<std::uint64_t, kCommandsPerLine>;
  using Operations = std::array<WordOperation, kCommandsPerLine>;

  [[nodiscard]] static std::uint64_t make_tag(Incarnation incarnation, std::uint64_t sequence) {
    return to_integer(incarnation) | sequence << kIncarnationBits;
  }
  // The sender passes the checksums of its WordOperations, and the executor recomputes them from
  // `commands`. One comparison thus covers each operand since its operation was created.
  [[nodiscard]] std::uint64_t compute_checksum(const CommandChecksums& command_checksums) const {
    std::uint64_t result = mix_bits(~tag);
    for (std::size_t index = 0; index < kCommandsPerLine; ++index) {
      const auto words = std::bit_cast<std::array<std::uint64_t, 3>>(commands[index]);
      result = mix_bits(mix_bits(result + words[0]) + command_checksums[index]);
    }
    return result;
  }
  [[nodiscard]] Operations get_operations() const {
    return {commands[0].get_operation(), commands[1].get_operation()};
  }
  // The parts of a line can arrive separately. `operations` is the result of `get_operations`.
  [[nodiscard]] bool is_valid(std::uint64_t expected_tag, const Operations& operations) const {
    return tag == expected_tag &&
           checksum == compute_checksum({operations[0].checksum, operations[1].checksum});
  }
  [[nodiscard]] bool is_valid(std::uint64_t expected_tag) const {
    return is_valid(expected_tag, get_operations());
  }

  std::uint64_t tag;
  std::array<Command, kCommandsPerLine> commands;
  std::uint64_t checksum;
};
static_assert(sizeof(RequestLine) == kLineBytes);

struct Response {
  Incarnation incarnation;
  RingKind ring_kind;
  std::uint64_t sequence;
  std::array<std::uint64_t, kCommandsPerLine> results;
};

// A request that needs no port. Any process writes it to any of kHostRequestLineCount lines, where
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
    // Detaches `incarnation`.
    detach,
  };

  Kind kind;
  NodeId node_id;
  Incarnation incarnation = Incarnation::none;
  std::uint64_t operand = 0;
  HostId host;
  // The executor executes a line once for each change of this.
  std::uint64_t nonce = 0;
};
inline constexpr std::uint64_t kHostRequestLineCount = 8;

// Byte offsets in the file.
//
//   shared requests: host requests | the executor's sleep word | doorbells
//   request area:    lease ring | the rings' wait words | data ring | payload ring
//   response area:   lease ring | data ring
struct RingLayout : PoolFileLayout {
  static constexpr std::uint64_t kPageBytes = 4096;
  static_assert(kLeaseRingLineCount * kLineBytes <= kPageBytes / 2);
  static_assert(kPageBytes + kDataRingLineCount * kLineBytes <= kResponseAreaBytes);
  static_assert(kResponseAreaBytes + kPayloadRingBytes <= kRequestAreaBytes);
  static_assert(kPageBytes + kMaxNodeCount * kRingKindCount <= kSharedRequestBytes);

  using PoolFileLayout::PoolFileLayout;

  [[nodiscard]] std::uint64_t get_request_area(NodeId node_id) const {
    return request_areas + to_integer(node_id) * kRequestAreaBytes;
  }
  [[nodiscard]] std::uint64_t get_request(RingId ring, std::uint64_t sequence) const {
    return get_request_area(ring.node_id) + get_line_position(ring.kind, sequence);
  }
  [[nodiscard]] std::uint64_t get_response(RingId ring, std::uint64_t sequence) const {
    return response_areas + to_integer(ring.node_id) * kResponseAreaBytes +
           get_line_position(ring.kind, sequence);
  }
  [[nodiscard]] std::uint64_t get_payload_ring(NodeId node_id) const {
    return get_request_area(node_id) + kResponseAreaBytes;
  }
  [[nodiscard]] std::uint64_t get_wait_word(RingId ring) const {
    return get_request_area(ring.node_id) + kPageBytes / 2 + to_integer(ring.kind) * kLineBytes;
  }
  [[nodiscard]] std::uint64_t get_host_request(std::size_t index) const {
    return shared_requests + index * kLineBytes;
  }

  // See doorbells.h.
  std::uint64_t sleep_word = get_host_request(kHostRequestLineCount);
  std::uint64_t doorbells = shared_requests + kPageBytes;
  // Its first word counts the rounds.
  std::uint64_t log_header = log + kLineBytes;

 private:
  [[nodiscard]] static std::uint64_t get_line_position(RingKind kind, std::uint64_t sequence) {
    return to_integer(kind) * kPageBytes + (sequence & (get_line_count(kind) - 1)) * kLineBytes;
  }
};

// Any other message is one line that ends with its checksum.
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
template <typename Line>
void store_line(const MemoryModel& model, std::byte* address, const Line& line) {
  model.store_lines(address, std::as_bytes(std::span(&line, 1)));
}

template <typename Line>
[[nodiscard]] Line load_cached_line(const std::byte* address) {
  Line line;
  native::load_cached_lines(address, std::as_writable_bytes(std::span(&line, 1)));
  return line;
}

// Returns nullopt unless the line holds a whole message. It may be a stale one.
template <typename Message>
[[nodiscard]] std::optional<Message> load_cached_message(const std::byte* address) {
  const auto line = load_cached_line<MessageLine>(address);
  if (line.checksum != hash_bytes(line.payload)) return std::nullopt;
  Message message{};
  std::memcpy(static_cast<void*>(&message), line.payload.data(), sizeof message);
  return message;
}

}  // namespace rackpool::ring
