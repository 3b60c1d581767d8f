// Sends GETs and SETs of Zipf-distributed keys to a Redis server on loopback, compares every byte
// of the replies, and prints the number of commands and the seconds that they took.
#include <arpa/inet.h>
#include <fmt/format.h>
#include <netinet/tcp.h>
#include <sys/un.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <thread>

#include "core/base/errors.h"
#include "core/base/file_descriptor.h"
#include "qualification/load/zipf.h"

namespace rackpool {
namespace {

using Clock = std::chrono::steady_clock;

struct Options {
  std::uint16_t port = 0;
  std::string socket_path;
  std::string password;
  std::size_t thread_count = 4;
  std::size_t connection_count = 48;
  std::size_t depth = 1;
  std::size_t set_percent = 0;
  std::size_t key_count = 1'000'000;
  std::size_t value_bytes = 64;
  double duration_s = 1;
  bool fills = false;
};

// Requests that are sent together, and their replies.
struct Pipeline {
  // A value depends only on its key.
  void add_command(const Options& options, std::uint64_t key, bool is_set) {
    const std::string value =
        fmt::format("${}\r\n{:v<{}}\r\n", options.value_bytes, key, options.value_bytes);
    requests +=
        fmt::format("{}\r\n$16\r\nkey:{:012}\r\n{}", is_set ? "*3\r\n$3\r\nSET" : "*2\r\n$3\r\nGET",
                    key, is_set ? value : "");
    replies += is_set ? "+OK\r\n" : value;
  }

  std::string requests;
  std::string replies;
};

void send_requests(const FileDescriptor& socket, const Pipeline& pipeline) {
  RACKPOOL_ASSERT(::send(socket.get(), pipeline.requests.data(), pipeline.requests.size(), 0) ==
                  std::ssize(pipeline.requests));
}

void check_replies(const FileDescriptor& socket, const Pipeline& pipeline) {
  thread_local std::string buffer(1 << 16, '\0');
  for (std::string_view expected = pipeline.replies; !expected.empty();) {
    const ssize_t size = ::recv(socket.get(), buffer.data(), buffer.size(), 0);
    const std::string_view actual(buffer.data(), std::max<ssize_t>(size, 0));
    if (actual.empty() || !expected.starts_with(actual)) {
      fmt::print(stderr, "wrong reply: '{}'\n", actual.substr(0, 300));
      std::_Exit(1);
    }
    expected.remove_prefix(actual.size());
  }
}

FileDescriptor open_connection(const Options& options) {
  const bool is_tcp = options.socket_path.empty();
  FileDescriptor socket(::socket(is_tcp ? AF_INET : AF_UNIX, SOCK_STREAM, 0));
  const auto connect_to = [&](const auto& address) {
    return ::connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) ==
           0;
  };
  sockaddr_un path{AF_UNIX};
  options.socket_path.copy(path.sun_path, sizeof path.sun_path - 1);
  RACKPOOL_ASSERT(
      is_tcp ? connect_to(sockaddr_in{AF_INET, htons(options.port), {htonl(INADDR_LOOPBACK)}})
             : connect_to(path));
  const int is_enabled = 1;
  ::setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof is_enabled);
  const Pipeline authentication{fmt::format("AUTH {}\r\n", options.password), "+OK\r\n"};
  send_requests(socket, authentication);
  check_replies(socket, authentication);
  return socket;
}

void fill_keys(const Options& options) {
  const FileDescriptor socket = open_connection(options);
  for (std::uint64_t key = 0; key < options.key_count;) {
    Pipeline pipeline;
    for (int count = 0; count < 1000 && key < options.key_count; ++count)
      pipeline.add_command(options, key++, true);
    send_requests(socket, pipeline);
    check_replies(socket, pipeline);
  }
}

std::vector<Pipeline> draw_pipelines(const Options& options, std::uint64_t seed) {
  constexpr std::size_t kCommandCount = 1 << 17;
  const ZipfSampler keys(options.key_count, 0.99);
  Random random(seed);
  std::vector<Pipeline> pipelines(kCommandCount / options.depth);
  for (Pipeline& pipeline : pipelines) {
    for (std::size_t count = 0; count < options.depth; ++count)
      pipeline.add_command(options, keys.sample_rank(random),
                           random.draw_bits() % 100 < options.set_percent);
  }
  return pipelines;
}

// Each connection has one pipeline in flight. Returns the number of commands.
std::uint64_t run_client(const Options& options, const std::vector<Pipeline>& pipelines,
                         Clock::time_point end_time) {
  std::vector<FileDescriptor> sockets;
  while (sockets.size() * options.thread_count < options.connection_count)
    sockets.push_back(open_connection(options));
  std::uint64_t sent_count = 0;
  std::uint64_t checked_count = 0;
  for (bool is_running = true; is_running || checked_count < sent_count;) {
    for (const FileDescriptor& socket : sockets) {
      if (sent_count >= sockets.size())
        check_replies(socket, pipelines[checked_count++ % pipelines.size()]);
      if (is_running) send_requests(socket, pipelines[sent_count++ % pipelines.size()]);
    }
    is_running = is_running && Clock::now() < end_time;
  }
  return checked_count * options.depth;
}

void run_load(const Options& options) {
  std::vector<std::vector<Pipeline>> pipelines;
  while (pipelines.size() < options.thread_count)
    pipelines.push_back(draw_pipelines(options, Clock::now().time_since_epoch().count()));
  std::atomic<std::uint64_t> command_count = 0;
  const auto start_time = Clock::now();
  const auto end_time =
      start_time + std::chrono::microseconds(std::lround(options.duration_s * 1e6));
  {
    std::vector<std::jthread> threads;
    threads.reserve(pipelines.size());
    for (const std::vector<Pipeline>& own : pipelines)
      threads.emplace_back([&] { command_count += run_client(options, own, end_time); });
  }
  fmt::print("{} {}\n", command_count.load(),
             std::chrono::duration<double>(Clock::now() - start_time).count());
}

}  // namespace
}  // namespace rackpool

int main(int argc, char** argv) try {
  rackpool::Options options;
  CLI::App parser("A load generator for Redis servers that checks every reply");
  parser.add_option("--port", options.port);
  parser.add_option("--socket", options.socket_path);
  parser.add_option("--password", options.password)->required();
  parser.add_option("--threads", options.thread_count);
  parser.add_option("--connections", options.connection_count);
  parser.add_option("--depth", options.depth, "Commands in each pipeline");
  parser.add_option("--set-percent", options.set_percent);
  parser.add_option("--keys", options.key_count);
  parser.add_option("--value-bytes", options.value_bytes, "At least 12");
  parser.add_option("--seconds", options.duration_s);
  parser.add_flag("--fill", options.fills, "Only set every key once");
  CLI11_PARSE(parser, argc, argv);
  options.fills ? rackpool::fill_keys(options) : rackpool::run_load(options);
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
