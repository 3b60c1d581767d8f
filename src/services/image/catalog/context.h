// What all parts of a store share.
#pragma once

#include <atomic>
#include <stop_token>

#include "services/image/catalog/catalog.h"
#include "services/image/catalog/load_limiter.h"
#include "services/image/catalog/tenant_activity.h"
#include "services/image/catalog/types.h"
#include "services/image/read_ahead/miss_reader.h"
#include "services/image/storage/pool_access.h"
#include "services/image/storage/table_store.h"

namespace rackpool::image {

// Every member is immutable or thread-safe.
struct Context {
  Context(Node& node, registry::Client& registry_client, StoreOptions store_options)
      : options(std::move(store_options)),
        client(registry_client),
        pool(node, stop_source.get_token(), options.replaces_slow_loader),
        tables(pool, options.directory / "tables", options.table_budget_bytes),
        catalog(options.directory, client, *options.clock) {}

  [[nodiscard]] std::uint64_t get_protected_quota_bytes() {
    return options.protected_quota_bytes != 0 ? options.protected_quota_bytes
                                              : pool.get_properties().tenant_quota_bytes;
  }

  // Returns `status`, which is that of a request for a blob of `record` with `selection`. If it has
  // failed after a denial, the tenant's grace for an outage of the repository ends.
  Status report_blob_status(const ImageRecord& record, const registry::EndpointSelection& selection,
                            Status status) const {
    if (!status && selection.is_denied) record_denial(record);
    return status;
  }

  // As above, for a blob of a start index. Its absence says nothing about the access to the image.
  Status report_index_blob_status(const ImageRecord& record, Status status) const {
    if (has_error(status, ErrorCode::access_denied)) record_denial(record);
    return status;
  }

  // Returns `sink`, which must outlive the result, with its bytes counted for the tenant of
  // `record`.
  [[nodiscard]] registry::BlobSink count_registry_bytes(const ImageRecord& record,
                                                        const auto& sink) {
    return [counters = activity.obtain_counters(record.tenant), &sink](Bytes bytes) {
      counters->registry_bytes += bytes.size();
      return sink(bytes);
    };
  }

  // OutageGrants sets it before any thread starts.
  std::function<void(const ImageRecord&)> record_denial = [](const ImageRecord&) {};
  const StoreOptions options;
  registry::Client& client;
  std::stop_source stop_source;
  PoolAccess pool;
  MissReader miss_reader{pool};
  TableStore tables;
  Catalog catalog;
  TenantActivity activity;
  LoadLimiter load_limiter{options.limits.max_load_memory_bytes,
                           options.limits.memory_headroom_bytes};
  MemoryBudget refetch_memory_budget{options.limits.max_refetch_memory_bytes,
                                     options.limits.memory_headroom_bytes};
  LoadLimiter merge_limiter{options.limits.max_merge_memory_bytes,
                            options.limits.memory_headroom_bytes};

  std::atomic<std::uint64_t> layer_hit_count{0};
  std::atomic<std::uint64_t> layer_load_count{0};
  std::atomic<std::uint64_t> refetch_count{0};
  std::atomic<std::uint64_t> outage_pull_count{0};
  // They increase when a pin is added or removed, and when a page of a pinned image is found
  // absent.
  std::atomic<std::uint64_t> pin_change_count{0};
  std::atomic<std::uint64_t> lost_pin_count{0};
  // The `pin_change_count` that the protection of pages reflects.
  std::atomic<std::uint64_t> applied_pin_change_count{0};
  std::atomic<std::uint64_t> uncached_page_count{0};
  // As in FillCounters.
  std::atomic<std::uint64_t> confirmed_index_count{0};
  std::atomic<std::uint64_t> rejected_index_count{0};
  std::atomic<std::uint64_t> ignored_index_count{0};
  std::atomic<std::uint64_t> index_miss_count{0};
  std::atomic<std::uint64_t> rebuilt_layer_count{0};
  // Of the spill files that exist now.
  std::atomic<std::uint64_t> spilled_bytes{0};
};

}  // namespace rackpool::image
