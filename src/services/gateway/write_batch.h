// The unconditional SETs of many clients, as one `put_batch` that keeps each client's order.
//
// The tokens are checked and the times to live converted just before it. The writes that have not
// committed soon afterwards stay in their clients' input, and so get both again.
#pragma once

#include "services/gateway/tenant_store.h"

namespace rackpool::gateway {

// One thread uses it at a time.
class WriteBatch {
 public:
  static constexpr std::size_t kCapacity = 256;

  explicit WriteBatch(TenantStore& store) : store_(store) {}

  [[nodiscard]] bool is_empty() const { return count_ == 0; }
  [[nodiscard]] bool is_full() const { return count_ == kCapacity; }
  // Whether the last client may add another write.
  [[nodiscard]] bool can_extend_run() const {
    return !is_full() && runs_.back().count < max_run_count_;
  }
  // As ReadBatch::add_read. `time_to_live` is zero for a value that never expires.
  void add_write(Client& client, std::string_view key, std::string_view value,
                 Duration time_to_live, std::size_t request_end) {
    requests_[count_] = {time_to_live, request_end};
    Write& write = writes_[count_++];
    write.follows_previous = !runs_.empty() && runs_.back().client == &client;
    if (!write.follows_previous) runs_.push_back({&client});
    ++runs_.back().count;
    write.key = store_.make_key(key);
    write.value = to_bytes(value);
    write.expiry = ExpiryTime::never;
    has_time_to_live_ |= time_to_live != Duration::zero();
  }

  // Answers and consumes a prefix of each client's requests, and returns their number.
  std::size_t execute_writes(Session& session);
  // Returns the first client of which a batch has answered no request since the last call, or null.
  [[nodiscard]] Client* take_unanswered_client() {
    return std::exchange(unanswered_client_, nullptr);
  }
  // Leaves all requests in their clients' input.
  void clear_writes();

 private:
  struct Run {
    Client* client;
    std::size_t count = 0;
  };
  struct Request {
    Duration time_to_live;
    std::size_t end;
  };

  // Sets the results of the writes without a time to live.
  void put_lasting_values(Session& session);
  // Sets the results. Returns the time that their commits had.
  Duration put_values(Session& session);
  // Returns how many requests of `run`, which begins at `first`, it has answered.
  std::size_t answer_run(const Run& run, std::size_t first, bool repeats_timeouts);

  TenantStore& store_;
  std::vector<Run> runs_;
  std::size_t count_ = 0;
  bool has_time_to_live_ = false;
  Client* unanswered_client_ = nullptr;
  std::vector<Write> writes_{kCapacity};
  std::vector<Request> requests_{kCapacity};
  // Both adapt to slow round trips, so that each batch commits most of the values that it stores.
  std::size_t max_run_count_ = kCapacity;
  Duration min_commit_timeout_{};
};

}  // namespace rackpool::gateway
