// The protocol state of one connection, apart from its socket.
#pragma once

#include <optional>

#include "core/base/runtime.h"
#include "services/gateway/reply_writer.h"
#include "services/gateway/request_parser.h"
#include "services/gateway/tenant_directory.h"
#include "services/gateway/tokens.h"

namespace rackpool::gateway {

// The version of each key at its first WATCH; see watches.h.
using WatchedKeys = std::map<std::string_view, Version>;

// The commands between MULTI and EXEC.
struct CommandQueue {
  ByteQueue requests;
  std::size_t command_count = 0;
  // Whether a command was refused, so that EXEC executes none.
  bool is_aborted = false;
};

// One thread uses it at a time.
struct Client {
  // Requests stop being executed at this much unsent output.
  static constexpr std::size_t kOutputPauseBytes = 256 << 10;
  static constexpr std::size_t kMaxBacklogBytes = 32 << 20;

  Client(std::uint64_t id, std::shared_ptr<Tenant> unauthenticated_tenant)
      : id(id), tenant(std::move(unauthenticated_tenant)), buffer_charge(tenant->buffer_bytes) {}

  [[nodiscard]] bool is_authenticated() const { return !tenant->name.empty(); }
  [[nodiscard]] ReplyWriter make_reply_writer() { return {output, protocol_version}; }
  // A client may send a whole pipeline before it reads a reply. Then the smaller of its input and
  // output grows, up to kMaxBacklogBytes each.
  [[nodiscard]] bool is_paused() const {
    return output.get_size() >= std::clamp(input.get_size(), kOutputPauseBytes, kMaxBacklogBytes);
  }
  void update_buffer_charge() {
    buffer_charge.set_amount(input.get_capacity() + output.get_capacity() + name.size() +
                             watched_bytes + stream_bytes +
                             (queue ? queue->requests.get_capacity() : 0));
  }
  // Removes `count` requests, which take `bytes`, from the input.
  void take_requests(std::size_t count, std::size_t bytes) {
    request_count += count;
    input.consume(bytes);
    has_request = input.get_size() != 0;
  }
  // The reply follows all earlier ones, and no further request is executed.
  void close_with_error(std::string_view text) {
    make_reply_writer().add_error(text);
    is_closing = true;
  }

  ByteQueue input;
  ByteQueue output;
  // False only if `input` is known to start with no complete request.
  bool has_request = false;
  bool is_closing = false;
  // Whether the next GET is executed alone, because its value changed during a batch.
  bool reads_singly = false;
  // The `request_count` before the last request that `screen_authentications` has seen, and whether
  // its password is wrong.
  std::optional<std::uint64_t> screened_request_count;
  bool has_wrong_password = false;
  // Until it has authenticated: a time after its last input arrived.
  TimePoint receive_time = TimePoint::max();
  int protocol_version = 2;
  RequestRemainder remainder;
  // Rises with each request that is taken from `input`.
  std::uint64_t request_count = 0;
  std::optional<CommandQueue> queue;
  WatchedKeys watched_keys;
  // They own the keys of `watched_keys`.
  std::vector<std::shared_ptr<WatchGroup>> watch_groups;
  std::size_t watched_bytes = 0;
  bool has_failed_watch = false;
  // What TLS holds for the connection.
  std::size_t stream_bytes = 0;

  const std::uint64_t id;
  std::string name;
  std::shared_ptr<Tenant> tenant;
  TokenHash token{};
  // See TenantStore::is_revoked. Zero until `token` has been checked.
  std::uint64_t token_serial = 0;
  // They refer to `tenant`.
  Charge connection_charge;
  Charge buffer_charge;
};

}  // namespace rackpool::gateway
