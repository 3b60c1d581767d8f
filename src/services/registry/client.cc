#include "services/registry/client.h"

#include "core/base/errors.h"
#include "core/base/hash.h"
#include "core/base/parallel.h"
#include "core/base/runtime.h"
#include "services/registry/endpoint_client.h"
#include "services/registry/parallel_download.h"
#include "services/registry/parse_limiter.h"
#include "services/registry/raw_file.h"
#include "services/registry/stalled_endpoints.h"
#include "services/registry/text_limiter.h"

namespace rackpool::registry {
namespace {

using Scope = Failure::Scope;
using EndpointFailures = std::vector<std::pair<const Endpoint*, Failure>>;

// Bounds a transfer whose every attempt delivers a few bytes and then fails.
constexpr unsigned kMaxTotalAttemptCount = 1000;
// The longest waits for response headers, in units of `stall_timeout`. A pull-through cache sends
// none until it has the whole blob. The reads that wait for a refetch have a timeout of their own,
// so a request that the network has dropped must end sooner there.
constexpr unsigned kMaxPullHeaderTimeoutFactor = 16;
constexpr unsigned kMaxRefetchHeaderTimeoutFactor = 4;

// The random part keeps the nodes of a rack from retrying together.
Duration get_retry_delay(Duration first_delay, unsigned failure_count, Duration retry_after) {
  const Duration delay = first_delay * (1U << std::min(failure_count - 1, 16U));
  const Duration random_delay = delay + get_system_runtime().get_random_duration(delay / 2);
  return std::min(std::max(random_delay, retry_after), kMaxRetryDelay);
}

Error add_context(const std::string& context, const Error& error) {
  return {error.code, context + ": " + error.describe()};
}

bool is_outage(const Failure& failure) {
  return failure.scope == Scope::attempt && failure.error.code == ErrorCode::io_error;
}

// Whether `failure` outranks the registry's answer, because the endpoint may have the resource.
bool is_inconclusive(const Failure& failure) {
  return failure.scope == Scope::attempt ||
         (failure.error.code == ErrorCode::io_error && failure.is_setup_error);
}

bool is_refusal(const Error& error) {
  return error.code == ErrorCode::access_denied || error.code == ErrorCode::not_found;
}

// Whether `failure` may be an error page with status 200, of an endpoint that has the blob.
bool may_be_error_page(const Failure& failure, const RepositoryRequest& request) {
  return request.resource.starts_with("blobs/") && !request.is_probe &&
         failure.scope == Scope::endpoint && failure.error.code == ErrorCode::corrupt;
}

// Some registries answer 404 for a repository that the credentials may not read.
bool is_registry_denial(const Endpoint& endpoint, const Failure& failure) {
  return !endpoint.is_mirror && !endpoint.descriptor_url &&
         (failure.error.code == ErrorCode::access_denied ||
          (failure.error.code == ErrorCode::not_found && failure.status >= 400));
}

std::uint64_t hash_endpoint(const Endpoint& endpoint) {
  return hash_text(endpoint.credentials_host, 0);
}

void record_answer(const Endpoint& endpoint, const Failure& failure,
                   const RepositoryRequest& request) {
  if (EndpointSelection* const selection = request.selection) {
    selection->is_denied_by_mirror |=
        endpoint.is_mirror && failure.error.code == ErrorCode::access_denied;
    selection->has_outage |= failure.is_server_down && !endpoint.is_mirror;
    selection->is_denied |= is_registry_denial(endpoint, failure) ||
                            (selection->is_denied_by_mirror && selection->has_outage);
  }
  if (!request.answers) return;
  RegistryAnswers& answers = *request.answers;
  const bool is_missing = failure.error.code == ErrorCode::not_found;
  const bool is_registry = !endpoint.is_mirror && !endpoint.descriptor_url;
  answers.has_outage |= failure.is_server_down;
  answers.has_other_failure |= !failure.is_server_down && (is_registry || !is_missing);
  answers.has_retryable_failure |= failure.scope == Scope::attempt || failure.is_port_80_retryable;
  answers.is_denied |= is_registry && failure.error.code == ErrorCode::access_denied;
  answers.is_missing |= is_registry && is_missing;
  if (!endpoint.is_mirror) return;
  answers.is_denied_by_mirror |= failure.error.code == ErrorCode::access_denied;
  if (is_missing) answers.missing_mirror_hashes.insert(hash_endpoint(endpoint));
}

// Adds `document` to `image.documents`, or empties those for good.
void keep_document(ResolvedImage& image, const Document& document, bool is_root) {
  std::size_t size = document.text.size();
  for (const Document& other : image.documents) size += other.text.size();
  if (size > kMaxKeptDocumentBytes) {
    image.documents.clear();
  } else if (is_root || !image.documents.empty()) {
    image.documents.push_back(document);
  }
}

std::optional<Descriptor> get_root_descriptor(const Reference& reference) {
  return reference.digest ? std::optional(Descriptor{*reference.digest}) : std::nullopt;
}

const BlobSink kDiscardingSink = [](Bytes) { return Status{}; };

}  // namespace

struct Client::State {
  explicit State(ClientOptions client_options) : options(std::move(client_options)) {}

