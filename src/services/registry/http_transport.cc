#include "services/registry/http_transport.h"

#include <curl/curl.h>
#include <netdb.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "core/base/checked_optional.h"
#include "core/base/errors.h"
#include "services/registry/proxy_environment.h"
#include "services/registry/text.h"

namespace rackpool::registry {
namespace {

using HeaderList = std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)>;

constexpr const char* kHashedDirectory = "/etc/ssl/certs";
constexpr std::size_t kMaxIdleHandleCount = 32;
constexpr long kReceiveBufferBytes = 256 << 10;
constexpr std::size_t kMaxHeaderBytes = 256 << 10;
constexpr std::size_t kMaxErrorBodyBytes = 64 << 10;
// A response that delivers less than this within `stall_timeout` has stalled.
constexpr std::size_t kMinProgressBytes = 1024;

// The state of one request, shared with libcurl's callbacks.
struct Exchange {
  CURL* handle;
  const HttpRequest& request;
  BodyReader& reader;
  const std::stop_token& stop_token;
  const ClientOptions& options;
  bool uses_proxy;
  TimePoint progress_time = options.clock->get_time();
  Duration max_idle_duration{};
  std::size_t bytes_since_progress = 0;
  std::size_t header_bytes = 0;
  curl_off_t uploaded_bytes = 0;
  bool has_status_line = false;
  bool has_begun = false;
  bool is_ended_by_receiver = false;
  bool has_refused_address = false;
  // Of the latest `socket` call, or zero. libcurl reports its failure as a refused connection.
  int socket_error_number = 0;
  HttpResponse response;
};

std::vector<std::string> get_header_values(CURL* handle, const char* name) {
  std::vector<std::string> values;
  curl_header* header = nullptr;
  while (curl_easy_header(handle, name, values.size(), CURLH_HEADER, -1, &header) == CURLHE_OK) {
    values.emplace_back(header->value);
  }
  return values;
}

std::string get_header_value(CURL* handle, const char* name) {
  const auto values = get_header_values(handle, name);
  return values.empty() ? "" : values.front();
}

bool begin_response(Exchange& exchange) {
  exchange.has_begun = true;
  HttpResponse& response = exchange.response;
  curl_off_t content_length = -1;
  curl_off_t retry_after_s = 0;
  curl_easy_getinfo(exchange.handle, CURLINFO_RESPONSE_CODE, &response.status);
  curl_easy_getinfo(exchange.handle, CURLINFO_CONTENT_LENGTH_DOWNLOAD_T, &content_length);
  curl_easy_getinfo(exchange.handle, CURLINFO_RETRY_AFTER, &retry_after_s);
  if (content_length >= 0) response.content_length = content_length;
  response.retry_after = std::chrono::seconds(std::clamp<curl_off_t>(retry_after_s, 0, 3600));
  response.content_range = get_header_value(exchange.handle, "Content-Range");
  response.content_digest = get_header_value(exchange.handle, "Docker-Content-Digest");
  response.subject = get_header_value(exchange.handle, "OCI-Subject");
  response.challenges = get_header_values(exchange.handle, "WWW-Authenticate");
  // CURLINFO_REDIRECT_URL is set only after the whole body.
  char* request_url = nullptr;
  curl_easy_getinfo(exchange.handle, CURLINFO_EFFECTIVE_URL, &request_url);
  response.redirect_url =
      resolve_location(request_url, get_header_value(exchange.handle, "Location"));
  return !response.is_success() || exchange.reader.begin_body(response);
}

bool deliver_body(Exchange& exchange, std::string_view body) {
  if (!exchange.has_begun && !begin_response(exchange)) return false;
  if (exchange.response.is_success()) return exchange.reader.read_body(to_bytes(body));
  exchange.response.error_body += body;
  return exchange.response.error_body.size() <= kMaxErrorBodyBytes;
}

Duration get_stall_timeout(const Exchange& exchange) {
  return exchange.options.stall_timeout *
         (exchange.has_status_line ? 1 : exchange.request.header_timeout_factor);
}

Duration get_max_idle_duration(const Exchange& exchange) {
  return std::max<Duration>(exchange.max_idle_duration,
                            exchange.options.clock->get_time() - exchange.progress_time);
}

void record_progress(Exchange& exchange) {
  exchange.max_idle_duration = get_max_idle_duration(exchange);
  exchange.progress_time = exchange.options.clock->get_time();
}

std::size_t handle_body(char* data, std::size_t, std::size_t size, void* context) {
  auto& exchange = *static_cast<Exchange*>(context);
  exchange.max_idle_duration = get_max_idle_duration(exchange);
  exchange.is_ended_by_receiver = !deliver_body(exchange, {data, size});
  // Read after the delivery, so that time in a blocked reader is not taken for a stall.
  exchange.bytes_since_progress += size;
  if (exchange.bytes_since_progress >= kMinProgressBytes) {
    exchange.bytes_since_progress = 0;
    exchange.progress_time = exchange.options.clock->get_time();
  }
  return exchange.is_ended_by_receiver ? CURL_WRITEFUNC_ERROR : size;
}

// libcurl 7.88 stores headers without limit.
std::size_t handle_header(char*, std::size_t, std::size_t size, void* context) {
  auto& exchange = *static_cast<Exchange*>(context);
  exchange.header_bytes += size;
  // The code stays zero during a proxy's response to CONNECT.
  long status = 0;
  curl_easy_getinfo(exchange.handle, CURLINFO_RESPONSE_CODE, &status);
  if (status != 0 && !std::exchange(exchange.has_status_line, true)) record_progress(exchange);
  return exchange.header_bytes > kMaxHeaderBytes ? CURL_WRITEFUNC_ERROR : size;
}

// libcurl calls this at least once a second.
int handle_progress(void* context, curl_off_t, curl_off_t, curl_off_t, curl_off_t uploaded_bytes) {
  auto& exchange = *static_cast<Exchange*>(context);
  if (std::exchange(exchange.uploaded_bytes, uploaded_bytes) < uploaded_bytes)
    record_progress(exchange);
  return exchange.stop_token.stop_requested() ||
         exchange.options.clock->get_time() - exchange.progress_time > get_stall_timeout(exchange);
}

std::string get_written_authority(const Url& url) {
  return url.written_port.empty() ? url.host : url.host + ":" + url.written_port;
}

// Returns the scope of the request's server, for a connection to `address`. A proxy's address says
// nothing about the server.
AddressScope get_server_scope(const Exchange& exchange, const std::string& address) {
  return std::max(get_address_scope(exchange.request.url.host),
                  exchange.uses_proxy ? AddressScope::global : get_address_scope(address));
}

// Checks the address that libcurl is about to use, which a second DNS query might not return.
curl_socket_t open_socket(void* context, curlsocktype, curl_sockaddr* peer) {
  auto& exchange = *static_cast<Exchange*>(context);
  std::array<char, NI_MAXHOST> address{};
  if (::getnameinfo(&peer->addr, peer->addrlen, address.data(), address.size(), nullptr, 0,
                    NI_NUMERICHOST) != 0) {
    return CURL_SOCKET_BAD;
  }
  if (get_server_scope(exchange, address.data()) > exchange.request.max_scope) {
    exchange.has_refused_address = true;
    return CURL_SOCKET_BAD;
  }
  const int descriptor = ::socket(peer->family, peer->socktype | SOCK_CLOEXEC, peer->protocol);
  // A machine without IPv6 still connects to the host's other addresses.
  exchange.socket_error_number = descriptor < 0 && errno != EAFNOSUPPORT ? errno : 0;
  return descriptor;
}

AddressScope get_peer_scope(const Exchange& exchange) {
  char* address = nullptr;
  curl_easy_getinfo(exchange.handle, CURLINFO_PRIMARY_IP, &address);
  return get_server_scope(exchange, address != nullptr ? address : "");
}

HeaderList build_header_list(const HttpRequest& request) {
  curl_slist* list = curl_slist_append(nullptr, "Accept-Encoding: identity");
  // libcurl would omit a default port.
  if (request.url.port != request.url.written_port)
    list = curl_slist_append(list, ("Host: " + get_written_authority(request.url)).c_str());
  for (const std::string& header : request.headers) list = curl_slist_append(list, header.c_str());
  if (!request.authorization.empty()) {
    list = curl_slist_append(list, ("Authorization: " + request.authorization).c_str());
  }
  return {list, curl_slist_free_all};
}

void set_blob_option(CURL* handle, CURLoption option, const std::string& text) {
  if (text.empty()) return;
  curl_blob blob{const_cast<char*>(text.data()), text.size(), CURL_BLOB_COPY};
  curl_easy_setopt(handle, option, &blob);
}

void set_tls_options(CURL* handle, const TlsSettings& tls) {
  curl_easy_setopt(handle, CURLOPT_SSLVERSION, long{CURL_SSLVERSION_TLSv1_2});
  const char* const directory = tls.uses_hashed_directory ? kHashedDirectory : nullptr;
  // The hashed directory is searched on demand. The equivalent bundle would be parsed in full for
  // each handle (journal/decisions/registry-client.md).
  curl_easy_setopt(handle, CURLOPT_CAINFO, static_cast<char*>(nullptr));
  curl_easy_setopt(handle, CURLOPT_CAPATH, directory);
  curl_easy_setopt(handle, CURLOPT_PROXY_CAINFO, static_cast<char*>(nullptr));
  curl_easy_setopt(handle, CURLOPT_PROXY_CAPATH, directory);
  set_blob_option(handle, CURLOPT_PROXY_CAINFO_BLOB, tls.ca_pem);
  set_blob_option(handle, CURLOPT_CAINFO_BLOB, tls.ca_pem);
  set_blob_option(handle, CURLOPT_SSLCERT_BLOB, tls.client_certificate_pem);
  set_blob_option(handle, CURLOPT_SSLKEY_BLOB, tls.client_key_pem);
}

// Empty strings keep libcurl from reading the environment, which it interprets differently.
void set_proxy_options(CURL* handle, const std::string& proxy) {
  curl_easy_setopt(handle, CURLOPT_PROXY, proxy.c_str());
  curl_easy_setopt(handle, CURLOPT_NOPROXY, "");
  // For a URL without a port, libcurl would use 1080.
  if (proxy.starts_with("http://")) curl_easy_setopt(handle, CURLOPT_PROXYPORT, 80L);
}

void set_request_options(CURL* handle, const HttpRequest& request, Duration connect_timeout) {
  if (request.connect_timeout > Duration{}) connect_timeout = get_checked(request.connect_timeout);
  const std::string url = concatenate(request.url.is_tls ? "https://" : "http://",
                                      get_written_authority(request.url), request.url.target);
  curl_easy_setopt(handle, CURLOPT_URL, url.c_str());
  // One connection for each transfer: HTTP/2 would add framing cost and multiplex nothing.
  curl_easy_setopt(handle, CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
  curl_easy_setopt(handle, CURLOPT_BUFFERSIZE, kReceiveBufferBytes);
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_TCP_KEEPALIVE, 1L);
  curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT_MS,
                   long{std::chrono::ceil<std::chrono::milliseconds>(connect_timeout).count()});
  // A User-Agent in `request.headers` replaces this one.
  curl_easy_setopt(handle, CURLOPT_USERAGENT, "rackpool");
  if (!request.form.empty()) curl_easy_setopt(handle, CURLOPT_POSTFIELDS, request.form.c_str());
  if (!request.method.empty()) {
    curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.method.c_str());
    curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE_LARGE,
                     static_cast<curl_off_t>(request.body.size()));
    // With a null pointer, libcurl would read the body from standard input.
    curl_easy_setopt(handle, CURLOPT_POSTFIELDS,
                     request.body.empty() ? "" : static_cast<const void*>(request.body.data()));
  }
  if (request.body_mode == BodyMode::decoded) curl_easy_setopt(handle, CURLOPT_ACCEPT_ENCODING, "");
  if (request.body_mode == BodyMode::omitted) curl_easy_setopt(handle, CURLOPT_NOBODY, 1L);
}

