#include "qualification/replay/report.h"

#include <cmath>
#include <nlohmann/json.hpp>

#include "qualification/replay/start_runner.h"

namespace rackpool::replay {
namespace {

using Json = nlohmann::ordered_json;

double divide_or_zero(double dividend, double divisor) {
  return divisor == 0 ? 0 : dividend / divisor;
}

// Quantiles are nearest-rank, and 0 if there is no latency.
Json summarise_latencies(std::vector<Duration> latencies) {
  std::ranges::sort(latencies);
  const auto get_percentile = [&](std::size_t percent) {
    if (latencies.empty()) return 0.0;
    return to_milliseconds(latencies[(latencies.size() * percent + 99) / 100 - 1]);
  };
  return {{"count", latencies.size()},
          {"p50_ms", get_percentile(50)},
          {"p99_ms", get_percentile(99)},
          {"max_ms", get_percentile(100)}};
}

Json build_start_report(const Context& context, const FaultTracker& tracker) {
  const SharedState& state = context.state;
  std::map<StartOutcome, std::size_t> counts;
  std::map<std::string, std::vector<Duration>> latencies;
  for (std::size_t index = 0; index < state.starts.size(); ++index) {
    const Start& start = context.workload.starts[index];
    const StartRecord& record = state.starts[index];
    ++counts[record.outcome];
    if (record.outcome != StartOutcome::completed) continue;
    const IntervalSet& faults = tracker.get_history(start.node_index).affected;
    const Duration end_time = record.end_time - state.get_origin();
    const bool is_during_fault = faults.has_overlap(start.time, end_time);
    latencies[is_during_fault          ? "during_fault"
              : record.waited_for_load ? "cold"
                                       : "warm"]
        .push_back(end_time - start.time);
    if (is_during_fault || record.waited_for_load) continue;
    const bool has_other_fault = tracker.get_rack_faults().has_overlap(start.time, end_time);
    latencies[has_other_fault ? "warm_with_other_fault" : "warm_without_fault"].push_back(
        end_time - start.time);
    if (!context.memcpy_peer || state.peer_starts[index].outcome != StartOutcome::completed)
      continue;
    const Duration peer_time = start.time + kMemcpyPeerDelay;
    const Duration peer_end_time = state.peer_starts[index].end_time - state.get_origin();
    if (!faults.has_overlap(peer_time, peer_end_time)) {
      latencies["memcpy_peer"].push_back(peer_end_time - peer_time);
    }
  }
  Json report{{"offered", state.starts.size()},
              {"completed", counts[StartOutcome::completed]},
              {"dropped", counts[StartOutcome::dropped]},
              {"failed", counts[StartOutcome::failed] + counts[StartOutcome::pending]}};
  for (const char* name :
       {"warm", "cold", "during_fault", "warm_without_fault", "warm_with_other_fault"}) {
    report[name] = summarise_latencies(latencies[name]);
  }
  if (context.memcpy_peer) report["memcpy_peer"] = summarise_latencies(latencies["memcpy_peer"]);
  return report;
}

Json summarise_histogram(const LatencyHistogram& histogram) {
  return {{"sample_count", histogram.get_count()},
          {"p50_us", histogram.get_quantile(0.5).count() / 1e3},
          {"p99_us", histogram.get_quantile(0.99).count() / 1e3}};
}

Json summarise_index_latencies(const SharedState& state, bool is_fault_in_effect) {
  WriterRecord::Latencies total;
  for (const WriterRecord& writer : state.writers) {
    total.lookup_batch.merge_histogram(writer.latencies[is_fault_in_effect].lookup_batch);
    total.update.merge_histogram(writer.latencies[is_fault_in_effect].update);
  }
  return {{"lookup_batch", summarise_histogram(total.lookup_batch)},
          {"update", summarise_histogram(total.update)}};
}

// Rates are averages over the time in which any index load is in effect.
Json build_index_report(const Context& context, const FaultTracker& tracker) {
  Duration active_time{};
  Duration previous_end_time{};
  double offered_lookups = 0;
  double offered_updates = 0;
  for (const IndexLoad& load : context.workload.index_loads) {
    active_time += std::max(load.end_time - std::max(load.time, previous_end_time), Duration());
    previous_end_time = std::max(previous_end_time, load.end_time);
    for (std::uint32_t node_index = load.first_node; node_index <= load.last_node; ++node_index) {
      const Duration available_time =
          load.end_time - load.time -
          tracker.get_history(node_index).unavailable.get_overlap(load.time, load.end_time);
      offered_lookups += load.lookups_per_s * to_seconds(available_time) / load.get_node_count();
      offered_updates += load.updates_per_s * to_seconds(available_time) / load.get_node_count();
    }
  }
  const SharedState& state = context.state;
  const auto sum_counts = [&](std::uint64_t WriterRecord::* count) {
    std::uint64_t sum = 0;
    for (const WriterRecord& writer : state.writers) sum += writer.*count;
    return sum;
  };
  std::uint64_t freed_block_count = 0;
  for (const NodeRecord& node : state.nodes) freed_block_count += node.freed_block_count;
  const auto get_rate = [&](double count) {
    return divide_or_zero(count, to_seconds(active_time));
  };
  return {{"offered_lookups_per_s", get_rate(offered_lookups)},
          {"lookups_per_s", get_rate(sum_counts(&WriterRecord::lookup_count))},
          {"offered_updates_per_s", get_rate(offered_updates)},
          {"updates_per_s", get_rate(sum_counts(&WriterRecord::update_count))},
          {"erases_per_s", get_rate(sum_counts(&WriterRecord::erase_count))},
          {"frees_per_s", get_rate(freed_block_count)},
          {"refused_count", sum_counts(&WriterRecord::refused_count)},
          {"initial_refused_count", sum_counts(&WriterRecord::initial_refused_count)},
          {"thread_count", state.writers.size()},
          {"latency_without_fault", summarise_index_latencies(state, false)},
          {"latency_with_other_fault", summarise_index_latencies(state, true)}};
}

// A start that did not complete contributes the bytes that it had read.
std::uint64_t get_unique_read_bytes(const Context& context) {
  std::deque<Start> partial_starts;
  std::vector<const Start*> starts;
  for (std::size_t index = 0; index < context.state.starts.size(); ++index) {
    const Start& start = context.workload.starts[index];
    const StartRecord& record = context.state.starts[index];
    if (record.outcome == StartOutcome::completed) {
      starts.push_back(&start);
      continue;
    }
    Start& partial_start = partial_starts.emplace_back();
    starts.push_back(&partial_start);
    std::uint64_t remaining_bytes = record.read_bytes;
    for (auto read = start.reads.begin(); remaining_bytes != 0; ++read) {
      const std::uint64_t length = std::min(read->length, remaining_bytes);
      partial_start.reads.push_back({read->layer_index, read->offset, length});
      remaining_bytes -= length;
    }
  }
  std::uint64_t byte_count = 0;
  for (const Extent& extent : get_read_extents(context.workload, starts)) {
    byte_count += extent.end - extent.begin;
  }
  return byte_count;
}

Json build_timeline(const Observations& observations) {
  Json timeline = Json::object();
  for (const Observations::Sample& sample : observations.timeline) {
    timeline["at_ms"].push_back(std::llround(to_milliseconds(sample.time)));
    timeline["pending_reclaim_bytes"].push_back(sample.pending_reclaim_bytes);
    timeline["free_bytes"].push_back(sample.free_bytes);
  }
  return timeline;
}

}  // namespace

Json build_report(const Context& context, const FaultTracker& tracker,
                  const Observations& observations) {
  const SharedState& state = context.state;
  const FaultTracker::Totals& totals = tracker.get_totals();
  const std::uint64_t unique_read_bytes = get_unique_read_bytes(context);
  return {{"violation_count", state.get_violation_count()},
          {"error_count", state.get_error_count()},
          {"messages", state.get_messages()},
          {"fence_count", totals.fence_count},
          {"false_fence_count", totals.false_fence_count},
          {"host_stall_fence_count", totals.host_stall_fence_count},
          {"starts", build_start_report(context, tracker)},
          {"index", build_index_report(context, tracker)},
          {"registry_bytes", state.get_registry_bytes()},
          {"unique_read_bytes", unique_read_bytes},
          {"fetch_ratio", divide_or_zero(state.get_registry_bytes(), unique_read_bytes)},
          {"max_fence_ms", to_milliseconds(totals.max_fence_time)},
          {"max_recovery_ms", to_milliseconds(totals.max_recovery_time)},
          {"peak_pending_reclaim_bytes", observations.peak_pending_reclaim_bytes},
          {"leaked_bytes", observations.leaked_bytes ? Json(*observations.leaked_bytes) : Json()},
          {"join_ms", to_milliseconds(observations.join_time)},
          {"initial_insert_ms", to_milliseconds(observations.insert_time)},
          {"mean_busy_cores", divide_or_zero(to_seconds(observations.cpu_time),
                                             to_seconds(context.workload.duration))},
          {"timeline", build_timeline(observations)}};
}

}  // namespace rackpool::replay
