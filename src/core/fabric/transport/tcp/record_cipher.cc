#include "core/fabric/transport/tcp/record_cipher.h"

#include <openssl/core_names.h>
#include <openssl/kdf.h>
#include <openssl/ssl.h>

#include <string_view>

namespace rackpool::tcp {
namespace {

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

}  // namespace

void RecordCipher::set_secret(Bytes traffic_secret) {
  std::array<unsigned char, 16> key{};
  cipher_.reset(EVP_CIPHER_CTX_new());
  if (!cipher_ || !expand_label(traffic_secret, "key", key) ||
      !expand_label(traffic_secret, "iv", base_nonce_) ||
      EVP_EncryptInit_ex(cipher_.get(), EVP_aes_128_gcm(), nullptr, key.data(), nullptr) != 1) {
    cipher_.reset();
  }
  OPENSSL_cleanse(key.data(), key.size());
}

bool RecordCipher::begin_record(const unsigned char* header, bool is_encrypting) {
  auto nonce = base_nonce_;
  for (std::size_t index = 0; index < sizeof sequence_number_; ++index)
    nonce[nonce.size() - 1 - index] ^= static_cast<unsigned char>(sequence_number_ >> (8 * index));
  ++sequence_number_;
  int size = 0;
  return cipher_ &&
         EVP_CipherInit_ex(cipher_.get(), nullptr, nullptr, nullptr, nonce.data(),
                           is_encrypting ? 1 : 0) == 1 &&
         EVP_CipherUpdate(cipher_.get(), nullptr, &size, header, SSL3_RT_HEADER_LENGTH) == 1;
}

std::optional<RecordCipher::Record> RecordCipher::decrypt_record(ByteQueue& input,
                                                                 MutableBytes buffer) {
  if (input.get_size() < SSL3_RT_HEADER_LENGTH) return std::nullopt;
  const auto* const header = reinterpret_cast<const unsigned char*>(input.get_bytes().data());
  const int body_bytes = header[3] << 8 | header[4];
  const std::size_t record_bytes = SSL3_RT_HEADER_LENGTH + body_bytes;
  int text_bytes = body_bytes - EVP_GCM_TLS_TAG_LEN;
  if (text_bytes <= 0 || record_bytes > kMaxRecordBytes) return Record{};
  if (input.get_size() < record_bytes) return std::nullopt;

  const unsigned char* const body = header + SSL3_RT_HEADER_LENGTH;
  auto* const text = reinterpret_cast<unsigned char*>(buffer.data());
  int size = 0;
  if (!begin_record(header, /*is_encrypting=*/false) ||
      EVP_DecryptUpdate(cipher_.get(), text, &size, body, text_bytes) != 1 ||
      EVP_CIPHER_CTX_ctrl(cipher_.get(), EVP_CTRL_AEAD_SET_TAG, EVP_GCM_TLS_TAG_LEN,
                          const_cast<unsigned char*>(body + text_bytes)) != 1 ||
      EVP_DecryptFinal_ex(cipher_.get(), text + text_bytes, &size) != 1) {
    return Record{};
  }
  input.consume(record_bytes);
  // Zeros of padding may follow the content type.
  while (text_bytes > 1 && text[text_bytes - 1] == 0) --text_bytes;
  return Record{text[text_bytes - 1], buffer.first(text_bytes - 1)};
}

bool RecordCipher::append_records(Bytes plaintext, ByteQueue& output) {
  while (!plaintext.empty()) {
    const std::size_t size = std::min<std::size_t>(plaintext.size(), SSL3_RT_MAX_PLAIN_LENGTH);
    if (!append_record(plaintext.first(size), output)) return false;
    plaintext = plaintext.subspan(size);
  }
  return true;
}

bool RecordCipher::append_record(Bytes plaintext, ByteQueue& output) {
  constexpr unsigned char kContentType = SSL3_RT_APPLICATION_DATA;
  const std::size_t body_bytes = plaintext.size() + sizeof kContentType + EVP_GCM_TLS_TAG_LEN;
  const std::array<unsigned char, SSL3_RT_HEADER_LENGTH> header{
      kContentType, TLS1_2_VERSION_MAJOR, TLS1_2_VERSION_MINOR,
      static_cast<unsigned char>(body_bytes >> 8), static_cast<unsigned char>(body_bytes)};
  const MutableBytes record = output.reserve(header.size() + body_bytes);
  unsigned char* const body =
      std::ranges::copy(header, reinterpret_cast<unsigned char*>(record.data())).out;
  unsigned char* const tag = body + body_bytes - EVP_GCM_TLS_TAG_LEN;
  EVP_CIPHER_CTX* const cipher = cipher_.get();
  int size = 0;
  const bool is_encrypted =
      begin_record(header.data(), /*is_encrypting=*/true) &&
      EVP_EncryptUpdate(cipher, body, &size,
                        reinterpret_cast<const unsigned char*>(plaintext.data()),
                        static_cast<int>(plaintext.size())) == 1 &&
      EVP_EncryptUpdate(cipher, body + plaintext.size(), &size, &kContentType, 1) == 1 &&
      EVP_EncryptFinal_ex(cipher, tag, &size) == 1 &&
      EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_AEAD_GET_TAG, EVP_GCM_TLS_TAG_LEN, tag) == 1;
  if (is_encrypted) output.commit(header.size() + body_bytes);
  return is_encrypted;
}

}  // namespace rackpool::tcp
