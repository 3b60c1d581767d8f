#include "fabric/tcp/connection.h"

#include <poll.h>

#include "base/errors.h"
#include "fabric/tcp/endpoint.h"
#include "fabric/tcp/spin_policy.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/write.hpp>
#include <mutex>
#include <optional>

namespace rackpool::tcp {

struct Dialer {
  std::string address;
  std::vector<Endpoint> endpoints;
  // Null without TLS.
  std::unique_ptr<asio::ssl::context> tls_context;
  // Sockets need one, but nothing runs it: all operations are synchronous.
  asio::io_context io_context;
};

namespace {

// A read of at least this size goes straight to its destination.
constexpr std::size_t kInputBufferBytes = 16384;
constexpr Duration kMaxExtension = std::chrono::seconds(10);

// A synchronous stream whose operations end at a deadline, which Asio's own do not.
class DeadlineSocket : public Socket {
 public:
  using Socket::Socket;

  void set_deadline(TimePoint deadline, const std::atomic<TimePoint>* extension) {
    deadline_ = deadline;
    extension_ = extension;
  }

  template <typename Buffers>
  std::size_t read_some(const Buffers& buffers, SystemError& error) {
    // After a request, the response cannot have arrived yet.
    if (std::exchange(has_written_, false) && !wait_until_ready(POLLIN, error)) return 0;
    return retry(POLLIN, error, [&] { return Socket::read_some(buffers, error); });
  }

  template <typename Buffers>
  std::size_t write_some(const Buffers& buffers, SystemError& error) {
    has_written_ = true;
    return retry(POLLOUT, error, [&] { return Socket::write_some(buffers, error); });
  }

  bool wait_until_ready(short events, SystemError& error) {
    pollfd request{.fd = native_handle(), .events = events};
    spin_policy_.wait([&] { return poll(&request, 1, 0) > 0; },
                      [&] { block_until_ready(request); });
    if (request.revents == 0) error = asio::error::timed_out;
    return request.revents != 0;
  }

 private:
  void block_until_ready(pollfd& request) const {
    while (true) {
      const TimePoint deadline =
          extension_ == nullptr
              ? deadline_
              : std::clamp(extension_->load(), deadline_, add_saturating(deadline_, kMaxExtension));
      const Duration remaining = std::max(deadline - get_system_runtime().get_time(), Duration{});
      const timespec timeout{.tv_sec = remaining.count() / std::nano::den,
                             .tv_nsec = remaining.count() % std::nano::den};
      if (ppoll(&request, 1, &timeout, nullptr) > 0 || remaining == Duration::zero()) return;
    }
  }

  template <typename Operation>
  std::size_t retry(short events, SystemError& error, Operation operation) {
    while (true) {
      const std::size_t size = operation();
      if (error != asio::error::would_block || !wait_until_ready(events, error)) return size;
    }
  }

  TimePoint deadline_;
  const std::atomic<TimePoint>* extension_ = nullptr;
  SpinPolicy spin_policy_;
  bool has_written_ = false;
};

}  // namespace

struct Connection::Transport {
  explicit Transport(Dialer& dialer) : socket(dialer.io_context) {}

  // Asio would create a descriptor that child programs inherit, and keep open after a crash.
  bool start_connect(const Endpoint& endpoint) {
    const std::scoped_lock lock(mutex);
    socket.close(error);
    error = asio::error::operation_aborted;
    if (is_shut_down) return false;
    const int descriptor =
        ::socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0);
    if (descriptor >= 0) {
      socket.assign(endpoint.protocol(), descriptor, error);
      socket.non_blocking(true, error);
      socket.set_option(asio::ip::tcp::no_delay(true), error);
      if (::connect(descriptor, endpoint.data(), endpoint.size()) == 0 || errno == EINPROGRESS) {
        return true;
      }
    }
    error.assign(errno, boost::system::system_category());
    return false;
  }

  bool connect(const Endpoint& endpoint) {
    if (!start_connect(endpoint) || !socket.wait_until_ready(POLLOUT, error)) return false;
    int result = 0;
    socklen_t size = sizeof result;
    getsockopt(socket.native_handle(), SOL_SOCKET, SO_ERROR, &result, &size);
    error.assign(result, boost::system::system_category());
    return !error;
  }

  std::size_t read_some(MutableBytes bytes) {
    const auto buffer = asio::buffer(bytes.data(), bytes.size());
    return tls ? tls->read_some(buffer, error) : socket.read_some(buffer, error);
  }

