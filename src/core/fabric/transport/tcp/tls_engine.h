// TLS between two byte queues, without any I/O. Its user moves many records per system call, where
// Asio's TLS stream moves one. See journal/decisions/tcp-round-trips.md.
#pragma once

#include "core/fabric/transport/tcp/byte_queue.h"
#include "core/fabric/transport/tcp/endpoint.h"
#include "core/fabric/transport/tcp/record_cipher.h"

namespace rackpool::tcp {

// One thread uses it at a time. After an error it is unusable, but its output may hold an alert.
class TlsEngine {
 public:
  TlsEngine(asio::ssl::context& context, TlsRole role);
  TlsEngine(const TlsEngine&) = delete;
  TlsEngine& operator=(const TlsEngine&) = delete;

  // Ciphertext from the peer, and for the peer.
  [[nodiscard]] ByteQueue& get_input() { return input_; }
  [[nodiscard]] ByteQueue& get_output() { return output_; }

  [[nodiscard]] bool is_established() const { return is_established_; }
  // Advances the handshake as far as the input allows.
  void continue_handshake(SystemError& error);
  // Returns how many bytes of `plaintext` it filled, which is 0 if it needs more input.
  [[nodiscard]] std::size_t decrypt_input(MutableBytes plaintext, SystemError& error);
  // Appends `plaintext` to the output.
  void encrypt_output(Bytes plaintext, SystemError& error);
  // If the output is empty, moves the next part of `plaintext` into it.
  void refill_output(ByteQueue& plaintext, SystemError& error);

  // The key log callback of every context.
  static void receive_secret(const SSL* ssl, const char* line);

 private:
  struct State {
    std::unique_ptr<SSL, decltype(&SSL_free)> ssl{nullptr, SSL_free};
    RecordCipher encryptor;
    RecordCipher decryptor;
    ByteQueue record_buffer;
    // The part of the latest record that `decrypt_input` has yet to return.
    Bytes pending_plaintext;
  };

  static const BIO_METHOD* get_queue_method();
  // Sets `error` after a failed OpenSSL call, unless that only ran out of input.
  void classify_failure(SystemError& error);

  ByteQueue input_;
  ByteQueue output_;
  // Unlike SSL_get_error, this does not need the thread's error queue cleared before each call.
  bool needs_input_ = false;
  bool is_established_ = false;
  TlsRole role_;
  // Null if OpenSSL was already unusable, in which case the handshake fails.
  OpenSslOwner<State> state_;
};

}  // namespace rackpool::tcp
