// The peer of several devices: a Redis cluster in which each primary has one replica.
#include <utility>

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <boost/crc.hpp>

#include "core/base/errors.h"
#include "systems.h"

namespace rackpool::tcp_benchmark {
namespace {

namespace asio = boost::asio;

// The program that Debian's redis-server links to.
constexpr const char* kRedisProgram = "/usr/bin/redis-check-rdb";
constexpr std::size_t kSlotCount = 16384;
constexpr std::size_t kMinPrimaryCount = 3;

// Returns the reply to an inline command, which must be short.
std::string run_command(std::uint16_t port, const std::string& command) {
  const auto socket = connect_to(port);
  asio::write(*socket, asio::buffer(command + "\r\n"));
  std::string reply(8192, '\0');
  reply.resize(socket->read_some(asio::buffer(reply)));
  return reply;
}

void wait_for_reply(std::uint16_t port, const std::string& command, std::string_view expected) {
  wait_until(concatenate("'", expected, "' in the reply to ", command),
             [&] { return run_command(port, command).find(expected) != std::string::npos; });
}

// Sends each primary its share of a batch as one pipeline, and then reads all replies.
class ClusterClient {
 public:
  ClusterClient(std::span<const std::uint16_t> ports, std::size_t value_bytes)
      : value_(value_bytes, ' '), value_header_(concatenate("$", value_bytes, "\r\n")) {
    for (const std::uint16_t port : ports) primaries_.push_back({connect_to(port)});
  }

  void add_command(Operation operation, std::uint64_t key_index) {
    static_assert(kKeyBytes == 12);
    const std::array key = make_key(key_index);
    boost::crc_xmodem_t checksum;
    checksum.process_bytes(key.data(), key.size());
    Primary& primary = primaries_[checksum() % kSlotCount * primaries_.size() / kSlotCount];
    primary.key_indexes.push_back(key_index);
    primary.request.append(operation == Operation::get ? "*2\r\n$3\r\nGET" : "*3\r\n$3\r\nSET");
    primary.request.append("\r\n$12\r\n").append(key.data(), key.size()).append("\r\n");
    if (operation == Operation::get) return;
    fill_content(key_index * value_.size(), std::as_writable_bytes(std::span(value_)));
    primary.request.append(value_header_).append(value_).append("\r\n");
  }

  // As a put of RackPool, a batch of SETs is complete once the replicas have it.
  void execute_commands(Operation operation) {
    for (Primary& primary : primaries_) {
      if (primary.key_indexes.empty()) continue;
      if (operation == Operation::put) primary.request.append("WAIT 1 0\r\n");
      asio::write(*primary.socket, asio::buffer(std::exchange(primary.request, {})));
    }
    for (Primary& primary : primaries_) {
      if (primary.key_indexes.empty()) continue;
      operation == Operation::get ? receive_values(primary) : receive_confirmations(primary);
      primary.key_indexes.clear();
    }
  }

 private:
  struct Primary {
    std::shared_ptr<asio::ip::tcp::socket> socket;
    std::string request;
    std::vector<std::uint64_t> key_indexes;
  };

  void receive_values(const Primary& primary) {
    const std::size_t item_bytes = value_header_.size() + value_.size() + 2;
    reply_.resize(primary.key_indexes.size() * item_bytes);
    asio::read(*primary.socket, asio::buffer(reply_));
    for (std::size_t position = value_header_.size(); const auto index : primary.key_indexes) {
      check_content(index * value_.size(), to_bytes(reply_).subspan(position, value_.size()));
      position += item_bytes;
    }
  }

  void receive_confirmations(const Primary& primary) {
    reply_.resize(primary.key_indexes.size() * std::string_view("+OK\r\n").size() + 4);
    asio::read(*primary.socket, asio::buffer(reply_));
    if (!reply_.ends_with("+OK\r\n:1\r\n")) throw std::runtime_error("Redis replied " + reply_);
  }

  std::string value_;
  const std::string value_header_;
  std::string reply_;
  std::vector<Primary> primaries_;
};

}  // namespace

RedisCluster::RedisCluster(const Settings& settings) : settings_(settings) {
  const std::size_t count = std::max<std::size_t>(settings.server_cores.size(), kMinPrimaryCount);
  std::vector<std::uint16_t> ports;
  for (std::size_t index = 0; index < 2 * count; ++index) {
    const std::string port = std::to_string(ports.emplace_back(find_free_port()));
    const std::string bus_port = std::to_string(find_free_port());
    processes_.emplace_back(
        settings,
        std::vector<std::string>{"redis-server", "--bind", "127.0.0.1", "--port", port, "--save",
                                 "", "--dir", directory_.get_path(), "--dbfilename", port + ".rdb",
                                 "--repl-diskless-sync-delay", "0", "--cluster-enabled", "yes",
                                 "--cluster-port", bus_port, "--cluster-config-file", port},
        kRedisProgram);
    wait_for_reply(ports.back(), "PING", "+PONG");
    for (const std::uint16_t other : std::span(ports).first(index))
      wait_for_reply(other, concatenate("CLUSTER MEET 127.0.0.1 ", port, " ", bus_port), "+OK");
  }
  const auto get_first_slot = [&](std::size_t index) {
    return (index * kSlotCount + count - 1) / count;
  };
  for (std::size_t index = 0; index < count; ++index) {
    wait_for_reply(ports[index],
                   concatenate("CLUSTER ADDSLOTSRANGE ", get_first_slot(index), " ",
                               get_first_slot(index + 1) - 1),
                   "+OK");
    // The reply is "$40\r\n", the id and "\r\n".
    const std::string id = run_command(ports[index], "CLUSTER MYID").substr(5, 40);
    wait_for_reply(ports[count + index], "CLUSTER REPLICATE " + id, "+OK");
  }
  primary_ports_.assign(ports.begin(), ports.begin() + static_cast<std::ptrdiff_t>(count));
  for (const std::uint16_t port : primary_ports_) {
    wait_for_reply(port, "CLUSTER INFO", "cluster_state:ok");
    wait_for_reply(port, "INFO replication", "state=online");
  }
  ClusterClient client(primary_ports_, settings.value_bytes);
  for (std::uint64_t index = 0; index < settings.key_count; ++index)
    client.add_command(Operation::put, index);
  client.execute_commands(Operation::put);
}

Step RedisCluster::make_batch_step(Operation operation, std::size_t batch_size) const {
  return [=, client = ClusterClient(primary_ports_, settings_.value_bytes),
          key_count = settings_.key_count](std::mt19937_64& generator) mutable {
    for (std::size_t index = 0; index < batch_size; ++index)
      client.add_command(operation, generator() % key_count);
    client.execute_commands(operation);
    return batch_size;
  };
}

}  // namespace rackpool::tcp_benchmark