  DeadlineSocket socket;
  std::optional<asio::ssl::stream<DeadlineSocket&>> tls;
  // The result of the latest operation.
  SystemError error;
  // Guards the socket's descriptor against `shut_down`.
  std::mutex mutex;
  bool is_shut_down = false;
};

Result<std::shared_ptr<Dialer>> create_dialer(const std::string& address,
                                              const std::filesystem::path& credentials_directory) {
  RACKPOOL_ASSIGN(endpoints, resolve_address(address, !credentials_directory.empty()));
  RACKPOOL_ASSIGN(tls_context, create_tls_context(credentials_directory, TlsRole::node));
  auto dialer = std::make_shared<Dialer>();
  dialer->address = address;
  dialer->endpoints = std::move(endpoints);
  dialer->tls_context = std::move(tls_context);
  return dialer;
}

Connection::Connection(std::shared_ptr<Dialer> dialer)
    : dialer_(std::move(dialer)), transport_(std::make_unique<Transport>(*dialer_)) {}

Connection::~Connection() = default;

void Connection::set_deadline(TimePoint deadline, const std::atomic<TimePoint>* extension) {
  transport_->socket.set_deadline(deadline, extension);
}

void Connection::shut_down() {
  const std::scoped_lock lock(transport_->mutex);
  transport_->is_shut_down = true;
  ::shutdown(transport_->socket.native_handle(), SHUT_RDWR);
}

tl::unexpected<Error> Connection::describe_failure() const {
  const SystemError& error = transport_->error;
  const std::string peer = concatenate("the pool process at ", dialer_->address);
  if (error.category() == asio::error::get_ssl_category()) {
    return make_error(ErrorCode::access_denied,
                      concatenate("TLS with ", peer, " failed: ", error.message(),
                                  "; both sides need credentials from the same directory"));
  }
  if (error == asio::error::eof || error == asio::ssl::error::stream_truncated) {
    return make_error(ErrorCode::unavailable,
                      concatenate(peer, " closed the connection; if that persists, check that ",
                                  "both sides or neither use TLS credentials"));
  }
  return make_error(ErrorCode::unavailable,
                    concatenate("cannot reach ", peer, ": ",
                                error ? error.message() : "its response is malformed"));
}

bool Connection::has_peer_closed() {
  pollfd request{.fd = transport_->socket.native_handle(), .events = POLLRDHUP};
  return poll(&request, 1, 0) > 0;
}

Status Connection::connect() {
  Transport& transport = *transport_;
  if (std::ranges::none_of(dialer_->endpoints,
                           [&](const Endpoint& endpoint) { return transport.connect(endpoint); })) {
    return describe_failure();
  }
  if (dialer_->tls_context) {
    transport.tls.emplace(transport.socket, *dialer_->tls_context);
    transport.tls->handshake(asio::ssl::stream_base::client, transport.error);
    if (transport.error) return describe_failure();
  }
  return {};
}

Result<OpenResponse> Connection::open(const OpenRequest& request) {
  if (!transport_->socket.is_open()) RACKPOOL_TRY(connect());
  OpenResponse response;
  RACKPOOL_TRY(call(FrameType::open, get_wire_bytes(request),
                    std::as_writable_bytes(std::span(&response, 1))));
  return response;
}

Status Connection::call(FrameType type, Bytes payload, MutableBytes response) {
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
  Transport& transport = *transport_;
  const auto buffer = asio::buffer(output_.get_bytes().data(), output_.get_size());
  // Without a completion condition, Asio sends at most 64 KiB per system call.
  const auto send_all = [](const SystemError& error, std::size_t) { return error ? 0 : SIZE_MAX; };
  output_.consume(transport.tls ? asio::write(*transport.tls, buffer, send_all, transport.error)
                                : asio::write(transport.socket, buffer, send_all, transport.error));
  return !transport.error;
}

bool Connection::receive(MutableBytes bytes) {
  while (!bytes.empty()) {
    std::size_t size = std::min(bytes.size(), input_.get_size());
    if (size != 0) {
      std::memcpy(bytes.data(), input_.get_bytes().data(), size);
      input_.consume(size);
    } else if (bytes.size() >= kInputBufferBytes) {
      size = transport_->read_some(bytes);
    } else {
      input_.commit(transport_->read_some(input_.reserve(kInputBufferBytes)));
    }
    if (transport_->error) return false;
    bytes = bytes.subspan(size);
  }
  return true;
}

bool Connection::receive_success(std::size_t payload_bytes) {
  FrameHeader header;
  return receive(std::as_writable_bytes(std::span(&header, 1))) &&
         header.type == FrameType::success && header.payload_bytes == payload_bytes;
}

}  // namespace rackpool::tcp
