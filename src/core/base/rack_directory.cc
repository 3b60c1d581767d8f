#include "core/base/rack_directory.h"

#include <unistd.h>

#include <cstdlib>

namespace rackpool {

std::filesystem::path resolve_rack_directory(const std::filesystem::path& directory) {
  if (!directory.empty()) return std::filesystem::absolute(directory);
  if (const char* rack = std::getenv("RACKPOOL_RACK"); rack != nullptr && *rack != '\0') {
    return std::filesystem::absolute(rack);
  }
  const char* home = std::getenv("HOME");
  if (::geteuid() == 0 || home == nullptr) return "/run/rackpool";
  return std::filesystem::path(home) / ".local/state/rackpool";
}

}  // namespace rackpool
