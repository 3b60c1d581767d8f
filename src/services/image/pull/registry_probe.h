// Finding out whether this node can reach any registry, without a pull.
#pragma once

#include <future>

#include "services/image/catalog/context.h"

namespace rackpool::image {

// Thread-safe. The destructor waits for its requests, which end with `context.stop_source`.
class RegistryProbe {
 public:
  explicit RegistryProbe(Context& context) : context_(context) {}

  // A node without images knows no other registry.
  void record_failed_pull(const registry::Repository& repository);
  // Fails if each registry of the latest pulls has an endpoint with an outage, and none that
  // replaces it. It does not block, and sends each endpoint the request for the next call.
  [[nodiscard]] Status check_registries();

 private:
  // Expiry times, by repository and rejected keychain.
  using DenialCache = std::map<std::string, TimePoint>;

  struct Probe {
    // Only the thread of `request` uses it.
    DenialCache denials;
    std::future<Status> request;
    TimePoint start_time;
    Status status;
  };

  // A repository of a registry, and the records of its latest pulls.
  struct Target {
    registry::Repository repository;
    std::vector<RecordPointer> records;
  };

  void advance_probe(Probe& probe, const Target& target, std::size_t endpoint_index);
  // Fails with `not_found` only for a mirror that lacks or denies the images of `target.records`.
  [[nodiscard]] Status probe_endpoint(const Target& target, std::size_t endpoint_index,
                                      DenialCache& denials) const;

  Context& context_;
  std::mutex mutex_;
  std::optional<registry::Repository> failed_repository_;
  // By registry and endpoint index.
  std::map<std::pair<std::string, std::size_t>, Probe> probes_;
};

}  // namespace rackpool::image
