// The receiving side of a request, whose state lasts across retries and mirrors.
#pragma once

#include <atomic>
#include <optional>
#include <utility>

#include "services/registry/client.h"
#include "services/registry/http_transport.h"

namespace rackpool::registry {

// Why one attempt failed.
struct Failure {
  enum class Scope {
    attempt,   // Another attempt at the same endpoint may succeed.
    endpoint,  // Only another endpoint may succeed.
    call,      // The caller cancelled, or its sink failed.
  };
  Error error;
  Scope scope = Scope::endpoint;
  Duration retry_after{};
  // The HTTP status with which the request for the resource itself failed, or zero.
  long status = 0;
  // The attempt delivered bytes and then stalled, and other endpoints precede its resumption.
  bool is_deferred = false;
  // The attempt's longest wait for bytes of the response, if it has reached the resource's server.
  Duration max_idle_duration{};
  // A certificate, a TLS file or a token server's response is invalid, which says nothing about the
  // resource.
  bool is_setup_error = false;
  // Port 443 has rejected the credentials during an outage of port 80, which may be the registry's.
  bool is_port_80_retryable = false;
  // The server accepted the connection, and sent no response in time.
  bool is_header_timeout = false;
  // The server could not be reached, lost the connection, stalled or answered 5xx.
  bool is_server_down = false;
};

template <typename T>
using Attempt = tl::expected<T, Failure>;

[[nodiscard]] inline tl::unexpected<Failure> make_failure(
    ErrorCode code, std::string message, Failure::Scope scope = Failure::Scope::endpoint) {
  return tl::unexpected(Failure{{code, std::move(message)}, scope});
}

struct Endpoint;

class Download : public BodyReader {
 public:
  virtual void begin_attempt(const Endpoint& /*endpoint*/) {}
  // Called after an attempt has failed with the HTTP `status`. Returns whether the next request
  // differs in a way that may avoid this failure.
  virtual bool simplify_request(long /*status*/) { return false; }
  // May change the method, the body and the URL of an attempt's first request.
  virtual void complete_request(HttpRequest& /*request*/) const {}
  // Returns the headers of the next attempt.
  [[nodiscard]] virtual std::vector<std::string> get_request_headers() const = 0;
  [[nodiscard]] virtual BodyMode get_body_mode() const = 0;
  // Returns whether the next attempts use HEAD: if `is_preferred`, and a cache may have the bytes.
  virtual bool select_head_method(bool /*is_preferred*/) { return false; }
  // Returns how many bytes no further attempt has to fetch.
  [[nodiscard]] virtual std::uint64_t get_delivered_bytes() const = 0;
  // Whether the caller has every byte, even though the connection then failed.
  [[nodiscard]] virtual bool is_complete() const = 0;
  // Validates a 2xx response that ended without a transport failure.
  [[nodiscard]] virtual Attempt<void> finish_attempt() = 0;
};

// A document that is held in memory. Each attempt starts it again.
class DocumentDownload final : public Download {
 public:
  struct Options {
    std::string accepted_types;
    std::size_t max_bytes = 0;
    // Default: the digest in the response's Docker-Content-Digest header, if any.
    std::optional<ContentDigest> expected_digest;
    // Optional. Its error makes the request go to the next endpoint.
    std::function<Status(std::string_view text)> check_text;
    // Optional. Returns the cached text of the digest that a HEAD response announces.
    std::function<std::string(const ContentDigest&)> find_cached_text;
    // Optional. Called before the text grows to `size`, and may block. False cancels the request.
    std::function<bool(std::size_t size)> wait_for_memory;
  };

  explicit DocumentDownload(Options options) : options_(std::move(options)) {}

  bool begin_body(const HttpResponse& response) override;
  bool read_body(Bytes bytes) override;
  [[nodiscard]] std::vector<std::string> get_request_headers() const override;
  [[nodiscard]] BodyMode get_body_mode() const override {
    return uses_head_ ? BodyMode::omitted : BodyMode::decoded;
  }
  bool select_head_method(bool is_preferred) override {
    uses_head_ = is_preferred && options_.find_cached_text;
    return uses_head_;
  }
  [[nodiscard]] std::uint64_t get_delivered_bytes() const override { return 0; }
  [[nodiscard]] bool is_complete() const override { return false; }
  [[nodiscard]] Attempt<void> finish_attempt() override;

  // Of a finished download, in the expected or the announced algorithm.
  [[nodiscard]] const ContentDigest& get_digest() const { return digest_; }
  // Whether the response's Docker-Content-Digest header has that digest.
  [[nodiscard]] bool is_digest_announced() const {
    return announced_digest_ == digest_.to_string();
  }
  [[nodiscard]] std::string take_text() { return std::move(text_); }
  [[nodiscard]] std::uint64_t get_received_bytes() const { return received_bytes_; }

 private:
  // Returns false if the text cannot grow to `size`.
  bool reserve_text(std::uint64_t size);
  Attempt<void> load_cached_text();

  Options options_;
  std::string text_;
  std::string announced_digest_;
  ContentDigest digest_;
  bool is_oversized_ = false;
  bool is_cancelled_ = false;
  bool uses_head_ = false;
  std::uint64_t received_bytes_ = 0;
};

// A range of a blob. Each attempt resumes after the last byte that the sink received.
class BlobDownload : public Download {
 public:
  BlobDownload(std::uint64_t blob_size, ByteRange range, const BlobSink& sink,
               std::atomic<std::uint64_t>& received_bytes)
      : blob_size_(blob_size),
        range_(range),
        next_offset_(range.offset),
        sink_(sink),
        received_bytes_(received_bytes) {}

  bool begin_body(const HttpResponse& response) override;
  bool read_body(Bytes bytes) override;
  [[nodiscard]] std::vector<std::string> get_request_headers() const override;
  [[nodiscard]] BodyMode get_body_mode() const override { return BodyMode::raw; }
  [[nodiscard]] std::uint64_t get_delivered_bytes() const override {
    return next_offset_ - range_.offset;
  }
  [[nodiscard]] bool is_complete() const override {
    return !failure_ && range_.length != 0 && next_offset_ == get_end_offset();
  }
  [[nodiscard]] Attempt<void> finish_attempt() override;

  // A download that starts with kUnknownSize takes the size that a response states.
  [[nodiscard]] std::uint64_t get_blob_size() const { return blob_size_; }
  // Rejects a response with status 200 and no size, which may be an error page.
  void require_stated_size() { requires_stated_size_ = true; }

 protected:
  // Returns false if the range already ended there.
  bool extend_to_blob_end() {
    const std::uint64_t length = blob_size_ - range_.offset;
    return std::exchange(range_.length, length) != length;
  }
  bool reject_response(std::string message);

 private:
  [[nodiscard]] std::uint64_t get_end_offset() const { return range_.offset + range_.length; }

  std::uint64_t blob_size_;
  ByteRange range_;
  // The blob offset of the next byte for the sink.
  std::uint64_t next_offset_;
  // The blob offset of the next byte of the current response. At most `next_offset_` until the
  // range is complete.
  std::uint64_t response_offset_ = 0;
  bool requires_stated_size_ = false;
  std::optional<Failure> failure_;
  const BlobSink& sink_;
  std::atomic<std::uint64_t>& received_bytes_;
};

}  // namespace rackpool::registry
