// The scenarios of test_known_issues_containment.py.
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdlib>
#include <fstream>
#include <latch>
#include <random>
#include <thread>

#include "scenario.h"

namespace {

using namespace rackpool;
using namespace std::chrono_literals;
using std::chrono::steady_clock;

constexpr std::size_t kSavedKeyCount = 300, kOwnKeysPerSavedKey = 3, kValueBytes = 30'000;
constexpr std::size_t kContendedKeyCount = 64;
constexpr char kSavedByte = 'V';

void put_interleaved_values(const Arguments&) {
  Application application;
  const std::string saved_value(kValueBytes, kSavedByte), own_value(kValueBytes, 'f');
  int own_key_count = 0;
  for (const std::string& name : make_names(kSavedKeyCount)) {
    require_value(application.session.put({"other", name}, to_bytes(saved_value)));
    for (std::size_t index = 0; index < kOwnKeysPerSavedKey; ++index)
      require_value(
          application.session.put({"own", std::to_string(own_key_count++)}, to_bytes(own_value)));
  }
}

// Returns one address in each private anonymous page that holds a run of kSavedByte.
std::vector<void*> find_private_copies() {
  std::vector<void*> addresses;
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    if (line.find("rw-p 00000000 00:00 0") == line.npos || line.ends_with("[stack]")) continue;
    const std::uintptr_t end = std::stoull(line.substr(line.find('-') + 1), nullptr, 16);
    for (std::uintptr_t address = std::stoull(line, nullptr, 16) + 2048; address < end;
         address += 4096) {
      std::array<char, 256> bytes{};
      const iovec local{bytes.data(), bytes.size()};
      const iovec remote{reinterpret_cast<void*>(address), bytes.size()};
      process_vm_readv(getpid(), &local, 1, &remote, 1, 0);
      if (std::ranges::count(bytes, kSavedByte) == std::ssize(bytes))
        addresses.push_back(remote.iov_base);
    }
  }
  return addresses;
}

// process_vm_writev returns EFAULT for a page that was unmapped, where a store would raise SIGSEGV.
void issue_stray_stores(const std::stop_token& stop_token) {
  std::mt19937 generator;
  while (!stop_token.stop_requested()) {
    const std::vector<void*> addresses = find_private_copies();
    if (addresses.empty()) continue;
    char zero = 0;
    const iovec local{&zero, 1}, remote{addresses[generator() % addresses.size()], 1};
    for (int store_count = 0; store_count < 100'000; ++store_count)
      if (process_vm_writev(getpid(), &local, 1, &remote, 1, 0) < 0) break;
  }
}

void overwrite_with_stray_stores(const Arguments&) {
  Application application;
  const std::string value(kValueBytes, 'f');
  const std::jthread thread(issue_stray_stores);
  std::mt19937 generator;
  for (int put_count = 0; put_count < 60'000; ++put_count) {
    const std::string name = std::to_string(generator() % (kOwnKeysPerSavedKey * kSavedKeyCount));
    if (!application.session.put({"own", name}, to_bytes(value))) break;
  }
}

void count_lost_values(const Arguments&) {
  Application application;
  const std::string expected(kValueBytes, kSavedByte);
  print_line(std::ranges::count_if(make_names(kSavedKeyCount), [&](const std::string& name) {
    const auto value = application.session.get_string({"other", name});
    return !value || *value != expected;
  }));
}

// Argument: the session count. Those sessions write before and after a second node fills the quota.
// Prints the bytes of all accepted values.
void fill_quota(const Arguments& arguments) {
  Application first, second;
  const std::string value(3900, 'v');
  std::size_t value_count = 0;
  const auto insert_value = [&](Session& session) {
    const auto result = session.put({"default", std::to_string(value_count)}, to_bytes(value));
    if (result) ++value_count;
    return result;
  };
  std::vector<Session> sessions;
  while (sessions.size() < arguments.at(0))
    require_value(insert_value(sessions.emplace_back(require_value(first.node.open_session()))));
  while (insert_value(second.session)) {
  }
  while (insert_value(sessions[value_count % sessions.size()])) {
  }
  print_line(value_count * value.size());
}

// Arguments: the thread count, and the value's bytes. One thread fills the quota and prints the
// node id. After the end of input, all put inside read sections for 3 s. Prints the result of an
// erase.
void put_in_sections_at_quota(const Arguments& arguments) {
  Application application;
  const std::string value(arguments.at(1), 'v');
  std::atomic<std::size_t> key_count = 0;
  const auto insert_value = [&](Session& session) {
    return session.put({"default", std::to_string(key_count++)}, to_bytes(value));
  };
  while (insert_value(application.session)) {
  }
  print_line(static_cast<unsigned>(application.node.get_id()));
  wait_for_end_of_input();
  std::latch start(static_cast<std::ptrdiff_t>(arguments.at(0)));
  std::vector<std::jthread> threads(arguments.at(0));
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      Session session = require_value(application.node.open_session());
      start.arrive_and_wait();
      for (const auto end_time = steady_clock::now() + 3s; steady_clock::now() < end_time;) {
        const ReadSection section = session.begin_read();
        std::ignore = insert_value(session);
      }
    });
  }
  threads.clear();
  print_result(application.session.erase({"default", "0"}));
}

