// Asks a registry ahead, and concurrently, whether a tenant may read the layers that the pool has
// from other repositories or mirrors. A pull would otherwise pay round trips for each such layer.
#pragma once

#include <map>

#include "services/image/catalog/context.h"
#include "services/support/channel.h"

namespace rackpool::image {

// Lives for one pull, so its answers are as fresh as that pull's manifest. Thread-safe.
class AccessChecks {
 public:
  // `context` and `record` must outlive it.
  AccessChecks(Context& context, const ImageRecord& record, const std::stop_token& stop_token)
      : context_(context), record_(record), stop_source_(stop_token, {}) {}
  ~AccessChecks() { stop_source_.request_stop(); }

  // Begins the check that `has_access` makes for these arguments. `blob` must outlive this object.
  void start_check(const registry::Repository& source, const registry::Descriptor& blob);
  // Whether the registry serves `blob` to the record's credentials from `source`, and also from
  // the record's own repository, to which refetches go.
  [[nodiscard]] bool has_access(const registry::Repository& source,
                                const registry::Descriptor& blob);

 private:
  static constexpr unsigned kMaxConcurrentCheckCount = 64;

  [[nodiscard]] Status run_check(const registry::Repository& source,
                                 const registry::Descriptor& blob);

  Context& context_;
  const ImageRecord& record_;
  CombinedStopSource stop_source_;
  std::mutex mutex_;
  // These two are guarded by `mutex_`. `has_access` takes a result.
  std::map<std::pair<registry::Repository, registry::ContentDigest>, std::future<Status>> results_;
  std::map<registry::Repository, std::shared_future<void>> first_requests_;
  WorkerPool workers_{kMaxConcurrentCheckCount};
};

}  // namespace rackpool::image