void set_callbacks(Exchange& exchange) {
  curl_easy_setopt(exchange.handle, CURLOPT_WRITEFUNCTION, handle_body);
  curl_easy_setopt(exchange.handle, CURLOPT_WRITEDATA, &exchange);
  curl_easy_setopt(exchange.handle, CURLOPT_HEADERFUNCTION, handle_header);
  curl_easy_setopt(exchange.handle, CURLOPT_HEADERDATA, &exchange);
  curl_easy_setopt(exchange.handle, CURLOPT_XFERINFOFUNCTION, handle_progress);
  curl_easy_setopt(exchange.handle, CURLOPT_XFERINFODATA, &exchange);
  curl_easy_setopt(exchange.handle, CURLOPT_NOPROGRESS, 0L);
  curl_easy_setopt(exchange.handle, CURLOPT_OPENSOCKETFUNCTION, open_socket);
  curl_easy_setopt(exchange.handle, CURLOPT_OPENSOCKETDATA, &exchange);
}

// Whether the server has refused the client's certificate, or its lack of one. libcurl has no code
// for a received TLS alert, but quotes OpenSSL's description of it.
bool is_certificate_alert(CURLcode code, const std::string& message) {
  constexpr std::array kAlerts{"alert bad certificate", "alert unsupported certificate",
                               "alert certificate ",    "alert unknown ca",
                               "alert access denied",   "alert handshake failure"};
  return (code == CURLE_RECV_ERROR || code == CURLE_SSL_CONNECT_ERROR) &&
         std::ranges::any_of(
             kAlerts, [&](const char* alert) { return message.find(alert) != std::string::npos; });
}

