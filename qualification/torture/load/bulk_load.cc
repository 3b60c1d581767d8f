#include "qualification/torture/load/bulk_load.h"

namespace rackpool::torture {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxBulkValueBytes = 400;
// A client that falls further behind drops the rest.
constexpr double kMaxBacklogSeconds = 0.5;
// One in this many batches records its lookups of recorded keys.
constexpr std::uint64_t kBatchSampleInterval = 8;

}  // namespace

bool is_recorded_key(std::uint32_t key) {
  return key < kFirstBulkKey || (key - kFirstBulkKey) % 251 == 0;
}

RecordKind get_read_kind(std::uint32_t key, Outcome outcome) {
  return outcome == Outcome::corrupt && !is_recorded_key(key) ? RecordKind::unrecorded_corrupt_read
                                                              : RecordKind::read;
}

BulkLoad::BulkLoad(RecordingSession& session, const Workload& workload, std::uint32_t node,
                   UnrecordedWrites& unrecorded_writes)
    : session_(session),
      workload_(workload),
      unrecorded_writes_(unrecorded_writes),
      next_initial_rank_(node),
      sampler_(workload.load.bulk_key_count, 1),
      schedule_{{workload.load.bulk_lookups_per_s / workload.node_count,
                 workload.load.bulk_updates_per_s / workload.node_count}},
      outputs_(kBatchSize * kMaxBulkValueBytes) {}

Duration BulkLoad::run_due_calls() {
  const Timestamp start = get_timestamp();
  const double elapsed_s = static_cast<double>(start - start_time_) / 1e9;
  schedule_.drop_until(elapsed_s - kMaxBacklogSeconds);
  bool has_due_call = true;
  while (has_due_call && session_.is_usable() && Duration(get_timestamp() - start) < 10ms) {
    const RateSchedule::Step step = schedule_.take_step(elapsed_s, kBatchSize);
    for (due_lookup_count_ += step.lookup_count; due_lookup_count_ >= kBatchSize;
         due_lookup_count_ -= kBatchSize)
      run_batch();
    for (std::size_t index = 0; index < step.update_count; ++index) run_update();
    has_due_call = step.has_backlog;
  }
  session_.record_progress(std::exchange(lookup_count_, 0), std::exchange(hit_count_, 0),
                           std::exchange(update_count_, 0));
  // The rack's wake-ups stay at 20,000 a second at most.
  return has_due_call ? 0ms : std::max<Duration>(2ms, workload_.node_count * 50us);
}

void BulkLoad::run_batch() {
  Random& random = session_.get_random();
  std::array<std::uint32_t, kBatchSize> keys{};
  for (std::size_t i = 0; i < kBatchSize; ++i) {
    keys[i] = kFirstBulkKey + sampler_.sample_rank(random);
    names_[i] = KeyName(keys[i]);
    lookups_[i].key = names_[i].get_key();
    lookups_[i].output = MutableBytes(outputs_).subspan(i * kMaxBulkValueBytes, kMaxBulkValueBytes);
  }
  Record batch = session_.begin_call(RecordKind::read);
  const Status status = session_.get_session().get_batch(lookups_);
  if (!status) {
    session_.record_call(batch, status);
    return;
  }

  const bool is_sampled = random.draw_one_in(kBatchSampleInterval);
  records_.clear();
  for (std::size_t i = 0; i < kBatchSize; ++i) {
    const Result<ValueInfo>& result = lookups_[i].result;
    ValueHeader header;
    const Outcome outcome =
        result ? verify_value(keys[i], result->size,
                              lookups_[i].output.first(std::min(result->size, kMaxBulkValueBytes)),
                              header)
               : to_outcome(result.error().code);
    if (is_answer(outcome) && outcome != Outcome::corrupt &&
        !(is_sampled && is_recorded_key(keys[i]))) {
      ++lookup_count_;
      hit_count_ += outcome == Outcome::ok ? 1 : 0;
      continue;
    }
    if (batch.end == 0) batch.end = get_timestamp();
    Record& call = records_.emplace_back(batch);
    call.subject = keys[i];
    call.kind = get_read_kind(keys[i], outcome);
    call.outcome = outcome;
    call.value = header.id;
    if (result) call.version = digest_version(result->version);
  }
  session_.append_records(records_);
}

void BulkLoad::run_update() {
  Random& random = session_.get_random();
  std::uint32_t rank = sampler_.sample_rank(random);
  if (next_initial_rank_ < workload_.load.bulk_key_count && random.draw_one_in(2)) {
    rank = std::exchange(next_initial_rank_, next_initial_rank_ + workload_.node_count);
  }
  const std::uint32_t key = kFirstBulkKey + rank;
  const std::size_t size = random.draw_between(kMinValueBytes, kMaxBulkValueBytes);
  if (is_recorded_key(key)) {
    session_.put_value(key, size);
    return;
  }
  // Even after a backlog, these writes span much more than a value's 100 ms in the fault box.
  const double kept_count = 1024 + ((kMaxBacklogSeconds + 0.5) * workload_.load.bulk_updates_per_s /
                                    workload_.node_count);
  unrecorded_writes_.add_write(session_.begin_call(RecordKind::unrecorded_write, key),
                               static_cast<std::size_t>(kept_count), session_.get_history());
  const KeyName name(key);
  const Result<Version> result = session_.get_session().put(
      name.get_key(), session_.make_value(session_.make_header(key, size)));
  if (result) {
    ++update_count_;
  } else {
    // No read of this key is in the history, so the start of the call does not matter.
    session_.record_call(session_.begin_call(RecordKind::put, key), result);
  }
}

}  // namespace rackpool::torture
