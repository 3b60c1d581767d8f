// Serves a pool file over TCP.
#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "core/fabric/pool_file/file_preparer.h"
#include "rackpool/result.h"

namespace rackpool::tcp {

struct PoolServerOptions {
  std::filesystem::path pool_file;
  // Port 0 selects a free port.
  std::string listen_address = "127.0.0.1:0";
  std::filesystem::path credentials_directory;
  // Zero selects one thread for each core that the process may use.
  unsigned thread_count = 0;
  FilePreparer prepare_file = nullptr;
};

// Each thread has an event loop and a share of the connections. Destroying the server closes them.
class PoolServer {
 public:
  // Returns once the server is listening.
  [[nodiscard]] static Result<std::unique_ptr<PoolServer>> start(const PoolServerOptions& options);
  virtual ~PoolServer() = default;

  // HOST:PORT, with the port that was selected.
  [[nodiscard]] virtual std::string get_address() const = 0;
  // Closes every connection, and writes the pool to its file system so that it also survives a
  // restart of the machine.
  [[nodiscard]] virtual Status shut_down() = 0;
};

}  // namespace rackpool::tcp
