#include "services/device/etcd_program.h"

#include <unistd.h>

#include <ranges>

#include "core/base/errors.h"

namespace rackpool::device {

namespace fs = std::filesystem;

Result<fs::path> find_etcd_program() {
  const char* const path = std::getenv("PATH");
  const std::string directories = concatenate(path != nullptr ? path : "", ":/usr/bin");
  for (const auto directory : std::views::split(directories, ':')) {
    fs::path program = fs::path(directory.begin(), directory.end()) / "etcd";
    if (program.is_absolute() && ::access(program.c_str(), X_OK) == 0) return program;
  }
  return make_error(ErrorCode::not_found,
                    "a pool of several devices needs the program etcd; install the package "
                    "etcd-server, or name your own cluster with --etcd");
}

}  // namespace rackpool::device
