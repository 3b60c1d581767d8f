// The files of a rack's devices that nodes use on the `file` back end.
#pragma once

#include <filesystem>

#include "core/base/errors.h"
#include "core/fabric/shard/term_word.h"

namespace rackpool::local {

// A replica's file is a header, whose last line has the ReplicaWords, and the address space.
inline constexpr std::uint64_t kReplicaHeaderBytes = 4096;
inline constexpr std::uint64_t kDeviceWordsBytes = round_up(sizeof(shard::DeviceWords), 4096);

[[nodiscard]] inline shard::ReplicaWords& get_replica_words(std::byte* address_space) {
  return *reinterpret_cast<shard::ReplicaWords*>(address_space - kLineBytes);
}

struct DeviceFiles {
  explicit DeviceFiles(const std::filesystem::path& rack_directory)
      : directory(rack_directory / "device-memory") {}

  [[nodiscard]] std::filesystem::path get_replica_path(ShardId shard,
                                                       const ChainMember& member) const {
    return directory / concatenate(to_integer(member.device), "/replica-", to_integer(shard), "-",
                                   to_integer(member.replica));
  }
  // Of the DeviceWords.
  [[nodiscard]] std::filesystem::path get_words_path(DeviceId device) const {
    return directory / concatenate(to_integer(device), ".words");
  }
  [[nodiscard]] std::filesystem::path get_socket_path(DeviceId device) const {
    return directory / concatenate(to_integer(device), ".socket");
  }
  // Exists if the devices serve the `file` back end.
  [[nodiscard]] std::filesystem::path get_marker_path() const { return directory / "file"; }

  std::filesystem::path directory;
};

}  // namespace rackpool::local
