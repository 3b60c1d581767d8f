// The scenarios of the tests of stray stores. A stray store uses only a mapping that the library
// has made writable, and has no effect if there is none or if it raises SIGSEGV.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>

#include <csetjmp>
#include <csignal>
#include <cstring>
#include <fstream>
#include <thread>

#include "scenario.h"

using namespace rackpool;
using namespace std::chrono_literals;

namespace {

struct Mapping {
  std::span<char> bytes;
  std::uint64_t file_position;
};

std::string get_pool_path() {
  return canonical(std::filesystem::path(std::getenv("RACKPOOL_RACK")) / "pool");
}

// Lists the shared mappings whose path ends with `suffix`.
std::vector<Mapping> list_writable_mappings(const std::string& suffix = get_pool_path()) {
  std::vector<Mapping> mappings;
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    char* begin = nullptr;
    char* end = nullptr;
    std::uint64_t position = 0;
    if (line.ends_with(suffix) && line.find(" rw-s ") != std::string::npos &&
        std::sscanf(line.c_str(), "%p-%p rw-s %lx", &begin, &end, &position) == 3) {
      mappings.push_back({{begin, end}, position});
    }
  }
  return mappings;
}

// Returns false if `access` raises SIGSEGV.
bool try_access(const std::function<void()>& access) {
  static sigjmp_buf recovery_point;
  std::signal(SIGSEGV, [](int) { siglongjmp(recovery_point, 1); });
  if (sigsetjmp(recovery_point, 1) != 0) return false;
  access();
  return true;
}

// Zeroes the 32-byte header of each object of `key` in `mappings`. Returns whether there was one.
bool zero_header(const std::vector<Mapping>& mappings, Key key) {
  const std::string text = std::string(key.tenant).append(key.name);
  bool has_stored = false;
  for (const Mapping& mapping : mappings) {
    try_access([&] {
      void* const match =
          memmem(mapping.bytes.data(), mapping.bytes.size(), text.data(), text.size());
      if (match == nullptr) return;
      std::memset(static_cast<char*>(match) - 32, 0, 32);
      has_stored = true;
    });
  }
  return has_stored;
}

// Damages the value through a mapping of its own, as a stray store on a native pool could.
bool put_damaged_value(Session& session, Key key) {
  static const Mapping kFile = [] {
    const std::size_t size = std::filesystem::file_size(get_pool_path());
    void* const address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED,
                               open(get_pool_path().c_str(), O_RDWR), 0);
    return Mapping{{static_cast<char*>(address), size}};
  }();
  require_value(session.put(key, to_bytes("value")));
  return zero_header({kFile}, key);
}

// Argument: a number of rounds. In each, a node saves a value and fills every writable shared
// mapping with one byte. Prints the result of reading the value through a new node.
void fill_shared_mappings(const Arguments& arguments) {
  char byte = 0;
  for (const std::string& name : make_names(arguments[0])) {
    // Its session keeps the mappings of its incarnation, even if the stores get that fenced.
    std::optional<Application> faulty(std::in_place);
    require_value(faulty->session.put({"faulty", name}, to_bytes(name)));
    byte ^= 0x41;
    for (const Mapping& mapping : list_writable_mappings(""))
      try_access([&] { std::ranges::fill(mapping.bytes, byte); });
    std::ignore = faulty->session.put({"faulty", "later"}, to_bytes(name));
    faulty.reset();
    print_result(Application().session.get_string({"faulty", name}));
  }
}

// Arguments: a word, and the positions in the pool file at which to store it.
void store_word(const Arguments& arguments) {
  const Application application;
  const std::vector<Mapping> mappings = list_writable_mappings();
  for (const std::uint64_t position : std::span(arguments).subspan(1)) {
    for (const Mapping& mapping : mappings) {
      const std::uint64_t offset = position - mapping.file_position;
      if (offset < mapping.bytes.size())
        try_access([&] { std::memcpy(&mapping.bytes[offset], arguments.data(), 8); });
    }
  }
}

