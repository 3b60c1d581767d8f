// A client of the OCI distribution protocol.
//
// Error codes: `not_found` (no such image or blob), `access_denied` (the registry refused the
// credentials), `corrupt` (bytes do not match their digest or size, or a document is malformed),
// `invalid_argument` (a limit is exceeded, or a format is unsupported) and `io_error` (the registry
// is unreachable or failing, after bounded retries).
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <stop_token>

#include "rackpool/result.h"
#include "rackpool/types.h"
#include "services/registry/client_options.h"
#include "services/registry/endpoint_fallback.h"
#include "services/registry/keychain.h"
#include "services/registry/manifest.h"
#include "services/registry/reference.h"
#include "services/registry/referrers.h"

namespace rackpool::registry {

// Receives consecutive parts of a blob on the calling thread, each byte once, retries included. It
// may block. An error ends the transfer, and is returned unchanged. An empty part reports progress
// through other bytes: later ones, or those before the range if the registry ignores ranges.
using BlobSink = std::function<Status(Bytes)>;

struct ByteRange {
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
};

// What the failed attempts of a `resolve_image` say about the registry.
struct RegistryAnswers {
  // Whether every endpoint was unreachable or answered 5xx, apart from mirrors that lack the image.
  [[nodiscard]] bool is_outage() const { return has_outage && !has_other_failure; }

  // Set by a caller that can do without an answer. Each endpoint then gets one attempt.
  bool has_fallback = false;
  bool has_outage = false;
  // Such as status 429, a refusal or a wrong certificate.
  bool has_other_failure = false;
  bool has_retryable_failure = false;
  // The answers of the registry itself, which a mirror's outage hides in the call's result.
  bool is_denied = false;
  bool is_missing = false;
  // Whether a mirror has answered 401 or 403.
  bool is_denied_by_mirror = false;
  // Hashes of the addresses of the mirrors that have answered 404, and of the endpoint that has
  // served the first document.
  std::set<std::uint64_t> missing_mirror_hashes;
  std::uint64_t supplier_hash = 0;
};

// Keeps the manifests and configurations that one repository has served. A document with `is_root`
// is one that a reference names. It is used after a mere HEAD request, which may prove a weaker
// permission than GET, so the cache must return it only to the tenant that has stored it.
struct DocumentCache {
  // The client verifies the result, so any other text means that the document is absent.
  std::function<std::string(const ContentDigest&, bool is_root)> find_document;
  std::function<void(const ContentDigest&, bool is_root, std::string_view text)> store_document;
  // Optional.
  RegistryAnswers* answers = nullptr;
  // Whether the client sends no request for a document, not even for the root.
  bool is_offline = false;
};

// The servers that answer for one registry: its mirrors and the registry itself.
struct EndpointSet {
  // Follows a repository's name in the key of what these servers supplied. Empty without mirrors.
  std::string name_suffix;
  // Each server has its own contents and permissions, so one that serves a manifest then proves no
  // access to a blob that another has supplied.
  bool has_several = false;
  std::size_t count = 1;
  // The mirrors have the lowest indexes.
  std::size_t mirror_count = 0;
};

// Totals since the client was constructed.
struct ClientCounters {
  // Response body bytes of blob requests, discarded ones included.
  std::uint64_t blob_bytes = 0;
  // Response body bytes of manifests and configurations.
  std::uint64_t metadata_bytes = 0;
  std::uint64_t request_count = 0;
  std::uint64_t retry_count = 0;
  std::uint64_t connection_count = 0;
};

// Thread-safe. Keeps connections and tokens for reuse; a token is
// reused only with the credentials that obtained it. Each call blocks, and ends with `io_error`
// within about a second of a request on `stop_token`. The process must ignore SIGPIPE.
class Client {
 public:
  explicit Client(ClientOptions options = {});
  ~Client();
  Client& operator=(Client&&) noexcept;

  // Asks the registry for the manifest on every call, with a new token, which proves current
  // access to it. With `cache`, a repeated call sends HEAD, which pull quotas do not count, and
  // only the documents that the cache lacks are downloaded. `tenant` is that of ParseLimiter.
  [[nodiscard]] Result<ResolvedImage> resolve_image(const Reference& reference,
                                                    const Keychain& keychain,
                                                    const std::stop_token& stop_token = {},
                                                    const DocumentCache* cache = nullptr,
                                                    const std::string& tenant = {});

  // As resolve_image for a reference with a digest, from the texts of ResolvedImage::documents
  // alone. It proves no access.
  [[nodiscard]] Result<ResolvedImage> resolve_documents(const Reference& reference,
                                                        std::span<const std::string> texts,
                                                        const std::string& tenant);

  // Returns the referrers of `subject` that have `artifact_type`: the first page of the referrers
  // API and the list under the fallback tag, which it requests concurrently. Each endpoint gets one
  // attempt. It fails if one list cannot be read and the other has no such referrer.
  [[nodiscard]] Result<std::vector<Referrer>> list_referrers(
      const Repository& repository, const Keychain& keychain, const Digest& subject,
      std::string_view artifact_type, const std::stop_token& stop_token = {});

  // Delivers exactly `blob.size` bytes or fails. The caller verifies the digest, so that it can
  // hash on another thread. Without `retries_mirrors`, a mirror's transient failure is an
  // `io_error` after one attempt, for a caller that retries or has other credentials to try.
  // `selection` is that of `run_with_endpoint_fallback`. A large blob uses several connections.
  [[nodiscard]] Status stream_blob(const Repository& repository, const Keychain& keychain,
                                   const Descriptor& blob, const BlobSink& sink,
                                   const std::stop_token& stop_token = {},
                                   bool retries_mirrors = true,
                                   EndpointSelection* selection = nullptr);

  // Delivers exactly the bytes of `range`, which lies inside the blob, or fails. Also correct with
  // a registry that ignores ranges.
  [[nodiscard]] Status stream_blob_range(const Repository& repository, const Keychain& keychain,
                                         const Descriptor& blob, ByteRange range,
                                         const BlobSink& sink,
                                         const std::stop_token& stop_token = {},
                                         bool retries_mirrors = true,
                                         EndpointSelection* selection = nullptr);

  // Succeeds only if the registry serves `blob` from `repository` to these credentials now. Costs
  // one request for one byte. The result is never cached, and `urls` and `data` are not used.
  // A refusal is returned even if a mirror has an outage.
  [[nodiscard]] Status check_blob_access(const Repository& repository, const Keychain& keychain,
                                         const Descriptor& blob,
                                         const std::stop_token& stop_token = {});

  // Makes one attempt to fetch the first byte of `blob` from one endpoint. `endpoint_index` is
  // below EndpointSet::count.
  [[nodiscard]] Status probe_endpoint(const Repository& repository, const Keychain& keychain,
                                      const Descriptor& blob, std::size_t endpoint_index,
                                      const std::stop_token& stop_token);

  [[nodiscard]] EndpointSet describe_endpoints(const std::string& registry) const;

  // Returns the part of `keychain` that requests for the images of `registry` can use: the entries
  // of the registry, of its mirrors, and of the hosts that it has redirected to.
  [[nodiscard]] Keychain select_credentials(const std::string& registry,
                                            const Keychain& keychain) const;
  // Whether `registry` has redirected to another host that required credentials of `keychain`.
  // Bytes that were fetched with it may then be unavailable to others who can read the same
  // repository.
  [[nodiscard]] bool has_used_redirect_credentials(const std::string& registry,
                                                   const Keychain& keychain) const;

  [[nodiscard]] const ClientOptions& get_options() const;
  [[nodiscard]] ClientCounters get_counters() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace rackpool::registry
