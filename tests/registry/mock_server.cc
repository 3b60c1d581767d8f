#include "registry/mock_server.h"

#include <arpa/inet.h>
#include <sys/socket.h>

#include <array>
#include <optional>
#include <sstream>

#include "core/base/errors.h"
#include "services/registry/text.h"

namespace rackpool::registry::testing {
namespace {

bool receive_more(int socket, std::string& text) {
  std::array<char, 4096> buffer{};
  const ssize_t byte_count = ::recv(socket, buffer.data(), buffer.size(), 0);
  if (byte_count > 0) text.append(buffer.data(), byte_count);
  return byte_count > 0;
}

std::optional<MockRequest> receive_request(int socket) {
  std::string text;
  while (text.find("\r\n\r\n") == std::string::npos) {
    // 0x16 starts a TLS handshake.
    if (!receive_more(socket, text) || text.front() == 0x16) return std::nullopt;
  }
  MockRequest request{.body = text.substr(text.find("\r\n\r\n") + 4)};
  std::istringstream lines(text);
  std::string line;
  std::getline(lines >> request.method >> request.target, line);
  while (std::getline(lines, line) && line != "\r") {
    const std::size_t colon = line.find(':');
    request.headers[to_lower(line.substr(0, colon))] = trim_whitespace(line.substr(colon + 1));
  }
  while (request.body.size() < std::stoul("0" + request.get_header("content-length"))) {
    if (!receive_more(socket, request.body)) return std::nullopt;
  }
  return request;
}

std::string format_response(const MockResponse& response, bool has_body) {
  std::string text = concatenate("HTTP/1.1 ", response.status, " Mock\r\n");
  if (response.has_content_length) {
    text += concatenate("Content-Length: ", response.body.size(), "\r\n");
  }
  for (const std::string& header : response.headers) text += header + "\r\n";
  return text + "\r\n" + response.body.substr(0, has_body ? response.sent_byte_count : 0);
}

}  // namespace

MockServer::MockServer(Handler handler)
    : handler_(std::move(handler)), listener_(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  RACKPOOL_ASSERT(::bind(listener_.get(), generic_address, size) == 0 &&
                  ::listen(listener_.get(), SOMAXCONN) == 0 &&
                  ::getsockname(listener_.get(), generic_address, &size) == 0);
  host_ = concatenate("127.0.0.1:", ntohs(address.sin_port));
  accept_thread_ = std::jthread([this] { accept_connections(); });
}

MockServer::~MockServer() {
  ::shutdown(listener_.get(), SHUT_RDWR);
  accept_thread_.join();
  for (const FileDescriptor& socket : sockets_) ::shutdown(socket.get(), SHUT_RDWR);
}

std::vector<MockRequest> MockServer::list_requests() {
  const std::lock_guard lock(mutex_);
  return requests_;
}

void MockServer::accept_connections() {
  for (int socket; (socket = ::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC)) >= 0;) {
    sockets_.emplace_back(socket);
    connection_threads_.emplace_back([this, socket] { serve_connection(socket); });
  }
}

void MockServer::serve_connection(int socket) {
  while (const auto request = receive_request(socket)) {
    std::unique_lock lock(mutex_);
    requests_.push_back(*request);
    const MockResponse response = handler_(*request);
    lock.unlock();
    const std::string text = format_response(response, request->method != "HEAD");
    const std::size_t chunk_bytes =
        response.chunk_delay.count() == 0 && !response.before_chunk ? text.size() : 4096;
    for (std::size_t offset = 0; offset < text.size(); offset += chunk_bytes) {
      if (response.before_chunk && !response.before_chunk()) return;
      if (::send(socket, &text[offset], std::min(chunk_bytes, text.size() - offset), MSG_NOSIGNAL) <
          0)
        return;
      std::this_thread::sleep_for(response.chunk_delay);
    }
    if (response.stalls) return;
    if (response.sent_byte_count < response.body.size() || !response.has_content_length) break;
  }
  ::shutdown(socket, SHUT_RDWR);
}

MockResponse serve_blob(const MockRequest& request, const std::string& blob) {
  const std::string range = request.get_header("range");
  if (range.empty()) return {.body = blob};
  const std::size_t first = std::stoul(range.substr(range.find('=') + 1));
  if (first >= blob.size()) return {.status = 416};
  const std::size_t last = std::min(std::stoul(range.substr(range.find('-') + 1)), blob.size() - 1);
  return {206,
          blob.substr(first, last + 1 - first),
          {concatenate("Content-Range: bytes ", first, "-", last, "/", blob.size())}};
}

}  // namespace rackpool::registry::testing
