// A node's mounts of images. One FUSE mount serves each layer as an EROFS image, which the kernel
// mounts once for all trees that have the layer. A tree is an attached chain of one tenant.
//
// The mounts outlive this process: a keeper process holds the FUSE descriptor, and the next server
// on the same directory answers the requests that were in flight. The process that runs the server
// must never access a mount, because it could not be killed while it waits for its own reply.
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <string_view>

#include "rackpool/result.h"
#include "services/image/store.h"
#include "services/mount/layers/id_mapping.h"

namespace rackpool::mount {

class DaxLayers;

struct MountOptions {
  // Holds the mount points and the list of attached trees. Created, accessible to its owner only,
  // by the first attach.
  std::filesystem::path directory;
  // Default: rackpool-mount-keeper, beside this program.
  std::filesystem::path keeper_program;
  // How long a tree stays attached, with the kernel's cache of it, after its last container.
  Duration idle_timeout = std::chrono::minutes(5);
  // Called before a new mount is created. Any container of an earlier one has lost its files.
  std::function<void()> on_new_mount = [] {};
  // If not null, it provides the layers that it can, and must outlive the server.
  DaxLayers* dax_layers = nullptr;
};

// Who needs a tree. A tree stays attached, across restarts too, while it has any holder.
enum class Holder {
  // Holds the tree for `idle_timeout`, and then for as long as `lock_tree` holds it.
  container,
  // These hold the tree until they detach it.
  command,
  snapshotter,
};

struct MountCounters {
  std::uint64_t tree_count = 0;
  // Totals since the server was opened.
  std::uint64_t read_bytes = 0;
  // Reads that waited for the registry or for a rejoin.
  std::uint64_t deferred_read_count = 0;
  std::uint64_t failed_read_count = 0;
  std::uint64_t replayed_bytes = 0;
  std::uint64_t stored_trace_count = 0;
  // Of the reads that the kernel's cache could not serve, from their arrival to their reply.
  DurationCounts read_durations;
};

// Thread-safe. `store` must outlive it. Ending the process without destroying it is safe.
class MountServer {
 public:
  // Resumes serving the trees that an earlier server attached. If there are none, it starts no
  // thread and mounts nothing.
  [[nodiscard]] static Result<std::unique_ptr<MountServer>> open(image::Store& store,
                                                                 MountOptions options);
  // Leaves the mount in place. Its requests wait for the next server.
  ~MountServer();

  // Returns the root of a chain that `tenant` has pulled into the store. The path stays the same
  // for as long as the tree has a holder. Idempotent, and cheap for an attached chain. A container
  // makes an overlay of its own from the same layers (layer_mounts.h).
  [[nodiscard]] Result<std::filesystem::path> attach(std::string_view tenant,
                                                     const image::Digest& chain_id, Holder holder);
  // Ends `holder`'s hold on the tree, if it has one. Holds are not counted.
  [[nodiscard]] Status detach(std::string_view tenant, const image::Digest& chain_id,
                              Holder holder);
  // Ends the hold of Holder::container as soon as no container can be starting. It does not wait.
  void cancel_idle_timeout(std::string_view tenant, const image::Digest& chain_id);

  // Replaces each of `layer_paths` with an id-mapped mount of it. Idempotent for one `owner_id`.
  // The mounts last until `unmap_ids` or the next server; an overlay of them is independent of
  // that.
  [[nodiscard]] Status map_ids(std::uint64_t owner_id, const IdMap& users, const IdMap& groups,
                               std::span<std::filesystem::path> layer_paths);
  void unmap_ids(std::uint64_t owner_id);

  [[nodiscard]] MountCounters get_counters() const;

 private:
  class State;
  explicit MountServer(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace rackpool::mount
