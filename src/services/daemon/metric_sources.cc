#include "services/daemon/metric_sources.h"

#include <algorithm>

#include "core/base/errors.h"
#include "core/page_cache/pool_properties.h"
#include "services/daemon/pool_status.h"
#include "services/device/device_status.h"

namespace rackpool::daemon {
namespace {

void write_node_counters(const NodeCounters& counters, MetricWriter& writer) {
  writer.add_histogram("node_lookup_duration_seconds",
                       "A sample of this node's lookups of values and pages. A batch counts once.",
                       counters.lookup_durations);
  writer.add_counter("node_fences_total", "Times that this node was fenced.", counters.fence_count);
  writer.add_counter("node_refusals_total", "Writes refused by a full pool, index or quota.",
                     counters.refused_count);
  writer.add_counter("node_freed_blocks_total", "Blocks that this node reclaimed.",
                     counters.freed_block_count);
  writer.add_counter("node_page_hits_total", "Page reads served by the pool.",
                     counters.page_hit_count);
  writer.add_counter("node_page_misses_total", "Page reads that needed a load.",
                     counters.page_miss_count);
  writer.add_counter("node_evicted_bytes_total", "Bytes of pages that this node evicted.",
                     counters.evicted_bytes);
  writer.add_counter("node_evacuated_bytes_total", "Bytes moved out of sparse segments.",
                     counters.evacuated_bytes);
  writer.add_counter("node_checksum_mismatches_total",
                     "Checksum mismatches that this node found in the pool.",
                     counters.damage_count);
}

void write_node_status(const NodeStatus& node, Duration tick_interval, MetricWriter& writer) {
  writer.add_gauge("node_live", "1 if this node holds a lease.", node.state == NodeState::live);
  writer.add_gauge("node_lag_seconds", "By how much this node holds back the grace period.",
                   std::chrono::duration<double>(tick_interval).count() * node.lag_epochs);
  writer.add_gauge("node_owned_bytes", "Bytes of the segments that this node owns.",
                   node.owned_bytes);
  writer.add_gauge("node_exposed_bytes", "Bytes that this node's wild stores could reach.",
                   node.exposed_bytes);
}

void write_pool_status(const PoolStatus& status, MetricWriter& writer) {
  const PoolTotals totals(status);
  for (const NodeState state : kNodeStates) {
    writer.add_gauge("pool_nodes", "Nodes of the rack, by state.", totals.get_node_count(state),
                     {{"state", get_state_name(state)}});
  }
  writer.add_gauge("pool_capacity_bytes", "Capacity for values and pages.", status.capacity_bytes);
  writer.add_gauge("pool_free_bytes", "Unused bytes.", status.free_bytes);
  writer.add_gauge("pool_value_bytes", "Bytes of values, which are never evicted.",
                   totals.value_bytes);
  writer.add_gauge("pool_page_bytes", "Bytes of pages.", totals.page_bytes);
  writer.add_gauge("pool_pending_reclaim_bytes", "Unlinked bytes that await their grace period.",
                   status.pending_reclaim_bytes);
  writer.add_gauge("pool_unrecovered_segments", "Segments of fenced nodes that await recovery.",
                   status.unrecovered_segment_count);
  writer.add_gauge("pool_pinned_bytes", "Bytes of the segments that containers may have mapped.",
                   status.pinned_bytes);
  writer.add_gauge("pool_quarantined_bytes", "Bytes that fenced hosts may still write to or map.",
                   totals.quarantined_bytes);
  writer.add_gauge("pool_quarantined_nodes", "Fenced nodes whose hosts may still write.",
                   totals.quarantined_node_count);
  writer.add_counter("pool_epochs_total", "The pool's epoch.", status.epoch);
}

void write_device_status(const device::DeviceSetStatus& status, MetricWriter& writer) {
  using device::DeviceStatus;
  for (const char* const state : {"serving", "failed", "draining"}) {
    writer.add_gauge(
        "pool_devices", "Devices of the pool, by state.",
        std::ranges::count(status.devices, std::string_view(state), &DeviceStatus::get_state_name),
        {{"state", state}});
  }
  writer.add_gauge("pool_lost_shards", "Shards without any copy.", status.lost_shards.size());
  if (status.devices.size() < device::kMinReplicatedDeviceCount) return;
  writer.add_gauge("pool_redundant", "1 if any one device may fail.", status.is_redundant);
  writer.add_gauge("pool_etcd_reachable", "1 if some device reaches etcd.",
                   std::ranges::any_of(status.devices, &DeviceStatus::reaches_etcd));
}

void write_index_usage(const IndexUsage& usage, std::uint64_t capacity, MetricWriter& writer) {
  writer.add_gauge("pool_index_capacity", "Values and pages that the index is sized for.",
                   capacity);
  constexpr std::string_view kHelp = "Entries of the index, estimated from a sample.";
  writer.add_gauge("pool_index_entries", kHelp, usage.value_count, {{"kind", "value"}});
  writer.add_gauge("pool_index_entries", kHelp, usage.page_count, {{"kind", "page"}});
}

void write_store_counters(const image::StoreCounters& counters, MetricWriter& writer) {
  writer.add_counter("image_pulls_total", "Image pulls that succeeded.", counters.pull_count);
  writer.add_counter("image_pull_failures_total", "Image pulls that failed.",
                     counters.failed_pull_count);
  writer.add_counter("image_outage_pulls_total", "Pulls that went on without their registry.",
                     counters.outage_pull_count);
  writer.add_gauge("image_pins", "Images that this node has pinned.", counters.pinned_image_count);
  writer.add_counter("image_layer_hits_total", "Layers found in the pool.",
                     counters.layer_hit_count);
  writer.add_counter("image_layer_loads_total", "Layers loaded from a registry.",
                     counters.layer_load_count);
  writer.add_counter("image_refetches_total", "Fetches of evicted or damaged pages.",
                     counters.refetch_count);
  writer.add_counter("image_buffered_misses_total",
                     "Reads over a network that an earlier one had loaded ahead.",
                     counters.misses.buffered_count);
  writer.add_counter("image_located_misses_total", "Reads over a network that took one round trip.",
                     counters.misses.located_count);
  writer.add_counter("image_looked_up_misses_total",
                     "Reads over a network whose pages had no valid location.",
                     counters.misses.unanswered_count);
  writer.add_counter("image_predicted_bytes_total", "Bytes that reads over a network loaded ahead.",
                     counters.misses.predicted_bytes);
  writer.add_counter("image_uncached_pages_total", "Loaded pages that the pool did not store.",
                     counters.uncached_page_count);
  writer.add_counter("image_damaged_tables_total", "Image tables that failed their checksum.",
                     counters.damaged_table_count);
  writer.add_histogram("image_pull_duration_seconds", "Durations of successful pulls.",
                       counters.pull_durations);
  writer.add_gauge("image_protected_bytes", "Bytes that this node's mounts protect from eviction.",
                   counters.protected_bytes);
  const image::FillCounters& fills = counters.fills;
  writer.add_gauge("image_fills",
                   "Images that have started from an index and are not verified yet.",
                   fills.running_count);
  writer.add_gauge("image_fill_missing_bytes",
                   "Bytes of those images that this node has not seen arrive.",
                   fills.missing_bytes);
  writer.add_counter("image_fill_misses_total", "Spans fetched for reads ahead of a fill.",
                     fills.miss_count);
  constexpr std::string_view kIndexHelp = "Start indexes, by what became of them.";
  for (const auto& [outcome, count] : {std::pair("confirmed", fills.confirmed_index_count),
                                       std::pair("rejected", fills.rejected_index_count),
                                       std::pair("ignored", fills.ignored_index_count)}) {
    writer.add_counter("image_start_indexes_total", kIndexHelp, count, {{"outcome", outcome}});
  }
  writer.add_counter("image_rebuilt_layers_total",
                     "Layers verified from pooled pages and a partial download.",
                     fills.rebuilt_layer_count);
}

void write_registry_counters(const registry::ClientCounters& counters, MetricWriter& writer) {
  writer.add_counter("registry_requests_total", "HTTP requests to registries.",
                     counters.request_count);
  writer.add_counter("registry_retries_total", "Repeated requests.", counters.retry_count);
  writer.add_counter("registry_blob_bytes_total", "Bytes of layers received from registries.",
                     counters.blob_bytes);
}

void write_dax_counters(const mount::DaxCounters& counters, MetricWriter& writer) {
  writer.add_counter("mount_dax_fallback_layers_total",
                     "Layers mounted without DAX despite images.fsdax_device.",
                     counters.fallback_count);
  writer.add_counter("mount_dax_verified_bytes_total",
                     "Bytes of layers that this node has verified for the rack.",
                     counters.verified_bytes);
  writer.add_counter("mount_dax_foreground_flushed_bytes_total",
                     "Bytes of the fsdax device flushed while a mount waited.",
                     counters.foreground_flushed_bytes);
  writer.add_counter("mount_dax_background_flushed_bytes_total",
                     "Bytes of the fsdax device flushed ahead of any mount.",
                     counters.background_flushed_bytes);
  writer.add_counter("mount_dax_targets_total", "Device-mapper targets created for layers.",
                     counters.target_count);
  writer.add_counter("mount_dax_round_trips_total",
                     "Round trips to the pool process made to verify and pin layers.",
                     counters.round_trip_count);
}

void write_mount_counters(const mount::MountCounters& counters, MetricWriter& writer) {
  writer.add_gauge("mount_trees", "Attached image trees.", counters.tree_count);
  writer.add_counter("mount_read_bytes_total", "Bytes read through FUSE.", counters.read_bytes);
  writer.add_counter("mount_read_batches_total",
                     "Batches of reads that shared their round trips over a network.",
                     counters.read_batch_count);
  writer.add_histogram("mount_first_read_duration_seconds",
                       "Durations of reads that missed this node's kernel cache.",
                       counters.read_durations);
  writer.add_counter("mount_deferred_reads_total", "Reads that waited for a registry or a rejoin.",
                     counters.deferred_read_count);
  writer.add_counter("mount_replayed_bytes_total", "Bytes that first starts read from a trace.",
                     counters.replayed_bytes);
  writer.add_counter("mount_prefetch_failures_total",
                     "Failures of the read-ahead process, each of which dropped its ranges.",
                     counters.prefetch_failure_count);
  writer.add_counter("mount_stored_traces_total", "Traces that this node has recorded or updated.",
                     counters.stored_trace_count);
  writer.add_counter("mount_read_failures_total", "Reads that failed with EIO.",
                     counters.failed_read_count);
}

}  // namespace

void write_core_metrics(Node& node, const PoolLocation& location, MetricWriter& writer) {
  // Health checks queue behind a scrape, which thus must not wait long for a silent pool.
  const bool is_degraded = !run_with_timeout(kProbeTimeout, [&node]() -> Status {
    RACKPOOL_ASSIGN(session, node.open_session(Duration()));
    return page_cache::check_no_shard_lost(session);
  });
  Result<Inspector> inspector = is_degraded
                                    ? open_inspector(location, std::chrono::milliseconds(250))
                                    : Inspector::open(location);
  const Result<PoolStatus> status = inspector.and_then(&Inspector::get_verified_status);
  write_node_counters(node.get_counters(), writer);
  NodeStatus node_status{.id = node.get_id(), .state = NodeState::absent};
  if (status) {
    const auto entry = std::ranges::find(status->nodes, node.get_id(), &NodeStatus::id);
    if (entry != status->nodes.end()) node_status = *entry;
  }
  write_node_status(node_status, status ? status->options.tick_interval : Duration(), writer);
  writer.add_gauge("node_degraded", "1 while this node serves images without the pool.",
                   is_degraded);
  writer.add_gauge("pool_reachable", "1 if this node could read the pool's status.", !!status);
  if (const auto devices = device::query_devices(location, std::chrono::milliseconds(250)))
    write_device_status(*devices, writer);
  if (!status) return;
  write_pool_status(*status, writer);
  if (const Result<IndexUsage> usage = inspector->estimate_index_usage()) {
    write_index_usage(*usage, status->options.index_capacity, writer);
  }
}

void write_image_metrics(const LazyImageServices& lazy_services, MetricWriter& writer) {
  const ImageServices* services = lazy_services.find_services();
  write_store_counters(services ? services->store->get_counters() : image::StoreCounters(), writer);
  write_registry_counters(services ? services->client.get_counters() : registry::ClientCounters(),
                          writer);
  static const mount::DaxCounters kNoDaxCounters;
  write_dax_counters(
      services && services->dax_layers ? services->dax_layers->get_counters() : kNoDaxCounters,
      writer);
  write_mount_counters(services ? services->mounts->get_counters() : mount::MountCounters(),
                       writer);
}

void write_snapshotter_metrics(const snapshotter::Counters& counters, MetricWriter& writer) {
  writer.add_counter("snapshotter_pool_layers_total", "Layers served to containerd from the pool.",
                     counters.pool_layer_count);
  for (std::size_t index = 0; index < snapshotter::kFallbackReasonNames.size(); ++index) {
    writer.add_counter("snapshotter_fallback_layers_total",
                       "Layers that containerd had to unpack itself.",
                       counters.fallback_layer_counts[index],
                       {{"reason", std::string(snapshotter::kFallbackReasonNames[index])}});
  }
  writer.add_counter("snapshotter_proxied_pulls_total", "Pulls through the CRI proxy.",
                     counters.proxied_pull_count);
  writer.add_counter("snapshotter_refused_pulls_total", "Pulls that the CRI proxy refused.",
                     counters.refused_pull_count);
  writer.add_counter("snapshotter_refused_mounts_total",
                     "Mounts for pods whose namespace is not authorised for the image.",
                     counters.refused_mount_count);
}

}  // namespace rackpool::daemon
