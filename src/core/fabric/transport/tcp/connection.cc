#include "core/fabric/transport/tcp/connection.h"

#include <poll.h>
#include <sys/socket.h>

#include "core/base/errors.h"
#include "core/base/process_local.h"
#include "core/base/running_time.h"
#include "core/fabric/transport/spin_policy.h"
#include "core/fabric/transport/tcp/socket_calls.h"
#include "core/fabric/transport/tcp/tls_engine.h"

#include <boost/asio/ssl/error.hpp>
#include <mutex>
#include <optional>

namespace rackpool::tcp {

struct Dialer {
  std::string address;
  std::vector<Endpoint> endpoints;
  OpenSslOwner<asio::ssl::context> tls_context;
};

namespace {

// A read of at least this size goes straight to its destination.
constexpr std::size_t kInputBufferBytes = 16384;
constexpr std::size_t kMaxCiphertextBytes = std::size_t{128} << 10;
constexpr std::size_t kMaxPacketBytes = 65536;
constexpr Duration kMaxExtension = std::chrono::seconds(10);

// A synchronous stream whose operations end at a deadline, which Asio's own do not.
class DeadlineSocket {
 public:
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }

  void replace_descriptor(ProcessLocalDescriptor descriptor) {
    descriptor_ = std::move(descriptor);
  }

  void set_deadline(TimePoint deadline, const std::atomic<TimePoint>* extension) {
    deadline_ = deadline;
    step_start_ = get_system_runtime().get_time();
    extension_ = extension;
  }

  // About `expected_bytes` are on their way.
  std::size_t receive_some(MutableBytes bytes, std::size_t expected_bytes, SystemError& error) {
    std::size_t size = 0;
    const auto try_read = [&] {
      size = check_transfer(::recv(get_descriptor(), bytes.data(), bytes.size(), 0), error);
      return error != asio::error::would_block;
    };
    // After a request, the response cannot have arrived yet.
    if (!std::exchange(has_written_, false) && try_read()) return size;
    // A read saves a call of `poll`, but takes the socket's lock, which delays a stream of packets.
    pollfd request{.fd = get_descriptor(), .events = POLLIN};
    const bool is_one_packet = expected_bytes <= kMaxPacketBytes;
    spin_policy_.wait([&] { return (is_one_packet || poll(&request, 1, 0) > 0) && try_read(); },
                      [&] {
                        while (wait_until_ready(POLLIN, error) && !try_read()) {
                        }
                      });
    return size;
  }

  void send_all(ByteQueue& queue, SystemError& error) {
    has_written_ = true;
    while (queue.get_size() != 0 && !error) {
      const Bytes bytes = queue.get_bytes();
      queue.consume(check_transfer(
          ::send(get_descriptor(), bytes.data(), bytes.size(), MSG_NOSIGNAL), error));
      if (error == asio::error::would_block) wait_until_ready(POLLOUT, error);
    }
  }

  bool wait_until_ready(short events, SystemError& error) {
    pollfd request{.fd = get_descriptor(), .events = events};
    while (true) {
      // As in RunningTime, most of a pause of this process does not count.
      const TimePoint now = get_system_runtime().get_time();
      const Duration step = now - std::exchange(step_start_, now);
      deadline_ = add_saturating(deadline_, step - std::min(step, RunningTime::kMaxCountedStep));
      const TimePoint deadline =
          extension_ == nullptr
              ? deadline_
              : std::clamp(extension_->load(), deadline_, add_saturating(deadline_, kMaxExtension));
      const Duration remaining =
          std::clamp(deadline - now, Duration{}, RunningTime::kMaxCountedStep / 2);
      const bool is_ready = wait_for_sockets({&request, 1}, remaining);
      error = is_ready ? SystemError() : asio::error::timed_out;
      if (is_ready || remaining == Duration::zero()) return is_ready;
    }
  }

 private:
  ProcessLocalDescriptor descriptor_;
  TimePoint deadline_;
  TimePoint step_start_;
  const std::atomic<TimePoint>* extension_ = nullptr;
  // Long enough for a response that is queued behind the page reads of other nodes.
  SpinPolicy spin_policy_{std::chrono::milliseconds(1)};
  bool has_written_ = false;
};

}  // namespace

struct Connection::Transport {
  explicit Transport(Dialer& dialer) : tls(*dialer.tls_context, TlsRole::node) {}

  bool start_connect(const Endpoint& endpoint) {
    const std::scoped_lock lock(mutex);
    error = asio::error::operation_aborted;
    if (is_shut_down) return false;
    socket.replace_descriptor(tcp::start_connect(endpoint, error));
    return !error;
  }

  bool connect(const Endpoint& endpoint) {
    if (!start_connect(endpoint) || !socket.wait_until_ready(POLLOUT, error)) return false;
    error = get_connect_error(socket.get_descriptor());
    return !error;
  }

  bool complete_handshake() {
    while (true) {
      tls.continue_handshake(error);
      SystemError send_error;
      socket.send_all(tls.get_output(), send_error);
      if (!error) error = send_error;
      if (error || tls.is_established()) return !error;
      receive_ciphertext();
      if (error) return false;
    }
  }

  void receive_ciphertext() {
    ByteQueue& input = tls.get_input();
    const MutableBytes space =
        input.reserve(std::clamp(expected_bytes, kInputBufferBytes, kMaxCiphertextBytes));
    input.commit(socket.receive_some(space, expected_bytes, error));
  }

  std::size_t receive_some(MutableBytes bytes) {
    std::size_t size = 0;
    while (!error && (size = tls.decrypt_input(bytes, error)) == 0 && !error) {
      receive_ciphertext();
    }
    expected_bytes -= std::min(expected_bytes, size);
    return size;
  }

