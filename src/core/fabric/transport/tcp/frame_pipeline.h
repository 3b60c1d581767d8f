// Encodes a link's requests as frames, and exchanges them over one connection.
#pragma once

#include <algorithm>
#include <array>

#include "core/base/thread_arena.h"
#include "core/fabric/link.h"
#include "core/fabric/transport/tcp/connection.h"
#include "core/fabric/transport/tcp/sparse_lines.h"

namespace rackpool::tcp {

// Frames in flight on one connection. Either their requests or their responses total at most
// 64 KiB, which socket buffers hold, so the two sides never both block in a write.
inline constexpr std::size_t kPipelineDepth = 8;
// The same for the small requests of a table's read. An index scan would otherwise get 2 MiB for
// each round trip.
inline constexpr std::size_t kSparseReadPipelineDepth = 64;

// A codec describes one request type: `encode` appends an entry to the frame's table, `get_data`
// returns the bytes that follow the table, and `get_response` is where its response goes.
struct ExecuteCodec {
  using Entry = WordOperation;
  static constexpr FrameType kType = FrameType::execute;
  static WireOperation encode(const Entry& entry) {
    return {to_integer(entry.kind), entry.offset, entry.operand, entry.expected, entry.checksum};
  }
  static Bytes get_data(const Entry& /*entry*/) { return {}; }
  static MutableBytes get_response(Entry& entry) {
    return std::as_writable_bytes(std::span(&entry.result, 1));
  }
};

struct ReadCodec {
  using Entry = const LineRead;
  static constexpr FrameType kType = FrameType::read_lines;
  static PoolRange encode(Entry& entry) { return {entry.offset, entry.bytes.size()}; }
  static Bytes get_data(Entry& /*entry*/) { return {}; }
  static MutableBytes get_response(Entry& entry) { return entry.bytes; }
};

// A frame holds one entry.
struct SparseReadCodec : ReadCodec {
  static constexpr FrameType kType = FrameType::read_sparse_lines;
};

struct WriteCodec {
  using Entry = const LineWrite;
  static constexpr FrameType kType = FrameType::write_lines;
  static PoolRange encode(Entry& entry) { return {entry.offset, entry.bytes.size()}; }
  static Bytes get_data(Entry& entry) { return entry.bytes; }
  static MutableBytes get_response(Entry& /*entry*/) { return {}; }
};

struct RevokeCodec {
  using Entry = const Incarnation;
  static constexpr FrameType kType = FrameType::revoke;
  static Incarnation encode(Entry& entry) { return entry; }
  static Bytes get_data(Entry& /*entry*/) { return {}; }
  static MutableBytes get_response(Entry& /*entry*/) { return {}; }
};

struct FramePlan {
  std::size_t entry_count = 0;
  std::size_t response_bytes = 0;
};

// Appends a frame with as many of `entries` as fit.
template <typename Codec>
FramePlan append_frame(ByteQueue& output, std::span<typename Codec::Entry> entries) {
  FramePlan plan;
  std::size_t data_bytes = 0;
  const std::size_t max_count = Codec::kType == FrameType::read_sparse_lines ? 1 : kMaxEntryCount;
  for (auto& entry : entries.first(std::min(entries.size(), max_count))) {
    const std::size_t next_data_bytes = data_bytes + Codec::get_data(entry).size();
    const std::size_t next_response_bytes = plan.response_bytes + Codec::get_response(entry).size();
    if (next_data_bytes + next_response_bytes > kMaxDataBytes) break;
    data_bytes = next_data_bytes;
    plan = {plan.entry_count + 1, next_response_bytes};
  }
  entries = entries.first(plan.entry_count);
  const std::size_t payload_bytes = entries.size() * sizeof(Codec::encode(entries[0])) + data_bytes;
  output.append(get_wire_bytes(FrameHeader{Codec::kType, static_cast<std::uint16_t>(entries.size()),
                                           static_cast<std::uint32_t>(payload_bytes)}));
  for (auto& entry : entries) output.append(get_wire_bytes(Codec::encode(entry)));
  for (auto& entry : entries) output.append(Codec::get_data(entry));
  return plan;
}

// Returns `transfers`, or a copy in `pieces` in which each one fits in a frame.
template <typename Transfer>
std::span<const Transfer> split_transfers(std::span<const Transfer> transfers,
                                          ArenaVector<Transfer>& pieces) {
  const auto fits_in_frame = [](const Transfer& transfer) {
    return transfer.bytes.size() <= kMaxDataBytes;
  };
  if (std::ranges::all_of(transfers, fits_in_frame)) return transfers;
  for (const auto& [offset, bytes] : transfers) {
    for (std::size_t done = 0; done < bytes.size(); done += kMaxDataBytes) {
      pieces.push_back(
          {offset + done, bytes.subspan(done, std::min(bytes.size() - done, kMaxDataBytes))});
    }
  }
  return pieces;
}

// Receives the response to the frame that holds the first of `entries`.
template <typename Codec>
bool receive_response(Connection& connection, std::span<typename Codec::Entry> entries,
                      const FramePlan& plan) {
  const std::optional<std::size_t> size = connection.receive_success();
  if constexpr (Codec::kType == FrameType::read_sparse_lines) {
    if (!size || *size > get_max_sparse_bytes(plan.response_bytes)) return false;
    const MutableBytes encoding = connection.get_output().reserve(*size).first(*size);
    return connection.receive(encoding) &&
           decode_sparse_lines(entries.front().offset, encoding, entries.front().bytes);
  } else {
    return size == plan.response_bytes &&
           std::ranges::all_of(entries.first(plan.entry_count), [&](auto& entry) {
             return connection.receive(Codec::get_response(entry));
           });
  }
}

// `leading_writes` fit in one frame, which precedes the frames of `entries` in their first packet.
template <typename Codec>
bool run_pipeline(Connection& connection, std::span<typename Codec::Entry> entries,
                  Duration timeout, const ReadObserver& observer = {},
                  std::span<const LineWrite> leading_writes = {}) {
  if (!leading_writes.empty()) {
    append_frame<WriteCodec>(connection.get_output(), leading_writes);
    connection.expect_bytes(sizeof(FrameHeader));
  }
  constexpr bool kIsSparse = Codec::kType == FrameType::read_sparse_lines;
  std::array<FramePlan, kIsSparse ? kSparseReadPipelineDepth : kPipelineDepth> plans;
  auto unsent = entries;
  for (std::size_t sent_count = 0, received_count = 0; !entries.empty(); ++received_count) {
    while (!unsent.empty() && sent_count - received_count < plans.size()) {
      const FramePlan plan = append_frame<Codec>(connection.get_output(), unsent);
      plans[sent_count++ % plans.size()] = plan;
      if (!kIsSparse) connection.expect_bytes(sizeof(FrameHeader) + plan.response_bytes);
      unsent = unsent.subspan(plan.entry_count);
      if (connection.get_output().get_size() >= kMaxDataBytes / 2 && !connection.send_queued()) {
        return false;
      }
    }
    const FramePlan plan = plans[received_count % plans.size()];
    if (!connection.send_queued()) return false;
    // The timeout counts from the request, because this process may have been paused before it.
    connection.set_deadline(add_saturating(get_system_runtime().get_time(), timeout));
    if (!std::exchange(leading_writes, {}).empty() && connection.receive_success() != 0)
      return false;
    if (!receive_response<Codec>(connection, entries, plan)) return false;
    entries = entries.subspan(plan.entry_count);
    if (!entries.empty()) {
      if (observer) observer(plan.response_bytes);
      // A link that makes progress is not silent.
      connection.set_deadline(add_saturating(get_system_runtime().get_time(), timeout));
    }
  }
  return true;
}

}  // namespace rackpool::tcp
