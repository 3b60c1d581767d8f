// The scenarios of test_progress.py and test_known_issues_progress.py.
#include <rackpool/page_cache.h>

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

// Every millisecond, finds the value "key" and overwrites it in the same read section.
void update_key_after_find(const Arguments&) {
  Application application;
  require_value(application.session.put({"default", "key"}, to_bytes("value")));
  print_line("ready");
  for (;; std::this_thread::sleep_for(1ms)) {
    ReadSection section = application.session.begin_read();
    std::ignore = section.find({"default", "key"});
    std::ignore = application.session.put({"default", "key"}, to_bytes("value"));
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

// Fills the index with pages, so that no bucket has a checksum, and prints its node id. At the end
// of the input, prints the result of `call`, which gets the names of 128 absent keys.
template <Status (*call)(Session&, const std::vector<std::string>&)>
void run_in_full_index(const Arguments&) {
  Application application;
  for (const std::string& name : make_names(4096))
    require_value(page_cache::insert_page(application.session, {"images", name}, to_bytes("page")));
  print_line(static_cast<std::uint32_t>(application.node.get_id()));
  wait_for_end_of_input();
  const Status status = call(application.session, make_names(128));
  print_result(status ? application.session.check_attached() : status);
}

Status get_absent_keys(Session& session, const std::vector<std::string>& names) {
  std::vector<Lookup> lookups;
  for (const std::string& name : names) lookups.push_back({{"default", name}});
  const Status status = session.get_batch(lookups);
  for (const Lookup& lookup : lookups) {
    require_condition(
        !status || (!lookup.result && lookup.result.error().code == ErrorCode::not_found),
        "a lookup of an absent key did not give not_found");
  }
  return status;
}

Status scan_all_keys(Session& session, const std::vector<std::string>&) {
  return session.scan({}, [](const ScanEntry&) { return true; });
}

Status insert_new_keys_atomically(Session& session, const std::vector<std::string>& names) {
  std::vector<Write> writes = make_writes(names);
  for (Write& write : writes) write.expected = kAbsent;
  return session.put_atomic(std::span(writes).first(kMaxAtomicWriteCount));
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

// Prints its node id, and publishes the same 64 values of 256 KiB atomically every 20 ms.
void publish_large_values(const Arguments&) {
  Application application;
  const std::string value(256 << 10, 'v');
  const std::vector<std::string> names = make_names(kMaxAtomicWriteCount);
  std::vector<Write> writes = make_writes(names);
  for (Write& write : writes) write.value = to_bytes(value);
  require_value(application.session.put_atomic(writes));
  print_line(static_cast<std::uint32_t>(application.node.get_id()));
  for (;; std::this_thread::sleep_for(20ms)) std::ignore = application.session.put_atomic(writes);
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
               {{"get_batch_beside_atomic_publishes", get_batch_beside_atomic_publishes},
                {"update_key_and_lock", update_key_and_lock},
                {"update_key_after_find", update_key_after_find},
                {"put_batch_of_new_keys", put_batch_of_new_keys},
                {"get_absent_keys", run_in_full_index<get_absent_keys>},
                {"scan_all_keys", run_in_full_index<scan_all_keys>},
                {"insert_new_keys_atomically", run_in_full_index<insert_new_keys_atomically>},
                {"put_atomic_beside_pages", put_atomic_beside_pages},
                {"publish_large_values", publish_large_values},
                {"hold_read_section", hold_read_section}});
}
