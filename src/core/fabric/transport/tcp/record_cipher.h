// Protects one direction of a TLS 1.3 connection with TLS_AES_128_GCM_SHA256, as kernel TLS
// does after a handshake (RFC 8446, sections 5.2, 5.3 and 7.3). Unlike SSL_write and SSL_read, it
// does not allocate, so it can run inside a read section.
#pragma once

#include <openssl/evp.h>

#include <array>
#include <memory>
#include <optional>

#include "core/fabric/transport/tcp/byte_queue.h"

namespace rackpool::tcp {

// One thread uses it at a time.
class RecordCipher {
 public:
  static constexpr std::size_t kMaxRecordBytes = 5 + 16384 + 256;
  struct Record {
    // Zero if the record is invalid.
    int content_type = 0;
    Bytes content;
  };

  // Nothing else may send a record under `traffic_secret`, because that would repeat a nonce.
  void set_secret(Bytes traffic_secret);
  // Returns false if OpenSSL has failed, here or in `set_secret`.
  [[nodiscard]] bool append_records(Bytes plaintext, ByteQueue& output);
  // Consumes one record, or returns nullopt if `input` has no whole one. The content is in
  // `buffer`, which has kMaxRecordBytes.
  [[nodiscard]] std::optional<Record> decrypt_record(ByteQueue& input, MutableBytes buffer);

 private:
  // Sets the next nonce, and `header` as the associated data.
  [[nodiscard]] bool begin_record(const unsigned char* header, bool is_encrypting);
  [[nodiscard]] bool append_record(Bytes plaintext, ByteQueue& output);

  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher_{nullptr,
                                                                          EVP_CIPHER_CTX_free};
  std::array<unsigned char, 12> base_nonce_{};
  std::uint64_t sequence_number_ = 0;
};

}  // namespace rackpool::tcp
