// Single HTTP exchanges over reused connections. Follows no redirect and retries no failure.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "services/registry/address_scope.h"
#include "services/registry/client_options.h"
#include "services/registry/url.h"

namespace rackpool::registry {

struct TlsSettings {
  // The trusted authorities, also for a proxy.
  std::string ca_pem;
  // Whether those that /etc/ssl/certs has under their hashed names are trusted too.
  bool uses_hashed_directory = true;
  // Contents, not paths: libcurl reuses a connection or a TLS session while these are equal.
  std::string client_certificate_pem;
  // If empty, `client_certificate_pem` has the key.
  std::string client_key_pem;
};

struct HttpResponse {
  // Zero if no response arrived.
  long status = 0;
  std::optional<std::uint64_t> content_length;
  std::string content_range;
  std::string content_digest;
  // OCI-Subject, with which a registry confirms that it lists a pushed referrer.
  std::string subject;
  std::vector<std::string> challenges;
  // Absolute.
  std::string redirect_url;
  Duration retry_after{};
  // The start of the body, if the status is not 2xx.
  std::string error_body;

  [[nodiscard]] bool is_success() const { return status >= 200 && status < 300; }
};

// Receives the body of a 2xx response. Either function returns false to end the exchange.
class BodyReader {
 public:
  virtual ~BodyReader() = default;
  // Called once for each 2xx response, before its body.
  virtual bool begin_body(const HttpResponse& response) = 0;
  virtual bool read_body(Bytes bytes) = 0;
};

enum class BodyMode {
  raw,
  decoded,  // The response's Content-Encoding is removed.
  omitted,  // The method is HEAD.
};

struct HttpRequest {
  Url url;
  // "Name: value" lines, apart from Authorization.
  std::vector<std::string> headers;
  // The value of the Authorization header, if not empty.
  std::string authorization;
  // If not empty, the request is a POST of this form.
  std::string form;
  // If not empty, the request has this method and `body`.
  std::string method;
  Bytes body;
  // No connection is made to a more internal address. A proxy resolves host names itself, so with
  // one this applies only to an address in `url`.
  AddressScope max_scope = AddressScope::local;
  BodyMode body_mode = BodyMode::raw;
  // The response's first byte may take this many times ClientOptions::stall_timeout.
  unsigned header_timeout_factor = 1;
  // Replaces that of ClientOptions, unless it is zero.
  std::optional<Duration> connect_timeout;
};

// Whether the line `header` has the name `lowercase_name`, in any case.
[[nodiscard]] bool has_header_name(std::string_view header, std::string_view lowercase_name);

enum class TransportFailure {
  none,
  unreachable,  // No connection was established.
  interrupted,  // The peer closed or reset the connection, or spoke another protocol.
  stalled,
  certificate,
  internal_address,  // The host's address exceeds HttpRequest::max_scope.
  cancelled,
};

struct HttpOutcome {
  HttpResponse response;
  TransportFailure failure = TransportFailure::none;
  std::string failure_message;
  // Of the server's address.
  AddressScope peer_scope = AddressScope::global;
  bool uses_proxy = false;
  // Whether the exchange has stalled before its status line.
  bool is_header_timeout = false;
  // In TLS 1.3, the reset that follows the refusal of a client certificate can overtake its alert.
  bool may_be_certificate_refusal = false;
  // The longest interval without progress, as `stall_timeout` defines it.
  Duration max_idle_duration{};
};

// Thread-safe.
class HttpTransport {
 public:
  explicit HttpTransport(const ClientOptions& options) : options_(options) {}

  [[nodiscard]] HttpOutcome perform_request(const HttpRequest& request, const TlsSettings& tls,
                                            BodyReader& reader, const std::stop_token& stop_token);

  [[nodiscard]] std::uint64_t get_request_count() const { return request_count_; }
  [[nodiscard]] std::uint64_t get_connection_count() const { return connection_count_; }

 private:
  // A libcurl easy handle, which keeps its connection open.
  using Handle = std::unique_ptr<void, void (*)(void*)>;
  struct IdleHandle {
    // The origin, and the `max_scope` with which the connection was made.
    std::string key;
    Handle handle;
  };

  Handle acquire_handle(const std::string& key);
  void release_handle(std::string key, Handle handle);
  void close_idle_handles(const std::string& origin);

  const ClientOptions& options_;
  std::mutex mutex_;
  // Least recently used first. Guarded by `mutex_`.
  std::deque<IdleHandle> idle_handles_;
  std::atomic<std::uint64_t> request_count_{0};
  std::atomic<std::uint64_t> connection_count_{0};
};

}  // namespace rackpool::registry
