#include "core/fabric/tcp/tls_engine.h"

#include <boost/asio/ssl/error.hpp>

namespace rackpool::tcp {
namespace {

// Small enough to stay in the processor's cache, and to let the peer decrypt meanwhile.
constexpr std::size_t kPartBytes = std::size_t{128} << 10;

// A node's threads run during `exit`, so OpenSSL must not free its state then. Only the first
// initialisation of a process decides that.
[[gnu::constructor]] void disable_cleanup_at_exit() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
}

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
    BIO_meth_set_write_ex(
        result, [](BIO* bio, const char* data, std::size_t size, std::size_t* count) {
          static_cast<TlsEngine*>(BIO_get_data(bio))->output_.append(to_bytes({data, size}));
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

TlsEngine::TlsEngine(asio::ssl::context& context, TlsRole role)
    : ssl_(SSL_new(context.native_handle()), SSL_free) {
  BIO* const bio = ssl_ ? BIO_new(get_queue_method()) : nullptr;
  if (bio == nullptr) throw std::bad_alloc();
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
  role == TlsRole::node ? SSL_set_connect_state(ssl_.get()) : SSL_set_accept_state(ssl_.get());
}

void TlsEngine::classify_failure(SystemError& error) {
  if (std::exchange(needs_input_, false)) return;
  const auto code = static_cast<int>(ERR_peek_last_error());
  ERR_clear_error();
  error = code != 0 ? SystemError(code, asio::error::get_ssl_category()) : asio::error::eof;
}

void TlsEngine::continue_handshake(SystemError& error) {
  if (SSL_do_handshake(ssl_.get()) != 1) classify_failure(error);
}

std::size_t TlsEngine::decrypt_input(MutableBytes plaintext, SystemError& error) {
  std::size_t total = 0;
  while (total < plaintext.size() && (input_.get_size() != 0 || SSL_pending(ssl_.get()) != 0)) {
    std::size_t size = 0;
    if (SSL_read_ex(ssl_.get(), &plaintext[total], plaintext.size() - total, &size) != 1) {
      classify_failure(error);
      break;
    }
    total += size;
  }
  return total;
}

void TlsEngine::refill_output(ByteQueue& plaintext, SystemError& error) {
  if (output_.get_size() != 0 || plaintext.get_size() == 0) return;
  // Equal parts, so that a response just above kPartBytes does not end in a tiny packet.
  const std::size_t part_count = std::max<std::size_t>(plaintext.get_size() / kPartBytes, 1);
  std::size_t size = plaintext.get_size() / part_count;
  if (SSL_write_ex(ssl_.get(), plaintext.get_bytes().data(), size, &size) == 1) {
    plaintext.consume(size);
  } else {
    needs_input_ = false;
    classify_failure(error);
  }
}

}  // namespace rackpool::tcp
