// A client of a RequestProcessor, for the tests and the fuzzer.
#pragma once

#include "services/gateway/request_processor.h"

namespace rackpool::gateway {

// It is authenticated as the tenant, without a token.
class SocketlessClient {
 public:
  SocketlessClient(Node& node, std::string_view tenant)
      : store_(node, directory_, directory_.get_tenant(tenant)),
        client_(1, directory_.get_tenant(tenant)) {}

  [[nodiscard]] const Client& get_client() const { return client_; }

  // Returns the replies to all requests that `bytes` complete.
  std::string send_bytes(std::string_view bytes) {
    client_.input.append(to_bytes(bytes));
    client_.has_request = true;
    std::string replies;
    while (processor_.can_continue(client_)) {
      // The tokens are read again only after a failure.
      store_.refresh_tokens(TimePoint() + Duration::max() / 2);
      processor_.process_requests({{&client_}}, TimePoint::max());
      replies += to_text(client_.output.get_bytes());
      client_.output.truncate(0);
    }
    return replies;
  }

  // Each of `commands` has words without quotes, and is sent as an array.
  std::string run_pipeline(const std::vector<std::string>& commands) {
    ByteQueue requests;
    RequestParser parser;
    for (const std::string& command : commands) {
      std::ignore = parser.parse_request(command + "\n", kTenantLimits);
      encode_request(parser.get_arguments(), requests);
    }
    return send_bytes(to_text(requests.get_bytes()));
  }

 private:
  TenantDirectory directory_{100, std::uint64_t{1} << 30};
  TenantStore store_;
  RequestProcessor processor_{store_};
  Client client_;
};

}  // namespace rackpool::gateway