  void send_all(ByteQueue& plaintext) {
    while (plaintext.get_size() != 0 && !error) {
      tls.refill_output(plaintext, error);
      socket.send_all(tls.get_output(), error);
    }
  }

  DeadlineSocket socket;
  TlsEngine tls;
  // The response bytes that are announced and that `receive_some` has yet to return.
  std::size_t expected_bytes = 0;
  // The result of the latest operation.
  SystemError error;
  // Guards the socket's descriptor against `shut_down`.
  PriorityInheritingMutex mutex;
  bool is_shut_down = false;
};

Result<std::shared_ptr<Dialer>> create_dialer(const std::string& address,
                                              const std::filesystem::path& credentials_directory) {
  RACKPOOL_ASSIGN(endpoints, resolve_address(address));
  RACKPOOL_ASSIGN(tls_context, create_tls_context(credentials_directory, TlsRole::node));
  auto dialer = std::make_shared<Dialer>();
  dialer->address = address;
  dialer->endpoints = std::move(endpoints);
  dialer->tls_context.reset(tls_context.release());
  return dialer;
}

Connection::Connection(std::shared_ptr<Dialer> dialer)
    : dialer_(std::move(dialer)), transport_(std::make_unique<Transport>(*dialer_)) {
  // No queue grows inside a read section. Reserved memory costs nothing until it is used.
  for (ByteQueue* queue : {&output_, &transport_->tls.get_output()})
    std::ignore = queue->reserve(2 * kMaxDataBytes);
  std::ignore =
      transport_->tls.get_input().reserve(kMaxCiphertextBytes + RecordCipher::kMaxRecordBytes);
}

Connection::~Connection() = default;

void Connection::set_deadline(TimePoint deadline, const std::atomic<TimePoint>* extension) {
  transport_->socket.set_deadline(deadline, extension);
}

void Connection::shut_down() {
  const std::scoped_lock lock(transport_->mutex);
  transport_->is_shut_down = true;
  ::shutdown(transport_->socket.get_descriptor(), SHUT_RDWR);
}

void Connection::close() {
  const std::scoped_lock lock(transport_->mutex);
  transport_->socket.replace_descriptor({});
}

tl::unexpected<Error> Connection::describe_failure() const {
  const SystemError& error = transport_->error;
  const std::string peer = concatenate("the pool process at ", dialer_->address);
  if (error.category() == asio::error::get_ssl_category()) {
    const OpenSslScope scope;
    return make_error(
        ErrorCode::access_denied,
        concatenate("TLS with ", peer, " failed: ", scope.is_usable() ? error.message() : "",
                    "; both sides need credentials from the same directory"));
  }
  if (error == asio::error::eof) {
    return make_error(ErrorCode::unavailable, concatenate(peer, " closed the connection"));
  }
  return make_error(ErrorCode::unavailable,
                    concatenate("cannot reach ", peer, ": ",
                                error ? error.message() : "its response is malformed"));
}

bool Connection::has_peer_closed() {
  pollfd request{.fd = transport_->socket.get_descriptor(), .events = POLLRDHUP};
  return poll(&request, 1, 0) > 0;
}

Status Connection::connect() {
  Transport& transport = *transport_;
  if (std::ranges::none_of(dialer_->endpoints,
                           [&](const Endpoint& endpoint) { return transport.connect(endpoint); })) {
    return describe_failure();
  }
  if (!transport.complete_handshake()) return describe_failure();
  return {};
}

Result<OpenResponse> Connection::open(const OpenRequest& request) {
  if (transport_->socket.get_descriptor() < 0) RACKPOOL_TRY(connect());
  OpenResponse response;
  RACKPOOL_TRY(exchange_frame(FrameType::open, get_wire_bytes(request),
                              std::as_writable_bytes(std::span(&response, 1))));
  return response;
}

Status Connection::exchange_frame(FrameType type, Bytes payload, MutableBytes response) {
  FrameHeader header{type, 0, static_cast<std::uint32_t>(payload.size())};
  output_.append(get_wire_bytes(header));
  output_.append(payload);
  if (!send_queued() || !receive(std::as_writable_bytes(std::span(&header, 1)))) {
    return describe_failure();
  }
  if (header.type == FrameType::success && header.payload_bytes == response.size() &&
      receive(response)) {
    return {};
  }
  if (header.type == FrameType::failure && header.payload_bytes <= kMaxErrorMessageBytes &&
      header.entry_count >= 1 && header.entry_count <= to_integer(ErrorCode::io_error)) {
    std::string message(header.payload_bytes, '\0');
    if (receive(std::as_writable_bytes(std::span(message)))) {
      return make_error(ErrorCode{header.entry_count}, std::move(message));
    }
  }
  return describe_failure();
}

bool Connection::send_queued() {
  transport_->send_all(output_);
  return !transport_->error;
}

void Connection::expect_bytes(std::size_t size) { transport_->expected_bytes += size; }

bool Connection::receive(MutableBytes bytes) {
  while (!(bytes = bytes.subspan(input_.move_to(bytes))).empty()) {
    if (bytes.size() >= kInputBufferBytes) {
      bytes = bytes.subspan(transport_->receive_some(bytes));
    } else {
      input_.commit(transport_->receive_some(input_.reserve(kInputBufferBytes)));
    }
    if (transport_->error) return false;
  }
  return true;
}

std::optional<std::size_t> Connection::receive_success() {
  FrameHeader header;
  if (!receive(std::as_writable_bytes(std::span(&header, 1))) || header.type != FrameType::success)
    return std::nullopt;
  return header.payload_bytes;
}

}  // namespace rackpool::tcp