// A handle keeps its connection, its TLS sessions and the authorities that it has loaded. So it is
// reused only while the hashed directory is unchanged.
std::string make_handle_key(const HttpRequest& request, const TlsSettings& tls) {
  std::string key = concatenate(request.url.get_origin(), " ", static_cast<int>(request.max_scope));
  if (!tls.uses_hashed_directory) return key;
  std::error_code error;
  return concatenate(
      key, " ",
      std::filesystem::last_write_time(kHashedDirectory, error).time_since_epoch().count());
}

HttpOutcome build_outcome(Exchange& exchange, CURLcode code, const std::string& message) {
  if (code == CURLE_OK && !exchange.has_begun) begin_response(exchange);
  const auto fail = [&](TransportFailure failure, std::string cause) {
    return HttpOutcome{std::move(exchange.response), failure, std::move(cause)};
  };
  if (code == CURLE_OK || exchange.is_ended_by_receiver) return {std::move(exchange.response)};
  if (exchange.stop_token.stop_requested()) return fail(TransportFailure::cancelled, "cancelled");
  if (exchange.has_refused_address && code == CURLE_COULDNT_CONNECT) {
    return fail(
        TransportFailure::internal_address,
        concatenate("a registry or an image refers to this internal address; add "
                    "[registry.hosts.\"",
                    exchange.request.url.get_authority(), "\"] to the settings to permit it"));
  }
  if (exchange.socket_error_number != 0 && code == CURLE_COULDNT_CONNECT) {
    return fail(
        TransportFailure::unreachable,
        concatenate("cannot create a socket: ", ::strerrordesc_np(exchange.socket_error_number)));
  }
  // A proxy that does not open a tunnel has made no connection to the server.
  long tunnel_status = 0;
  curl_easy_getinfo(exchange.handle, CURLINFO_HTTP_CONNECTCODE, &tunnel_status);
  if (tunnel_status >= 300) return fail(TransportFailure::unreachable, message);
  if (is_certificate_alert(code, message)) return fail(TransportFailure::certificate, message);
  switch (code) {
    case CURLE_ABORTED_BY_CALLBACK:
      return fail(TransportFailure::stalled,
                  concatenate("the response stalled for ",
                              get_stall_timeout(exchange) / std::chrono::milliseconds(1), " ms"));
    case CURLE_WRITE_ERROR:
      return fail(TransportFailure::interrupted, "the response headers exceed 256 KiB");
    case CURLE_COULDNT_RESOLVE_PROXY:
    case CURLE_COULDNT_RESOLVE_HOST:
    case CURLE_COULDNT_CONNECT:
    case CURLE_OPERATION_TIMEDOUT:
      // `message` may quote a malformed proxy URL, or a part of its password as the proxy's host.
      return fail(TransportFailure::unreachable,
                  concatenate(curl_easy_strerror(code),
                              exchange.uses_proxy ? "; check the node's proxy variables" : ""));
    case CURLE_PEER_FAILED_VERIFICATION:
    case CURLE_SSL_CACERT_BADFILE:
    case CURLE_SSL_CERTPROBLEM:
      return fail(TransportFailure::certificate, message);
    default:
      return fail(TransportFailure::interrupted, message);
  }
}

}  // namespace

