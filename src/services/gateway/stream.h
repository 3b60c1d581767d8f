// Non-blocking sockets, with or without TLS.
#pragma once

#include <openssl/types.h>

#include <memory>
#include <optional>

#include "core/base/file_descriptor.h"
#include "rackpool/result.h"
#include "rackpool/types.h"
#include "services/gateway/options.h"

namespace rackpool::gateway {

// One thread uses it at a time. With TLS, the process must ignore SIGPIPE.
class Stream {
 public:
  // The most that a TLS record holds.
  static constexpr std::size_t kMinReceiveBytes = 16 << 10;

  // `tls_context` may be null.
  Stream(FileDescriptor socket, SSL_CTX* tls_context);

  [[nodiscard]] int get_descriptor() const { return socket_.get(); }
  // Both return the number of bytes, which is 0 if the socket is not ready, or nullopt after the
  // end of the stream or an error. `space` has at least kMinReceiveBytes, so that TLS retains no
  // plaintext that the socket's readiness does not show. A blocked send is repeated with the same
  // bytes, and maybe more.
  [[nodiscard]] std::optional<std::size_t> receive_bytes(MutableBytes space);
  [[nodiscard]] std::optional<std::size_t> send_bytes(Bytes bytes);
  // Whether the last `receive_bytes` must be repeated when the socket is writable.
  [[nodiscard]] bool is_receive_blocked_by_output() const { return is_receive_blocked_by_output_; }
  [[nodiscard]] bool has_unread_bytes() const;
  // Of an unfinished handshake or record.
  [[nodiscard]] std::size_t estimate_buffer_bytes() const;
  // Tells the peer that nothing more is sent.
  void end_output();

 private:
  FileDescriptor socket_;
  std::unique_ptr<SSL, void (*)(SSL*)> tls_;
  bool is_receive_blocked_by_output_ = false;
};

// The server's certificate and key. One thread uses it at a time.
class TlsIdentity {
 public:
  [[nodiscard]] static Result<TlsIdentity> load_files(const Options& options);

  // Loads the files again if they have changed. If that fails, it keeps the previous ones, and
  // tries again at the next call.
  [[nodiscard]] SSL_CTX* get_context();

 private:
  using FileTimes = std::array<std::filesystem::file_time_type, 2>;

  explicit TlsIdentity(const Options& options)
      : certificate_file_(options.certificate_file), key_file_(options.key_file) {}
  [[nodiscard]] FileTimes get_file_times() const;
  [[nodiscard]] Status load_context();

  std::filesystem::path certificate_file_;
  std::filesystem::path key_file_;
  FileTimes file_times_{};
  bool has_failed_load_ = false;
  std::shared_ptr<SSL_CTX> context_;
};

struct Listener {
  // Binds one of `options.addresses`.
  [[nodiscard]] static Result<Listener> bind_address(const std::string& address,
                                                     const Options& options);

  FileDescriptor socket;
  // With the port that was chosen for port 0.
  std::string address;
};

}  // namespace rackpool::gateway
