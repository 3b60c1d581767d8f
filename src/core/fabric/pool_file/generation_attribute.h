// A second record of the generations that have used one path on a disk, in an extended attribute of
// its directory. Unlike a GenerationRecord, it moves with the disk, and outlasts a /var/tmp that is
// temporary. It obeys invariant 1 of that record.
//
// A file system may lack such attributes, so no call reports a failure.
#pragma once

#include <cstdint>
#include <filesystem>

namespace rackpool {

// `pool_path` has no symbolic link. Returns 0 if no generation of `instance_id` is recorded.
[[nodiscard]] std::uint64_t load_generation_attribute(const std::filesystem::path& pool_path,
                                                      std::uint64_t instance_id);
// It keeps the records of the path's latest other instances.
void store_generation_attribute(const std::filesystem::path& pool_path, std::uint64_t instance_id,
                                std::uint64_t generation);

}  // namespace rackpool
