// The peers: memcached through its text protocol, and a plain TCP stream.
#include <utility>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "core/base/errors.h"
#include "systems.h"

namespace rackpool::tcp_benchmark {
namespace {

namespace asio = boost::asio;
using Tcp = asio::ip::tcp;

asio::io_context& get_io_context() {
  static asio::io_context context;
  return context;
}

Tcp::endpoint make_endpoint(std::uint16_t port) { return {asio::ip::address_v4::loopback(), port}; }

constexpr std::size_t kSendBytes = std::size_t{1} << 20;

// Lifts Asio's default limit of 64 KiB per system call.
std::size_t transfer_all(const boost::system::error_code& error, std::size_t /*size*/) {
  return error ? 0 : SIZE_MAX;
}

}  // namespace

std::shared_ptr<Tcp::socket> connect_to(std::uint16_t port) {
  auto socket = std::make_shared<Tcp::socket>(get_io_context());
  wait_until("a server on port " + std::to_string(port), [&] {
    boost::system::error_code error;
    socket->close(error);
    return !socket->connect(make_endpoint(port), error);
  });
  socket->set_option(Tcp::no_delay(true));
  return socket;
}

Memcached::Memcached(const Settings& settings)
    : settings_(settings),
      port_(find_free_port()),
      // The default limit of 20 requests per event would interrupt a pipelined load.
      process_(settings, {"memcached", "--listen=127.0.0.1", concatenate("--port=", port_),
                          concatenate("--threads=", settings.server_cores.size()),
                          "--memory-limit=1024", "--max-reqs-per-event=1000", "--user=root"}) {
  const auto socket = connect_to(port_);
  std::string request;
  std::string value(settings.value_bytes, ' ');
  const std::string attributes = concatenate(" 0 0 ", value.size(), " noreply\r\n");
  for (std::uint64_t index = 0; index < settings.key_count; ++index) {
    fill_content(index * value.size(), std::as_writable_bytes(std::span(value)));
    request.append("set ").append(make_key(index).data(), kKeyBytes).append(attributes);
    request.append(value).append("\r\n");
  }
  asio::write(*socket, asio::buffer(request.append("mn\r\n")));
  std::array<char, 4> response{};
  asio::read(*socket, asio::buffer(response));
}

Step Memcached::make_lookup_step(std::size_t batch_size) const {
  // "VALUE <key> 0 <size>\r\n<value>\r\n" for each key, then "END\r\n".
  const std::size_t value_bytes = settings_.value_bytes;
  const std::size_t value_position = 6 + kKeyBytes + 5 + std::to_string(value_bytes).size();
  const std::size_t item_bytes = value_position + value_bytes + 2;
  return [=, socket = connect_to(port_), key_count = settings_.key_count, request = std::string(),
          indexes = std::vector<std::uint64_t>(batch_size),
          response =
              std::string(batch_size * item_bytes + 5, ' ')](std::mt19937_64& generator) mutable {
    request = "get";
    for (std::uint64_t& index : indexes) {
      index = generator() % key_count;
      request.append(" ").append(make_key(index).data(), kKeyBytes);
    }
    asio::write(*socket, asio::buffer(request.append("\r\n")));
    for (std::size_t size = 0; size < response.size();) {
      size += socket->read_some(asio::buffer(response) + size);
      if (size < response.size() && std::string_view(response.data(), size).ends_with("END\r\n")) {
        throw std::runtime_error("memcached lost a key");
      }
    }
    for (std::size_t item = 0; item < indexes.size(); ++item) {
      check_content(indexes[item] * value_bytes,
                    to_bytes(response).subspan(item * item_bytes + value_position, value_bytes));
    }
    return indexes.size();
  };
}

PlainStream::PlainStream(const Settings& settings)
    : settings_(settings), content_(settings.content_bytes) {
  fill_content(0, content_);
}

Step PlainStream::make_read_step() {
  Tcp::acceptor acceptor(get_io_context(), make_endpoint(0));
  const auto receiver = connect_to(acceptor.local_endpoint().port());
  const std::uint64_t first = senders_.size() * 37 * kSendBytes % content_.size();
  // The sender ends when the step, and with it the receiving socket, is destroyed.
  senders_.emplace_back([this, first, sender = acceptor.accept()]() mutable {
    pin_thread(settings_.server_cores);
    boost::system::error_code error;
    for (std::uint64_t offset = first; !error; offset = (offset + kSendBytes) % content_.size()) {
      asio::write(sender, asio::buffer(&content_[offset], kSendBytes), transfer_all, error);
    }
  });
  return [receiver, offset = first, size = content_.size(),
          output = std::vector<std::byte>(settings_.read_bytes)](
             std::mt19937_64& /*generator*/) mutable {
    asio::read(*receiver, asio::buffer(output.data(), output.size()), transfer_all);
    check_content(std::exchange(offset, (offset + output.size()) % size), output);
    return output.size();
  };
}

}  // namespace rackpool::tcp_benchmark
