// The sender's end of the stream to a tail or a joiner: the records that are not acknowledged yet,
// and the responses that wait for them (invariant 2 of shard_map.h).
#pragma once

#include <deque>

#include "core/fabric/shard/record.h"
#include "core/fabric/shard/shard_server.h"

namespace rackpool::shard {

struct DeferredResponse {
  ReplyAddress address;
  std::vector<std::byte> bytes;
  // If it acknowledges a record that the sender has received, the number of that record.
  std::uint64_t received_count = 0;
};

// One thread uses it at a time.
class RecordStream {
 public:
  // `header` is that of every record.
  RecordStream(DeviceTransport& transport, DeviceId receiver, const RequestHeader& header)
      : transport_(transport), receiver_(receiver), header_(header) {}

  [[nodiscard]] std::uint64_t get_acknowledged_count() const { return acknowledged_count_; }
  [[nodiscard]] bool has_unacknowledged_records() const { return !entries_.empty(); }
  // Sends the next record, which is a RecordBuilder's, and returns its number.
  std::uint64_t send_record(std::vector<std::byte> record, RecordPosition position,
                            std::optional<DeferredResponse> response);
  // Returns the greatest `received_count` of the responses that it has sent, or 0.
  std::uint64_t handle_acknowledgement(const Acknowledgement& acknowledgement);
  // Sends a probe if no record was acknowledged since the previous call. A silent receiver thus
  // costs no retransmission, and one that has missed a record reports that. Returns false
  // after a probe.
  [[nodiscard]] bool handle_tick();
  // Answers every waiting request with `wrong_term`.
  void refuse_waiting_requests();
  // Sends the unacknowledged records as the first of `term`. `receiver` has all earlier ones.
  void continue_in_term(DeviceId receiver, std::uint64_t term);

 private:
  struct Entry {
    std::vector<std::byte> record;
    RecordPosition position;
    std::optional<DeferredResponse> response;
  };

  void transmit_message(MutableBytes message, RecordHeader record);
  void transmit_entries();

  DeviceTransport& transport_;
  DeviceId receiver_;
  RequestHeader header_;
  // The first has the number `acknowledged_count_` + 1.
  std::deque<Entry> entries_;
  std::uint64_t acknowledged_count_ = 0;
  std::uint64_t acknowledged_count_at_tick_ = 0;
  std::uint32_t generation_ = 0;
};

}  // namespace rackpool::shard
