// Tagged messages over one non-blocking TLS connection to a device of a pool of several devices.
// Each request has one response with the same tag.
#pragma once

#include <optional>

#include "core/base/runtime.h"
#include "core/fabric/transport/tcp/socket_calls.h"
#include "core/fabric/transport/tcp/tls_engine.h"

namespace rackpool::tcp {

enum class MessageKind : std::uint32_t {
  // Of core/fabric/shard/messages.h. An orderly close after a `lease` request detaches its issuer.
  shard = 0x52500001,
  lease,
  // For the device's controller.
  control,
  // As `shard`, but large, so that the device serves it apart from those.
  pages,
};

struct MessageHeader {
  MessageKind kind{};
  std::uint32_t size = 0;
  std::uint64_t tag = 0;
};

struct Message {
  MessageHeader header;
  Bytes bytes;
};

// One thread uses it at a time. After an error it does nothing.
class MessageStream {
 public:
  // A connection on which a response is overdue by this much may be in TCP's retransmission
  // backoff, so its user replaces it.
  static constexpr Duration kStallTimeout = std::chrono::seconds(2);
  // Longer, because replacing the connections that wait for a busy device adds to its load.
  static constexpr Duration kHandshakeTimeout = std::chrono::seconds(10);

  // Starts to connect to `endpoint`.
  MessageStream(asio::ssl::context& context, const Result<Endpoint>& endpoint);
  // For a device's side of a connection.
  MessageStream(asio::ssl::context& context, ProcessLocalDescriptor socket);

  [[nodiscard]] int get_descriptor() const { return socket_.get(); }
  [[nodiscard]] pollfd get_poll_request();
  [[nodiscard]] bool is_established() const { return tls_.is_established(); }
  [[nodiscard]] bool has_failed() const { return static_cast<bool>(error_); }
  // Whether the peer has closed the connection, as opposed to resetting it.
  [[nodiscard]] bool has_peer_closed() const { return error_ == asio::error::eof; }
  // `access_denied` if either side has rejected the other's certificate.
  [[nodiscard]] Error describe_failure() const;
  // Whether the peer is overdue with its part of the connection's setup, or with a response.
  [[nodiscard]] bool is_stalled(TimePoint now) const;
  [[nodiscard]] std::size_t get_unsent_bytes() {
    return output_.get_size() + tls_.get_output().get_size();
  }

  // Queues one message of `bytes` and then each part of `payload`.
  void queue_message(MessageKind kind, std::uint64_t tag, Bytes bytes,
                     std::span<const Bytes> payload = {});
  // Sends as much as the socket accepts.
  void send_queued();
  // Returns the next message, if it has arrived. Only the next call invalidates it.
  [[nodiscard]] std::optional<Message> receive_message();
  // Returns the kind of the next message, if its header has arrived. It is not validated.
  [[nodiscard]] std::optional<MessageKind> peek_kind();
  // Makes the destructor reset the connection, which detaches no port.
  void abort_connection();

 private:
  void queue_bytes(Bytes bytes);
  [[nodiscard]] std::optional<Message> take_message();
  // Returns whether it has made progress.
  [[nodiscard]] bool receive_plaintext();
  // Returns whether the TCP connection exists, and then begins a client's handshake.
  [[nodiscard]] bool finish_connect();
  // As `check_transfer`, but a socket that would block is no error.
  [[nodiscard]] std::size_t record_transfer(ssize_t result);

  ProcessLocalDescriptor socket_;
  TlsEngine tls_;
  const bool is_client_;
  bool is_connecting_ = is_client_;
  SystemError error_;
  // Plaintext.
  ByteQueue input_;
  ByteQueue output_;
  std::size_t outstanding_count_ = 0;
  TimePoint progress_time_ = get_system_runtime().get_time();
};

// Returns the first endpoint of HOST:PORT.
[[nodiscard]] Result<Endpoint> resolve_endpoint(const std::string& address);

}  // namespace rackpool::tcp