bool has_header_name(std::string_view header, std::string_view lowercase_name) {
  return to_lower(header.substr(0, header.find(':'))) == lowercase_name;
}

HttpOutcome HttpTransport::perform_request(const HttpRequest& request, const TlsSettings& tls,
                                           BodyReader& reader, const std::stop_token& stop_token) {
  std::string key = make_handle_key(request, tls);
  Handle handle = acquire_handle(key);
  const std::string proxy = find_proxy(request.url);
  Exchange exchange{handle.get(), request, reader, stop_token, options_, !proxy.empty()};
  const HeaderList headers = build_header_list(request);
  std::array<char, CURL_ERROR_SIZE> message{};
  curl_easy_setopt(handle.get(), CURLOPT_HTTPHEADER, headers.get());
  curl_easy_setopt(handle.get(), CURLOPT_ERRORBUFFER, message.data());
  set_request_options(handle.get(), request, options_.connect_timeout);
  set_proxy_options(handle.get(), proxy);
  set_tls_options(handle.get(), tls);
  set_callbacks(exchange);

  const CURLcode code = curl_easy_perform(handle.get());
  long new_connection_count = 0;
  curl_easy_getinfo(handle.get(), CURLINFO_NUM_CONNECTS, &new_connection_count);
  connection_count_ += new_connection_count;
  ++request_count_;
  HttpOutcome outcome =
      build_outcome(exchange, code, message[0] != 0 ? message.data() : curl_easy_strerror(code));
  outcome.peer_scope = get_peer_scope(exchange);
  outcome.uses_proxy = exchange.uses_proxy;
  outcome.is_header_timeout =
      outcome.failure == TransportFailure::stalled && !exchange.has_status_line;
  outcome.may_be_certificate_refusal = request.url.is_tls && !tls.client_certificate_pem.empty() &&
                                       new_connection_count > 0 && !exchange.has_status_line &&
                                       (code == CURLE_SEND_ERROR || code == CURLE_RECV_ERROR);
  outcome.max_idle_duration = get_max_idle_duration(exchange);
  curl_easy_reset(handle.get());
  if (code == CURLE_OK) release_handle(std::move(key), std::move(handle));
  // A firewall or a load balancer that has dropped this connection has dropped the idle ones too.
  if (outcome.failure == TransportFailure::stalled ||
      outcome.failure == TransportFailure::interrupted) {
    close_idle_handles(request.url.get_origin());
  }
  // Object storage returns any Content-Encoding that an upload had, such as "aws-chunked".
  if (code == CURLE_BAD_CONTENT_ENCODING && request.body_mode == BodyMode::decoded) {
    HttpRequest raw_request = request;
    raw_request.body_mode = BodyMode::raw;
    return perform_request(raw_request, tls, reader, stop_token);
  }
  return outcome;
}

