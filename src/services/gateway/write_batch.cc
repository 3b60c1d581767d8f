#include "services/gateway/write_batch.h"

#include "core/base/errors.h"
#include "core/node/batch_calls.h"
#include "services/gateway/expiry_converter.h"

namespace rackpool::gateway {

using std::chrono::steady_clock;

void WriteBatch::put_lasting_values(Session& session) {
  const auto is_lasting = [this](std::size_t index) {
    return requests_[index].time_to_live == Duration::zero();
  };
  std::vector<Write> writes;
  for (std::size_t index = 0; index < count_; ++index) {
    if (is_lasting(index)) writes.push_back(writes_[index]);
  }
  if (writes.empty()) return;
  writes[0].follows_previous = false;
  std::ignore = session.put_batch(writes);
  auto write = writes.begin();
  for (std::size_t index = 0; index < count_; ++index) {
    if (is_lasting(index)) writes_[index].result = std::move(write++->result);
  }
}

Duration WriteBatch::put_values(Session& session) {
  const std::span writes = std::span(writes_).first(count_);
  const TimePoint start_time = steady_clock::now();
  ExpiryConverter converter;
  // All conversions share one request, and so fail together.
  bool has_failed_conversion = false;
  for (std::size_t index = 0; has_time_to_live_ && index < count_; ++index) {
    if (requests_[index].time_to_live == Duration::zero()) continue;
    const Result<ExpiryTime> expiry =
        converter.compute_expiry(session, requests_[index].time_to_live);
    if (expiry) {
      writes[index].expiry = *expiry;
    } else {
      writes[index].result = tl::unexpected(expiry.error());
      has_failed_conversion = true;
    }
  }
  const Duration timeout =
      std::max(compute_commit_timeout(converter.get_min_time_to_live()), min_commit_timeout_);
  const CommitDeadline deadline(session, start_time + timeout);
  if (has_failed_conversion) {
    put_lasting_values(session);
  } else {
    // Each write has its own result.
    std::ignore = session.put_batch(writes);
  }
  return timeout;
}

// The deadline fails a suffix of the run.
std::size_t WriteBatch::answer_run(const Run& run, std::size_t first, bool repeats_timeouts) {
  ReplyWriter reply = run.client->make_reply_writer();
  std::size_t count = 0;
  for (; count < run.count; ++count) {
    const Result<Version>& result = writes_[first + count].result;
    if (result) [[likely]] {
      reply.add_ok();
    } else if (repeats_timeouts && result.error().code == ErrorCode::timeout) {
      break;
    } else {
      store_.record_failure(result.error());
      reply.add_error(result.error());
    }
  }
  if (count != 0) run.client->take_requests(count, requests_[first + count - 1].end);
  return count;
}

std::size_t WriteBatch::execute_writes(Session& session) {
  const TimePoint start_time = steady_clock::now();
  const Duration timeout = put_values(session);
  std::size_t first = 0;
  std::size_t answered_count = 0;
  std::size_t max_answered_count = 0;
  for (const Run& run : runs_) {
    const std::size_t count = answer_run(run, first, /*repeats_timeouts=*/timeout < kRetryTimeout);
    answered_count += count;
    max_answered_count = std::max(max_answered_count, count);
    if (count == 0 && unanswered_client_ == nullptr) unanswered_client_ = run.client;
    first += run.count;
  }
  if (unanswered_client_ == runs_[0].client) {
    min_commit_timeout_ = kCommitTimeoutFactor * timeout;
  } else if (min_commit_timeout_ != Duration::zero() &&
             steady_clock::now() - start_time < min_commit_timeout_ / 2) {
    min_commit_timeout_ /= 2;
  }
  // Beyond the usual timeout, the token check covers only each client's first write.
  if (min_commit_timeout_ > compute_commit_timeout(Duration::max())) {
    max_run_count_ = 1;
  } else if (answered_count == count_) {
    max_run_count_ = std::min(max_run_count_ + max_run_count_ / 4 + 1, kCapacity);
  } else {
    max_run_count_ = std::max<std::size_t>(max_answered_count * 3 / 4, 1);
  }
  clear_writes();
  return answered_count;
}

void WriteBatch::clear_writes() {
  runs_.clear();
  count_ = 0;
  has_time_to_live_ = false;
}

}  // namespace rackpool::gateway
