#include "core/fabric/transport/tcp/control_client.h"

#include "core/base/errors.h"
#include "core/fabric/transport/tcp/message_stream.h"

namespace rackpool::tcp {

struct ControlClient::State {
  OpenSslOwner<asio::ssl::context> context;
  std::unique_ptr<MessageStream> stream;
};

ControlClient::ControlClient(std::string address, std::filesystem::path credentials_directory)
    : address_(std::move(address)),
      credentials_directory_(std::move(credentials_directory)),
      state_(std::make_unique<State>()) {}

ControlClient::~ControlClient() = default;

Result<std::vector<std::byte>> ControlClient::call(Bytes request, Duration timeout) {
  if (!state_->context) {
    RACKPOOL_ASSIGN(context, create_tls_context(credentials_directory_, TlsRole::node));
    state_->context.reset(context.release());
  }
  if (!state_->stream)
    state_->stream = std::make_unique<MessageStream>(*state_->context, resolve_endpoint(address_));
  MessageStream& stream = *state_->stream;
  stream.queue_message(MessageKind::control, 0, request);
  const TimePoint deadline = add_saturating(get_system_runtime().get_time(), timeout);
  for (stream.send_queued(); !stream.has_failed(); stream.send_queued()) {
    pollfd poll_request = stream.get_poll_request();
    const Duration remaining = deadline - get_system_runtime().get_time();
    wait_for_sockets({&poll_request, 1}, remaining);
    if (const std::optional<Message> response = stream.receive_message())
      return std::vector(response->bytes.begin(), response->bytes.end());
    if (remaining <= Duration::zero()) stream.abort_connection();
  }
  const Error error = stream.describe_failure();
  state_->stream.reset();
  return make_error(error.code, concatenate("cannot reach ", address_, ": ", error.message));
}

}  // namespace rackpool::tcp