HttpTransport::Handle HttpTransport::acquire_handle(const std::string& key) {
  // Deferred to the first request, so that an idle node does not initialise OpenSSL.
  static const CURLcode initialization_code = curl_global_init(CURL_GLOBAL_DEFAULT);
  RACKPOOL_ASSERT(initialization_code == CURLE_OK);
  {
    const std::lock_guard lock(mutex_);
    const auto idle =
        std::ranges::find(idle_handles_.rbegin(), idle_handles_.rend(), key, &IdleHandle::key);
    if (idle != idle_handles_.rend()) {
      Handle handle = std::move(idle->handle);
      idle_handles_.erase(std::next(idle).base());
      return handle;
    }
  }
  Handle handle(curl_easy_init(), curl_easy_cleanup);
  RACKPOOL_ASSERT(handle != nullptr);
  return handle;
}

void HttpTransport::release_handle(std::string key, Handle handle) {
  // Declared first, so that its connection closes after the mutex is released.
  Handle evicted(nullptr, curl_easy_cleanup);
  const std::lock_guard lock(mutex_);
  idle_handles_.push_back({std::move(key), std::move(handle)});
  if (idle_handles_.size() > kMaxIdleHandleCount) {
    evicted = std::move(idle_handles_.front().handle);
    idle_handles_.pop_front();
  }
}

void HttpTransport::close_idle_handles(const std::string& origin) {
  const std::lock_guard lock(mutex_);
  std::erase_if(idle_handles_,
                [&](const IdleHandle& idle) { return idle.key.starts_with(origin + " "); });
}

}  // namespace rackpool::registry
