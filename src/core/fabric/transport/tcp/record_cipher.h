// Protects one direction of a TLS 1.3 connection with TLS_AES_128_GCM_SHA256, as kernel TLS
// does after a handshake (RFC 8446, sections 5.2, 5.3 and 7.3). Unlike SSL_write and SSL_read, it
// does not allocate, so it can run inside a read section, and it uses the processor's vector AES
// instructions, which OpenSSL 3.0 does not. See journal/decisions/tcp-cipher.md.
#pragma once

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

  RecordCipher();
  ~RecordCipher();

  // False if the processor lacks AES-NI.
  [[nodiscard]] static bool is_supported();
  // Nothing else may send a record under `traffic_secret`, because that would repeat a nonce.
  void set_secret(Bytes traffic_secret);
  // Returns false if `set_secret` has failed.
  [[nodiscard]] bool append_records(Bytes plaintext, ByteQueue& output);
  // Consumes one record, or returns nullopt if `input` has no whole one. The content is at
  // the start of `destination` if that is large enough, and otherwise in `spare_buffer`.
  [[nodiscard]] std::optional<Record> decrypt_record(ByteQueue& input, MutableBytes destination,
                                                     ByteQueue& spare_buffer);

 private:
  struct ExpandedKey;
  using Nonce = std::array<unsigned char, 12>;

  [[nodiscard]] Nonce take_nonce();
  void append_record(Bytes plaintext, ByteQueue& output);

  std::unique_ptr<ExpandedKey> key_;
  Nonce base_nonce_{};
  std::uint64_t sequence_number_ = 0;
};

}  // namespace rackpool::tcp
