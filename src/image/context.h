// What all parts of a store share.
#pragma once

#include <atomic>
#include <semaphore>
#include <shared_mutex>
#include <stop_token>

#include "image/catalog.h"
#include "image/load_limiter.h"
#include "image/pool_access.h"
#include "image/store.h"
#include "image/table_store.h"

namespace rackpool::image {

inline constexpr std::ptrdiff_t kMaxConcurrentMergeCount = 4;

// Every member is immutable or thread-safe.
struct Context {
  Context(Node& node, registry::Client& registry_client, StoreOptions store_options)
      : options(std::move(store_options)),
        client(registry_client),
        pool(node, options.retry_timeout, stop_source.get_token()),
        tables(pool, options.directory / "tables"),
        catalog(options.directory / "records") {}

  const StoreOptions options;
  registry::Client& client;
  std::stop_source stop_source;
  PoolAccess pool;
  TableStore tables;
  Catalog catalog;
  LoadLimiter load_limiter;
  // A merge holds its tree in memory. It waits for no registry, so tenants share the permits.
  std::counting_semaphore<> merge_permits{kMaxConcurrentMergeCount};
  // Held shared by each thread that writes a table or opens a chain, and exclusively to delete
  // unused files.
  std::shared_mutex deletion_mutex;

  std::atomic<std::uint64_t> layer_hit_count{0};
  std::atomic<std::uint64_t> layer_load_count{0};
  std::atomic<std::uint64_t> refetch_count{0};
  std::atomic<std::uint64_t> uncached_page_count{0};
};

// Has a stop request once either of two tokens has one.
class CombinedStopSource {
 public:
  CombinedStopSource(const std::stop_token& first, const std::stop_token& second)
      : first_callback_(first, Forwarder{source_}), second_callback_(second, Forwarder{source_}) {}

  [[nodiscard]] std::stop_token get_token() const { return source_.get_token(); }
  void request_stop() { source_.request_stop(); }

 private:
  struct Forwarder {
    std::stop_source source;
    void operator()() const { source.request_stop(); }
  };
  std::stop_source source_;
  std::stop_callback<Forwarder> first_callback_;
  std::stop_callback<Forwarder> second_callback_;
};

}  // namespace rackpool::image