  unsigned get_max_attempt_count(const RepositoryRequest& request) const {
    return request.answers && request.answers->has_fallback ? 1 : options.max_attempt_count;
  }

  bool is_stall(Duration idle_duration) const {
    return idle_duration >= std::min(options.connect_timeout, options.stall_timeout) / 4;
  }

  // Whether an attempt that began at `start_time` and has just failed without progress was a long
  // wait.
  bool has_stalled(TimePoint start_time) const {
    return is_stall(options.clock->get_time() - start_time);
  }

  // With `prefers_head`, GET follows only if the cache lacks the document or HEAD is refused.
  // Without `has_retries` it also follows a prompt outage, because the next endpoint may resolve a
  // tag to another image.
  Attempt<void> attempt_methods(const Endpoint& endpoint, RepositoryRequest request,
                                bool prefers_head, bool has_retries) {
    if (request.download.select_head_method(prefers_head)) {
      const TimePoint start_time = options.clock->get_time();
      Attempt<void> result = endpoint_client.attempt_request(endpoint, request);
      if (result) return result;
      const long status = result.error().status;
      if (is_outage(result.error())) {
        if (has_retries || has_stalled(start_time) || result.error().retry_after > Duration{})
          return result;
      } else if (status == 0 || status == 401) {
        // Repeating a wrong password could only lock the account.
        return result;
      }
      if (status == 200) request.needs_new_token = false;
      if (status == 429) record_answer(endpoint, result.error(), request);
      request.download.select_head_method(false);
      // Some registries refuse only HEAD, so an answer to GET replaces the denial. An outage does
      // not.
      if (is_registry_denial(endpoint, result.error())) {
        Attempt<void> get_result = endpoint_client.attempt_request(endpoint, request);
        return !get_result && get_result.error().error.code == ErrorCode::io_error ? result
                                                                                   : get_result;
      }
    }
    return endpoint_client.attempt_request(endpoint, request);
  }

  // With `has_alternative`, a stall ends the retries even if its attempt has delivered bytes.
  Attempt<void> fetch_with_retries(const Endpoint& endpoint, const RepositoryRequest& request,
                                   unsigned max_attempt_count, bool has_alternative) {
    Attempt<void> result = repeat_attempts(endpoint, request, max_attempt_count, has_alternative);
    if (result || !result.error().is_port_80_retryable || max_attempt_count <= 1) return result;
    return retry_port_80(endpoint, request, result.error(), max_attempt_count - 1, has_alternative);
  }

  // Returns `denial`, which is that of port 443, if the outage of port 80 outlasts the attempts.
  Attempt<void> retry_port_80(Endpoint endpoint, const RepositoryRequest& request,
                              const Failure& denial, unsigned max_attempt_count,
                              bool has_alternative) {
    endpoint.is_scheme_unknown = endpoint.url.is_tls = false;
    options.clock->sleep_for(get_retry_delay(options.retry_delay, 1, denial.retry_after),
                             request.stop_token);
    ++retry_count;
    Attempt<void> result = repeat_attempts(endpoint, request, max_attempt_count, has_alternative);
    if (result) endpoint_client.cache_scheme(endpoint);
    if (!result && is_outage(result.error()) && !result.error().is_deferred)
      return tl::unexpected(denial);
    return result;
  }

