// A node's read-only FUSE mount, with one directory for each attached chain of each tenant.
//
// The mount outlives this process: a keeper process holds its descriptor, and the next server on
// the same directory answers the requests that were in flight. The process that runs the server
// must never access the mount, because it could not be killed while it waits for its own reply.
#pragma once

#include <chrono>
#include <filesystem>
#include <memory>
#include <string_view>

#include "image/store.h"
#include "rackpool/result.h"

namespace rackpool::mount {

struct MountOptions {
  // Holds the mount point and the list of attached trees. Created, accessible to its owner only,
  // by the first attach.
  std::filesystem::path directory;
  // Default: rackpool-mount-keeper, beside this program.
  std::filesystem::path keeper_program;
  // How long a tree stays attached, with the kernel's cache of it, after its last container.
  Duration idle_timeout = std::chrono::minutes(5);
};

// Who needs a tree. A tree stays attached, across restarts too, while it has any holder.
enum class Holder {
  // Holds the tree for `idle_timeout`, and then for as long as `run_container` uses it.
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
  // for as long as the tree has a holder. Idempotent, and cheap for an attached chain.
  [[nodiscard]] Result<std::filesystem::path> attach(std::string_view tenant,
                                                     const image::Digest& chain_id, Holder holder);
  // Ends `holder`'s hold on the tree, if it has one. Holds are not counted.
  [[nodiscard]] Status detach(std::string_view tenant, const image::Digest& chain_id,
                              Holder holder);

  [[nodiscard]] MountCounters get_counters() const;

 private:
  class State;
  explicit MountServer(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace rackpool::mount
