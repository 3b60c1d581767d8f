#include "services/device/etcd_client.h"

#include <curl/curl.h>

#include <array>
#include <nlohmann/json.hpp>

#include "core/base/errors.h"
#include "services/registry/base64.h"

namespace rackpool::device {
namespace {

using nlohmann::json;
using registry::encode_base64;

constexpr std::size_t kMaxResponseBytes = std::size_t{4} << 20;

// A member forwards a proposal to its leader once, and does not notice if that leader has failed.
// So the first four attempts are short. Later ones allow for a starved machine, up to 4 s.
long compute_timeout_ms(unsigned failure_count) {
  return 250L << (std::clamp(failure_count, 3U, 7U) - 3);
}

std::size_t append_response(char* data, std::size_t /*unit*/, std::size_t size, void* argument) {
  auto& response = *static_cast<std::string*>(argument);
  if (response.size() + size > kMaxResponseBytes) return 0;
  response.append(data, size);
  return size;
}

json parse_header(const json& response) { return response.at("header"); }

// The gateway omits each field that has its type's default value.
std::string parse_range(const json& response) {
  std::ignore = response.at("header");
  if (!response.contains("kvs")) return {};
  const auto value = registry::decode_base64(response.at("kvs").at(0).value("value", ""));
  if (!value) throw std::invalid_argument("the value is not base64");
  return *value;
}

std::vector<EtcdMember> parse_members(const json& response) {
  std::vector<EtcdMember> members;
  for (const json& member : response.at("members"))
    members.push_back(
        {member.at("ID"), member.at("peerURLs").at(0), member.value("isLearner", false)});
  return members;
}

}  // namespace

struct EtcdClient::Handle {
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> curl{curl_easy_init(), curl_easy_cleanup};
  std::array<char, CURL_ERROR_SIZE> error_text{};
};

EtcdClient::EtcdClient(EtcdCredentials credentials)
    : credentials_(std::move(credentials)), handle_(std::make_unique<Handle>()) {
  CURL* const curl = handle_->curl.get();
  if (curl == nullptr) throw std::bad_alloc();
  curl_easy_setopt(curl, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(curl, CURLOPT_PROXY, "");
  curl_easy_setopt(curl, CURLOPT_PROTOCOLS_STR, "http,https");
  // A timeout then closes the connection, instead of leaving later requests behind lost packets.
  curl_easy_setopt(curl, CURLOPT_HTTP_VERSION, CURL_HTTP_VERSION_1_1);
  // A replaced machine can have another IP address. The default is 60 s.
  curl_easy_setopt(curl, CURLOPT_DNS_CACHE_TIMEOUT, 1L);
  curl_easy_setopt(curl, CURLOPT_ERRORBUFFER, handle_->error_text.data());
  curl_easy_setopt(curl, CURLOPT_WRITEFUNCTION, append_response);
  if (!credentials_.authority_file.empty()) {
    curl_easy_setopt(curl, CURLOPT_CAINFO, credentials_.authority_file.c_str());
    curl_easy_setopt(curl, CURLOPT_CAPATH, nullptr);
  }
  if (!credentials_.identity_file.empty())
    curl_easy_setopt(curl, CURLOPT_SSLCERT, credentials_.identity_file.c_str());
}

EtcdClient::~EtcdClient() = default;

Result<std::string> EtcdClient::post_text(const std::string& url, const std::string& body) {
  CURL* const curl = handle_->curl.get();
  std::string response;
  curl_easy_setopt(curl, CURLOPT_URL, url.c_str());
  curl_easy_setopt(curl, CURLOPT_POSTFIELDS, body.c_str());
  curl_easy_setopt(curl, CURLOPT_WRITEDATA, &response);
  curl_easy_setopt(curl, CURLOPT_TIMEOUT_MS, compute_timeout_ms(failure_count_));
  if (const CURLcode code = curl_easy_perform(curl); code != CURLE_OK) {
    const char* const text = handle_->error_text.data();
    return make_error(ErrorCode::unavailable, *text != 0 ? text : curl_easy_strerror(code));
  }
  long status_code = 0;
  curl_easy_getinfo(curl, CURLINFO_RESPONSE_CODE, &status_code);
  if (status_code == 200) return response;
  return make_error(
      ErrorCode::unavailable,
      concatenate("HTTP status ", status_code, ": ",
                  response.substr(0, std::min(response.find('\n'), std::size_t{200}))));
}

template <typename Parser>
auto EtcdClient::call_method(std::string_view path, const json& request, Parser parse_response)
    -> Result<decltype(parse_response(request))> {
  if (endpoints_.empty()) return make_error(ErrorCode::unavailable, "no etcd member is running");
  const std::string& endpoint = endpoints_[endpoint_index_ % endpoints_.size()];
  const Result<std::string> text = post_text(concatenate(endpoint, "/v3/", path), request.dump());
  std::string problem = text ? "" : text.error().message;
  if (text) {
    try {
      auto result = parse_response(json::parse(*text));
      failure_count_ = 0;
      return result;
    } catch (const std::exception& error) {
      problem = concatenate("malformed response: ", error.what());
    }
  }
  ++failure_count_;
  ++endpoint_index_;
  return make_error(ErrorCode::unavailable, concatenate("etcd at ", endpoint, ": ", problem));
}

Result<std::string> EtcdClient::load_value(const std::string& key) {
  return call_method("kv/range", {{"key", encode_base64(key)}}, parse_range);
}

Result<std::string> EtcdClient::load_latest_value(const std::string& prefix) {
  std::string range_end = prefix;
  ++range_end.back();
  return call_method("kv/range",
                     {{"key", encode_base64(prefix)},
                      {"range_end", encode_base64(range_end)},
                      {"sort_target", "MOD"},
                      {"sort_order", "DESCEND"},
                      {"limit", 1}},
                     parse_range);
}

Result<std::string> EtcdClient::compare_and_swap(const std::string& key,
                                                 const std::string& expected_value,
                                                 const std::string& new_value) {
  // A comparison of values fails for a missing key.
  return put_if(key,
                expected_value.empty()
                    ? json{{"target", "CREATE"}, {"result", "EQUAL"}, {"create_revision", 0}}
                    : json{{"target", "VALUE"},
                           {"result", "EQUAL"},
                           {"value", encode_base64(expected_value)}},
                new_value);
}

// No revision is negative. etcd checks its quota and commits the transaction to its log before it
// evaluates the comparison.
Result<std::string> EtcdClient::load_writable_value(const std::string& key) {
  return put_if(key, {{"target", "CREATE"}, {"result", "LESS"}, {"create_revision", 0}}, "probe");
}

Result<std::string> EtcdClient::put_if(const std::string& key, json comparison,
                                       const std::string& new_value) {
  const std::string encoded_key = encode_base64(key);
  comparison["key"] = encoded_key;
  const json put{{"request_put", {{"key", encoded_key}, {"value", encode_base64(new_value)}}}};
  const json range{{"request_range", {{"key", encoded_key}}}};
  return call_method("kv/txn",
                     {{"compare", json::array({comparison})},
                      {"success", json::array({put})},
                      {"failure", json::array({range})}},
                     [&](const json& response) {
                       if (response.value("succeeded", false)) return new_value;
                       return parse_range(response.at("responses").at(0).at("response_range"));
                     });
}

Status EtcdClient::check_endpoint() {
  RACKPOOL_TRY(call_method("maintenance/status", json::object(), parse_header));
  return {};
}

Result<std::vector<EtcdMember>> EtcdClient::list_members() {
  return call_method("cluster/member/list", json::object(), parse_members);
}

Result<std::vector<EtcdMember>> EtcdClient::add_learner(const std::string& peer_url) {
  return call_method("cluster/member/add",
                     {{"peerURLs", json::array({peer_url})}, {"isLearner", true}}, parse_members);
}

Status EtcdClient::promote_learner(const std::string& id) {
  RACKPOOL_TRY(call_method("cluster/member/promote", {{"ID", id}}, parse_header));
  return {};
}

Status EtcdClient::remove_member(const std::string& id) {
  RACKPOOL_TRY(call_method("cluster/member/remove", {{"ID", id}}, parse_header));
  return {};
}

}  // namespace rackpool::device