// Argument: RLIMIT_DATA in bytes.
void allocate_after_leave(const Arguments& arguments) {
  set_limit(RLIMIT_DATA, arguments.at(0));
  Application application;
  require_value(application.session.put({"default", "key"}, to_bytes("value")));
  application.node.leave();
  void* volatile memory = std::malloc(1 << 20);
  print_line(memory != nullptr ? "ok" : "malloc of 1 MiB failed");
  std::free(memory);
}

// Argument: RLIMIT_DATA in bytes.
void rejoin_after_fence(const Arguments& arguments) {
  set_limit(RLIMIT_DATA, arguments.at(0));
  Application application;
  print_result(application.session.put({"default", "key"}, to_bytes("value")));
  while (application.session.put({"default", "key"}, to_bytes("value")))
    std::this_thread::sleep_for(10ms);
  print_result(application.node.open_session(10s));
}

std::vector<Write> make_writes(std::string_view tenant, const std::vector<std::string>& names) {
  std::vector<Write> writes;
  for (const std::string& name : names) writes.push_back({{tenant, name}, to_bytes("v")});
  return writes;
}

// Runs until the process is killed.
void write_contended_keys(Node& node, bool is_atomic) {
  const std::vector<std::string> names = make_names(kContendedKeyCount);
  std::vector<Write> writes = make_writes("default", names);
  for (Session session = require_value(node.open_session());; std::this_thread::sleep_for(1ms)) {
    const Status status = is_atomic ? session.put_atomic(writes) : session.put_batch(writes);
    if (!status && status.error().code != ErrorCode::timeout)
      session = require_value(node.open_session());
  }
}

// Argument: the node id.
void publish_contended_keys(const Arguments& arguments) {
  Node node = require_value(Node::join({.node_id = static_cast<NodeId>(arguments.at(0))}));
  std::array<std::jthread, 8> threads;
  for (std::jthread& thread : threads)
    thread = std::jthread([&] { write_contended_keys(node, /*is_atomic=*/true); });
}

void overwrite_contended_keys(const Arguments&) {
  Node node = require_value(Node::join());
  write_contended_keys(node, /*is_atomic=*/false);
}

// Argument: the duration in ms. Prints the total ms of the calls that took over 50 ms.
void measure_blocked_time(const Arguments& arguments) {
  Application application;
  const std::vector<std::string> names = make_names(2);
  std::vector<Write> writes = make_writes("other", names);
  steady_clock::duration blocked_duration{};
  const auto end_time = steady_clock::now() + std::chrono::milliseconds(arguments.at(0));
  for (; steady_clock::now() < end_time; std::this_thread::sleep_for(1ms)) {
    const auto start_time = steady_clock::now();
    require_value(application.session.put_batch(writes));
    if (const auto duration = steady_clock::now() - start_time; duration > 50ms)
      blocked_duration += duration;
  }
  print_line(blocked_duration / 1ms);
}

}  // namespace

int main(int argument_count, char** words) {
  run_scenario(argument_count, words,
               {{"put_interleaved_values", put_interleaved_values},
                {"overwrite_with_stray_stores", overwrite_with_stray_stores},
                {"count_lost_values", count_lost_values},
                {"fill_quota", fill_quota},
                {"put_in_sections_at_quota", put_in_sections_at_quota},
                {"allocate_after_leave", allocate_after_leave},
                {"rejoin_after_fence", rejoin_after_fence},
                {"publish_contended_keys", publish_contended_keys},
                {"overwrite_contended_keys", overwrite_contended_keys},
                {"measure_blocked_time", measure_blocked_time}});
}
