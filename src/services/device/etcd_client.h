// A client of etcd's version 3 API, through the JSON gateway that etcd 3.4 and later serve.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "rackpool/result.h"
#include "rackpool/types.h"

namespace rackpool::device {

// PEM files for https endpoints. Without `authority_file`, the system's authorities apply.
struct EtcdCredentials {
  std::filesystem::path authority_file;
  // A certificate and its key. Optional.
  std::filesystem::path identity_file;
};

struct EtcdMember {
  // Decimal.
  std::string id;
  std::string peer_url;
  // A learner does not count towards the quorum.
  bool is_learner = false;
};

// Each call makes one attempt at one endpoint, and a failed change may still take effect. After a
// failure, the next call uses the next endpoint. For one thread at a time.
class EtcdClient {
 public:
  explicit EtcdClient(EtcdCredentials credentials);
  ~EtcdClient();

  // URLs such as https://10.0.0.1:2379, with or without a trailing slash.
  void set_endpoints(std::vector<std::string> endpoints) {
    endpoints_ = std::move(endpoints);
    for (std::string& url : endpoints_) url.erase(url.find_last_not_of('/') + 1);
  }

  // Both are linearizable, and return the key's value afterwards. An empty string stands for a
  // missing key.
  [[nodiscard]] Result<std::string> load_value(const std::string& key);
  [[nodiscard]] Result<std::string> compare_and_swap(const std::string& key,
                                                     const std::string& expected_value,
                                                     const std::string& new_value);

  // As `load_value`, for the last modified key that begins with `prefix`, which is ASCII and not
  // empty.
  [[nodiscard]] Result<std::string> load_latest_value(const std::string& prefix);
  // As `load_value`, but fails unless the cluster would also store a value at `key`. It creates no
  // revision.
  [[nodiscard]] Result<std::string> load_writable_value(const std::string& key);

  // Succeeds if the endpoint serves requests, also as a learner.
  [[nodiscard]] Status check_endpoint();
  // The list of one member, which may be outdated.
  [[nodiscard]] Result<std::vector<EtcdMember>> list_members();
  // Returns the resulting members. Fails if the cluster already has a learner.
  [[nodiscard]] Result<std::vector<EtcdMember>> add_learner(const std::string& peer_url);
  // Makes the learner `id` a voter. Fails until it has caught up, and once it has been removed.
  [[nodiscard]] Status promote_learner(const std::string& id);
  [[nodiscard]] Status remove_member(const std::string& id);

 private:
  struct Handle;

  // Returns `parse_response` of the response to a POST of `request` to /v3/`path`.
  template <typename Parser>
  auto call_method(std::string_view path, const nlohmann::json& request, Parser parse_response)
      -> Result<decltype(parse_response(request))>;
  // Stores `new_value` if `comparison` holds for `key`, and returns the key's value afterwards.
  [[nodiscard]] Result<std::string> put_if(const std::string& key, nlohmann::json comparison,
                                           const std::string& new_value);
  [[nodiscard]] Result<std::string> post_text(const std::string& url, const std::string& body);

  EtcdCredentials credentials_;
  std::unique_ptr<Handle> handle_;
  std::vector<std::string> endpoints_;
  std::size_t endpoint_index_ = 0;
  // Since the last success.
  unsigned failure_count_ = 0;
};

}  // namespace rackpool::device
