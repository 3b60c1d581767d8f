#include "services/device/lock_extensions.h"

#include <fcntl.h>

#include "core/base/errors.h"
#include "core/fabric/transport/local/device_files.h"
#include "core/pool/attached_nodes.h"
#include "services/device/replica_header.h"

namespace rackpool::device {

void wait_for_lock_extensions(const ShardMap& map,
                              std::span<const std::filesystem::path> memory_directories) {
  std::vector<FileDescriptor> files;
  for (const std::filesystem::path& directory : memory_directories) {
    std::error_code error;
    for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
      if (entry.path().filename().native().starts_with(
              concatenate(kReplicaPrefix, to_integer(kRootShard), '-')))
        files.emplace_back(::open(entry.path().c_str(), O_RDONLY | O_CLOEXEC));
    }
  }
  // A word is nonzero if it is in any copy, since one may be incomplete.
  const auto read_words = [&](PoolOffset offset, std::span<std::uint64_t> words) -> Status {
    if (files.empty()) return make_error(ErrorCode::not_found, "no device has the root shard");
    std::vector<std::uint64_t> copy(words.size());
    std::ranges::fill(words, 0);
    for (const FileDescriptor& file : files) {
      if (::pread(file.get(), copy.data(), words.size_bytes(),
                  static_cast<off_t>(local::kReplicaHeaderBytes + to_integer(offset))) !=
          static_cast<ssize_t>(words.size_bytes())) {
        return make_system_error("cannot read the root shard");
      }
      std::ranges::transform(words, copy, words.begin(), std::bit_or());
    }
    return {};
  };
  wait_for_extended_locks(map.geometry, read_words);
}

}  // namespace rackpool::device