  Attempt<void> repeat_attempts(const Endpoint& endpoint, RepositoryRequest request,
                                unsigned max_attempt_count, bool has_alternative) {
    for (unsigned attempt_count = 1, failure_count = 0;; ++attempt_count) {
      const std::uint64_t delivered_bytes = request.download.get_delivered_bytes();
      const TimePoint start_time = options.clock->get_time();
      // The methods alternate, because a server may fail only for one of them.
      request.download.begin_attempt(endpoint);
      Attempt<void> result =
          attempt_methods(endpoint, request, attempt_count % 2 == 1, max_attempt_count > 1);
      if (!result && request.download.simplify_request(result.error().status))
        result = endpoint_client.attempt_request(endpoint, request);
      if (!result) record_answer(endpoint, result.error(), request);
      if (result && request.answers && request.answers->supplier_hash == 0)
        request.answers->supplier_hash = hash_endpoint(endpoint);
      const bool has_progressed = request.download.get_delivered_bytes() > delivered_bytes;
      const bool is_stalled =
          !result &&
          (has_progressed ? is_stall(result.error().max_idle_duration) : has_stalled(start_time));
      stalled_endpoints.record_attempt(endpoint, is_stalled && is_outage(result.error()));
      // The sink's failure leaves the delivered bytes unchanged.
      if (request.selection && (has_progressed || (!result && result.error().scope == Scope::call)))
        request.selection->supplier_indexes.insert(endpoint.index);
      if (result || result.error().scope != Scope::attempt) return result;
      if (has_alternative && has_progressed && is_stalled) {
        result.error().is_deferred = true;
        return result;
      }
      if (result.error().is_header_timeout && !has_alternative) {
        request.header_timeout_factor = std::min(
            2 * request.header_timeout_factor,
            request.retries_mirrors ? kMaxPullHeaderTimeoutFactor : kMaxRefetchHeaderTimeoutFactor);
      }
      failure_count = has_progressed ? 0 : failure_count + 1;
      if (failure_count >= max_attempt_count || attempt_count == kMaxTotalAttemptCount) {
        result.error().error.message += concatenate(" (after ", attempt_count, " attempts)");
        return result;
      }
      const Duration delay = has_progressed ? Duration{}
                                            : get_retry_delay(options.retry_delay, failure_count,
                                                              result.error().retry_after);
      options.clock->sleep_for(delay, request.stop_token);
      if (request.stop_token.stop_requested()) {
        return make_failure(ErrorCode::io_error, "the request was cancelled", Scope::call);
      }
      ++retry_count;
    }
  }

  // Reports the errors of the registry and of `request.urls`, with the first code other than
  // `not_found`, or else the last mirror's error. An inconclusive `io_error` of any endpoint takes
  // precedence, and an error page turns a refusal into one. `context` precedes all but the sink's
  // errors.
  Status fetch_from_endpoints(const RepositoryRequest& request, const std::string& context) {
    RACKPOOL_ASSIGN(endpoints, list_endpoints(options, request.repository.registry, request.urls));
    if (request.selection) {
      request.selection->endpoint_count = endpoints.size();
      std::erase_if(endpoints, [&](const Endpoint& endpoint) {
        return request.selection->excluded_indexes.contains(endpoint.index);
      });
    }
    if (request.resource.starts_with("manifests/") &&
        request.resource.find(':') == std::string::npos) {
      std::erase_if(endpoints,
                    [](const Endpoint& endpoint) { return !endpoint.entry.can_resolve; });
      if (endpoints.empty()) {
        return make_error(ErrorCode::invalid_argument,
                          context + ": hosts.toml has no server with the capability resolve");
      }
    }
    // A blob is the same at every endpoint, whereas the first one decides what a tag names.
    if (request.resource.starts_with("blobs/")) {
      for (const Endpoint& endpoint : stalled_endpoints.list_alternatives(endpoints)) {
        const auto result =
            fetch_with_retries(endpoint, request, 1, endpoint.index != endpoints.back().index);
        if (result) return {};
        if (result.error().scope == Scope::call) return tl::unexpected(result.error().error);
      }
    }
    Error last_error{};
    std::optional<Error> error_page;
    EndpointFailures failures;
    const auto is_deferred = [](const auto& entry) { return entry.second.is_deferred; };
    for (const Endpoint& endpoint : endpoints) {
      // The next endpoint is a faster retry than a delay at a mirror, and so is a deferred one.
      const bool is_last = &endpoint == &endpoints.back();
      const bool is_primary = !endpoint.is_mirror || is_last;
      const bool has_retries = is_primary && std::ranges::none_of(failures, is_deferred);
      auto result = fetch_with_retries(endpoint, request,
                                       has_retries ? get_max_attempt_count(request) : 1, !is_last);
      if (result) return {};
      if (result.error().scope == Scope::call) return tl::unexpected(result.error().error);
      const Error& error = result.error().error;
      if (may_be_error_page(result.error(), request)) error_page = error;
      if (endpoint.descriptor_url) {
        if (last_error.code == ErrorCode::not_found ||
            (error.code == ErrorCode::io_error && is_inconclusive(result.error())))
          last_error.code = error.code;
        last_error.message += "; " + error.describe();
      } else {
        last_error = add_context(context, error);
      }
      const bool is_pending =
          (result.error().is_port_80_retryable && request.retries_mirrors) ||
          (is_primary ? result.error().scope == Scope::attempt : is_inconclusive(result.error()));
      if (result.error().is_deferred || (!has_retries && is_pending && !request.is_probe))
        failures.emplace_back(&endpoint, result.error());
    }
    if (error_page && is_refusal(last_error))
      last_error = {ErrorCode::io_error, last_error.describe() + "; " + error_page->describe()};
    std::ranges::stable_partition(failures, is_deferred);
    return retry_endpoints(request, std::move(failures), std::move(last_error));
  }

