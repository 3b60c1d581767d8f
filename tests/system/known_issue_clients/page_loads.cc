// The scenarios of test_known_issues_deadlines.py.
#include <rackpool/page_cache.h>

#include <algorithm>
#include <array>

#include "scenario.h"

using namespace rackpool;

namespace {

// Prints "ready", and then reads one page. Its loader prints "loading" and waits for the end of
// the standard input.
void read_page_with_stalled_loader(const Arguments&) {
  Application application;
  std::array<std::byte, 4096> page{};
  const PageSource source{.key = {"default", "source"},
                          .size = page.size(),
                          .load = [](std::uint64_t, MutableBytes output) -> Status {
                            print_line("loading");
                            wait_for_end_of_input();
                            std::ranges::fill(output, std::byte{1});
                            return {};
                          }};
  print_line("ready");
  print_result(page_cache::read(application.session, source, 0, page));
}

}  // namespace

int main(int argument_count, char** words) {
  run_scenario(argument_count, words,
               {{"read_page_with_stalled_loader", read_page_with_stalled_loader}});
}
