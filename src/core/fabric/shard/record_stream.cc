#include "core/fabric/shard/record_stream.h"

namespace rackpool::shard {

void RecordStream::transmit_message(MutableBytes message, RecordHeader record) {
  record.generation = generation_;
  std::memcpy(message.data(), &header_, sizeof header_);
  std::memcpy(message.data() + sizeof header_, &record, sizeof record);
  transport_.send_peer_request(receiver_.device, header_.shard, message);
}

std::uint64_t RecordStream::send_record(std::vector<std::byte> record, RecordPosition position) {
  entries_.push_back({std::move(record), position});
  const std::uint64_t number = acknowledged_count_ + entries_.size();
  transmit_message(entries_.back().record, {.number = number, .position = position});
  return number;
}

void RecordStream::handle_acknowledgement(const Acknowledgement& acknowledgement) {
  for (; acknowledged_count_ < acknowledgement.applied_count && !entries_.empty();
       ++acknowledged_count_) {
    acknowledged_position_ = entries_.front().position;
    entries_.pop_front();
  }
  // Every record after a lost one reports the gap, and only the first report counts.
  if (acknowledgement.has_gap == 0 || acknowledgement.generation != generation_) return;
  RACKPOOL_EVENT(shard_records_retransmitted);
  ++generation_;
  std::uint64_t number = acknowledged_count_;
  for (Entry& entry : entries_)
    transmit_message(entry.record, {.number = ++number, .position = entry.position});
}

void RecordStream::handle_tick() {
  if (std::exchange(acknowledged_count_at_tick_, acknowledged_count_) != acknowledged_count_ ||
      entries_.empty()) {
    return;
  }
  std::array<std::byte, kRecordPrefixBytes> probe{};
  transmit_message(probe, {.number = acknowledged_count_ + entries_.size() + 1, .is_probe = 1});
}

}  // namespace rackpool::shard
