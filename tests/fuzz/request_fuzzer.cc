// Sends arbitrary bytes to the gateway, as a tenant. The parser must give the same requests however
// the bytes are split, each request must get one well-formed reply, and another tenant's value must
// stay hidden and unchanged.
#include "core/base/errors.h"
#include "gateway/socketless_client.h"
#include "rackpool/pool.h"
#include "support/temporary_directory.h"

namespace rackpool::gateway {
namespace {

using State = RequestParser::State;

constexpr Key kOtherKey{"other", "a"};

// Describes each request of `input`, which arrives in parts of `part_bytes`.
std::vector<std::string> list_requests(std::string_view input, std::size_t part_bytes,
                                       const RequestLimits& limits) {
  std::vector<std::string> requests;
  RequestParser parser;
  RequestRemainder remainder;
  for (std::size_t begin = 0, end = 0;; begin += parser.get_consumed_bytes()) {
    // The copy lets the sanitizer detect a read beyond its end.
    const std::vector<char> copy(input.begin() + begin, input.begin() + end);
    const std::string_view part(copy.data(), copy.size());
    const bool is_discarding = !remainder.is_empty();
    const State state = is_discarding ? parser.discard_remainder(part, remainder)
                                      : parser.parse_request(part, limits);
    RACKPOOL_ASSERT(parser.get_consumed_bytes() <= part.size());
    if (state == State::incomplete) {
      if (end == input.size()) return requests;
      end = std::min(end + part_bytes, input.size());
    } else if (state != State::complete) {
      requests.push_back(parser.get_error());
      if (state == State::malformed) return requests;
      remainder = parser.get_remainder();
    } else if (!is_discarding && !parser.get_arguments().empty()) {
      ByteQueue encoded;
      encode_request(parser.get_arguments(), encoded);
      requests.emplace_back(to_text(encoded.get_bytes()));
    }
  }
}

void skip_reply(std::string_view& replies) {
  const std::size_t end = replies.find_first_of("\r\n");
  RACKPOOL_ASSERT(end != std::string_view::npos && replies.substr(end, 2) == "\r\n");
  const char type = replies[0];
  const std::optional<std::int64_t> number = parse_decimal(replies.substr(1, end - 1));
  replies.remove_prefix(end + 2);
  if (type == '+' || type == '-' || type == '_') return;
  RACKPOOL_ASSERT(number && std::string_view(":$*%").find(type) != std::string_view::npos);
  if (type == ':' || *number < 0) return;
  if (type == '$') {
    RACKPOOL_ASSERT(replies.substr(*number, 2) == "\r\n");
    return replies.remove_prefix(*number + 2);
  }
  for (std::int64_t count = *number * (type == '%' ? 2 : 1); count > 0; --count)
    skip_reply(replies);
}

struct Rack {
  Rack() {
    RACKPOOL_ASSERT(
        create_pool(directory.get_path() / "pool", {.pool_bytes = 32 << 20,
                                                    .node_count = 1,
                                                    .index_capacity = 1024,
                                                    .renew_deadline = std::chrono::seconds(30),
                                                    .lease_duration = std::chrono::seconds(60)}));
    node = Node::join({.location = {directory.get_path()}, .node_id = NodeId{0}});
    session = node->open_session();
    RACKPOOL_ASSERT(session->put(kOtherKey, to_bytes(secret)));
  }

  TemporaryDirectory directory;
  // No input can learn it from a comparison in the gateway.
  const std::string secret = concatenate("secret", get_system_runtime().get_random());
  Result<Node> node = make_error(ErrorCode::unavailable);
  Result<Session> session = make_error(ErrorCode::unavailable);
};

void run_input(std::string_view input) {
  constexpr RequestLimits kSmallLimits{4, 20, 60};
  const std::size_t part_bytes = 1 + input.size() / 64;
  RACKPOOL_ASSERT(list_requests(input, part_bytes, kSmallLimits) ==
                  list_requests(input, input.size(), kSmallLimits));
  const std::size_t request_count = list_requests(input, input.size(), kTenantLimits).size();

  static Rack& rack = *new Rack;
  SocketlessClient client(*rack.node, "tenant");
  std::string replies = client.send_bytes(input.substr(0, input.size() / 3));
  replies += client.send_bytes(input.substr(input.size() / 3));
  std::size_t reply_count = 0;
  for (std::string_view rest = replies; !rest.empty(); ++reply_count) skip_reply(rest);
  RACKPOOL_ASSERT(client.get_client().is_closing ? reply_count <= request_count
                                                 : reply_count == request_count);
  RACKPOOL_ASSERT(std::ranges::search(replies, rack.secret).empty());
  RACKPOOL_ASSERT(rack.session->get_string(kOtherKey) == rack.secret);
}

}  // namespace
}  // namespace rackpool::gateway

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  rackpool::gateway::run_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
