#include "core/fabric/shard/record_stream.h"

namespace rackpool::shard {

void RecordStream::transmit_message(MutableBytes message, std::uint64_t number, bool is_probe) {
  const RecordHeader record{number, generation_, is_probe};
  std::memcpy(message.data(), &header_, sizeof header_);
  std::memcpy(message.data() + sizeof header_, &record, sizeof record);
  transport_.send_peer_request(tail_, header_.shard, message);
}

void RecordStream::send_record(std::vector<std::byte> record,
                               std::optional<DeferredResponse> response) {
  if (RACKPOOL_MUTANT(respond_before_tail) && response) {
    transport_.send_response(response->address, response->bytes);
    response.reset();
  }
  entries_.push_back({std::move(record), std::move(response)});
  transmit_message(entries_.back().record, acknowledged_count_ + entries_.size());
}

void RecordStream::handle_acknowledgement(const Acknowledgement& acknowledgement) {
  for (; acknowledged_count_ < acknowledgement.applied_count && !entries_.empty();
       ++acknowledged_count_) {
    if (const auto& response = entries_.front().response)
      transport_.send_response(response->address, response->bytes);
    entries_.pop_front();
  }
  // Every record after a lost one reports the gap, and only the first report counts.
  if (acknowledgement.has_gap == 0 || acknowledgement.generation != generation_) return;
  RACKPOOL_EVENT(shard_records_retransmitted);
  ++generation_;
  std::uint64_t number = acknowledged_count_;
  for (Entry& entry : entries_) transmit_message(entry.record, ++number);
}

void RecordStream::handle_tick() {
  if (std::exchange(acknowledged_count_at_tick_, acknowledged_count_) != acknowledged_count_ ||
      entries_.empty()) {
    return;
  }
  std::array<std::byte, kRecordPrefixBytes> probe{};
  transmit_message(probe, acknowledged_count_ + entries_.size() + 1, /*is_probe=*/true);
}

void RecordStream::refuse_waiting_requests() {
  for (Entry& entry : entries_) {
    if (const auto response = std::exchange(entry.response, std::nullopt)) {
      transport_.send_response(response->address,
                               get_value_bytes(ResponseHeader{ResponseStatus::wrong_term}));
    }
  }
}

}  // namespace rackpool::shard
