// Batched lookups and updates at millions of calls a second.
//
// Every value is verified. Only a sample of the keys, the hottest included, has a history: all of
// their writes and some of their reads. Leaving out a read cannot make a history wrong.
#pragma once

#include "qualification/load/rate_schedule.h"
#include "qualification/load/zipf.h"
#include "qualification/torture/load/recording_session.h"
#include "qualification/torture/load/unrecorded_writes.h"
#include "qualification/torture/load/workload.h"

namespace rackpool::torture {

// Whether the writes of the key with this index are in the history.
[[nodiscard]] bool is_recorded_key(std::uint32_t key);
// Returns the kind under which a read of `key` with `outcome` is recorded.
[[nodiscard]] RecordKind get_read_kind(std::uint32_t key, Outcome outcome);

class BulkLoad {
 public:
  BulkLoad(RecordingSession& session, const Workload& workload, std::uint32_t node,
           UnrecordedWrites& unrecorded_writes);

  // Issues the calls that are due, for a few milliseconds at most. Returns how long to sleep.
  [[nodiscard]] Duration run_due_calls();

 private:
  static constexpr std::size_t kBatchSize = 16;

  void run_batch();
  void run_update();

  RecordingSession& session_;
  const Workload& workload_;
  UnrecordedWrites& unrecorded_writes_;
  // The next key of this node's share that has had no first value.
  std::uint32_t next_initial_rank_;
  ZipfSampler sampler_;
  Timestamp start_time_ = get_timestamp();
  RateSchedule schedule_;
  // Lookups that are due, and wait for a full batch.
  std::size_t due_lookup_count_ = 0;
  // Since the last progress record.
  std::uint64_t lookup_count_ = 0;
  std::uint64_t hit_count_ = 0;
  std::uint64_t update_count_ = 0;
  std::array<KeyName, kBatchSize> names_;
  std::array<Lookup, kBatchSize> lookups_;
  std::vector<std::byte> outputs_;
  std::vector<Record> records_;
};

}  // namespace rackpool::torture
