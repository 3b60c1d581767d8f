#include "services/image/pull/registry_probe.h"

#include <algorithm>

#include "core/base/parallel.h"

namespace rackpool::image {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxRegistryCount = 8;
// Of one registry.
constexpr std::size_t kMaxRecordCount = 8;
constexpr Duration kResponseTimeout = 12s;

}  // namespace

void RegistryProbe::record_failed_pull(const registry::Repository& repository) {
  const std::lock_guard lock(mutex_);
  failed_repository_ = repository;
}

Status RegistryProbe::check_registries() {
  std::map<std::string, Target> targets;
  for (auto records = context_.catalog.list_records();
       !records.empty() && targets.size() < kMaxRegistryCount; records.pop_back()) {
    const registry::Repository& repository = records.back()->reference.repository;
    Target& target = targets.try_emplace(repository.registry, Target{repository}).first->second;
    if (target.records.size() < kMaxRecordCount) target.records.push_back(records.back());
  }
  const std::lock_guard lock(mutex_);
  if (failed_repository_)
    targets.emplace(failed_repository_->registry, Target{*failed_repository_});
  bool has_answer = targets.empty();
  for (const auto& [name, target] : targets) {
    const std::size_t endpoint_count = context_.client.describe_endpoints(name).count;
    bool has_outage = false;
    for (std::size_t index = 0; index < endpoint_count; ++index) {
      Probe& probe = probes_[{name, index}];
      advance_probe(probe, target, index);
      const bool is_outage = has_error(probe.status, ErrorCode::io_error);
      has_outage |= is_outage;
      has_answer |= !is_outage && !has_error(probe.status, ErrorCode::not_found);
    }
    has_answer |= !has_outage;
  }
  if (has_answer) return {};
  return make_error(ErrorCode::unavailable, "no registry of this node's images answers");
}

void RegistryProbe::advance_probe(Probe& probe, const Target& target, std::size_t endpoint_index) {
  const TimePoint now = std::chrono::steady_clock::now();
  if (probe.request.valid() && probe.request.wait_for(0s) != std::future_status::ready) {
    if (now - probe.start_time > kResponseTimeout) probe.status = make_error(ErrorCode::io_error);
    return;
  }
  if (probe.request.valid()) probe.status = catch_exceptions([&] { return probe.request.get(); });
  probe.start_time = now;
  // At the thread limit, the next call sends the request.
  std::ignore = catch_exceptions([&] {
    probe.request = std::async(std::launch::async, [this, target, endpoint_index] {
      return probe_endpoint(target, endpoint_index);
    });
  });
}

// A refusal is an answer too, so requests begin anonymously.
Status RegistryProbe::probe_endpoint(const Target& target, std::size_t endpoint_index) const {
  const auto request_blob = [&](const registry::Repository& repository,
                                const registry::Keychain& keychain,
                                const registry::Descriptor& blob) {
    return context_.client.probe_endpoint(repository, keychain, blob, endpoint_index,
                                          context_.stop_source.get_token());
  };
  Status status;
  if (endpoint_index <
      context_.client.describe_endpoints(target.repository.registry).mirror_count) {
    for (const RecordPointer& record : target.records) {
      if (record->layers.empty() || record->layers.back().blob.has_other_location()) continue;
      const registry::Descriptor& blob = record->layers.back().blob;
      status = request_blob(record->reference.repository, {}, blob);
      // Some servers answer 404 for a repository that the client may not read.
      if (has_error(status, ErrorCode::not_found) && record->keychain != registry::Keychain())
        status = request_blob(record->reference.repository, record->keychain, blob);
      if (!has_error(status, ErrorCode::not_found)) return status;
    }
  }
  if (!status) return status;
  // No blob has the default digest.
  status = request_blob(target.repository, {}, {});
  return has_error(status, ErrorCode::not_found) ? Status{} : status;
}

}  // namespace rackpool::image
