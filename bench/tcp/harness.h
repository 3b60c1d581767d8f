// What the systems under test share: their cores, their data and the timing loop. The benchmark
// throws std::runtime_error on any failure or wrong answer.
#pragma once

#include <sched.h>
#include <sys/types.h>

#include <array>
#include <functional>
#include <memory>
#include <random>
#include <stdexcept>
#include <string>
#include <vector>

#include "rackpool/result.h"
#include "rackpool/types.h"
#include "support/get_or_throw.h"

namespace rackpool::tcp_benchmark {

inline constexpr std::size_t kKeyBytes = 12;

struct Settings {
  // Every server runs on `server_cores`, and every client on `client_cores`.
  std::vector<int> server_cores;
  std::vector<int> client_cores;
  std::uint64_t key_count;
  // Both are multiples of 8.
  std::size_t value_bytes = 64;
  std::size_t read_bytes = std::size_t{1} << 20;
  // The size of the content that page reads and the stream deliver.
  std::uint64_t content_bytes;
  Duration run_duration;
  // Several devices divide `server_cores`, or share them if there are fewer cores than devices.
  std::uint32_t device_count = 1;
};

enum class Operation : std::uint8_t { get, put };

// One client thread's request. Returns how many keys or bytes it received and checked.
using Step = std::function<std::uint64_t(std::mt19937_64& generator)>;

// Runs each step in a loop on a thread of its own for `duration`, and returns the total per second.
double measure_rate(const Settings& settings, const std::vector<Step>& steps, Duration duration);

[[nodiscard]] std::array<char, kKeyBytes> make_key(std::uint64_t key_index);
// The content is one sequence of words, and a key's value is the range at key_index * value_bytes.
void fill_content(std::uint64_t offset, MutableBytes output);
void check_content(std::uint64_t offset, Bytes bytes);

// A `thread_id` of 0 is the calling thread.
void pin_thread(std::span<const int> cores, pid_t thread_id = 0);
[[nodiscard]] std::uint16_t find_free_port();
// Calls `is_ready` until it returns true, for at most 10 s.
void wait_until(const std::string& description, const std::function<bool()>& is_ready);

// A child process on the server cores, which ends with this object or this process.
class ServerProcess {
 public:
  // By default, `program` is the first argument.
  ServerProcess(const Settings& settings, const std::vector<std::string>& arguments,
                const char* program = nullptr);
  ServerProcess(const ServerProcess&) = delete;
  ServerProcess& operator=(const ServerProcess&) = delete;
  ~ServerProcess();

 private:
  pid_t process_id_;
};

}  // namespace rackpool::tcp_benchmark
