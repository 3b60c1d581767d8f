#include "services/registry/url.h"

#include <arpa/inet.h>
#include <curl/curl.h>

#include <memory>

#include "services/registry/text.h"

namespace rackpool::registry {
namespace {

using UrlHandle = std::unique_ptr<CURLU, decltype(&curl_url_cleanup)>;

std::string take_curl_string(char* text) {
  const std::unique_ptr<char, decltype(&curl_free)> owner(text, curl_free);
  return text == nullptr ? "" : text;
}

std::string get_url_part(CURLU* url, CURLUPart part, unsigned flags = 0) {
  char* text = nullptr;
  curl_url_get(url, part, &text, flags);
  return take_curl_string(text);
}

}  // namespace

std::optional<Url> Url::parse(const std::string& text) {
  const UrlHandle url(curl_url(), curl_url_cleanup);
  if (curl_url_set(url.get(), CURLUPART_URL, text.c_str(), CURLU_DISALLOW_USER) != CURLUE_OK) {
    return std::nullopt;
  }
  const std::string scheme = get_url_part(url.get(), CURLUPART_SCHEME);
  if (scheme != "http" && scheme != "https") return std::nullopt;
  const std::string query = get_url_part(url.get(), CURLUPART_QUERY);
  return Url{.is_tls = scheme == "https",
             .host = to_lower(get_url_part(url.get(), CURLUPART_HOST)),
             .port = get_url_part(url.get(), CURLUPART_PORT, CURLU_NO_DEFAULT_PORT),
             .target = get_url_part(url.get(), CURLUPART_PATH) + (query.empty() ? "" : "?" + query),
             .written_port = get_url_part(url.get(), CURLUPART_PORT)};
}

std::string Url::get_authority() const { return port.empty() ? host : host + ":" + port; }

std::string Url::get_authority_with_port() const {
  return port.empty() ? host + (is_tls ? ":443" : ":80") : get_authority();
}

std::string Url::get_origin() const { return (is_tls ? "https://" : "http://") + get_authority(); }

bool Url::is_loopback() const {
  in_addr address{};
  // libcurl resolves "localhost" to a loopback address without asking DNS.
  return host == "localhost" || host == "[::1]" ||
         (::inet_pton(AF_INET, host.c_str(), &address) == 1 &&
          ntohl(address.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET);
}

std::string resolve_location(const char* base_url, const std::string& location) {
  const UrlHandle url(curl_url(), curl_url_cleanup);
  if (location.empty() || curl_url_set(url.get(), CURLUPART_URL, base_url, 0) != CURLUE_OK ||
      curl_url_set(url.get(), CURLUPART_URL, location.c_str(),
                   CURLU_ALLOW_SPACE | CURLU_URLENCODE) != CURLUE_OK) {
    return {};
  }
  return get_url_part(url.get(), CURLUPART_URL);
}

std::string encode_url_component(std::string_view text) {
  if (text.empty()) return {};
  return take_curl_string(curl_easy_escape(nullptr, text.data(), static_cast<int>(text.size())));
}

}  // namespace rackpool::registry
