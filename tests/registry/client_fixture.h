#pragma once

#include <gmock/gmock.h>

#include <random>

#include "registry/mock_server.h"
#include "services/registry/client.h"
#include "support/result_matchers.h"

namespace rackpool::registry::testing {

// A client, and one blob in the repository "team/app" of a mock registry.
class ClientFixture : public ::testing::Test {
 protected:
  ClientFixture() {
    std::mt19937 generator(1);  // NOLINT: the contents must be reproducible.
    for (char& byte : blob_) byte = static_cast<char>(generator());
    descriptor_ = {compute_digest(to_bytes(blob_)), blob_.size()};
  }

  Client& get_client() {
    if (!client_) client_.emplace(options_);
    return *client_;
  }

  Result<std::string> read_range(const std::string& host, ByteRange range) {
    std::string bytes;
    const BlobSink sink = [&](Bytes part) {
      bytes.append(reinterpret_cast<const char*>(part.data()), part.size());
      return Status{};
    };
    return get_client()
        .stream_blob_range({host, "team/app"}, keychain_, descriptor_, range, sink)
        .map([&] { return bytes; });
  }

  // Succeeds only if the client delivers exactly `blob_`.
  Status read_blob(const std::string& host) {
    const auto bytes = read_range(host, {0, descriptor_.size});
    if (!bytes) return tl::unexpected(bytes.error());
    EXPECT_TRUE(*bytes == blob_);
    return {};
  }

  MockServer::Handler get_blob_handler() {
    return [this](const MockRequest& request) { return serve_blob(request, blob_); };
  }

  ClientOptions options_{.certificates_directory = {}, .retry_delay = std::chrono::milliseconds(1)};
  Keychain keychain_;
  std::string blob_ = std::string(300'000, '\0');
  Descriptor descriptor_;

 private:
  std::optional<Client> client_;
};

}  // namespace rackpool::registry::testing
