#include "qualification/replay/index_worker.h"

#include <sched.h>
#include <sys/resource.h>

#include <thread>

#include "core/base/cores.h"
#include "core/base/errors.h"

namespace rackpool::replay {
namespace {

using namespace std::chrono_literals;

constexpr double kStepOperationCount = 512;
constexpr std::size_t kMaxBatchBytes = std::size_t{512} << 10;
// A busy thread yields this often, outside any read section. The scheduler then seldom preempts
// it inside one, and a start that shares its core waits no longer than this.
constexpr Duration kYieldInterval = 250us;

// Starts are latency-critical and the index load is not. The nice value is moderate because a
// thread that is starved inside a read section gets its node fenced.
void lower_thread_priority() {
  const sched_param parameters{};
  ::sched_setscheduler(0, SCHED_BATCH, &parameters);
  ::setpriority(PRIO_PROCESS, 0, ::getpriority(PRIO_PROCESS, 0) + 5);
}

std::size_t get_buffer_stride(const Tenant& tenant) {
  return (std::max<std::size_t>(tenant.max_value_bytes, 1) + 63) / 64 * 64;
}

std::string_view describe_verdict(Verdict verdict) {
  if (verdict == Verdict::wrong_bytes) return "returned wrong bytes";
  return verdict == Verdict::stale_value ? "returned a stale value" : "missed a saved value";
}

}  // namespace

IndexWorker::IndexWorker(Context& context, Node& node, std::uint32_t thread_index)
    : context_(context),
      state_(context.state),
      node_index_(static_cast<std::uint32_t>(node.get_id())),
      thread_index_(thread_index),
      writer_(context.first_writers[node_index_] + thread_index),
      record_(state_.writers[writer_]),
      wake_interval_(
          std::clamp<Duration>(1ms * state_.writers.size() / get_core_count(), 1ms, 50ms)),
      session_(context, node) {
  const Workload& workload = context.workload;
  std::size_t buffer_bytes = 0;
  for (std::size_t load_index = 0; load_index < workload.index_loads.size(); ++load_index) {
    const IndexLoad& load = workload.index_loads[load_index];
    if (!load.includes_node(node_index_)) continue;
    const Tenant& tenant = workload.tenants[load.tenant_index];
    Random random(mix_bits(load.seed) + mix_bits(load_index << 16 | writer_) + record_.sequence);
    const auto get_fraction = [&] { return random.draw_bits() * 0x1p-64; };
    const double count = load.get_node_count() * context.get_writer_count(node_index_);
    const RateSchedule schedule{
        {load.lookups_per_s / count, load.updates_per_s / count, load.erases_per_s / count},
        to_seconds(load.time),
        {get_fraction(), get_fraction(), get_fraction()}};
    shares_.push_back({load, context.samplers[load_index], tenant,
                       state_.key_checkers[load.tenant_index], random, schedule});
    const std::size_t stride = get_buffer_stride(tenant);
    buffer_bytes =
        std::max({buffer_bytes, stride, std::min(stride * kMaxUpdateBatchSize, kMaxBatchBytes)});
  }
  buffer_.resize(buffer_bytes + kValuePaddingBytes);
}

void IndexWorker::insert_initial_keys() {
  const std::uint64_t thread_count = context_.get_writer_count(node_index_);
  for (LoadShare& share : shares_) {
    const IndexLoad& load = share.load;
    if (load.time != Duration::zero()) break;
    // The tenant's earlier loads insert the ranks that they cover.
    std::uint64_t rank = 0;
    for (const IndexLoad* other = context_.workload.index_loads.data(); other != &load; ++other) {
      if (other->tenant_index == load.tenant_index) rank = std::max(rank, other->key_count);
    }
    rank += node_index_ - load.first_node + thread_index_ * load.get_node_count();
    const std::uint64_t rank_step = thread_count * load.get_node_count();
    const std::size_t batch_size = get_update_batch_size(share);
    // A refusal waits for reclamation, so the keys after the first one's batch are not attempted.
    for (bool is_full = false; rank < load.key_count;) {
      std::size_t count = 0;
      for (; count < batch_size && rank < load.key_count; rank += rank_step) ranks_[count++] = rank;
      const bool is_attempted = !is_full;
      while (is_attempted && !run_update_batch(share, count, /*is_timed=*/false)) {
      }
      for (std::size_t index = 0; index < count; ++index) {
        if (is_attempted && writes_[index].result) continue;
        is_full = true;
        share.checker.skip_initial_key(ranks_[index]);
        ++record_.initial_refused_count;
      }
    }
  }
}

void IndexWorker::run_loads() {
  lower_thread_priority();
  const TimePoint origin = state_.get_origin();
  const Duration phase_offset = wake_interval_ * writer_ / state_.writers.size();
  std::vector<LoadShare*> active_shares;
  auto next_share = shares_.begin();
  TimePoint yield_time;
  while (next_share != shares_.end() || !active_shares.empty()) {
    if (active_shares.empty()) std::this_thread::sleep_until(origin + next_share->load.time);
    const TimePoint now = Clock::now();
    const Duration elapsed = now - origin;
    for (; next_share != shares_.end() && next_share->load.time <= elapsed; ++next_share) {
      active_shares.push_back(&*next_share);
    }
    std::erase_if(active_shares, [&](LoadShare* share) { return share->load.end_time <= elapsed; });

    // A burst issues what is due before the next one.
    const Duration wake_time = elapsed + wake_interval_ - (elapsed + phase_offset) % wake_interval_;
    bool has_backlog = false;
    for (LoadShare* share : active_shares) has_backlog |= run_step(*share, to_seconds(wake_time));
    if (!has_backlog) {
      std::this_thread::sleep_until(origin + wake_time);
      yield_time = Clock::now() + kYieldInterval;
    } else if (now >= yield_time) {
      std::this_thread::yield();
      yield_time = Clock::now() + kYieldInterval;
    }
  }
}

// Returns whether operations that are due before `due_seconds` remain.
bool IndexWorker::run_step(LoadShare& share, double due_seconds) {
  const IndexLoad& load = share.load;
  const TimePoint available_since = state_.nodes[node_index_].available_since;
  share.schedule.drop_until(to_seconds(available_since - state_.get_origin()));
  // Large values make short steps, so that a step takes about the same time.
  const double operation_count =
      std::max(1.0, kStepOperationCount / (1 + load.max_value_bytes / 2048.0));
  const auto [lookup_count, update_count, erase_count, has_backlog] =
      share.schedule.take_step(std::min(due_seconds, to_seconds(load.end_time)), operation_count);

  const std::size_t batch_size =
      std::clamp<std::size_t>(kMaxBatchBytes / get_buffer_stride(share.tenant), 1, kMaxBatchSize);
  // One operation of each kind is timed, at a random position.
  const std::uint64_t timed_position = share.random.draw_bits() >> 32;
  for (std::size_t index = 0; index < lookup_count; index += batch_size) {
    const bool is_timed = (timed_position * lookup_count >> 32) - index < batch_size;
    if (!run_lookup_batch(share, std::min(batch_size, lookup_count - index), is_timed)) return true;
  }
  const std::size_t update_batch_size = get_update_batch_size(share);
  for (std::size_t index = 0; index < update_count; index += update_batch_size) {
    const bool is_timed = (timed_position * update_count >> 32) - index < update_batch_size;
    const std::size_t count = std::min(update_batch_size, update_count - index);
    for (std::uint64_t& rank : std::span(ranks_).first(count))
      rank = share.sampler.sample_rank(share.random);
    if (!run_update_batch(share, count, is_timed)) return true;
    bool has_failure = false;
    for (const Write& write : std::span(writes_).first(count)) {
      record_.update_count += write.result.has_value();
      record_.refused_count += has_error(write.result, ErrorCode::full);
      has_failure |= !write.result;
    }
    // A refusal has waited for reclamation. The load may have ended meanwhile.
    if (has_failure && Clock::now() >= state_.get_origin() + load.end_time) return true;
  }
  for (std::size_t index = 0; index < erase_count; ++index) {
    if (!erase_key(share, share.sampler.sample_rank(share.random))) return true;
  }
  return has_backlog;
}

// Returns false if the node is fenced.
bool IndexWorker::run_lookup_batch(LoadShare& share, std::size_t count, bool is_timed) {
  Session* const session = session_.begin_operation();
  if (session == nullptr) return false;
  const std::size_t stride = get_buffer_stride(share.tenant);
  for (std::size_t index = 0; index < count; ++index) {
    ranks_[index] = share.sampler.sample_rank(share.random);
    floors_[index] = share.checker.begin_lookup(ranks_[index]);
    lookups_[index].key = make_key(share.tenant, ranks_[index]);
    lookups_[index].output = {&buffer_[index * stride], stride};
  }
  const TimePoint begin_time = is_timed ? Clock::now() : TimePoint();
  if (!session_.end_operation(session->get_batch({lookups_.data(), count}))) return false;
  if (is_timed) {
    record_.latencies[state_.is_fault_in_effect()].lookup_batch.record_latency(Clock::now() -
                                                                               begin_time);
  }
  for (std::size_t index = 0; index < count; ++index) check_lookup(share, index);
  record_.lookup_count += count;
  return true;
}

void IndexWorker::check_lookup(const LoadShare& share, std::size_t index) {
  const Lookup& lookup = lookups_[index];
  const std::uint64_t rank = ranks_[index];
  Verdict verdict = Verdict::wrong_bytes;
  if (lookup.result) [[likely]] {
    if (lookup.result->size <= lookup.output.size()) {
      verdict =
          share.checker.check_value(rank, floors_[index], lookup.output.first(lookup.result->size));
    }
  } else if (has_error(lookup.result, ErrorCode::not_found)) {
    verdict = share.checker.check_absence(rank, floors_[index]);
  } else {
    // A replay injects no damage, so `corrupt` too is a wrong result.
    state_.report_violation(concatenate(describe_key(share, rank),
                                        ": the lookup failed: ", lookup.result.error().describe()));
    return;
  }
  if (verdict != Verdict::correct) [[unlikely]] {
    state_.report_violation(
        concatenate(describe_key(share, rank), ": the lookup ", describe_verdict(verdict)));
  }
}

std::size_t IndexWorker::get_update_batch_size(const LoadShare& share) const {
  return std::clamp<std::size_t>(kMaxBatchBytes / get_buffer_stride(share.tenant), 1,
                                 context_.options.update_batch_size);
}

bool IndexWorker::run_update_batch(LoadShare& share, std::size_t count, bool is_timed) {
  Session* const session = session_.begin_operation();
  if (session == nullptr) return false;
  const std::size_t stride = get_buffer_stride(share.tenant);
  const std::span writes = std::span(writes_).first(count);
  share.checker.begin_updates({ranks_.data(), count}, sequences_);
  // In ascending order, because the padding of a value overlaps the next one.
  for (std::size_t index = 0; index < count; ++index) {
    if (sequences_[index] == 0) sequences_[index] = ++record_.sequence;
    const MutableBytes value(
        &buffer_[index * stride],
        share.random.draw_between(share.load.min_value_bytes, share.load.max_value_bytes));
    generate_value(share.checker.get_key_hash(ranks_[index]), {writer_, sequences_[index]}, value);
    writes[index].key = make_key(share.tenant, ranks_[index]);
    writes[index].value = value;
  }
  const TimePoint begin_time = is_timed ? Clock::now() : TimePoint();
  if (count == 1) {
    writes[0].result = session->put(writes[0].key, writes[0].value);
  } else {
    std::ignore = session->put_batch(writes);
  }
  for (const Write& write : writes) {
    if (!session_.end_operation(write.result)) return false;
  }
  if (is_timed) {
    record_.latencies[state_.is_fault_in_effect()].update.record_latency(Clock::now() - begin_time);
  }
  for (std::size_t index = 0; index < count; ++index) {
    const Result<Version>& result = writes[index].result;
    if (result) {
      share.checker.end_update(ranks_[index], {writer_, sequences_[index]});
    } else if (!has_error(result, ErrorCode::full)) {
      state_.report_error(concatenate(describe_key(share, ranks_[index]),
                                      ": the update failed: ", result.error().describe()));
    }
  }
  return true;
}

// Returns false if the node is fenced.
bool IndexWorker::erase_key(LoadShare& share, std::uint64_t rank) {
  Session* const session = session_.begin_operation();
  if (session == nullptr) return false;
  const std::uint32_t ticket = share.checker.begin_erase(rank);
  const Status status = session->erase(make_key(share.tenant, rank));
  const bool is_confirmed = status || has_error(status, ErrorCode::not_found);
  share.checker.end_erase(rank, ticket, is_confirmed);
  if (!session_.end_operation(status)) return false;
  if (is_confirmed) {
    ++record_.erase_count;
  } else {
    state_.report_error(
        concatenate(describe_key(share, rank), ": the erase failed: ", status.error().describe()));
  }
  return true;
}

std::string IndexWorker::describe_key(const LoadShare& share, std::uint64_t rank) const {
  return concatenate("node ", node_index_, ", tenant ", share.tenant.name, ", rank ", rank);
}

}  // namespace rackpool::replay
