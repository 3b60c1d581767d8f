// The scenarios of test_known_issues_progress.py.
#include <rackpool/page_cache.h>
#include <sys/mman.h>

#include <csignal>
#include <semaphore>
#include <thread>

#include "scenario.h"

using namespace rackpool;
using namespace std::chrono_literals;

namespace {

std::vector<Write> make_writes(const std::vector<std::string>& names) {
  std::vector<Write> writes;
  for (const std::string& name : names) writes.push_back({{"default", name}, to_bytes("value")});
  return writes;
}

// One thread stalls on a page fault in the value of its put. Another overwrites two keys with up to
// 128 MiB, and prints the result. The stall lasts until the process is killed.
void overwrite_beside_stalled_put(const Arguments&) {
  static std::binary_semaphore stall_start(0);
  Application application;
  std::signal(SIGSEGV, [](int) {
    stall_start.release();
    while (true) pause();
  });
  const std::jthread thread([&] {
    const void* page = mmap(nullptr, 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    std::ignore = require_value(application.node.open_session())
                      .put({"first", "mapped"}, {static_cast<const std::byte*>(page), 4096});
  });
  stall_start.acquire();
  const std::string value(64 << 10, 'v');
  Result<Version> result;
  for (int count = 0; count < 2048 && result; ++count)
    result = application.session.put({count % 2 == 0 ? "first" : "second", "key"}, to_bytes(value));
  print_result(result);
}

// Reads 100 values of 1 MiB in one batch, while another node publishes two of the keys atomically.
void get_batch_beside_atomic_publishes(const Arguments&) {
  Application reader;
  Application writer;
  const std::vector<std::string> names = make_names(100);
  std::vector<std::byte> buffer(names.size() * kMaxValueBytes);
  std::vector<Lookup> lookups;
  for (const std::string& name : names) {
    const auto output = std::span(buffer).subspan(lookups.size() * kMaxValueBytes, kMaxValueBytes);
    require_value(reader.session.put({"default", name}, output));
    lookups.push_back({{"default", name}, output});
  }
  const std::jthread thread([&](const std::stop_token& stop_token) {
    std::vector<Write> writes = make_writes(names);
    for (; !stop_token.stop_requested(); std::this_thread::sleep_for(1ms))
      std::ignore = writer.session.put_atomic(std::span(writes).first(2));
  });
  print_line("ready");
  Status status;
  for (int count = 0; count < 5 && status; ++count) status = reader.session.get_batch(lookups);
  print_result(status);
}

// Every millisecond, overwrites the value "key", and acquires and releases the lock "job".
void update_key_and_lock(const Arguments&) {
  Application application;
  require_value(application.session.put({"default", "key"}, to_bytes("value")));
  print_line("ready");
  for (;; std::this_thread::sleep_for(1ms)) {
    std::ignore = application.session.put({"default", "key"}, to_bytes("value"));
    std::ignore = application.session.acquire_lock({"default", "job"}, 0s);
  }
}

// Prints its node id. At the end of the input, saves 256 new keys and then reads one.
void put_batch_of_new_keys(const Arguments&) {
  Application application;
  print_line(static_cast<std::uint32_t>(application.node.get_id()));
  wait_for_end_of_input();
  const std::vector<std::string> names = make_names(256);
  std::vector<Write> writes = make_writes(names);
  const Status status = application.session.put_batch(writes);
  print_result(status ? application.session.check_attached() : status);
}

// Publishes 64 new keys atomically, while another node inserts pages into the full index.
void put_atomic_beside_pages(const Arguments&) {
  Application writer;
  Application loader;
  std::atomic<int> page_count = 0;
  const std::jthread thread([&](const std::stop_token& stop_token) {
    for (; !stop_token.stop_requested(); ++page_count) {
      std::ignore = page_cache::insert_page(loader.session, {"images", std::to_string(page_count)},
                                            to_bytes("page"));
    }
  });
  while (page_count < 10'000) std::this_thread::sleep_for(1ms);
  const std::vector<std::string> names = make_names(kMaxAtomicWriteCount);
  std::vector<Write> writes = make_writes(names);
  print_result(writer.session.put_atomic(writes));
}

// Prints for how many milliseconds a read section stays open before its node is fenced.
void hold_read_section(const Arguments&) {
  Application application;
  require_value(application.session.put({"default", "key"}, to_bytes("value")));
  std::array<std::byte, 5> output;
  const auto start_time = std::chrono::steady_clock::now();
  ReadSection section = application.session.begin_read();
  const Result<ObjectView> view = section.find({"default", "key"});
  while (view->load(0, output)) std::this_thread::sleep_for(5ms);
  print_line((std::chrono::steady_clock::now() - start_time) / 1ms);
}

}  // namespace

int main(int argument_count, char** words) {
  run_scenario(argument_count, words,
               {{"overwrite_beside_stalled_put", overwrite_beside_stalled_put},
                {"get_batch_beside_atomic_publishes", get_batch_beside_atomic_publishes},
                {"update_key_and_lock", update_key_and_lock},
                {"put_batch_of_new_keys", put_batch_of_new_keys},
                {"put_atomic_beside_pages", put_atomic_beside_pages},
                {"hold_read_section", hold_read_section}});
}
