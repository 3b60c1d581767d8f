#include "core/fabric/shard/record_stream.h"

namespace rackpool::shard {

void RecordStream::transmit_message(MutableBytes message, RecordHeader record) {
  record.generation = generation_;
  std::memcpy(message.data(), &header_, sizeof header_);
  std::memcpy(message.data() + sizeof header_, &record, sizeof record);
  transport_.send_peer_request(receiver_, header_.shard, message);
}

void RecordStream::transmit_entries() {
  std::uint64_t number = acknowledged_count_;
  for (Entry& entry : entries_)
    transmit_message(entry.record, {.number = ++number, .position = entry.position});
}

std::uint64_t RecordStream::send_record(std::vector<std::byte> record, RecordPosition position,
                                        std::optional<DeferredResponse> response) {
  entries_.push_back({std::move(record), position, std::move(response)});
  const std::uint64_t number = acknowledged_count_ + entries_.size();
  transmit_message(entries_.back().record, {.number = number, .position = position});
  return number;
}

std::uint64_t RecordStream::handle_acknowledgement(const Acknowledgement& acknowledgement) {
  std::uint64_t received_count = 0;
  for (; acknowledged_count_ < acknowledgement.applied_count && !entries_.empty();
       ++acknowledged_count_) {
    if (const auto& response = entries_.front().response) {
      transport_.send_response(response->address, response->bytes);
      received_count = std::max(received_count, response->received_count);
    }
    entries_.pop_front();
  }
  // Every record after a lost one reports the gap, and only the first report counts.
  if (acknowledgement.has_gap != 0 && acknowledgement.generation == generation_) {
    RACKPOOL_EVENT(shard_records_retransmitted);
    ++generation_;
    transmit_entries();
  }
  return received_count;
}

bool RecordStream::handle_tick() {
  if (std::exchange(acknowledged_count_at_tick_, acknowledged_count_) != acknowledged_count_ ||
      entries_.empty()) {
    return true;
  }
  std::array<std::byte, kRecordPrefixBytes> probe{};
  transmit_message(probe, {.number = acknowledged_count_ + entries_.size() + 1, .is_probe = 1});
  return false;
}

void RecordStream::refuse_waiting_requests() {
  for (Entry& entry : entries_) {
    if (const auto response = std::exchange(entry.response, std::nullopt)) {
      transport_.send_response(response->address,
                               get_value_bytes(ResponseHeader{ResponseStatus::wrong_term}));
    }
  }
}

void RecordStream::continue_in_term(DeviceId receiver, std::uint64_t term) {
  receiver_ = receiver;
  header_.term = term;
  acknowledged_count_ = acknowledged_count_at_tick_ = 0;
  if (RACKPOOL_MUTANT(drop_records_at_new_term)) entries_.clear();
  transmit_entries();
}

}  // namespace rackpool::shard
