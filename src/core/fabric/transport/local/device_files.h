// The files of a rack's devices that nodes use on the `file` back end.
#pragma once

#include <atomic>
#include <filesystem>

#include "core/base/errors.h"
#include "core/fabric/shard/shard_map.h"

namespace rackpool::local {

// A replica's file is a header, whose last line starts with the term word, and the address space.
inline constexpr std::uint64_t kReplicaHeaderBytes = 4096;
// The file of a reset count has only that word.
inline constexpr std::uint64_t kResetFileBytes = 4096;

[[nodiscard]] inline std::atomic<std::uint64_t>& get_term_word(std::byte* address_space) {
  return *reinterpret_cast<std::atomic<std::uint64_t>*>(address_space - kLineBytes);
}

struct DeviceFiles {
  explicit DeviceFiles(const std::filesystem::path& rack_directory)
      : directory(rack_directory / "device-memory") {}

  [[nodiscard]] std::filesystem::path get_replica_path(ShardId shard,
                                                       const ChainMember& member) const {
    return directory / concatenate(to_integer(member.device), "/replica-", to_integer(shard), "-",
                                   to_integer(member.replica));
  }
  // Outside the device's memory, so that old memory cannot bring back an old count.
  [[nodiscard]] std::filesystem::path get_reset_count_path(DeviceId device) const {
    return directory / concatenate(to_integer(device), ".reset");
  }
  [[nodiscard]] std::filesystem::path get_socket_path(DeviceId device) const {
    return directory / concatenate(to_integer(device), ".socket");
  }
  // Exists if the devices serve the `file` back end.
  [[nodiscard]] std::filesystem::path get_marker_path() const { return directory / "file"; }

  std::filesystem::path directory;
};

}  // namespace rackpool::local
