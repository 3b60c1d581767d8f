// The keeper is a process that holds a mount's descriptors, so that the kernel does not abort the
// mount when its server dies. It gives them to each process that connects to its socket, and it
// exits when the mount is gone.
#pragma once

#include <filesystem>
#include <optional>

#include "base/file_descriptor.h"
#include "rackpool/result.h"

namespace rackpool::mount {

struct MountDescriptors {
  // /dev/fuse.
  FileDescriptor device;
  // The memory file of the request journal.
  FileDescriptor journal;

  [[nodiscard]] bool is_aborted() const;
};

struct Keeper {
  pid_t pid = 0;
  // Readable once the keeper has ended.
  FileDescriptor process;
};

struct KeptMount {
  Keeper keeper;
  MountDescriptors descriptors;
};

// In all of these, `directory` is MountOptions::directory.

// The caller reaps the keeper if that ends first.
[[nodiscard]] Result<Keeper> start_keeper(const std::filesystem::path& program,
                                          const std::filesystem::path& directory,
                                          const MountDescriptors& descriptors);

// Returns nullopt if no keeper is running.
[[nodiscard]] Result<std::optional<KeptMount>> connect_to_keeper(
    const std::filesystem::path& directory);

// The keeper program's main loop, on the descriptors that it inherited from `start_keeper`.
void run_keeper();

// Drops the kernel's cache of `name` in the mount's root, and of the unused inodes under it. The
// kernel first waits, unkillably, for the replies to lookups in the root. A server that is killed
// meanwhile must still end, so a run of the keeper's `program` does the waiting.
[[nodiscard]] Status invalidate_root_entry(const std::filesystem::path& program,
                                           const MountDescriptors& descriptors,
                                           const std::string& name);
// That run's part, after the argument kInvalidateArgument.
void send_invalidation(const std::string& name);
inline constexpr const char* kInvalidateArgument = "--invalidate";

// The keeper program's part of FileReadAhead, after the argument kReadAheadArgument. Each message
// on its inherited socket has paths under `mount_point`, each ended by a zero byte.
void run_read_ahead(const char* mount_point);
inline constexpr const char* kReadAheadArgument = "--read-ahead";
inline constexpr std::size_t kMaxReadAheadMessageBytes = 64 << 10;

// Ends the keeper and unmounts, if there is either. No server may be running. Every request to the
// mount fails from then on.
[[nodiscard]] Status remove_mount(const std::filesystem::path& directory);

}  // namespace rackpool::mount
