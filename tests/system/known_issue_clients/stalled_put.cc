// The scenarios of test_stalled_put.py.
#include <sys/mman.h>

#include <csignal>
#include <semaphore>
#include <thread>

#include "scenario.h"

using namespace rackpool;

namespace {

constexpr std::size_t kPageBytes = 4096;

std::byte* value_pages = nullptr;
std::binary_semaphore stall_start(0);

void stall_thread(int /*number*/) {
  stall_start.release();
  while (true) pause();
}

// The first fault makes only the second page readable, so the next access to the first one stalls.
void protect_first_page(int /*number*/) {
  mprotect(value_pages, kPageBytes, PROT_NONE);
  mprotect(value_pages + kPageBytes, kPageBytes, PROT_READ);
  std::signal(SIGSEGV, stall_thread);
}

// Puts a value of two pages, of which the second is unreadable, and returns once that put stalls.
void start_stalled_put(Node& node, void (*handle_fault)(int)) {
  value_pages = static_cast<std::byte*>(
      mmap(nullptr, 2 * kPageBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  mprotect(value_pages, kPageBytes, PROT_READ);
  std::signal(SIGSEGV, handle_fault);
  std::thread([&node] {
    std::ignore =
        require_value(node.open_session()).put({"first", "mapped"}, {value_pages, 2 * kPageBytes});
  }).detach();
  stall_start.acquire();
}

// Overwrites two keys with up to 128 MiB.
Result<Version> overwrite_values(Session& session) {
  const std::string value(64 << 10, 'v');
  Result<Version> result;
  for (int count = 0; count < 2048 && result; ++count)
    result = session.put({count % 2 == 0 ? "first" : "second", "key"}, to_bytes(value));
  return result;
}

void stall_at_first_access(const Arguments&) {
  Application application;
  start_stalled_put(application.node, stall_thread);
  print_result(overwrite_values(application.session));
  wait_for_end_of_input();
}

// Prints the result of overwrites before the node has rejoined, and after.
void stall_inside_append(const Arguments&) {
  Application application;
  start_stalled_put(application.node, protect_first_page);
  print_result(overwrite_values(application.session));
  Result<Version> result;
  do {
    Result<Session> session = application.node.open_session();
    result = session ? overwrite_values(*session) : tl::unexpected(session.error());
  } while (has_error(result, ErrorCode::fenced));
  print_result(result);
  wait_for_end_of_input();
}

}  // namespace

int main(int argument_count, char** words) {
  run_scenario(argument_count, words,
               {{"stall_at_first_access", stall_at_first_access},
                {"stall_inside_append", stall_inside_append}});
}
