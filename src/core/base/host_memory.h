// The machine's memory.
#pragma once

#include <cstdint>
#include <filesystem>
#include <fstream>
#include <string>

namespace rackpool {

// Returns a field of /proc/meminfo, such as "MemAvailable", or 0 if that cannot be read.
[[nodiscard]] inline std::uint64_t read_memory_bytes(
    const std::string& field_name, const std::filesystem::path& path = "/proc/meminfo") {
  std::ifstream memory_info(path);
  for (std::string word; memory_info >> word && word != field_name + ":";) {
  }
  std::uint64_t kibibyte_count = 0;
  memory_info >> kibibyte_count;
  return kibibyte_count << 10;
}

}  // namespace rackpool