  // Gives the endpoints of `failures` their remaining attempts. Those that stall after progress
  // take turns. Adds the final failures to `last_error`.
  Status retry_endpoints(const RepositoryRequest& request, EndpointFailures failures,
                         Error last_error) {
    for (std::size_t index = 0; index < failures.size(); ++index) {
      auto [endpoint, failure] = failures[index];
      const unsigned max_attempt_count =
          request.retries_mirrors || !endpoint->is_mirror ? get_max_attempt_count(request) : 1;
      const unsigned attempt_count =
          std::max(max_attempt_count, 1U) - (failure.is_deferred ? 0 : 1);
      if ((failure.scope == Scope::attempt || failure.is_port_80_retryable) && attempt_count > 0) {
        const bool has_alternative = index + 1 < failures.size() && index < kMaxTotalAttemptCount;
        auto result =
            failure.is_port_80_retryable
                ? retry_port_80(*endpoint, request, failure, attempt_count, has_alternative)
                : fetch_with_retries(*endpoint, request, attempt_count, has_alternative);
        if (result) return {};
        failure = std::move(result.error());
      }
      if (failure.scope == Scope::call) return tl::unexpected(failure.error);
      if (failure.is_deferred) {
        failures.emplace_back(endpoint, std::move(failure));
        continue;
      }
      if (failure.error.code == ErrorCode::io_error || !request.retries_mirrors)
        last_error.code = ErrorCode::io_error;
      last_error.message += "; " + failure.error.describe();
    }
    return tl::unexpected(std::move(last_error));
  }

  bool has_used_redirect_credentials(const std::string& registry, const Keychain& keychain) const {
    return std::ranges::any_of(keychain.get_entries(), [&](const auto& entry) {
      return entry.second.is_for_redirect ||
             endpoint_client.has_redirected(registry, entry.first, entry.second);
    });
  }

  // Without `descriptor`, `resource` names a tag.
  Result<Document> fetch_document(const Reference& reference, const Keychain& keychain,
                                  const std::string& resource,
                                  const std::optional<Descriptor>& descriptor,
                                  DocumentDownload::Options limits,
                                  const std::stop_token& stop_token, TextLimiter::Permit& permit,
                                  const DocumentCache* cache, bool is_root = false) {
    std::span<const std::string> urls;
    if (descriptor) {
      const ContentDigest& digest = descriptor->digest;
      std::string text = descriptor->data ? *descriptor->data
                         : cache && (!is_root || cache->is_offline)
                             ? cache->find_document(digest, is_root)
                             : "";
      if (compute_content_digest(to_bytes(text), digest) == digest)
        return Document{std::move(text), digest};
      if (cache && cache->is_offline)
        return make_error(ErrorCode::not_found, "no document has the digest " + digest.to_string());
      limits.expected_digest = digest;
      urls = descriptor->urls;
    }
    // This entry records that a response for `resource` has announced its digest. Without it, a
    // HEAD request would only precede the GET.
    const ContentDigest marker_key = compute_digest(to_bytes(resource));
    if (cache && is_root && !cache->find_document(marker_key, is_root).empty()) {
      limits.find_cached_text = [cache](const ContentDigest& digest) {
        return cache->find_document(digest, /*is_root=*/true);
      };
    }
    limits.wait_for_memory = [&](std::size_t size) {
      return size <= ParseLimiter::kMaxSmallDocumentBytes || permit.acquire(stop_token);
    };
    DocumentDownload download(std::move(limits));
    RepositoryRequest request{
        reference.repository,       keychain, resource, download, stop_token, urls,
        /*needs_new_token=*/is_root};
    if (cache) request.answers = cache->answers;
    Status status = fetch_from_endpoints(request, "image " + reference.to_string());
    metadata_bytes += download.get_received_bytes();
    RACKPOOL_TRY(status);
    Document document{download.take_text(), download.get_digest()};
    if (cache && urls.empty() &&
        !has_used_redirect_credentials(reference.repository.registry, keychain)) {
      cache->store_document(document.digest, is_root, document.text);
      if (is_root && download.is_digest_announced())
        cache->store_document(marker_key, is_root, resource);
    }
    return document;
  }