// Prints the id of a writer that has saved a value and left. At the end of the input the writer
// rejoins and overwrites the value. Prints the result of a put that then expects the first version.
void put_with_stale_version(const Arguments&) {
  const Key key{"default", "key"};
  Application reader;
  // The application that issues the stray store takes this node id, and not the writer's.
  std::optional<Application> placeholder(std::in_place);
  std::optional<Application> writer(std::in_place);
  const Version first_version = require_value(writer->session.put(key, to_bytes("first")));
  const NodeId writer_id = writer->node.get_id();
  writer.reset();
  placeholder.reset();
  print_line(static_cast<std::uint32_t>(writer_id));
  wait_for_end_of_input();
  placeholder.emplace();
  writer.emplace();
  require_condition(writer->node.get_id() == writer_id, "the writer has another node id");
  require_value(writer->session.put(key, to_bytes("second")));
  print_result(reader.session.put(key, to_bytes("stale"), first_version));
}

// Prints the result of overwriting one key with 256 MiB in total.
void overwrite_key(const Arguments&) {
  Application application;
  const std::string value(512 << 10, 'v');
  Result<Version> result;
  for (int count = 0; count < 512 && result; ++count)
    result = application.session.put({"default", "key"}, to_bytes(value));
  print_result(result);
}

void put_two_keys_atomically(const Arguments&) {
  Application application;
  std::array writes{Write{{"default", "first"}, to_bytes("value")},
                    Write{{"default", "second"}, to_bytes("value")}};
  print_line("ready");
  wait_for_end_of_input();
  print_result(application.session.put_atomic(writes));
}

// Destroys a value's header, and writes the first absent key that then reads as `corrupt`. Prints
// the result of reading the damaged key.
void write_colliding_key(const Arguments&) {
  Application application;
  Session& session = application.session;
  const Key damaged_key{"faulty", "damaged"};
  put_damaged_value(session, damaged_key);
  Application other;
  for (const std::string& name : make_names(1 << 20)) {
    if (other.session.get({"other", name}, {}).error().code != ErrorCode::corrupt) continue;
    std::ignore = other.session.put({"other", name}, to_bytes("value"));
    break;
  }
  print_result(other.session.get_string(damaged_key));
}

// Argument: the index's capacity. Fills the index, erases down to half of the capacity, and
// destroys 40 headers. Prints how many of 100,000 absent keys of another tenant read as `corrupt`.
void count_corrupt_absent_keys(const Arguments& arguments) {
  Application reader;
  Application writer;
  const std::vector<std::string> names = make_names(2 * arguments[0]);
  for (const std::string& name : names)
    std::ignore = reader.session.put({"default", name}, to_bytes("value"));
  for (const std::string& name : std::span(names).subspan(arguments[0] / 2))
    std::ignore = reader.session.erase({"default", name});
  for (const std::string& name : std::span(names).last(40))
    put_damaged_value(writer.session, {"faulty", name});
  std::this_thread::sleep_for(1s);
  int corrupt_count = 0;
  for (const std::string& name : make_names(100'000))
    corrupt_count += reader.session.get({"other", name}, {}).error().code == ErrorCode::corrupt;
  print_line(corrupt_count);
}

// Saves "key" while another thread populates a mapping, and stores into its header 300 ms later.
void store_during_populate(const Arguments&) {
  Application application;
  require_value(application.session.put({"default", "first"}, to_bytes("opens a segment")));
  std::this_thread::sleep_for(10ms);
  // Reading /proc/self/maps would wait for the address-space lock too.
  std::vector<Mapping> mappings = list_writable_mappings();
  std::erase_if(mappings, [](const Mapping& mapping) { return mapping.file_position < 4 << 20; });
  prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
  const std::jthread thread([] {
    mmap(nullptr, std::size_t{2} << 30, PROT_READ | PROT_WRITE,
         MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
  });
  std::this_thread::sleep_for(5ms);
  require_value(application.session.put({"default", "key"}, to_bytes("saved")));
  std::this_thread::sleep_for(300ms);
  zero_header(mappings, {"default", "key"});
}

}  // namespace

int main(int argument_count, char** words) {
  run_scenario(argument_count, words,
               {{"store_word", store_word},
                {"fill_shared_mappings", fill_shared_mappings},
                {"put_with_stale_version", put_with_stale_version},
                {"overwrite_key", overwrite_key},
                {"put_two_keys_atomically", put_two_keys_atomically},
                {"write_colliding_key", write_colliding_key},
                {"count_corrupt_absent_keys", count_corrupt_absent_keys},
                {"store_during_populate", store_during_populate}});
}
