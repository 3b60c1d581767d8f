#include "core/fabric/pool_file/generation_attribute.h"

#include <sys/xattr.h>

#include <algorithm>
#include <vector>

#include "core/base/errors.h"
#include "core/base/hash.h"

namespace rackpool {
namespace {

namespace fs = std::filesystem;

// On ext4, all attributes of a directory share one block.
constexpr std::size_t kMaxEntryCount = 4;

struct Entry {
  std::uint64_t instance_id;
  std::uint64_t generation;
};

std::string get_attribute_name(const fs::path& pool_path) {
  return concatenate("user.rackpool.", std::hex, hash_text(pool_path.filename().native(), 0));
}

// The latest instance is the first.
std::vector<Entry> load_entries(const fs::path& pool_path) {
  std::vector<Entry> entries(kMaxEntryCount);
  const ssize_t size =
      getxattr(pool_path.parent_path().c_str(), get_attribute_name(pool_path).c_str(),
               entries.data(), entries.size() * sizeof(Entry));
  entries.resize(std::max<ssize_t>(size, 0) / sizeof(Entry));
  return entries;
}

}  // namespace

std::uint64_t load_generation_attribute(const fs::path& pool_path, std::uint64_t instance_id) {
  const std::vector<Entry> entries = load_entries(pool_path);
  const auto entry = std::ranges::find(entries, instance_id, &Entry::instance_id);
  return entry != entries.end() ? entry->generation : 0;
}

void store_generation_attribute(const fs::path& pool_path, std::uint64_t instance_id,
                                std::uint64_t generation) {
  std::vector<Entry> entries{{instance_id, generation}};
  for (const Entry& entry : load_entries(pool_path)) {
    if (entry.instance_id != instance_id && entries.size() < kMaxEntryCount)
      entries.push_back(entry);
  }
  setxattr(pool_path.parent_path().c_str(), get_attribute_name(pool_path).c_str(), entries.data(),
           entries.size() * sizeof(Entry), 0);
}

}  // namespace rackpool
