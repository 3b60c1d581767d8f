// The unconditional SETs of many clients, as one `put_batch` that keeps each client's order.
#pragma once

#include "services/gateway/tenant_store.h"

namespace rackpool::gateway {

// One thread uses it at a time.
class WriteBatch {
 public:
  static constexpr std::size_t kCapacity = 256;

  explicit WriteBatch(TenantStore& store) : store_(store) {}

  [[nodiscard]] bool is_full() const { return count_ == kCapacity; }
  // As ReadBatch::add_read.
  void add_write(Client& client, std::string_view key, std::string_view value, ExpiryTime expiry,
                 std::size_t request_end) {
    Write& write = writes_[count_++];
    write.follows_previous = !runs_.empty() && runs_.back().client == &client;
    if (!write.follows_previous) runs_.push_back({&client});
    ++runs_.back().count;
    runs_.back().request_end = request_end;
    write.key = store_.make_key(key);
    write.value = to_bytes(value);
    write.expiry = expiry;
  }

  // Answers and consumes all requests, and returns their number.
  std::size_t execute_writes(Session& session) {
    if (runs_.empty()) return 0;
    // Each write has its own result.
    std::ignore = session.put_batch(std::span(writes_).first(count_));
    const Write* write = writes_.data();
    for (const auto& [client, count, request_end] : runs_) {
      ReplyWriter reply = client->make_reply_writer();
      for (const Write* const end = write + count; write != end; ++write) {
        if (write->result) [[likely]] {
          reply.add_ok();
        } else {
          store_.record_failure(write->result.error());
          reply.add_error(write->result.error());
        }
      }
      client->take_requests(count, request_end);
    }
    runs_.clear();
    return std::exchange(count_, 0);
  }

 private:
  struct Run {
    Client* client;
    std::size_t count = 0;
    std::size_t request_end = 0;
  };

  TenantStore& store_;
  std::vector<Run> runs_;
  std::size_t count_ = 0;
  std::vector<Write> writes_{kCapacity};
};

}  // namespace rackpool::gateway
