// What the private etcd members need from their machines.
#pragma once

#include <filesystem>

#include "rackpool/result.h"

namespace rackpool::device {

inline constexpr std::uint32_t kEtcdMemberCount = 3;
// A member listens for clients and for its peers on the two ports after its device's.
inline constexpr std::uint16_t kPortsPerDevice = 3;

// Fails with `not_found` unless etcd is in $PATH or /usr/bin.
[[nodiscard]] Result<std::filesystem::path> find_etcd_program();

}  // namespace rackpool::device
