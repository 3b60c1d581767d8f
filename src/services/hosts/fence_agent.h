// Calls a fence agent as Pacemaker does: with no arguments, and with one NAME=VALUE line for each
// parameter on its standard input. An agent that has any argument ignores that input.
#pragma once

#include <filesystem>
#include <stop_token>
#include <string>
#include <vector>

#include "rackpool/result.h"
#include "rackpool/types.h"

namespace rackpool::hosts {

struct FenceAgent {
  // Empty if only an operator fences hosts.
  std::filesystem::path command;
  // NAME=VALUE, such as the address and the password of the power switch.
  std::vector<std::string> parameters;
  // HOST:PLUG, for every host. Empty if the agent knows the hosts by their names.
  std::vector<std::string> host_map;
  Duration timeout = std::chrono::seconds(60);

  [[nodiscard]] Status validate_settings() const;
  // Succeeds only if the host is off. The agent's process group is ended at `timeout`, at a request
  // on `stop_token`, and when the calling thread dies.
  [[nodiscard]] Status power_off(const std::string& host_name,
                                 const std::stop_token& stop_token) const;
};

}  // namespace rackpool::hosts
