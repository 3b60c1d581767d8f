// An HTTP server on loopback whose responses, faulty ones included, a test chooses.
#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "core/base/file_descriptor.h"

namespace rackpool::registry::testing {

struct MockRequest {
  std::string method;
  std::string target;
  // By lowercase name.
  std::map<std::string, std::string> headers;
  std::string body;

  [[nodiscard]] std::string get_header(const std::string& name) const {
    return headers.contains(name) ? headers.at(name) : "";
  }
};

struct MockResponse {
  int status = 200;
  std::string body;
  // "Name: value" lines.
  std::vector<std::string> headers;
  // If less than the body's size, the server sends only this many bytes and then closes the
  // connection, or with `stalls` leaves it open.
  std::size_t sent_byte_count = std::string::npos;
  bool stalls = false;
  // If false, the body ends where the connection does.
  bool has_content_length = true;
  // If not zero, the server waits this long after each 4 KiB.
  std::chrono::milliseconds chunk_delay{};
  // If set, it is called before each 4 KiB, and may block. If it returns false, the server sends
  // nothing more and leaves the connection open.
  std::function<bool()> before_chunk;
};

class MockServer {
 public:
  // Called for one request at a time.
  using Handler = std::function<MockResponse(const MockRequest&)>;

  explicit MockServer(Handler handler);
  ~MockServer();

  // Returns "127.0.0.1:PORT".
  [[nodiscard]] const std::string& get_host() const { return host_; }
  [[nodiscard]] std::vector<MockRequest> list_requests();

 private:
  void accept_connections();
  void serve_connection(int socket);

  Handler handler_;
  FileDescriptor listener_;
  std::string host_;
  std::mutex mutex_;
  std::vector<MockRequest> requests_;
  std::vector<FileDescriptor> sockets_;
  std::vector<std::jthread> connection_threads_;
  std::jthread accept_thread_;
};

// Answers `request` with `blob`, or with the part that its Range header names.
[[nodiscard]] MockResponse serve_blob(const MockRequest& request, const std::string& blob);

}  // namespace rackpool::registry::testing
