// One Unix socket that serves containerd's snapshot service and the proxy of CRI's image service.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "core/base/file_descriptor.h"
#include "services/snapshotter/backend.h"
#include "services/snapshotter/counters.h"
#include "services/snapshotter/options.h"

namespace rackpool::snapshotter {

// containerd drops a connection whose handshake takes more than 1 s, and then fails its calls until
// it has reconnected. So no handshake waits for the disk: on a new node, the first connection
// starts a thread that calls `open_backend` and creates `state_directory`. Calls wait for it.
// Thread-safe.
class Server {
 public:
  // `listener` is a listening Unix socket. Its clients are trusted as root is. `state_directory`
  // holds the snapshot records and the writable layers, so it belongs on a persistent disk.
  Server(FileDescriptor listener, std::filesystem::path state_directory, Options options,
         std::function<Result<Backend>()> open_backend);
  // Cancels the calls in progress and waits for them.
  ~Server();

  [[nodiscard]] const Counters& get_counters() const;
  // Fails while containerd cannot be served, for example because the record database is damaged.
  [[nodiscard]] Status check_health() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace rackpool::snapshotter
