#include "qualification/torture/control/executor_search.h"

#include <fstream>
#include <iterator>

#include "core/base/errors.h"
#include "tools/rack/process.h"

namespace rackpool::torture {

std::vector<pid_t> list_executors(const std::filesystem::path& rack_directory) {
  if (const auto pid =
          rack::find_process_id(daemon::RackLayout{rack_directory}.get_pool_process())) {
    std::ifstream children(concatenate("/proc/", *pid, "/task/", *pid, "/children"));
    return {std::istream_iterator<pid_t>(children), {}};
  }
  std::error_code error;
  const std::string expected = concatenate(
      "rackpool-executor", '\0', canonical(rack_directory / "pool", error).native(), '\0');
  std::vector<pid_t> process_ids;
  for (std::filesystem::directory_iterator entry("/proc", error), end; entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (std::isdigit(name.front()) == 0) continue;
    std::string command_line;
    std::getline(std::ifstream(entry->path() / "cmdline"), command_line);
    if (command_line == expected) process_ids.push_back(std::stoi(name));
  }
  return process_ids;
}

}  // namespace rackpool::torture
