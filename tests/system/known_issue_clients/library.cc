// The scenarios of test_library_limits.py.
#include <rackpool/page_cache.h>
#include <rackpool/rackpool.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <csetjmp>
#include <csignal>
#include <fstream>
#include <thread>

#include "scenario.h"

using namespace rackpool;
using namespace std::chrono_literals;

namespace {

thread_local int malloc_count = 0;

constexpr Key kKey{"default", "key"};

void hold_section_until_fenced(Session& session) {
  require_value(session.put(kKey, to_bytes("value")));
  ReadSection section = session.begin_read();
  const Result<ObjectView> view = section.find(kKey);
  for (std::array<std::byte, 5> output; view->load(0, output);) std::this_thread::sleep_for(10ms);
}

// Argument: the address space to allow beyond what the joined process uses, in bytes. Gets the node
// fenced, and prints the result of opening a new session while the old one exists.
void rejoin_with_address_space_limit(const Arguments& arguments) {
  Application application;
  std::uint64_t page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count;
  set_limit(RLIMIT_AS, page_count * getpagesize() + arguments[0]);
  hold_section_until_fenced(application.session);
  print_result(application.node.open_session(3s));
}

// Argument: the address space to allow, in bytes. Prints the result of a join.
void join_with_address_space_limit(const Arguments& arguments) {
  set_limit(RLIMIT_AS, arguments[0]);
  print_result(Node::join());
}

// As above, after a node has left whose session still exists.
void join_again_with_address_space_limit(const Arguments& arguments) {
  Application application;
  application.node.leave();
  require_condition(!application.session.get(kKey, {}), "a call after leave");
  join_with_address_space_limit(arguments);
}

void stay_joined(const Arguments&) {
  const Application application;
  print_line("joined");
  wait_for_end_of_input();
}

// Prints the number of descriptors that three fenced sessions keep open.
void count_descriptors_of_fenced_sessions(const Arguments&) {
  const auto count_descriptors = [] {
    return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd"));
  };
  Application application;
  std::vector<Session> fenced_sessions;
  for (int fence_count = 0; fence_count < 3; ++fence_count) {
    hold_section_until_fenced(application.session);
    fenced_sessions.push_back(
        std::exchange(application.session, require_value(application.node.open_session())));
  }
  application.node.leave();
  const auto descriptor_count = count_descriptors();
  fenced_sessions.clear();
  print_line(descriptor_count - count_descriptors());
}

// Threads make calls before and during each fence and rejoin, and once more afterwards.
void use_sessions_across_fences(const Arguments&) {
  Application application;
  const auto use_session = [](const std::stop_token& stop_token, Session session) {
    const auto is_fenced = [](const auto& result) {
      return !result && result.error().code == ErrorCode::fenced;
    };
    constexpr Key kBusyKey{"default", "busy"};
    std::vector<std::byte> value(16 << 10);
    for (bool has_rejoined = false; !has_rejoined;) {
      has_rejoined = stop_token.stop_requested();
      const int fenced_count = is_fenced(session.put(kBusyKey, value, kAbsent)) +
                               is_fenced(session.get(kBusyKey, value)) +
                               is_fenced(session.acquire_lock(kBusyKey, 0s)) +
                               is_fenced(session.erase({"default", "absent"}));
      require_condition(!has_rejoined || fenced_count == 4, "a fenced session's call");
    }
  };
  for (int fence_count = 0; fence_count < 3; ++fence_count) {
    std::array<std::jthread, 3> threads;
    for (std::jthread& thread : threads)
      thread = std::jthread(use_session, require_value(application.node.open_session()));
    hold_section_until_fenced(application.session);
    application.session = require_value(application.node.open_session());
  }
  print_line("ok");
}

void read_pages_at_thread_limit(const Arguments&) {
  Application application;
  std::vector<std::byte> output(16 << 20);
  PageReader reader({kKey, output.size(), [](std::uint64_t, MutableBytes bytes) {
                       std::ranges::fill(bytes, std::byte{7});
                       std::this_thread::sleep_for(20ms);
                       return Status{};
                     }});
  set_limit(RLIMIT_NPROC, 0);
  // The limit does not apply to root. The raw system call changes only this thread's user.
  require_condition(geteuid() != 0 || syscall(SYS_setuid, 65534) == 0, "setuid");
  print_result(reader.read(application.session, 0, output));
}

void join_in_deleted_directory(const Arguments&) {
  const auto directory = std::filesystem::path(std::getenv("RACKPOOL_RACK")) / "deleted";
  create_directory(directory);
  current_path(directory);
  remove(directory);
  rackpool_node* node = nullptr;
  print_line(rackpool_join("rack", &node) == RACKPOOL_OK ? "ok" : "error");
}

void look_up_too_many_pages(const Arguments&) {
  Application application;
  std::vector<Lookup> lookups(page_cache::kMaxPageBatchSize + 1, Lookup{kKey});
  print_result(
      page_cache::look_up_pages(application.session, lookups, page_cache::PageAccess::probe));
}

// Reads past the end of a file twice. The handler relies on SA_NODEFER for the signal mask.
void handle_two_bus_errors(const Arguments&) {
  static sigjmp_buf recovery_point;
  struct sigaction action = {};
  action.sa_handler = [](int) { siglongjmp(recovery_point, 1); };
  action.sa_flags = SA_NODEFER;
  sigaction(SIGBUS, &action, nullptr);
  const Application application;
  const auto* bytes = static_cast<volatile char*>(
      mmap(nullptr, 4096, PROT_READ, MAP_SHARED, memfd_create("empty", 0), 0));
  if (sigsetjmp(recovery_point, 0) == 0) print_line(*bytes);
  if (sigsetjmp(recovery_point, 0) == 0) print_line(*bytes);
  print_line("ok");
}

void ignore_three_bus_errors(const Arguments&) {
  struct sigaction action = {};
  action.sa_handler = SIG_IGN;
  action.sa_flags = SA_RESETHAND;
  sigaction(SIGBUS, &action, nullptr);
  const Application application;
  for (int count = 0; count < 3; ++count) raise(SIGBUS);
  print_line("ok");
}

// Prints the number of calls of `malloc` in a successful `get` that is not the thread's first.
void count_allocations_of_get(const Arguments&) {
  Application application;
  std::array<std::byte, 5> output;
  require_value(application.session.put(kKey, to_bytes("value")));
  require_value(application.session.get(kKey, output));
  malloc_count = 0;
  const Result<ValueInfo> result = application.session.get(kKey, output);
  const int count = malloc_count;
  require_value(result);
  print_line(count);
}

// More threads use the node while no descriptor is free. Prints the result of a later `get` in the
// first session.
void add_threads_at_descriptor_limit(const Arguments&) {
  Application application;
  require_value(application.session.put(kKey, to_bytes("value")));
  set_limit(RLIMIT_NOFILE, 64);
  std::vector<int> descriptors;
  for (int descriptor = 0; (descriptor = dup(STDIN_FILENO)) >= 0;)
    descriptors.push_back(descriptor);
  for (int count = 0; count < 8; ++count) {
    const std::jthread thread([&] {
      if (Result<Session> session = application.node.open_session(0s))
        std::ignore = session->get(kKey, {});
    });
  }
  for (const int descriptor : descriptors) close(descriptor);
  print_result(application.session.get(kKey, {}));
}

}  // namespace

extern "C" void* __libc_malloc(std::size_t size);

extern "C" void* malloc(std::size_t size) {
  ++malloc_count;
  return __libc_malloc(size);
}

int main(int argument_count, char** words) {
  run_scenario(argument_count, words,
               {{"rejoin_with_address_space_limit", rejoin_with_address_space_limit},
                {"count_descriptors_of_fenced_sessions", count_descriptors_of_fenced_sessions},
                {"stay_joined", stay_joined},
                {"join_with_address_space_limit", join_with_address_space_limit},
                {"join_again_with_address_space_limit", join_again_with_address_space_limit},
                {"use_sessions_across_fences", use_sessions_across_fences},
                {"read_pages_at_thread_limit", read_pages_at_thread_limit},
                {"join_in_deleted_directory", join_in_deleted_directory},
                {"look_up_too_many_pages", look_up_too_many_pages},
                {"handle_two_bus_errors", handle_two_bus_errors},
                {"ignore_three_bus_errors", ignore_three_bus_errors},
                {"count_allocations_of_get", count_allocations_of_get},
                {"add_threads_at_descriptor_limit", add_threads_at_descriptor_limit}});
}
