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

// With Options::starts_lazily, it has one waiting thread until the first connection, and has
// neither initialised gRPC nor called `open_backend` nor touched `state_directory`. Thread-safe.
class Server {
 public:
  // `listener` is a listening Unix socket. Its clients are trusted as root is. `state_directory`
  // holds the snapshot records and the writable layers, so it belongs on a persistent disk.
  Server(FileDescriptor listener, std::filesystem::path state_directory, Options options,
         std::function<Result<Backend>()> open_backend);
  // Cancels the calls in progress and waits for them.
  ~Server();

  [[nodiscard]] const Counters& get_counters() const;
  // Fails if the last connection could not be served, for example because a record is damaged.
  [[nodiscard]] Status check_health() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace rackpool::snapshotter
