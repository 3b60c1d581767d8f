#include "core/fabric/transport/tcp/tls_engine.h"

#include <boost/asio/ssl/error.hpp>

namespace rackpool::tcp {
namespace {

// Small enough to stay in the processor's cache, and to let the peer decrypt meanwhile.
constexpr std::size_t kPartBytes = std::size_t{128} << 10;

}  // namespace

// OpenSSL's memory BIO would add a copy of the input, and zero the output before each use.
const BIO_METHOD* TlsEngine::get_queue_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* const result = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "byte queues");
    if (result == nullptr) throw std::bad_alloc();
    BIO_meth_set_read_ex(result, [](BIO* bio, char* data, std::size_t size, std::size_t* count) {
      auto& engine = *static_cast<TlsEngine*>(BIO_get_data(bio));
      *count = engine.input_.move_to(std::as_writable_bytes(std::span(data, size)));
      engine.needs_input_ = *count == 0;
      engine.needs_input_ ? BIO_set_retry_read(bio) : BIO_clear_retry_flags(bio);
      return engine.needs_input_ ? 0 : 1;
    });
    BIO_meth_set_write_ex(result,
                          [](BIO* bio, const char* data, std::size_t size, std::size_t* count) {
                            auto& engine = *static_cast<TlsEngine*>(BIO_get_data(bio));
                            // A later alert would repeat a nonce of the RecordCipher.
                            if (!engine.is_established_)
                              engine.output_.append(to_bytes({data, size}));
                            *count = size;
                            return 1;
                          });
    BIO_meth_set_ctrl(result, [](BIO* /*bio*/, int command, long /*number*/, void* /*pointer*/) {
      return command == BIO_CTRL_FLUSH ? 1L : 0L;
    });
    return result;
  }();
  return method;
}

TlsEngine::TlsEngine(asio::ssl::context& context, TlsRole role) : role_(role) {
  const OpenSslScope scope;
  if (!scope.is_usable()) return;
  state_.reset(new State);
  if (role == TlsRole::node)
    std::ignore = state_->record_buffer.reserve(RecordCipher::kMaxRecordBytes);
  SSL* const ssl = SSL_new(context.native_handle());
  state_->ssl.reset(ssl);
  BIO* const bio = ssl != nullptr ? BIO_new(get_queue_method()) : nullptr;
  if (bio == nullptr) throw std::bad_alloc();
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl, bio, bio);
  role == TlsRole::node ? SSL_set_connect_state(ssl) : SSL_set_accept_state(ssl);
}

void TlsEngine::receive_secret(const SSL* ssl, const char* line) {
  const bool is_client_secret = std::string_view(line).starts_with("CLIENT_TRAFFIC_SECRET_0 ");
  if (!is_client_secret && !std::string_view(line).starts_with("SERVER_TRAFFIC_SECRET_0 ")) return;
  const auto& engine = *static_cast<TlsEngine*>(BIO_get_data(SSL_get_rbio(ssl)));
  const bool is_own_secret = is_client_secret == (engine.role_ == TlsRole::node);
  RecordCipher& cipher = is_own_secret ? engine.state_->encryptor : engine.state_->decryptor;
  std::array<unsigned char, EVP_MAX_MD_SIZE> secret{};
  std::size_t size = 0;
  if (OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), &size, std::strrchr(line, ' ') + 1, 0) ==
      1)
    cipher.set_secret(std::as_bytes(std::span(secret).first(size)));
  OPENSSL_cleanse(secret.data(), secret.size());
}

void TlsEngine::classify_failure(SystemError& error) {
  if (std::exchange(needs_input_, false)) return;
  int code = 0;
  if (const OpenSslScope scope; scope.is_usable()) {
    code = static_cast<int>(ERR_peek_last_error());
    ERR_clear_error();
  }
  error = code != 0 ? SystemError(code, asio::error::get_ssl_category()) : asio::error::eof;
}

void TlsEngine::continue_handshake(SystemError& error) {
  if (const OpenSslScope scope; scope.is_usable() && !is_established_) {
    is_established_ = SSL_do_handshake(state_->ssl.get()) == 1;
    if (is_established_) state_->ssl.reset();
  }
  if (!is_established_) classify_failure(error);
}

std::size_t TlsEngine::decrypt_input(MutableBytes plaintext, SystemError& error) {
  const auto set_error = [&error](int reason) {
    error.assign(static_cast<int>(ERR_PACK(ERR_LIB_SSL, 0, reason)),
                 asio::error::get_ssl_category());
  };
  Bytes& pending = state_->pending_plaintext;
  std::size_t total = 0;
  while (!error) {
    const std::size_t size = std::min(pending.size(), plaintext.size() - total);
    std::ranges::copy(pending.first(size), plaintext.subspan(total).begin());
    pending = pending.subspan(size);
    total += size;
    if (total == plaintext.size()) break;
    const auto record =
        state_->decryptor.decrypt_record(input_, plaintext.subspan(total), state_->record_buffer);
    if (!record) break;
    if (record->content_type == SSL3_RT_APPLICATION_DATA) {
      if (record->content.data() == &plaintext[total]) {
        total += record->content.size();
      } else {
        pending = record->content;
      }
    } else if (record->content_type == SSL3_RT_ALERT && record->content.size() == 2) {
      set_error(SSL_AD_REASON_OFFSET + std::to_integer<int>(record->content[1]));
    } else {
      // Neither side sends a session ticket or a key update.
      set_error(record->content_type == 0 ? SSL_R_DECRYPTION_FAILED_OR_BAD_RECORD_MAC
                                          : SSL_R_UNEXPECTED_RECORD);
    }
  }
  return total;
}

void TlsEngine::refill_output(ByteQueue& plaintext, SystemError& error) {
  if (output_.get_size() != 0 || plaintext.get_size() == 0) return;
  // Equal parts, so that a response just above kPartBytes does not end in a tiny packet.
  const std::size_t part_count = std::max<std::size_t>(plaintext.get_size() / kPartBytes, 1);
  const std::size_t size = plaintext.get_size() / part_count;
  encrypt_output(plaintext.get_bytes().first(size), error);
  plaintext.consume(size);
}

void TlsEngine::encrypt_output(Bytes plaintext, SystemError& error) {
  if (is_established_ && state_->encryptor.append_records(plaintext, output_)) return;
  needs_input_ = false;
  classify_failure(error);
}

}  // namespace rackpool::tcp
