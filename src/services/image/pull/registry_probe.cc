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
// Repeating a wrong password at each check could lock the account.
constexpr Duration kDenialCacheDuration = 1min;

// Returns no credentials, those of the pull and those of its authentication file, each once.
std::vector<registry::Keychain> list_keychains(const registry::Client& client,
                                               const ImageRecord& record) {
  std::vector keychains{registry::Keychain(), record.keychain};
  if (const auto current = registry::Keychain::load_auths(record.auth_file))
    keychains.push_back(client.select_credentials(record.reference.repository.registry, *current));
  keychains.erase(std::ranges::unique(keychains).begin(), keychains.end());
  return keychains;
}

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
    probe.request = std::async(std::launch::async, [this, &probe, target, endpoint_index] {
      return probe_endpoint(target, endpoint_index, probe.denials);
    });
  });
}

// A registry's refusal is an answer too, because a pod may bring other credentials for it.
Status RegistryProbe::probe_endpoint(const Target& target, std::size_t endpoint_index,
                                     DenialCache& denials) const {
  const TimePoint now = std::chrono::steady_clock::now();
  std::erase_if(denials, [&](const auto& entry) { return entry.second < now; });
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
      const registry::Repository& repository = record->reference.repository;
      for (const registry::Keychain& keychain : list_keychains(context_.client, *record)) {
        const std::string key = repository.to_string() + " " + keychain.serialize();
        if (denials.contains(key)) continue;
        status = request_blob(repository, keychain, blob);
        const bool is_denied = has_error(status, ErrorCode::access_denied);
        // Some servers answer 404 for a repository that the client may not read.
        if (!is_denied && !has_error(status, ErrorCode::not_found)) return status;
        if (is_denied && keychain != registry::Keychain())
          denials[key] = now + kDenialCacheDuration;
      }
      status = make_error(ErrorCode::not_found);
    }
  }
  if (!status) return status;
  // No blob has the default digest.
  status = request_blob(target.repository, {}, {});
  return has_error(status, ErrorCode::not_found) ? Status{} : status;
}

}  // namespace rackpool::image
