// The keeper is a process that holds a mount's descriptors and namespaces, so that the kernel does
// not abort the mount when its server dies. It gives them to each process that connects to its
// socket, and it exits when the mount is gone.
#pragma once

#include <filesystem>
#include <optional>

#include "services/mount/layers/mount_namespaces.h"

namespace rackpool::mount {

inline constexpr const char* kKeeperProgramName = "rackpool-mount-keeper";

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
  // A keeper of version 0.1 has none. They are closed after `descriptors`.
  MountNamespaces namespaces;
  MountDescriptors descriptors;
};

// Returns the path of rackpool-mount-keeper, beside this program.
[[nodiscard]] std::filesystem::path get_keeper_program();

// In all of these, `directory` is MountOptions::directory.

// The caller reaps the keeper if that ends first.
[[nodiscard]] Result<Keeper> start_keeper(const std::filesystem::path& program,
                                          const std::filesystem::path& directory,
                                          const std::filesystem::path& pool_path,
                                          const MountDescriptors& descriptors,
                                          const MountNamespaces& namespaces);

// Returns nullopt if no keeper is running.
[[nodiscard]] Result<std::optional<KeptMount>> connect_to_keeper(
    const std::filesystem::path& directory);

[[nodiscard]] Result<MountNamespaces> receive_namespaces(const std::filesystem::path& directory);

// Kills the keeper, and waits for its end.
void stop_keeper(const Keeper& keeper);

// The keeper program's main loop, on the descriptors that it inherited from `start_keeper`.
void run_keeper();
// Precedes the directory and the pool's path in the arguments of a keeper whose pool is a device.
inline constexpr const char* kMonitorArgument = "--monitor-device";
// Precedes a pool's device, its id and a node id. The process only monitors that device, until the
// node has no DAX layer left. Layers that are in use outlast their mounts and their keeper.
inline constexpr const char* kMonitorLayersArgument = "--monitor-layers";

// Other modes of the keeper's program. The directory follows each of these arguments, and then the
// mode's operands. They inherit the layer namespace, and then a file for an error message. The
// first takes a tree's name and its lower names.
inline constexpr const char* kMountArgument = "--mount";
// Takes the parameters of mount_mapped_layers.
inline constexpr const char* kMapIdsArgument = "--map-ids";
// Takes paths relative to the directory.
inline constexpr const char* kUnmountArgument = "--unmount";

// Mounts an empty tmpfs over the FUSE mount, if that exists. The kernel caches no `statfs`, so `df`
// would otherwise wait for the next server. Mounted layers are not affected.
void mask_fuse_mount(const std::filesystem::path& directory);
// Unmounts that tmpfs, if it exists. Sends no FUSE request.
[[nodiscard]] Status unmask_fuse_mount(const std::filesystem::path& directory);

// Ends the keeper and unmounts everything. No server may be running. Every uncached read of a
// layer fails from then on. With `requires_rename`, a mount point that cannot be renamed stays
// mounted and the call fails.
[[nodiscard]] Status remove_mount(const std::filesystem::path& directory,
                                  bool requires_rename = false);

}  // namespace rackpool::mount
