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
#include <set>
#include <string_view>

#include "rackpool/result.h"
#include "services/image/store.h"
#include "services/mount/layers/id_mapping.h"
#include "services/mount/layers/mount_layout.h"
#include "services/mount/tree_record.h"

namespace rackpool::mount {

class DaxLayers;

struct MountOptions {
  // Holds the mount points. Created, accessible to its owner only, by the first attach. If it is
  // deleted, the next server forgets all trees.
  std::filesystem::path directory;
  // Default: rackpool-mount-keeper, beside this program.
  std::filesystem::path keeper_program;
  // How long a tree stays attached, with the kernel's cache of it, after its last container.
  // idle_trees.h says when it is unmounted earlier.
  Duration idle_timeout = std::chrono::hours(24);
  // Called before a mount is replaced. Any container of it has lost its files.
  std::function<void()> on_lost_mount = [] {};
  // Called after that, when no new overlay can get a lost layer and none has a new layer yet.
  std::function<void()> on_removed_mount = [] {};
  // Called by `open` with the numbers of the trees that have a record. Any container of another
  // tree has lost its files.
  std::function<void(const std::set<std::uint64_t>&)> on_loaded_trees = [](const auto&) {};
  // Called about once a second for each tree whose start index has been rejected, with its number,
  // until the tree is unmounted. It must kill the tree's containers.
  std::function<void(std::uint64_t)> on_rejected_tree = [](std::uint64_t) {};
  // If not null, it provides the layers that it can, and must outlive the server.
  DaxLayers* dax_layers = nullptr;
  // If this absolute path names a DAX device, the keeper runs a PoolLossMonitor for it.
  std::filesystem::path pool_path;
  // Whether each read of the pool waits for a round trip.
  bool has_network_latency = false;
};

// A tree whose mounted layers have just been compared with its manifest.
struct TreeMounts {
  TreeLayout layout;
  // The lower layers of an overlay, as names in the layers directory. The top layer is first, and
  // the tree's marker is last.
  std::vector<std::string> lower_names;
  // From `lock_tree`. It keeps the tree attached.
  FileDescriptor lock;
};

struct MountCounters {
  std::uint64_t tree_count = 0;
  // Totals since the server was opened.
  std::uint64_t read_bytes = 0;
  // Only a pool over a network has batches.
  std::uint64_t read_batch_count = 0;
  // Reads that waited for the registry or for a rejoin.
  std::uint64_t deferred_read_count = 0;
  std::uint64_t failed_read_count = 0;
  std::uint64_t replayed_bytes = 0;
  std::uint64_t prefetch_failure_count = 0;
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

  // Does what the first `attach` must do whatever its image is. That call reports any failure.
  void prepare_mount();
  // Attaches a chain that the tenant has pulled into the store. Idempotent, and cheap for an
  // attached chain. The tree keeps its paths, across restarts too, while it has any owner:
  //
  //   Owner          Gets                                   Keeps the tree
  //   tag            The layers, in the layer namespace     While `lock_tree` holds it, and then
  //                                                         for MountOptions::idle_timeout
  //   mount_command  The root, in the host's namespace      While it owns the image in the store
  //   snapshotter    The layers, in the host's namespace    Until `release`, while it has an
  //                  for a limited time (host_mounts.h)     overlay, and for the idle timeout
  //
  // `stop_token` ends only the wait for the chain's tables, which may need a download.
  [[nodiscard]] Result<TreeMounts> attach(const TreeKey& key, image::Owner owner,
                                          const std::stop_token& stop_token = {});
  // Attaches the chain for Owner::tag, and returns once the kernel caches what its trace names.
  [[nodiscard]] Status warm_cache(const TreeKey& key, const std::stop_token& stop_token);
  // Replays the trace of an attached tree, unless that is done, for a container that may follow.
  void prepare_start(const TreeKey& key);
  // Does the same, and announces a container, whose misses may update the trace.
  // `work_directory`, unless it is empty, is that of an overlay which containerd will mount.
  void begin_start(const TreeKey& key, const std::filesystem::path& work_directory = {});
  // Gives containerd time to mount an overlay of `lower_paths` with `work_directory`.
  void expect_overlay(const std::filesystem::path& work_directory,
                      std::span<const std::filesystem::path> lower_paths);
  // Keeps the tree's layers in the host's namespace until the snapshotter's `release`.
  void retain_host_layers(const TreeKey& key);
  // Ends the snapshotter's use of the tree or, for another owner, its idle timeout. Unmounts the
  // tree if nothing keeps it then. Uses are not counted.
  [[nodiscard]] Status release(const TreeKey& key, image::Owner owner);
  // Leaves the unmount to the background, and so never waits.
  void cancel_idle_timeout(const TreeKey& key);

  // Replaces each of `layer_paths` with an id-mapped mount of it. Idempotent for one `owner_id`.
  // The mounts expire like those of layers, or end with `unmap_ids`. An overlay
  // of them is independent of that. They count towards the share of `tenant` (mount_share.h).
  [[nodiscard]] Status map_ids(std::uint64_t owner_id, const IdMap& users, const IdMap& groups,
                               std::span<std::filesystem::path> layer_paths,
                               const std::string& tenant = {});
  void unmap_ids(std::uint64_t owner_id);
  // Removes the id-mapped mounts that an earlier server has left for any owner but `owner_ids`, so
  // that its id can be reused.
  [[nodiscard]] Status unmap_other_owners(const std::set<std::uint64_t>& owner_ids);

  [[nodiscard]] MountCounters get_counters() const;

 private:
  struct State;
  explicit MountServer(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace rackpool::mount
