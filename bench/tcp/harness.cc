#include "harness.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <future>
#include <thread>

#include "core/base/errors.h"
#include "core/base/file_descriptor.h"
#include "tools/rack/process.h"

namespace rackpool::tcp_benchmark {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::uint64_t kWordIncrement = 0x9e3779b97f4a7c15;

}  // namespace

double measure_rate(const Settings& settings, const std::vector<Step>& steps, Duration duration) {
  const auto start = Clock::now();
  std::vector<std::future<std::uint64_t>> totals;
  totals.reserve(steps.size());
  for (const Step& step : steps) {
    totals.push_back(std::async(std::launch::async, [&] {
      pin_thread(settings.client_cores);
      std::mt19937_64 generator(std::random_device{}());
      std::uint64_t total = 0;
      while (Clock::now() - start < duration) total += step(generator);
      return total;
    }));
  }
  std::uint64_t total = 0;
  for (auto& thread_total : totals) total += thread_total.get();
  return static_cast<double>(total) / std::chrono::duration<double>(Clock::now() - start).count();
}

std::array<char, kKeyBytes> make_key(std::uint64_t key_index) {
  std::array<char, kKeyBytes> key{};
  for (char& digit : key) {
    digit = static_cast<char>('a' + key_index % 16);
    key_index /= 16;
  }
  return key;
}

void fill_content(std::uint64_t offset, MutableBytes output) {
  std::uint64_t word = offset / sizeof word * kWordIncrement;
  for (std::size_t position = 0; position < output.size(); position += sizeof word) {
    word += kWordIncrement;
    std::memcpy(&output[position], &word, sizeof word);
  }
}

void check_content(std::uint64_t offset, Bytes bytes) {
  std::uint64_t expected = offset / sizeof expected * kWordIncrement;
  std::uint64_t difference = 0;
  for (std::size_t position = 0; position < bytes.size(); position += sizeof expected) {
    std::uint64_t word = 0;
    std::memcpy(&word, &bytes[position], sizeof word);
    expected += kWordIncrement;
    difference |= word ^ expected;
  }
  if (difference != 0) throw std::runtime_error(concatenate("wrong bytes at offset ", offset));
}

void pin_thread(std::span<const int> cores, pid_t thread_id) {
  cpu_set_t set{};
  for (const int core : cores) CPU_SET(core, &set);
  sched_setaffinity(thread_id, sizeof set, &set);
}

std::uint16_t find_free_port() {
  const FileDescriptor probe(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  auto* const generic_address = reinterpret_cast<sockaddr*>(&address);
  if (bind(probe.get(), generic_address, size) != 0 ||
      getsockname(probe.get(), generic_address, &size) != 0) {
    get_or_throw<void>(make_system_error("cannot find a free port"));
  }
  return ntohs(address.sin_port);
}

void wait_until(const std::string& description, const std::function<bool()>& is_ready) {
  for (const auto deadline = Clock::now() + std::chrono::seconds(10); !is_ready();) {
    if (Clock::now() > deadline)
      throw std::runtime_error("timeout while waiting for " + description);
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
}

ServerProcess::ServerProcess(const Settings& settings, const std::vector<std::string>& arguments,
                             const char* program) {
  const std::vector<char*> pointers = rack::make_argument_vector(arguments);
  process_id_ = fork();
  if (process_id_ < 0) get_or_throw<void>(make_system_error("cannot start " + arguments[0]));
  if (process_id_ != 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  pin_thread(settings.server_cores);
  // The pool process gives itself this priority.
  setpriority(PRIO_PROCESS, 0, -15);
  dup2(open("/dev/null", O_WRONLY | O_CLOEXEC), STDOUT_FILENO);
  execvp(program != nullptr ? program : pointers[0], pointers.data());
  _exit(127);
}

ServerProcess::~ServerProcess() {
  kill(process_id_, SIGKILL);
  waitpid(process_id_, nullptr, 0);
}

}  // namespace rackpool::tcp_benchmark
