#include "core/fabric/transport/tcp/message_stream.h"

#include <sys/socket.h>

#include <boost/asio/ssl/error.hpp>

#include "core/base/errors.h"
#include "core/fabric/shard/messages.h"
#include "core/fabric/shard/wire.h"

namespace rackpool::tcp {
namespace {

constexpr std::size_t kReceiveBytes = std::size_t{128} << 10;
// A part of at least this size is encrypted without a copy, into records of its own.
constexpr std::size_t kMinUncopiedBytes = std::size_t{8} << 10;

}  // namespace

MessageStream::MessageStream(asio::ssl::context& context, const Result<Endpoint>& endpoint)
    : tls_(context, TlsRole::node), is_client_(true) {
  if (!endpoint) {
    error_ = asio::error::host_not_found;
    return;
  }
  socket_ = start_connect(*endpoint, error_);
}

MessageStream::MessageStream(asio::ssl::context& context, ProcessLocalDescriptor socket)
    : socket_(std::move(socket)), tls_(context, TlsRole::pool_process), is_client_(false) {
  configure_accepted_socket(socket_.get());
}

// A refused connection thus costs no key exchange.
bool MessageStream::finish_connect() {
  if (!is_connecting_ || error_) return !error_;
  pollfd request{.fd = socket_.get(), .events = POLLOUT};
  if (::poll(&request, 1, 0) <= 0) return false;
  is_connecting_ = false;
  error_ = get_connect_error(socket_.get());
  if (!error_) tls_.continue_handshake(error_);
  return !error_;
}

bool MessageStream::is_stalled(TimePoint now) const {
  if (!is_connecting_ && !tls_.is_established()) return now - progress_time_ > kHandshakeTimeout;
  return (is_connecting_ || outstanding_count_ != 0) && now - progress_time_ > kStallTimeout;
}

pollfd MessageStream::get_poll_request() {
  const bool has_output = is_connecting_ || tls_.get_output().get_size() != 0;
  return {.fd = socket_.get(),
          .events = static_cast<short>(has_output ? POLLIN | POLLOUT : POLLIN)};
}

Error MessageStream::describe_failure() const {
  if (error_.category() != asio::error::get_ssl_category())
    return {ErrorCode::unavailable, error_.message()};
  return {ErrorCode::access_denied,
          "TLS failed; both sides need credentials from the same directory"};
}

void MessageStream::abort_connection() {
  const linger option{.l_onoff = 1, .l_linger = 0};
  setsockopt(socket_.get(), SOL_SOCKET, SO_LINGER, &option, sizeof option);
  if (!error_) error_ = asio::error::timed_out;
}

void MessageStream::queue_message(MessageKind kind, std::uint64_t tag, Bytes bytes,
                                  std::span<const Bytes> payload) {
  std::size_t size = bytes.size();
  for (const Bytes part : payload) size += part.size();
  output_.append(
      shard::get_value_bytes(MessageHeader{kind, static_cast<std::uint32_t>(size), tag}));
  queue_bytes(bytes);
  for (const Bytes part : payload) queue_bytes(part);
  if (is_client_ && outstanding_count_++ == 0) progress_time_ = get_system_runtime().get_time();
}

void MessageStream::queue_bytes(Bytes bytes) {
  if (bytes.size() < kMinUncopiedBytes || !tls_.is_established() || error_)
    return output_.append(bytes);
  tls_.encrypt_output(output_.get_bytes(), error_);
  output_.consume(output_.get_size());
  tls_.encrypt_output(bytes, error_);
}

std::size_t MessageStream::record_transfer(ssize_t result) {
  SystemError error;
  const std::size_t size = check_transfer(result, error);
  if (error && error != asio::error::would_block) error_ = error;
  return size;
}

void MessageStream::send_queued() {
  ByteQueue& ciphertext = tls_.get_output();
  while (finish_connect()) {
    if (tls_.is_established()) tls_.refill_output(output_, error_);
    if (error_ || ciphertext.get_size() == 0) return;
    const std::size_t size = record_transfer(
        ::send(socket_.get(), ciphertext.get_bytes().data(), ciphertext.get_size(), MSG_NOSIGNAL));
    if (size == 0) return;
    ciphertext.consume(size);
  }
}

bool MessageStream::receive_plaintext() {
  if (tls_.is_established()) {
    const std::size_t size = tls_.decrypt_input(input_.reserve(kReceiveBytes), error_);
    input_.commit(size);
    if (size != 0 || error_) return size != 0;
  }
  const MutableBytes space = tls_.get_input().reserve(kReceiveBytes);
  const std::size_t size = record_transfer(::recv(socket_.get(), space.data(), space.size(), 0));
  if (size == 0) return false;
  tls_.get_input().commit(size);
  if (is_client_) progress_time_ = get_system_runtime().get_time();
  if (tls_.is_established()) return true;
  // After a failure, the output is an alert that names the cause.
  SystemError handshake_error;
  tls_.continue_handshake(handshake_error);
  send_queued();
  if (handshake_error) error_ = handshake_error;
  return true;
}

std::optional<Message> MessageStream::take_message() {
  shard::WireReader reader(input_.get_bytes());
  const auto header = reader.read_value<MessageHeader>();
  if (reader.is_truncated()) return std::nullopt;
  if (header.kind < MessageKind::shard || header.kind > MessageKind::pages ||
      header.size > shard::kMaxMessageBytes) {
    error_ = asio::error::invalid_argument;
    return std::nullopt;
  }
  const Bytes bytes = reader.read_bytes(header.size);
  if (reader.is_truncated()) return std::nullopt;
  input_.consume(sizeof header + header.size);
  outstanding_count_ -= std::min<std::size_t>(outstanding_count_, 1);
  return Message{header, bytes};
}

std::optional<Message> MessageStream::receive_message() {
  do {
    if (const std::optional<Message> message = take_message()) return message;
  } while (finish_connect() && receive_plaintext());
  return std::nullopt;
}

std::optional<MessageKind> MessageStream::peek_kind() {
  while (input_.get_size() < sizeof(MessageHeader)) {
    if (!finish_connect() || !receive_plaintext()) return std::nullopt;
  }
  return shard::WireReader(input_.get_bytes()).read_value<MessageHeader>().kind;
}

Result<Endpoint> resolve_endpoint(const std::string& address) {
  return resolve_address(address).map([](const auto& endpoints) { return endpoints.front(); });
}

}  // namespace rackpool::tcp
