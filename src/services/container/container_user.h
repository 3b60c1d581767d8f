// Resolution of an image's user against the image's own /etc/passwd and /etc/group.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string_view>
#include <vector>

#include "rackpool/result.h"

namespace rackpool::mount {

inline constexpr std::size_t kMaxAccountFileBytes = std::size_t{16} << 20;

struct ContainerUser {
  std::uint32_t user_id = 0;
  std::uint32_t group_id = 0;
  // Starts with `group_id`, so that a setgid program cannot drop that group.
  std::vector<std::uint32_t> supplementary_group_ids;
};

// Resolves `user`, which is empty (root) or USER[:GROUP] with names or numbers, as the OCI image
// specification describes. Symbolic links cannot lead outside `root_directory`.
[[nodiscard]] Result<ContainerUser> resolve_container_user(
    const std::filesystem::path& root_directory, std::string_view user);

}  // namespace rackpool::mount
