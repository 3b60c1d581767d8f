// The pipelined GETs of many clients, in the round trips of two lookups.
//
// The lookups of a batch take effect in no particular order, but a client's commands must. So it
// looks each key up twice. The keys whose version has not changed had it between the two passes,
// and so were read at one instant. The first pass also finds the sizes, so that the second copies
// each value straight into its reply. A key that both passes miss may have had a value between
// them. Unless the erase stripes rule that out, only a client's first or last read may be of such a
// key.
#pragma once

#include "core/node/batch_calls.h"
#include "services/gateway/tenant_store.h"

namespace rackpool::gateway {

// One thread uses it at a time.
class ReadBatch {
 public:
  static constexpr std::size_t kCapacity = 1024;

  explicit ReadBatch(TenantStore& store) : store_(store) {}

  [[nodiscard]] bool is_empty() const { return count_ == 0; }
  [[nodiscard]] bool is_full() const { return count_ == kCapacity; }
  // Adds the client's next request, which ends at `request_end` of its input. The requests of one
  // client are added consecutively.
  void add_read(Client& client, std::string_view key, std::size_t request_end) {
    if (runs_.empty() || runs_.back().client != &client) runs_.push_back({&client, count_});
    ++runs_.back().count;
    lookups_[count_].key = store_.make_key(key);
    lookups_[count_].output = {};
    reads_[count_++].request_end = request_end;
  }
  // Answers and consumes a prefix of each client's requests, and sets `reads_singly` if the
  // first needs the general path. Returns their number. It never replies with an error.
  std::size_t execute_reads(Session& session);
  // Leaves all requests in their clients' input.
  void clear_reads();

 private:
  struct Run {
    Client* client;
    std::size_t first;
    std::size_t count = 0;
    bool is_answered = false;
  };
  // What the first pass has found for a request.
  struct Read {
    std::size_t request_end;
    std::size_t reply_begin;
    Version version;
  };

  bool try_answer_single_read(Run& run);
  // Appends the replies without their values, shortens `run` to those, and returns their size.
  std::size_t prepare_replies(Run& run);
  // Returns how many of the first reads of `run` have taken effect in order.
  std::size_t count_ordered_reads(Session& session, const Run& run);
  void confirm_replies(Session& session, std::span<Run> runs);
  void finish_run(Run& run, std::size_t answered_count);

  TenantStore& store_;
  std::vector<Run> runs_;
  std::size_t count_ = 0;
  std::size_t answered_count_ = 0;
  std::vector<Lookup> lookups_{kCapacity};
  std::vector<Read> reads_{kCapacity};
  ByteQueue single_values_;
  EraseTracker erases_;
};

}  // namespace rackpool::gateway