  Result<Manifest> parse_manifest_with_permit(std::string_view text, const std::string& tenant,
                                              const std::stop_token& stop_token) {
    return parse_limiter.run_parser(tenant, text.size(), stop_token,
                                    [&] { return parse_manifest(text, options.platform); });
  }

  // Without `descriptor`, fetches the tag of `reference`.
  Result<Document> fetch_manifest_document(const Reference& reference,
                                           const std::optional<Descriptor>& descriptor,
                                           const Keychain& keychain,
                                           const std::stop_token& stop_token,
                                           TextLimiter::Permit& permit, const DocumentCache* cache,
                                           bool is_root) {
    const std::string name = descriptor ? descriptor->digest.to_string() : reference.tag;
    DocumentDownload::Options limits{std::string(kManifestTypes), kMaxManifestBytes};
    // No digest distinguishes the manifest of a tag from an error page with status 200.
    if (!descriptor) {
      limits.check_text = [&](std::string_view text) -> Status {
        const auto manifest = parse_manifest_with_permit(text, permit.get_tenant(), stop_token);
        if (manifest || has_error(manifest, ErrorCode::not_found)) return {};
        return tl::unexpected(manifest.error());
      };
    }
    return fetch_document(reference, keychain, "manifests/" + name, descriptor, std::move(limits),
                          stop_token, permit, cache, is_root);
  }

  Status fetch_blob(const Repository& repository, const Keychain& keychain, const Descriptor& blob,
                    BlobDownload& download, const std::stop_token& stop_token,
                    bool is_probe = false, bool retries_mirrors = true,
                    EndpointSelection* selection = nullptr) {
    const std::string digest = blob.digest.to_string();
    return fetch_from_endpoints(
        {repository, keychain, "blobs/" + digest, download, stop_token, blob.urls,
         /*needs_new_token=*/false, is_probe, retries_mirrors, selection},
        "blob " + repository.to_string() + "@" + digest);
  }

  // Replaces kUnknownSize, with a request for one byte.
  Status resolve_size(const ResolvedImage& image, const Keychain& keychain, Descriptor& blob,
                      const std::stop_token& stop_token) {
    if (blob.size != kUnknownSize) return {};
    BlobDownload download(kUnknownSize, {0, 1}, kDiscardingSink, blob_bytes);
    RACKPOOL_TRY(fetch_blob(image.reference.repository, keychain, blob, download, stop_token));
    blob.size = download.get_blob_size();
    if (std::in_range<std::int64_t>(blob.size)) return {};
    return reject_image(image, {ErrorCode::corrupt,
                                "neither the manifest nor the registry states a valid size for " +
                                    blob.digest.to_string()});
  }

  // Follows indexes down to the platform's manifest, and stores its digest in `image`.
  Result<Manifest> fetch_manifest(ResolvedImage& image, const Keychain& keychain,
                                  const std::stop_token& stop_token, const DocumentCache* cache,
                                  TextLimiter::Permit& permit) {
    std::optional<Descriptor> descriptor = get_root_descriptor(image.reference);
    for (std::size_t depth = 0; depth <= kMaxIndexDepth; ++depth) {
      RACKPOOL_ASSIGN(document,
                      fetch_manifest_document(image.reference, descriptor, keychain, stop_token,
                                              permit, cache, /*is_root=*/depth == 0));
      auto manifest = parse_manifest_with_permit(document.text, permit.get_tenant(), stop_token);
      if (!manifest) return reject_image(image, manifest.error());
      keep_document(image, document, /*is_root=*/depth == 0);
      if (depth == 0) {
        image.resolved_digest = document.digest;
        image.is_checkpoint = manifest->is_checkpoint;
      }
      if (manifest->candidates.empty()) {
        image.manifest_digest = compute_digest(to_bytes(document.text));
        return manifest;
      }
      descriptor = manifest->candidates.front();
    }
    return reject_image(image,
                        {ErrorCode::invalid_argument,
                         concatenate("indexes nest deeper than ", kMaxIndexDepth, " levels")});
  }

