#include "core/fabric/transport/tcp/record_cipher.h"

// Its names for compatibility collide with those of OpenSSL.
#define NO_COMPAT_IMB_API_053
#include <intel-ipsec-mb.h>
#include <openssl/core_names.h>
#include <openssl/kdf.h>
#include <openssl/ssl.h>

#include <string_view>

namespace rackpool::tcp {
namespace {

constexpr std::size_t kTagBytes = 16;

bool expand_label(Bytes secret, std::string_view label, std::span<unsigned char> output) {
  const auto make_parameter = [](const char* name, Bytes bytes) {
    return OSSL_PARAM_construct_octet_string(name, const_cast<std::byte*>(bytes.data()),
                                             bytes.size());
  };
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  const std::array parameters{
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, const_cast<char*>("SHA256"), 0),
      make_parameter(OSSL_KDF_PARAM_KEY, secret),
      make_parameter(OSSL_KDF_PARAM_PREFIX, to_bytes("tls13 ")),
      make_parameter(OSSL_KDF_PARAM_LABEL, to_bytes(label)),
      OSSL_PARAM_construct_end()};
  const std::unique_ptr<EVP_KDF, decltype(&EVP_KDF_free)> function(
      EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr), EVP_KDF_free);
  const std::unique_ptr<EVP_KDF_CTX, decltype(&EVP_KDF_CTX_free)> context(
      EVP_KDF_CTX_new(function.get()), EVP_KDF_CTX_free);
  return EVP_KDF_derive(context.get(), output.data(), output.size(), parameters.data()) == 1;
}

// The table of the functions for this processor, or null. The functions of GCM only read it.
IMB_MGR* get_function_table() {
  static IMB_MGR* const table = []() -> IMB_MGR* {
    IMB_MGR* const manager = alloc_mb_mgr(0);
    IMB_ARCH architecture = IMB_ARCH_NONE;
    if (manager != nullptr) init_mb_mgr_auto(manager, &architecture);
    return architecture >= IMB_ARCH_SSE ? manager : nullptr;
  }();
  return table;
}

const unsigned char* to_octets(Bytes bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

}  // namespace

struct alignas(64) RecordCipher::ExpandedKey {
  ~ExpandedKey() { imb_clear_mem(&data, sizeof data); }
  gcm_key_data data;
};

RecordCipher::RecordCipher() = default;
RecordCipher::~RecordCipher() = default;

bool RecordCipher::is_supported() { return get_function_table() != nullptr; }

void RecordCipher::set_secret(Bytes traffic_secret) {
  std::array<unsigned char, 16> key{};
  // An exception must not unwind through OpenSSL's handshake.
  key_.reset(new (std::nothrow) ExpandedKey);
  if (key_ && is_supported() && expand_label(traffic_secret, "key", key) &&
      expand_label(traffic_secret, "iv", base_nonce_)) {
    IMB_AES128_GCM_PRE(get_function_table(), key.data(), &key_->data);
  } else {
    key_.reset();
  }
  OPENSSL_cleanse(key.data(), key.size());
}

RecordCipher::Nonce RecordCipher::take_nonce() {
  Nonce nonce = base_nonce_;
  for (std::size_t index = 0; index < sizeof sequence_number_; ++index)
    nonce[nonce.size() - 1 - index] ^= static_cast<unsigned char>(sequence_number_ >> (8 * index));
  ++sequence_number_;
  return nonce;
}

std::optional<RecordCipher::Record> RecordCipher::decrypt_record(ByteQueue& input,
                                                                 MutableBytes destination,
                                                                 ByteQueue& spare_buffer) {
  if (input.get_size() < SSL3_RT_HEADER_LENGTH) return std::nullopt;
  const unsigned char* const header = to_octets(input.get_bytes());
  const std::size_t body_bytes = header[3] << 8 | header[4];
  const std::size_t record_bytes = SSL3_RT_HEADER_LENGTH + body_bytes;
  if (body_bytes <= kTagBytes || record_bytes > kMaxRecordBytes || !key_) return Record{};
  if (input.get_size() < record_bytes) return std::nullopt;

  std::size_t text_bytes = body_bytes - kTagBytes;
  if (destination.size() < text_bytes) destination = spare_buffer.reserve(text_bytes);
  const unsigned char* const body = header + SSL3_RT_HEADER_LENGTH;
  auto* const text = reinterpret_cast<unsigned char*>(destination.data());
  gcm_context_data context;
  std::array<unsigned char, kTagBytes> tag;
  IMB_AES128_GCM_DEC(get_function_table(), &key_->data, &context, text, body, text_bytes,
                     take_nonce().data(), header, SSL3_RT_HEADER_LENGTH, tag.data(), tag.size());
  if (CRYPTO_memcmp(tag.data(), body + text_bytes, tag.size()) != 0) {
    std::fill_n(text, text_bytes, 0);
    return Record{};
  }
  input.consume(record_bytes);
  // Zeros of padding may follow the content type.
  while (text_bytes > 1 && text[text_bytes - 1] == 0) --text_bytes;
  return Record{text[text_bytes - 1], destination.first(text_bytes - 1)};
}

bool RecordCipher::append_records(Bytes plaintext, ByteQueue& output) {
  while (key_ && !plaintext.empty()) {
    const std::size_t size = std::min<std::size_t>(plaintext.size(), SSL3_RT_MAX_PLAIN_LENGTH);
    append_record(plaintext.first(size), output);
    plaintext = plaintext.subspan(size);
  }
  return key_ != nullptr;
}

void RecordCipher::append_record(Bytes plaintext, ByteQueue& output) {
  constexpr unsigned char kContentType = SSL3_RT_APPLICATION_DATA;
  const std::size_t body_bytes = plaintext.size() + sizeof kContentType + kTagBytes;
  const std::array<unsigned char, SSL3_RT_HEADER_LENGTH> header{
      kContentType, TLS1_2_VERSION_MAJOR, TLS1_2_VERSION_MINOR,
      static_cast<unsigned char>(body_bytes >> 8), static_cast<unsigned char>(body_bytes)};
  const MutableBytes record = output.extend(header.size() + body_bytes);
  unsigned char* const body =
      std::ranges::copy(header, reinterpret_cast<unsigned char*>(record.data())).out;
  IMB_MGR* const table = get_function_table();
  const gcm_key_data* const key = &key_->data;
  gcm_context_data context;
  IMB_AES128_GCM_INIT(table, key, &context, take_nonce().data(), header.data(), header.size());
  IMB_AES128_GCM_ENC_UPDATE(table, key, &context, body, to_octets(plaintext), plaintext.size());
  IMB_AES128_GCM_ENC_UPDATE(table, key, &context, body + plaintext.size(), &kContentType, 1);
  IMB_AES128_GCM_ENC_FINALIZE(table, key, &context, body + body_bytes - kTagBytes, kTagBytes);
}

}  // namespace rackpool::tcp
