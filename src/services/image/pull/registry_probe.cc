#include "services/image/pull/registry_probe.h"

#include "core/base/parallel.h"

namespace rackpool::image {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxRegistryCount = 8;
// Exceeds the connect timeout, so that a silent mirror does not hide the registry behind it.
constexpr Duration kResponseTimeout = 12s;

}  // namespace

void RegistryProbe::record_failed_pull(const registry::Repository& repository) {
  const std::lock_guard lock(mutex_);
  failed_repository_ = repository;
}

Status RegistryProbe::check_registries() {
  std::map<std::string, registry::Repository> repositories;
  for (auto records = context_.catalog.list_records();
       !records.empty() && repositories.size() < kMaxRegistryCount; records.pop_back()) {
    const registry::Repository& repository = records.back()->reference.repository;
    repositories.try_emplace(repository.registry, repository);
  }
  const std::lock_guard lock(mutex_);
  if (failed_repository_) repositories.emplace(failed_repository_->registry, *failed_repository_);
  bool has_answer = repositories.empty();
  for (const auto& [name, repository] : repositories) {
    advance_probe(probes_[name], repository);
    has_answer |= !has_error(probes_[name].status, ErrorCode::io_error);
  }
  if (has_answer) return {};
  return make_error(ErrorCode::unavailable, "no registry of this node's images answers");
}

void RegistryProbe::advance_probe(Probe& probe, const registry::Repository& repository) {
  const TimePoint now = std::chrono::steady_clock::now();
  if (probe.request.valid() && probe.request.wait_for(0s) != std::future_status::ready) {
    if (now - probe.start_time > kResponseTimeout) probe.status = make_error(ErrorCode::io_error);
    return;
  }
  if (probe.request.valid()) probe.status = catch_exceptions([&] { return probe.request.get(); });
  probe.start_time = now;
  // At the thread limit, the next call sends the request.
  std::ignore = catch_exceptions([&] {
    probe.request = std::async(std::launch::async, [this, repository] {
      return context_.client.probe_registry(repository, context_.stop_source.get_token());
    });
  });
}

}  // namespace rackpool::image
