// The life cycle of a FUSE mount: making it, or taking it over from its keeper, and serving it.
#pragma once

#include "services/mount/fuse/keeper.h"
#include "services/mount/fuse_operations.h"
#include "services/mount/mount_server.h"

namespace rackpool::mount {

// Not thread-safe. `options` and `file_system` must outlive it.
class FuseMount {
 public:
  FuseMount(const MountOptions& options, FileSystem& file_system)
      : options_(options), file_system_(file_system) {}
  FuseMount(const FuseMount&) = delete;
  ~FuseMount();

  [[nodiscard]] bool is_serving() const {
    return channel_ && !channel_->get_descriptors().is_aborted();
  }
  // Makes sure that the mount exists, is served and has a keeper. Cheap if that is so. A new mount
  // replaces the mounts of all layers and trees too, and the caller must make those again.
  [[nodiscard]] Status ensure_serving();
  // Replaces a keeper that has died while the mount exists.
  [[nodiscard]] Status ensure_keeper();

  // Both are valid after `ensure_serving` has succeeded. The namespaces never change after that.
  [[nodiscard]] const MountNamespaces& get_namespaces() const { return namespaces_; }
  [[nodiscard]] FuseChannel* get_channel() const { return channel_.get(); }

 private:
  [[nodiscard]] Status ensure_namespaces();
  [[nodiscard]] Status resume_mount();
  [[nodiscard]] Status create_mount();
  [[nodiscard]] Status start_channel(MountDescriptors descriptors);

  const MountOptions& options_;
  FileSystem& file_system_;
  MountNamespaces namespaces_;
  std::unique_ptr<FuseChannel> channel_;
  Keeper keeper_;
};

}  // namespace rackpool::mount
