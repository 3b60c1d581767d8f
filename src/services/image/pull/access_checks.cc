#include "services/image/pull/access_checks.h"

namespace rackpool::image {

void AccessChecks::start_check(const registry::Repository& source,
                               const registry::Descriptor& blob) {
  auto result = workers_.submit_task([this, source, &blob] { return run_check(source, blob); });
  const std::lock_guard lock(mutex_);
  results_[{source, blob.digest}] = std::move(result);
}

bool AccessChecks::has_access(const registry::Repository& source,
                              const registry::Descriptor& blob) {
  std::unique_lock lock(mutex_);
  auto started = results_.extract({source, blob.digest});
  lock.unlock();
  return (started ? started.mapped().get() : run_check(source, blob)).has_value();
}

Status AccessChecks::run_check(const registry::Repository& source,
                               const registry::Descriptor& blob) {
  const auto request_blob = [&](const registry::Repository& repository) {
    return context_.client.check_blob_access(repository, record_.keychain, blob,
                                             stop_source_.get_token());
  };
  const Status status = request_blob(record_.reference.repository);
  // An outage of the download that follows must not hide the denial.
  if (has_error(status, ErrorCode::access_denied) ||
      (has_error(status, ErrorCode::not_found) && !blob.has_other_location())) {
    context_.record_denial(record_);
  }
  RACKPOOL_TRY(status);
  if (source == record_.reference.repository) return {};
  // The first request for a repository obtains the token that the others reuse. Its future becomes
  // ready when `promise` is destroyed.
  std::promise<void> promise;
  std::unique_lock lock(mutex_);
  const auto [first_request, is_first] = first_requests_.try_emplace(source, promise.get_future());
  lock.unlock();
  if (!is_first) first_request->second.wait();
  return request_blob(source);
}

}  // namespace rackpool::image
