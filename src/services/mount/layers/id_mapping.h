// Id-mapped mounts of layers, for containers in a user namespace. They need Linux 5.19.
#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>

#include "core/base/file_descriptor.h"
#include "rackpool/result.h"

namespace rackpool::mount {

// The user ids or the group ids of a user namespace.
struct IdMap {
  // Accepts containerd's form, CONTAINER_ID:HOST_ID:COUNT[,...], which must map id 0.
  [[nodiscard]] static Result<IdMap> parse(std::string_view text);

  // As in /proc/PID/uid_map.
  std::string lines;
  std::uint32_t root_host_id = 0;
};

// Returns the mount point of source `index` of `mount_mapped_layers`.
[[nodiscard]] inline std::filesystem::path get_mapped_path(const std::string& prefix,
                                                           std::size_t index) {
  return prefix + std::to_string(index);
}

// Mounts each of `sources` again, with its owners mapped, unless that mount exists. Like the
// functions of layer_mounts.h, it is not for the process that serves the images.
[[nodiscard]] Status mount_mapped_layers(const std::string& prefix, std::string_view user_lines,
                                         std::string_view group_lines,
                                         std::span<const std::string> sources,
                                         const FileDescriptor& layer_namespace);

}  // namespace rackpool::mount
