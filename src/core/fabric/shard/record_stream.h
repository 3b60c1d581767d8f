// A head's end of the stream to its tail, for one term: the records that are not acknowledged yet,
// and the responses that wait for them (invariant 2 of shard_map.h).
#pragma once

#include <deque>

#include "core/fabric/shard/record.h"
#include "core/fabric/shard/shard_server.h"

namespace rackpool::shard {

struct DeferredResponse {
  ReplyAddress address;
  std::vector<std::byte> bytes;
};

// One thread uses it at a time.
class RecordStream {
 public:
  // `header` is that of every record.
  RecordStream(DeviceTransport& transport, DeviceId tail, const RequestHeader& header)
      : transport_(transport), tail_(tail), header_(header) {}

  [[nodiscard]] std::uint64_t get_acknowledged_count() const { return acknowledged_count_; }
  // Sends the next record, which is a RecordBuilder's.
  void send_record(std::vector<std::byte> record, std::optional<DeferredResponse> response);
  void handle_acknowledgement(const Acknowledgement& acknowledgement);
  // Sends a probe if no record was acknowledged since the previous call. A silent tail thus costs
  // no retransmission, and one that has missed a record reports that.
  void handle_tick();
  // Answers every waiting request with `wrong_term`.
  void refuse_waiting_requests();

 private:
  struct Entry {
    std::vector<std::byte> record;
    std::optional<DeferredResponse> response;
  };

  void transmit_message(MutableBytes message, std::uint64_t number, bool is_probe = false);

  DeviceTransport& transport_;
  DeviceId tail_;
  RequestHeader header_;
  // The first has the number `acknowledged_count_` + 1.
  std::deque<Entry> entries_;
  std::uint64_t acknowledged_count_ = 0;
  std::uint64_t acknowledged_count_at_tick_ = 0;
  std::uint32_t generation_ = 0;
};

}  // namespace rackpool::shard
