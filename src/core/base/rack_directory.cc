#include "core/base/rack_directory.h"

#include <unistd.h>

#include <cstdlib>

namespace rackpool {

std::filesystem::path resolve_rack_directory(const std::filesystem::path& directory) {
  const auto make_absolute = [](const std::filesystem::path& path) {
    std::error_code error;
    std::filesystem::path absolute_path = std::filesystem::absolute(path, error);
    return error ? path : absolute_path;
  };
  if (!directory.empty()) return make_absolute(directory);
  if (const char* rack = std::getenv("RACKPOOL_RACK"); rack != nullptr && *rack != '\0') {
    return make_absolute(rack);
  }
  const char* home = std::getenv("HOME");
  if (::geteuid() == 0 || home == nullptr) return "/run/rackpool";
  return std::filesystem::path(home) / ".local/state/rackpool";
}

}  // namespace rackpool