  // A list that no endpoint has is empty.
  Result<std::vector<Referrer>> fetch_referrers(const Repository& repository,
                                                const Keychain& keychain,
                                                const std::string& resource,
                                                std::string_view artifact_type,
                                                const std::stop_token& stop_token) {
    RACKPOOL_ASSIGN(endpoints, list_endpoints(options, repository.registry));
    // Without a tenant, the repository is the unit of fairness.
    TextLimiter::Permit permit(text_limiter, repository.to_string());
    Result<std::vector<Referrer>> referrers;
    for (const Endpoint& endpoint : endpoints) {
      DocumentDownload download({.accepted_types = std::string(kImageIndexType),
                                 .max_bytes = kMaxManifestBytes,
                                 .wait_for_memory = [&](std::size_t size) {
                                   return size <= ParseLimiter::kMaxSmallDocumentBytes ||
                                          permit.acquire(stop_token);
                                 }});
      const auto result = endpoint_client.attempt_request(
          endpoint, {repository, keychain, resource, download, stop_token});
      metadata_bytes += download.get_received_bytes();
      if (result) {
        const std::string text = download.take_text();
        referrers = parse_limiter.run_parser(permit.get_tenant(), text.size(), stop_token,
                                             [&] { return parse_referrers(text, artifact_type); });
        if (referrers && !referrers->empty()) break;
      } else if (result.error().error.code != ErrorCode::not_found) {
        referrers = tl::unexpected(result.error().error);
      }
    }
    return referrers;
  }

  static tl::unexpected<Error> reject_image(const ResolvedImage& image, const Error& error) {
    return tl::unexpected(add_context("image " + image.reference.to_string(), error));
  }

