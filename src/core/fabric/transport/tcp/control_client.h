// Requests to the controller of one device.
#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "rackpool/result.h"
#include "rackpool/types.h"

namespace rackpool::tcp {

// It connects on demand, and again after a failure. One thread uses it at a time.
class ControlClient {
 public:
  ControlClient(std::string address, std::filesystem::path credentials_directory);
  ~ControlClient();

  [[nodiscard]] Result<std::vector<std::byte>> call(Bytes request, Duration timeout);

 private:
  struct State;

  std::string address_;
  std::filesystem::path credentials_directory_;
  std::unique_ptr<State> state_;
};

}  // namespace rackpool::tcp
