// The sender's end of the stream to a tail or a joiner, for all terms of that member: the records
// that are not acknowledged yet.
#pragma once

#include <deque>

#include "core/fabric/shard/record.h"
#include "core/fabric/shard/shard_server.h"

namespace rackpool::shard {

// One thread uses it at a time.
class RecordStream {
 public:
  // `header` is that of every record.
  RecordStream(DeviceTransport& transport, ChainMember receiver, const RequestHeader& header)
      : transport_(transport), receiver_(receiver), header_(header) {}

  [[nodiscard]] const ChainMember& get_receiver() const { return receiver_; }
  [[nodiscard]] std::uint64_t get_acknowledged_count() const { return acknowledged_count_; }
  [[nodiscard]] RecordPosition get_acknowledged_position() const { return acknowledged_position_; }
  // For later messages, also those with earlier records.
  void set_term(std::uint64_t term) { header_.term = term; }
  // Sends the next record, which is a RecordBuilder's, and returns its number.
  std::uint64_t send_record(std::vector<std::byte> record, RecordPosition position);
  void handle_acknowledgement(const Acknowledgement& acknowledgement);
  // Sends a probe if no record was acknowledged since the previous call. A silent receiver thus
  // costs no retransmission, and one that has missed a record reports that.
  void handle_tick();

 private:
  struct Entry {
    std::vector<std::byte> record;
    RecordPosition position;
  };

  void transmit_message(MutableBytes message, RecordHeader record);

  DeviceTransport& transport_;
  ChainMember receiver_;
  RequestHeader header_;
  // The first has the number `acknowledged_count_` + 1.
  std::deque<Entry> entries_;
  std::uint64_t acknowledged_count_ = 0;
  RecordPosition acknowledged_position_;
  std::uint64_t acknowledged_count_at_tick_ = 0;
  std::uint32_t generation_ = 0;
};

}  // namespace rackpool::shard
