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
  // Fails if none of the registries of the latest pulls answered its previous request. It does not
  // block, and sends each of them the request for the next call.
  [[nodiscard]] Status check_registries();

 private:
  struct Probe {
    std::future<Status> request;
    TimePoint start_time;
    Status status;
  };

  void advance_probe(Probe& probe, const registry::Repository& repository);

  Context& context_;
  std::mutex mutex_;
  std::optional<registry::Repository> failed_repository_;
  // By registry.
  std::map<std::string, Probe> probes_;
};

}  // namespace rackpool::image