  const ClientOptions options;
  HttpTransport transport{options};
  EndpointClient endpoint_client{options, transport};
  StalledEndpoints stalled_endpoints{*options.clock, 4 * options.stall_timeout};
  TextLimiter text_limiter;
  ParseLimiter parse_limiter;
  std::atomic<std::uint64_t> blob_bytes{0};
  std::atomic<std::uint64_t> metadata_bytes{0};
  std::atomic<std::uint64_t> retry_count{0};
  ParallelDownloader parallel_downloader{options, blob_bytes};
};

Client::Client(ClientOptions options) : state_(std::make_unique<State>(std::move(options))) {}

Client::~Client() = default;

Client& Client::operator=(Client&&) noexcept = default;

Result<ResolvedImage> Client::resolve_image(const Reference& reference, const Keychain& keychain,
                                            const std::stop_token& stop_token,
                                            const DocumentCache* cache, const std::string& tenant) {
  TextLimiter::Permit permit(state_->text_limiter, tenant);
  ResolvedImage image{.reference = reference};
  RACKPOOL_ASSIGN(manifest, state_->fetch_manifest(image, keychain, stop_token, cache, permit));
  image.config_digest = manifest.config.digest;
  RACKPOOL_ASSIGN(
      document,
      state_->fetch_document(reference, keychain, "blobs/" + image.config_digest.to_string(),
                             manifest.config, {"*/*", kMaxConfigBytes}, stop_token, permit, cache));
  auto config = state_->parse_limiter.run_parser(tenant, document.text.size(), stop_token, [&] {
    return parse_image_config(document.text, manifest.is_model);
  });
  if (!config) return State::reject_image(image, config.error());
  keep_document(image, document, /*is_root=*/false);
  // Some tools give layers a wrong media type. Docker accepts that, although containerd does not.
  if (config->diff_ids.size() == manifest.listed_blobs.size())
    manifest.layers = manifest.listed_blobs;
  if (config->diff_ids.size() != manifest.layers.size()) {
    return State::reject_image(
        image, {ErrorCode::corrupt, concatenate("the manifest has ", manifest.layers.size(),
                                                " layers, but the configuration has ",
                                                config->diff_ids.size(), " diff_ids")});
  }
  for (std::size_t index = 0; index < manifest.layers.size(); ++index) {
    RACKPOOL_TRY(state_->resolve_size(image, keychain, manifest.layers[index], stop_token));
    image.layers.push_back({std::move(manifest.layers[index]), config->diff_ids[index]});
  }
  image.is_model = manifest.is_model;
  for (const auto& [index, path] : manifest.raw_paths) {
    auto layer = wrap_raw_file(image.layers[index].blob, path);
    if (!layer) return State::reject_image(image, layer.error());
    image.layers[index] = std::move(*layer);
  }
  image.runtime_config = std::move(config->runtime_config);
  return image;
}

Result<ResolvedImage> Client::resolve_documents(const Reference& reference,
                                                std::span<const std::string> texts,
                                                const std::string& tenant) {
  RACKPOOL_ASSERT(reference.digest);
  const auto find_document = [&](const ContentDigest& digest, bool /*is_root*/) {
    const auto text = std::ranges::find(texts, digest, [&](const std::string& other) {
      return compute_content_digest(to_bytes(other), digest);
    });
    return text == texts.end() ? std::string() : *text;
  };
  const DocumentCache cache{.find_document = find_document, .is_offline = true};
  return resolve_image(reference, {}, {}, &cache, tenant);
}

Result<std::vector<Referrer>> Client::list_referrers(const Repository& repository,
                                                     const Keychain& keychain,
                                                     const Digest& subject,
                                                     std::string_view artifact_type,
                                                     const std::stop_token& stop_token) {
  const std::array resources{concatenate("referrers/", subject.to_string(),
                                         "?artifactType=", encode_url_component(artifact_type)),
                             "manifests/" + make_referrers_tag(subject)};
  std::array<std::vector<Referrer>, 2> lists;
  const Status status = run_in_parallel(lists.size(), lists.size(), [&](std::size_t index) {
    return state_
        ->fetch_referrers(repository, keychain, resources[index], artifact_type, stop_token)
        .map([&](std::vector<Referrer> list) { lists[index] = std::move(list); });
  });
  std::ranges::move(lists[1], std::back_inserter(lists[0]));
  if (lists[0].empty()) RACKPOOL_TRY(status);
  return std::move(lists[0]);
}

Status Client::stream_blob(const Repository& repository, const Keychain& keychain,
                           const Descriptor& blob, const BlobSink& sink,
                           const std::stop_token& stop_token, bool retries_mirrors,
                           EndpointSelection* selection) {
  if (blob.raw_file) {
    return stream_raw_file(blob, {0, blob.size}, sink, [&](ByteRange) {
      return stream_blob(repository, keychain, get_served_blob(blob), sink, stop_token,
                         retries_mirrors, selection);
    });
  }
  if (blob.data || !state_->parallel_downloader.is_large_blob(blob.size)) {
    return stream_blob_range(repository, keychain, blob, {0, blob.size}, sink, stop_token,
                             retries_mirrors, selection);
  }
  const auto fetch_with_retries = [&](BlobDownload& download) {
    return state_->fetch_blob(repository, keychain, blob, download, stop_token, /*is_probe=*/false,
                              retries_mirrors, selection);
  };
  std::atomic<bool> is_part_denied{false};
  const auto fetch_once = [&](const Endpoint& endpoint, BlobDownload& download,
                              const std::stop_token& part_stop_token) {
    EndpointSelection part_selection;
    RepositoryRequest request{repository, keychain, "blobs/" + blob.digest.to_string(), download,
                              part_stop_token};
    request.selection = &part_selection;
    Attempt<void> result = state_->endpoint_client.attempt_request(endpoint, request);
    if (part_selection.is_denied || (!result && is_registry_denial(endpoint, result.error())))
      is_part_denied = true;
    return result;
  };
  Status status = state_->parallel_downloader.stream_blob(
      {blob.size, fetch_with_retries, fetch_once, selection}, sink, stop_token);
  if (selection != nullptr) selection->is_denied |= is_part_denied;
  return status;
}

Status Client::stream_blob_range(const Repository& repository, const Keychain& keychain,
                                 const Descriptor& blob, ByteRange range, const BlobSink& sink,
                                 const std::stop_token& stop_token, bool retries_mirrors,
                                 EndpointSelection* selection) {
  if (range.offset > blob.size || range.length > blob.size - range.offset) {
    return make_error(
        ErrorCode::invalid_argument,
        concatenate("the range of ", range.length, " bytes at offset ", range.offset,
                    " exceeds the ", blob.size, " bytes of blob ", blob.digest.to_string()));
  }
  if (range.length == 0 && blob.size != 0) return {};
  if (blob.raw_file) {
    return stream_raw_file(blob, range, sink, [&](ByteRange part) {
      return stream_blob_range(repository, keychain, get_served_blob(blob), part, sink, stop_token,
                               retries_mirrors, selection);
    });
  }
  if (blob.data) return sink(to_bytes(*blob.data).subspan(range.offset, range.length));
  BlobDownload download(blob.size, range, sink, state_->blob_bytes);
  return state_->fetch_blob(repository, keychain, blob, download, stop_token, /*is_probe=*/false,
                            retries_mirrors, selection);
}

Status Client::check_blob_access(const Repository& repository, const Keychain& keychain,
                                 const Descriptor& blob, const std::stop_token& stop_token) {
  if (blob.raw_file)
    return check_blob_access(repository, keychain, get_served_blob(blob), stop_token);
  // GET rather than HEAD: some registries refuse HEAD, and it would prove a weaker permission.
  BlobDownload download(blob.size, {0, std::min<std::uint64_t>(blob.size, 1)}, kDiscardingSink,
                        state_->blob_bytes);
  download.require_stated_size();
  return state_->fetch_blob(repository, keychain, {blob.digest, blob.size}, download, stop_token,
                            /*is_probe=*/true);
}

Status Client::probe_endpoint(const Repository& repository, const Keychain& keychain,
                              const Descriptor& blob, std::size_t endpoint_index,
                              const std::stop_token& stop_token) {
  RACKPOOL_ASSIGN(endpoints, list_endpoints(state_->options, repository.registry));
  if (endpoint_index >= endpoints.size())
    return make_error(ErrorCode::io_error, "hosts.toml no longer has this server");
  BlobDownload download(kUnknownSize, {0, 1}, kDiscardingSink, state_->blob_bytes);
  const Attempt<void> result = state_->endpoint_client.attempt_request(
      endpoints[endpoint_index],
      {repository, keychain, "blobs/" + get_served_blob(blob).digest.to_string(), download,
       stop_token});
  return result ? Status{} : tl::unexpected(result.error().error);
}

EndpointSet Client::describe_endpoints(const std::string& registry) const {
  const auto endpoints =
      list_endpoints(state_->options, registry).value_or(std::vector<Endpoint>());
  if (endpoints.empty() || !endpoints.front().is_mirror) return {};
  EndpointSet set{.has_several = endpoints.size() > 1,
                  .count = endpoints.size(),
                  .mirror_count = endpoints.size() - (endpoints.back().is_mirror ? 0 : 1)};
  for (const Endpoint& endpoint : endpoints)
    set.name_suffix += " " + endpoint.url.get_authority() + endpoint.url.target;
  return set;
}

Keychain Client::select_credentials(const std::string& registry, const Keychain& keychain) const {
  Keychain selected;
  for (auto [host, credentials] : keychain.get_entries()) {
    credentials.is_for_redirect |=
        state_->endpoint_client.has_redirected(registry, host, credentials);
    if (credentials.is_for_redirect) selected.set_credentials(host, credentials);
  }
  selected.set_credentials(registry, keychain.get_credentials(registry));
  for (const Endpoint& endpoint :
       list_endpoints(state_->options, registry).value_or(std::vector<Endpoint>())) {
    selected.set_credentials(endpoint.credentials_host,
                             keychain.get_credentials(endpoint.credentials_host));
  }
  return selected;
}

bool Client::has_used_redirect_credentials(const std::string& registry,
                                           const Keychain& keychain) const {
  return state_->has_used_redirect_credentials(registry, keychain);
}

const ClientOptions& Client::get_options() const { return state_->options; }

ClientCounters Client::get_counters() const {
  return {.blob_bytes = state_->blob_bytes,
          .metadata_bytes = state_->metadata_bytes,
          .request_count = state_->transport.get_request_count(),
          .retry_count = state_->retry_count,
          .connection_count = state_->transport.get_connection_count()};
}

}  // namespace rackpool::registry
