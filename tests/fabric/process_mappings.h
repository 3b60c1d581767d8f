// What a store through an invalid pointer could reach in this process.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <vector>

#include "core/base/errors.h"
#include "core/base/file_descriptor.h"
#include "core/fabric/sanitizers.h"

namespace rackpool {

struct MappedArea {
  std::uintptr_t begin = 0;
  std::uintptr_t end = 0;
  std::uint64_t file_offset = 0;
};

inline std::vector<MappedArea> list_mapped_areas(const std::filesystem::path& path) {
  std::vector<MappedArea> areas;
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    if (!line.ends_with(path.native())) continue;
    MappedArea& area = areas.emplace_back();
    char separator = 0;
    std::string protection;
    std::istringstream(line) >> std::hex >> area.begin >> separator >> area.end >> protection >>
        area.file_offset;
  }
  return areas;
}

// Returns through how many addresses the calling thread can store to the byte at `file_offset`. The
// kernel stores the byte's own value, under the thread's page tables.
inline int count_writable_addresses(const std::filesystem::path& path, std::uint64_t file_offset) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  [[maybe_unused]] const IgnoredRaceScope ignored_races;
  int count = 0;
  for (const MappedArea& area : list_mapped_areas(path)) {
    if (file_offset - area.file_offset >= area.end - area.begin) continue;
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    auto* const address = reinterpret_cast<void*>(area.begin + (file_offset - area.file_offset));
    const bool is_stored = pread(file.get(), address, 1, static_cast<off_t>(file_offset)) == 1;
    RACKPOOL_ASSERT(is_stored || errno == EFAULT);
    count += is_stored ? 1 : 0;
  }
  return count;
}

}  // namespace rackpool
