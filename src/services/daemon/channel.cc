#include "services/daemon/channel.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include "core/base/errors.h"

namespace rackpool::daemon {
namespace {

using FrameLength = std::uint32_t;
constexpr FrameLength kMaxFrameBytes = 16 << 20;

// sun_path holds 107 bytes, so the address names the socket through a descriptor of its directory.
Result<FileDescriptor> open_socket(const std::filesystem::path& path,
                                   const std::function<bool(int, const sockaddr*)>& set_up) {
  const FileDescriptor directory(::open(path.parent_path().c_str(), O_PATH | O_CLOEXEC));
  if (!directory) return make_system_error(path.parent_path().native());
  sockaddr_un address{.sun_family = AF_UNIX};
  concatenate("/proc/self/fd/", directory.get(), "/", path.filename().native())
      .copy(address.sun_path, sizeof address.sun_path - 1);
  FileDescriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (socket && set_up(socket.get(), reinterpret_cast<const sockaddr*>(&address))) return socket;
  return make_system_error(path.native());
}

template <typename Transfer>
Status transfer_all(char* data, std::size_t size, Transfer transfer) {
  while (size > 0) {
    const ssize_t count = TEMP_FAILURE_RETRY(transfer(data, size));
    if (count < 0 && errno == EAGAIN) return make_error(ErrorCode::timeout);
    if (count <= 0) return make_error(ErrorCode::unavailable, "the connection was closed");
    data += count;
    size -= count;
  }
  return {};
}

Status receive_all(int socket, void* output, std::size_t size) {
  return transfer_all(static_cast<char*>(output), size, [&](char* data, std::size_t count) {
    return ::recv(socket, data, count, 0);
  });
}

Status check_frame_length(std::size_t length) {
  if (length <= kMaxFrameBytes) return {};
  return make_error(ErrorCode::invalid_argument,
                    concatenate("a control message of ", length, " bytes exceeds the limit of ",
                                kMaxFrameBytes, " bytes"));
}

}  // namespace

Result<FileDescriptor> listen_on_socket(const std::filesystem::path& path) {
  ::unlink(path.c_str());
  return open_socket(path, [](int socket, const sockaddr* address) {
    // On Linux, bind gives the new file the mode of the socket.
    return ::fchmod(socket, 0600) == 0 && ::bind(socket, address, sizeof(sockaddr_un)) == 0 &&
           ::listen(socket, SOMAXCONN) == 0;
  });
}

bool set_socket_timeout(int socket, int option, Duration timeout) {
  const auto microseconds = std::chrono::ceil<std::chrono::microseconds>(timeout).count();
  const timeval limit{microseconds / 1'000'000, microseconds % 1'000'000};
  return ::setsockopt(socket, SOL_SOCKET, option, &limit, sizeof limit) == 0;
}

Result<FileDescriptor> connect_to_socket(const std::filesystem::path& path, Duration timeout) {
  return open_socket(path, [&](int socket, const sockaddr* address) {
    return set_socket_timeout(socket, SO_SNDTIMEO, timeout) &&
           set_socket_timeout(socket, SO_RCVTIMEO, timeout) &&
           ::connect(socket, address, sizeof(sockaddr_un)) == 0;
  });
}

Status send_message(int socket, const Message& message) {
  std::string frame(sizeof(FrameLength), '\0');
  Message::to_cbor(message, frame);
  RACKPOOL_TRY(check_frame_length(frame.size() - sizeof(FrameLength)));
  const FrameLength length = frame.size() - sizeof(FrameLength);
  std::memcpy(frame.data(), &length, sizeof length);
  return transfer_all(frame.data(), frame.size(), [&](const char* data, std::size_t count) {
    return ::send(socket, data, count, MSG_NOSIGNAL);
  });
}

Result<std::optional<Message>> receive_frame(int socket) {
  FrameLength length = 0;
  RACKPOOL_TRY(receive_all(socket, &length, sizeof length));
  if (length == 0) return std::nullopt;
  RACKPOOL_TRY(check_frame_length(length));
  std::string body(length, '\0');
  RACKPOOL_TRY(receive_all(socket, body.data(), length));
  Message message = Message::from_cbor(body, /*strict=*/true, /*allow_exceptions=*/false);
  if (message.is_object()) return std::make_optional(std::move(message));
  return make_error(ErrorCode::invalid_argument, "a control message is not a CBOR map");
}

// A socket is writable while its buffer is mostly empty. The heartbeats to a stopped client thus
// leave room for the reply.
void send_heartbeat(int socket) {
  if (!wait_for_events(socket, POLLOUT, {})) return;
  const FrameLength length = 0;
  ::send(socket, &length, sizeof length, MSG_NOSIGNAL | MSG_DONTWAIT);
}

bool wait_for_events(int socket, short events, Duration timeout) {
  pollfd request{.fd = socket, .events = events};
  const auto milliseconds = std::chrono::ceil<std::chrono::milliseconds>(timeout).count();
  return TEMP_FAILURE_RETRY(::poll(&request, 1, std::max<int>(milliseconds, 0))) > 0;
}

}  // namespace rackpool::daemon
